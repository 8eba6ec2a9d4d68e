"""A relay's event loop, which joins its links, its work as a hub and its work for its members."""

import contextlib
import os
import socket
import threading
import time
from collections.abc import Callable
from functools import partial

from drumline.training.collectives.connect import Listener
from drumline.training.collectives.relay.frames import Header, Kind
from drumline.training.collectives.relay.hub import Hub
from drumline.training.collectives.relay.layout import Layout
from drumline.training.collectives.relay.reports import RelayProgress, ReplicaHeld, Report
from drumline.training.collectives.relay.spill import Spill
from drumline.training.collectives.relay.team_end import TeamEnd
from drumline.training.collectives.relay.trees import Trees
from drumline.training.collectives.relay.wires import Poller, Wires

REPORT_EVERY_S = 0.2
ROOM_CHECK_S = 0.001
LONGEST_HARM_BYTES = 2**13


class Relay:
    """It decides nothing: it reports what goes wrong, and goes on with whatever layout it is given."""

    def __init__(
        self,
        id: int,
        layout: Layout,
        listener: Listener,
        generation: int,
        tell: Callable[[Report], None],
        spill: Spill | None = None,
    ) -> None:
        self.poller = Poller()
        self._id, self._tell = id, tell
        self._wires = Wires(id, listener, generation, self.poller, self._on_frame, self._on_member, tell)
        self._hub = Hub(layout, trees := Trees(layout.teams), self._wires.send, tell)
        self.team = TeamEnd(id, layout, trees, self._wires.send, tell, spill, self._wires.outlet)
        self._wires.take_part, self._wires.take_answer = self._hub.take_usual, self.team.place_expected
        self.poller.add(self.team.board.bell, self._on_bell)
        self._cores = os.sched_getaffinity(0)
        self._members: list[socket.socket] = []
        self._report_at, self._linked_version, self._is_nudged = 0.0, -1, False
        self.use(layout)

    def use(self, layout: Layout) -> None:
        self._version = layout.version
        self._wires.use({id: peer.address for id, peer in layout.relays.items()}, layout.partners(self._id))
        self._hub.use(layout)
        self.team.use(layout)

    def run_once(self) -> None:
        """Wait for something to happen, and deal with it."""
        team, patience, lacks_room = self.team, self.team.patience, self.team.lacks_room
        wait_s = min(self._report_at, patience.until_s) - time.perf_counter()
        sleeper = team.board.sleeper
        sleeper[0] = threading.get_native_id()
        events = self.poller.epoll.poll(ROOM_CHECK_S if lacks_room else max(wait_s, 0))
        sleeper[0] = 0
        self.poller.call_back(events)
        if lacks_room:
            team.advance()
        while self._wires.pass_own_frames():  # After the frames for others have left.
            pass
        team.catch_up()
        if (now := time.perf_counter()) >= patience.until_s:
            patience.extend(now)
            self._wires.nudge(team.awaited(), Kind.NUDGE)
            self._is_nudged = True
        if self._is_nudged:  # Once for all teams that have asked, and after the parts that came with them.
            self._is_nudged = False
            self._wires.nudge(self._hub.awaited(), Kind.HUB_NUDGE)
        is_newly_linked = self._linked_version != self._version and self._wires.are_up
        if is_newly_linked:
            self._linked_version = self._version
        if is_newly_linked or now >= self._report_at:
            self._report()

    def tell_guards(self, order: bytes) -> None:
        for sock in self._members:
            with contextlib.suppress(OSError):
                sock.send(order)

    def close(self) -> None:
        for sock in self._members:
            sock.close()
        self._wires.close()

    def _on_bell(self) -> None:
        if self.team.board.answer_bell():
            self.team.send_ahead()
            self._wires.pass_own_frames()  # Its own part may be the last that this hub lacks.
            self.team.on_offers()
        with contextlib.suppress(OSError):  # A sandbox may forbid it.
            os.sched_setaffinity(0, self._cores)  # The last member may have bound it to its own.

    def _on_frame(self, relay: int, header: Header, payload: memoryview) -> None:
        match header.kind:
            case Kind.SUM:
                self.team.on_sum(relay, header, payload)
            case Kind.PART | Kind.TURN:
                self._hub.on_part(relay, header, payload)
            case Kind.DISTRICT_PART:
                self._hub.on_district_part(header, payload)
            case Kind.NUDGE:
                self._wires.echo(relay)
                self._is_nudged = True
            case Kind.HUB_NUDGE:
                self._wires.echo(relay)
            case kind if kind >= Kind.PROPOSE:
                self.team.agreement.on_frame(relay, header)
                self.team.advance()

    def _on_member(self, sock: socket.socket) -> None:
        team = self.team
        if len(self._members) == team.board.members:  # A second set has taken the place of the first.
            self._members = []
            self.poller.remove(team.board.bell)
            team.rewind()
            self.poller.add(team.board.bell, self._on_bell)
        sock.setblocking(False)
        self._members.append(sock)
        self.poller.add(sock.fileno(), partial(self._on_guard, sock))
        with contextlib.suppress(OSError):  # The driver hears of a member's end.
            socket.send_fds(sock, [b"."], [*team.board.fds, team.pieces_fd])

    def _on_guard(self, sock: socket.socket) -> None:
        with contextlib.suppress(OSError):
            if harm := sock.recv(LONGEST_HARM_BYTES):
                if sock in self._members:
                    self._tell(ReplicaHeld(harm.decode(errors="replace"), self.team.delivered))
                return
        self.poller.remove(sock.fileno())
        sock.close()

    def _report(self) -> None:
        # By the wall clock, which machines share, so that all pay in one step.
        self._report_at = time.perf_counter() + REPORT_EVERY_S - time.time() % REPORT_EVERY_S
        self._wires.check_health()
        team, self.team.round_trip_s = self.team, self._wires.round_trip_s
        counts, times = (team.received, team.delivered, team.backlog_bytes), team.take_times()
        self._tell(
            RelayProgress(self._linked_version, *counts, *times, self._hub.take_arrivals(), team.lacking)
        )

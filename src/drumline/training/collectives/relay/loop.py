"""A relay's event loop, which joins its links, its work as a hub and its work for its members."""

import contextlib
import socket
import time
from collections import deque
from collections.abc import Callable
from functools import partial

from drumline.training.collectives.connect import Listener
from drumline.training.collectives.relay.frames import Bytes, Header, Kind
from drumline.training.collectives.relay.hub import Hub
from drumline.training.collectives.relay.layout import Layout
from drumline.training.collectives.relay.reports import CopyHeld, LongSums, RelayProgress, Report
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
        self._to_itself: deque[tuple[Header, Bytes]] = deque()
        self._hub = Hub(layout, trees := Trees(layout.teams), self._send, tell)
        self.team: TeamEnd | None = None
        if layout.relays[id].team is not None:
            self.team = TeamEnd(id, layout, trees, self._send, tell, spill)
            self.poller.add(self.team.board.bell, self.team.on_offers)
        self._members: list[socket.socket] = []
        self._report_at, self._linked_version = 0.0, -1
        self.use(layout)

    def use(self, layout: Layout) -> None:
        self._version = layout.version
        self._wires.use({id: peer.address for id, peer in layout.relays.items()}, layout.partners(self._id))
        self._hub.use(layout)
        if self.team:
            self.team.use(layout)

    def run_once(self) -> None:
        """Wait for something to happen, and deal with it."""
        team = self.team
        lacks_room = team is not None and team.lacks_room
        self.poller.run_once(ROOM_CHECK_S if lacks_room else max(self._report_at - time.monotonic(), 0))
        if team and lacks_room:
            team.advance()
        while self._to_itself:  # After the frames for others have left.
            self._on_frame(self._id, *self._to_itself.popleft())
        is_newly_linked = self._linked_version != self._version and self._wires.are_up
        if is_newly_linked:
            self._linked_version = self._version
        if is_newly_linked or time.monotonic() >= self._report_at:
            self._report()

    def lift_guards(self) -> None:
        for sock in self._members:
            with contextlib.suppress(OSError):
                sock.send(b".")

    def close(self) -> None:
        for sock in self._members:
            sock.close()
        self._wires.close()

    def _send(self, relay: int, header: Header, payload: Bytes) -> None:
        if relay != self._id:
            self._wires.send(relay, header, payload)
        else:
            self._to_itself.append((header, payload.copy() if header.kind == Kind.PART else payload))

    def _on_frame(self, relay: int, header: Header, payload: Bytes) -> None:
        if header.kind in (Kind.PART, Kind.TURN):
            self._hub.on_part(relay, header, payload)
        elif self.team and header.kind == Kind.SUM:
            self.team.on_sum(relay, header, payload)
        elif self.team:
            self.team.agreement.on_frame(relay, header)
            self.team.advance()

    def _on_member(self, sock: socket.socket) -> None:
        if not (team := self.team):
            return sock.close()
        if len(self._members) == team.board.members:  # A second set has taken the place of the first.
            self._members = []
            self.poller.remove(team.board.bell)
            team.rewind()
            self.poller.add(team.board.bell, team.on_offers)
        sock.setblocking(False)
        self._members.append(sock)
        self.poller.add(sock.fileno(), partial(self._on_guard, sock))
        with contextlib.suppress(OSError):  # The driver hears of a member's end.
            socket.send_fds(sock, [b"."], [*team.board.fds, team.pieces_fd])

    def _on_guard(self, sock: socket.socket) -> None:
        with contextlib.suppress(OSError):
            if harm := sock.recv(LONGEST_HARM_BYTES):
                if self.team and sock in self._members:
                    self._tell(CopyHeld(harm.decode(errors="replace"), self.team.delivered))
                return
        self.poller.remove(sock.fileno())
        sock.close()

    def _report(self) -> None:
        # By the wall clock, which machines share, so that all pay in one step.
        self._report_at = time.monotonic() + REPORT_EVERY_S - time.time() % REPORT_EVERY_S
        self._wires.check_health()
        team = self.team
        counts = (team.received, team.delivered, team.backlog_bytes) if team else (0, 0, 0)
        times = team.take_times() if team else (0, 0.0)
        long_sums = team.take_long_sums() if team else LongSums()
        arrivals, lacking = self._hub.take_arrivals(), team.lacking if team else None
        self._tell(RelayProgress(self._linked_version, *counts, *times, arrivals, long_sums, lacking))

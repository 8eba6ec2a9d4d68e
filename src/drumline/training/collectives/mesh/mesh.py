"""One member's links to other cells. Each pair of cells has one, and a cell's members share them out."""

import os
import select
import struct
from collections.abc import Callable, Iterator, Sequence
from functools import reduce
from operator import or_
from time import perf_counter
from typing import Any, NamedTuple, TypeVar

import numpy as np

from drumline.runtime.context import current_worker
from drumline.training.collectives.connect import Listener, Peer, connect, share_memory
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.collectives.link import HEALTH_CHECK_MS, Link, lost
from drumline.training.collectives.mesh.board import Board, view_of
from drumline.training.collectives.mesh.cells import Cells
from drumline.training.collectives.stamp import CALL, POSITION, Call, mismatch

T = TypeVar("T")
STAMP_BYTES = -(-(POSITION.size + CALL.size) // 8) * 8
HEAD = struct.Struct(f"<{STAMP_BYTES}sqqq")  # The stamp, the flags, and the sizes of the body and the room.
BUFFERS_AT_ONCE = 256
Transfer = Iterator[tuple[Link, int]]  # It yields what it has to wait for.


class Message(NamedTuple):
    body: Sequence[Any]  # Contiguous buffers.
    room: int = 0  # Bytes that the receiver leaves free behind it, for the answer.


class Mesh:
    """Making it is a collective call. Every frame and first note has its call's stamp, or is refused."""

    def __init__(self, group: CollectiveGroup, peers: Sequence[Peer], key: bytes) -> None:
        worker, rank = current_worker(), group.rank
        self.rank, self._group = rank, group
        self.cells = cells = Cells([peer.node for peer in peers])
        self.cell = cell = cells.of_rank[rank]
        self.members = members = cells.ranks[cell]
        self.carried = [other for other in range(len(cells.ranks)) if cells.carrier(cell, other) == rank]
        self.inside, self.between = (
            np.array(each, np.int64) for each in (cells.additions_inside(cell), cells.additions_between())
        )
        listener = Listener(key, worker.host, worker.advertise, worker.key)
        addresses = group.all_gather(listener.address, "mesh")
        peers = [peer._replace(address=address) for peer, address in zip(peers, addresses, strict=True)]
        far = {other: cells.carrier(other, cell) for other in self.carried if other != cell}
        near = members[1:] if rank == members[0] else members[:1]
        self._all_links = links = connect(listener, rank, peers, [*far.values(), *near], group.generation)
        self._links = {other: links[carrier] for other, carrier in far.items()}
        self.board = Board(
            share_memory(links, rank, members, "drumline-mesh"), rank - members[0], len(members)
        )
        self._stamp, self._flags, self._spin_s = b"", 0, 0.0
        self._meanwhile: Callable[[], None] = lambda: None
        group.mesh_call = 0

    def call(self, call: Call, work: Callable[[], T]) -> T:
        """`work` begins with `post` and `swap`, and ends with `meet`. Then all ranks have the same flags."""
        results: list[T] = []

        def carry_out(stamp: bytes, flags: int, spin_s: float, meanwhile: Callable[[], None]) -> int:
            self._stamp, self._flags = stamp.ljust(STAMP_BYTES), flags
            self._spin_s, self._meanwhile = spin_s, meanwhile
            self.board.begin_call()
            results.append(work())
            return self._flags

        self._group.call_on_mesh(call.pack(), carry_out)
        return results[0]

    def post(self, note: Any) -> np.ndarray:
        """A call's first meeting. Returns a row for each member, with its whole numbers."""
        stamp = np.frombuffer(self._stamp, np.int64)
        notes = self.meet(own := np.append(stamp, np.asarray(note, np.int64)))
        for at, rank in enumerate(self.members):  # Equal stamps come with notes of equal lengths.
            if (theirs := notes[at * len(own) :][: len(stamp)].tobytes()) != self._stamp:
                raise mismatch(self.rank, self._stamp, rank, theirs)
        return notes.reshape(len(self.members), -1)[:, len(stamp) :]

    def meet(self, note: Any = ()) -> np.ndarray:
        """Wait for the cell's other members. Returns the whole numbers of all, end to end."""
        notes, flags = self.board.meet(np.asarray(note, np.int64), self._flags, self._spin_s)
        self._flags = reduce(or_, flags)
        return notes

    def swap(self, messages: Sequence[Message]) -> list[tuple[int, int]]:
        """Send one to each carried cell. Returns where on the board each one's message begins and ends."""
        spans: dict[int, tuple[int, int]] = {}
        sends = []
        for other, (body, room) in zip(self.carried, messages, strict=True):
            views = [view for each in body if (view := view_of(each))]
            size = sum(map(len, views))
            if other == self.cell:
                spans[other] = (at := self.board.put(*views)), at + size
                self.board.take(room)
            else:
                head = memoryview(HEAD.pack(self._stamp, self._flags, size, room))
                sends.append(_send(self._links[other], [head, *views]))
        # If all cells began with the same one, its link would be the only one in use.
        first = self.cell % (len(sends) or 1)
        unsent = _advance(sends[first:] + sends[:first])
        self._meanwhile()
        self._finish([*unsent, *(self._receive(other, spans) for other in self._links)])
        return [spans[other] for other in self.carried]

    def _receive(self, cell: int, spans: dict[int, tuple[int, int]]) -> Transfer:
        link = self._links[cell]
        yield from _fill(link, memoryview(head := bytearray(HEAD.size)))
        stamp, flags, size, room = HEAD.unpack(head)
        if stamp != self._stamp:
            link.refuse(self._stamp, stamp)
        self._flags |= flags
        spans[cell] = (at := self.board.take(size + room)), at + size
        yield from _fill(link, self.board.memory[at : at + size])

    def _finish(self, transfers: list[Transfer]) -> None:
        waiting, spin_until = _advance(transfers), perf_counter() + self._spin_s
        while waiting:
            poller, events = select.poll(), dict[int, int]()
            for link, event in waiting.values():
                events[link.fd] = events.get(link.fd, 0) | event
                poller.register(link.fd, events[link.fd])
            while not (ready := dict(poller.poll(0))) and perf_counter() < spin_until:
                os.sched_yield()
            while not (ready := ready or dict(poller.poll(HEALTH_CHECK_MS))):
                for link, _ in waiting.values():
                    link.check_health()
            due = [each for each, (link, _) in waiting.items() if link.fd in ready]
            waiting = {each: need for each, need in waiting.items() if need[0].fd not in ready} | _advance(
                due
            )


def _advance(transfers: list[Transfer]) -> dict[Transfer, tuple[Link, int]]:
    return {each: need for each in transfers if (need := next(each, None))}


def _send(link: Link, views: list[memoryview]) -> Transfer:
    while views:
        try:
            sent = link.sock.sendmsg(views[:BUFFERS_AT_ONCE])
        except BlockingIOError:
            sent = 0
        except OSError as error:
            raise lost(link.rank, link.peer, error) from None
        if not sent:
            yield link, select.POLLOUT
        while views and sent >= len(views[0]):
            sent -= len(views.pop(0))
        if sent:
            views[0] = views[0][sent:]


def _fill(link: Link, view: memoryview) -> Transfer:
    while view:
        try:
            if not (count := link.sock.recv_into(view)):
                raise ConnectionResetError
        except BlockingIOError:
            count = 0
        except OSError as error:
            raise lost(link.rank, link.peer, error) from None
        if not count:
            yield link, select.POLLIN
        view = view[count:]

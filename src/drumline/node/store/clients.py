"""The store's clients and their pins. A closed connection ends neither.

A client that maps the arena locks the byte of its id in it. The kernel drops that lock with the last mapping
and descriptor, a forked child's too. Any other client lasts as long as its job's attempt.
"""

import asyncio
import itertools
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field
from functools import partial

from drumline.node.store.budget import Extent
from drumline.node.store.catalog import Catalog
from drumline.node.store.pacing import Pace
from drumline.node.store.range_copies import RangeCopies
from drumline.protocol import store_messages as m
from drumline.protocol.types import Caller
from drumline.rpc.connection import Connection
from drumline.rpc.frames import FencedError

FIRST_LOOK_S, LOOK_EVERY_S = 0.005, 0.25  # At a client that has no connection.


@dataclass
class Client:
    id: int
    caller: Caller
    maps: bool
    connection: Connection
    copies: RangeCopies
    pinned: dict[int, list[Extent]] = field(default_factory=dict)  # By handle.
    abandoned: set[int] = field(default_factory=set)  # Released before their requests were served.
    pace: Pace = field(default_factory=Pace)
    is_attempt_over: bool = False


class Clients:
    def __init__(self, catalog: Catalog, check_caller: Callable[[Caller], None]) -> None:
        self._catalog, self._space, self._check_caller = catalog, catalog.space, check_caller
        self._by_id: dict[int, Client] = {}

    def __iter__(self) -> Iterator[Client]:
        return iter(self._by_id.values())

    def __getitem__(self, id: int) -> Client:
        if id not in self._by_id:
            raise m.ClientGoneError("the node has started again, or this attempt of the job is over")
        return self._by_id[id]

    def open(self, connection: Connection, request: m.OpenStore) -> list[int]:
        id, caller = request.client, request.caller
        if id not in self._by_id and request.label == self._space.label:
            copies = RangeCopies(self._catalog, f"{caller.job}/replicas-{id}")
            self._by_id[id] = Client(id, caller, request.maps, connection, copies)
        (client := self[id]).connection = connection
        client.is_attempt_over = not client.maps and self._is_fenced(caller)
        connection.on_close(partial(self._look_at, client, connection, FIRST_LOOK_S))
        return list(client.pinned)

    def hand_over(self, connection: Connection, id: int, handle: int, extents: list[Extent]) -> None:
        """Pass a pin of each to the client, which may have stopped waiting for them."""
        client = self._by_id.get(id)
        if client and not connection.closed and handle not in client.abandoned:
            client.pinned[handle] = extents
            return
        for extent in extents:
            self._space.unpin(extent)
        self[id].abandoned.discard(handle)
        raise FencedError("the client has given the request up")

    def extent_of(self, id: int, handle: int) -> Extent:
        if handle not in (pinned := self[id].pinned):
            raise m.ClientGoneError("the client's pin has ended")
        return pinned[handle][0]

    def release(self, id: int, handle: int) -> None:
        if client := self._by_id.get(id):
            if handle not in client.pinned:
                client.abandoned.add(handle)
            for extent in client.pinned.pop(handle, ()):
                self._space.unpin(extent)

    def note_jobs(self, jobs: Collection[str]) -> None:
        for client in self:
            if not client.maps:
                client.is_attempt_over = client.caller.job not in jobs or self._is_fenced(client.caller)

    def _is_fenced(self, caller: Caller) -> bool:
        try:
            self._check_caller(caller)
        except FencedError:
            return True
        return False

    def _look_at(self, client: Client, closed: Connection, pause_s: float) -> None:
        if client.connection is not closed:
            return
        if self._space.is_mapped_by(client.id) if client.maps else not client.is_attempt_over:
            later_s = min(2 * pause_s, LOOK_EVERY_S)
            asyncio.get_running_loop().call_later(pause_s, self._look_at, client, closed, later_s)
            return
        self._by_id.pop(client.id).copies.close()
        for extent in itertools.chain(*client.pinned.values()):
            self._space.unpin(extent)

"""Keeps the values that cannot be made again on a second machine too."""

import asyncio
import contextlib
import random

from msgspec.structs import replace

from drumline.errors import Error
from drumline.protocol.store_messages import CopyObjects
from drumline.protocol.types import NodeInfo
from drumline.runtime.nodes.drains import Drains
from drumline.runtime.session.collector import ObjectCollector
from drumline.runtime.tasks.messages import Stored
from drumline.runtime.tasks.worker_pools import JobState

LOOK_S = 1.0  # Most values are gone by then, and are not worth a copy.
VALUES_PER_LOOK, COPIES_AT_ONCE = 5000, 4


class ValueCopies:
    """A copy is made in the background, takes the place of a lost value, and goes when that is freed."""

    def __init__(self, job: JobState, drains: Drains) -> None:
        self._job, self._drains = job, drains
        self._references, self._cluster, self._health = job.references, job.pools.cluster, job.pools.health
        self._seconds: dict[int, Stored] = {}
        self._full: set[str] = set()
        self._is_looking = False
        self._references.on_sole = self._watch

    def stand_in(self, ref: int) -> bool:
        """Whether the value has a second copy on a live node, which is then its first."""
        if (second := self._seconds.pop(ref, None)) and self._is_alive(second):
            self._references.moved(ref, second)
            return True
        return False

    def drop_on(self, collector: ObjectCollector, node: str) -> None:
        """A node that has been full keeps no more copies."""
        self._full.add(node)
        for ref in [ref for ref, each in self._seconds.items() if each.node == node]:
            first = (value := self._references.value(ref)) and value.stored
            # The first may be lost, or a drain may be moving it to this node.
            if first and first.node not in (node, *self._drains.nodes) and self._is_alive(first):
                collector.delete(node, [self._seconds.pop(ref).name])

    def _watch(self) -> None:
        if not self._is_looking and len(set(map(_machine, self._cluster.nodes.values()))) > 1:
            self._is_looking = True
            self._cluster.spawn(self._keep_copying())

    async def _keep_copying(self) -> None:
        async def copy_in_turn() -> None:
            for ref in turns:
                with contextlib.suppress(Error):  # The next look tries again.
                    await self._copy(ref)

        while sole := self._references.sole:
            turns = iter(list(sole))
            await asyncio.sleep(LOOK_S * max(len(sole) / VALUES_PER_LOOK, 1))
            self._seconds = {
                ref: each for ref, each in self._seconds.items() if ref in sole and self._is_alive(each)
            }
            await asyncio.gather(*(copy_in_turn() for _ in range(COPIES_AT_ONCE)))
        self._is_looking = False

    async def _copy(self, ref: int) -> None:
        if not ((value := self._references.value(ref)) and (first := value.stored)):
            return
        if not self._is_alive(first):
            self.stand_in(ref)
            return
        if (second := self._seconds.get(ref)) and second.node not in (first.node, *self._drains.nodes):
            return
        home, avoided = _machine(self._cluster.nodes[first.node]), self._health.avoided | self._full
        if not (others := [e for e in self._drains.targets() if _machine(e) != home and e.id not in avoided]):
            return
        copy = replace(first, node=(target := random.choice(others)).id, source=target.store_address)
        try:
            await self._cluster.pool.call(
                target.address, CopyObjects(self._cluster.caller, first.source, [first.name], b"", True)
            )
            self._seconds[ref] = copy
        finally:
            if self._references.is_named(ref, first.name):
                self._job.readers[first.name] |= {first.node, copy.node}
            else:
                self._seconds.pop(ref, None)
                self._references.garbage.append(copy)

    def _is_alive(self, stored: Stored) -> bool:
        node = self._cluster.nodes.get(stored.node)
        return node is not None and node.store_address == stored.source


def _machine(node: NodeInfo) -> object:
    return node.zone, node.host

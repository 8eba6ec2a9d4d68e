"""The driver's care of stored values: it moves them off draining nodes, and judges reads that have failed."""

import asyncio
import itertools
import os

from msgspec.structs import replace

from drumline.errors import Error, OutOfSpaceError
from drumline.protocol.drain_messages import Remainder, Vacating
from drumline.protocol.store_messages import CopyObjects, MissingObjectError, Range
from drumline.protocol.types import NodeInfo
from drumline.rpc.sockets import new_socket, split_address
from drumline.runtime.nodes.absent import AbsentNodes
from drumline.runtime.nodes.drains import Drains
from drumline.runtime.session.local_store import LocalStore
from drumline.runtime.tasks.messages import ReadValue, Stored, Value
from drumline.runtime.tasks.value_copies import ValueCopies
from drumline.runtime.tasks.worker_pools import JobState
from drumline.storage.object_reader import ObjectReader

CHUNK_BYTES = 8 * 2**20
READ_AGAIN_S = 0.25
KNOCK_S = 1.0
COPIED_BYTES, COPIED_VALUES = 64 * 2**20, 200  # In one request.


class ValueKeeper:
    """A value is lost only when its holder says that it lacks it, has ended, or is no longer waited for."""

    def __init__(self, job: JobState, drains: Drains, local_store: LocalStore, absent: AbsentNodes) -> None:
        self._job, self._drains, self._local_store, self._absent = job, drains, local_store, absent
        self._references, self._cluster, self._health = job.references, job.pools.cluster, job.pools.health
        self._reader = ObjectReader(self._cluster.key)
        self._full: dict[str, set[str]] = {}  # By draining node: those that had no room in its last pass.
        self._turns = itertools.count(os.getpid())
        self.copies = ValueCopies(job, drains)
        self.close = self._reader.close
        drains.movers.append(self._vacate)

    async def read(self, order: ReadValue) -> Value | None:
        """For a reader whose node cannot fetch it: the next chunk, its loss, or None to look it up again."""
        stored = order.stored
        if not self._references.is_at(order.id, stored):
            return None
        chunk = Range(stored.source, stored.name, order.offset, min(CHUNK_BYTES, stored.size - order.offset))
        try:
            return Value(bytes(*await asyncio.to_thread(self._reader.read_ranges, [chunk])))
        except Error as error:
            is_missing = isinstance(error, MissingObjectError)
        holder = self._cluster.nodes.get(stored.node)
        is_dead = holder is None or holder.store_address != stored.source
        is_here = self._references.is_at(order.id, stored)
        if is_here and (is_missing or is_dead) and self.copies.stand_in(order.id):
            return None
        is_gone = is_missing or (is_dead and not stored.digest and not await self._may_return(stored))
        if not self._references.is_at(order.id, stored):
            return None
        if stored.digest and is_missing:
            self._references.missing(order.id, stored)
        elif stored.digest and (is_dead or stored.node in self._health.unreachable):
            self._references.out_of_reach(order.id)  # Making it again is quicker than waiting.
        elif is_gone:
            return self._references.why_lost(order.id)
        else:
            await asyncio.sleep(READ_AGAIN_S)
        return None

    async def _may_return(self, stored: Stored) -> bool:
        """A node that counts as dead may be paused or cut off. If its port refuses, its store has ended."""
        known = *self._cluster.nodes.values(), *self._absent.nodes
        if not any(node.store_address == stored.source for node in known):
            return False
        with new_socket() as sock:
            sock.settimeout(KNOCK_S)
            try:
                await asyncio.to_thread(sock.connect, split_address(stored.source))
            except OSError as error:
                return not isinstance(error, ConnectionRefusedError)
        return True

    def _vacate(self, report: Vacating) -> None:
        """Results move too: their inputs may be gone, and their tasks may not give the same bytes again."""
        nodes, text = self._drains.nodes, f"values of job {self._cluster.caller.job}"
        self._full = {node: full for node, full in self._full.items() if node in nodes}
        report.remainders += [Remainder(node, text) for node in self._local_store.take_used() & nodes]
        for node in nodes:
            values = self._references.stored_on(node)
            if live := self._cluster.nodes.get(node):  # What an earlier store of that node had is lost.
                values = [each for each in values if each[1].source == live.store_address]
            if not values:
                continue
            if self._full.get(node, set()).issuperset(each.id for each in self._targets()):
                report.remainders.append(Remainder(node, f"{text}, for which no other node has room", True))
            else:
                report.remainders.append(Remainder(node, text))
            if node not in self._drains.with_values:
                self._drains.with_values.add(node)
                self._cluster.spawn(self._move_all(node, values))

    def _targets(self) -> list[NodeInfo]:
        return [node for node in self._drains.targets() if node.id not in self._health.avoided]

    async def _move_all(self, node: str, values: list[tuple[int, Stored]]) -> None:
        """One pass. The next tries again whatever this one fails to move."""
        full: set[str] = set()
        while values and node in self._drains.nodes:
            if not (targets := [each for each in self._targets() if each.id not in full]):
                break
            target, batch = targets[next(self._turns) % len(targets)], _take_batch(values)
            try:
                await self._move(batch, target)
            except OutOfSpaceError:
                full.add(target.id)
            except MissingObjectError:  # One has been freed meanwhile, or is lost already.
                for each in batch:
                    await self._move_if_there(each, target)
            except Error:
                pass
        self._full[node] = full
        self._drains.with_values.discard(node)

    async def _move_if_there(self, value: tuple[int, Stored], target: NodeInfo) -> None:
        try:
            await self._move([value], target)
        except MissingObjectError:
            self._references.missing(*value)
        except Error:
            pass

    async def _move(self, values: list[tuple[int, Stored]], target: NodeInfo) -> None:
        names = [stored.name for _, stored in values]
        request = CopyObjects(self._cluster.caller, values[0][1].source, names, b"")
        is_copied = False
        try:
            await self._cluster.pool.call(target.address, request)
            is_copied = target in self._drains.staying()  # It may have been drained meanwhile.
        finally:
            for ref, old in values:
                new = replace(old, node=target.id, source=target.store_address)
                if not self._references.is_named(ref, old.name):
                    self._references.garbage.append(new)
                    continue
                # Both go when it is freed. Until then, readers that know only the old place can use it.
                self._job.readers[old.name] |= {old.node, new.node}
                if is_copied and self._references.is_at(ref, old):
                    self._references.moved(ref, new)


def _take_batch(values: list[tuple[int, Stored]]) -> list[tuple[int, Stored]]:
    batch, size = [values.pop()], 0
    while values and len(batch) < COPIED_VALUES and values[-1][1].source == batch[0][1].source:
        if (size := size + batch[-1][1].size) > COPIED_BYTES:
            break
        batch.append(values.pop())
    return batch

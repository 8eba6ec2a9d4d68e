"""The store's objects by name."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Collection, Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

from drumline.node.store.budget import Extent
from drumline.node.store.lanes import Read
from drumline.node.store.space import Space
from drumline.protocol.store_messages import Keep, MissingObjectError, ObjectInfo

log = logging.getLogger(__name__)

# A cached copy expires, because nothing tells this node when the original is deleted.
CACHE_LIFE_S = 5.0


class StoredObject(NamedTuple):
    info: ObjectInfo
    extent: Extent


class Catalog:
    """Owns the names of the store's objects. A name that is taken keeps its first object until deleted."""

    def __init__(self, folder: Path, capacity: int, address: str) -> None:
        self.address = address
        self.space = Space(folder, capacity, address, on_forget=self._forget_copy, on_damage=self._discard)
        self._groups: dict[str, dict[str, StoredObject]] = {}
        self._copies: dict[str, Extent] = {}

    def add(self, info: ObjectInfo, extent: Extent) -> ObjectInfo:
        """Name an extent, unless the name is taken. Returns the object that has the name."""
        group, _, key = info.name.rpartition("/")
        stored = self._groups.setdefault(group, {}).setdefault(key, StoredObject(info, extent))
        if stored.extent is extent:
            extent.name = info.name
            self.space.budget.seal(extent)
        return stored.info

    def add_copy(self, name: str, extent: Extent) -> None:
        self._copies[name], extent.name = extent, name
        self.space.budget.seal(extent)
        if extent.keep is Keep.CACHED:
            asyncio.get_running_loop().call_later(CACHE_LIFE_S, self._expire_copy, extent)

    def find(self, name: str) -> Extent | None:
        group, _, key = name.rpartition("/")
        stored = self._groups.get(group, {}).get(key)
        return stored.extent if stored else self._copies.get(name)

    @contextlib.contextmanager
    def pinned(self, names: Iterable[str]) -> Iterator[list[Extent]]:
        """Pin these objects at once. Raises `MissingObjectError` if one is missing."""
        with self._pins() as extents:
            for name in names:
                self._pin(extents, name)
            yield extents

    @contextlib.asynccontextmanager
    async def reading(self, names: Sequence[str], read: Read) -> AsyncIterator[list[Extent]]:
        """The same, in the read's turn."""
        with self._pins() as extents:
            await self.space.in_memory.map(partial(self._pin, extents), names, read)
            yield extents

    def _pin(self, extents: list[Extent], name: str) -> None:
        if (extent := self.find(name)) is None:
            raise MissingObjectError(f"{self.address} does not hold {name}")
        self.space.budget.pin(extent)
        extents.append(extent)

    @contextlib.contextmanager
    def _pins(self) -> Iterator[list[Extent]]:
        extents: list[Extent] = []
        try:
            yield extents
        finally:
            for extent in extents:
                self.space.unpin(extent)

    async def list(self, prefix: str) -> list[ObjectInfo]:
        """Forgets objects whose spill files are gone or cut short, so that they can be made again."""

        def matching() -> Iterator[StoredObject]:
            groups = (objects for group, objects in self._groups.items() if group.startswith(prefix))
            return (stored for objects in groups for stored in objects.values())

        spilled = [extent for _, extent in matching() if extent.offset is None]
        are_whole = await self.space.map(self.space.is_whole, spilled, [True] * len(spilled), Read())
        for extent, is_whole in zip(spilled, are_whole, strict=True):
            if not is_whole:
                self._discard(extent)
        return [stored.info for stored in matching()]

    def annotate(self, name: str, note: bytes) -> None:
        group, _, key = name.rpartition("/")
        if stored := self._groups.get(group, {}).get(key):
            self._groups[group][key] = StoredObject(ObjectInfo(name, stored.info.size, note), stored.extent)

    def demote(self, group: str) -> None:
        for stored in self._groups.get(group, {}).values():
            self.space.budget.demote(stored.extent)

    def delete(self, name: str) -> None:
        group, _, key = name.rpartition("/")
        if stored := self._groups.get(group, {}).pop(key, None):
            self.space.delete(stored.extent)
            if not self._groups[group]:
                del self._groups[group]
        if copy := self._copies.get(name):
            self._delete_copy(copy)

    def delete_group(self, group: str) -> None:
        for stored in self._groups.pop(group, {}).values():
            self.space.delete(stored.extent)

    def keep_only_jobs(self, jobs: Collection[str]) -> None:
        for group in [group for group in self._groups if group.partition("/")[0] not in jobs]:
            self.delete_group(group)
        for name in [name for name in self._copies if name.partition("/")[0] not in jobs]:
            self.delete(name)

    def _discard(self, damaged: Extent) -> None:
        """Its name is then free for the object that is fetched or made again."""
        if self.find(damaged.name) is damaged:
            log.error("discarding %s: its spill file is damaged or gone", damaged.name)
            self.delete(damaged.name)

    def _expire_copy(self, extent: Extent) -> None:
        if extent.named and extent.pins:
            asyncio.get_running_loop().call_later(CACHE_LIFE_S, self._expire_copy, extent)
        elif extent.named:
            self._delete_copy(extent)

    def _delete_copy(self, extent: Extent) -> None:
        self._forget_copy(extent)
        self.space.delete(extent)

    def _forget_copy(self, extent: Extent) -> None:
        del self._copies[extent.name]

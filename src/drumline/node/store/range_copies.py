"""Keeps ranges that a client will gather again, so that they cross the network once."""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from drumline.node.store.budget import Extent
from drumline.node.store.catalog import Catalog
from drumline.protocol.store_messages import Keep, Range
from drumline.rpc.sockets import TURN_BYTES, split_address


class RangeCopies:
    """One client's copies. The store may drop any that is not being read, and its ranges are then fetched.

    An object never changes under its name, so a copy cannot be stale.
    """

    def __init__(self, catalog: Catalog, group: str) -> None:
        self._catalog = catalog
        self._new_names = (f"{group}/{number}" for number in itertools.count())
        self._names: list[str] = []
        # By the original's name: a range's offset there, and where its copy is.
        self._copies: dict[str, list[tuple[int, Range]]] = defaultdict(list)
        self._copying: asyncio.Task[None] | None = None
        self._closed = False

    @contextlib.contextmanager
    def redirected(self, ranges: Sequence[Range]) -> Iterator[list[Range]]:
        """The same bytes, from copies where there are any. Those are pinned meanwhile."""
        copies = [self._find(wanted) for wanted in ranges]
        with self._catalog.pinned({copy.name for copy in copies if copy}):
            yield [copy or wanted for copy, wanted in zip(copies, ranges, strict=True)]

    def keep(self, ranges: Sequence[Range], kept: Sequence[int], gathered: Extent) -> None:
        """Copy the ranges with these indexes out of what was gathered, in the background."""
        starts = [0, *itertools.accumulate(wanted.length for wanted in ranges)]
        new = {ranges[at]: starts[at] for at in kept if self.is_far(ranges[at])}
        # One copy at a time: each pins its read while room is made, which takes long on a slow disk.
        if new and gathered.offset is not None and (self._copying is None or self._copying.done()):
            self._catalog.space.budget.pin(gathered)
            self._copying = self._catalog.space.tasks.spawn(self._copy(new, gathered))

    def close(self) -> None:
        self._closed = True
        while self._names:
            self._catalog.delete(self._names.pop())

    def _find(self, wanted: Range) -> Range | None:
        for offset, copy in self._copies.get(wanted.name, ()):
            skipped = wanted.offset - offset
            if 0 <= skipped <= copy.length - wanted.length and self._catalog.find(copy.name):
                return Range(copy.source, copy.name, copy.offset + skipped, wanted.length)
        return None

    def is_far(self, wanted: Range) -> bool:
        """Whether it must come from another machine."""
        is_remote = split_address(wanted.source)[0] != split_address(self._catalog.address)[0]
        return is_remote and self._find(wanted) is None

    async def _copy(self, starts: dict[Range, int], gathered: Extent) -> None:
        space = self._catalog.space
        extent = await space.reserve(sum(wanted.length for wanted in starts), Keep.REREAD, memory_only=True)
        if extent is not None:
            at = 0
            for wanted, start in starts.items():
                space.write(extent, at, space.in_arena(gathered, start, wanted.length))
                if at // TURN_BYTES < (at := at + wanted.length) // TURN_BYTES:
                    await asyncio.sleep(0)
            if not self._closed:
                self._add(extent, starts)
            space.unpin(extent)
        space.unpin(gathered)

    def _add(self, extent: Extent, ranges: Iterable[Range]) -> None:
        catalog, name, at = self._catalog, next(self._new_names), 0
        catalog.add_copy(name, extent)
        self._names.append(name)
        for wanted in ranges:
            others = [each for each in self._copies[wanted.name] if catalog.find(each[1].name)]
            self._copies[wanted.name] = [
                *others,
                (wanted.offset, Range(catalog.address, name, at, wanted.length)),
            ]
            at += wanted.length

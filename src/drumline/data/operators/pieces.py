"""Finds and reads a reducer's pieces in map order, whichever objects hold them and however they came."""

import itertools
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from drumline.data.operators.context import by_source
from drumline.data.operators.work import Table
from drumline.data.planner import sizes
from drumline.errors import DataLostError
from drumline.protocol.store_messages import Range
from drumline.storage.object_client import Store

Pieces = list[tuple[bytes, list[memoryview]]]  # Runs of one schema.


class _Index(NamedTuple):
    """A row for each piece, in map order."""

    arrival: NDArray[Any]  # Its place among the entries as they came.
    holder: NDArray[Any]  # Its object's place in the table.
    position: NDArray[Any]  # Its map output's place in map order.
    offset: NDArray[Any]
    length: NDArray[Any]

    def cut(self, start: int, stop: int) -> "_Index":
        return _Index(*(column[start:stop] for column in self))


class Locations:
    """A location table, ready for many reads."""

    def __init__(self, group: str, table: Table) -> None:
        self.group = group
        self.maps = range(len(table.schema_of))
        self._keys = [key for key, _, _ in table.objects]
        self._numbers = {key: number for number, key in enumerate(self._keys)}
        self._sources = {key: table.sources[source] for key, source, _ in table.objects}
        members = [positions for _, _, positions in table.objects]
        self._positions = np.fromiter(itertools.chain.from_iterable(members), np.uint32)
        self._firsts = np.cumsum([0, *map(len, members)])  # Where each object's members are in `_positions`.
        self._schemas, self._schema_of = table.schemas, np.array(table.schema_of, np.uint32)
        self._schema_changes = changes(self._schema_of)
        if not np.array_equal(np.sort(self._positions), np.arange(len(self.maps))):
            raise DataLostError(f"the location table of {group} does not list each map output once")

    @classmethod
    def load(cls, group: str, data: memoryview) -> Self:
        return cls(group, msgspec.msgpack.decode(data, type=Table))

    def read(self, store: Store, start: int, stop: int, size: int) -> Pieces:
        """These buckets, which hold `size` bytes, with one request to each node."""
        found = store.read_buckets(self.group, by_source(self._sources), start, stop)
        index = self._in_map_order({key: each.entries for key, each in found.items()}, size)
        pieces = [piece for each in found.values() for piece in each.pieces]
        # Runs without a piece stay. An empty frame can change the size that Polars gives for the frames that
        # it is joined with, which decides where blocks are cut, and checkpoints hold blocks to their cuts.
        cuts = np.searchsorted(index.position, self._schema_changes)
        return self._cut(self._schema_changes, cuts, [pieces[at] for at in index.arrival.tolist()])

    def stream(self, store: Store, start: int, stop: int, size: int, maps: range) -> Iterator[Pieces]:
        """What these maps wrote to the buckets, about a block at a time."""
        sources = self._sources if maps == self.maps else self._sources_of(maps)
        entries = store.find_buckets(self.group, by_source(sources), start, stop)
        index = self._in_map_order(entries, size if len(sources) == len(self._sources) else None)
        del entries
        index = index.cut(*np.searchsorted(index.position, [maps.start, maps.stop]))
        firsts = changes(index.position)
        cuts = np.append(firsts, len(index.position))
        for run in list(sizes.runs(np.add.reduceat(index.length, firsts).tolist(), sizes.BLOCK_BYTES)):
            part = index.cut(cuts[run.start], cuts[run.stop])
            starts = changes(self._schema_of[part.position])
            yield self._cut(part.position[starts], starts, self._fetch(store, part))

    def _sources_of(self, maps: range) -> dict[str, str]:
        inside = np.flatnonzero((self._positions >= maps.start) & (self._positions < maps.stop))
        numbers = np.unique(np.searchsorted(self._firsts, inside, "right") - 1)
        return {(key := self._keys[number]): self._sources[key] for number in numbers.tolist()}

    def _in_map_order(self, entries: Mapping[str, bytes], size: int | None) -> _Index:
        """The size was added up from the maps' own objects, so it checks merges as well as reads."""
        rows = np.frombuffer(b"".join(entries.values()), np.uint32).reshape(-1, 4)
        bucket, member, offset, length = rows.T
        numbers = np.array([self._numbers[key] for key in entries], np.uint32)
        holder = np.repeat(numbers, [len(each) // rows.strides[0] for each in entries.values()])
        position = self._positions[self._firsts[holder] + member]
        ranks = position.astype(np.uint64) << np.uint64(32) | bucket
        arrival = np.argsort(ranks)
        if not np.diff(ranks[arrival]).all() or size not in (None, int(length.sum())):
            raise DataLostError(f"a reducer of {self.group} did not get each map's piece exactly once")
        return _Index(arrival, holder[arrival], position[arrival], offset[arrival], length[arrival])

    def _fetch(self, store: Store, index: _Index) -> list[memoryview]:
        """Pieces that lie side by side are one range."""
        order = np.lexsort((index.offset, index.holder))
        holder, offset, length = (each[order].astype(np.int64) for each in (index.holder, *index[-2:]))
        is_first = np.append(True, (holder[1:] != holder[:-1]) | (offset[1:] != (offset + length)[:-1]))
        firsts, range_of = np.flatnonzero(is_first), np.cumsum(is_first) - 1
        spans = np.stack([holder[firsts], offset[firsts], np.add.reduceat(length, firsts)], axis=1)
        data = store.read_ranges(
            [
                Range(self._sources[key := self._keys[number]], f"{self.group}/{key}", start, size)
                for number, start, size in spans.tolist()
            ]
        )
        places = np.stack([range_of, offset - offset[firsts][range_of], length], axis=1)[np.argsort(order)]
        return [data[number][at : at + size] for number, at, size in places.tolist()]

    def _cut(self, positions: NDArray[Any], starts: NDArray[Any], pieces: list[memoryview]) -> Pieces:
        """Each run begins at one of `starts`, and has the schema of the map output at its position."""
        bounds = itertools.pairwise([*starts.tolist(), len(pieces)])
        runs = zip(self._schema_of[positions].tolist(), bounds, strict=True)
        return [(self._schemas[schema], pieces[start:stop]) for schema, (start, stop) in runs]


def changes(values: NDArray[Any]) -> NDArray[np.intp]:
    """Where each run of equal values begins."""
    return np.flatnonzero(np.append(True, values[1:] != values[:-1]))[: len(values)]

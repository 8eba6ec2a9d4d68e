"""Finds and reads a reducer's parcels in map order, whichever nodes hold them and however they came."""

import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from operator import itemgetter
from typing import NamedTuple, Self

import msgspec
import numpy as np

from drumline.data.operators.work import StashObject, Table
from drumline.data.planner import sizes
from drumline.errors import DataLostError
from drumline.protocol.store_messages import Range, by_source
from drumline.storage import buckets
from drumline.storage.object_client import Store
from drumline.storage.parcels import unpack

Parcels = list[tuple[bytes, list[memoryview]]]  # Runs of one schema.
ENTRY = np.dtype([(name, np.uint32) for name in ("bucket", "size", "offset", "length")])  # Of an index.


class MapOutput(NamedTuple):
    key: str
    source: str
    schema: bytes


@dataclass(frozen=True)
class Locations:
    """A run of map outputs, in map order."""

    group: str
    outputs: Sequence[MapOutput]
    first: int = 0  # The position of the first among all of the stage's.
    bad_records: int = 0
    # By key, for outputs that are read from a stash: its object, and their index entries there.
    stashed: Mapping[str, tuple[StashObject, bytes]] = field(default_factory=dict)
    only: frozenset[int] | None = None  # The buckets that all of them have, if some are trimmed.

    @classmethod
    def load(cls, group: str, data: memoryview) -> Self:
        table = msgspec.msgpack.decode(data, type=Table)
        outputs = [MapOutput(key, table.sources[s], table.schemas[t]) for key, s, t in table.objects]
        return cls(group, outputs, table.first, table.bad_records, only=table.only)

    def with_stash(self, store: Store, objects: Sequence[StashObject]) -> Self:
        indexes = store.read_ranges([Range(e.source, e.name, e.index_at, e.index_bytes) for e in objects])
        stashed = {
            key: (each, entries)
            for each, index in zip(objects, indexes, strict=True)
            for key, entries in msgspec.msgpack.decode(index).items()
        }
        return replace(self, stashed=stashed)

    def unstashed(self, source: str | None) -> Self:
        """Without the lost outputs too, and with a `source`, without those elsewhere."""
        outputs = [each for each in self.outputs if each.source and each.key not in self.stashed]
        outputs = [each for each in outputs if source in (None, each.source)]
        return replace(self, outputs=outputs, stashed={})

    def cut(self, start: int, stop: int) -> Self:
        assert start == stop or self.first <= start < stop <= self.first + len(self.outputs)
        return replace(self, outputs=self.outputs[start - self.first : stop - self.first], first=start)

    def measure(self, store: Store, start: int, stop: int) -> list[int]:
        """The bytes in each of these buckets."""
        index = self.find(store, start, stop)
        entries = np.frombuffer(b"".join(index.values()), ENTRY)
        return list(map(int, np.bincount(entries["bucket"] - start, entries["size"], stop - start)))

    def read(self, store: Store, start: int, stop: int, size: int | None) -> Parcels:
        """These buckets, with one request to each node. They hold `size` bytes, if that is known."""
        read = store.read_buckets(self.group, self._keys_by_source(start, stop), start, stop)
        found, stashed = {key: each.parcels for key, each in read.items()}, self._find_stashed(start, stop)
        data = self.fetch(store, stashed)
        found |= {key: unpack(entries, next(data)) if entries else [] for key, entries in stashed.items()}
        # Runs without a parcel stay. An empty frame can change the size that Polars gives for the frames that
        # it is joined with, which decides where blocks are cut, and checkpoints hold blocks to their cuts.
        runs = _by_schema((schema, found[key]) for key, _, schema in self.outputs)
        self._check(sum(sum(map(len, parcels)) for _, parcels in runs), size)
        return runs

    def stream(self, store: Store, start: int, stop: int, size: int | None) -> Iterator[Parcels]:
        """The same, about a block at a time."""
        index = self.find(store, start, stop)
        outputs = [output for output in self.outputs if index[output.key]]
        entries = [index[output.key] for output in outputs]
        parcel_bytes = list(map(buckets.total_size, entries))
        self._check(sum(parcel_bytes), size)
        data = self.fetch(store, {output.key: index[output.key] for output in outputs})
        for run in sizes.runs(parcel_bytes, sizes.BLOCK_BYTES):
            yield _by_schema((outputs[at].schema, self._unpack(entries[at], next(data))) for at in run)

    def find(self, store: Store, start: int, stop: int) -> dict[str, bytes]:
        found = store.find_buckets(self.group, self._keys_by_source(start, stop), start, stop)
        return found | self._find_stashed(start, stop)

    def fetch(self, store: Store, index: Mapping[str, bytes]) -> Iterator[memoryview]:
        """The stored bytes of each output that has entries in `index`, in its order."""
        places = {key: (source, f"{self.group}/{key}") for key, source, _ in self.outputs if key in index}
        places |= {key: (each.source, each.name) for key, (each, _) in self.stashed.items()}
        ranges = [
            Range(*places[key], *buckets.data_range(entries)) for key, entries in index.items() if entries
        ]
        yield from _read_ahead(store, ranges)

    def _find_stashed(self, start: int, stop: int) -> dict[str, bytes]:
        def within(entries: bytes) -> bytes:
            first, last = np.frombuffer(entries, ENTRY)["bucket"].searchsorted((start, stop))
            return entries[first * ENTRY.itemsize : last * ENTRY.itemsize]

        keys = (key for key, _, _ in self.outputs if key in self.stashed) if self.stashed else ()
        return {key: within(self.stashed[key][1]) for key in keys}

    def _unpack(self, entries: bytes, data: memoryview) -> list[memoryview]:
        return unpack(entries, data)

    def _keys_by_source(self, start: int, stop: int) -> dict[str, list[str]]:
        if self.only is not None and not self.only.issuperset(range(start, stop)):
            raise DataLostError(f"a reducer of {self.group} asked for buckets that were not made again")
        return by_source((source, key) for key, source, _ in self.outputs if key not in self.stashed)

    def _check(self, found_bytes: int, size: int | None) -> None:
        if size not in (None, found_bytes):
            raise DataLostError(f"a reducer of {self.group} did not get each map's parcel exactly once")


def _read_ahead(store: Store, ranges: Sequence[Range]) -> Iterator[memoryview]:
    """A read asks every node, so each brings a block of compressed bytes, which may be several of rows."""
    runs = (ranges[run.start : run.stop] for run in sizes.runs([r.length for r in ranges], sizes.BLOCK_BYTES))
    views = store.read_ranges(next(runs, ()))
    with ThreadPoolExecutor(1) as thread:
        for run in runs:  # The next arrives while the core works on these.
            coming = thread.submit(store.read_ranges, run)
            yield from views
            views = coming.result()
    yield from views


def _by_schema(outputs: Iterable[tuple[bytes, list[memoryview]]]) -> Parcels:
    runs = itertools.groupby(outputs, itemgetter(0))
    return [(schema, [parcel for _, parcels in run for parcel in parcels]) for schema, run in runs]

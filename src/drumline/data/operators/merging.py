"""Merges the outputs of a run of maps on their node, so that a store serves one large parcel for each bucket.

A merged parcel holds a count, the index entries of the maps' parcels, and those parcels as they were stored.
Its own entry gives the sum of their sizes before compression. See journal/shuffle-by-bucket.md.
"""

import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from operator import attrgetter
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from drumline.data.operators import _flat
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.exchange import BucketRange, ReducerInput, Shuffled
from drumline.data.operators.parcels import ENTRY, Locations, MapOutput, Parcels
from drumline.data.operators.work import Part
from drumline.data.planner import sizes
from drumline.protocol.store_messages import Keep, Range
from drumline.storage import buckets
from drumline.storage.object_client import Store
from drumline.storage.parcels import unpack

MERGED_BYTES = 32 * sizes.MIB  # Of one object, before compression.
OBJECTS_AT_ONCE = 128  # Their indexes are held throughout.
_COUNT_BYTES = 8


@dataclass(frozen=True)
class MergeMaps:
    """A reader that stores its result itself, since it decodes no rows."""

    group: str
    count: int

    def __call__(self, context: Context, _: None) -> Frames:
        maps = context.shared(self.group, partial(Locations.load, self.group))
        context.tally.bad_records += maps.bad_records  # A successor finds only what was merged.
        for _schema, same in itertools.groupby(maps.outputs, attrgetter("schema")):
            while outputs := list(itertools.islice(same, OBJECTS_AT_ONCE)):
                self._merge(context, Locations(self.group, outputs))
        return iter(())

    def _merge(self, context: Context, maps: Locations) -> None:
        found = maps.find(context.store, *buckets.ALL)
        index = np.zeros((self.count, len(maps.outputs)), ENTRY)
        for at, output in enumerate(maps.outputs):
            entries = np.frombuffer(found[output.key], ENTRY)
            index[entries["bucket"], at] = entries
        for run in sizes.runs(index["size"].sum(axis=1).tolist(), MERGED_BYTES):
            own = index[run.start : run.stop]
            # A reader takes a parcel whole, so a hot bucket gets several.
            for few in sizes.runs(own["size"].max(axis=0).tolist(), sizes.BLOCK_BYTES):
                self._write(context, run, maps.outputs[few.start : few.stop], own[:, few.start : few.stop])

    def _write(self, context: Context, run: range, outputs: Sequence[MapOutput], index: NDArray[Any]) -> None:
        """One object. The index has a row for each of these buckets, and a column for each of the outputs."""
        lengths = (index["length"].astype(np.int64) + 7) & ~7
        offsets = index["offset"][(lengths > 0).argmax(axis=0), np.arange(len(outputs))]
        places = zip(outputs, offsets.tolist(), lengths.sum(axis=0).tolist(), strict=True)
        views = context.store.read_ranges(
            [
                Range(source, f"{self.group}/{key}", offset, length)
                for (key, source, _), offset, length in places
            ]
        )
        entries, parcels = [], []
        starts = np.ascontiguousarray(lengths.cumsum(axis=0) - lengths)
        for at in (at for at in np.flatnonzero(lengths.any(axis=1)) if context.keeps(run[at])):
            inner = index[at][lengths[at] > 0]
            head = len(inner).to_bytes(_COUNT_BYTES, "little") + inner.tobytes()
            _flat.join(views, starts[at], lengths[at], body := np.empty(lengths[at].sum(), np.uint8))
            entries.append((run[at], int(inner["size"].sum()), len(head) + len(body)))
            parcels += [head, body]
        if lengths.any():
            # The keys hold the maps' digests.
            digest = xxhash.xxh3_64_hexdigest("/".join(output.key for output in outputs).encode())
            part = Part(0, int(index["size"].sum()), f"{digest}.{run.start}.{run.stop}", outputs[0].schema)
            context.emit(part, [*buckets.build_index(len(entries), entries), *parcels], Keep.INTERMEDIATE)


class _MergedLocations(Locations):
    def read(self, store: Store, start: int, stop: int, size: int | None) -> Parcels:
        return [run for parcels in self.stream(store, start, stop, size) for run in parcels]

    def _unpack(self, entries: bytes, data: memoryview) -> list[memoryview]:
        end = _COUNT_BYTES + int.from_bytes(data[:_COUNT_BYTES], "little") * buckets.ENTRY.size
        return unpack(bytes(data[_COUNT_BYTES:end]), data[end:])


class Merged(Shuffled):
    """What `MergeMaps` wrote, for a reader of one bucket. An object's key ends in its run of buckets."""

    def share(self, context: Context, wanted: BucketRange) -> ReducerInput:
        def bounds(key: str) -> Iterator[int]:
            return map(int, key.rsplit(".", 2)[1:])

        assert wanted.stop == wanted.start + 1
        maps = self._locations(context).cut(*wanted.own_maps)
        outputs = [each for each in maps.outputs if wanted.start in range(*bounds(each.key))]
        own = _MergedLocations(self.group, outputs, stashed=maps.stashed, only=maps.only)
        return ReducerInput(
            context, self.schema, own, wanted.start, wanted.stop, wanted.size, wanted.shares > 1
        )

"""The indexed shuffle: a map writes objects that are ordered by bucket, and a reducer reads a range."""

import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing
from dataclasses import dataclass, replace
from functools import partial
from itertools import accumulate, pairwise
from typing import Any, Self

import numpy as np
import polars as pl
import xxhash
from msgspec import Struct
from numpy.typing import NDArray

from drumline.data.logical.expressions import plan_errors
from drumline.data.operators import _flat, codec
from drumline.data.operators.batching import flat_map, handed_over, rebatched, transform
from drumline.data.operators.block_room import BlockRoom
from drumline.data.operators.context import Context, Frames, Step
from drumline.data.operators.keys import hash_keys, scramble, spread
from drumline.data.operators.parcels import Locations, MapOutput, Parcels
from drumline.data.operators.stashing import locations_of
from drumline.data.operators.work import Part
from drumline.data.planner import sizes
from drumline.errors import OutOfSpaceError
from drumline.protocol.store_messages import Keep
from drumline.storage.object_client import Buffer

Keys = tuple[str, ...] | None
Routed = tuple[pl.DataFrame, NDArray[Any]]  # The rows to write, and for each a bucket below the count.
Route = Callable[[Context, pl.DataFrame, int], Routed]

STACKED_COLUMNS = 64  # From this width on, a parcel has a header for each type instead of each column.
UNCOPIED_BYTES = 32 << 10  # For each column of a parcel. Fewer are quicker to copy than to list.
HASHED_ROWS = 2**16  # At once, so that the hashes stay in a core's cache.
FINE_BUCKET = "__drumline_bucket"
SALT = "__drumline_salt"  # Where it is not 0, it stands in for the top bits of the keys' hash.


def _scatter(
    context: Context, frame: pl.DataFrame, route: Route, count: int
) -> tuple[Part, Mapping[int, Buffer | list[Buffer]]]:
    """Each form of the rows is dropped once the next is made, so the caller should not keep the frame."""
    frame, targets = route(context, frame, count)
    is_stacked = frame.width >= STACKED_COLUMNS
    lowest = int(targets.min())
    if is_stacked:  # One parcel has one header anyway.
        is_stacked = lowest < int(targets.max())
    coder = codec.codec_for(frame, is_stacked)
    frame = coder.portable(frame)
    if coder.flat and not any(column.has_nulls() for column in frame):
        data, parcel_bytes = coder.flat.write(
            frame, np.subtract(targets, lowest, dtype=np.intp, casting="unsafe")
        )
        spans = enumerate(pairwise(accumulate(parcel_bytes, initial=0)), lowest)
        parcels = {bucket: data[start:end] for bucket, (start, end) in spans if end > start}
        return Part(frame.height, len(data), xxhash.xxh3_64_hexdigest(data), coder.id, count), parcels
    heights = np.bincount(targets := np.ascontiguousarray(targets, np.uint32))
    if count > 1:
        order, columns = in_bucket_order(targets, heights), frame.get_columns()
        del frame
        frame = codec.gathered((each.rechunk() for each in handed_over(columns)), order)
    batch, start, buckets = coder.batch(frame), 0, {}
    fewest_uncopied = UNCOPIED_BYTES * frame.height * frame.width // codec.size_of(frame)
    for bucket, rows in zip((used := np.flatnonzero(heights)).tolist(), heights[used].tolist(), strict=True):
        parcel = batch.slice(start, rows)
        buckets[bucket] = codec.in_parts(parcel) if rows >= fewest_uncopied else parcel.serialize()
        start += rows
    size = sum(map(_size_of_parcel, buckets.values()))
    return Part(frame.height, size, codec.digest([frame]), coder.id, count), buckets


def _size_of_parcel(parcel: Buffer | list[Buffer]) -> int:
    return sum(map(len, parcel)) if isinstance(parcel, list) else len(parcel)


def in_bucket_order(targets: NDArray[np.uint32], heights: NDArray[np.intp]) -> pl.Series:
    """A stable `argsort`, by counting."""
    rows, order = pl.int_range(len(targets), dtype=pl.UInt32, eager=True).to_numpy(), np.empty_like(targets)
    _flat.scatter(rows, targets, (np.cumsum(heights) - heights) * order.itemsize, order)
    return pl.Series(order)


@dataclass(frozen=True)
class WriteBuckets:
    count: int
    route: Route
    combine: Step | None = None  # Over all frames of the task.
    keep: Keep = Keep.INTERMEDIATE
    most_rows: int | None = None  # In one object.

    def __call__(self, context: Context, frames: Frames) -> None:
        frames = frames if self.combine is None else self.combine(context, frames)
        for frame in flat_map(self._cut, rebatched(frames, sizes.FRAME_BYTES)):
            held = [frame]
            del frame
            context.emit_buckets(*_scatter(context, held.pop(), self.route, self.count), self.keep)

    def _cut(self, frame: pl.DataFrame) -> Frames:
        return handed_over(list(frame.iter_slices(self.most_rows)) if self.most_rows else [frame])


@dataclass(frozen=True)
class ByHash:
    operator: str
    keys: Keys
    partitions: int | None = None  # If given, each of this many partitions lies within one bucket.

    def __call__(self, context: Context, frame: pl.DataFrame, count: int) -> Routed:
        with plan_errors(self.operator):
            keys = frame if self.keys is None else frame[list({*self.keys} | {SALT} & {*frame.columns})]
            runs = range(0, max(frame.height, 1), HASHED_ROWS)
            return frame, np.concatenate(
                [self._buckets(keys.slice(at, HASHED_ROWS), count).astype(np.uint32) for at in runs]
            )

    def _buckets(self, frame: pl.DataFrame, count: int) -> NDArray[np.uint64]:
        hashes = hash_keys(frame, self.keys)
        if SALT in frame and (salt := frame[SALT].to_numpy()).any():
            hashes = np.where(salt, salt.astype(np.uint64) << np.uint64(48), hashes)
        if self.partitions is None:
            return spread(hashes, count)
        return spread(hashes, self.partitions) * np.uint64(count) // np.uint64(self.partitions)


@dataclass(frozen=True)
class SaltNullKeys:
    """Has `ByHash` scatter the rows with a null key. The salt is a column so that a second pass agrees."""

    keys: tuple[str, ...]

    def __call__(self, context: Context, frames: Frames) -> Frames:
        return transform(partial(self._salt, np.random.PCG64(context.position)), frames)

    def _salt(self, draws: np.random.PCG64, frame: pl.DataFrame) -> pl.DataFrame:
        salt = np.zeros(frame.height, np.uint16)
        # The shuffle reports a key that a function's frame lacks.
        if nulls := [
            frame[key].is_null().to_numpy() for key in self.keys if key in frame and frame[key].has_nulls()
        ]:
            # Each bucket gets an equal run of them, which is quick to gather and compresses well.
            rows = np.flatnonzero(np.any(nulls, axis=0))
            salt[rows] = (np.arange(len(rows)) * 2**16 // len(rows) + draws.random_raw() % 2**16) % 2**16 | 1
        return frame.hstack([pl.Series(SALT, salt)])


def coarsely(
    route: Route, fine_count: int, factor: int, context: Context, frame: pl.DataFrame, count: int
) -> Routed:
    """For the first of two passes. Each bucket stands for `factor` of the route's, which its rows carry."""
    frame, fine = route(context, frame, fine_count)
    return frame.hstack([pl.Series(FINE_BUCKET, fine.astype(np.uint32))]), fine // factor


def by_fine_bucket(context: Context, frame: pl.DataFrame, count: int) -> Routed:
    """For the pass after `coarsely`."""
    return frame.drop(FINE_BUCKET), frame[FINE_BUCKET].to_numpy()


class BucketRange(Struct, frozen=True, array_like=True, gc=False):
    start: int
    stop: int
    size: int  # Of the whole range, whatever the share.
    maps: tuple[int, int]  # The start and stop of the map outputs that may have these buckets.
    share: int = 0  # A hot range can be shared out by map.
    shares: int = 1

    @property
    def own_maps(self) -> tuple[int, int]:
        """The start and stop of those that this share reads."""
        first, count = self.maps[0], self.maps[1] - self.maps[0]
        return first + count * self.share // self.shares, first + count * (self.share + 1) // self.shares

    def shared_out(self, shares: int) -> "list[BucketRange]":
        return [BucketRange(self.start, self.stop, self.size, self.maps, at, shares) for at in range(shares)]


@dataclass(frozen=True)
class ReducerInput:
    """A range of buckets in some indexed objects, which can be read any number of times."""

    context: Context
    schema: pl.Schema
    locations: Locations
    start: int
    stop: int
    size: int
    is_partial: bool = False  # It has only some of the maps that make up `size`.
    one_key: bool = False
    bucket_sizes: Sequence[int] = ()  # If given, a large range is read by runs of its buckets.

    @property
    def fits(self) -> bool:
        return self.size <= sizes.FRAME_BYTES

    def narrowed(self, run: range, bucket_sizes: NDArray[np.int64]) -> Self:
        return replace(
            self, start=run.start, stop=run.stop, size=int(bucket_sizes[run.start : run.stop].sum())
        )

    def by_keys(self, keys: Keys) -> "Iterator[ReducerInput]":
        """Parts that each fit in a frame, or have a single hash of the keys."""
        for run in self.by_buckets():
            yield from (part for [part] in subdivide([run], [keys], lambda sides: sides[0].fits))

    def by_buckets(self) -> "Iterator[ReducerInput]":
        """Runs of buckets that each fill a block, if it is large and their sizes are known."""
        if self.fits or not self.bucket_sizes:
            yield self
            return
        for run in sizes.runs(self.bucket_sizes, sizes.BLOCK_BYTES):
            start, stop, size = (
                self.start + run.start,
                self.start + run.stop,
                sum(self.bucket_sizes[run.start : run.stop]),
            )
            yield replace(self, start=start, stop=stop, size=size, bucket_sizes=())

    def whole(self) -> pl.DataFrame:
        return codec.merge(list(self.frames()))

    def frames(self) -> Frames:
        wanted = self.context.store, self.start, self.stop, None if self.is_partial else self.size
        if self.fits:
            yield self._decode(self.locations.read(*wanted) if self.size else [])
            return
        frames = transform(self._decode, self.locations.stream(*wanted))
        yield next(frames, self._decode([]))
        yield from frames

    def _decode(self, parcels: Parcels) -> pl.DataFrame:
        if not parcels:
            return pl.DataFrame(schema=self.schema)
        frames = [codec.codec_of(schema).decode(run, self.context.has_function) for schema, run in parcels]
        return codec.merge([codec.conform(frame, self.schema) for frame in frames])


@dataclass(frozen=True)
class Shuffled:
    """The output of a map stage, as a reducer refers to it."""

    group: str
    schema: pl.Schema
    keys: Keys

    def share(self, context: Context, wanted: BucketRange) -> ReducerInput:
        outputs, is_partial = self._locations(context).cut(*wanted.own_maps), wanted.shares > 1
        return ReducerInput(context, self.schema, outputs, wanted.start, wanted.stop, wanted.size, is_partial)

    def read(self, context: Context, wanted: BucketRange) -> Frames:
        return self.share(context, wanted).frames()

    def _locations(self, context: Context) -> Locations:
        return locations_of(context, self.group)


class Unmeasured(Shuffled):
    """The same for a lazy stage. A range's size is a guess, and its maps are all that the task is told of."""

    def share(self, context: Context, wanted: BucketRange) -> ReducerInput:
        locations, start, stop = self._locations(context), wanted.start, wanted.stop
        found = locations.measure(context.store, start, stop)
        return ReducerInput(context, self.schema, locations, start, stop, sum(found), bucket_sizes=found)


def subdivide(
    sides: Sequence[ReducerInput],
    keys: Sequence[Keys],
    small_enough: Callable[[Sequence[ReducerInput]], bool],
    depth: int = 0,
) -> Iterator[Sequence[ReducerInput]]:
    """Split the sides alike, through the node's store, until each part is small enough or is one key."""
    if sides[0].one_key or small_enough(sides):
        yield sides
        return
    count = min(sizes.ceil_div(sum(side.size for side in sides), sizes.BLOCK_BYTES), sizes.MAX_FAN_OUT)
    largest = max(range(len(sides)), key=lambda at: sides[at].size)
    # No hash spreads a hot key, so the commonest one gets the last bucket to itself.
    hashes, repeats = np.unique(hash_keys(next(sides[largest].frames()), keys[largest]), return_counts=True)
    hot = hashes[repeats.argmax()] if len(hashes) else np.uint64(0)

    def route(frame: pl.DataFrame, keys: Keys) -> NDArray[Any]:
        hashes = hash_keys(frame, keys)
        return np.where(hashes == hot, count, spread(scramble(hashes, depth + 1), count))

    with ExitStack() as cleanup:
        split = [
            rewrite(side, side_keys, route, count + 1, cleanup)
            for side, side_keys in zip(sides, keys, strict=True)
        ]
        totals = np.sum([by_bucket for _, by_bucket in split], axis=0)
        for run in [*sizes.runs(totals[:count].tolist(), sizes.BLOCK_BYTES), range(count, count + 1)]:
            is_hot = run.start == count
            parts = [replace(share.narrowed(run, by_bucket), one_key=is_hot) for share, by_bucket in split]
            if any(part.size for part in parts):
                yield from subdivide(parts, keys, small_enough, depth + 1)


def rewrite(
    side: ReducerInput,
    keys: Keys,
    route: Callable[[pl.DataFrame, Keys], NDArray[Any]],
    count: int,
    cleanup: ExitStack,
) -> tuple[ReducerInput, NDArray[np.int64]]:
    """Buckets the rows anew in the node's store, until `cleanup` ends. Also gives each bucket's size."""
    store, group = side.context.store, side.context.task.group
    outputs: list[MapOutput] = []
    by_bucket = np.zeros(count, np.int64)
    names: list[str] = []
    cleanup.callback(store.delete, names)
    for frame in side.frames():
        if frame.height:
            part, buckets = _scatter(
                side.context, frame, lambda _, rows, __: (rows, route(rows, keys)), count
            )
            outputs.append(MapOutput(key := f"scratch.{uuid.uuid4().hex}", store.address, part.schema))
            names.append(f"{group}/{key}")
            store.put_buckets(names[-1], buckets, Keep.INTERMEDIATE, side.context.compresses)
            by_bucket[list(buckets)] += list(map(_size_of_parcel, buckets.values()))
            del frame, buckets
    return replace(side, locations=Locations(group, outputs), is_partial=False), by_bucket


@dataclass(frozen=True)
class ReadKeys:
    """Yields frames that each hold all rows of their keys."""

    shuffled: Shuffled
    key_limit_bytes: int
    partitions: int | None = None  # Cut the frames where these partitions of the hashes meet.

    def __call__(self, context: Context, wanted: BucketRange) -> Frames:
        keys = self.shuffled.keys
        for share in self.shuffled.share(context, wanted).by_keys(keys):
            if share.size > self.key_limit_bytes:
                key = next(share.frames()).select(keys).row(0, named=True)
                raise OutOfSpaceError(
                    f"repartition: the key {key} has {share.size / sizes.MIB:,.0f} MiB of rows, and one "
                    f"frame holds at most {self.key_limit_bytes // sizes.MIB} MiB. Add a column to `by`, "
                    "select fewer columns, filter that key out, or use group_by."
                )
            with closing(BlockRoom(context.store, "the step after repartition(by=)")) as room:
                room.hold(share.size)
                yield from self._cut(share.whole())

    def _cut(self, frame: pl.DataFrame) -> Frames:
        if self.partitions is None or frame.is_empty():
            yield frame
            return
        targets = spread(hash_keys(frame, self.shuffled.keys), self.partitions)
        frame, start = frame[np.argsort(targets, kind="stable")], 0
        for rows in np.unique(targets, return_counts=True)[1].tolist():
            yield frame.slice(start, rows)
            start += rows

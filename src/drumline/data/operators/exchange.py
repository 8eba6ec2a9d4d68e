"""The indexed shuffle: a map writes objects that are ordered by bucket, and a reducer reads a range."""

import uuid
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import numpy as np
import polars as pl
from msgspec import Struct
from numpy.typing import NDArray

from drumline.data.logical.expressions import plan_errors
from drumline.data.operators import codec
from drumline.data.operators.batching import rebatched
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.keys import hash_keys, scramble, spread
from drumline.data.operators.pieces import Locations, Pieces, changes
from drumline.data.operators.work import Part, Table
from drumline.data.planner import sizes
from drumline.errors import OutOfSpaceError
from drumline.protocol.store_messages import Keep
from drumline.storage.object_client import Buffer

Keys = tuple[str, ...] | None
MAX_FAN_OUT = 256


def _scatter(frame: pl.DataFrame, targets: NDArray[Any], count: int) -> tuple[Part, dict[int, Buffer]]:
    coder = codec.codec_for(frame)
    narrow = targets.astype(np.uint16 if count <= 2**16 else np.uint32)  # NumPy radix-sorts 16 bits.
    frame = coder.portable(frame)
    if count > 1:
        order = np.argsort(narrow, kind="stable")
        frame, narrow = frame.rechunk()[order], narrow[order]
    starts = changes(narrow).tolist()
    batch, runs = (
        coder.batch(frame),
        zip(narrow[starts].tolist(), starts, [*starts[1:], frame.height], strict=True),
    )
    buckets = {bucket: batch.slice(start, stop - start).serialize() for bucket, start, stop in runs}
    size = sum(piece.size for piece in buckets.values())
    return Part(frame.height, size, codec.digest([frame]), coder.id, count), buckets


@dataclass(frozen=True)
class WriteBuckets:
    count: int
    # Gives the rows to write and the bucket of each.
    route: Callable[[Context, pl.DataFrame, int], tuple[pl.DataFrame, NDArray[Any]]]

    def __call__(self, context: Context, frames: Frames) -> None:
        for frame in rebatched(frames, sizes.FRAME_BYTES):
            part, buckets = _scatter(*self.route(context, frame, self.count), self.count)
            context.emit_buckets(part, buckets, Keep.INTERMEDIATE)


@dataclass(frozen=True)
class ByHash:
    operator: str
    keys: Keys
    partitions: int | None = None  # If given, each of this many partitions lies within one bucket.

    def __call__(
        self, context: Context, frame: pl.DataFrame, count: int
    ) -> tuple[pl.DataFrame, NDArray[Any]]:
        with plan_errors(self.operator):
            hashes = hash_keys(frame, self.keys)
        if self.partitions is None:
            return frame, spread(hashes, count)
        return frame, spread(hashes, self.partitions) * np.uint64(count) // np.uint64(self.partitions)


class BucketRange(Struct, frozen=True, array_like=True, gc=False):
    start: int
    stop: int
    size: int  # Of the whole range, whatever the share.
    share: int = 0  # A hot range can be shared out by map.
    shares: int = 1


@dataclass(frozen=True)
class Share:
    """A range of buckets in some indexed objects, which can be read any number of times."""

    context: Context
    schema: pl.Schema
    locations: Locations
    maps: range  # Fewer than all only if the range does not fit.
    start: int
    stop: int
    size: int
    one_key: bool = False

    @property
    def fits(self) -> bool:
        return self.size <= sizes.FRAME_BYTES

    def whole(self) -> pl.DataFrame:
        return codec.merge(list(self.frames()))

    def frames(self) -> Frames:
        wanted = self.context.store, self.start, self.stop, self.size
        if self.fits:
            yield self._decode(self.locations.read(*wanted) if self.size else [])
            return
        frames = map(self._decode, self.locations.stream(*wanted, self.maps))
        yield next(frames, self._decode([]))
        yield from frames

    def _decode(self, pieces: Pieces) -> pl.DataFrame:
        if not pieces:
            return pl.DataFrame(schema=self.schema)
        frames = [codec.codec_of(schema).decode(run) for schema, run in pieces]
        return codec.merge([codec.conform(frame, self.schema) for frame in frames])


@dataclass(frozen=True)
class Shuffled:
    """The output of a map stage, as a reducer refers to it."""

    group: str
    schema: pl.Schema
    keys: Keys

    def share(self, context: Context, wanted: BucketRange) -> Share:
        locations = context.shared(self.group, partial(Locations.load, self.group))
        maps = range(*(len(locations.maps) * (wanted.share + end) // wanted.shares for end in (0, 1)))
        return Share(context, self.schema, locations, maps, wanted.start, wanted.stop, wanted.size)


def subdivide(
    sides: Sequence[Share],
    keys: Sequence[Keys],
    small_enough: Callable[[Sequence[Share]], bool],
    depth: int = 0,
) -> Iterator[Sequence[Share]]:
    """Split the sides alike, through the node's store, until each part is small enough or is one key."""
    if sides[0].one_key or small_enough(sides):
        yield sides
        return
    count = min(sizes.ceil_div(sum(side.size for side in sides), sizes.BLOCK_BYTES), MAX_FAN_OUT)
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
        totals = sum(by_bucket for _, by_bucket in split)
        for run in [
            *sizes.runs(np.asarray(totals)[:count].tolist(), sizes.BLOCK_BYTES),
            range(count, count + 1),
        ]:
            parts = [
                replace(
                    share,
                    start=run.start,
                    stop=run.stop,
                    size=int(by_bucket[run.start : run.stop].sum()),
                    one_key=run.start == count,
                )
                for share, by_bucket in split
            ]
            if any(part.size for part in parts):
                yield from subdivide(parts, keys, small_enough, depth + 1)


def rewrite(
    side: Share,
    keys: Keys,
    route: Callable[[pl.DataFrame, Keys], NDArray[Any]],
    count: int,
    cleanup: ExitStack,
) -> tuple[Share, NDArray[np.int64]]:
    store, group = side.context.store, side.context.task.group
    keys_made: list[str] = []
    by_bucket = np.zeros(count, np.int64)
    cleanup.callback(lambda: store.delete([f"{group}/{key}" for key in keys_made]))
    schemas: dict[bytes, int] = {}
    table = Table([store.address], [], [], [])
    for frame in side.frames():
        if frame.height:
            part, buckets = _scatter(frame, route(frame, keys), count)
            keys_made.append(key := f"scratch.{uuid.uuid4().hex}")
            store.put_buckets(f"{group}/{key}", buckets, Keep.INTERMEDIATE)
            table.objects.append((key, 0, [len(table.objects)]))
            table.schema_of.append(schemas.setdefault(part.schema, len(schemas)))
            by_bucket[list(buckets)] += [piece.size for piece in buckets.values()]
    table.schemas.extend(schemas)
    locations = Locations(group, table)
    return replace(side, locations=locations, maps=locations.maps), by_bucket


@dataclass(frozen=True)
class ReadKeys:
    """Yields frames that each hold all rows of their keys."""

    shuffled: Shuffled
    key_limit_bytes: int | None = None
    partitions: int | None = None  # Cut the frames where these partitions of the hashes meet.

    def __call__(self, context: Context, wanted: BucketRange) -> Frames:
        keys = self.shuffled.keys
        for [share] in subdivide([self.shuffled.share(context, wanted)], [keys], lambda sides: sides[0].fits):
            if self.key_limit_bytes is not None and share.size > self.key_limit_bytes:
                key = next(share.frames()).select(keys).row(0, named=True)
                raise OutOfSpaceError(
                    f"repartition: the key {key} has {share.size / sizes.MIB:,.0f} MiB of rows, and one "
                    f"frame holds at most {self.key_limit_bytes // sizes.MIB} MiB. Add a column to `by`, "
                    "select fewer columns, filter that key out, or use group_by."
                )
            frame = share.whole()
            if self.partitions is None or frame.is_empty():
                yield frame
                continue
            targets = spread(hash_keys(frame, keys), self.partitions)
            frame, start = frame[np.argsort(targets, kind="stable")], 0
            for rows in np.unique(targets, return_counts=True)[1].tolist():
                yield frame.slice(start, rows)
                start += rows

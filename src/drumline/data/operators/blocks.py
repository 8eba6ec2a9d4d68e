"""Reading sources, and writing and reading blocks that are not shuffled."""

import operator
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass, replace
from functools import reduce
from typing import Protocol

import polars as pl
import xxhash
from msgspec import Struct

from drumline.data.files.files import FileSource
from drumline.data.files.listing import cut_portions
from drumline.data.files.read_ahead import WIDE_BYTES, ReadAhead
from drumline.data.operators import allocators, codec
from drumline.data.operators.batching import batched, handed_over, rebatched
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.work import Chunking, Part, part_key
from drumline.data.planner import sizes
from drumline.data.sources.source import PLAIN_SCAN, KeyRange, ScanOptions, Source, Split
from drumline.protocol.store_messages import Keep
from drumline.storage.object_client import Buffer

# Gives a block's stored buffers, which must depend on its values alone, and a small note on their layout.
Encoder = Callable[[pl.DataFrame], tuple[list[Buffer], bytes]]
# Turns those into the buffers that are really stored.
Compressor = Callable[[list[Buffer], bytes], tuple[list[Buffer], Chunking | None]]


class KeyTests(Protocol):
    def key_tests(self, context: Context, schema: pl.Schema) -> tuple[KeyRange | None, pl.Expr | None]:
        """Filters that every row with a partner passes: the keys' range, and a finer test of each key."""


@dataclass(frozen=True)
class ReadSplit:
    source: Source
    columns: tuple[str, ...] | None
    predicate: pl.Expr | None
    joins: tuple[KeyTests, ...] = ()  # Later ones, which would drop the rows that have no partner.
    options: ScanOptions = PLAIN_SCAN  # Those that depend on the query.

    def __reduce__(self) -> tuple[object, ...]:
        source = self.source.for_executors()
        return ReadSplit, (source, self.columns, self.predicate, self.joins, self.options)

    def __call__(self, context: Context, split: Split) -> Frames:
        options = self._options(context)
        for each in self._in_parts(split):
            yield from self.source.read([each], self.columns, self.predicate, context.tally, options)

    @contextmanager
    def reading_ahead(self, context: Context, splits: Sequence[Split]) -> Iterator["ReadSplit"]:
        """A reader for these splits in this order, which fetches the next bytes while it parses."""
        if not isinstance(source := self.source, FileSource):
            yield self
            return
        parts = [each for split in splits for each in self._in_parts(split)]
        portions = source.portions_to_fetch(parts, self.predicate, self._options(context))
        is_wide = not source.storage.is_local and allocators.may_borrow(context.store, WIDE_BYTES)
        with closing(ReadAhead(source.storage, portions, is_wide)) as storage:
            yield replace(self, source=source.through(storage))

    def _in_parts(self, split: Split) -> list[Split]:
        """The driver leaves the finer cuts of a huge text input to the executors."""
        is_long = is_text(self.source) and split.bytes > sizes.MAX_SPLIT_BYTES
        return cut_portions(split.place, sizes.MAX_SPLIT_BYTES) if is_long else [split]

    def _options(self, context: Context) -> ScanOptions:
        tests = [join.key_tests(context, self.source.schema) for join in self.joins]
        ranges, key_test = [each for each, _ in tests if each], _all([each for _, each in tests])
        return self.options._replace(
            skips_lines=True, joins_groups=True, key_test=key_test, key_ranges=ranges, parses_plain_lines=True
        )


def is_text(source: Source) -> bool:
    return isinstance(source, FileSource) and not source.is_columnar


def _all(tests: Sequence[pl.Expr | None]) -> pl.Expr | None:
    given = [test for test in tests if test is not None]
    return reduce(operator.and_, given) if given else None


@dataclass(frozen=True)
class WriteBlocks:
    """Small frames share an object, with a bucket for each."""

    keep: Keep
    keep_frames: bool

    def __call__(self, context: Context, frames: Frames) -> None:
        if not self.keep_frames:
            # A block's worth, since merging frames that are large already would only copy them.
            frames = rebatched(frames, sizes.BLOCK_BYTES)
        for blocks in batched(frames, sizes.BLOCK_BYTES):
            coder = codec.codec_for(blocks[0])
            blocks = [coder.portable(block) for block in blocks]
            buffers = list(map(coder.buffers, blocks))
            rows, size = sum(map(len, blocks)), sum(len(part) for parts in buffers for part in parts)
            part = Part(rows, size, codec.digest(blocks), coder.id, len(blocks))
            context.emit_buckets(part, dict(enumerate(buffers)), self.keep, coder.item_bytes)
            del blocks, buffers


class BlockRef(Struct, frozen=True, array_like=True, gc=False):
    task: int
    key: str
    part: Part
    rows: tuple[int, int] | None = None  # Only this many rows from this offset: (offset, length).


class TaskBlocks(Struct, frozen=True, gc=False):
    """A run of one task's blocks. There are millions in all, so only their reader makes the refs."""

    task: int
    first: int  # The position of the first part.
    parts: tuple[Part, ...]

    def __iter__(self) -> Iterator[BlockRef]:
        parts = enumerate(self.parts, self.first)
        return (BlockRef(self.task, part_key(self.task, at, part), part) for at, part in parts if part.size)


@dataclass(frozen=True)
class ReadBlocks:
    """Reads stored blocks, or runs of their rows, in order and with the stage's common schema."""

    group: str
    schema: pl.Schema | None
    keep_frames: bool

    def __call__(self, context: Context, wanted: Iterable[BlockRef]) -> Frames:
        if not (refs := list(wanted)) and self.schema is not None:
            yield pl.DataFrame(schema=self.schema)
        runs = sizes.runs([ref.part.size for ref in refs], sizes.FRAME_BYTES)
        frames = (frame for run in runs for frame in self._read(context, refs[run.start : run.stop]))
        yield from frames if self.keep_frames else map(codec.merge, batched(frames, 2 * sizes.FRAME_BYTES))

    def _read(self, context: Context, refs: Sequence[BlockRef]) -> Frames:
        # Many small partitions may be cut from one part, so the last such part stays decoded.
        last_key, last = context.cache.get(self.group, (None, None))
        if refs[0].key != last_key:  # Tasks come in any order, and an earlier part would replace it.
            last_key = None
        sources: dict[int, dict[str, str]] = {}
        for ref in refs:
            if ref.rows is None or ref.key != last_key:
                sources.setdefault(ref.part.blocks, {})[ref.key] = context.task.holders[self.group, ref.task]
        parcels: dict[str, list[memoryview]] = {}
        for blocks, keys in sources.items():
            parcels |= context.read(self.group, keys, 0, blocks)
        for ref in refs:
            if ref.rows is None:
                yield from handed_over(self._decode(context, ref, parcels.pop(ref.key)))
                continue
            if ref.key != last_key:
                last = codec.merge(self._decode(context, ref, parcels.pop(ref.key)))
                context.cache[self.group] = ref.key, last
            yield last.slice(*ref.rows)

    def _decode(self, context: Context, ref: BlockRef, parcels: list[memoryview]) -> list[pl.DataFrame]:
        coder = codec.codec_of(ref.part.schema)
        blocks = [[parcel] for parcel in parcels] if self.keep_frames else [parcels]
        frames = (coder.decode(block, context.has_function) for block in blocks)
        return [frame if self.schema is None else codec.conform(frame, self.schema) for frame in frames]


class ReadFrames(ReadBlocks):
    """Stands for the function whose frames it reads."""


def write_whole(context: Context, frames: Frames) -> None:
    """One object, for every node to fetch."""
    if blocks := list(frames):
        coder = codec.codec_for(blocks[0])
        frame = coder.portable(codec.merge(blocks))
        size = sum(map(len, buffers := coder.buffers(frame)))
        context.emit(Part(frame.height, size, codec.digest([frame]), coder.id), buffers, Keep.VALUE)


@dataclass(frozen=True)
class Broadcast:
    """What `write_whole` wrote."""

    group: str | None  # None if it has no rows.
    schema: bytes

    def frame(self, context: Context) -> pl.DataFrame:
        coder = codec.codec_of(self.schema)
        if self.group is None:
            return coder.empty
        return context.shared(self.group, lambda data: coder.decode([data]))


def count_rows(context: Context, frames: Frames) -> None:
    context.note(sum(map(len, frames)))


@dataclass(frozen=True)
class WriteEncoded:
    """An object for each block, in the consumer's own format."""

    encode: Encoder
    compress: Compressor | None
    keep_small_frames: bool
    raw_bytes: int  # A task's blocks are compressed once it has made more than this.

    def __call__(self, context: Context, frames: Frames) -> None:
        if self.keep_small_frames:
            frames = (part for frame in frames for part in codec.slices(frame, sizes.BLOCK_BYTES))
        else:
            frames = rebatched(frames, sizes.BLOCK_BYTES)
        made = 0
        for frame in frames:
            buffers, layout = self.encode(frame)
            state, size = xxhash.xxh3_64(), 0
            for buffer in buffers:
                if length := memoryview(buffer).nbytes:
                    state.update(buffer)
                    size += length
            made, chunking = made + size, None
            if self.compress and made > self.raw_bytes:
                buffers, chunking = self.compress(buffers, layout)
            part = Part(frame.height, size, state.hexdigest(), codec.codec_for(frame).id, 1, layout, chunking)
            context.emit(part, buffers, Keep.ROWS)

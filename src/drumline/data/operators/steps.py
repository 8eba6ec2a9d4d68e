"""Steps that need no rows but their own partition's."""

import contextlib
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property, partial, reduce
from typing import Any

import numpy as np
import polars as pl

from drumline.data.formats.spill_file import spill_file
from drumline.data.logical.expressions import plan_errors
from drumline.data.operators import codec
from drumline.data.operators.batching import flat_map, handed_over, transform
from drumline.data.operators.block_room import BlockRoom, ResultRoom, parked
from drumline.data.operators.context import Context, Frames
from drumline.data.planner import sizes
from drumline.errors import PlanError, TaskError
from drumline.runtime.failures import task_error

# A function's first frame is this small, in case it returns a thousand times as much. Programs count on
# getting a smaller table in one call.
TRIAL_BYTES = 8 * 2**10
TRIAL_STEP = 64  # Each further frame is at most this much larger, since a small one may show too little.
ALL_ROWS = "__drumline_all"  # A key that is true in every row.
WHOLE_BLOCKS, CUT_BLOCK = b"whole blocks:", b"cut block:"  # They begin the notes of `note_blocks`.
_IN_ORDER = pl.QueryOptFlags(predicate_pushdown=False)


def collect(query: pl.LazyFrame) -> pl.DataFrame:
    """Only the in-memory engine, on contiguous input, sums floats in the same order every time."""
    return query.collect(engine="in-memory")


@dataclass(frozen=True)
class Operation:
    """The meaning of a plan node, without its inputs."""

    operator: str
    apply: Callable[..., pl.LazyFrame]


def aggregate(keys: Sequence[str], expressions: Sequence[pl.Expr], rows: pl.LazyFrame) -> pl.LazyFrame:
    grouped = rows.group_by(keys, maintain_order=True).agg(expressions)
    if list(keys) == [ALL_ROWS]:  # Polars is several times faster without groups.
        whole = rows.select(pl.first(ALL_ROWS), *expressions).drop_nulls(ALL_ROWS)
        if whole.collect_schema() == grouped.collect_schema():  # Or one of them gives several values.
            return whole
    return grouped


def select_names(names: Sequence[str], rows: pl.LazyFrame) -> pl.LazyFrame:
    return rows.select(pl.selectors.by_name(dict.fromkeys(names)))


def first_rows(sort: Operation, count: int, rows: pl.LazyFrame) -> pl.LazyFrame:
    return sort.apply(rows).head(count)


@dataclass(frozen=True)
class Fused:
    """Neighbouring operations, as one Polars query on each frame."""

    operations: tuple[Operation, ...]

    def __call__(self, context: Context, frames: Frames) -> Frames:
        return flat_map(self.results, frames)

    def results(self, frame: pl.DataFrame) -> Frames:
        """One frame, or none for a function's empty frame that lacks the columns and types of its others."""
        try:
            query = reduce(lambda query, op: op.apply(query), self.operations, frame.rechunk().lazy())
            # Polars would merge two filters, and so show the second the rows that the first removes.
            return handed_over([query.collect(engine="in-memory", optimizations=_IN_ORDER)])
        except pl.exceptions.PolarsError:
            if frame.height:
                self._check(frame.lazy())
                raise
            return iter(())

    def _check(self, query: pl.LazyFrame) -> None:
        for operation in self.operations:
            with plan_errors(operation.operator):
                (query := operation.apply(query)).collect_schema()


class AfterFunction:
    """Follows an expression that calls a function. Later steps are then planned as for stored rows."""

    def __call__(self, context: Context, frames: Frames) -> Frames:
        return frames


class Constructor(partial[Any]):
    """A `map_batches` class with its arguments. Its fingerprint is that of a `partial`."""


@dataclass(frozen=True)
class CallFunction:
    """`map_batches`. The function sees no empty frame, except once in case there is no other."""

    label: str
    function: Callable[..., Any]
    declared: pl.Schema | None
    keep_frames: bool
    memory: int = 0

    def __call__(self, context: Context, frames: Frames) -> Frames:
        with contextlib.closing(ResultRoom(context, self.label)) as room:
            yield from self._on_each(context, room, frames)

    def _on_each(self, context: Context, room: ResultRoom, frames: Frames) -> Frames:
        allowed_bytes, growth = TRIAL_BYTES, 1.0
        if self.declared is not None:
            yield pl.DataFrame(schema=self.declared)
        for frame in frames:
            if frame.is_empty() and context.position == 0 and self.declared is None:
                with contextlib.suppress(TaskError):
                    yield from (result.clear() for result in self._call(room, frame))
            room.expect()
            row_bytes, start = codec.size_of(frame) / max(frame.height, 1), 0
            while start < frame.height:
                rows = frame.height if self.keep_frames else max(int(allowed_bytes / row_bytes), 1)
                given, largest = frame.slice(start, rows), 1
                for result in self._call(room, given):
                    largest = max(largest, codec.size_of(result))
                    yield result
                    del result
                start += rows
                growth = max(largest / (given.height * row_bytes), growth)
                allowed_bytes = min(int(sizes.FRAME_BYTES / growth), TRIAL_STEP * max(allowed_bytes, 1))
                del given
            del frame  # Or it would be held while earlier steps make the next.
            room.close()

    @cached_property
    def _callable(self) -> Callable[..., Any]:
        is_class = isinstance(self.function, type | Constructor)
        function: Callable[..., Any] = self.function() if is_class else self.function
        return function

    def _call(self, room: ResultRoom, frame: pl.DataFrame) -> Frames:
        for result in self._results(frame):
            if not isinstance(result, pl.DataFrame):
                raise TaskError(
                    f"{self.label} must return a polars.DataFrame or yield several, not "
                    f"{type(result).__module__}.{type(result).__qualname__}"
                )
            room.note(codec.size_of(result) - codec.size_of(frame))
            held = [result]
            del result
            yield from self._checked(_with_own_arrays(held.pop()))

    def _checked(self, result: pl.DataFrame) -> Frames:
        if self.declared is None:
            return handed_over([result] * bool(result.width))
        if result.height and codec.common_schema([self.declared, result.schema], self.label) != self.declared:
            raise PlanError(f"{self.label}: declared {self.declared}, and gave {result.schema}")
        return handed_over([codec.conform(result, self.declared)] if result.height else [])

    def _results(self, frame: pl.DataFrame) -> Iterable[object]:
        try:
            made = [self._callable(frame)]
            several = isinstance(made[0], list | tuple) or hasattr(made[0], "__next__")
            yield from made.pop() if several else handed_over(made)
        except (Exception, SystemExit, pl.exceptions.PanicException) as error:
            raise task_error(error, self.label) from None


def _with_own_arrays(frame: pl.DataFrame) -> pl.DataFrame:
    """Polars shares a NumPy array's memory, which the function may fill again while small frames are held."""
    if frame.is_empty() or codec.size_of(frame) > 4 * sizes.FRAME_BYTES:
        return frame
    rows = pl.Series(np.arange(frame.height, dtype=np.uint32))
    kept = pl.String, pl.Binary, pl.Boolean, pl.Null, pl.Object  # None has NumPy's layout.
    columns = frame.get_columns()
    del frame  # So that each column goes once it is copied.
    return pl.DataFrame({e.name: e if e.dtype in kept else e[rows] for e in handed_over(columns)})


def rows_that_show_types(context: Context, frames: Frames) -> Frames:
    """A row of each frame that says more of the types than those before it, until nothing is left to say."""
    known = None
    for frame in frames:
        row = frame.head(1).select(~pl.selectors.object())
        if row.height and (more := codec.first_types([known or row.schema, row.schema])) != known:
            yield row
            if codec.is_exact(known := more):
                return


@dataclass(frozen=True)
class HoldTo:
    """Gives a function's frames the types that were learned from its first ones."""

    label: str
    schema: pl.Schema  # Without columns of Python objects, which cannot be stored.
    is_strict: bool  # Otherwise only columns without values are cast, and a later step may unify the rest.

    def __call__(self, context: Context, frames: Frames) -> Frames:
        return transform(self._held, frames)

    def _held(self, frame: pl.DataFrame) -> pl.DataFrame:
        if frame.is_empty():
            return frame
        own = frame.schema
        if not self.is_strict:
            known = {name: dtype for name, dtype in self.schema.items() if name in own}
            exact = {name: dtype for name, dtype in known.items() if codec.can_stand_for(own[name], dtype)}
            return codec.conform(frame, pl.Schema({**known, **own, **exact}))
        schema = pl.Schema(own | self.schema) if pl.Object in own.values() else self.schema
        return codec.conform(frame, codec.common_schema([schema, own], self.label))


def whole_block(
    label: str, widest_bytes: int | None, likely_bytes: int, context: Context, frames: Frames
) -> Frames:
    """The partition as one frame, unless expressions have widened it past `widest_bytes`."""
    held, on_disk, size, frames = list[pl.DataFrame](), list[Callable[[], pl.DataFrame]](), 0, iter(frames)
    with contextlib.closing(BlockRoom(context.store, label)) as room, contextlib.ExitStack() as cleanup:
        for frame in frames:
            size += codec.size_of(frame)
            held.append(frame)
            del frame
            if widest_bytes is not None and size > widest_bytes:
                yield from (read() for read in on_disk)
                yield from handed_over(held)
                break
            if on_disk or not room.covers(size, likely_bytes):  # It asks again once its size is known.
                if not on_disk:
                    file = cleanup.enter_context(spill_file())
                on_disk += transform(partial(parked, file), handed_over(held))
                room.close()
        else:
            room.hold(size)
            held += (read() for read in on_disk)
            if held:
                held = [codec.merge([frame for frame in held if frame.height] or held[:1])]
                yield held.pop()
    yield from frames


def note_blocks(is_one_block: bool, context: Context, frames: Frames) -> Frames:
    """Notes the rows of each of the user's blocks in the partition, and whether one came in chunks."""
    heights: list[int] = []

    def noted(frame: pl.DataFrame) -> pl.DataFrame:
        heights.extend([frame.height] * (frame.height > 0))
        return frame

    yield from transform(noted, frames)
    is_cut = is_one_block and len(heights) > 1
    label, heights = (CUT_BLOCK, [sum(heights)]) if is_cut else (WHOLE_BLOCKS, heights)
    context.note(layout=label + b" ".join(b"%d" % rows for rows in heights))


@dataclass(frozen=True)
class DropNullKeys:
    keys: tuple[str, ...]

    def __call__(self, context: Context, frames: Frames) -> Frames:
        return transform(self._drop, frames)

    def _drop(self, frame: pl.DataFrame) -> pl.DataFrame:
        # The shuffle reports a key that a function's frame lacks.
        nullable = [key for key in self.keys if key in frame and frame[key].has_nulls()]
        return frame.drop_nulls(pl.selectors.by_name(nullable)) if nullable else frame


def limit(rows: int, context: Context, frames: Frames) -> Frames:
    for frame in frames:
        yield frame.head(rows)
        if (rows := rows - frame.height) <= 0:
            return


def all_or_none(limit_bytes: int, context: Context, frames: Frames) -> Frames:
    """All the frames if they fit in the limit together, and otherwise none."""
    held, size = [], 0
    for frame in frames:
        if (size := size + codec.size_of(frame)) > limit_bytes:
            return
        held.append(frame)
    yield from held


def weigh_rows(context: Context, frames: Frames) -> None:
    """A sink that stores nothing. Its part's layout says how many bytes the rows take."""
    rows = size = 0
    for frame in frames:
        rows, size = rows + frame.height, size + codec.size_of(frame)
    context.note(rows, layout=b"%d" % size)


def note_rows(context: Context, frames: Frames) -> Frames:
    """Records a part with each partition's row count, ahead of the sink's own, and passes nothing on."""
    context.note(sum(map(len, frames)))
    return iter(())


@dataclass(frozen=True)
class AddRowIndex:
    name: str
    offsets: Sequence[int]  # By partition.
    dtype: codec.DataType

    def __call__(self, context: Context, frames: Frames) -> Frames:
        start = self.offsets[context.position]
        numbers = np.uint32 if self.dtype == pl.UInt32 else np.int64  # A cast would take seven times as long.
        for frame in frames:
            index = pl.Series(self.name, np.arange(start, start + frame.height, dtype=numbers), self.dtype)
            yield index.to_frame().hstack(frame)
            start += frame.height

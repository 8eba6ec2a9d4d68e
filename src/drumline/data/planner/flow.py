"""The rows of a stage that is still being planned, so that more steps can be fused onto it."""

import bisect
import itertools
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, partial
from typing import Any, NamedTuple, Self

import polars as pl

from drumline.data.logical.properties import Properties
from drumline.data.operators import codec, steps
from drumline.data.operators.blocks import BlockRef, ReadBlocks, TaskBlocks
from drumline.data.operators.context import Reader, Step
from drumline.data.operators.expansion import Expand
from drumline.data.operators.steps import Fused, Operation
from drumline.data.planner import sizes
from drumline.data.scheduler.stage import Site, Span, Stage, TaskId
from drumline.system.garbage import making_lasting_objects

WIDENING = 8  # Times a block's own size.


class Input(NamedTuple):
    """One partition, before any step."""

    value: Any
    size: int
    tasks: Sequence[TaskId] = ()
    site: Site | None = None
    spans: Sequence[Span] = ()  # For some of its branch's `whole` stages: all that it reads of them.
    buckets: range | None = None  # All that it reads of those, if they are measured shuffles.


@dataclass(frozen=True)
class Branch:
    """Partitions that share a reader and steps. `whole` has the stages that each of them needs all of."""

    reader: Reader
    inputs: Sequence[Input]
    steps: tuple[Step, ...] = ()
    whole: tuple[Stage, ...] = ()
    is_raw: bool = False  # Its inputs are a source's splits.
    # Columns that still hold a columnar scan's values, after steps that treat each row alone.
    scanned: frozenset[str] = frozenset()
    is_blocks: bool = False  # Each partition is one of the user's blocks, maybe in several frames.
    is_by_task: bool = False  # Each partition is what one task stored, and gets a task of its own.

    @property
    def broadcast_sizes(self) -> list[int]:
        """The bytes of each side that an executor holds throughout."""
        return [made.size for side in self.whole if side.is_broadcast for made in side.outputs if made]

    @property
    def widest_bytes(self) -> int | None:
        """A block that expressions have widened past this size reaches a function in their parts."""
        if not any(isinstance(step, Expand) for step in self.steps):
            return None
        return max(sizes.KEY_BYTES, WIDENING * max(each.size for each in self.inputs))

    @property
    def likely_bytes(self) -> int:
        """Of its largest partition as a frame, which takes a little more than when it is stored."""
        return max((each.size for each in self.inputs), default=0) * 5 // 4

    def tasks(self, length: int) -> Iterator[range]:
        """Runs of its partitions. Each reads only one bucket of a lazy stage, since that lies on one node."""
        places = range(len(self.inputs))
        if not any(stage.is_lazy for stage in self.whole):
            return (places[start : start + length] for start in places[::length])
        counts = (len(list(same)) for _, same in itertools.groupby(each.spans for each in self.inputs))
        bounds = itertools.pairwise(itertools.accumulate(counts, initial=0))
        return (run for start, stop in bounds for run in sizes.even_runs(places[start:stop], length))

    def then(self, step: Step, needs: Stage | None = None, unchanged: Collection[str] = ()) -> Self:
        chain = (*self.steps, step)
        if isinstance(step, Fused) and self.steps and isinstance(last := self.steps[-1], Fused):
            chain = (*self.steps[:-1], Fused(last.operations + step.operations))
        whole = self.whole if needs is None else (*self.whole, needs)
        return replace(self, steps=chain, whole=whole, scanned=self.scanned.intersection(unchanged))


@dataclass(frozen=True)
class Flow:
    """A stage without its sink: where each partition comes from, its steps, and estimates of the result."""

    branches: tuple[Branch, ...]  # Several after a concat.
    labels: tuple[str, ...]
    estimated_bytes: int
    schema: pl.Schema | None = None  # Known after a function, too, once its rows have been stored.
    may_grow: bool = False  # The estimate may be far too low.
    estimated_rows: int | None = None  # Known only if both estimates come from the rows, or a sample of them.
    properties: Properties = field(default_factory=Properties)  # Of the last node that was planned.
    widening: float = 1  # Of its mean column, by the types. The estimate only counts the columns.
    stored: "StoredBlocks | None" = None  # If the flow only reads these blocks.

    @property
    def keep_frames(self) -> bool:
        return self.properties.keep_frames

    @property
    def has_unknown_size(self) -> bool:
        """Whether one of its own steps may make any number of rows."""
        chain = (step for branch in self.branches for step in branch.steps)
        return "explode" in self.labels or any(isinstance(step, steps.CallFunction) for step in chain)

    @property
    def partitions(self) -> int:
        return sum(len(branch.inputs) for branch in self.branches)

    def then(
        self,
        label: str | None,
        step: Step,
        needs: Stage | None = None,
        unchanged: Collection[str] = (),
        **changes: Any,
    ) -> Self:
        """A step that names `unchanged` columns must let rows be dropped before it as well as after."""
        branches = tuple(branch.then(step, needs, unchanged) for branch in self.branches)
        labels = (*self.labels, label) if label and (label,) != self.labels[-1:] else self.labels
        return replace(self, branches=branches, labels=labels, stored=None, estimated_rows=None, **changes)

    def as_blocks(self, is_blocks: bool) -> Self:
        return replace(self, branches=tuple(replace(each, is_blocks=is_blocks) for each in self.branches))

    def with_whole_blocks(self, label: str) -> Self:
        """For a function, after which the frames are its own."""
        branches = tuple(
            each.then(partial(steps.whole_block, label, each.widest_bytes, each.likely_bytes))
            if each.is_blocks
            else each
            for each in self.branches
        )
        return replace(self, branches=branches).as_blocks(False)

    def noting_blocks(self) -> Self:
        """For storing, so that `StoredBlocks.flow` can put the chunks of a large block together again."""
        if self.stored or not any(each.is_blocks for each in self.branches):
            return self
        noting = (each.then(partial(steps.note_blocks, each.is_blocks)) for each in self.branches)
        return replace(self, branches=tuple(noting))

    def fuse(self, label: str | None, operation: Operation, **changes: Any) -> Self:
        return self.then(label, Fused((operation,)), **changes)


def schema_of(stage: Stage) -> pl.Schema | None:
    """From what the stage has made so far. Empty frames count only if there are no others."""
    if len(ids := list(filter(None, stage.schemas))) > 1:
        parts = [part for part in stage.parts if part.schema]
        filled = [part for part in parts if part.rows or part.size]
        ids = list(dict.fromkeys(part.schema for part in filled or parts[:1]))
    return codec.common_schema([codec.codec_of(id).schema for id in ids], stage.name) if ids else None


class StoredBlocks:
    """A finished stage's blocks, and ways to cut them into partitions."""

    def __init__(self, stage: Stage, schema: pl.Schema | None, keep_frames: bool) -> None:
        self.stage, self.schema, self.keep_frames = stage, schema, keep_frames
        self.size, self.rows = stage.size, stage.stored_rows

    @cached_property
    def refs(self) -> list[BlockRef]:
        return [BlockRef(*each) for each in self.stage.objects()]

    def flow(self, partition_bytes: int, task_bytes: int = 0) -> Flow:
        """With `task_bytes`, a partition is all that one task stored, up to that size."""
        if self.keep_frames and any(note.startswith(steps.CUT_BLOCK) for note in self.stage.layouts):
            labels = steps.WHOLE_BLOCKS, steps.CUT_BLOCK
            notes = (part.layout for part in self.stage.parts if part.layout.startswith(labels))
            heights = (int(rows) for note in notes for rows in note.partition(b":")[2].split())
            bounds = list(itertools.pairwise(itertools.accumulate(heights, initial=0)))
            return replace(self.between(bounds).as_blocks(True), stored=self)
        if task_bytes:
            return replace(self._by_task(task_bytes), stored=self)
        runs = sizes.runs([ref.part.size for ref in self.refs], 1 if self.keep_frames else partition_bytes)
        flow = self._flow([self.refs[run.start : run.stop] for run in runs], self.keep_frames)
        return replace(flow, stored=self)

    def as_one(self) -> Flow:
        return self._flow([self.refs], keep_frames=False)

    def in_runs_of_tasks(self, length: int) -> Flow:
        runs = itertools.groupby(self.refs, lambda ref: ref.task // length)
        return self._flow([list(refs) for _, refs in runs], keep_frames=True)

    def evenly(self, count: int) -> Flow:
        """In order, with row counts that differ by one at most."""
        count = min(count, self.rows)
        return self.between([(self.rows * at // count, self.rows * (at + 1) // count) for at in range(count)])

    def between(self, ranges: Sequence[tuple[int, int]]) -> Flow:
        """A partition for each start and stop of row numbers."""
        starts = list(itertools.accumulate((ref.part.rows for ref in self.refs), initial=0))
        partitions: list[list[BlockRef]] = []
        for start, stop in ranges:
            partitions.append([])
            while start < stop:
                at = bisect.bisect_right(starts, start) - 1
                ref, taken = self.refs[at], min(stop, starts[at + 1]) - start
                partitions[-1].append(BlockRef(ref.task, ref.key, ref.part, (start - starts[at], taken)))
                start += taken
        return self._flow(partitions, keep_frames=False)

    @making_lasting_objects()
    def _by_task(self, limit_bytes: int) -> Flow:
        inputs = []
        for task, output in enumerate(self.stage.outputs):
            weights = [part.size for part in output.parts] if output else []
            for run in (
                sizes.runs(weights, limit_bytes) if sum(weights) > limit_bytes else [range(len(weights))]
            ):
                if output and (size := sum(weights[run.start : run.stop])):
                    own = TaskBlocks(task, run.start, output.parts[run.start : run.stop])
                    inputs.append(Input(own, size, [(self.stage, task)]))
        branch = Branch(ReadBlocks(self.stage.group, self.schema, keep_frames=True), inputs, is_by_task=True)
        return Flow((branch,), (), self.size, self.schema, estimated_rows=self.rows)

    def _flow(self, partitions: list[list[BlockRef]], keep_frames: bool) -> Flow:
        inputs = [
            Input(refs, sum(map(_bytes_of, refs)), [(self.stage, ref.task) for ref in refs])
            for refs in partitions or [[]]
        ]
        reader = ReadBlocks(self.stage.group, self.schema, keep_frames)
        return Flow((Branch(reader, inputs),), (), self.size, self.schema, estimated_rows=self.rows)


def _bytes_of(ref: BlockRef) -> int:
    return ref.part.size if ref.rows is None else ref.part.size * ref.rows[1] // ref.part.rows

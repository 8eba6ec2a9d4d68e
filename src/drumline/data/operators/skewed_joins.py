"""Finds how many pairs a join's hot keys make, and shares them among tasks."""

from dataclasses import dataclass
from functools import partial

import numpy as np
import polars as pl

from drumline.data.logical.expressions import plan_errors
from drumline.data.operators import codec
from drumline.data.operators.batching import flat_map, transform
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.exchange import BucketRange, ReducerInput, Shuffled, subdivide
from drumline.data.operators.joins import (
    LEFT,
    RIGHT,
    BroadcastJoin,
    IndexedSide,
    JoinSpec,
    either_fits,
    runs_of_rows,
)
from drumline.data.operators.keys import hash_keys, scramble, spread
from drumline.data.planner import sizes

COUNT = "__drumline_count"
SAMPLED_ROWS = 8192
CHANCE_DRAWS = 7  # A sample may have so many rows of a key that is not hot.

Ranges = tuple[BucketRange, BucketRange]


# Broadcast joins.


@dataclass(frozen=True)
class NoteRepeats:
    """Records a part, ahead of the sink's own, whose layout is about how many rows the commonest key has."""

    keys: tuple[str, ...]
    nulls_equal: bool

    def __call__(self, context: Context, frames: Frames) -> Frames:
        repeats = 0
        for frame in frames:
            if frame.height and set(self.keys) <= set(frame.columns):
                keys = frame[list(dict.fromkeys(self.keys))]
                repeats = max(repeats, self._repeats(keys))
            yield frame
        context.note(layout=b"%d" % repeats)

    def _repeats(self, keys: pl.DataFrame) -> int:
        one_in = max(keys.height // SAMPLED_ROWS, 1)
        starts = np.arange(0, keys.height - one_in + 1, one_in, dtype=np.uint64)
        sample = keys[starts + spread(scramble(starts), one_in)]
        sample = sample if self.nulls_equal else sample.drop_nulls()
        most = int(np.unique(hash_keys(sample, self.keys), return_counts=True)[1].max(initial=0))
        return max(most - CHANCE_DRAWS, 0) * one_in


@dataclass(frozen=True)
class DropUnmatched:
    join: BroadcastJoin

    def __call__(self, context: Context, frames: Frames) -> Frames:
        return transform(partial(self._drop, context), frames)

    def _drop(self, context: Context, frame: pl.DataFrame) -> pl.DataFrame:
        if frame.is_empty():  # A function's may lack the keys.
            return frame
        with plan_errors("join"):
            return frame.filter(self.join.indexed(context).held.count_partners(frame) > 0)


@dataclass(frozen=True)
class NoteCuts:
    """Passes nothing on. For each frame, it records the lengths of runs of rows that make so many bytes."""

    join: BroadcastJoin
    pair_bytes: int

    def __call__(self, context: Context, frames: Frames) -> Frames:
        held = self.join.indexed(context).held
        for frame in filter(len, frames):
            with plan_errors("join"):
                partners = held.count_partners(frame)
            allowed_rows = int(self.pair_bytes / held.pair_bytes(frame))
            runs = runs_of_rows(partners, max(allowed_rows, int(partners.sum()) // sizes.MAX_PAIR_TASKS, 1))
            context.note(layout=b" ".join(b"%d" % (run.stop - run.start) for run in runs))
        return iter(())


# Shuffled joins. A side's key counts are shuffled into the buckets that the keys' rows are in.


@dataclass(frozen=True)
class CountKeys:
    """Gives each frame's distinct keys that can match, with their numbers of rows."""

    keys: tuple[str, ...]
    nulls_equal: bool

    def __call__(self, context: Context, frames: Frames) -> Frames:
        return transform(self._count, frames)

    def _count(self, frame: pl.DataFrame) -> pl.DataFrame:
        counts = _summed(frame[list(dict.fromkeys(self.keys))].with_columns(pl.lit(1, pl.Int64).alias(COUNT)))
        return counts if self.nulls_equal else counts.drop_nulls()


def _summed(counts: pl.DataFrame) -> pl.DataFrame:
    return counts.group_by(pl.exclude(COUNT), maintain_order=True).sum()


def _total_counts(share: ReducerInput) -> pl.DataFrame:
    """A hot key has a row from each frame, so they are added up as they come."""
    total = pl.DataFrame(schema=share.schema)
    for frame in share.frames():
        total = codec.detached(_summed(pl.concat([total, frame])))
    return total


@dataclass(frozen=True)
class CountPairs:
    """Gives no rows, and records a part whose layout is how many pairs the ranges' keys make."""

    counts: tuple[Shuffled, Shuffled]

    def __call__(self, context: Context, ranges: Ranges) -> Frames:
        sides = []
        for side, wanted in zip(self.counts, ranges, strict=True):
            total = _total_counts(side.share(context, wanted))
            hashes = hash_keys(total, side.keys)
            # Summed first, or the join would pair all keys that share a hash.
            sides.append(_summed(pl.DataFrame({"hash": hashes, COUNT: total[COUNT]})))
        both = sides[LEFT].join(sides[RIGHT], on="hash")
        pairs = int((both[COUNT].cast(pl.Int128) * both[f"{COUNT}_right"]).sum())
        context.note(layout=b"%d" % pairs)
        return iter(())


@dataclass(frozen=True)
class JoinPairs:
    """The pairs that one stripe of the rows makes. Rows without a partner are left to `JoinByPresence`."""

    spec: JoinSpec
    sides: tuple[Shuffled, Shuffled]

    def __call__(self, context: Context, cell: tuple[Ranges, int, int]) -> Frames:
        ranges, stripe, stripes = cell
        shares = [side.share(context, wanted) for side, wanted in zip(self.sides, ranges, strict=True)]
        yield self.spec.run(LEFT, *(pl.DataFrame(schema=share.schema) for share in shares))
        for pair in subdivide(shares, self.spec.keys, either_fits):
            side = min((RIGHT, LEFT), key=lambda side: pair[side].size)
            for held in pair[side].frames():
                passing = transform(partial(_stripe, stripe, stripes), pair[1 - side].frames())
                if self.spec.how != "inner":
                    passing = transform(partial(self.spec.with_partners, 1 - side, other=held), passing)
                yield from flat_map(IndexedSide(context, self.spec, side, held).join, passing)


def _stripe(stripe: int, stripes: int, frame: pl.DataFrame) -> pl.DataFrame:
    """By the hash of each row's place, since a hot key's rows may be together, or at regular steps."""
    if stripes == 1:
        return frame
    return frame.filter(spread(scramble(np.arange(frame.height, dtype=np.uint64)), stripes) == stripe)


@dataclass(frozen=True)
class JoinByPresence:
    """One side's rows that have no partner, or for a semi join those that have. It reads no other rows."""

    spec: JoinSpec
    side: int
    rows: Shuffled
    other_counts: Shuffled
    other_schema: pl.Schema

    def __call__(self, context: Context, ranges: Ranges) -> Frames:
        keys = _total_counts(self.other_counts.share(context, ranges[1]))
        return transform(partial(self._join, keys), self.rows.read(context, ranges[0]))

    def _join(self, keys: pl.DataFrame, frame: pl.DataFrame) -> pl.DataFrame:
        matched = self.spec.matched(self.side, frame, keys)
        if self.spec.how == "semi":
            return frame.filter(matched)
        return self.spec.run(self.side, frame.filter(~matched), pl.DataFrame(schema=self.other_schema))

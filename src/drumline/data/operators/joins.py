"""Joins in bounded memory, whatever the skew. An index or Polars joins the frames; this chooses which."""

import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Any, cast

import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.logical.expressions import plan_errors
from drumline.data.operators import codec
from drumline.data.operators.batching import flat_map, handed_over, transform
from drumline.data.operators.blocks import Broadcast
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.exchange import BucketRange, ReducerInput, Shuffled, subdivide
from drumline.data.operators.keys import Hashes, hash_keys, spread
from drumline.data.operators.lookup import KeyIndex, Rows, as_mask
from drumline.data.operators.steps import Operation, collect
from drumline.data.planner import sizes
from drumline.data.sources.source import KeyRange

SIDES = LEFT, RIGHT = 0, 1
_STREAMING_ROWS = 10_000
_CELLS = 2**20  # Of a bitmap of key hashes, small enough to stay in a core's cache.

# The kinds in which that side's rows can be joined a frame at a time with the whole other side.
STREAMS = {LEFT: ("inner", "left", "semi", "anti"), RIGHT: ("inner", "right")}
KEEPS_UNMATCHED = {LEFT: ("left", "full", "anti"), RIGHT: ("right", "full")}

_Pair = tuple[pl.DataFrame, pl.DataFrame]  # Passing rows, and the partner of each.


@dataclass(frozen=True)
class JoinSpec:
    operation: Operation
    how: str
    keys: tuple[tuple[str, ...], tuple[str, ...]]
    nulls_equal: bool

    @property
    def makes_pairs(self) -> bool:
        return self.how not in ("semi", "anti")

    def goes_by_presence(self, side: int) -> bool:
        """Whether some of that side's rows are kept alone, for having a partner or for having none."""
        return self.how in KEEPS_UNMATCHED[side] or (side == LEFT and self.how == "semi")

    def run(self, side: int, frame: pl.DataFrame, other: pl.DataFrame) -> pl.DataFrame:
        left, right = (frame, other) if side == LEFT else (other, frame)
        # Either engine keeps the order that the operation asks for. This one builds large tables faster.
        streams = min(left.height, right.height) > _STREAMING_ROWS and self.makes_pairs
        query = self.operation.apply(left.lazy(), right.lazy())
        return query.collect(engine="streaming") if streams else collect(query)

    def matched(self, side: int, frame: pl.DataFrame, other: pl.DataFrame) -> NDArray[np.bool_]:
        """Which rows of that side's frame have a partner in `other`."""

        def keys(of: int, rows: pl.DataFrame) -> pl.LazyFrame:
            return pl.LazyFrame({str(at): rows[name] for at, name in enumerate(self.keys[of])})

        on = [str(at) for at in range(len(self.keys[side]))]
        found = keys(side, frame).with_row_index()
        found = found.join(keys(1 - side, other), on=on, how="semi", nulls_equal=self.nulls_equal)
        mask = np.zeros(frame.height, np.bool_)
        mask[collect(found)["index"].to_numpy()] = True
        return mask

    def with_partners(self, side: int, frame: pl.DataFrame, other: pl.DataFrame) -> pl.DataFrame:
        return frame.filter(self.matched(side, frame, other))


class HeldSide:
    """The side of a join that stays in memory while frames of the other side pass.

    Its own rows come out only in pairs, whatever the kind of join.
    """

    def __init__(self, context: Context, spec: JoinSpec, side: int, frame: pl.DataFrame) -> None:
        self._spec, self._side, self._frame = spec, side, frame
        self._row_bytes = codec.size_of(frame) / max(frame.height, 1)

    def join(self, passing: pl.DataFrame) -> Frames:
        for chunk in self.chunks(passing):
            yield self._spec.run(1 - self._side, chunk, self._candidates(chunk))

    def _hashes_of(self, side: int, frame: pl.DataFrame) -> Hashes:
        return hash_keys(frame, self._spec.keys[side])

    @cached_property
    def _hashes(self) -> Hashes:
        return self._hashes_of(self._side, self._frame)

    @cached_property
    def _sorted_hashes(self) -> Hashes:
        hashes = self._hashes
        if not self._spec.nulls_equal:
            keys = [self._frame[name] for name in self._spec.keys[self._side]]
            if nulls := [key.is_null().to_numpy() for key in keys if key.has_nulls()]:
                hashes = hashes[~np.any(nulls, axis=0)]
        return np.sort(hashes)

    @cached_property
    def _repeats_keys(self) -> bool:
        return bool((self._sorted_hashes[1:] == self._sorted_hashes[:-1]).any())

    def pair_bytes(self, passing: pl.DataFrame) -> float:
        return max(self._row_bytes + codec.size_of(passing) / max(passing.height, 1), 1)

    def rows_at_once(self, passing: pl.DataFrame) -> int:
        return max(int(2 * sizes.FRAME_BYTES / self.pair_bytes(passing)), 1)

    def chunks(self, passing: pl.DataFrame) -> Frames:
        """Cut so that no chunk's result is much over a frame."""
        allowed_rows = self.rows_at_once(passing)
        if not self._spec.makes_pairs or passing.height * self._frame.height <= allowed_rows:
            yield passing
        elif not self._repeats_keys:
            yield from passing.iter_slices(allowed_rows)
        else:
            yield from (passing[run] for run in runs_of_rows(self.count_partners(passing), allowed_rows))

    def count_partners(self, passing: pl.DataFrame) -> NDArray[np.intp]:
        """For each passing row. It goes by hashes, so a count may be too high but never too low."""
        hashes, held = self._hashes_of(1 - self._side, passing), self._sorted_hashes
        # Searches in rising order stay in the cache, which gains more than the sort costs.
        rising, counts = hashes[order := hashes.argsort()], np.empty(len(hashes), np.intp)
        counts[order] = np.searchsorted(held, rising, "right") - np.searchsorted(held, rising)
        return counts

    @cached_property
    def _cells(self) -> NDArray[np.intp]:
        return spread(self._hashes, _CELLS).astype(np.intp)

    def _candidates(self, passing: pl.DataFrame) -> pl.DataFrame:
        """Polars hashes both sides anew in each join, so first drop most held rows that cannot match."""
        if self._spec.how in KEEPS_UNMATCHED[self._side]:
            return self._spec.with_partners(self._side, self._frame, passing)
        if self._frame.height < max(2 * passing.height, 10_000):
            return self._frame
        present = np.zeros(_CELLS, np.bool_)
        present[spread(self._hashes_of(1 - self._side, passing), _CELLS).view(np.intp)] = True
        return self._frame[np.flatnonzero(present.take(self._cells))]


class IndexedSide:
    """A held side whose keys are indexed once. Results come in the order of the passing rows.

    It leaves to `HeldSide` the keys that it cannot index.
    """

    def __init__(self, context: Context, spec: JoinSpec, side: int, frame: pl.DataFrame) -> None:
        self._spec, self._side, self._frame = spec, side, frame.rechunk()
        self.held = HeldSide(context, spec, side, self._frame)
        self._held_schema = *frame.columns, *frame.dtypes
        self._index = KeyIndex.of(self._keys(side, self._frame), spec.nulls_equal)
        # The result's columns, by both sides' schemas. A reducer meets the same ones in every partition.
        self._empty: dict[object, pl.DataFrame] = context.cache.setdefault(f"columns {id(spec)} {side}", {})

    def join(self, passing: pl.DataFrame) -> Frames:
        if (schema := (self._held_schema, *passing.columns, *passing.dtypes)) not in self._empty:
            self._empty[schema] = self._spec.run(self._side, self._frame.clear(), passing.clear())
        empty = self._empty[schema]
        ours, theirs = self._keys(self._side, self._frame), self._keys(1 - self._side, passing)
        if self._index is None or [key.dtype for key in ours] != [key.dtype for key in theirs]:
            yield from self.held.join(passing)
            return
        if not passing.height:
            yield empty
            return
        chunks = handed_over(list(passing.iter_slices(self.held.rows_at_once(passing))))
        del passing, theirs
        yield from flat_map(partial(self._join_chunk, self._index, empty.columns), chunks)

    def _join_chunk(self, index: KeyIndex, names: list[str], chunk: pl.DataFrame) -> Frames:
        rows, firsts = index.find(self._keys(1 - self._side, chunk))
        if not self._spec.makes_pairs:
            matched = as_mask(chunk.height, rows)
            return handed_over([chunk.filter(matched if self._spec.how == "semi" else ~matched)])
        if index.repeats_keys:
            pairs = self._many_partners(index, chunk, rows, firsts)
            return transform(lambda pair: self._side_by_side(*pair, names), pairs)
        return handed_over([self._side_by_side(*self._one_partner(chunk, rows, firsts, names), names)])

    def key_tests(self, schema: pl.Schema) -> tuple[KeyRange | None, pl.Expr | None]:
        if self._index is None:
            return None, None
        names = self._spec.keys[1 - self._side]
        test = self._index.filter.as_test(names)
        if schema[names[0]] != self._frame.schema[self._spec.keys[self._side][0]] or not self._index.ends:
            return None, test
        return KeyRange(names[0], *self._index.ends), test

    def _keys(self, side: int, frame: pl.DataFrame) -> list[pl.Series]:
        return [frame[name] for name in self._spec.keys[side]]

    def _one_partner(self, passing: pl.DataFrame, rows: Rows, firsts: Rows, names: list[str]) -> _Pair:
        dropped = self._merged_keys(self._side, passing, names)
        held = self._frame[[name for name in self._frame.columns if name not in dropped] or list(dropped[:1])]
        if len(rows) == passing.height:
            return passing, held[pl.Series(firsts)]
        matched = as_mask(passing.height, rows)
        if self._spec.how == "inner":
            return passing.filter(matched), held[pl.Series(firsts)]
        return passing, self._gather(_scattered(passing.height, rows, firsts), matched)

    def _many_partners(
        self, index: KeyIndex, passing: pl.DataFrame, rows: Rows, firsts: Rows
    ) -> Iterator[_Pair]:
        """One frame's worth at a time, since both sides stay in memory while later steps copy the pairs."""
        allowed_rows = max(int(sizes.FRAME_BYTES / self.held.pair_bytes(passing)), 1)
        counts, matched = index.counts(firsts), None
        if self._spec.how != "inner" and len(rows) < passing.height:
            # A row without a partner takes the first held row, which is then made null.
            matched = as_mask(passing.height, rows)
            firsts, counts = (_scattered(passing.height, rows, each) for each in (firsts, counts))
            rows, counts = np.arange(passing.height, dtype=np.uint32), np.maximum(counts, 1)
        for run in runs_of_rows(counts, allowed_rows):
            repeated = pl.Series(np.repeat(rows[run], counts[run]))
            partners = index.partners(firsts[run], counts[run])
            yield passing[repeated], self._gather(partners, None if matched is None else matched[repeated])

    def _gather(self, rows: Rows, matched: pl.Series | None) -> pl.DataFrame:
        if matched is None:
            return self._frame[pl.Series(rows)]
        return self._frame.select(pl.all().gather(pl.Series(rows).set(~matched, None)))

    def _side_by_side(self, passing: pl.DataFrame, partners: pl.DataFrame, names: list[str]) -> pl.DataFrame:
        sides = [partners, passing] if self._side == LEFT else [passing, partners]
        dropped = [self._merged_keys(side, passing, names) for side in SIDES]
        columns = [column for side in SIDES for column in sides[side] if column.name not in dropped[side]]
        return pl.DataFrame(dict(zip(names, columns, strict=True)))

    def _merged_keys(self, side: int, passing: pl.DataFrame, names: list[str]) -> tuple[str, ...]:
        """Polars has said what the result's columns are called. If some are missing, it merged the keys."""
        merged = LEFT if self._spec.how == "right" else RIGHT
        return (
            self._spec.keys[side] if side == merged and len(names) < passing.width + self._frame.width else ()
        )


def _scattered(height: int, rows: Rows, values: Rows) -> Rows:
    spread_out = np.zeros(height, np.uint32)
    spread_out[rows] = values
    return spread_out


def runs_of_rows(partners: NDArray[Any], allowed_rows: int) -> Iterator[slice]:
    """Runs of rows that have about so many partners together. There is at least one."""
    cuts = np.flatnonzero(np.diff(np.cumsum(partners, dtype=np.int64) // allowed_rows)) + 1
    return itertools.starmap(slice, itertools.pairwise([0, *cuts.tolist(), len(partners)]))


@dataclass(frozen=True)
class BroadcastJoin:
    spec: JoinSpec
    side: int  # The one that is broadcast.
    rows: Broadcast

    def key_tests(self, context: Context, schema: pl.Schema) -> tuple[KeyRange | None, pl.Expr | None]:
        return self.indexed(context).key_tests(schema)

    def indexed(self, context: Context) -> IndexedSide:
        if (key := f"join {id(self)}") not in context.cache:
            context.cache[key] = IndexedSide(context, self.spec, self.side, self.rows.frame(context))
        return cast(IndexedSide, context.cache[key])

    def __call__(self, context: Context, frames: Frames) -> Frames:
        return flat_map(partial(self._join, context), frames)

    def _join(self, context: Context, frame: pl.DataFrame) -> Frames:
        schema, has_rows = frame.schema, frame.height > 0
        try:
            results = self.indexed(context).join(frame)
            del frame
            yield from results
        except pl.exceptions.PolarsError:
            if has_rows:
                with plan_errors("join"):
                    self.spec.run(self.side, self.rows.frame(context).clear(), schema.to_frame())
                raise


def either_fits(pair: Sequence[ReducerInput]) -> bool:
    return any(share.fits for share in pair)


@dataclass(frozen=True)
class ShuffleJoin:
    """Joins one range of buckets of both sides. It holds only a few frames, however large a key is."""

    spec: JoinSpec
    sides: tuple[Shuffled, Shuffled]

    def __call__(self, context: Context, ranges: tuple[BucketRange, BucketRange]) -> Frames:
        shares = [side.share(context, wanted) for side, wanted in zip(self.sides, ranges, strict=True)]
        for pair in subdivide(shares, self.spec.keys, either_fits):
            if (side := self._side_to_hold(pair)) is not None:
                held = IndexedSide(context, self.spec, side, pair[side].whole())
                yield from flat_map(held.join, pair[1 - side].frames())
                del held
            elif (joined := self._join_at_once(pair)) is not None:
                yield joined
            elif not either_fits(pair) and (partners := self._stand_in(pair)) is not None:
                yield from self._join_without_pairs(pair, partners)
            else:
                yield from self._join_every_pair(pair)

    def _side_to_hold(self, pair: Sequence[ReducerInput]) -> int | None:
        sides = [side for side in (RIGHT, LEFT) if pair[side].fits and self.spec.how in STREAMS[1 - side]]
        return min(sides, key=lambda side: pair[side].size, default=None)

    def _join_at_once(self, pair: Sequence[ReducerInput]) -> pl.DataFrame | None:
        """A full join, if both sides and the result are small."""
        if not all(share.fits for share in pair):
            return None
        left, right = (share.whole() for share in pair)
        is_small = len(list(HeldSide(pair[LEFT].context, self.spec, RIGHT, right).chunks(left))) <= 1
        return self.spec.run(LEFT, left, right) if is_small else None

    def _stand_in(self, pair: Sequence[ReducerInput]) -> pl.DataFrame | None:
        """For a key that is large on both sides: one right row of each key, unless the result has pairs."""
        left, right = (
            codec.merge([codec.detached(frame.unique(keys)) for frame in share.frames()]).unique(keys)
            for share, keys in zip(pair, self.spec.keys, strict=True)
        )
        has_pairs = self.spec.makes_pairs and self.spec.matched(LEFT, left, right).any()
        return None if has_pairs else right

    def _join_without_pairs(self, pair: Sequence[ReducerInput], partners: pl.DataFrame) -> Frames:
        """Each side is read once more at most, where every frame with every other would be quadratic."""
        spec = self.spec
        empty = [pl.DataFrame(schema=share.schema) for share in pair]
        yield spec.run(LEFT, *empty)
        if spec.goes_by_presence(LEFT):
            for left in pair[LEFT].frames():
                yield spec.run(LEFT, left, empty[RIGHT] if spec.makes_pairs else partners)
        if spec.how in KEEPS_UNMATCHED[RIGHT]:
            for right in pair[RIGHT].frames():
                yield spec.run(RIGHT, right, empty[LEFT])

    def _join_every_pair(self, pair: Sequence[ReducerInput]) -> Frames:
        """Each frame of one side with each of the other, and then the rows that never matched."""
        spec, context = self.spec, pair[LEFT].context
        empty = [pl.DataFrame(schema=share.schema) for share in pair]
        small_right = [pair[RIGHT].whole()] if pair[RIGHT].fits else None
        right_matched: dict[int, NDArray[np.bool_]] = {}
        for left in pair[LEFT].frames():
            left_matched = np.zeros(left.height, np.bool_)
            for at, right in enumerate(small_right or pair[RIGHT].frames()):
                left_matched |= (in_left := spec.matched(LEFT, left, right))
                if spec.makes_pairs:
                    in_right = spec.matched(RIGHT, right, left)
                    right_matched[at] = right_matched.get(at, in_right) | in_right
                    yield from self._join_matched(context, left.filter(in_left), right.filter(in_right))
            if spec.how == "semi":
                yield left.filter(left_matched)
            elif spec.how in KEEPS_UNMATCHED[LEFT]:
                yield spec.run(LEFT, left.filter(~left_matched), empty[RIGHT])
        if spec.how in KEEPS_UNMATCHED[RIGHT]:
            for at, right in enumerate(small_right or pair[RIGHT].frames()):
                yield spec.run(RIGHT, right.filter(~right_matched[at]), empty[LEFT])

    def _join_matched(self, context: Context, left: pl.DataFrame, right: pl.DataFrame) -> Frames:
        """Every row has a partner, and each chunk meets only its partners, so the kind adds no rows."""
        chunks = list(HeldSide(context, self.spec, RIGHT, right).chunks(left))
        for chunk in chunks:
            partners = right if len(chunks) == 1 else self.spec.with_partners(RIGHT, right, chunk)
            yield self.spec.run(LEFT, chunk, partners)

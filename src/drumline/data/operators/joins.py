"""Joins in bounded memory, whatever the skew. Polars joins the frames; this chooses which frames."""

import operator
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property, reduce

import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.logical.expressions import plan_errors
from drumline.data.operators import codec
from drumline.data.operators.blocks import Broadcast
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.exchange import BucketRange, Share, Shuffled, subdivide
from drumline.data.operators.keys import Hashes, hash_keys, spread
from drumline.data.operators.lookup import KeyIndex
from drumline.data.operators.steps import Operation, collect
from drumline.data.planner import sizes

LEFT, RIGHT = 0, 1
_STREAMING_ROWS = 10_000
_CELLS = 2**20  # Of a bitmap of key hashes, small enough to stay in a core's cache.

# The kinds in which that side's rows can be joined a frame at a time with the whole other side.
STREAMS = {LEFT: ("inner", "left", "semi", "anti"), RIGHT: ("inner", "right")}
_KEEPS_UNMATCHED = {LEFT: ("left", "full", "anti"), RIGHT: ("right", "full")}


@dataclass(frozen=True)
class JoinSpec:
    operation: Operation
    how: str
    keys: tuple[tuple[str, ...], tuple[str, ...]]
    nulls_equal: bool

    def run(self, side: int, frame: pl.DataFrame, other: pl.DataFrame) -> pl.DataFrame:
        left, right = (frame, other) if side == LEFT else (other, frame)
        # Either engine keeps the order that the operation asks for. This one builds large tables faster.
        streams = min(left.height, right.height) > _STREAMING_ROWS and self.how not in ("semi", "anti")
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


class _Held:
    """The side of a join that stays in memory while frames of the other side pass."""

    def __init__(self, spec: JoinSpec, side: int, frame: pl.DataFrame) -> None:
        self._spec, self._side, self._frame = spec, side, frame
        self._row_bytes = codec.size_of(frame) / max(frame.height, 1)

    def join(self, passing: pl.DataFrame) -> Frames:
        for piece in self.pieces(passing):
            yield self._spec.run(1 - self._side, piece, self._candidates(piece))

    @cached_property
    def _hashes(self) -> Hashes:
        return hash_keys(self._frame, self._spec.keys[self._side])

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

    def rows_at_once(self, passing: pl.DataFrame) -> int:
        row_bytes = self._row_bytes + codec.size_of(passing) / max(passing.height, 1)
        return max(int(2 * sizes.FRAME_BYTES / max(row_bytes, 1)), 1)

    def pieces(self, passing: pl.DataFrame) -> Frames:
        """Cut so that no piece's result is much over a frame."""
        allowed_rows = self.rows_at_once(passing)
        if self._spec.how in ("semi", "anti") or passing.height * self._frame.height <= allowed_rows:
            yield passing
        elif not self._repeats_keys:
            yield from passing.iter_slices(allowed_rows)
        else:
            hashes, held = hash_keys(passing, self._spec.keys[1 - self._side]), self._sorted_hashes
            partners = np.searchsorted(held, hashes, "right") - np.searchsorted(held, hashes)
            cuts = np.flatnonzero(np.diff(np.cumsum(partners) // allowed_rows)) + 1
            for start, stop in zip([0, *cuts.tolist()], [*cuts.tolist(), passing.height], strict=True):
                yield passing[start:stop]

    @cached_property
    def _cells(self) -> NDArray[np.intp]:
        return spread(self._hashes, _CELLS).astype(np.intp)

    def _candidates(self, passing: pl.DataFrame) -> pl.DataFrame:
        """Polars hashes both sides anew in each join, so first drop most held rows that cannot match."""
        if self._frame.height < max(2 * passing.height, 10_000):
            return self._frame
        present = np.zeros(_CELLS, np.bool_)
        present[spread(hash_keys(passing, self._spec.keys[1 - self._side]), _CELLS).view(np.intp)] = True
        return self._frame[np.flatnonzero(present.take(self._cells))]


class _Indexed:
    """A held side that many frames will pass. If its keys do not repeat, they are indexed once."""

    def __init__(self, spec: JoinSpec, side: int, frame: pl.DataFrame) -> None:
        if spec.how in ("semi", "anti"):
            frame = frame.unique(spec.keys[side], maintain_order=True)
        self._spec, self._side, self._frame = spec, side, frame.rechunk()
        self._held = _Held(spec, side, self._frame)
        self._index = KeyIndex.of(frame, spec.keys[side], spec.nulls_equal)
        self._empty: dict[object, pl.DataFrame] = {}  # The result's columns, for each passing schema.

    def join(self, passing: pl.DataFrame) -> Frames:
        if (schema := (*passing.columns, *passing.dtypes)) not in self._empty:
            self._empty[schema] = self._spec.run(self._side, self._frame.clear(), passing.clear())
        empty = self._empty[schema]
        ours, theirs = self._keys(self._side, self._frame), self._keys(1 - self._side, passing)
        if self._index is None or [key.dtype for key in ours] != [key.dtype for key in theirs]:
            yield from self._held.join(passing)
            return
        for piece in passing.iter_slices(self._held.rows_at_once(passing)) if passing.height else ():
            yield self._look_up(self._index, piece, empty.columns)
        if not passing.height:
            yield empty

    def _keys(self, side: int, frame: pl.DataFrame) -> list[pl.Series]:
        return [frame[name] for name in self._spec.keys[side]]

    def _look_up(self, index: KeyIndex, passing: pl.DataFrame, names: list[str]) -> pl.DataFrame:
        spec, side = self._spec, self._side
        rows = pl.Series(index.candidates(hash_keys(passing, spec.keys[1 - side])))
        partners = self._frame[rows]
        pairs = zip(self._keys(side, partners), self._keys(1 - side, passing), strict=True)
        matched = reduce(operator.and_, (a.eq_missing(b) if spec.nulls_equal else a == b for a, b in pairs))
        if matched.has_nulls():
            matched = matched.fill_null(False)
        if spec.how in ("semi", "anti"):
            return passing.filter(matched if spec.how == "semi" else ~matched)
        if not matched.all() and spec.how == "inner":
            passing, partners = passing.filter(matched), partners.filter(matched)
        elif not matched.all():
            partners = self._frame.select(pl.all().gather(rows.set(~matched, None)))
        sides = [partners, passing] if side == LEFT else [passing, partners]
        # Polars has said what the columns are called. If some are missing, it merged the keys.
        merged = LEFT if spec.how == "right" else RIGHT
        dropped = spec.keys[merged] if len(names) < passing.width + partners.width else ()
        columns = [c for at in (LEFT, RIGHT) for c in sides[at] if at != merged or c.name not in dropped]
        return pl.DataFrame(dict(zip(names, columns, strict=True)))


@dataclass(frozen=True)
class BroadcastJoin:
    spec: JoinSpec
    side: int  # The one that is broadcast.
    rows: Broadcast

    def __call__(self, context: Context, frames: Frames) -> Frames:
        small = self.rows.frame(context)
        for frame in frames:
            try:
                if (key := f"join {id(self)}") not in context.cache:
                    context.cache[key] = _Indexed(self.spec, self.side, small)
                yield from context.cache[key].join(frame)
            except pl.exceptions.PolarsError:
                if frame.height:
                    with plan_errors("join"):
                        self.spec.run(self.side, small.clear(), frame.clear())
                    raise


@dataclass(frozen=True)
class ShuffleJoin:
    spec: JoinSpec
    sides: tuple[Shuffled, Shuffled]

    def __call__(self, context: Context, ranges: tuple[BucketRange, BucketRange]) -> Frames:
        shares = [side.share(context, wanted) for side, wanted in zip(self.sides, ranges, strict=True)]
        for pair in subdivide(shares, self.spec.keys, self._is_easy):
            if (side := self._side_to_hold(pair)) is not None:
                held = _Held(self.spec, side, pair[side].whole())
                for frame in pair[1 - side].frames():
                    yield from held.join(frame)
            elif (joined := self._join_at_once(pair)) is not None:
                yield joined
            else:
                yield from self._join_every_pair(pair)

    def _side_to_hold(self, pair: Sequence[Share]) -> int | None:
        sides = [side for side in (RIGHT, LEFT) if pair[side].fits and self.spec.how in STREAMS[1 - side]]
        return min(sides, key=lambda side: pair[side].size, default=None)

    def _is_easy(self, pair: Sequence[Share]) -> bool:
        return any(share.fits for share in pair)

    def _join_at_once(self, pair: Sequence[Share]) -> pl.DataFrame | None:
        """A full join, if both sides and the result are small."""
        if not all(share.fits for share in pair):
            return None
        left, right = (share.whole() for share in pair)
        is_small = len(list(_Held(self.spec, RIGHT, right).pieces(left))) <= 1
        return self.spec.run(LEFT, left, right) if is_small else None

    def _join_every_pair(self, pair: Sequence[Share]) -> Frames:
        """Each frame of one side with each of the other, and then the rows that never matched."""
        spec = self.spec
        empty = [pl.DataFrame(schema=share.schema) for share in pair]
        small_right = [pair[RIGHT].whole()] if pair[RIGHT].fits else None
        right_matched: dict[int, NDArray[np.bool_]] = {}
        for left in pair[LEFT].frames():
            left_matched = np.zeros(left.height, np.bool_)
            for at, right in enumerate(small_right or pair[RIGHT].frames()):
                left_matched |= (in_left := spec.matched(LEFT, left, right))
                if spec.how not in ("semi", "anti"):
                    in_right = spec.matched(RIGHT, right, left)
                    right_matched[at] = right_matched.get(at, in_right) | in_right
                    yield from self._join_matched(left.filter(in_left), right.filter(in_right))
            if spec.how == "semi":
                yield left.filter(left_matched)
            elif spec.how in _KEEPS_UNMATCHED[LEFT]:
                yield spec.run(LEFT, left.filter(~left_matched), empty[RIGHT])
        if spec.how in _KEEPS_UNMATCHED[RIGHT]:
            for at, right in enumerate(small_right or pair[RIGHT].frames()):
                yield spec.run(RIGHT, right.filter(~right_matched[at]), empty[LEFT])

    def _join_matched(self, left: pl.DataFrame, right: pl.DataFrame) -> Frames:
        """Every row has a partner, and each piece meets only its partners, so the kind adds no rows."""
        pieces = list(_Held(self.spec, RIGHT, right).pieces(left))
        for piece in pieces:
            partners = right if len(pieces) == 1 else right.filter(self.spec.matched(RIGHT, right, piece))
            yield self.spec.run(LEFT, piece, partners)

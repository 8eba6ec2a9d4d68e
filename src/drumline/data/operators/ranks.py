"""The ranks of more values than an executor holds. They are sorted through the node's store, and back."""

from collections.abc import Callable, Iterable, Iterator

import polars as pl

from drumline.data.operators import codec
from drumline.data.operators.batching import flat_map, transform
from drumline.data.operators.context import Frames
from drumline.data.operators.exchange import ReducerInput
from drumline.data.operators.sorting import SortOrder, in_ranges
from drumline.data.planner import sizes
from drumline.data.planner.nested_aggregates import Rank

Keeper = Callable[[Frames], ReducerInput]  # Stores the frames, to be read any number of times.

_VALUE, _PLACE, _LOW, _HIGH = pl.col("value"), pl.col("place"), pl.col("low"), pl.col("high")


def with_ranks(share: ReducerInput, name: str, rank: Rank, keep: Keeper) -> ReducerInput:
    """The same rows in the same order, with their ranks as a further column."""
    values = keep(_numbered(frame.select(value=rank.values) for frame in share.frames()))
    ties = _Ties(rank.method)
    spans = keep(transform(ties.spans, _sorted(values, "value", rank.descending)))
    high = _LOW.replace_strict(ties.last_places, default=_HIGH) if ties.last_places else _HIGH
    result = {"max": high, "average": (_LOW + high) / 2}.get(rank.method, _LOW)
    result = result if rank.method == "average" else result.cast(pl.get_index_type())
    ranks = (frame.select(result.alias(name)).to_series() for frame in _sorted(spans, "place", False))
    return keep(_beside(share.frames(), ranks))


def _numbered(frames: Iterable[pl.DataFrame]) -> Frames:
    start = 0
    for frame in frames:
        yield frame.with_columns(place=pl.int_range(start, start := start + frame.height))


def _sorted(share: ReducerInput, by: str, descending: bool) -> Frames:
    def chunks(frame: pl.DataFrame) -> Frames:
        frame = frame.sort(by, descending=descending, nulls_last=True, maintain_order=True)
        return codec.slices(frame, sizes.BLOCK_BYTES // 2) if frame.height else iter(())

    return flat_map(chunks, in_ranges(share, SortOrder((by,), (descending,), (True,))))


class _Ties:
    """Takes sorted frames in turn, and gives each row the lowest and highest rank of those that it ties with.

    A tie may go on in later frames. Then `last_places` ends up with its true highest rank, by its lowest.
    """

    def __init__(self, method: str) -> None:
        self.last_places: dict[int, int] = {}
        self._method, self._rows = method, 0
        self._last: pl.DataFrame | None = None

    def spans(self, frame: pl.DataFrame) -> pl.DataFrame:
        last, before = self._last, self._rows
        goes_on = last is not None and (last["value"] == frame["value"].head(1)).any()
        number = pl.int_range(before + 1, before + 1 + frame.height)
        differs = _VALUE.ne(_VALUE.shift()).fill_null(not goes_on)
        low_before = 0 if last is None else last["low"].item() or 0
        low = {"ordinal": number, "dense": differs.cum_sum().cast(pl.Int64) + low_before}.get(
            self._method, pl.when(differs).then(number).forward_fill().fill_null(low_before)
        )
        high = pl.when(_VALUE.ne(_VALUE.shift(-1)).fill_null(True)).then(number).backward_fill()
        is_ranked = pl.when(_VALUE.is_not_null())
        spans = frame.select(_VALUE, _PLACE, low=is_ranked.then(low), high=is_ranked.then(high))
        if goes_on:
            self.last_places[low_before] = spans["high"][0]
        self._last, self._rows = codec.detached(spans.tail(1)), before + frame.height
        return spans.drop("value")


def _beside(frames: Frames, column: Iterator[pl.Series]) -> Frames:
    """Adds a column that comes in chunks of other lengths."""
    held = next(column)
    for frame in frames:
        while len(held) < frame.height:
            held = pl.concat([held, next(column)])
        yield frame.hstack([held.head(frame.height)])
        held = held.slice(frame.height)

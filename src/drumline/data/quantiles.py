"""Exact quantiles of whole columns, by sampled selection (Floyd and Rivest).

A pass counts the values on each side of an interval and samples those inside it. The sample gives a far
narrower interval for the next pass. Once the sample is all that is inside, it holds the answer.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray
from polars._typing import QuantileMethod

from drumline.data import actions
from drumline.data.logical.pinning import Pinned
from drumline.data.logical.plan import MapBatches, Select

Floats = NDArray[np.float64]

SAMPLED_VALUES = 2**23  # The program holds about this many, for all intervals of a pass.
LEAST_SAMPLE, MOST_SAMPLE = 2**12, 2**19  # For one interval.

_SURVEY = pl.Schema({"at": pl.Int64(), "counts": pl.Array(pl.Int64, 4), "sample": pl.List(pl.Float64)})


class _Interval(NamedTuple):
    column: str
    low: float
    high: float
    size: int  # An estimate of the values that lie strictly inside.


def quantiles(
    pinned: Pinned, counts: Mapping[str, int], shares: Sequence[float], method: QuantileMethod
) -> dict[tuple[str, float], float]:
    """By column and share. `counts` has each column's values that are not null. The plan runs repeatedly."""
    places = {(name, q): _place(count, q, method) for name, count in counts.items() if count for q in shares}
    ranks = {(name, side(place)) for (name, _), place in places.items() for side in (math.floor, math.ceil)}
    values, found = _values_at(pinned, counts, sorted(ranks)), {}
    for (name, share), place in places.items():
        low, high = values[name, math.floor(place)], values[name, math.ceil(place)]
        found[name, share] = low if low == high or not place % 1 else low + (high - low) * (place % 1)
    return found


def _place(count: int, share: float, method: QuantileMethod) -> float:
    """Where Polars takes the quantile from, among the sorted values."""
    place = (count - 1) * share
    return {
        "linear": place,
        "lower": math.floor(place),
        "higher": math.ceil(place),
        "nearest": math.floor(place + 0.5),
        "midpoint": (math.floor(place) + math.ceil(place)) / 2,
        "equiprobable": max(math.ceil(count * share) - 1, 0),
    }[method]


def _values_at(
    pinned: Pinned, counts: Mapping[str, int], wanted: Iterable[tuple[str, int]]
) -> dict[tuple[str, int], float]:
    found, pending = {}, defaultdict[_Interval, list[int]](list)
    for name, rank in wanted:
        pending[_Interval(name, -math.inf, math.inf, counts[name])].append(rank)
    for seed in itertools.count():
        if not pending:
            break
        searches, pending = pending, defaultdict(list)
        size = min(max(SAMPLED_VALUES // len(searches), LEAST_SAMPLE), MOST_SAMPLE)
        columns = Select((pinned.plan,), tuple(map(pl.col, sorted({each.column for each in searches}))))
        survey = MapBatches((columns,), partial(_survey, list(searches), size, seed), _SURVEY)
        surveys = actions.collect(survey, list(pinned.pins.values()))
        for at, (interval, ranks) in enumerate(searches.items()):
            own = surveys.filter(at=at)
            edges = own["counts"].to_numpy().sum(axis=0).tolist()
            sample = np.sort(own["sample"].explode(empty_as_null=False).to_numpy())
            for rank in ranks:
                if isinstance(result := _narrowed(interval, edges, sample, rank, counts), _Interval):
                    pending[result].append(rank)
                else:
                    found[interval.column, rank] = result
    return found


def _narrowed(
    interval: _Interval, edges: list[int], sample: Floats, rank: int, counts: Mapping[str, int]
) -> float | _Interval:
    """The value of that rank, or where to look next."""
    name, low, high, _ = interval
    below_low, up_to_low, below_high, up_to_high = edges
    if rank < below_low:  # The last sample misled.
        return _Interval(name, -math.inf, low, below_low)
    if rank >= up_to_high:  # NaN sorts last, and no comparison counts it.
        return math.nan if high == math.inf else _Interval(name, high, math.inf, counts[name] - up_to_high)
    if not up_to_low <= rank < below_high:
        return low if rank < up_to_low else high
    if len(sample) == (inside := below_high - up_to_low):
        return float(sample[rank - up_to_low])
    middle, margin = (rank - up_to_low) * len(sample) // inside, 3 * math.isqrt(len(sample)) + 1  # Six sigma.
    low = float(sample[middle - margin]) if middle >= margin else low
    high = float(sample[middle + margin]) if middle + margin < len(sample) else high
    return _Interval(name, low, high, min(inside * 2 * margin // max(len(sample), 1), inside))


def _cut(values: Floats, low: float, high: float) -> tuple[list[int], Floats]:
    """The counts below and up to `low`, and below and up to `high`, and the values strictly between."""
    if not len(values) or (low == -math.inf and low < values.min() and values.max() < high):
        return [0, 0, len(values), len(values)], values
    is_below, is_up_to = values < low, values <= high
    below, within = int(np.count_nonzero(is_below)), values[is_below ^ is_up_to]
    at_low, at_high = (int(np.count_nonzero(within == end)) for end in (low, high))
    edges = [below, below + at_low, below + len(within) - at_high, below + len(within)]
    return edges, within[(within > low) & (within < high)]


def _survey(intervals: list[_Interval], sample_size: int, seed: int, frame: pl.DataFrame) -> pl.DataFrame:
    counts, samples = [], []
    for name, own in itertools.groupby(intervals, lambda interval: interval.column):
        column = frame[name].drop_nulls()
        values = (column.to_physical() if column.dtype.is_temporal() else column).cast(pl.Float64).to_numpy()
        for _, low, high, size in own:
            edges, inside = _cut(values, low, high)
            counts.append(edges)
            if size > sample_size:  # Seeded by the values, so that frames are not sampled alike.
                random = np.random.default_rng([seed, int(inside[:1024].view(np.uint64).sum())])
                taken = random.binomial(len(inside), sample_size / size)
                inside = inside[random.choice(len(inside), taken, replace=False, shuffle=False)]
            samples.append(pl.Series(inside))
    return pl.DataFrame({"at": range(len(counts)), "counts": counts, "sample": samples}, _SURVEY)

"""Made-up trips in one file a day from 2026-12-05, with late and corrected trips of earlier days."""

import argparse
from datetime import date, timedelta
from pathlib import Path

import numpy as np
import polars as pl

NEW_YEAR = date(2027, 1, 1)  # Day 0. From then on, a stop opens every day.
FIRST = -27
BROKEN, MENDED = 8, 10  # Some clocks of the first day report seconds, and the second brings corrections.

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("logs", type=Path)
parser.add_argument("--trips", type=int, default=2000, help="each day")
parser.add_argument("--days", type=int, default=14, help="of 2027")
parser.add_argument("--on-time", action="store_true", help="send no late or corrected trips")
args = parser.parse_args()


def trips_of(number: int) -> pl.DataFrame:
    rng, count = np.random.default_rng(number - FIRST), args.trips
    stop, km = rng.integers(0, 8 + max(number, 0), count), rng.uniform(1, 30, count)
    columns = {"trip": (number - FIRST) * count + np.arange(count), "stop": stop, "km": km}
    columns |= {"minutes": 2 * km + 3 * (stop % 5) + rng.normal(0, 1, count)}
    midnight = np.datetime64(NEW_YEAR + timedelta(number), "us")
    columns |= {"at": midnight + rng.integers(0, 86_400 * 10**6, count)}
    return pl.DataFrame(columns).with_columns(stop=pl.format("stop {}", "stop"))


def file_of(number: int) -> pl.DataFrame:
    if args.on_time:
        return trips_of(number)
    trip, minutes = pl.col("trip"), pl.col("minutes")
    is_late, is_broken = trip % 50 == 1, (trip % 7 == 0) & (trip % 50 != 1)
    parts = [trips_of(number).filter(~is_late)]
    if number == BROKEN:
        parts[0] = parts[0].with_columns(minutes=pl.when(is_broken).then(minutes * 60).otherwise(minutes))
    if number == MENDED:
        parts.append(trips_of(BROKEN).filter(is_broken))
    if number - 1 >= FIRST:
        parts.append(trips_of(number - 1).filter(is_late))
    if (corrected := number - 3 - number % 4) >= FIRST:
        parts.append(trips_of(corrected).filter(trip % 97 == 0).with_columns(minutes + number % 3 + 1))
    return pl.concat(parts)


args.logs.mkdir(parents=True, exist_ok=True)
for number in range(FIRST, args.days):
    file_of(number).write_csv(args.logs / f"{NEW_YEAR + timedelta(number)}.csv")

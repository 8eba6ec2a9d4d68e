"""Two weeks of made-up trips, one file a day from 2027-01-01: python generate.py LOGS."""

import sys
from datetime import date, timedelta
from pathlib import Path

import numpy as np
import polars as pl

TRIPS = 2000
BROKEN_DAY = date(2027, 1, 9)  # Some of its clocks report seconds.

logs = Path(sys.argv[1])
logs.mkdir(parents=True, exist_ok=True)
for number in range(14):
    day, rng = date(2027, 1, 1) + timedelta(number), np.random.default_rng(number)
    stop, km = rng.integers(0, 8 + number, TRIPS), rng.uniform(1, 30, TRIPS)  # A stop opens every day.
    minutes = 2 * km + 3 * (stop % 5) + rng.normal(0, 1, TRIPS)
    if day == BROKEN_DAY:
        minutes[::7] *= 60
    columns = {"trip": number * TRIPS + np.arange(TRIPS), "stop": [f"stop {each}" for each in stop]}
    pl.DataFrame(columns | {"km": km, "minutes": minutes}).write_csv(logs / f"{day}.csv")

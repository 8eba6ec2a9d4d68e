"""A few nights of examples/recurring. `python -m tests.faults.recurring` runs thirty, with random faults."""

from concurrent.futures import ThreadPoolExecutor

import polars as pl
import pytest

from tests.faults.recurring import EXAMPLE, Nights

pytestmark = pytest.mark.usefixtures("only_loopback")

DAYS = "2027-01-05", "2027-01-06", "2027-01-08"  # One night is missed.


def test_troubled_nights_leave_the_table_and_the_models_of_calm_ones(make_cluster, tmp_path):
    logs = tmp_path / "logs"
    calm, troubled = (Nights(make_cluster(), logs, "--window=5") for _ in range(2))
    calm.cluster.run(EXAMPLE / "generate.py", logs, "--trips=200", "--days=8")
    faults = ("wipe", "train", 0, "n0"), ("everything", "merge", 3), ("cancel", "features", 3)
    with ThreadPoolExecutor(1) as beside:
        calm_nights = beside.map(calm.run, DAYS)
        for day, fault in zip(DAYS, faults, strict=True):
            troubled.run(day, *fault)
        list(calm_nights)
    assert troubled.outcome() == calm.outcome() and set(calm.codes.values()) == {0}
    troubled.check_table()

    # The first night makes five days. Then a day is made only if it is new, or if a file has changed it.
    made = sorted(
        tuple(int(day[-2:]) for day in e["name"].split("/")[2:4]) for e in calm.cluster.json("kept")
    )
    first = [(1, 2), (2, 5), (3, 4), (4, 5), (5, 5)]
    assert made == sorted([*first, (2, 6), (5, 6), (6, 6), (6, 7), (7, 8), (8, 8)])


def test_a_trip_may_move_to_another_day_and_a_day_may_have_none(make_cluster, tmp_path):
    cluster, logs = make_cluster(), tmp_path / "logs"
    cluster.run(EXAMPLE / "generate.py", logs, "--on-time", "--trips=200", "--days=8")
    first, second = (pl.read_csv(logs / f"2027-01-0{day}.csv", try_parse_dates=True) for day in (7, 8))
    first.clear().write_csv(logs / "2027-01-06.csv")
    moved = first.sort("at").tail(1).with_columns(pl.col("at").dt.offset_by("1d"))
    pl.concat([second, moved]).write_csv(logs / "2027-01-08.csv")
    (tmp_path / "models").mkdir()
    for day in "2027-01-07", "2027-01-08":  # Their window of 28 days begins before the logs.
        cluster.run(EXAMPLE / "night.py", day, logs, tmp_path / "trips", tmp_path / "models", "--keep")
    trips = pl.read_delta(str(tmp_path / "trips"))
    assert trips.filter(trip=moved["trip"][0])["at"].equals(moved["at"])
    sizes = [each["rows"] for each in cluster.json("kept") if "v1/2027-01-07/" in each["name"]]
    assert sorted(sizes) == [len(first) - 1, len(first)]

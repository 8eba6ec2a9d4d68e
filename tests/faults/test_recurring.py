"""A few nights of examples/recurring. `python -m tests.faults.recurring` runs thirty, with random faults."""

from concurrent.futures import ThreadPoolExecutor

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
    made = sorted((int(e["name"][-13:-11]), int(e["name"][-2:])) for e in calm.cluster.json("kept"))
    first = [(1, 2), (2, 5), (3, 4), (4, 5), (5, 5)]
    assert made == sorted([*first, (2, 6), (5, 6), (6, 6), (6, 7), (7, 8), (8, 8)])

"""A few nights of examples/recurring. `python -m tests.faults.recurring` runs thirty, with random faults."""

import pytest

from tests.faults.recurring import EXAMPLE, Nights

pytestmark = pytest.mark.usefixtures("only_loopback")

DAYS = "2027-01-05", "2027-01-06", "2027-01-08"  # One night is missed.


def test_troubled_nights_leave_the_table_and_the_models_of_calm_ones(make_cluster, tmp_path):
    logs = tmp_path / "logs"
    calm, troubled = (Nights(make_cluster(), logs, "--window=5") for _ in range(2))
    calm.cluster.run(EXAMPLE / "generate.py", logs, "--trips=200", "--days=8")
    faults = ("wipe", "train", 0, "n0"), ("everything", "merge", 3), ("cancel", "features", 3)
    for day, fault in zip(DAYS, faults, strict=True):
        calm.run(day)
        troubled.run(day, *fault)
    assert troubled.outcome() == calm.outcome() and set(calm.codes.values()) == {0}
    troubled.check_table()
    print(calm.cluster.json("kept"))

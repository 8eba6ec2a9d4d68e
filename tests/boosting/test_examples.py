"""The examples end alike with and without the loss of a machine."""

import re
from pathlib import Path

import polars as pl
import pytest
from polars.testing import assert_frame_equal

pytest.importorskip("xgboost")
pytest.importorskip("lightgbm")

EXAMPLES = Path(__file__).parents[2] / "examples"


def lose_a_machine(cluster, job, name):
    """Once the run has a checkpoint. Returns what the job printed."""
    [gang] = cluster.wait_for_status(
        lambda status: [g for g in status["gangs"] if g["name"] == name and g["saved_step"]]
    )
    cluster.wipe(gang["members"][-1]["node"])
    job.wait()
    assert re.search(rf"run {name} restarts from step [1-9]", job.stderr)
    return job.stdout


@pytest.mark.parametrize("library", ["xgboost", "lightgbm"])
def test_the_boosting_example(cluster, library):
    command = EXAMPLES / "boosting/train.py", library
    last_line = lose_a_machine(cluster, cluster.start(*command), "trips").splitlines()[-1]
    assert last_line == cluster.run(*command).stdout.splitlines()[-1]
    assert float(re.search(r"rounds 300, mean error (\S+)", last_line)[1]) < 1


def test_the_whole_night_on_real_flights(cluster):
    script, struck, clean = EXAMPLES / "flights/night.py", cluster.work / "struck", cluster.work / "clean"
    output = lose_a_machine(cluster, cluster.start(script, struck), "flights-tonight")
    assert re.search(r"flights-tonight .*finished", cluster.cli("runs").stdout)
    history = cluster.cli("metrics", "flights-tonight").stdout
    assert "held-mae" in history

    cluster.run(script, clean)
    assert cluster.cli("metrics", "flights-tonight").stdout == history
    folders = sorted(path.name for path in (struck / "scores").glob("origin=*"))
    assert folders == ["origin=EWR", "origin=JFK", "origin=LGA"]
    assert_frame_equal(
        *(pl.read_parquet(each / "scores/*/*.parquet") for each in (struck, clean)), check_exact=True
    )
    flights, model, timetable = map(float, re.findall(r"\d[\d.]*", output.splitlines()[-1]))
    assert flights == 28_135 and model < timetable - 1

"""`train(params=)`, `Result.run` and `dl.runs()`."""

import enum
from pathlib import Path

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.training.run_table import checked_params
from tests.support.waiting import wait_for

NIGHT = """
    import drumline as dl

    def fit(gang):
        gang.report(loss=0.5)

    @dl.step
    def model():
        return dl.later(dl.train, fit, workers=1, name="eta", params={"lr": 0.1, "day": "0108"})

    @dl.step
    def show(model):
        print(model.run, dl.runs().select("run", "params.lr", "params.day", "metrics.loss").rows())
"""


def test_settings_are_numbers_or_text():
    level = enum.IntEnum("Level", "low").low
    given = {"a": np.float32(0.5), "b": np.True_, "c": Path("x\udcff"), "d": [1], "e": 2**70, "f": level}
    found = checked_params(given | {"g": None})
    assert repr(list(found.values())) == repr([0.5, True, "x\ufffd", "[1]", str(2**70), 1, None])
    for wrong, error in ([1], TypeError), ({1: 2}, TypeError), ({"a": "x" * 9000}, ValueError):
        with pytest.raises(error, match="params"):
            checked_params(wrong)


def test_runs_have_their_settings_and_last_metrics(connected):
    def fit(gang, loss):
        gang.track(state={"loss": loss})
        gang.report(loss=1 / loss)

    assert dl.runs().is_empty()
    first = dl.train(lambda gang: fit(gang, 2), workers=1, params={"lr": 1, "depth": 3, "run": "007"})
    dl.train(lambda gang: fit(gang, 4), workers=1, name="b", params={"lr": 0.5, "depth": "auto"})
    with pytest.raises(ZeroDivisionError):
        dl.train(lambda gang: fit(gang, 0), workers=1)
    runs = dl.runs()
    assert runs.select("state", "name", "^params.*$", "metrics.loss").rows() == [
        ("finished", None, 1.0, "3", "007", 0.5),
        ("finished", "b", 0.5, "auto", None, 0.25),
        ("failed", None, None, None, None, None),
    ]
    assert runs["run"][0] == first.run and dl.load_checkpoint(first.run).state == {"state": {"loss": 2}}
    assert runs.select((pl.col("ended_at") > pl.col("started_at")).all()).item()
    assert dl.get(dl.remote(lambda: dl.runs().height).remote()) == 3


def test_they_pass_through_steps_and_the_backup(make_cluster, tmp_path):
    cluster = make_cluster(nodes=2, slots=1, backup=tmp_path / "backup")
    row = "[('r1', 0.1, '0108', 0.5)]"
    assert f"r1 {row}" in cluster.cli("submit", cluster.write(NIGHT)).stdout
    cluster.down()
    other = make_cluster(nodes=2, slots=1, backup=tmp_path / "backup")
    [run] = wait_for(lambda: other.json("runs"), "the run from the backup")
    assert run["params"] == {"lr": 0.1, "day": "0108"}


def test_a_gang_that_waits_names_who_holds_its_slots(make_cluster):
    cluster = make_cluster(nodes=1, slots=1)
    program = "import time, drumline as dl\ndl.train(lambda gang: time.sleep(600), workers=1)"
    cluster.start(program)
    cluster.wait_for_status(lambda status: any(gang["slots_held"] for gang in status["gangs"]))
    waiting = cluster.start(program)
    wait_for(lambda: "0 are available (held: 1 by run r1 of job j1)" in waiting.stderr, "the holder's name")

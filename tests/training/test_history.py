"""A run's history, through restarts of its gang and of the cluster."""

import json

import pytest

from drumline.protocol.status_messages import GangProgress, MemberStatus
from drumline.training.driver.recorder import Speedometer
from drumline.training.messages import MemberProgress, Sender

PROGRAM = """
    import json, os, sys, time
    import numpy as np
    import drumline as dl

    mode, gate = sys.argv[1], sys.argv[-1]

    def fit(gang):
        seen = np.zeros(1)
        gang.track(seen=seen)
        for epoch in gang.epochs(3):
            for batch in epoch.batches(10):
                seen += 1
                gang.report(loss=float("nan") if gang.step == 3 else seen[0] + gang.rank)
                if gang.step == 17 and not gang.generation and mode != "resume":
                    gang.report(undone=1)
                    time.sleep(0.25)  # The next step sends a report.
                if gang.step == 19 and not gang.generation and gang.rank == 2:
                    if mode == "crash":
                        os._exit(1)
                    if mode == "raise":
                        raise ValueError("bad batch")
                    while mode == "wait" and not os.path.exists(gate):
                        time.sleep(0.05)
            if gang.rank == 1:
                gang.report(accuracy=epoch.index)

    resume = mode == "resume"
    options = {"name": "night", "checkpoint_every": 5, "resume": resume, "changed": ["gate", "mode"]}
    result = dl.train(fit, dl.range(300), workers=3, **options)
    print(json.dumps(result.metrics.to_dict(as_series=False)).replace("NaN", '"nan"'))
"""
WHOLE = {
    "step": list(range(1, 31)),
    "loss": ["nan" if step == 4 else step for step in range(1, 31)],
    "accuracy": [None if step % 10 else step / 10 - 1 for step in range(1, 31)],
}


def stored(cluster, name="night"):
    rows = cluster.json("metrics", name)
    return {column: [row[column] for row in rows] for column in rows[0]}


def test_undone_steps_are_dropped_and_the_rest_outlasts_down_and_up(cluster):
    assert json.loads(cluster.run(PROGRAM, "crash").stdout) == WHOLE
    [before] = cluster.json("runs")
    cluster.down()
    cluster.up()
    assert stored(cluster) == stored(cluster, "r1") == WHOLE
    [after] = cluster.json("runs")
    assert after | {"saved_on": None} == before | {"saved_on": None}
    assert after["started_at"] < after["ended_at"] and cluster.json("jobs")[0]["stages"]
    assert " 3/3 " in cluster.cli("runs").stdout
    assert cluster.cli("metrics", "night").stdout.splitlines()[10].split() == ["10", "10", "0.0"]
    kinds = [event["kind"] for event in cluster.json("events")]
    assert (kinds.count("node stopped"), kinds.count("node died")) == (3, 0)
    assert "no run named 'day'" in cluster.cli("metrics", "day", check=False).stderr


def test_the_rank_that_raised_is_blamed_and_a_resumed_run_has_every_step(cluster):
    cluster.run(PROGRAM, "raise", check=False)
    texts = [e["text"] for e in cluster.json("events") if e["kind"] in ("generation aborted", "run failed")]
    cause = "TaskError: rank 2 at step 19 failed: ValueError: bad batch"
    assert texts == [f"generation 0: {cause}", cause]
    assert "undone" in stored(cluster)
    cluster.kill("c0", "n0", "n1", "n2")
    cluster.up()
    assert [event["kind"] for event in cluster.json("events")].count("node died") == 3
    assert json.loads(cluster.run(PROGRAM, "resume").stdout) == stored(cluster) == WHOLE


def test_a_new_leader_has_the_whole_history(make_cluster):
    cluster = make_cluster(controllers=3)
    gate = cluster.work / "gate"
    program = cluster.start(PROGRAM, "wait", gate)
    cluster.wait_for_status(lambda status: any("undone" in gang["metrics"] for gang in status["gangs"]))
    cluster.kill(cluster.leader())
    cluster.leader()
    gate.touch()
    result = json.loads(program.wait(180, True).stdout)
    assert result == stored(cluster) and result["loss"] == WHOLE["loss"]


def test_the_first_epoch_has_a_time_left_and_ctrl_c_cancels_the_run(cluster):
    program = cluster.start("""
        import time
        import drumline as dl

        def fit(gang):
            for epoch in gang.epochs(1):
                for batch in epoch.batches(1):
                    time.sleep(0.01)

        dl.train(fit, dl.range(100_000), workers=2)
    """)
    [left_s] = cluster.wait_for_status(lambda status: [g["left_s"] for g in status["gangs"] if g["left_s"]])
    assert left_s > 400
    program.interrupt()
    program.wait(180, False)
    assert [run["state"] for run in cluster.json("runs")] == ["cancelled"]


@pytest.mark.parametrize(
    ("epoch", "batch", "rows_per_epoch", "left_s"),
    [(0, 150, 4000, 65), (1, 50, None, 25), (0, 150, None, None)],
)
def test_the_time_left_follows_the_rate(epoch, batch, rows_per_epoch, left_s):
    progress = GangProgress("r1", members=[MemberStatus(0, "n0"), MemberStatus(1, "n1")])
    meter = Speedometer(iter([0, 5]).__next__)
    for back in (50, 0):
        progress.rows = (150 - back) * 20
        report = MemberProgress(Sender("r1", 0, 0), epoch, 4, 150 - back, 0, 0, 0, 0, {}, batch - back, 10)
        meter.update(progress, report, rows_per_epoch)
    assert (progress.rows_per_s, progress.left_s) == (200, left_s)


@pytest.mark.parametrize(("limit", "left_s"), [(60, 1), (5000, 95)])
def test_the_time_left_follows_the_limit_of_the_present_epoch(limit, left_s):
    progress, meter = GangProgress("r1", members=[MemberStatus(0, "n0")]), Speedometer(iter([0, 4]).__next__)
    for batch in (10, 50):
        report = MemberProgress(
            Sender("r1", 0, 0), 1, 2, 1000 + batch, 0, 0, 0, 0, {}, batch, 10, limit=limit
        )
        meter.update(progress, report, None)
    assert progress.left_s == left_s


@pytest.mark.parametrize(
    ("max_steps", "rows_per_epoch", "left_s"), [(150, 1000, 10), (150, None, 10), (10**6, 1000, 35)]
)
def test_the_time_left_ends_at_max_steps_if_those_come_first(max_steps, rows_per_epoch, left_s):
    progress, meter = GangProgress("r1", members=[MemberStatus(0, "n0")]), Speedometer(iter([0, 4]).__next__)
    for step in (10, 50):
        report = MemberProgress(Sender("r1", 0, 0), 0, 4, step, 0, 0, 0, 0, {}, step, 10, max_steps=max_steps)
        meter.update(progress, report, rows_per_epoch)
    assert progress.left_s == left_s

"""The status says only what is known of programs that were run with `python`."""

import os
import signal
import subprocess
import sys
import time
from types import SimpleNamespace

import pytest

from drumline.cli.status import _show_gangs, _show_members, _show_steps, last_values
from drumline.control.machine.effects import TimePassed
from drumline.control.machine.schema import ProgressRecord
from drumline.control.runs.archive import Archive
from drumline.protocol.control_messages import DeleteCheckpoint
from drumline.protocol.metric_history import MetricHistory, Series
from drumline.protocol.status_messages import GangProgress, GetEvents
from tests.control.harness import Bench
from tests.support.waiting import wait_for

TRAINS = """
import os, time
import drumline as dl
print(os.getpid(), flush=True)
dl.train(lambda gang: time.sleep(600), workers=1)
"""


def start_training(cluster):
    program = cluster.start(cluster.write(TRAINS))
    cluster.wait_for_status(lambda status: any(m["pid"] for gang in status["gangs"] for m in gang["members"]))
    return int(wait_for(lambda: program.stdout.split(), "its process id")[0])


def test_an_ended_runs_figures_are_stored_with_their_own_step():
    saved = []
    archive = Archive(SimpleNamespace(now=0, save=saved.append, delete=lambda *_: None), {}, time.time)
    archive.note_progress(GangProgress("r1", step=350, metrics={"loss": 350}), has_ended=False)
    archive.note_metrics("r1", MetricHistory(0, {"loss": Series(1, [360], [360])}), has_ended=True)
    [stored] = (each.progress for each in saved if isinstance(each, ProgressRecord))
    assert (stored.step, stored.metrics) == (360, {"loss": 360})  # As its plot ends.


def test_a_paused_programs_run_is_marked_as_silent(make_cluster):
    pid = start_training(cluster := make_cluster(nodes=2, slots=1))
    os.kill(pid, signal.SIGSTOP)
    try:
        cluster.wait_for_status(lambda status: status["gangs"][0]["silent_s"])
        assert "its figures are old" in cluster.cli("status").stdout
    finally:
        os.kill(pid, signal.SIGKILL)


def test_a_program_that_exits_with_3_is_not_called_finished(make_cluster):
    cluster = make_cluster(nodes=1, slots=1)
    cluster.run(cluster.write("import sys, drumline\ndrumline.connect()\nsys.exit(3)"), check=False)
    cluster.wait_for_status(lambda status: status["jobs"][0]["state"] != "running")
    assert cluster.status()["jobs"][0]["state"] == "ended"


def test_a_program_that_ended_while_the_cluster_was_down_is_not_dated_at_up(make_cluster):
    pid = start_training(cluster := make_cluster(nodes=2, slots=1))
    cluster.down()
    os.kill(pid, signal.SIGKILL)
    ended_by = time.time()
    cluster.up()
    cluster.wait_for_status(lambda status: status["jobs"][0]["state"] != "running")
    assert (cluster.status()["jobs"][0]["ended_at"] or 0) <= ended_by
    [run] = cluster.status()["gangs"]
    assert run["started_at"] <= run["ended_at"] <= ended_by


@pytest.mark.parametrize("command", [["program.py"], ["-m", "program"], ["-c", "import program"]])
def test_a_program_that_runs_to_its_end_has_finished(make_cluster, command):
    cluster = make_cluster(nodes=1, slots=1)
    source = "import sys, drumline\ndrumline.connect()\ntry:\n    sys.exit(3)\nexcept SystemExit:\n    pass"
    folder = cluster.write(source, "program.py").parent
    subprocess.run([sys.executable, *command], cwd=folder, env=cluster.env, check=True)
    cluster.wait_for_status(lambda status: status["jobs"][0]["state"] != "running")
    assert cluster.status()["jobs"][0]["state"] == "finished"


def test_a_pause_of_the_leader_is_recorded_as_an_outage():
    (bench := Bench()).wait(10)
    bench.ticks += 180
    bench.feed(TimePassed(18))
    outages = [each for each in bench.send(GetEvents(0)).result() if each.silent_since]
    assert [(each.silent_since, each.time) for each in outages] == [(10, 28)]


@pytest.mark.parametrize(("silent_s", "when"), [(None, "now"), (28, "when last heard")])
def test_a_silent_runs_figures_are_not_called_current(capsys, silent_s, when):
    times = SimpleNamespace(rows_s=1, work_s=1, exchange_s=1, total_s=3)
    ranks = [SimpleNamespace(rank=0, node="n0", pid=1, recent=times)]
    figures = {"nodes": ranks, "members": ranks, "overall": times, "recent": times}
    gang = SimpleNamespace(name="p", silent_s=silent_s, slowest_rank=None, **figures)
    _show_steps(gang)
    _show_members(gang)
    assert capsys.readouterr().out.count(when) == 3


@pytest.mark.parametrize(
    ("value", "text"),
    [
        *((0.99996, "~1"), (123_655.5, "~1.237e+05"), (1e-7 / 3, "~3.333e-08")),
        *((0.25, "0.25"), (123_655.0, "123655"), (-3, "-3"), (1e300, "1e+300")),
        *((float("nan"), "nan"), (float("-inf"), "-inf")),
    ],
)
def test_a_rounded_figure_does_not_look_exact(value, text):
    assert last_values(SimpleNamespace(metrics={"score": value})) == f"score={text}"


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_deleted_checkpoint_does_not_look_like_none(capsys, is_deleted):
    program = (bench := Bench()).program()
    program.admit(run := program.open_run(2))
    program.commit(run, 1, final=True).result()
    if is_deleted:
        bench.send(DeleteCheckpoint(run.id)).result()
    _show_gangs(bench.status().gangs)
    assert ("deleted" in capsys.readouterr().out) == is_deleted

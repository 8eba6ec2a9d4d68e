"""Whole machines fail under a running gang."""

import contextlib
import json
import os
import re
import signal
import sqlite3
import time

import psutil
import pytest

from tests.support.waiting import wait_for
from tests.training.programs import REPOSITORY

# With an argument, rank 0 stops at step 25 until that file exists, so that a fault lands mid-run.
FUNCTIONS = f"""
    import json, os, sys, time
    from functools import partial
    sys.path.insert(0, {REPOSITORY!r})
    import drumline as dl
    from tests.training.programs import order_sensitive

    gate = sys.argv[1:]

    def hold(gang):
        if gate and gang.step == 25 and gang.rank == 0:
            print("holding", flush=True)
            while not os.path.exists(gate[0]):
                time.sleep(0.02)

    def train(call):
        fit, rows = order_sensitive(3, at_step=hold), dl.range(800, blocks=12)
        return call(fit, rows, workers=4, name="run", checkpoint_every=10)

    def report(result):
        print(json.dumps(dict(values=result.values, steps=result.steps, generations=result.generations)))
"""
PROGRAM = f"{FUNCTIONS}\n    report(train(dl.train))\n"


def result_of(program):
    return json.loads(program.wait().stdout.splitlines()[-1])


def held_gang(cluster):
    """The gang's status, once it is at step 25 with step 20 saved and its members' pids reported."""
    [gang] = cluster.wait_for_status(
        lambda status: [
            g
            for g in status["gangs"]
            if g["state"] == "running" and g["saved_step"] == 20 and all(m["pid"] for m in g["members"])
        ]
    )
    return gang


@pytest.fixture(scope="module")
def clean(shared_cluster):
    return result_of(shared_cluster.run(PROGRAM))


@pytest.mark.parametrize("fault", ["wipe", "pause"])
def test_losing_a_machine_gives_the_same_bits(cluster, clean, fault):
    program = cluster.start(PROGRAM, gate := cluster.work / "go")
    program.wait_for_output("holding")
    gang = held_gang(cluster)
    [victim, *_] = [member["node"] for member in gang["members"] if member["node"] in gang["saved_on"]]
    getattr(cluster, fault)(victim)
    gate.touch()
    result = result_of(program)
    assert (result["values"], result["steps"]) == (clean["values"], clean["steps"])
    assert result["generations"] > 1
    assert "restarts from step 20" in program.stderr


SHARING = (
    PROGRAM.replace("workers=4,", "workers=6, min_workers=3,")
    .replace("range(800", "range(24000")
    .replace(
        "def hold(gang):",
        """def hold(gang):
        if gate and gang.step > 25 and not os.path.exists("fast"):
            time.sleep(0.2)""",
    )
)


def test_a_gang_shares_slots_and_spreads_out_again_with_the_same_bits(cluster):
    clean = result_of(cluster.run(SHARING))
    program = cluster.start(SHARING, gate := cluster.work / "go")
    program.wait_for_output("holding")
    cluster.wipe(held_gang(cluster)["members"][-1]["node"])
    gate.touch()
    program.wait_for_output("runs its 6 ranks on 4 of their 6 slots")
    cluster.wait_for_status(lambda now: now["gangs"][-1]["saved_step"] >= 30)
    cluster.cli("up")
    program.wait_for_output("its ranks spread out over more slots")
    assert cluster.status()["gangs"][-1]["slots_held"] == 6
    (cluster.work / "fast").touch()
    result = result_of(program)
    assert (result["values"], result["steps"]) == (clean["values"], clean["steps"])


def test_a_silent_machine_is_blamed_however_late_its_death_is_recorded(cluster, clean):
    program = cluster.start(PROGRAM, gate := cluster.work / "go")
    program.wait_for_output("holding")
    *others, victim = held_gang(cluster)["members"]
    [records] = cluster.disk("c0").rglob("records.sqlite")
    with contextlib.closing(sqlite3.connect(records)) as slow_disk:
        slow_disk.execute("BEGIN IMMEDIATE")
        cluster.pause(victim["node"])
        survivors = [member["pid"] for member in others if member["node"] != victim["node"]]
        wait_for(lambda: not any(map(psutil.pid_exists, survivors)), "the abort")
        time.sleep(1)
    gate.touch()
    assert result_of(program) == clean | {"generations": 2}
    assert re.findall(r"restarts from .* on node (\w+) (.*)", program.stderr) == [
        (victim["node"], "was lost with its node: it fell silent")
    ]


def test_training_goes_on_while_no_controller_leads(cluster, clean):
    source = PROGRAM.replace(
        "def hold(gang):", "def hold(gang):\n        gang.step == 59 and print('last step')"
    )
    program = cluster.start(source, gate := cluster.work / "go")
    program.wait_for_output("holding")
    held_gang(cluster)
    cluster.kill("c0")
    gate.touch()
    program.wait_for_output("last step")
    cluster.up()
    assert result_of(program) == clean


@pytest.mark.parametrize("returns", [True, False])
def test_with_no_copy_in_reach_the_run_waits_and_then_fails(make_cluster, clean, returns):
    cluster = make_cluster(nodes=5, slots=2)
    patience = "from drumline.training.checkpoints import reader; " + (
        "reader.READ_TIMEOUT_S = 0" if returns else "reader.READ_TIMEOUT_S = reader.NODE_RETURN_S = 2"
    )
    program = cluster.start(
        PROGRAM.replace("gate = ", f"{patience}\n    gate = "), gate := cluster.work / "go"
    )
    program.wait_for_output("holding")
    held_gang(cluster)
    holders = wait_for(lambda: len(on := held_gang(cluster)["saved_on"]) == 3 and on, "the third copy")
    cluster.kill(*holders)
    gate.touch()
    if returns:
        cluster.wait_for_status(lambda status: "checkpoint" in (status["jobs"][0]["waiting_for"] or ""))
        cluster.up()
        assert result_of(program)["values"] == clean["values"]
    else:
        assert program.wait(check=False).returncode != 0
        assert "DataLostError: no copy of the newest saved checkpoint (step 20" in program.stderr
        assert "restarts from" not in program.stderr


def test_a_successor_driver_continues_the_run_and_repeats_no_ended_one(cluster, clean):
    steps = f"""
    def note(gang):
        with open({str(cluster.work / "calls")!r}, "a") as file:
            file.write("called\\n")
        return "kept"

    dl.step(lambda: dl.later(dl.train, note, workers=1), repeatable=True, name="first")
    dl.step(lambda: train(partial(dl.later, dl.train)), repeatable=True, name="result")

    @dl.step(repeatable=True)
    def check(first, result):
        assert first.values == ["kept"]
        report(result)
"""
    script = cluster.write(FUNCTIONS + steps)
    program = cluster.start_cli("submit", script, "--", gate := cluster.work / "go")
    program.wait_for_output("holding")
    held_gang(cluster)
    cluster.wipe(cluster.status()["jobs"][0]["node"])
    program.wait_for_output("resumes from step 20")
    gate.touch()
    assert result_of(program)["values"] == clean["values"]
    assert (cluster.work / "calls").read_text() == "called\n"


def test_with_one_node_left_the_gang_trains_on_and_its_end_waits_for_a_second(make_cluster):
    cluster = make_cluster(nodes=2, slots=2)
    program = cluster.start(PROGRAM.replace("workers=4", "workers=1"), gate := cluster.work / "go")
    program.wait_for_output("holding")
    [other] = {"n0", "n1"} - {held_gang(cluster)["members"][0]["node"]}
    cluster.wipe(other)
    gate.touch()
    cluster.wait_for_status(lambda status: "final checkpoint" in (status["jobs"][0]["waiting_for"] or ""))
    assert cluster.status()["gangs"][0]["saved_step"] == 20
    cluster.up()
    result = result_of(program)
    assert (result["steps"], result["generations"], result["values"][0][0]) == (240, 1, 2400)


def test_a_gang_that_takes_every_slot_gets_its_lost_rows(make_cluster, clean):
    cluster = make_cluster(nodes=4, slots=1)
    program = cluster.start(PROGRAM, gate := cluster.work / "go")
    program.wait_for_output("holding")
    held_gang(cluster)
    for node in ("n0", "n1", "n2", "n3"):  # One at a time, so that the checkpoint lives and no row does.
        cluster.wait_for_status(lambda status: len(status["gangs"][0]["saved_on"]) >= 3)
        cluster.wipe(node)
        cluster.wait_for_node(node, "dead")
        cluster.up()
    gate.touch()
    assert result_of(program)["values"] == clean["values"]


def test_a_stopped_member_on_a_healthy_node_is_replaced(cluster, clean):
    program = cluster.start(PROGRAM, gate := cluster.work / "go")
    program.wait_for_output("holding")
    os.kill(held_gang(cluster)["members"][2]["pid"], signal.SIGSTOP)
    gate.touch()
    assert result_of(program) == clean | {"generations": 2}
    assert "rank 2" in program.stderr


def test_a_damaged_copy_is_never_resumed_from(cluster):
    source = """
        import sys
        import numpy as np
        import drumline as dl
        import drumline.training.checkpoints.reader as reader

        reader.READ_TIMEOUT_S = 1

        def fit(gang):
            gang.track(weights=np.arange(500_000.0))

        dl.train(fit, workers=2, name="run", resume=len(sys.argv) > 1)
    """
    cluster.run(source)
    cluster.wait_for_status(lambda status: len(status["gangs"][0]["saved_on"]) == 3)
    parts = [path for path in cluster.dir.glob("nodes/**/*") if path.is_file() and path.stat().st_size >= 4e6]
    assert len(parts) == 3
    for path in parts:
        with open(path, "r+b") as file:
            file.seek(2_000_000)
            file.write(b"damage")
    program = cluster.run(source, "resume", check=False)
    assert program.returncode != 0
    assert "DataLostError: no copy of the newest saved checkpoint" in program.stderr

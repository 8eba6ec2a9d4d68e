"""Partial-gang deadlock: gangs that cannot run together, under a flood of batch tasks."""

import os
import signal
import time
from dataclasses import replace

import pytest

from tests.faults.checkers import PARTIAL_HOLD_S
from tests.faults.record import Began, Computed, Shown, Trained
from tests.faults.scenarios import moves
from tests.faults.trial import SMALL, Trial, prepare

HOLD = 50


def start_flood(trial):
    flood = trial.cluster.start(moves.program("flood"), trial.record.folder)
    trial.cluster.wait_for_status(
        lambda status: all(node["slots_used"] == node["slots"] for node in status["nodes"]), "a full cluster"
    )
    return flood


@pytest.mark.parametrize("controllers", [1, 3])
def test_two_gangs_of_64_on_80_slots_and_a_controller_that_dies_in_mid_reservation(
    make_cluster, short_job, controllers
):
    cluster = make_cluster(nodes=10, slots=8, memory="256MB", controllers=controllers)
    job = replace(short_job, workers=64, epochs=8, clean=None)
    with Trial(cluster, job, name="a", holds=[HOLD]) as a, Trial(cluster, job, name="b", holds=[HOLD]) as b:
        flood = start_flood(a)
        a.start(), b.start()
        first = a.wait_for(lambda: next((t for t in (a, b) if t.has_reached(HOLD)), None), "a gang", 240)
        # A reservation is usually over in an instant. This restart's waits for a stopped node's answer.
        pids = moves.members(first)
        moves.stop(daemon := cluster.pid(moves.node_of(first, pids[-1])))
        os.kill(pids[0], signal.SIGKILL)
        since = time.monotonic()
        shown = moves.first(first, Shown, lambda s: s.at > since and s.state == "reserving", "a reservation")
        cluster.kill(shown.leader)
        moves.wake(daemon)
        a.release(HOLD), b.release(HOLD)
        if controllers == 1:
            time.sleep(PARTIAL_HOLD_S + 2)  # Whatever the nodes hold, they must give up by themselves.
            cluster.up()
        b.finish(), a.finish()
        flood.wait()
        a.check(), b.check()

        [(ended_a, result_a), (ended_b, result_b)] = [(t.at, t) for x in (a, b) for t in x.record[Trained]]
        assert [state.digest for state in result_a.states] == [state.digest for state in result_b.states]
        began, ended = min(trial.record[Began][0].at for trial in (a, b)), max(ended_a, ended_b)
        assert any(began < task.at < ended for task in a.record[Computed]), "batch work was shut out"


def test_a_gang_on_every_slot_gets_its_rows_and_its_lost_rows_under_a_flood(
    make_cluster, small_logs, tmp_path
):
    job = prepare(small_logs, tmp_path, workers=SMALL["nodes"] * SMALL["slots"], epochs=4)
    with Trial(make_cluster(**SMALL), job, holds=[250], every=100) as trial:
        flood = start_flood(trial)
        trial.start().reach(250)
        moves.wipe(trial, moves.holders(trial, 200)[0])
        trial.cluster.up()
        trial.release(250)
        trial.finish()
        flood.wait()
        trial.check()

"""Processes that were given up for dead wake, and go on from where they were."""

import time

import pytest

from tests.faults import outside
from tests.faults.record import Called, Shown, Stepped
from tests.faults.scenarios import moves
from tests.faults.scenarios.gates import Gates
from tests.faults.trial import SMALL, Trial
from tests.support.processes import is_running

# A frozen machine's zombie wakes. A paused one's has been ended by the kernel.
STOPS = ["freeze", "pause"]


def wait_until_gone(trial, pid):
    trial.wait_for(lambda: not is_running(pid), "the zombie's end")


@pytest.mark.parametrize("stop", STOPS)
@pytest.mark.parametrize("with_its_node", [False, True])
def test_a_member_wakes_with_a_snapshot_and_frames_to_send(make_cluster, gated_job, with_its_node, stop):
    cluster = make_cluster(**SMALL | {"nodes": 5})
    with Trial(cluster, gated_job, holds=[250], every=100) as trial:
        gates, gate = Gates(trial.record.folder), "before snapshot 200"
        gates.shut(gate)
        trial.start()
        # The driver has the other ranks' parts of step 200, and lacks only the zombie's.
        [zombie] = trial.wait_for(lambda: gates.waiting(gate), gate)
        moves.holders(trial, 100, copies=3)
        node, old = moves.node_of(trial, zombie), moves.newest_generation(trial)
        getattr(cluster, stop)(node)  # With its node, which would otherwise kill it.
        moves.wait_for_restart(trial, old)

        others = [other for other in moves.holders(trial, 100, copies=3) if other != node]
        assert next(n["store_bytes"] for n in cluster.status()["nodes"] if n["id"] == others[0])
        moves.wipe(trial, others[0])
        cluster.wait_for_node(others[0], "dead")

        gates.open(gate)
        moves.wake(zombie)
        if not with_its_node:
            trial.reach(250)
        cluster.resume(node)
        wait_until_gone(trial, zombie)
        trial.release(250)
        trial.finish().check()
        assert all(state.lineage[1][1] == 100 for state in moves.result(trial).states)


@pytest.mark.parametrize("stop", STOPS)
@pytest.mark.parametrize("whole_machine", [False, True])
def test_a_submitted_driver_wakes_beside_its_successor(make_cluster, short_job, whole_machine, stop):
    cluster = make_cluster(**SMALL)
    with Trial(cluster, short_job, submitted=True, holds=[199, 350], every=100) as trial:
        trial.start().reach(199)
        moves.holders(trial, 100, copies=3)
        node = moves.node_of(trial, zombie := trial.driver_pid())
        trial.note_fault("pause", ["c0"])
        cluster.pause("c0")  # So the zombie has a checkpoint in hand that nobody has committed.
        trial.release(199)
        trial.wait_for(lambda: moves.disks_with(trial, 200), "a copy of step 200")
        getattr(cluster, stop)(node)
        cluster.resume("c0")
        moves.first(trial, Called, lambda called: called.pid != zombie, "a successor")
        moves.holders(trial, 300)
        successor = moves.newest_generation(trial)

        cluster.resume(node) if whole_machine else moves.wake(zombie)
        wait_until_gone(trial, zombie)
        cluster.resume(node)
        trial.release(350)
        trial.finish().check()
        assert moves.newest_generation(trial) == successor


ONCE_AFTER_A_PAUSE = """
import os, pathlib, sys, time
import drumline as dl

top = pathlib.Path(sys.argv[1])

@dl.step(repeatable=True)
def call():
    dl.once(f"connected {os.getpid()}", int)
    (top / f"began {os.getpid()}").touch()
    while not (top / "go").exists():
        time.sleep(0.001)
    dl.once("key", (top / f"called {os.getpid()}").touch)
    (top / f"returned {os.getpid()}").touch()
    while not (top / "end").exists():
        time.sleep(0.05)
"""


@pytest.mark.parametrize("stop", STOPS)
def test_a_replaced_driver_wakes_and_does_not_call_what_its_successor_recorded(make_cluster, tmp_path, stop):
    def pids(word):
        return [int(path.name.split()[1]) for path in tmp_path.glob(f"{word} *")]

    cluster = make_cluster(**SMALL)
    submit = cluster.start_cli("submit", cluster.write(ONCE_AFTER_A_PAUSE), "--", tmp_path)
    cluster.wait_for_status(lambda _: pids("began"), "the first attempt")
    [zombie] = pids("began")
    nodes = [node["id"] for node in cluster.status()["nodes"]]
    [node] = [node for node in nodes if zombie in outside.descendants(cluster.pid(node))]
    getattr(cluster, stop)(node)
    cluster.wait_for_status(lambda _: len(pids("began")) == 2, "a successor")
    (tmp_path / "go").touch()
    cluster.wait_for_status(lambda _: pids("returned"), "the successor's record")

    moves.wake(zombie)  # Without its node, which would kill it.
    cluster.wait_for_status(lambda _: not is_running(zombie), "the zombie's end")
    cluster.resume(node)
    (tmp_path / "end").touch()
    submit.wait(60)
    assert zombie not in pids("called") and pids("called") == pids("returned")


def test_a_paused_program_wakes_and_has_lost_nothing(make_cluster, short_job):
    with Trial(make_cluster(**SMALL), short_job, holds=[250], every=100) as trial:
        trial.start().reach(250)
        moves.stop(driver := trial.driver_pid())
        trial.release(250)
        time.sleep(15)
        moves.wake(driver)
        trial.finish().check()
        assert moves.result(trial).generations == 1


def test_a_paused_leader_wakes_with_a_commit_of_an_aborted_generation(make_cluster, short_job):
    cluster = make_cluster(**SMALL | {"controllers": 3})
    with Trial(cluster, short_job, holds=[199, 250, 450], every=100) as trial:
        trial.start().reach(199)
        moves.holders(trial, 100, copies=3)
        cluster.pause(old := cluster.leader())
        trial.note_fault("pause", [old])
        trial.release(199)
        moves.first(trial, Stepped, lambda stepped: stepped.step == 249, "step 249")
        moves.wipe(trial, moves.node_of(trial, moves.members(trial)[0]))
        trial.release(250)
        moves.holders(trial, 400)
        generation = moves.newest_generation(trial)

        cluster.resume(old)
        cluster.wait_for_status(lambda status: len(status["controllers"]) == 3, "its return")
        woken_at = time.monotonic()
        moves.first(trial, Shown, lambda shown: shown.asked_at > woken_at + 3, "more answers")
        trial.release(450)
        trial.finish().check()
        assert moves.newest_generation(trial) == generation

"""A fault at each point of a checkpoint's commit.

The commit is walked forward by stopping whoever must act next, so the system needs no hooks.
"""

import contextlib
import os
import signal
import time

import pytest

from tests.faults.record import Shown, Stepped
from tests.faults.scenarios import moves
from tests.faults.trial import SMALL, Trial

EVERY = 60
POINTS = ("snapshot taken", "on one disk", "on two disks", "recorded", "noted")
STEPS = {point: (2 * index + 3) * EVERY for index, point in enumerate(POINTS)}


class Walk:
    """One commit, of which every party but the members can be stopped."""

    def __init__(self, trial, step):
        trial.reach(step - 1)
        self.trial, self.step = trial, step
        self.holders = moves.holders(trial, step - EVERY, copies=3)[:2]
        self.members, self.generation = moves.members(trial), moves.newest_generation(trial)
        self._pids = {id: trial.cluster.pid(id) for id in ["c0", *trial.disks]}
        self._pids["driver"] = trial.driver_pid()
        self._stopped = set()

    def go_to(self, point):
        next(reached for reached in self._points() if reached == point)

    def stop_only(self, *names):
        for name in names:
            moves.stop(self._pids[name])
        for name in self._stopped.difference(names):
            with contextlib.suppress(ProcessLookupError):
                moves.wake(self._pids[name])
        self._stopped = set(names)

    def _points(self):
        trial = self.trial
        trial.note_fault("pause", ["c0"])
        self.stop_only("c0", "driver")
        trial.release(self.step - 1)
        trial.wait_for(lambda: len(self._ranks_past_snapshot()) == len(self.members), "every snapshot")
        yield "snapshot taken"
        self.stop_only("c0", self.holders[1])
        trial.wait_for(self._copies, "one copy")
        yield "on one disk"
        self.stop_only("c0")
        trial.wait_for(lambda: len(self._copies()) >= 2, "two copies")
        time.sleep(0.3)  # For the driver to hear of them, and ask for the commit.
        self.holders = list(self._copies())
        yield "on two disks"
        self.stop_only(*self.holders)
        trial.wait_for(self._is_recorded_or_given_up, "the record")
        yield "recorded"
        self.stop_only("driver")
        trial.wait_for(lambda: sum(self._copies().values()) >= 2 or self._is_given_up(), "two notes")
        yield "noted"

    def _ranks_past_snapshot(self):
        """A held rank looks slow, so it may have a second copy, which records the step too."""
        where, stepped = (self.generation, self.step), self.trial.record.refresh()[Stepped]
        return {each.rank for each in stepped if (each.generation, each.step) == where}

    def _copies(self):
        return moves.disks_with(self.trial, self.step)

    def _is_recorded_or_given_up(self):
        shown = self.trial.record.refresh()[Shown][-1]
        return self.step in (shown.saving_step, shown.saved_step) or self._is_given_up()

    def _is_given_up(self):
        """On a slow host, the stopped holders may be declared dead first."""
        return self.trial.record.refresh()[Shown][-1].state != "running"


def wipe_a_holder(trial, walk):
    moves.wipe(trial, walk.holders[0])
    walk.stop_only()
    trial.cluster.up()


def pause_a_holder(trial, walk):
    walk.stop_only(node := walk.holders[0])
    trial.cluster.pause(node)
    trial.cluster.wait_for_node(node, "dead")
    trial.cluster.resume(node)


def kill_a_member(trial, walk):
    with contextlib.suppress(ProcessLookupError):  # Its node has killed it if the commit was given up.
        os.kill(walk.members[0], signal.SIGKILL)
    walk.stop_only()


def kill_the_driver(trial, walk):
    trial.program.kill()
    walk.stop_only()
    trial.resume()


def kill_the_controller(trial, walk):
    trial.cluster.kill("c0")
    walk.stop_only()
    trial.cluster.up()


def kill_everything(trial, walk):
    trial.program.kill()
    trial.cluster.kill("c0", *trial.disks)
    trial.cluster.up()
    trial.resume()


FAULTS = wipe_a_holder, pause_a_holder, kill_a_member, kill_the_driver, kill_the_controller, kill_everything


@pytest.mark.parametrize("fault", FAULTS)
def test_a_fault_at_each_point_of_a_commit(make_cluster, short_job, fault):
    # The second hold keeps the job from a later checkpoint, which would hide what became of this one.
    holds = [step + offset for step in STEPS.values() for offset in (-1, 10)]
    with Trial(make_cluster(**SMALL), short_job, holds=holds, every=EVERY) as trial:
        trial.start()
        for point, step in STEPS.items():
            walk = Walk(trial, step)
            walk.go_to(point)
            spared = fault is kill_the_controller or (
                fault in (wipe_a_holder, pause_a_holder)
                and walk.holders[0] not in [moves.node_of(trial, pid) for pid in walk.members]
            )
            fault(trial, walk)
            if not spared:
                began = moves.wait_for_restart(trial, walk.generation)
                print(f"A fault with step {step} {point} led back to step {began.state.step}.")
            trial.release(step + 10)
        trial.finish().check()


def test_both_holders_are_lost_for_good_before_the_confirmation(make_cluster, short_job):
    step = STEPS["recorded"]
    with Trial(make_cluster(**SMALL), short_job, holds=[step - 1, step + 10], every=EVERY) as trial:
        trial.start()
        walk = Walk(trial, step)
        walk.go_to("recorded")
        for holder in walk.holders:
            moves.wipe(trial, holder)
        walk.stop_only()
        trial.cluster.up()
        assert moves.wait_for_restart(trial, walk.generation).state.step == step - EVERY
        trial.release(step + 10)
        trial.finish().check()

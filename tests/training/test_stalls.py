"""A rank that hangs is named, and its generation restarts after `step_timeout`."""

import re
import time

import numpy as np
import pytest

import drumline as dl
from drumline.training.driver.stalls import StallDetector


def stepping(step_s, seconds=120, timeout_s=1800):
    detector = StallDetector(["n0", "n1", "n2"], timeout_s)
    for second in range(seconds):
        for rank in range(3):
            detector.on_heartbeat(rank, "step", "fit.py:3", has_advanced=False)
            if second % max(step_s, 1) == 0:
                detector.on_step(rank, round(second / step_s))
        assert detector.tick() is None or second < step_s
    return detector


def stalls(detector, activities, seconds, has_advanced=False):
    found = []
    for _ in range(seconds):
        for rank, activity in enumerate(activities):
            if activity:
                detector.on_heartbeat(rank, activity, "fit.py:7", has_advanced)
        found.append(detector.tick())
    return found


@pytest.mark.parametrize("step_s", [0.01, 1, 10])
@pytest.mark.parametrize("activity", ["step", "outside steps", None])
def test_the_rank_that_others_wait_for_is_named_within_a_minute(step_s, activity):
    found = stalls(stepping(step_s), ["peers", activity, "peers"], 1810)
    assert found[0] is None
    assert re.findall(r"rank \d on node \w+", found[59].description) == ["rank 1 on node n1"]
    assert ("at fit.py:7" in found[59].description) == (activity is not None)
    assert not found[1785].is_overdue and found[-1].is_overdue


def test_steps_that_usually_take_minutes_are_no_stall():
    stepping(100, seconds=1000)


def test_a_step_that_hangs_on_every_rank_is_a_stall():
    assert stalls(stepping(1), ["step"] * 3, 1810)[-1].is_overdue


@pytest.mark.parametrize("activities", [["outside steps"] * 3, ["peers", "drumline", "peers"]])
def test_long_work_outside_the_loop_and_waits_for_rows_are_no_stall(activities):
    assert not any(stalls(stepping(1), activities, 4000))


def test_one_rank_that_reads_validation_rows_for_long_is_no_stall():
    assert not any(stalls(stepping(1), ["step", "peers", "peers"], 4000, has_advanced=True))


def test_without_a_timeout_a_stall_is_only_reported():
    assert not stalls(stepping(1, timeout_s=None), ["peers", "step", "peers"], 4000)[-1].is_overdue


def test_a_hung_rank_is_named_and_its_generation_restarts(connected, capfd):
    def fit(gang):
        total = np.zeros(1)
        gang.track(total=total)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                time.sleep(10**6 if (gang.generation, gang.step, gang.rank) == (0, 5, 2) else 0)
                total += gang.all_reduce(np.array([float(batch["id"].sum())]))
        return total[0]

    result = dl.train(fit, dl.range(300), workers=3, step_timeout=8)
    assert (result.values, result.generations) == ([sum(range(300))] * 3, 2)
    said = capfd.readouterr().err
    assert re.search(r"step_timeout passed waiting for rank 2 on node n\d at test_stalls.py:\d+, with", said)


def test_ranks_that_all_wait_for_each_other_are_stalled_and_time_out():
    found = stalls(stepping(1, timeout_s=100), ["peers"] * 3, 110)
    assert found[0] is None and "all ranks" in found[59].description
    assert not found[59].is_overdue and found[-1].is_overdue


def test_a_wait_for_a_task_is_named_but_never_times_out():
    detector = stepping(1, timeout_s=20)
    for _ in range(100):
        for rank in range(3):
            detector.on_heartbeat(rank, "peers" if rank else "step", "fit.py:9", False, awaits_call=not rank)
        stall = detector.tick()
        assert not (stall and stall.is_overdue)
    assert "rank 0 on node n0 at fit.py:9 (waiting for a task or an actor)" in stall.description


def test_a_rank_may_wait_for_a_task_for_longer_than_step_timeout(connected):
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                if gang.rank == 1:
                    dl.get(dl.remote(time.sleep).remote(12))

    assert dl.train(fit, dl.range(20), workers=2, step_timeout=4, max_restarts=0).generations == 1


@pytest.mark.xfail(strict=True, raises=dl.TaskError, reason="a hung task looks like a long one")
def test_step_timeout_ends_a_wait_for_a_task_that_never_will(connected):
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                dl.get(dl.remote(time.sleep).remote(10**6), timeout=15)

    with pytest.raises(dl.GangFailedError):
        dl.train(fit, dl.range(10), workers=1, step_timeout=8, max_restarts=0)

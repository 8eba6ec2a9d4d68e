"""Which teams are suspected of holding the gang back."""

import os
import subprocess
import sys

import pytest

from drumline.system.linux import CoreWaits
from drumline.training.driver.replicas.choosing import Times, Watch
from tests.support.waiting import wait_for

STEP_S = 0.06


def suspects(teams, hub):
    """Each team is its `Times` for one step. Returns whether each suspect is a mild one."""
    watch = Watch()
    for steps in range(0, 400, 4):
        watch.add(steps * STEP_S, {id: Times(*(steps * x for x in each)) for id, each in enumerate(teams)})
    return {id: each.is_mild for id, each in watch.suspects(hub).items()}


def team(turn_s, held_s=0.0):
    return Times(1, turn_s - 0.002, 1, turn_s, held_s)


def test_a_slower_team_stays_if_the_gang_seldom_waits_for_it():
    assert suspects([*[team(0.03)] * 100, team(0.047, 0.001), team(0.049, 0.002)], hub=0) == {}


def test_a_team_that_is_often_last_costs_what_it_alone_was_awaited():
    assert suspects([*[team(0.03)] * 100, team(0.049, 0.008)], hub=0) == {100: True}


def test_only_the_far_team_is_suspected_though_all_compute_alike():
    near, far = Times(1, 0.005, 1, 0.006), Times(1, 0.005, 1, 0.058, 0.052)
    assert suspects([near, far, near], hub=0) == {1: False}


def test_two_teams_that_set_the_pace_do_not_hide_each_other():
    assert suspects([*[team(0.02)] * 3, team(0.058), team(0.058)], hub=0) == {3: False, 4: False}


@pytest.mark.parametrize(("others_s", "expected"), [(0.005, {2: False}), (0.04, {})], ids=["alone", "all"])
def test_on_one_host_a_team_without_cores_is_slow_unless_all_lack_them(others_s, expected):
    teams = [Times(1, 0.005, queued_s=each) for each in (others_s, others_s, 0.055)]
    assert suspects(teams, hub=None) == expected


@pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="this kernel does not count the waits")
def test_the_wait_for_a_shared_core_is_counted():
    waits, allowed, waited_s = CoreWaits(), os.sched_getaffinity(0), 0
    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as busy:
        try:
            for pid in 0, busy.pid:
                os.sched_setaffinity(pid, {min(allowed)})
            for _ in range(1000):
                sum(range(10_000))
                waited_s += waits.take_s()
        finally:
            os.sched_setaffinity(0, allowed)
            busy.kill()
    assert waited_s > 0


def test_members_waits_for_a_core_reach_the_driver_which_names_their_node(make_cluster):
    """The kernel's count is made up, since on a busy host every node would lack cores."""
    c = make_cluster(nodes=4, slots=1)
    c.start("""
        import os, time, numpy as np, drumline as dl
        def fit(gang):
            from drumline.system.linux import CoreWaits
            CoreWaits.take_s = lambda _: 100.0 * os.path.exists(dl.runtime.context.current_worker().node.id)
            for epoch in gang.epochs(1000):
                for batch in epoch.batches(1):
                    time.sleep(0.005)
                    gang.all_reduce(np.ones(1))
        dl.train(fit, dl.range(400_000), workers=3)
    """)
    [gang] = c.wait_for_status(lambda now: [each for each in now["gangs"] if each["saved_step"]])
    (c.work / (node := gang["members"][0]["node"])).touch()
    wait_for(lambda: any(f"node {node} is slow" in each["text"] for each in c.json("events")), "a verdict")

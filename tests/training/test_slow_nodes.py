"""Which nodes a gang would leave, and for which."""

import os
import subprocess
import sys

import pytest

from drumline.protocol.move_messages import Offer
from drumline.system.linux import CoreWaits
from drumline.training.driver.replicas import messages as m
from drumline.training.driver.replicas.state import ReplicasState
from drumline.training.driver.replicas.timing import Times
from drumline.training.driver.shape.forecast import Limits, Seat, movable_size
from drumline.training.driver.shape.policy import Outlook, Policy, Replace, Teams
from tests.support.waiting import wait_for

STEP_S = 0.06


def first_move(teams, has_hub=True, policy=None, spares=(1,) * 4, step_s=STEP_S, **outlook):
    """Each team is its `Times` for one step, and each spare its sample. None if it stays for 3 minutes."""
    policy, seats = policy or Policy(Limits()), [Seat(f"n{team}", 1) for team in range(len(teams))]
    samples = {seat.node: 1 for seat in seats} | {f"spare{n}": each for n, each in enumerate(spares)}
    offers = {node: Offer(node, node if has_hub else "host", 1, each) for node, each in samples.items()}
    for second in range(180):
        steps = round(second / step_s)
        times = {team: Times(*(steps * x for x in each)) for team, each in enumerate(teams)}
        now = Outlook(second, steps, steps * step_s, offers, **outlook)
        for order in policy.look(now, seats, Teams(times, list(times), have_hub=has_hub)):
            assert isinstance(order, Replace)
            return order
    return None


def team(turn_s):
    return Times(1, turn_s - 0.002, 1, turn_s)


def test_a_slower_team_stays_if_the_gang_seldom_waits_for_it():
    assert not first_move([*[team(0.03)] * 100, team(0.047)], left_s=40_000)


def test_the_worst_team_goes_first_to_the_node_with_the_best_samples():
    move = first_move([*[team(0.03)] * 8, team(0.05), team(0.055)], spares=(1.4, 0.9, 1))
    assert (move.team, move.node) == (9, "spare1")


def test_a_gang_on_one_host_leaves_a_node_that_is_half_slower():
    assert first_move([Times(1, 0.036), Times(1, 0.054), Times(1, 0.036)], has_hub=False).team == 1


def test_only_the_far_team_moves_though_all_compute_alike():
    near, far = Times(1, 0.005, 1, 0.006), Times(1, 0.005, 1, 0.058)
    assert first_move([near, far, near]).team == 1


def test_two_teams_that_set_the_pace_do_not_hide_each_other():
    assert not first_move([*[team(0.02)] * 3, team(0.058), team(0.058)]).is_mild


def test_a_slow_node_is_named_though_there_is_no_other():
    move = first_move([team(0.02), team(0.058)], spares=())
    assert move.node is None and "node n1 is slow" in move.cause


def test_the_loser_of_a_race_is_tried_again_only_if_no_other_is_left():
    policy, teams = Policy(Limits()), [team(0.02), team(0.058)]
    for node in "spare0", "spare1", "spare0":
        assert first_move(teams, policy=policy, spares=(1, 1)).node == node
        policy.on_race_lost(1, node, 1.1)
        policy.begin(1, 1)


@pytest.mark.parametrize(
    ("left_s", "epoch_s", "moves"), [(4000, 0, True), (4000, 4000, False), (4000, 400, True), (2, 0, False)]
)
def test_a_move_must_repay_its_cost_and_the_rows_that_it_fetches(left_s, epoch_s, moves):
    teams = [team(0.05), team(0.05), team(0.059)]
    assert bool(first_move(teams, left_s=left_s, epoch_s=epoch_s)) == moves


@pytest.mark.parametrize(("others_s", "moved"), [(0.005, 2), (0.04, None)], ids=["alone", "all"])
def test_on_one_host_a_team_without_cores_is_slow_unless_all_lack_them(others_s, moved):
    move = first_move([Times(1, 0.005, queued_s=each) for each in (others_s, others_s, 0.055)], False)
    assert (move and move.team) == moved


@pytest.mark.parametrize(("rooms", "size"), [([], 8), ([8] * 4, 8), ([8, *[4] * 200], 4), ([2] * 200, 8)])
def test_teams_are_halved_if_only_halves_could_move(rooms, size):
    assert movable_size(8, 256, rooms) == size


def test_a_gang_is_calm_again_a_while_after_its_last_trouble():
    state = ReplicasState([((0,), "n0"), ((1,), "n1")], None, False, obstacle="it cannot be copied")

    def is_calm_after(seconds):
        for _ in range(round(seconds / m.TICK_S)):
            state.handle(m.Stepped(0, 1, 0.1, 0))
            state.handle(m.Ticked())
        return state.is_calm

    state.handle(m.Leave("n0", "it is draining"))
    assert not is_calm_after(60)
    state.handle(m.Stay("n0"))
    assert not is_calm_after(5) and is_calm_after(15)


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

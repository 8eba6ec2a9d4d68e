"""The policy for a gang's shape, on the model of uneven machines."""

import random
from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from drumline.protocol.move_messages import Offer
from drumline.training.driver.replicas.timing import Times
from drumline.training.driver.shape.forecast import Limits, Seat
from drumline.training.driver.shape.policy import Outlook, Policy, Replace, Teams
from tests.simulation.shapes import SETTINGS, Night

STILL = {"drift": 0, "uneven": 0}


def night(name, seed=0, **changes):
    return Night(replace(SETTINGS[name], **changes), seed)


@pytest.mark.parametrize("name", ["calm", "uneven", "scattered", "light steps", "dear helpers"])
def test_it_comes_near_the_best_fixed_shape_within_five_minutes(name):
    gang = night(name, drift=0, **{"first_nodes": 8} if name == "calm" else {})
    assert gang.present_s() > 1.1 * gang.best_fixed_s() or name == "dear helpers"
    assert gang.run_until(300).settle().present_s() < 1.15 * gang.best_fixed_s()


@pytest.mark.parametrize("seed", range(3))
def test_on_one_host_it_is_near_the_best_a_minute_after_each_fivefold_change(seed):
    gang = night("one host", seed, drift=0)
    for slow in [0, 1], [2, 3, 4], [0, 1, 3, 5], [4, 5]:
        gang.slowness = np.array([5.0 if node in slow else 1 for node in range(6)])
        start_s = gang.run_until(gang.now_s + 60).now_s
        usual_s = np.median(gang.run_until(start_s + 15).steps_s[start_s:])  # A later try may fall in them.
        assert usual_s < 1.15 * gang.best_fixed_s(), slow


def test_on_one_host_it_is_nearly_always_near_the_best_a_minute_after_a_fivefold_change():
    ratios = []
    for gang in (night("one host", seed, drift=0) for seed in range(8)):
        for slow in [0, 1], [2, 3, 4], [0, 1, 3, 5], [4, 5]:
            gang.slowness = np.array([5.0 if node in slow else 1 for node in range(6)])
            start_s = gang.run_until(gang.now_s + 60).now_s
            usual_s = np.median(
                gang.run_until(start_s + 15).steps_s[start_s:]
            )  # A later try may fall in them.
            ratios.append(usual_s / gang.best_fixed_s())
    assert np.quantile(ratios, 0.9) < 1.15 and max(ratios) < 2


def test_tries_become_rare_and_cost_under_a_fiftieth_of_the_run():
    gang = night("calm", nodes=8, workers=8, first_nodes=2, run_s=7200, restart_s=3, **STILL).run_until(7200)
    assert gang.mean_step_s() < 1.02 * gang.present_s()
    restarts = Counter(at_s // 1800 for at_s, _ in gang.restarts)
    assert restarts[0] and restarts[2] + restarts[3] <= 4


@pytest.mark.parametrize("seed", range(36, 50))
def test_no_figures_make_it_raise_or_wish_for_another_count_of_ranks(seed):
    """An error in the policy would end the run. Offers come and go, and times are zero or wild."""
    draw, nodes = random.Random(seed), [f"n{each}" for each in range(6)]
    policy, hosts = Policy(Limits(1, draw.choice([0, 4]), draw.choice([0, 2]))), draw.choice([1, 6])
    policy.is_checked, seats, offers, wild = True, [], {}, [0, 1e-7, 0.001, 0.01, 0.01, 0.1, 30]
    for now_s in range(600):
        if not seats or (policy.restart_for and draw.random() < 0.5) or draw.random() < 0.005:
            assert sum(ranks for _, ranks, _ in policy.wish) in (0, 6)
            shape = Counter(draw.choices(nodes[: draw.randint(1, 6)], k=6)).items()
            seats = [Seat(*each[:2]) for each in (policy.wish if draw.random() < 0.8 else ()) or shape]
            policy.begin(draw.choice([1, 1, 2]), 4)
            times, steps, seconds = dict.fromkeys(range(len(seats)), Times()), 0, 0
        if not now_s % 40 or not steps:
            paces = [(draw.choice(wild), draw.choice(wild)) for _ in nodes]
            step_s, some = draw.choice(wild[1:-1]), draw.sample(range(6), draw.randint(0, 6))
            offers = {nodes[n]: Offer(nodes[n], str(n % hosts), draw.choice([1, 2, 8])) for n in some}
        more = draw.choice([0, 1, 1, 1, 1]) * round(1 / step_s)
        steps, seconds = steps + more, seconds + 1
        times = {
            t: e.plus(Times(more, more * paces[t][0], more, more * paces[t][1])) for t, e in times.items()
        }
        outlook = Outlook(now_s, steps, seconds, offers, draw.choice([None, 0, 1e5, 1e5]), 0, 1, 4)
        teams = Teams(times, list(times), (), draw.random() > 0.01, hosts > 1)
        for order in policy.look(outlook, list(seats), teams):
            if isinstance(order, Replace) and order.node and draw.random() < 0.5:
                policy.on_race_lost(order.team, order.node, draw.choice(wild))
            elif isinstance(order, Replace) and order.node:
                seats[order.team], times = (
                    seats[order.team]._replace(node=order.node),
                    times | {order.team: Times()},
                )


def being_checked(seed, check_s):
    """No other node has room for all the ranks of n0, which has become slow."""
    gang = night("one host", seed, nodes=3, first_nodes=3, most=1, check_s=check_s, **STILL).run_until(5)
    gang.slowness[0] = 8
    while not gang.checked_at_s and gang.now_s < 30:
        gang.second()
    assert gang.checked_at_s and not gang.restarts
    return gang


@pytest.mark.parametrize("check_s", [2, 4, 21])
@pytest.mark.parametrize("seed", range(3))
def test_it_leaves_a_gravely_slow_node_as_soon_as_the_check_has_passed(seed, check_s):
    gang = being_checked(seed, check_s)
    gang.run_until(gang.checked_at_s + 1)
    assert len(gang.restarts) == 1 and "n0" not in gang.shape


@pytest.mark.parametrize("seed", range(3))
def test_it_stays_if_the_node_recovers_during_the_check(seed):
    gang = being_checked(seed, 4)
    gang.slowness[0] = 1
    assert not gang.run_until(120).restarts and gang.policy.is_checked


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("other", [1, 2])
def test_it_does_not_move_to_a_node_that_has_become_slow_during_the_check(seed, other):
    gang = being_checked(seed, 4)
    gang.slowness[other] = 8
    gang.run_until(gang.checked_at_s + 2)
    assert not gang.restarts


def test_it_stays_if_the_check_never_passes():
    assert not being_checked(0, 1000).run_until(60).restarts


def test_a_short_run_cannot_afford_a_restart():
    assert not night("light steps", run_s=600).run_until(590).restarts


def test_it_stops_moving_ranks_whose_own_code_is_slow():
    gang = night("calm", nodes=8, workers=4, first_nodes=4, most=1, own_code=3, **STILL).run_until(1800)
    restarts, spent_s = len(gang.restarts), gang.policy.spent_s
    gang.run_until(3600)
    assert len(gang.restarts) - restarts <= 2 and gang.policy.spent_s - spent_s < 0.02 * 1800


def test_it_races_at_most_eight_times_for_ranks_whose_own_code_is_slow():
    gang = night("calm", nodes=8, workers=4, first_nodes=4, most=1, own_code=3, **STILL).run_until(1800)
    races = gang.races
    assert gang.run_until(3600).races - races <= 8


@pytest.mark.xfail(strict=True, reason="a try is under way then, at 1.28 times the best")
def test_on_uneven_machines_it_is_near_the_best_at_five_minutes_exactly():
    gang = night("uneven", drift=0)
    assert gang.present_s() > 1.1 * gang.best_fixed_s()
    assert gang.run_until(300).present_s() < 1.15 * gang.best_fixed_s()


def test_a_slower_machine_gets_fewer_ranks_and_no_hub():
    gang = night("calm", nodes=4, workers=12, first_nodes=4, work_s=0.1, serial=0, **STILL)
    gang.slowness[0] = 3
    gang.run_until(300)
    assert gang.shape["n0"] < 3 and gang.seats[0].node != "n0"

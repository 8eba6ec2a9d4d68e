"""Which nodes a gang passes over when it places a new copy."""

import asyncio
from unittest.mock import Mock

import pytest

from drumline.protocol.move_messages import TOO_FEW_SLOTS
from drumline.training.driver.replicas import messages as m
from drumline.training.driver.replicas.choosing import Times, Watch, restart_would_pay
from drumline.training.driver.replicas.state import ReplicasState
from drumline.training.driver.spreading import Spreading


@pytest.mark.parametrize(("takes_s", "shunned"), [(0.007, ["spare"]), (0.05, [])])
def test_the_loser_of_a_race_is_tried_only_for_a_far_slower_team(takes_s, shunned):
    state = ReplicasState([((0,), "n0"), ((1,), "n1")], None, False)
    healthy, slow = state.teams
    state._add(healthy)
    healthy.second.node = "spare"
    state._lose_race(healthy, healthy.second, 0.005, 0.006)
    state._add(slow, takes_s)
    assert [each.shunned for each in state._out if isinstance(each, m.Place)] == [[], shunned]


@pytest.mark.parametrize(
    ("next_slowest_s", "left_s", "cost_s", "pays"),
    [(0.14, 2400, 25, True), (0.19, 2400, 25, False), (0.14, 150, 25, False), (0.14, 150, 2, True)],
)
def test_a_restart_gains_only_up_to_the_next_slowest_and_must_repay_its_cost(
    next_slowest_s, left_s, cost_s, pays
):
    watch, works_s = Watch(), [0.14] * 6 + [next_slowest_s, 0.2]
    for calls in range(60):
        totals = {id: Times(calls, calls * s, calls, calls * (s + 0.01)) for id, s in enumerate(works_s)}
        watch.add(calls * 0.23, totals)
    assert restart_would_pay(watch.suspects(0)[7], left_s, cost_s) == pays


def test_a_restart_and_the_copies_after_it_keep_off_the_nodes_that_were_found_slow():
    state = ReplicasState([((0,), "n0"), ((1,), "slow")], None, False)
    team = state.teams[1]
    team.is_worth_restart, team.takes_s = True, 0.2
    state._add(team)
    team.second.node = "loser"
    state._lose_race(team, team.second, 0.2, 0.22)
    for _ in range(2):
        state._add(team)
        instructions = state.handle(m.Refused(team.second.id, TOO_FEW_SLOTS))
    [order] = [each for each in instructions if isinstance(each, m.SpreadOut)]

    async def would_gain(run, generation, slowness):
        asked.append(set(slowness))
        return len(asked) == 1

    asked, spreading = [], Spreading(Mock(health=Mock(shunned={"slow"})))
    spreading._would_gain = would_gain
    asyncio.run(spreading.leave("r1", 0, order, Mock()))
    assert asked[0] == set(spreading.avoided_after(0)) == {"slow", "loser"}
    assert not spreading.avoided_after(1)

    state = ReplicasState([((0,), "n0"), ((1,), "n2")], None, False)
    for slow in spreading.slow_nodes():
        state.pass_over(*slow)
    state._add(state.teams[1], 0.18)
    assert set(state._out[-1].shunned) == {"slow", "loser"}


def test_a_gang_is_calm_again_a_while_after_its_last_trouble():
    state = ReplicasState([((0,), "n0"), ((1,), "n1")], None, False, obstacle="it cannot be copied")

    def is_calm_after(seconds):
        for _ in range(round(seconds / m.TICK_S)):
            state.handle(m.Stepped(0, 1, 0.1, 0))
            state.handle(m.Ticked(None, False, False, None))
        return state.is_calm

    state.handle(m.Leave("n0", "it is draining"))
    assert not is_calm_after(60)
    state.handle(m.Stay("n0"))
    assert not is_calm_after(5) and is_calm_after(15)

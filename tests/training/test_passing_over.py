"""Which nodes a gang passes over when it places a new copy."""

import pytest

from drumline.training.driver.copies import messages as m
from drumline.training.driver.copies.state import CopiesState


@pytest.mark.parametrize(("takes_s", "shunned"), [(0.007, ["spare"]), (0.05, [])])
def test_the_loser_of_a_race_is_tried_only_for_a_far_slower_team(takes_s, shunned):
    state = CopiesState([((0,), "n0"), ((1,), "n1")], None, False)
    healthy, slow = state.teams
    state._add(healthy)
    healthy.second.node = "spare"
    state._lose_race(healthy, healthy.second, 0.005, 0.006)
    state._add(slow, takes_s)
    assert [each.shunned for each in state._out if isinstance(each, m.Place)] == [[], shunned]


def test_a_gang_is_calm_again_a_while_after_its_last_trouble():
    state = CopiesState([((0,), "n0"), ((1,), "n1")], None, False, obstacle="it cannot be copied")

    def is_calm_after(seconds):
        for _ in range(round(seconds / m.TICK_S)):
            state.handle(m.Stepped(0, 1, 0.1, 0))
            state.handle(m.Ticked(None, False, False, None))
        return state.is_calm

    state.handle(m.Leave("n0", "it is draining"))
    assert not is_calm_after(60)
    state.handle(m.Stay("n0"))
    assert not is_calm_after(5) and is_calm_after(15)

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

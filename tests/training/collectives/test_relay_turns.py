"""A relay's turn for its own members."""

import os

import numpy as np
import pytest

from tests.support.waiting import wait_for
from tests.training.collectives.gangs import RelayedGang


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="it needs two cores")
def test_a_sleeping_relay_sends_from_the_last_members_core_and_is_then_free_again():
    cores, bound_to = os.sched_getaffinity(0), []

    def member(group):
        os.sched_setaffinity(0, [max(cores)])
        while {max(cores)} not in bound_to:  # Now and then the relay is awake.
            assert group.all_reduce(np.ones(1)) == 1 and len(bound_to) < 1000

    with RelayedGang("a") as gang:
        team = gang.relays[0].team
        contribute = team._contribute
        team._contribute = lambda *offer: bound_to.append(os.sched_getaffinity(0)) or contribute(*offer)
        gang.run(member)
        wait_for(lambda: os.sched_getaffinity(gang._threads[0].native_id) == cores)

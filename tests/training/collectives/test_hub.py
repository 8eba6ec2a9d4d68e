"""The order in which hubs answer."""

import time

import numpy as np

from drumline.training.collectives.exchange import ADD_WORDS
from drumline.training.collectives.relay.frames import Header, Kind
from drumline.training.collectives.relay.hub import SORT_EVERY, Hub
from drumline.training.collectives.relay.layout import Layout, RelayPeer
from drumline.training.collectives.relay.trees import Trees
from tests.support.waiting import wait_for
from tests.training.collectives.gangs import RelayedGang


def test_the_teams_with_the_longest_turns_are_answered_first():
    teams, calls, order = tuple((rank,) for rank in range(4)), iter(range(999)), []
    layout = Layout(teams, {team: RelayPeer("", team) for team in range(4)}, [[0]])
    hub = Hub(layout, Trees(teams), lambda relay, _, total: order.append((relay, total[0])), print)

    def order_after(count, turns_s):
        for _, call in zip(range(count), calls, strict=False):
            for team, turn_s in enumerate(turns_s):
                header = Header(Kind.PART, call, 0, *ADD_WORDS, 0, 1, False, 8, turn_s=turn_s)
                hub.on_part(team, header, np.ones(1, np.int64).view(np.uint8).data)
        return [relay for relay, total in order[-4:] if total == 4]

    assert order_after(1, [2, 4, 1, 3]) == [3, 2, 1, 0]  # The farthest machines have the last teams.
    assert order_after(SORT_EVERY + 1, [2, 4, 1, 3]) == [1, 3, 0, 2]
    assert order_after(SORT_EVERY + 1, [9, 4, 1, 3]) == [0, 1, 3, 2]


def test_a_team_tells_the_hubs_its_turn_and_knows_its_distance():
    def member(group):
        for _ in range(40):
            time.sleep(0.01 * (group.rank == 1))
            group.barrier()

    with RelayedGang(range(3)) as gang:
        for each in gang.start(member):
            each.result(60)
        assert all(relay._hub._turns_s[1] > 0.005 for relay in gang.relays.values())
        wait_for(lambda: 0 < gang.relays[1].team.round_trip_s < 1)

"""The order in which a hub answers."""

import numpy as np

from drumline.training.collectives.exchange import ADD_WORDS
from drumline.training.collectives.relay import hub
from drumline.training.collectives.relay.frames import Header, Kind
from drumline.training.collectives.relay.layout import Layout, RelayPeer
from drumline.training.collectives.relay.trees import Trees


def test_the_teams_with_the_longest_turns_are_answered_first(monkeypatch):
    teams, answered_at, now = tuple((rank,) for rank in range(4)), dict.fromkeys(range(4), 1), [1]
    layout = Layout(teams, {team: RelayPeer("", team) for team in range(4)}, [[0]])
    monkeypatch.setattr(hub, "perf_counter", lambda: now[0])
    calls, order = iter(range(999)), []

    def send(relay, header, payload):
        assert np.frombuffer(payload, np.int64) == 4
        now[0] = answered_at[relay] = now[0] + 3  # A place in the queue outweighs the teams' differences.
        order.append(relay)

    def order_after(count, turns):
        for _, call in zip(range(count), calls, strict=False):
            for at, team in sorted((answered_at[team] + turn, team) for team, turn in enumerate(turns)):
                now[0], part = max(now[0], at), np.ones(1, np.int64).view(np.uint8).data
                it.on_part(team, Header(Kind.PART, call, 0, *ADD_WORDS, 0, 1, False, 8), part)
        return order[-4:]

    it = hub.Hub(layout, Trees(teams), send, print)
    assert order_after(1, [21, 23, 20, 22]) == [3, 2, 1, 0]
    assert order_after(200, [21, 23, 20, 22]) == [1, 3, 0, 2]
    order_after(1, [21, 23, 10**6, 22])  # One stall says little.
    assert order_after(200, [21, 23, 20, 22]) == [1, 3, 0, 2]
    assert order_after(50, [40, 23, 20, 22]) == [0, 1, 3, 2]

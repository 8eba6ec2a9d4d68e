"""What hubs take without the rules, and the order in which they answer."""

import random
import time

import numpy as np
import pytest
from msgspec.structs import replace

from drumline.training.collectives.exchange import ADD_WORDS
from drumline.training.collectives.relay.frames import HEADER, STAMP_BYTES, Header, Kind
from drumline.training.collectives.relay.hub import SORT_EVERY, Hub
from drumline.training.collectives.relay.layout import Layout, RelayPeer
from drumline.training.collectives.relay.trees import Trees
from tests.support.waiting import wait_for
from tests.training.collectives.gangs import RelayedGang, vector

STAMP = bytes(STAMP_BYTES)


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


@pytest.mark.parametrize(("standing", "expected"), [("counts", [1, 2, 0, 3]), ("follows", [0, 1, 3, 2])])
def test_the_quicker_twin_of_each_team_is_answered_before_any_other(standing, expected):
    teams, order = ((0,), (1,)), []
    relays = {id: RelayPeer("", id % 2, standing if id > 1 else "leads") for id in range(4)}
    layout = Layout(teams, relays, [[0]])
    hub = Hub(layout, Trees(teams), lambda relay, *_: order.append(relay), print)
    for call in range(SORT_EVERY + 2):
        for relay, turn_s in enumerate([9, 2, 1, 3]):
            header = Header(Kind.PART, call, 0, *ADD_WORDS, 0, 1, False, 8, turn_s=turn_s)
            hub.on_part(relay, header, np.ones(1, np.int64).view(np.uint8).data)
    assert order[-4:] == expected


def test_a_team_tells_the_hubs_its_turn_and_knows_its_distance():
    def member(group):
        for _ in range(40):
            time.sleep(0.01 * (group.rank == 1))
            group.barrier()

    with RelayedGang(range(3)) as gang:
        for each in gang.start(member):
            each.result(60)
        assert all(relay._hub._senders[1].times[-1] > 0.005 for relay in gang.relays.values())
        wait_for(lambda: 0 < gang.relays[1].team.round_trip_s < 1)


class Hubs:
    """Two hubs that get the same frames. One has only the rules, and the other takes what is usual first."""

    def __init__(self, teams, replicas=2):
        relays = {id: RelayPeer("", id % len(teams)) for id in range(replicas * len(teams))}
        self.layout, self.trees, self.taken = Layout(teams, relays, [[0]]), Trees(teams), 0
        self.said = [], []
        self.ruled, self.quick = (
            Hub(self.layout, self.trees, lambda *frame, said=said: said.append(kept(*frame)), said.append)
            for said in self.said
        )

    def part(self, relay, call, **changes):
        names = self.trees.names[relay % len(self.layout.teams)]
        payload = vector(relay + call, 5 * len(names), "f4").tobytes()
        header = Header(Kind.PART, call, 0, 0, 0, 0, 1, False, len(payload), 7 + relay, 0, STAMP, 0, relay)
        return header._replace(**changes), payload

    def give(self, relay, header, payload):
        self.ruled.on_part(relay, header, memoryview(bytearray(payload)))
        text = memoryview(bytearray(HEADER.pack(*header) + payload + b"the next frame"))
        if size := self.quick.take_usual(relay, text):
            assert text[size:] == b"the next frame"
            self.taken += 1
        else:
            self.quick.on_part(relay, header, memoryview(bytearray(payload)))


def kept(relay, header, payload):
    return relay, header, bytes(payload)


@pytest.mark.parametrize("seed", range(20))
def test_usual_parts_end_as_the_rules_would_have_them(seed):
    draw = random.Random(seed)
    ranks = draw.sample(range(17), 17)
    hubs = Hubs(tuple(tuple(sorted(ranks[team::7])) for team in range(7)))
    odd = [
        {"flags": 2},
        {"stamp": b"\1" + STAMP[1:]},
        {"sum_digest": 1},
        {"sum_digest": 2},
        {"kind": Kind.TURN},
    ]
    sends = [(call + 1.3 * draw.random(), relay, call) for call in range(40) for relay in range(15)]
    for index, (_, relay, call) in enumerate(sorted(sends)):  # The last relay is in no layout.
        hubs.give(relay, *hubs.part(relay, call, **(draw.choice(odd) if draw.random() < 0.05 else {})))
        if index == 300:
            layout = replace(hubs.layout, relays={id: peer for id, peer in hubs.layout.relays.items() if id})
            hubs.ruled.use(layout), hubs.quick.use(layout)
        assert hubs.quick.awaited() == hubs.ruled.awaited()
    assert hubs.said[0] == hubs.said[1] and len(hubs.said[0]) > 200 and hubs.taken > 100
    ruled, quick = (
        {id: each.count for id, each in hub.take_arrivals().items()} for hub in (hubs.ruled, hubs.quick)
    )
    assert ruled == quick


def test_a_part_whose_length_is_wrong_is_never_added():
    hubs = Hubs(((0,), (1, 2), (3,), (4,)), 1)
    hubs.give(0, *hubs.part(0, 0))
    header, payload = hubs.part(1, 0)
    whole = HEADER.pack(*header) + payload
    too_long = [
        HEADER.pack(*header._replace(length=length)) + payload for length in (41, -1, -121, 2**63 - 1)
    ]
    for text in [*too_long, *(whole[:end] for end in range(len(whole)))]:
        assert hubs.quick.take_usual(1, memoryview(bytearray(text))) == 0
    for length in 0, 7, 8, 38, 48:
        hubs = Hubs(hubs.layout.teams, 1)
        hubs.give(0, *hubs.part(0, 0))
        with pytest.raises(ValueError):
            text = HEADER.pack(*header._replace(length=length)) + bytes(length)
            hubs.quick.take_usual(1, memoryview(bytearray(text)))

"""A leader gives way only to a controller that more nodes reach."""

import random

import pytest

from drumline.control.giving_way import LOOKS, Seekers

NODES = [f"n{i}" for i in range(9)]


def first_time_to_give_way(seed, unable, late=(), dead=()):
    """From 5 s, a `late` node has no answers either, but its questions arrive."""
    draw, leader, standby = random.Random(seed), Seekers(), Seekers()
    asks_at = {node: 6.5 + draw.uniform(0, 0.5) for node in (*unable, *late)}
    heard = {*NODES} - {*unable, *late, *dead}
    for now in (tick / 10 for tick in range(50, 300)):
        for node in (node for node, at in asks_at.items() if at <= now):
            asks_at[node] += draw.choice((0.1, 1.5, 1.6))
            standby.note(node, now)
            if node in late:
                leader.note(node, now)
        if leader.must_give_way(standby.count(now), lambda: heard, now):
            return now
    return None


@pytest.mark.parametrize("seed", range(20))
def test_it_gives_way_within_a_lease_if_most_nodes_cannot_reach_it(seed):
    assert first_time_to_give_way(seed, NODES[:5]) < 8
    assert first_time_to_give_way(seed, NODES[:2], dead=NODES[2:8]) < 8


@pytest.mark.parametrize("seed", range(20))
def test_it_stays_if_it_is_only_slow_or_the_nodes_are_dead_or_few_are_cut_off(seed):
    assert not first_time_to_give_way(seed, (), late=NODES)
    assert not first_time_to_give_way(seed, (), dead=NODES)
    assert not first_time_to_give_way(seed, NODES[:4])
    assert not first_time_to_give_way(seed, NODES[:4], late=NODES[4:])


def test_a_leader_that_has_stood_still_first_reads_the_questions_that_wait():
    leader = Seekers()
    assert not leader.must_give_way(len(NODES), set, 100)
    for node in NODES:
        leader.note(node, 100)
    assert not any(leader.must_give_way(len(NODES), set, 100) for _ in range(LOOKS))

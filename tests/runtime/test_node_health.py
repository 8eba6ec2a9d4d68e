"""Who is blamed for a failed read, and how many nodes may be shunned."""

import asyncio
import random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from drumline.data.scheduler import absences
from drumline.rpc.frames import ConnectionLostError
from drumline.runtime.nodes import health as node_health
from drumline.runtime.nodes.health import NodeHealth, Trouble
from drumline.runtime.nodes.links import NodeLinks
from drumline.runtime.nodes.shunning import Shunning

NODES = [f"n{at}" for at in range(50)]


def blamed(trouble):
    return trouble and (trouble.node, "unreadable" if trouble.is_unreadable else "still read")


def test_a_reader_that_is_cut_off_is_blamed_rather_than_all_its_sources_and_loses_no_output():
    health = NodeHealth()
    assert [health.blame("reader", source, now=0) for source in "ab"] == [None, None]
    assert blamed(health.blame("reader", "a", now=3)) == ("reader", "still read")


def test_a_source_that_nobody_can_read_is_blamed_and_then_none_of_its_readers():
    health = NodeHealth()
    assert [health.blame(reader, "n0", now=0) for reader in NODES[1:]] == [None] * 49
    trouble = health.blame("n1", "n0", now=3)
    assert blamed(trouble) == ("n0", "unreadable")
    health.shun(trouble, NODES, now=3)
    assert [health.blame(reader, "n0", now=6) for reader in NODES[1:]] == [None] * 49


def test_failures_that_are_far_apart_blame_nobody():
    health = NodeHealth()
    assert not any(health.blame("a", "b", now=at * (node_health.MEMORY_S + 1)) for at in range(5))


def test_a_link_that_is_cut_both_ways_costs_one_node():
    health = NodeHealth()
    for now in 0, 3:
        for reader, source in ("n0", "n1"), ("n1", "n0"):
            if trouble := health.blame(reader, source, now):
                health.shun(trouble, NODES, now)
    assert health.avoided == {"n0"} and health.is_unreadable("n0")


def test_a_reader_is_cleared_when_its_source_turns_out_to_be_at_fault():
    health = NodeHealth()
    for reader, now in ("n1", 0), ("n1", 3), ("n2", 4), ("n2", 7):
        if trouble := health.blame(reader, "n0", now):
            health.shun(trouble, NODES, now)
    assert health.is_unreadable("n0") and health.cleared_by("n0") == ["n1"]


def test_past_a_tenth_of_the_nodes_only_one_more_is_shunned_at_a_time():
    health = NodeHealth()
    for now, count in (0, 5), (9, 5), (10, 6), (20, 7):
        for node in NODES:
            health.shun(Trouble(node, "", True), NODES, now)
        assert len(health.avoided) == count


def test_the_last_node_is_never_shunned_and_a_repeat_lasts_longer():
    health, nodes = NodeHealth(), NODES[:2]
    assert [health.shun(Trouble(node, "", True), nodes, 0) for node in nodes] == [30, None]
    health.take_back("n0")
    assert health.shun(Trouble("n0", "", True), nodes, 30) == 60


def test_nobody_is_waited_for_while_machines_are_being_taken_away():
    health = NodeHealth()
    assert health.expects_return("n0", 0)
    health.note_stayed_away(4)
    assert not health.expects_return("n0", 14) and health.expects_return("n0", 70)


def test_a_node_that_keeps_going_away_is_waited_for_again_after_a_steady_minute():
    health, is_awaited = NodeHealth(), []
    for now in 0, 5, 10, 50, 120:
        health.note_absence("n0", now)
        is_awaited.append(health.expects_return("n0", now))
        assert health.expects_return("n1", now)
    assert is_awaited == [True, True, False, False, True]


@pytest.mark.parametrize("has_progress, count", [(False, 25), (True, 11)])
def test_the_cap_is_lifted_only_when_it_has_stopped_all_work_for_a_minute(has_progress, count):
    health = NodeHealth()
    for now in range(61):
        if has_progress and now == 30:
            health.note_progress()
        for node in NODES[:25]:
            health.shun(Trouble(node, "", True), NODES, now)
    assert len(health.avoided) == count


def smaller_side(is_down):
    async def probe(pair):
        return is_down(*pair)

    links = SimpleNamespace(_is_down=probe, _cluster=SimpleNamespace(nodes=NODES))
    return asyncio.run(NodeLinks.smaller_side(links, NODES[0], NODES[-1]))


@pytest.mark.parametrize("late_share", [0, 0.1, 0.5, 0.9, 1])
def test_probes_that_time_out_under_load_prove_no_split(late_share):
    rng = random.Random(0)
    assert not smaller_side(lambda *pair: pair == (NODES[0], NODES[-1]) or rng.random() < late_share)


def test_one_side_of_a_split_network_is_shunned_at_once():
    health = NodeHealth()
    for node in smaller_side(lambda one, other: (one in NODES[:25]) != (other in NODES[:25])):
        health.shun(Trouble(node, "", True, is_proven=True), NODES, 0)
    assert len(health.avoided) == 25


def test_failed_reads_across_a_split_get_one_side_shunned_within_half_a_minute(monkeypatch):
    side, health, clock = NODES[:25], NodeHealth(), Mock()
    monkeypatch.setattr(absences, "time", clock)

    async def call(node, echo):
        if (node in side) != (echo.via in side):
            raise ConnectionLostError

    session = Mock(health=health, nodes={id: Mock(id=id, address=id) for id in NODES})
    session.spawn, session.spawn_unchecked = lambda readmission: readmission.close(), (searches := []).append
    session.shunning = Shunning(session, health, Mock(staying=session.nodes.values))
    session.node_links = NodeLinks(session, health)
    session.node_links.call = call
    reads = absences.Absences(session, Mock(slots=len(NODES)), Mock(), Mock(), Mock())
    for clock.monotonic.return_value in range(31):
        for reader, source in zip(NODES, NODES[::-1], strict=True):
            reads.blame(reader, source)
        while searches:
            asyncio.run(searches.pop())
    assert health.avoided == set(side)

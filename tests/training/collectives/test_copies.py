"""Teams that have a second copy, and posts that change hands, while sums go on."""

import random
import threading
import time
from functools import partial

import numpy as np
import pytest

from drumline.training.collectives.relay.flags import MOST_CALLS_AHEAD
from drumline.training.collectives.relay.reports import LinkLost, ReplicaDiffers
from tests.support.waiting import wait_for
from tests.training.collectives.gangs import RelayedGang, added_in_order, vector

CALLS, FLAG = 120, 1
SHAPES = pytest.mark.parametrize(
    "nodes", ["aabbbc", "aabcdefghijj", "AABCDEFGHH"], ids=["all to all", "hubs", "districts"]
)


def length(call):
    return (3, 10_499, 0, 70_000)[call % 4]


def expected(size, first=0):
    sums = [added_in_order([vector(rank, length(call), "f4") for rank in range(size)]) for call in range(4)]
    return [sums[call % 4].tobytes() for call in range(first, CALLS)]


def steps(first=0, before=lambda group, call: None):
    """A member that returns its results, and the calls after which it had the flag."""

    def member(group):
        vectors, results, flagged = [vector(group.rank, length(call), "f4") for call in range(4)], [], []
        group.calls = first
        group.exchange.begin_at(first)
        for call in range(first, CALLS):
            mine = before(group, call)
            results.append(group.all_reduce(vectors[call % 4] if mine is None else mine).tobytes())
            flagged += [call] * group.take_flag(FLAG)
        return results, flagged

    return member


def waits_at(at, event):
    def before(group, call):
        if call == at:
            assert event.wait(60)

    return before


def twins(gang):
    return [gang.add_relay(team, post=team) for team in range(len(gang.layout.teams))]


def results_of(members):
    return [each.result(60)[0] for each in members]


@SHAPES
def test_copies_that_race_get_the_same_sums_and_flags(nodes):
    in_step = threading.Barrier(2 * len(nodes), timeout=60)

    def member(copy, group):
        def dawdle(group, call):
            time.sleep(draw() ** 8 * 0.01)
            if group.rank == 0 and (draw() < 0.3 or call == CALLS - 1):
                group.flags |= FLAG

        draw = random.Random(f"{copy} {group.rank}").random
        results, flagged = steps(before=dawdle)(group)
        # Copies agree on a later call for a flag, which is far off if the leading one lags. It still comes.
        for call in range(CALLS, CALLS + 10 * MOST_CALLS_AHEAD):
            if flagged and flagged[-1] >= CALLS - 1:
                break
            in_step.wait()
            group.barrier()
            flagged += [call] * group.take_flag(FLAG)
        return results, flagged

    with RelayedGang(nodes, nodes.isupper()) as gang:
        members = gang.start(partial(member, "second"), twins(gang)) + gang.start(partial(member, "first"))
        assert results_of(members) == [expected(len(nodes))] * 2 * len(nodes)
        [flagged] = {tuple(each.result()[1]) for each in members}
        assert flagged and flagged[-1] >= CALLS - 1 and not gang.reports


@SHAPES
def test_nobody_waits_for_a_paused_copy_and_it_catches_up(nodes):
    with RelayedGang(nodes, nodes.isupper()) as gang:
        seconds, awake = twins(gang), threading.Event()
        gang.order(0, lambda _: awake.wait(60))
        paused = gang.start(steps(), [0])
        others = gang.start(steps(), range(1, len(seconds))) + gang.start(steps(), seconds)
        assert results_of(others) == [expected(len(nodes))] * len(others)
        awake.set()
        assert results_of(paused) == [expected(len(nodes))] * len(paused)


@SHAPES
@pytest.mark.parametrize("at", [20, 41, 63])
def test_a_copy_and_its_hub_are_lost_in_the_middle_of_a_call(nodes, at):
    with RelayedGang(nodes, nodes.isupper()) as gang:
        seconds = twins(gang)
        gang.start(steps(), [0])
        others = gang.start(steps(), range(1, len(seconds))) + gang.start(steps(), seconds)
        while gang.relays[0].team.received < at:
            assert not gang.reports and not any(each.done() and each.exception() for each in others)
            time.sleep(0.0002)
        gang.kill(0)
        assert results_of(others) == [expected(len(nodes))] * len(others)
        gang.await_report(LinkLost)
        assert {report for _, report in gang.reports} == {LinkLost(0, False)}


@SHAPES
def test_a_newcomer_replays_the_results_and_takes_over_with_its_post(nodes):
    with RelayedGang(nodes, nodes.isupper()) as gang:
        joined, dropped = threading.Event(), threading.Event()
        old = gang.start(steps(before=waits_at(80, dropped)), [0])
        others = gang.start(steps(before=waits_at(10, joined)), range(1, len(gang.layout.teams)))
        new = gang.add_relay(0, "follows", post=0)
        joined.set()
        wait_for(lambda: gang.progress[new].received == 80, "the gang's results")
        newcomers = gang.start(steps(first=12), [new])
        wait_for(lambda: gang.progress[new].delivered == 80, "the newcomer to catch up")
        assert gang.progress[new].backlog_bytes == 0 and gang.relays[1].team.received == 80
        gang.set_standing(new, "leads")
        gang.drop(0)
        dropped.set()
        assert results_of(others) == [expected(len(nodes))] * len(others)
        assert results_of(newcomers) == [expected(len(nodes), 12)] * len(newcomers)
        assert not any(each.done() for each in old)


@SHAPES
def test_a_dropped_copy_that_wakes_and_sends_reaches_no_sum(nodes):
    def wrong(group, call):
        return np.ones(length(call), "f4") if call >= 30 else None

    with RelayedGang(nodes, nodes.isupper()) as gang:
        seconds, awake, sent = twins(gang), threading.Event(), threading.Event()
        gang.start(steps(before=lambda *where: waits_at(30, awake)(*where) or wrong(*where)), [0])
        others = gang.start(steps(before=waits_at(30, sent)), [*range(1, len(seconds))])
        others += gang.start(steps(before=waits_at(30, sent)), seconds)
        gang.drop(0)
        gang.set_standing(seconds[0], "leads")
        gang.await_links()
        awake.set()
        wait_for(lambda: (open := gang.relays[0].team._open) and open.note.call < 31, "its next call")
        sent.set()
        assert results_of(others) == [expected(len(nodes))] * len(others)


@SHAPES
def test_a_copy_that_contributes_something_else_gets_no_result(nodes):
    def wrong(group, call):
        return np.ones(length(call), "f4") if call == 33 and group.rank == 1 else None

    with RelayedGang(nodes, nodes.isupper()) as gang:
        new = gang.add_relay(0, "follows")
        newcomers, first = gang.start(steps(before=wrong), [new]), gang.start(steps())
        assert results_of(first) == [expected(len(nodes))] * len(nodes)
        assert "collective call 34" in gang.await_report(ReplicaDiffers).where
        assert gang.relays[new].team.delivered == 33 and not any(each.done() for each in newcomers)


@pytest.mark.parametrize("has_districts", [False, True])
def test_a_lost_hub_is_replaced_by_one_that_finishes_its_open_call(has_districts):
    with RelayedGang("abcdefghij", has_districts) as gang:
        first, go = gang.add_relay(5, "follows"), threading.Event()
        gang.change(hubs=[[first], *gang.layout.hubs[1:]])
        gang.await_links()
        members = gang.start(
            steps(before=lambda group, call: waits_at(50, go)(group, call * (group.rank == 9)))
        )
        wait_for(lambda: gang.progress[0].received == 50, "the gang's results")
        gang.kill(first)
        gang.drop(first)
        go.set()
        gang.add_relay(5, "follows", post=0)
        assert results_of(members) == [expected(10)] * 10

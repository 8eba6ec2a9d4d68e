"""A relay's turn for its own members."""

import os
import random
import socket
import time
from collections import defaultdict
from functools import partial

import numpy as np
import pytest

from drumline.rpc import handshake, sockets
from drumline.training.collectives.relay import _turns
from drumline.training.collectives.relay.board import Note
from drumline.training.collectives.relay.frames import HEADER, STAMP_BYTES, Header, Kind
from drumline.training.collectives.relay.layout import Layout, RelayPeer
from drumline.training.collectives.relay.reports import CallsUnmatched, LinkLost
from drumline.training.collectives.relay.team_end import TeamEnd
from drumline.training.collectives.relay.trees import Trees
from drumline.training.collectives.relay.wires import Wires
from tests.support.waiting import wait_for
from tests.training.collectives.gangs import RelayedGang, added_in_order, vector

CALLS, FLOATS, FLAG = 30, 10_499, 1
SHAPES = pytest.mark.parametrize(
    "nodes", ["abacb", "aabcdefghi", "AABCDEFGHH"], ids=["all to all", "hubs", "districts"]
)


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


@pytest.fixture
def ahead(monkeypatch):
    """Counts what `_turns` has done ahead of the rules."""
    counts, repeat, place = defaultdict(list), _turns.repeat, _turns.place

    def counted(name, function, *arguments):
        if result := function(*arguments):
            counts[name].append(1)  # Relays are threads, so a sum would race.
        return result

    monkeypatch.setattr(_turns, "repeat", partial(counted, "calls", repeat))
    monkeypatch.setattr(_turns, "place", partial(counted, "answers", place))
    return counts


def values(rank, call):
    return vector(rank, FLOATS, "f4") * (call + 1)


def alike_calls(size, before=lambda group, call: None):
    """A member whose calls differ only in their values. It returns those after which it had the flag."""

    def member(group):
        flagged = []
        for call in range(CALLS):
            before(group, call)
            assert group.all_reduce(values(group.rank, call)).tobytes() == sums[call]
            flagged += [call] * group.take_flag(FLAG)
        return flagged

    sums = [added_in_order([values(rank, call) for rank in range(size)]).tobytes() for call in range(CALLS)]
    return member


@SHAPES
def test_alike_calls_go_ahead_of_the_rules_and_a_flag_still_comes_in_its_call(nodes, ahead):
    def before(group, call):
        group.flags |= FLAG * (group.rank == 1 and call in (7, 8, 20))

    with RelayedGang(nodes, nodes.isupper()) as gang:
        assert gang.run(alike_calls(len(nodes), before)) == [[7, 8, 20]] * len(nodes)
        teams = len(gang.layout.teams)
        assert len(ahead["calls"]) == teams * (CALLS - 1) - 3 and len(ahead["answers"]) > teams
        assert not gang.reports


@SHAPES
def test_alike_calls_of_twins_outlast_a_lost_hub(nodes, ahead):
    def before(group, call):
        time.sleep(random.random() ** 8 * 0.01)
        group.flags |= FLAG * (group.rank == len(nodes) - 1 and call % 8 == 0)

    with RelayedGang(nodes, nodes.isupper()) as gang:
        teams, member = len(gang.layout.teams), alike_calls(len(nodes), before)
        seconds = [gang.add_relay(team, post=team) for team in (0, 1, teams - 1)]
        gang.start(member, [0])
        others = gang.start(member, range(1, teams)) + gang.start(member, seconds)
        wait_for(lambda: gang.relays[0].team.received > CALLS // 2, "half of the calls")
        gang.kill(0)
        assert len({tuple(each.result(120)) for each in others}) == 1
        assert ahead["calls"] and ahead["answers"] and {type(each) for _, each in gang.reports} <= {LinkLost}


@pytest.mark.parametrize("has_tls", [False, True])
def test_a_part_that_a_full_link_takes_only_in_part_arrives_whole(has_tls, ahead, monkeypatch):
    def note(self, relay, frame, sent):
        cut.append(relay != self._id)
        send_rest(self, relay, frame, sent)

    def narrow(sock):
        for option in socket.SO_SNDBUF, socket.SO_RCVBUF:
            sock.setsockopt(socket.SOL_SOCKET, option, 4096)
        return tune(sock)

    cut, send_rest, tune = [], Wires._send_rest, sockets.tune
    monkeypatch.setattr(sockets, "tune", narrow)
    monkeypatch.setattr(Wires, "_send_rest", note)
    monkeypatch.setattr(handshake, "_needs_tls", lambda sock, _: has_tls and sock.family != socket.AF_UNIX)
    with RelayedGang("ab") as gang:
        gang.await_links()
        assert bool(gang.relays[0]._wires._wires[1].link.move) == has_tls
        gang.run(alike_calls(2))
        assert len(ahead["calls"]) == 2 * (CALLS - 1) and any(cut[4:])


def test_members_whose_alike_calls_stop_matching_send_nothing(ahead):
    def member(group):
        for call in range(4):
            group.all_reduce(np.ones((2, 3) if call < 3 or not group.rank else (3, 2)))

    with RelayedGang("aa") as gang:
        gang.start(member)
        assert "unmatched" in gang.await_report(CallsUnmatched).message
        assert len(ahead["calls"]) == 2 and gang.relays[0].team.received == 3


class Team:
    """One member's relay, whose hubs the test plays. It has sent its parts of the first call."""

    def __init__(self):
        teams = tuple((rank,) for rank in range(9))
        layout = Layout(teams, {id: RelayPeer("", id) for id in range(9)}, [[1, 2], [3, 4], [5, 6]])
        self.reports, self.parts = [], {}
        self.end = TeamEnd(0, layout, Trees(teams), self._send, self.reports.append)
        self.end.board.offer(0, Note(0, 4 * FLOATS, 0, 0, 0, bytes(STAMP_BYTES)))
        self.end.on_offers()

    def _send(self, hub, header, payload):
        self.parts[header.post] = header

    def frame(self, post, value, **changes):
        header = self.parts[post]._replace(kind=Kind.SUM, sum_digest=value, turn_s=0)
        return memoryview(
            bytearray(HEADER.pack(*header._replace(**changes)) + bytes([value]) * header.length)
        )

    def answer(self, post, value, **changes):
        if not self.end.place_expected(1, frame := self.frame(post, value, **changes)):
            self.end.on_sum(1, Header._make(HEADER.unpack_from(frame)), frame[HEADER.size :])

    def result(self):
        note, result = self.end.board.await_result(0, 0)
        return note.flags, list(dict.fromkeys(result.tolist()))


@pytest.fixture
def team():
    yield (team := Team())
    team.end.board.close()
    os.close(team.end.pieces_fd)


def test_expected_answers_reach_the_members_before_the_rules_and_a_late_flag_is_kept(team):
    team.end.own_flags = FLAG
    for post in range(3):
        team.answer(post, post + 1)
    assert team.end.delivered == 0 and team.result() == (0, [1, 2, 3])
    team.end.catch_up()
    assert (team.end.delivered, team.end.backlog_bytes, team.end.own_flags) == (1, 0, FLAG)
    assert team.result() == (0, [1, 2, 3])


@pytest.mark.parametrize("flags", [(FLAG, 0), (0, FLAG), (0, 0)])
def test_the_rules_know_of_the_same_answer_that_the_members_get(team, flags):
    """Two hubs of a post differ. The next call's parts carry the digests by which the hubs notice."""
    for post, value, flag in (0, 1, 0), (1, 2, flags[0]), (1, 9, flags[1]), (2, 3, 0):
        team.answer(post, value, flags=flag)
    team.end.catch_up()
    assert team.result() == (flags[0], [1, 2, 3]) and team.end._previous == 6


def test_an_answer_with_another_length_or_stamp_is_not_placed(team):
    whole, length = team.frame(0, 1), team.parts[0].length
    odd = [team.frame(0, 1, length=each) for each in (-1, -HEADER.size, 0, length - 4, length + 4, 2**63 - 1)]
    for text in [*odd, team.frame(0, 1, stamp=b"other"), *(whole[:end] for end in (0, 5, HEADER.size, -1))]:
        assert team.end.place_expected(1, text) == 0
    assert team.end.place_expected(1, whole) == len(whole)


def test_a_call_that_is_offered_before_the_rules_have_seen_the_last_result_follows_it(team):
    """A second ring may wait behind the answers, and the members may be quick once those have woken them."""
    for post in range(3):
        team.answer(post, post + 1)
    team.end.board.offer(0, Note(1, 4 * FLOATS, 0, 0, 0, bytes(STAMP_BYTES)))
    team.end.send_ahead()
    team.end.on_offers()
    assert [(part.call, part.sum_digest) for part in team.parts.values()] == [(1, 6)] * 3
    for post in range(3):
        team.answer(post, post + 4)
    team.end.catch_up()
    assert team.end.delivered == 2


def test_a_second_ring_for_one_call_leaves_the_relay_free():
    cores = os.sched_getaffinity(0)
    with RelayedGang("a") as gang:
        gang.run(lambda group: group.barrier())
        _turns.ring(gang.relays[0].team.board.bell, thread := gang._threads[0].native_id)
        wait_for(lambda: os.sched_getaffinity(thread) == cores)

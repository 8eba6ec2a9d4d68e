"""The rules for a member's return, over every small arrangement of logs."""

import itertools

import msgspec
import pytest

from drumline.control.records.etcd.client import ListedMember
from drumline.control.records.etcd.rejoin import (
    LONGEST_ABSENCE_S,
    Bootstrap,
    History,
    Replace,
    Resume,
    Standing,
    StartEmpty,
    StayDown,
    can_follow,
    choose_action,
    name_start,
)
from drumline.control.records.etcd.wal import LogEnd

IDS = ["c0", "c1", "c2"]
SEATS = {id: ListedMember(number, True) for number, id in enumerate(IDS, 1)}


def stopped(id, end, **fields):
    return Standing(log=end and LogEnd(SEATS[id].member_id, *end), **fields)


def running(standing, seats=SEATS):
    return msgspec.structs.replace(standing, running=True, seats=seats)


def settle(heard, order):
    """Let each move in turn, with no leader ever elected, and return who ends up running."""
    for id in order * 3:
        if not heard[id].running and not isinstance(choose_action(id, IDS, heard, 0), StayDown):
            heard[id] = running(heard[id])
    return [id for id in IDS if heard[id].running]


def test_without_a_quorum_exactly_two_start_and_one_has_the_longest_log():
    for ends in itertools.product([None, (2, 5), (2, 9), (3, 7)], repeat=3):
        survivors = [None, *(id for id, end in zip(IDS, ends, strict=True) if end)]
        for survivor, order in itertools.product(survivors if any(ends) else [], itertools.permutations(IDS)):
            heard = {id: stopped(id, end) for id, end in zip(IDS, ends, strict=True)}
            if survivor:
                heard[survivor] = running(heard[survivor])
            started = settle(heard, order)
            assert len(started) == 2
            assert max(end for end in ends if end) in [ends[IDS.index(id)] for id in started]


def test_a_member_is_replaced_while_the_others_serve_however_good_its_disk_looks():
    heard = {"c0": stopped("c0", (9, 99), sealed=True), "c2": Standing(running=True, serving=True)}
    assert choose_action("c0", IDS, heard, 0) == Replace("c2")


def test_a_cluster_is_founded_only_when_all_three_say_that_they_have_nothing():
    blank = dict.fromkeys(IDS, Standing())
    assert choose_action("c0", IDS, blank, 0) == Bootstrap()
    assert isinstance(choose_action("c0", IDS, {"c0": Standing(), "c1": Standing()}, 1e9), StayDown)
    assert choose_action("c0", IDS, blank | {"c2": Standing(damaged=True)}, 0) != Bootstrap()
    assert isinstance(choose_action("c0", IDS, blank | {"c2": stopped("c2", (2, 5))}, 0), StayDown)


@pytest.mark.parametrize(
    ("other", "absent_s", "goes_on"),
    [
        (stopped("c1", (2, 5), sealed=True), LONGEST_ABSENCE_S, True),
        (stopped("c1", (2, 5), sealed=True), LONGEST_ABSENCE_S - 1, False),
        (stopped("c1", (2, 5)), 1e9, False),
        (stopped("c1", (2, 5), sealed=True, damaged=True), 1e9, False),
        (Standing(), 1e9, False),
    ],
)
def test_two_go_on_without_the_third_only_late_and_on_their_own_disks(other, absent_s, goes_on):
    heard = {"c0": stopped("c0", (2, 9), sealed=True), "c1": other}
    assert (choose_action("c0", IDS, heard, absent_s) == Resume()) == goes_on


def test_an_empty_voter_seconds_the_longest_log_when_the_third_is_only_a_learner():
    seats = SEATS | {"c2": ListedMember(3, False)}
    heard = {"c0": running(stopped("c0", (2, 9)), seats), "c1": Standing(), "c2": stopped("c2", (2, 8))}
    assert choose_action("c1", IDS, heard, 0) == StartEmpty("c0", 2)
    assert isinstance(choose_action("c2", IDS, heard, 0), StayDown)


@pytest.mark.parametrize("theirs", [History("another"), History("ours", is_stale=True)])
def test_a_log_is_neither_dropped_for_other_records_nor_mixed_with_them(theirs):
    ours = {id: stopped(id, (2, 9), history=History("ours")) for id in IDS}
    serving = Standing(running=True, serving=True, history=theirs)
    assert isinstance(choose_action("c0", IDS, ours | {"c1": serving, "c2": serving}, 0), StayDown)
    stranger = stopped("c2", (5, 99), history=theirs)
    assert settle(ours | {"c2": running(stranger)}, IDS) == ["c2"]
    assert settle(ours | {"c2": stranger}, IDS[::-1]) == ["c0", "c1"]


@pytest.mark.parametrize("sealed", [False, True])
def test_a_member_with_its_own_files_starts_if_the_other_two_elect_nobody(sealed):
    heard = {id: running(stopped(id, (2, 9))) for id in IDS} | {"c2": stopped("c2", (2, 9), sealed=sealed)}
    assert isinstance(choose_action("c2", IDS, heard, 0, LONGEST_ABSENCE_S - 1), StayDown)
    assert (choose_action("c2", IDS, heard, 0, LONGEST_ABSENCE_S) == Resume()) == sealed


def test_a_member_whose_disk_is_stuck_counts_as_absent():
    heard = {id: stopped(id, (2, 9), sealed=True) for id in IDS}
    heard |= {
        "c0": running(stopped("c0", (2, 9), sealed=True, is_stuck=True), {}),
        "c1": running(heard["c1"]),
    }
    assert choose_action("c2", IDS, heard, 0) == Resume()


@pytest.mark.parametrize(
    ("end", "followed", "is_heard", "keeps_seat"),
    [
        ((5, 90), {"earlier"}, True, True),
        ((5, 99), {"earlier"}, True, True),
        ((5, 100), {"earlier"}, True, False),
        ((5, 90), {"earlier"}, False, False),
        ((5, 90), set(), True, False),
        ((5, 90), None, True, False),
    ],
)
def test_the_last_to_start_follows_only_a_start_that_saw_its_log_and_has_all_of_it(
    end, followed, is_heard, keeps_seat
):
    last = stopped("c2", end, followed=None if followed is None else frozenset(followed))
    start = name_start("abc", stopped("c0", (5, 99), followed=frozenset({"earlier"})), [last] * is_heard)
    assert can_follow(last, [start]) == keeps_seat
    assert not can_follow(last, [start, "a later start"])
    assert not can_follow(stopped("c2", (4, 80), followed=last.followed), [start])

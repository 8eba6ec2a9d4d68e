"""What the loader asks the engine for."""

import pytest

from drumline.data.stored_block import Block
from drumline.training.loader.plan import Rules
from drumline.training.loader.prefetch import MOST_BEFORE_START, MOST_DEMANDED, EpochRow, PrefetchPolicy
from drumline.training.loader.versions import header_of, read_header


def test_few_partitions_are_made_until_a_rank_has_begun():
    policy = PrefetchPolicy(Rules(workers=256, seed=0, shuffle=True), lambda _: None, lambda _: None)
    policy.partitions = 20_000
    assert len(policy.orders(2**40)[0]) == MOST_BEFORE_START
    policy.reached(0, EpochRow(0, 0), epochs=3)
    assert len(policy.orders(2**40)[0]) == MOST_DEMANDED


def planned(rules, partitions=64):
    shape = Block("name", "source", 1000, 8 * 2**20, "", b"")
    policy = PrefetchPolicy(rules, lambda _: [shape], lambda _: ())
    policy.partitions, policy.may_keep_all = partitions, False
    return policy


def test_a_later_epoch_of_scattered_rows_asks_for_no_more_at_once_than_the_first():
    policy, most = planned(Rules(1, 0, True, mixed_already=1)), []
    for epoch in range(2):
        policy.reached(0, EpochRow(epoch, 0), epochs=2)
        most.append(len(policy.orders(1)[0]))
    assert most == [8, 8]


def test_a_run_of_the_last_release_keeps_its_wide_windows():
    header = header_of(Rules(1, 0, True)).replace(b',"mixed_already":0', b"")
    assert read_header(header, Rules(1, 0, True, mixed_already=1))[0].width(1, 64) == 256


def test_no_block_is_released_that_a_rank_has_been_told_of_for_the_next_epoch():
    policy = planned(Rules(1, 0, True, mixed_already=1))
    policy.told(EpochRow(1, 0))
    policy.reached(0, EpochRow(0, 64_000), epochs=2)
    assert set(policy.orders(1)[1]) == set(policy.plan(1).order[8:])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a wide window mixes them")
def test_a_later_epoch_of_materialized_blocks_asks_for_no_more_at_once_than_the_first():
    policy = planned(Rules(1, 0, True))
    policy.reached(0, EpochRow(1, 0), epochs=2)
    assert len(policy.orders(1)[0]) == 8

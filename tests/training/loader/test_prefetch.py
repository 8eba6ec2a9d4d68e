"""What the loader asks the engine for."""

from drumline.training.loader.plan import Rules
from drumline.training.loader.prefetch import MOST_BEFORE_START, MOST_DEMANDED, EpochRow, PrefetchPolicy


def test_few_partitions_are_made_until_a_rank_has_begun():
    policy = PrefetchPolicy(Rules(workers=256, seed=0, shuffle=True), lambda _: None, lambda _: None)
    policy.partitions = 20_000
    assert len(policy.orders(2**40)[0]) == MOST_BEFORE_START
    policy.reached(0, EpochRow(0, 0), epochs=3)
    assert len(policy.orders(2**40)[0]) == MOST_DEMANDED

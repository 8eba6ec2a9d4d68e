"""How many partitions share a task, at sizes that no test can run."""

from types import SimpleNamespace

import pytest

from drumline.data.operators.blocks import WriteBlocks
from drumline.data.operators.exchange import WriteBuckets
from drumline.data.planner import sizes
from drumline.data.planner.flow import Branch, Input
from drumline.data.planner.query import Query
from drumline.protocol.store_messages import Keep


def per_task(total_bytes, sink):
    splits = [Input(None, sizes.MAX_SPLIT_BYTES)] * (total_bytes // sizes.MAX_SPLIT_BYTES)
    return Query._partitions_per_task(SimpleNamespace(), Branch(None, splits), sink)


@pytest.mark.parametrize("sink", [WriteBuckets(256, None), WriteBlocks(Keep.INTERMEDIATE, False)])
def test_a_task_that_a_loss_repeats_stays_short(sink):
    assert [per_task(tb * 10**12, sink) for tb in (1, 40)] == [2, 5]


def test_a_task_that_combines_rows_grows_with_the_input():
    assert per_task(40 * 10**12, WriteBuckets(256, None, combine=print)) == 80

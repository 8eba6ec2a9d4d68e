"""Programs build plans in loops, so a plan may be deeper than Python's stack."""

import pickle

import polars as pl
import pytest

import drumline as dl
from drumline.data.logical.optimizer import optimize
from drumline.data.logical.plan import Concat, walk


@pytest.mark.parametrize("is_forked", [False, True])
def test_a_long_plan_is_pickled_whole_and_shares_its_nodes(is_forked):
    rows = first = dl.range(10)
    for _ in range(1500):
        more = rows.filter(pl.col("id") >= 0)
        rows = dl.concat([rows, more]) if is_forked else more
    loaded, loaded_first = pickle.loads(pickle.dumps((rows, first)))
    assert list(map(type, walk(loaded.plan))) == list(map(type, walk(rows.plan)))
    assert next(walk(loaded.plan)) is loaded_first.plan


@pytest.mark.parametrize("how", ["vertical", "diagonal_relaxed"])
def test_concat_in_a_loop_puts_no_step_between_its_levels(how, connected):
    rows = dl.range(10).with_columns(a=1, unused=2)
    for _ in range(30):
        rows = dl.concat([rows, dl.range(10).with_columns(a=1, unused=2)], how=how)
    total = rows.select((pl.col("id") + pl.col("a")).sum())
    concats = [node for node in walk(optimize(total.plan)) if isinstance(node, Concat)]
    assert [node.inputs[0] for node in concats[1:]] == concats[:-1]
    assert total.collect().item() == 31 * 55

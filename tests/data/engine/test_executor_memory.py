import os
import subprocess
import sys
import weakref
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.operators import allocators, ranks, steps
from drumline.data.operators.batching import rebatched, transform
from drumline.data.planner.nested_aggregates import Rank, filtered_rows, mode_operand

c = pl.col


FREEING = """
import polars as pl
from drumline.system import linux
from drumline.data.operators import allocators

columns = [pl.int_range(250_000, eager=True) * 2 for _ in range(50)]
held = linux.anonymous_bytes()
del columns
allocators.return_polars_memory()
print(held - linux.anonymous_bytes())
"""


def test_polars_gives_back_what_it_has_freed():
    """Fails if a release of Polars hides its allocator, which would cost executors their bound.

    The allocator's own timed purges are off, since a call passes over an arena that one of them is at.
    """
    assert allocators._mallctl is not None
    env = os.environ | {"_RJEM_MALLOC_CONF": "dirty_decay_ms:-1,muzzy_decay_ms:-1"}
    assert int(subprocess.check_output([sys.executable, "-c", FREEING], env=env)) > 64 * 2**20


def test_a_polars_that_does_not_name_its_allocator_is_left_alone(monkeypatch):
    monkeypatch.setattr(allocators.plr, "__file__", np.random.mtrand.__file__)
    monkeypatch.setattr(allocators, "_mallctl", allocators._find_mallctl())
    assert allocators._mallctl is None
    allocators.return_polars_memory()


def test_a_function_keeps_no_frame_while_the_next_is_made():
    made = []

    def watched(frame):
        made.append(weakref.ref(frame := frame.clone()))
        return frame

    def make(at):
        assert not any(each() is not None for each in made)
        return watched(pl.DataFrame({"x": [at]}))

    call = steps.CallFunction("watched", watched, None, keep_frames=True)
    context = SimpleNamespace(cache={})
    assert list(transform(pl.DataFrame.item, call(context, transform(make, range(3))))) == [0, 1, 2]


def test_a_chain_of_steps_keeps_no_frame_that_it_has_passed_on():
    made = []

    def watched(frame):
        made.append(weakref.ref(frame := frame.clone()))
        return frame

    add = steps.Fused((steps.Operation("select", lambda rows: rows.select(c("x") + 1)),))
    frames = (pl.DataFrame({"x": [at]}) for at in range(3))
    for step in (add, steps.DropNullKeys(("x",)), add):
        frames = step(None, transform(watched, frames))
    assert next(frames).item() == 2
    assert [each() for each in made] == [None] * 3
    assert next(rebatched(transform(watched, frames), 2**20))["x"].to_list() == [3, 4]
    assert not any(each() is not None for each in made)


def test_a_stop_iteration_in_a_step_does_not_end_the_rows():
    with pytest.raises(RuntimeError):
        list(transform(lambda _: next(iter(())), [1]))


@pytest.mark.parametrize(
    ("expression", "column"),
    [
        (c("x").mode().sort().first() + 1, "x"),
        (c("x").mode().max() - c("x").mode().min(), "x"),
        (c("x").mode().first() + c("x").sum(), None),
        (c("x").mode().first() + c("y").mode().first(), None),
        (c("x").mode().len() / pl.len(), None),
        (c("x").abs().mode(), None),
    ],
)
def test_only_an_expression_of_one_mode_is_given_the_modes_alone(expression, column):
    assert mode_operand(expression) == column


@pytest.mark.usefixtures("connected")
def test_the_modes_of_a_hot_key_come_in_the_order_of_their_first_rows():
    def query(rows):
        tied = pl.when(c("id") % 1000 < 3).then(-(c("id") % 1000 * 2 % 3)).otherwise("id")
        rows = rows.select(k=pl.lit(None, pl.Int8), x=tied, y=pl.when(c("id") % 3 > 0).then(c("id") / 2))
        modes = {name: c(name).mode(maintain_order=True) for name in "xy"}
        return rows.group_by("k").agg(**modes, first=modes["x"].first()).collect()

    count = 2_500_000
    assert_frame_equal(query(dl.range(count)), query(pl.LazyFrame().select(id=pl.int_range(count))))


@pytest.mark.parametrize("descending", [False, True])
@pytest.mark.parametrize("method", ["average", "min", "max", "dense", "ordinal"])
@pytest.mark.parametrize("dtype", [pl.Float64, pl.Int8, pl.String, pl.Categorical, pl.Boolean, pl.Null])
def test_ranks_found_in_pieces_are_those_of_polars(monkeypatch, dtype, method, descending):
    class Rows:
        """Held in this process, and read a few at a time."""

        def __init__(self, frames):
            self.frame = pl.concat(frames)

        def frames(self):
            return self.frame.iter_slices(7)

    monkeypatch.setattr(ranks, "in_ranges", lambda rows, order: [rows.frame])
    monkeypatch.setattr(ranks.sizes, "BLOCK_BYTES", 200)
    pool = [None, float("nan"), -0.0, 0.0, *[1.0] * 8, *map(float, range(2, 12))]
    x = pl.Series("x", pool * 3).shuffle(1)
    x = x.cast(pl.String if dtype == pl.Categorical else dtype, strict=False).cast(dtype)
    found = ranks.with_ranks(Rows([x.to_frame()]), "rank", Rank(c("x"), method, descending), Rows)
    assert_frame_equal(found.frame, x.to_frame().with_columns(rank=x.rank(method, descending=descending)))


@pytest.mark.parametrize(
    ("expression", "rows"),
    [
        (c("x").filter(c("y") > 2), 1),
        (c("x").filter(c("y") > 2).sort().first() - c("y").filter(c("x") == 0).sum(), 2),
        (c("x").filter(c("y") > 2).len() / pl.len(), 4),
        (c("x").cum_sum().filter(c("y") > 2), 4),
        (c("x").filter(c("y") > c("y").mean()), 4),
        (c("x").filter(c("y") > 2).sum() + c("x"), 4),
        (c("x").filter(c("y") > 1).filter(c("y").filter(c("y") > 1) > 2), 2),
    ],
    ids=str,
)
def test_only_an_expression_of_filters_is_given_their_rows_alone(expression, rows):
    frame = pl.DataFrame({"x": range(4), "y": range(4)})
    assert frame.filter(filtered_rows(expression, frame.schema)).height == rows


@pytest.mark.usefixtures("connected")
def test_aggregates_of_a_hot_keys_ranks():
    def query(rows):
        x = pl.when(c("id") % 11 > 0).then(c("id") * 7919 % 100_003 * (c("id") % 2))
        rows = rows.select("id", k=c("id") % 100 == 0, x=x)
        aggregates = {
            "weighted": (c("x").rank() * (c("id") % 5)).sum(),
            "best": c("id").filter(c("x").rank("ordinal", descending=True) <= 20),
            "none": c("id").filter(c("x").rank() < 0),
            "twice": (c("x").rank("dense") // 9).rank("max").min(),
            "named": pl.struct(c("x").rank()).last(),
            "spearman": pl.corr("x", "id", method="spearman"),
        }
        return rows.group_by("k").agg(**aggregates).collect().sort("k")

    count = 1_200_000
    assert_frame_equal(query(dl.range(count)), query(pl.LazyFrame().select(id=pl.int_range(count))))

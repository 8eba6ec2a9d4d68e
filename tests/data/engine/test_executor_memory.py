import weakref

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline import linux
from drumline.data.operators import allocators, steps
from drumline.data.operators.batching import rebatched, transform
from drumline.data.planner.nested_aggregates import mode_operand

c = pl.col


def test_polars_gives_back_what_it_has_freed():
    """Fails if a release of Polars hides its allocator, which would cost executors their bound."""
    columns = [pl.int_range(250_000, eager=True) * 2 for _ in range(50)]
    held = linux.anonymous_bytes()
    del columns
    allocators.return_polars_memory()
    assert allocators._mallctl is not None
    assert held - linux.anonymous_bytes() > 64 * 2**20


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

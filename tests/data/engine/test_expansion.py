"""Lists that are made or exploded give the same rows, without a frame of all of them."""

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.data import actions as api
from drumline.data.operators import expansion
from drumline.data.planner import record, sizes
from drumline.data.resuming import rematerialized

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col

# Each takes one small frame to about 1 GB.
CASES = {
    "made by an expression": lambda: dl.range(50_000).with_columns(n=pl.int_ranges(0, 1000 + c("id") * 0)),
    "in the user's blocks": lambda: dl.range(50_000, 1).with_columns(n=pl.int_ranges(0, 1000 + c("id") * 0)),
    "after a function": lambda: (
        dl.range(100_000)
        .map_batches(lambda frame: frame)
        .with_columns(n=pl.int_ranges(0, 1000 + c("id") * 0))
    ),
    "long in a few rows": lambda: dl.from_polars(
        pl.select(id=pl.int_range(10_000)).with_columns(
            n=pl.int_ranges(0, pl.when(c("id").is_between(7000, 7099)).then(5000).otherwise(1)),
            wide=pl.concat_arr([c("id")] * 250),
        )
    ),
}


def peak_and_rows(frame):
    with open("/proc/self/status") as status:
        peak_kb = next(int(line.split()[1]) for line in status if line.startswith("VmHWM"))
    return pl.DataFrame({"peak_mb": peak_kb >> 10, "rows": frame.height, "sum": frame["n"].sum()})


@pytest.mark.parametrize(
    ("case", "rows", "total"),
    [
        ("made by an expression", 50_000_000, 50_000 * sum(range(1000))),
        ("in the user's blocks", 50_000_000, 50_000 * sum(range(1000))),
        ("after a function", 100_000_000, 100_000 * sum(range(1000))),
        ("long in a few rows", 509_900, 100 * sum(range(5000))),
    ],
)
def test_an_executor_never_holds_the_whole_result(case, rows, total):
    seen = CASES[case]().explode("n").map_batches(peak_and_rows).collect()
    assert (seen["rows"].sum(), seen["sum"].sum()) == (rows, total)
    assert seen["peak_mb"].max() < 400  # With its libraries' pages.


def exploded(rows):
    lists = pl.when(c("id") % 5 > 0).then(pl.int_ranges(0, c("id") % 400))
    return rows.with_columns(n=lists).explode("n", empty_as_null=False, keep_nulls=True)


def keyed():
    """One frame, with 100 keys that alternate. Exploded, it has 150 MB."""
    return dl.range(40_000).with_columns(k=c("id") % 100).repartition(1, by="k")


def unchanged(frame):
    return frame


def rows_by_key(frame):
    return frame.group_by("k", maintain_order=True).agg(pl.len(), is_sorted=c("id").is_sorted())


SEEDS = {
    "range": lambda: dl.range(40_000),
    "blocks": lambda: dl.range(40_000, blocks=1),
    "repartition": lambda: dl.range(40_000).repartition(1),
    "by key": lambda: keyed().drop("k"),
    "by key and a function": lambda: keyed().map_batches(unchanged).drop("k"),
    "materialized": lambda: keyed().drop("k").materialize(),
}


@pytest.mark.parametrize("seeds", SEEDS)
def test_the_parts_are_small_and_keep_the_rows_and_their_order(seeds):
    parts = list(exploded(SEEDS[seeds]()).iter_batches())
    assert max(part.estimated_size() for part in parts) <= 2 * sizes.FRAME_BYTES
    assert pl.concat(parts).equals(exploded(pl.select(id=pl.int_range(40_000))))


def test_a_function_gets_whole_keys_in_small_frames():
    seen = exploded(keyed()).map_batches(lambda frame: rows_by_key(frame).with_columns(rows=frame.height))
    seen = seen.collect().sort("k")
    assert seen.drop("rows").equals(rows_by_key(exploded(keyed().collect())).sort("k"))
    assert seen["rows"].max() * 24 <= 2 * sizes.FRAME_BYTES


@pytest.mark.parametrize(
    "plan",
    [
        lambda: exploded(keyed()).materialize(),
        lambda: exploded(keyed().materialize()),
        lambda: exploded(keyed().map_batches(unchanged)),
        lambda: exploded(keyed().rename({"k": "other"})).rename({"other": "k"}),
        lambda: exploded(keyed().with_columns(other="k", k="id")).with_columns(k="other"),
    ],
    ids=["materialized after", "materialized before", "a function before", "renamed", "overwritten"],
)
def test_no_key_is_cut_before_a_function(plan):
    assert plan().map_batches(rows_by_key).collect()["k"].sort().to_list() == list(range(100))


def test_planning_does_not_go_back_through_earlier_materialized_results():
    older = newer = dl.range(10).materialize()
    for _ in range(45):  # There are a billion paths back to the first.
        older, newer = newer, dl.concat([older, newer]).unique().materialize()
    assert newer.count() == 10
    assert api.count(rematerialized(newer.plan, record.encode_blob(record.VERSION, []))) == 10


def test_cuts_do_not_depend_on_how_many_rows_are_summed_at_once(monkeypatch):
    frame = pl.int_range(5000, eager=True).to_frame("id")
    expected = np.random.default_rng(0).pareto(1, 5000) * 3000.3
    blocks = np.cumsum(expected) // sizes.BLOCK_BYTES
    monkeypatch.setattr(expansion, "SUMMED_ROWS", 7)
    parts = expansion.Expand(None, lambda *_: expected, ())._parts(frame)
    assert [part["id"][0] for part in parts] == [0, *(np.flatnonzero(np.diff(blocks)) + 1)]
    assert len(parts) > 5

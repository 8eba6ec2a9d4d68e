"""Large stored rows are read task by task, and few groups are merged before their shuffle."""

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.operators import groups, steps
from drumline.data.planner import sizes
from drumline.data.planner.query import Query

c = pl.col
TASKS, ROWS = 600, 600_000
AGGREGATES = [pl.len(), c("f").mean(), c("id").first(), c("v").last(), c("v").max().alias("most")]


@pytest.fixture
def stages(connected, monkeypatch):
    """Those that are planned from now on, while rows of hundreds of tasks count as large."""
    monkeypatch.setattr(sizes, "rereading_bytes", lambda tasks, size: sizes.MIB if tasks == TASKS else 0)
    added, add_stage = [], Query.add_stage

    async def noting(*arguments, **options):
        added.append(stage := await add_stage(*arguments, **options))
        return stage

    monkeypatch.setattr(Query, "add_stage", noting)
    return added


def with_values(rows):
    return rows.with_columns(f=c("id").sin(), v=pl.when(c("id") % 3 > 0).then(c("id").cast(pl.String)))


@pytest.fixture
def stored(stages):
    rows = with_values(dl.range(ROWS, TASKS)).materialize()
    stages.clear()
    return rows


def checked_groups(stored, key, kept=True):
    found = stored.filter(kept).group_by(k=key).agg(AGGREGATES).collect()
    expected = with_values(pl.select(id=pl.int_range(ROWS))).filter(kept).group_by(k=key).agg(AGGREGATES)
    assert_frame_equal(found, expected, check_row_order=False, rel_tol=1e-9)
    return found


def shuffled_rows(stages):
    return sum(stage.rows for stage in stages if stage.name.endswith("shuffle"))


def test_few_groups_are_merged_before_the_shuffle(stored, stages):
    first = checked_groups(stored, c("id") % 500)
    assert shuffled_rows(stages) == 5 * 500
    assert checked_groups(stored, c("id") % 500).equals(first)


def test_many_groups_go_straight_to_the_shuffle(stored, stages):
    checked_groups(stored, c("id") // 10)
    assert not any("merge groups" in stage.name for stage in stages)


def test_merging_ends_where_it_stops_paying(stored, stages):
    """The sampled blocks share their groups, and neighbours do not."""
    checked_groups(stored, c("id") % (38 * ROWS // TASKS))
    assert sum("merge groups" in stage.name for stage in stages) == 1


def test_no_rows_give_no_groups(stored):
    assert checked_groups(stored, c("id") % 500, c("f") > 2).is_empty()


def test_a_task_reads_what_one_task_stored(stored, stages):
    assert stored.with_row_index().filter(c("index") == c("id")).collect().height == ROWS
    assert [[task for _, task in needs.tasks] for needs in stages[-1].needs] == [[at] for at in range(TASKS)]


def test_a_huge_output_is_shared_out(stages):
    rows = dl.range(TASKS * 10, TASKS).select(pl.int_ranges(pl.when(c("id") < 10).then(600_000).otherwise(1)))
    stored = rows.select(id=pl.first()).explode("id").materialize()
    assert stored.collect()["id"].to_list() == [*range(600_000)] * 10 + [0] * (TASKS - 1) * 10
    assert len(stages[-1].needs) > TASKS


def test_an_executor_holds_only_so_many_groups(monkeypatch):
    monkeypatch.setattr(sizes, "FRAME_BYTES", 2000)
    monkeypatch.setattr(groups, "HELD_GROUP_BYTES", 4000)
    total = steps.Operation("group_by", lambda rows: rows.group_by("k", maintain_order=True).sum())
    merge = groups.Accumulate(groups.Grouping(None, steps.Fused((total,))))
    rows = pl.select(k=pl.int_range(5000) % 2500, n=pl.lit(1, pl.Int64))
    made = list(merge(None, rows.iter_slices(50)))
    assert max(map(len, made)) <= 500
    assert pl.concat(made).equals(rows)

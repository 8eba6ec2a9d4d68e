"""A function's batches, and how many tasks share its rows."""

import contextlib
import os
import time
import uuid

import polars as pl
import pytest

import drumline as dl
from drumline.data.logical.fingerprint import fingerprint, settings_of

pytestmark = pytest.mark.usefixtures("connected")


def noted(rows):
    return rows.with_columns(rows=pl.lit(rows.height), call=pl.lit(uuid.uuid4().hex))


@pytest.mark.parametrize("blocks", [None, 3])
def test_only_the_last_batch_of_a_block_is_short(blocks):
    found = dl.range(9000, blocks).map_batches(noted, batch_size=2048).collect()
    assert found["id"].to_list() == list(range(9000))
    heights = found.unique("call", maintain_order=True)["rows"].to_list()
    assert heights == ([2048, 952] * 3 if blocks else [2048] * 4 + [808])


@pytest.mark.parametrize(("rows", "heights"), [(100, {25}), (2, {1}), (0, set())])
def test_a_small_input_is_dealt_to_as_many_tasks_as_may_run(rows, heights):
    found = dl.range(rows).map_batches(noted, concurrency=4).collect()
    assert found["id"].to_list() == list(range(rows))
    assert set(found["rows"]) == heights


@pytest.mark.parametrize("most", [1, 2])
def test_no_more_calls_overlap_than_were_allowed(most):
    def timed(rows):
        began = time.monotonic()
        time.sleep(0.05)
        return rows.with_columns(began=began, ended=time.monotonic())

    found = pl.concat(dl.range(16, 16).map_batches(timed, concurrency=most).iter_batches())
    assert found["id"].to_list() == list(range(16))
    assert max(((found["began"] <= at) & (at < found["ended"])).sum() for at in found["began"]) <= most


def test_narrow_files_reach_a_function_in_many_tasks(tmp_path):
    for part in range(16):
        pl.select(id=pl.int_range(100_000).shuffle(part)).write_parquet(tmp_path / f"{part}.parquet")
    stored = dl.read_parquet(tmp_path).map_batches(lambda rows: rows).materialize()
    assert stored.count() == 1_600_000
    assert len({ref.task for ref in stored.plan.result.stored.refs}) >= 8


def test_the_options_are_in_a_fingerprint_only_where_given():
    options = {}, {"batch_size": 2}, {"batch_size": 3}, {"concurrency": 2}
    plans = [dl.range(9).map_batches(noted, **each).plan for each in options]
    assert len({fingerprint(plan, []) for plan in plans}) == 4
    assert list(settings_of(plans[0])) == ["fn", "declared"]


@pytest.mark.parametrize("name", ["batch_size", "concurrency"])
@pytest.mark.parametrize("value", [0, 1.5, (1, 2)])
def test_a_bad_count_is_refused(name, value):
    with pytest.raises(dl.PlanError, match=name):
        dl.range(9).map_batches(noted, **{name: value})


def test_batches_may_not_cut_whole_keys():
    with pytest.raises(dl.PlanError, match="keeps whole"):
        dl.range(9).repartition(by="id").map_batches(noted, batch_size=2)


@pytest.mark.parametrize("most", [1, 2])
def test_a_turn_passes_on_when_its_executor_dies(most, tmp_path):
    def dies_once(rows):
        with contextlib.suppress(FileExistsError):
            if 3 in rows["id"]:
                os.mkdir(tmp_path / "died")
                os._exit(1)
        return rows

    found = dl.range(8, 8).map_batches(dies_once, concurrency=most).collect()
    assert found["id"].to_list() == list(range(8))
    assert (tmp_path / "died").exists()

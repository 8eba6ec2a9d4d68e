"""A node of one slot holds at most 150 MB beside its store."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import polars as pl
import psutil
import pytest

import drumline as dl
from benchmarks.preprocessing.awkward_inputs import cases

BOUND_MB = 150


@pytest.fixture(autouse=True)
def one_slot(make_cluster, monkeypatch):
    cluster = make_cluster(nodes=1, slots=1, memory="64MB")
    monkeypatch.setenv("DRUMLINE_DIR", str(cluster.dir))
    with dl.connect():
        yield cluster


def own_nodes_mb(pid=0):
    node = psutil.Process(os.getsid(pid))
    texts = (Path(f"/proc/{each.pid}/smaps_rollup").read_text() for each in [node, *node.children(True)])
    return sum(int(text.partition("Pss_Anon:")[2].split()[0]) for text in texts) >> 10


def check_bound(cluster, run, slots=1):
    node = cluster.pid("n0")
    with ThreadPoolExecutor() as pool:
        running = pool.submit(run)
        while wait([running], 0.01).not_done:
            with contextlib.suppress(OSError, IndexError):  # A process has just ended.
                assert own_nodes_mb(node) <= slots * BOUND_MB
        return running.result()


FIRST_FRAME = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its first frame has 8 KiB")


@pytest.mark.parametrize("times", [10, pytest.param(4000, marks=FIRST_FRAME)])
def test_a_function_that_expands_its_rows_keeps_to_the_bound(times):
    def expand(frame):
        ids = frame.select(id=pl.int_ranges(pl.col("id") * times, (pl.col("id") + 1) * times)).explode("id")
        rows = ids.with_columns(text=pl.col("id").cast(pl.String).str.pad_start(24, "x"))
        return rows.with_columns(mb=own_nodes_mb())

    assert dl.range(2000).map_batches(expand).select(pl.max("mb")).collect().item() <= BOUND_MB


@FIRST_FRAME
def test_a_function_that_expands_its_rows_before_a_shuffle_keeps_to_the_bound(one_slot, tmp_path):
    run, _ = cases(tmp_path, 10_000_000)["expand"]
    for _ in range(20):  # The samples of one query can miss its brief peak.
        check_bound(one_slot, run)


def test_more_ranks_than_a_slot_and_its_store_can_hold_are_refused():
    with pytest.raises(dl.GangRefusedError):
        dl.train(lambda gang: None, workers=8, min_workers=1)


def test_a_block_that_the_store_has_no_room_for_is_refused():
    with pytest.raises(dl.OutOfSpaceError, match=r"get a block whole.*repartition\(n\)"):
        dl.range(25_000_000, blocks=1).map_batches(lambda frame: frame.head(1)).collect()


def test_a_rolling_correlation_keeps_to_the_bound(one_slot):
    rows = dl.range(40_000).with_columns(a=pl.col("id") % 13 / 1, b=pl.col("id") % 7 / 1)
    found = check_bound(one_slot, rows.rolling("id", period="720i").agg(pl.corr("a", "b")).collect)
    assert found["a"].tail(1000).abs().max() < 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its size is estimated from 64 rows")
def test_an_expression_with_a_few_huge_results_keeps_to_the_bound():
    length = pl.when(pl.col("id") % 1000 == 501).then(4_000_000).otherwise(1)
    rows = dl.range(10_000, blocks=1).select(items=pl.int_ranges(length))
    seen = rows.map_batches(lambda frame: pl.select(mb=own_nodes_mb()))
    assert seen.collect()["mb"].max() <= BOUND_MB


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the aggregate holds all of the key's values")
def test_an_aggregate_that_makes_a_list_of_a_hot_key_keeps_to_the_bound(one_slot):
    rows = dl.range(40_000_000).group_by(key=pl.col("id") // 2**40)
    check_bound(one_slot, rows.agg(pl.col("id").hash().reverse().diff().top_k(3)).collect)

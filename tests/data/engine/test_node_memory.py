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
    node = one_slot.pid("n0")
    with ThreadPoolExecutor() as pool:
        for _ in range(20):  # The samples of one query can miss its brief peak.
            running = pool.submit(run)
            while wait([running], 0.01).not_done:
                with contextlib.suppress(OSError, IndexError):  # A process has just ended.
                    assert own_nodes_mb(node) <= BOUND_MB
            running.result()


SHARING = pytest.mark.xfail(strict=True, raises=AssertionError, reason="each rank is a process")


@pytest.mark.parametrize("workers", [1, pytest.param(8, marks=SHARING)])
def test_ranks_that_share_a_slot_keep_to_the_bound(workers, monkeypatch):
    # Members load the trainers that their program has, and other tests may have imported some here.
    monkeypatch.setattr("drumline.training.api.PRELOADED", ())

    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                pass
        gang.barrier()
        mb = own_nodes_mb()
        gang.barrier()
        return mb

    assert max(dl.train(fit, dl.range(800), workers=workers, min_workers=1).values) <= BOUND_MB

"""Ranks that share a slot and whole blocks keep to the node's bound, even once its store is full."""

import contextlib
import os
import time
import weakref
from concurrent.futures import ThreadPoolExecutor, wait
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.data.operators.block_room import room_for
from drumline.data.operators.steps import whole_block
from drumline.runtime.context import current_worker
from tests.data.engine.test_node_memory import BOUND_MB, check_bound, own_nodes_mb
from tests.faults import outside
from tests.support.waiting import wait_for

STORE_MB = 640


@pytest.fixture
def full_store(make_cluster, monkeypatch):
    def noise(frame):
        return pl.DataFrame({"x": np.random.PCG64(frame["id"][0]).random_raw(2**20)})

    def fill(slots):
        cluster = make_cluster(nodes=1, slots=slots, memory=f"{STORE_MB}MB")
        monkeypatch.setenv("DRUMLINE_DIR", str(cluster.dir))
        sessions.enter_context(dl.connect())
        return dl.range(60, blocks=60).map_batches(noise).materialize()

    with contextlib.ExitStack() as sessions:
        yield fill


def whole_mb():
    def measure():
        with contextlib.suppress(OSError, IndexError):  # A process has just ended.
            return own_nodes_mb() + (os.fstat(current_worker().store._pins.arena_fd).st_blocks * 512 >> 20)

    return wait_for(measure, "a measure of all processes")


@pytest.mark.parametrize("workers", [1, 8])
def test_ranks_that_share_a_slot_keep_to_the_bound(full_store, workers, monkeypatch):
    # Members load the trainers that their program has, and other tests may have imported some here.
    monkeypatch.setattr("drumline.training.api.PRELOADED", ())

    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                pass
        gang.barrier()
        mb = whole_mb()
        gang.barrier()
        return mb

    rows = full_store(slots=1)
    total = rows.select(pl.col("x").max()).collect().item()
    assert max(dl.train(fit, dl.range(800), workers=workers, min_workers=1).values) <= STORE_MB + BOUND_MB
    assert rows.select(pl.col("x").max()).collect().item() == total


@pytest.mark.parametrize("slots", [1, 2])
def test_functions_that_get_large_blocks_keep_to_the_bound_by_taking_turns(full_store, slots):
    def measure(frame):
        time.sleep(0.5)  # So that another slot's block would be there too.
        return pl.select(rows=frame.height, mb=whole_mb())

    rows = full_store(slots)
    found = dl.range(3 * 25_000_000, blocks=3).map_batches(measure).collect()
    assert found["rows"].to_list() == [25_000_000] * 3
    assert found["mb"].max() <= STORE_MB + slots * BOUND_MB
    assert rows.count() == 60 * 2**20


def test_a_large_block_is_whole_after_an_expression_and_when_it_is_returned(full_store):
    _, rows = full_store(slots=1), dl.range(count := 20_000_000, blocks=1).with_columns(pl.col("id") + 1)
    assert rows.map_batches(lambda frame: pl.select(frame.height)).collect().item() == count
    assert rows.map_batches(lambda frame: frame).materialize().count() == count


def test_widened_blocks_that_wait_for_room_keep_to_the_bound(full_store):
    def measure(frame):
        time.sleep(0.5)
        return frame.select(pl.len(), pl.sum("id"), last=pl.col("wide").last().arr.last(), mb=whole_mb())

    rows, count = full_store(slots=3), 2_400_000
    widened = dl.range(3 * count, blocks=3).with_columns(
        wide=pl.concat_arr(pl.col("id") + at for at in range(5))
    )
    found = widened.map_batches(measure).collect()
    assert found["len"].to_list() == [count] * 3 and found["id"].sum() == sum(range(3 * count))
    assert found["last"].to_list() == [count * at + 3 for at in (1, 2, 3)]
    assert found["mb"].max() <= STORE_MB + 3 * BOUND_MB
    assert rows.count() == 60 * 2**20


def test_a_block_that_outgrows_its_room_waits_on_disk_and_not_in_memory():
    def frames():
        for at in range(8):
            yield (
                made := pl.select(id=pl.int_range(at << 20, at + 1 << 20), kind=pl.lit("a", pl.Categorical))
            )
            alive.append(weakref.ref(made))
            del made

    def take_room(least, wanted):
        asked.append((least, sum(each() is not None for each in alive)))
        return least, lambda: None

    alive, asked, store = [], [], SimpleNamespace(take_room=take_room)
    [block] = whole_block("f", None, 0, SimpleNamespace(store=store), frames())
    assert block["id"].equals(pl.int_range(8 << 20, eager=True)) and block.schema["kind"] == pl.Categorical
    assert asked[-1][0] >= room_for(64 << 20) and asked[-1][1] == 0


def test_what_a_function_makes_of_its_first_frame_takes_room(full_store):
    def expand(frame):
        mb = whole_mb()
        ids = pl.select(id=pl.int_range(frame.height * 16_000))
        return ids.with_columns(mb=max(mb, whole_mb()) * bool(frame["id"][0]))  # The first has no warning.

    rows = full_store(slots=1)
    seeds = dl.range(4 * 1024).repartition(4).select("id")
    made = seeds.map_batches(expand).map_batches(lambda frame: frame.select(pl.max("mb"), after=whole_mb()))
    assert max(made.collect().max().row(0)) <= STORE_MB + BOUND_MB
    assert rows.count() == 60 * 2**20


def test_scattering_rows_of_one_byte_keeps_to_the_bound(make_cluster, monkeypatch):
    def fit(gang):
        return sum(len(batch["x"]) for epoch in gang.epochs(1) for batch in epoch.batches(100_000))

    cluster = make_cluster(nodes=1, slots=2, memory="64MB")
    monkeypatch.setenv("DRUMLINE_DIR", str(cluster.dir))
    monkeypatch.setattr("drumline.training.api.PRELOADED", ())
    with dl.connect():
        rows = dl.range(count := 40_000_000, blocks=2).select(x=(pl.col("id") % 100).cast(pl.Int8))
        assert check_bound(cluster, lambda: dl.train(fit, rows, workers=1), slots=2).values == [count]


@pytest.mark.parametrize("kind", [pl.Int8, pl.Int32, pl.Int64])
def test_narrow_scattered_rows_keep_to_the_bound_of_a_lone_slot(make_cluster, monkeypatch, kind):
    def fit(gang):
        return sum(len(batch["x"]) for epoch in gang.epochs(1) for batch in epoch.batches(100_000))

    cluster = make_cluster(nodes=1, slots=1, memory="64MB")
    monkeypatch.setenv("DRUMLINE_DIR", str(cluster.dir))
    monkeypatch.setattr("drumline.training.api.PRELOADED", ())
    pids, disks = {"n0": cluster.pid("n0")}, {"n0": cluster.disk("n0")}
    with dl.connect(), ThreadPoolExecutor() as pool:
        rows = dl.range(count := 40_000_000, blocks=2).select(x=(pl.col("id") % 100).cast(kind))
        running, most = pool.submit(dl.train, fit, rows, workers=1), 0
        while wait([running], 0.01).not_done:
            sample = outside.sample(pids, disks)
            most = max(most, sample.shared_bytes["n0"] + sample.private_bytes["n0"] >> 20)
    assert running.result().values == [count] and most <= 64 + BOUND_MB


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one task runs even where no node has room")
def test_ranks_that_fill_every_node_keep_to_the_bound_while_their_rows_are_made(make_cluster, monkeypatch):
    def fit(gang):
        return max(batch["mb"].max() for epoch in gang.epochs(1) for batch in epoch.batches(100_000))

    cluster = make_cluster(nodes=1, slots=1, memory="16MB")
    monkeypatch.setenv("DRUMLINE_DIR", str(cluster.dir))
    monkeypatch.setattr("drumline.training.api.PRELOADED", ())
    with dl.connect():
        rows = dl.range(20_000_000, blocks=40).map_batches(lambda frame: frame.with_columns(mb=whole_mb()))
        trained = dl.train(fit, rows, workers=2, min_workers=1, shuffle="blocks")
    assert max(trained.values) <= 16 + BOUND_MB


@pytest.mark.parametrize("slots", [1, 2])
def test_a_function_that_adds_a_column_gets_every_block_within_the_limit(make_cluster, monkeypatch, slots):
    monkeypatch.setenv("DRUMLINE_DIR", str(make_cluster(nodes=1, slots=slots, memory="256MB").dir))
    with dl.connect():
        rows = dl.range(count := 3 * 100 * 2**17, blocks=3)
        assert rows.map_batches(lambda frame: frame.with_columns(twice=pl.col("id") * 2)).count() == count

"""A run keeps the blocks of the version of the dataset's record that it began with.

`dataset-record-N.bin` is what `record_of(rows().plan)` gave in the first release with version N, and
`dataset-record-N-uneven.bin` the same for `uneven_rows`. Changing those functions outdates the files.
"""

import asyncio
import contextlib
import time
from functools import partial
from pathlib import Path

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.data.block_stream import open_block_stream
from drumline.data.logical.optimizer import node_keys, optimize
from drumline.data.logical.plan import ByRow
from drumline.data.planner import query, record, sizes
from drumline.data.resuming import rematerialized
from tests.training.programs import began_at, order_sensitive

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col


def rows():
    """Later versions cut or order each of these differently."""

    def exploded(seeds):
        return seeds.select(id=pl.int_ranges(c("id"), c("id") + 1000)).explode("id")

    largest = dl.range(3_000_000).group_by(key=c("id") * 0).agg((c("id") * 7919 % 1_000_003).top_k(40))
    return dl.concat(
        [
            exploded(dl.range(5000, blocks=1)),
            exploded(dl.range(5000).repartition(1)).materialize(),
            exploded(dl.range(6000).map_batches(lambda frame: frame)).map_batches(
                lambda frame: frame, schema={"id": pl.Int64}
            ),
            largest.select("id").explode("id"),
        ]
    )


def by_key():
    """Version 2 moves rows when it cuts these, so that a function still gets whole keys."""
    seeds = dl.range(5000).with_columns(key=c("id") % 100).repartition(1, by="key")
    exploded = seeds.with_columns(n=pl.int_ranges(0, 1000 + c("id") * 0)).explode("n")
    return exploded.map_batches(
        lambda frame: frame.filter(c("n") < 1), schema=dict.fromkeys(["id", "key", "n"], pl.Int64)
    )


def uneven_rows():
    is_wide = c("id") % 400 == 0
    text = c("id").cast(pl.String).str.pad_start(pl.when(is_wide).then(30_000).otherwise(1))
    ordered = dl.range(1_000_000, blocks=10).with_columns(is_wide=is_wide, text=text).sort("is_wide")
    return dl.concat([by_key().select("id"), ordered.select(id=c("id") + c("text").str.len_bytes())])


def record_of(plan, saved=None):
    session = dl.connect()

    async def make_all():
        stream = await open_block_stream(
            session, plan, lambda frame: ([frame["id"].to_numpy()], b""), "rows", saved
        )
        try:
            stream.want(partitions := range(await stream.start()))
            while not all(map(stream.ready, partitions)):
                if stream.failed.done():
                    raise stream.failed.result()
                await asyncio.sleep(0.01)
            return b"".join(await stream.record())
        finally:
            stream.close()

    return session.run(make_all())


def kept(version, plan):
    return (
        Path(__file__)
        .with_name(f"dataset-record-{version}{'-uneven' * (plan is uneven_rows)}.bin")
        .read_bytes()
    )


@pytest.mark.parametrize("plan", [rows, uneven_rows])
def test_an_old_record_gets_its_own_blocks_and_stays_old(plan):
    saved = kept(1, plan)
    old, new = record.decode(saved), record.decode(record_of(plan().plan))
    assert record.decode(record_of(rematerialized(plan().plan, saved), saved)) == old
    assert (old.version, new.version) == (1, record.VERSION)
    assert new.outputs != old.outputs


@pytest.mark.parametrize("plan", [rows, uneven_rows])
@pytest.mark.parametrize("version", [2, 3, 4])
def test_a_later_record_gets_its_own_blocks(plan, version, monkeypatch):
    saved = kept(version, plan)
    with monkeypatch.context() as patch:
        patch.setattr(query, "QueryRecord", partial(record.QueryRecord, version))
        built = plan().plan
    assert record.decode(record_of(built, saved)).outputs == record.decode(saved).outputs


def joined():
    facts = dl.range(2_000_000).with_columns(key=c("id") % 50_000)
    totals = facts.group_by("key").agg(total=c("id").sum())
    rows = facts.join(totals, on="key").join(dl.range(900_000), on="id", how="full", coalesce=True)
    return rows.sort("total").with_row_index().repartition(by="key")


def test_a_planner_that_would_choose_otherwise_follows_the_record(monkeypatch):
    saved = record_of(joined().plan)
    for name, value in {"BROADCAST_BYTES": 1, "PARTS": 2, "MAX_BUCKETS": 3, "MAX_TASKS": 2}.items():
        monkeypatch.setattr(sizes, name, value)
    assert record.decode(record_of(joined().plan)).outputs != record.decode(saved).outputs
    assert record.decode(record_of(joined().plan, saved)) == record.decode(saved)


def test_a_run_on_materialized_rows_resumes_under_a_planner_that_would_choose_otherwise(monkeypatch):
    def data():
        totals = dl.range(600_000).group_by(id=c("id") % 300_000).len().materialize()
        return totals.join(dl.range(300_000), on="id").select("id").materialize()

    def train(name, rows, epochs, resume=False):
        return dl.train(order_sensitive(epochs, 50_000), rows, workers=1, name=name, resume=resume).values

    before = data()
    straight = train("straight on materialized", before, 2)
    train("materialized", before, 1)
    for name, value in {"BROADCAST_BYTES": 1, "COARSE_PARTS": 1, "MAX_BUCKETS": 1}.items():
        monkeypatch.setattr(sizes, name, value)
    after = data()
    assert after.plan.version != before.plan.version
    assert train("materialized", after, 2, resume=True) == straight
    with pytest.raises(dl.ResumeError, match="data was"):
        train("materialized", after.filter(c("id") > 0).materialize(), 3, resume=True)


def test_stage_keys_do_not_depend_on_what_the_optimiser_adds():
    plan = joined().plan

    def keys(wanted):
        found = node_keys(optimize(plan, wanted))
        return len(found), [key for node, key in found.items() if not isinstance(node, ByRow)]

    (few, plain), (more, pruned) = keys(None), keys(frozenset(["total"]))
    assert more > few
    assert plain == pruned
    assert len(set(plain)) == len(plain)


@pytest.mark.parametrize("version", [1, 2])
def test_an_old_run_on_materialized_rows_resumes(monkeypatch, version):
    old = f"old {version}"

    def fit(gang, stops):
        state = np.zeros(1, np.int64)
        gang.track(state=state)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(500_000):
                while stops and gang.step == 11:
                    with contextlib.suppress(dl.ResumeError):
                        raise RuntimeError(f"stopped after step {dl.load_checkpoint(old).step} was saved")
                    time.sleep(0.05)
                state[:] = state * 31 + batch["id"] @ np.arange(len(batch["id"]))
        return began_at(gang), state.item()

    def train(name, stops=False, resume=False):
        options = {"workers": 1, "name": name, "checkpoint_every": 10, "resume": resume, "changed": ["stops"]}
        return dl.train(partial(fit, stops=stops), rows().materialize(), **options).values

    with monkeypatch.context() as patch:
        patch.setattr(query, "QueryRecord", partial(record.QueryRecord, version))
        [(_, straight)] = train(f"straight {version}")
        with pytest.raises(dl.Error, match="stopped after step 10"):
            train(old, stops=True)
    assert train(old, resume=True) == [(10, straight)]


def test_an_old_run_on_collected_rows_resumes_as_its_refusal_says(monkeypatch):
    def train(name, epochs, resume=False):
        collected = dl.from_polars(by_key().collect())
        return dl.train(order_sensitive(epochs, 500), collected, workers=1, name=name, resume=resume).values

    with monkeypatch.context() as patch:
        patch.setattr(query, "QueryRecord", partial(record.QueryRecord, version=1))
        straight = train("straight on collected", 2)
        train("collected", 1)
    with pytest.raises(dl.ResumeError, match="run it with DRUMLINE_DATASET_VERSION=1"):
        train("collected", 2, resume=True)
    monkeypatch.setenv("DRUMLINE_DATASET_VERSION", "1")
    assert train("collected", 2, resume=True) == straight
    monkeypatch.setenv("DRUMLINE_DATASET_VERSION", "0.1.0")
    with pytest.raises(dl.PlanError, match="must be a number from 1 to"):
        dl.range(1).count()


def test_a_later_record_is_refused():
    with pytest.raises(dl.ResumeError, match=f"format {record.VERSION + 1}"):
        record.decode(record.encode_blob(record.VERSION + 1, []))

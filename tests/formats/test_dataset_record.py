"""A run that began with version 1 of the dataset's record keeps that version's blocks.

`dataset-record-1.bin` is what `record_of(rows().plan)` gave in release 0.1.0. Changing `rows` outdates it.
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
from drumline.data.engine import query, record
from drumline.data.engine.api import rematerialized
from drumline.data.engine.feed import open_feed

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


def record_of(plan, saved=None):
    session = dl.connect()
    feed = open_feed(session, plan, lambda frame: ([frame["id"].to_numpy()], b""), "rows", saved)

    async def make_all():
        try:
            feed.demand(partitions := range(await feed.start()))
            while not all(map(feed.ready, partitions)):
                if feed.failed.done():
                    raise feed.failed.result()
                await asyncio.sleep(0.01)
            return b"".join(feed.record())
        finally:
            await feed.close()

    return session.run(make_all())


def test_an_old_record_gets_its_own_blocks_and_stays_old():
    saved = Path(__file__).with_name("dataset-record-1.bin").read_bytes()
    old, new = record.decode(saved), record.decode(record_of(rows().plan))
    assert record.decode(record_of(rematerialized(rows().plan), saved)) == old
    assert (old.version, new.version) == (1, record.VERSION)
    assert new.outputs != old.outputs


def test_an_old_run_on_materialized_rows_resumes(monkeypatch):
    def fit(gang, stops):
        began_at, state = gang.step, np.zeros(1, np.int64)
        gang.track(state=state)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(500_000):
                while stops and gang.step == 11:
                    with contextlib.suppress(dl.ResumeError):
                        raise RuntimeError(f"stopped after step {dl.load_checkpoint('old').step} was saved")
                    time.sleep(0.05)
                state[:] = state * 31 + batch["id"] @ np.arange(len(batch["id"]))
        return began_at, state.item()

    def train(name, stops=False, resume=False):
        options = {"workers": 1, "name": name, "checkpoint_every": 10, "resume": resume}
        return dl.train(partial(fit, stops=stops), rows().materialize(), **options).values

    with monkeypatch.context() as patch:
        patch.setattr(query, "QueryRecord", partial(record.QueryRecord, version=1))
        [(_, straight)] = train("straight")
        with pytest.raises(dl.Error, match="stopped after step 10"):
            train("old", stops=True)
    assert train("old", resume=True) == [(10, straight)]


def test_a_later_record_is_refused():
    with pytest.raises(dl.ResumeError, match=f"format {record.VERSION + 1}"):
        record.decode(record.encode_piece(record.VERSION + 1, []))

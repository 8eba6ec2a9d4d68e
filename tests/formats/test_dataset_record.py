"""A run that began with version 1 of the dataset's record keeps that version's blocks.

`dataset-record-1.bin` is what `record_of(rows())` gave in release 0.1.0. Changing `rows` outdates it.
"""

import asyncio
from pathlib import Path

import polars as pl
import pytest

import drumline as dl
from drumline.data.engine import record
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


def record_of(dataset, saved=None):
    session = dl.connect()
    feed = open_feed(session, dataset.plan, lambda frame: ([frame["id"].to_numpy()], b""), "rows", saved)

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
    old, new = record.decode(saved), record.decode(record_of(rows()))
    assert record.decode(record_of(rows(), saved)) == old
    assert (old.version, new.version) == (1, record.VERSION)
    assert new.outputs != old.outputs


def test_a_later_record_is_refused():
    with pytest.raises(dl.ResumeError, match=f"format {record.VERSION + 1}"):
        record.decode(record.encode_piece(record.VERSION + 1, []))

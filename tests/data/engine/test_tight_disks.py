"""Rows are stored a second time only if the stores and disks have room for that."""

import asyncio
import json
from types import SimpleNamespace
from unittest import mock

import pytest

from drumline.data.block_stream import BlockStream

GB = 10**9


@pytest.mark.parametrize(
    ("spare_gb", "made", "has_lost_node", "copies"),
    [(23, 1000, True, False), (5, 34_000, True, False), (900, 34_000, False, False), (900, 1000, True, True)],
)
def test_second_copies_of_six_terabytes_begin_only_if_all_fit(spare_gb, made, has_lost_node, copies):
    stage = SimpleNamespace(
        needs=range(34_000), recorded=range(made), missing=range(made, 34_000), usual_bytes=182 * 10**6
    )
    stream = mock.Mock(_stage=stage, _second_copies=None, _no_room_until_s=0)
    stream.engine.session.nodes = {at: SimpleNamespace(zone="", host=at) for at in range(300)}
    stream.engine.session.caller.attempt = 0
    stream.engine.stores.spare_bytes = mock.AsyncMock(return_value=300 * spare_gb * GB)
    for training_s in (1200, 1201):
        asyncio.run(BlockStream.consider_second_copies(stream, has_lost_node, training_s))
    assert stream.keep_second_copies.called == copies
    assert copies or stream.engine.stores.spare_bytes.await_count == has_lost_node


PROGRAM = """
import json
import numpy as np
import polars as pl
import drumline as dl
from drumline.data.scheduler.stage import Stage
from drumline.data.scheduler.stores import Stores

COUNT, shares, move, spare_bytes = 3_000_000, [], Stage.move, Stores.spare_bytes

def noting(stage, task, holder):
    move(stage, task, holder)
    if stage.is_urgent:
        shares.append(1 - len(stage.missing) / len(stage.needs))

async def scaled(stores):
    return await spare_bytes(stores) * {room}

Stage.move, Stores.spare_bytes = noting, scaled
dl.connect()
rows = dl.range(COUNT, 96).with_columns(**{{f"c{{at}}": pl.col("id") + at for at in range(3)}}).materialize()

def fit(gang):
    gang.track(totals=(totals := np.zeros(3, np.int64)))
    for epoch in gang.epochs(3):
        for batch in epoch.batches(20_000):
            totals[epoch.index] += batch["id"].sum()
    return totals

assert list(sum(dl.train(fit, rows, workers=2, shuffle=False).values)) == [sum(range(COUNT))] * 3
print(json.dumps(max(shares)))
"""


@pytest.mark.parametrize("room", [0, 1])
def test_materialized_rows_are_kept_as_blocks_too_only_if_those_fit(make_cluster, room):
    cluster = make_cluster(nodes=2, slots=2, memory="32MB")
    most_stored = json.loads(cluster.run(PROGRAM.format(room=room)).stdout.splitlines()[-1])
    assert most_stored == 1 if room else most_stored < 0.8

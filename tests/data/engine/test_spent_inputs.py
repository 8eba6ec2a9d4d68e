"""Stored blocks go once the last stage has used them, and that costs a loss nothing."""

import json
import textwrap
from collections import Counter

import pytest

from drumline.data.scheduler.spent import SpentInputs
from tests.data.engine.test_scheduler import World


def free_spent(world):
    spent = SpentInputs(world.last, {world.scan, world.pairs, world.partial, world.side})
    for task in range(len(world.last.needs)):
        for source in spent.after(task):
            world.scheduler.release_unless_needed(source)


def finished_world():
    """One node has lost its executors before the last stage, as to a gang."""
    world = World()
    world.scheduler.demand("side", world.side, [0])
    world.settle()
    world.scheduler.stop_executors_on("n0")
    world.scheduler.demand("feed", world.last, range(16))
    world.settle()
    return world


def test_blocks_stay_if_their_rows_lie_on_another_node():
    world = finished_world()
    apart = {task for task in range(16) if world.pairs.holders[task] != world.last.holders[task]}
    free_spent(world)
    assert 4 <= len(apart) <= 6
    assert world.pairs.missing == set(range(16)) - apart


@pytest.mark.parametrize("nodes", [["n0"], ["n1"], ["n2", "n3"], ["n1", "n0", "n2"]])
def test_freeing_adds_nothing_to_a_loss(nodes):
    def redone(frees):
        world = finished_world()
        world.runs.clear()
        for node in nodes:
            if frees:
                free_spent(world)
            world.scheduler.node_lost(node)
            world.settle()
        assert not world.last.missing
        return Counter(world.runs)

    assert redone(frees=True) == redone(frees=False)


def test_blocks_stay_for_a_task_that_waits_to_read_them():
    world = finished_world()
    for node in ("n1", "n2", "n3"):
        world.scheduler.stop_executors_on(node)
    world.scheduler.drop_outputs(world.partial)
    world.scheduler.demand("partial", world.partial, range(16))
    world.decide()
    free_spent(world)
    assert not world.pairs.missing


PROGRAM = """
import json, time
import numpy as np
import polars as pl
import drumline as dl
from drumline.data.scheduler.executors import Engine, engine_of
from drumline.protocol.store_messages import ListObjects

session, c = dl.connect(), pl.col
Engine.close = lambda engine, stages: None
pairs = dl.range(2_000_000, 32).map_batches(lambda frame: frame.with_columns(k=c("id") % 9, f=c("id").sin()))
rows = pairs.join(pairs.group_by("k").agg(n=pl.len()), on="k")

def fit(gang, epochs):
    gang.track(total=(total := np.zeros(1, np.int64)))
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(50_000):
            total += batch["id"].sum()
    return int(total[0]) // epochs

async def census():
    engine = engine_of(session)
    [stored] = [stage for stage in engine._stages.values() if "map_batches" in stage.name]
    held = [await engine.stores.ask(node, ListObjects(stored.group)) for node in session.nodes]
    # Blocks rightly stay if their rows were made on the other node, which depends on the host's load.
    last = [stage for stage in engine._stages.values() if "join" in stage.name][-1]
    apart = {
        source
        for task, needs in enumerate(last.needs)
        for stage, source in needs.tasks
        if stage is stored and stored.holders[source] not in (None, last.holders[task])
    }
    staying = sum(task in apart for task, _, _ in stored.objects())
    return sum(map(len, held)), sum(1 for _ in stored.objects()), staying

def report(total):
    assert total == sum(range(2_000_000))
    print(json.dumps(session.run(census())))
"""


@pytest.mark.parametrize(
    ("use", "frees"),
    [
        ("kept = rows.materialize(); report(kept.select(c('id').sum()).collect().item())", True),
        ("report(dl.train(lambda gang: fit(gang, 2), rows, workers=1, shuffle='blocks').values[0])", True),
        ("report(dl.train(lambda gang: fit(gang, 1), rows, workers=1, shuffle='blocks').values[0])", False),
        ("report(dl.train(lambda gang: fit(gang, 1), rows, workers=1).values[0])", True),
    ],
    ids=["materialized", "read twice", "read once, so a restart makes rows again", "scattered"],
)
def test_the_stores_drop_spent_blocks(make_cluster, use, frees):
    cluster = make_cluster(nodes=2, slots=2, memory="32MB")
    held, made, staying = json.loads(cluster.run(PROGRAM + textwrap.dedent(use)).stdout.splitlines()[-1])
    assert held - staying < (made - staying) / 2 if frees else held == made

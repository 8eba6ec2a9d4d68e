"""A bucket's second pass and its reducers meet on one node, and no executor waits for that."""

import random

from drumline.data.scheduler.stage import Needs, Site
from tests.data.engine.test_scheduler import World

NODES, SLOTS, BUCKETS, SHARES = 48, 8, 256, 9


def two_stages():
    world, sites = World(NODES, SLOTS), [Site() for _ in range(BUCKETS)]
    split = world.stage("split", [Needs(site=site) for site in sites for _ in range(SHARES)])
    reduce = world.stage("reduce", [Needs([split], site=site) for site in sites for _ in range(SHARES)])
    return world, split, reduce


def run_unevenly(world, stage):
    """Nodes differ in pace by up to a half, and tasks by a fifth."""
    draw, ends = random.Random(1), {}
    pace = {f"n{node}": draw.uniform(1, 1.5) for node in range(NODES)}
    world.scheduler.demand(stage.name, stage, range(len(stage.needs)))
    world.decide()
    while world.running:
        started = sum(name == stage.name for name, _ in world.runs)
        assert len(world.running) == NODES * SLOTS or started == len(stage.needs)
        for executor in world.running.keys() - ends.keys():
            ends[executor] = world.now + pace[world.node_of[executor]] * draw.uniform(1, 1.2)
        world.now = ends.pop(executor := min(ends, key=ends.get))
        world.finish(executor)
        world.decide()


def test_most_of_what_reducers_read_is_on_their_own_nodes():
    world, split, reduce = two_stages()
    run_unevenly(world, split)
    run_unevenly(world, reduce)
    local = sum(
        split.holders[task // SHARES * SHARES :][:SHARES].count(node)
        for task, node in enumerate(reduce.holders)
    )
    assert local > 0.7 * SHARES * len(reduce.holders)


def test_a_lost_nodes_tasks_are_shared_by_the_cluster():
    world, split, reduce = two_stages()
    world.scheduler.demand("reduce", reduce, range(len(reduce.needs)))
    world.settle()
    lost = split.holders.count("n3")
    world.scheduler.node_lost("n3")
    world.decide()
    assert [stage for stage, _ in world.running.values()] == [split] * lost
    assert len({world.node_of[executor] for executor in world.running}) > lost // 2

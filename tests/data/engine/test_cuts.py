"""Only what reaches a function is cut finely."""

import polars as pl

import drumline as dl
from drumline.data.logical.optimizer import optimize
from drumline.data.logical.plan import MapBatches, consumers, walk
from drumline.data.planner.cuts import coarse_nodes, with_unseen_frames

CALLED = dl.range(10).repartition(by="id").map_batches(lambda frame: frame, schema={"id": pl.Int64})


def fine(dataset):
    plan = optimize(dataset.plan)
    return {type(node).__name__ for node in set(walk(plan)) - coarse_nodes(plan)}


def joins_shared_frames(dataset):
    plan = optimize(dataset.plan)
    unseen, uses = with_unseen_frames(plan) & coarse_nodes(plan), consumers(plan)
    return any(uses[node] > 1 for node in unseen)


def test_the_steps_before_a_shuffle_and_after_a_function_are_coarse():
    assert fine(CALLED.group_by("id").len()) == {"Repartition", MapBatches.__name__}


def test_a_scan_or_join_that_feeds_a_function_is_fine():
    assert fine(dl.range(10).map_batches(lambda frame: frame)) == {"Read", "MapBatches"}
    assert "Join" in fine(dl.range(10).join(dl.range(5), on="id").map_batches(lambda frame: frame))


def test_a_functions_frames_are_joined_only_where_nothing_could_show_it():
    counted = CALLED.join(CALLED.group_by("id").len(), on="id")
    assert joins_shared_frames(counted)
    assert not joins_shared_frames(counted.with_row_index())
    assert not joins_shared_frames(dl.concat([CALLED, counted.select("id")]))

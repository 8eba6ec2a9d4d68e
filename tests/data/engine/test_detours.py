"""Tasks that wait for one slow store get their inputs from elsewhere."""

import time

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.scheduler import attempts, detours, scheduler
from drumline.data.scheduler.stage import Needs
from tests.data.engine.test_scheduler import World, output
from tests.simulation.shuffles import RobbedNight, Shape, without_detours


def held_up(is_pure=True, readers=3, second=None):
    """Readers on several nodes have waited long for the outputs of one, and other executors are idle."""
    world = World(nodes=8, slots=1)
    made = world.stage("made", [Needs()] * readers)
    read = world.stage("read", [Needs((), [(made, at)]) for at in range(readers)])
    made.is_pure, made.calm_s, read.calm_s = is_pure, 0.5, 0.5
    for at in range(readers):
        world.scheduler.found("slow", made, at, output())
        if second:
            world.scheduler.copied(second, made, at, output())
    world.scheduler.demand("query", read, range(readers))
    world.decide()
    world.runs.clear()
    world.now += 0.9
    world.scheduler.tick(world.now)
    world.decide()
    assert not world.runs
    world.now += 0.5
    for executor in world.scheduler._idle:
        world.scheduler._executors[executor].since = world.now
    world.scheduler.tick(world.now)
    world.decide()
    return world, made


def finish(world, stage, made=None):
    for executor in [each for each, task in world.running.items() if task[0] is stage]:
        world.finish(executor, made)
    world.decide()


def test_the_inputs_are_made_again_and_only_then_get_new_readers():
    world, made = held_up()
    assert sorted(world.runs) == [("made", at) for at in range(3)]
    finish(world, made)
    assert "slow" not in made.holders and set(made.seconds.values()) == {"slow"}
    assert sorted(world.runs[3:]) == [("read", at) for at in range(3)]


def test_second_copies_stand_in_even_for_a_users_function():
    world, made = held_up(is_pure=False, second="other")
    assert set(made.holders) == {"other"} and sorted(world.runs) == [("read", at) for at in range(3)]


@pytest.mark.parametrize("case", [{"is_pure": False}, {"readers": 1}])
def test_no_users_function_runs_again_and_a_lone_reader_blames_no_store(case):
    assert not held_up(**case)[0].runs


def test_an_input_that_comes_back_different_is_left_where_it_was():
    world, made = held_up()
    finish(world, made, output("other"))
    assert set(made.holders) == {"slow"} and not made.seconds and not world.errors


def test_a_detour_ends_with_its_reader():
    world, made = held_up()
    finish(world, next(stage for stage, _ in world.running.values() if stage is not made))
    for _ in range(3):
        world.now += scheduler.NEEDLESS_S + 0.01
        world.scheduler.tick(world.now)
        world.decide()
    assert not world.running


def test_a_robbed_machine_costs_a_shuffles_tail_less():
    def seconds():
        return RobbedNight(Shape(24, 4, 0.5, 96, 1.0, 48, 1.5, shares=24), 0, from_s=30).run(600)

    with without_detours():
        before = seconds()
    assert seconds() < before - 3


def test_rows_and_their_order_are_the_same_and_nothing_stays(connected, monkeypatch):
    def slowly(frame):
        time.sleep(0.5)
        return frame

    rows = (
        dl.range(100_000, 16).with_columns(k=pl.col("id") % 5000).repartition(3, by="k").map_batches(slowly)
    )
    expected, turned, swap = rows.collect(), [], attempts.Attempts._swap

    def noting(self, stage, task):
        turned.append(swap(self, stage, task))
        return turned[-1]

    monkeypatch.setattr(attempts.Attempts, "_swap", noting)
    monkeypatch.setattr(scheduler, "is_held_up", lambda *_: True)
    monkeypatch.setattr(detours, "READERS_TO_BLAME", 0)
    monkeypatch.setattr(detours, "LATE_FACTOR", 1000)
    monkeypatch.setattr(scheduler, "IDLE_S", 5)
    while not any(turned):
        assert_frame_equal(rows.collect(), expected)
    connected.wait_for_status(lambda status: not any(node["store_bytes"] for node in status["nodes"]))

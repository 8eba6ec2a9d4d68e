"""With many executors, one call carries several short tasks."""

import itertools
import random
from collections import Counter

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.data.operators.work import Output, Part
from drumline.data.scheduler import effects
from drumline.data.scheduler import scheduler as s
from drumline.data.scheduler.stage import Needs, Stage

SLOTS, WIDTH = 200, 4000


class World:
    def __init__(self):
        self.scheduler, self.now, self.names = s.Scheduler(), 1.0, itertools.count()
        self.scheduler.slots = SLOTS
        self.first = Stage("first", "first", [Needs()] * WIDTH)
        self.last = Stage("last", "last", [Needs((), [(self.first, at)]) for at in range(WIDTH)])
        self.node_of, self.running, self.sizes, self.runs, self.errors = {}, {}, [], Counter(), []
        for stage in self.first, self.last:
            self.scheduler.open(stage)

    def decide(self):
        while len(self.node_of) < SLOTS:
            number = next(self.names)
            self.node_of[f"e{number}"] = f"n{number % 10}"
            self.scheduler.executor_started(f"e{number}", f"n{number % 10}", self.now)
        self.scheduler.tick(self.now)
        begun = {}
        for effect in self.scheduler.decide(self.now):
            match effect:
                case effects.RunTask(executor, stage, task):
                    assert executor not in self.running
                    assert all(source.holders[at] for source, at in stage.needs[task].tasks)
                    begun.setdefault(executor, []).append((stage, task))
                    self.runs[stage.name, task] += 1
                case effects.Stop(executor):
                    self.running.pop(executor, None)
                    del self.node_of[executor]
                case effects.Failed(_, error):
                    self.errors.append(error)
        assert all(len({stage for stage, _ in tasks}) == 1 for tasks in begun.values())
        self.sizes += map(len, begun.values())
        self.running |= begun

    def settle(self, stage, task_s=0.1, goes_wrong=lambda executor, tasks: False):
        self.scheduler.demand("query", stage, range(WIDTH))
        ends = {}
        while stage.missing and not self.errors:
            self.decide()
            assert self.now < 1000
            ends = {
                name: ends.get(name, self.now + task_s * len(tasks)) for name, tasks in self.running.items()
            }
            self.now += task_s * 1.001
            for executor in [name for name, end in ends.items() if end <= self.now]:
                del ends[executor]
                if not goes_wrong(executor, tasks := self.running.pop(executor)):
                    for _, task in tasks:
                        self.scheduler.finished(executor, Output((Part(1, 8, str(task), b""),)), self.now)
        assert all(made is None or made.parts[0].digest == str(at) for at, made in enumerate(stage.outputs))


def test_short_tasks_share_calls_except_at_both_ends_of_a_stage():
    (world := World()).settle(world.first)
    assert len(world.sizes) < WIDTH / 2
    assert set(world.sizes[:SLOTS]) == set(world.sizes[-SLOTS:]) == {1}
    assert set(world.runs.values()) == {1}


def test_long_tasks_go_singly():
    (world := World()).settle(world.first, task_s=1)
    assert set(world.sizes) == {1}


def test_executors_of_a_large_cluster_outlast_a_pause_between_stages_but_not_a_long_one():
    (world := World()).settle(world.first)
    for pause_s, stopped in (2, 0), (3, SLOTS):
        world.now += pause_s
        world.scheduler.tick(world.now)
        assert (
            sum(isinstance(effect, effects.Stop) for effect in world.scheduler.decide(world.now)) == stopped
        )


def test_a_crash_is_blamed_on_its_own_task_and_not_on_the_rest_of_its_batch():
    world, batch_sizes = World(), []

    def crashes(executor, tasks):
        if is_culprit := (world.first, 501) in tasks:
            batch_sizes.append(len(tasks))
            world.scheduler.executor_gone(executor, "a crash")
        return is_culprit

    world.settle(world.first, goes_wrong=crashes)
    assert batch_sizes[0] > 1
    assert "task 501 of the stage first killed its worker 4 times" in str(world.errors[0])


@pytest.mark.parametrize("seed", range(4))
def test_every_output_is_made_whatever_happens_to_batches(seed):
    world, draws = World(), random.Random(seed)

    def faults(executor, _):
        draw = draws.random()
        if draw < 0.003:
            world.scheduler.failed(executor, None, world.now)
        elif draw < 0.006:
            world.scheduler.executor_gone(executor)
        elif draw < 0.007:
            world.scheduler.node_lost(world.node_of[executor])
        elif draw < 0.02:
            world.scheduler.executor_revoked(executor)
        return draw < 0.007

    world.settle(world.last, goes_wrong=faults)
    assert max(world.sizes) > 1
    assert not world.errors


def test_executors_run_batches_and_keep_the_order_of_rows(connected, monkeypatch):
    sizes, real = [], s.Scheduler._start

    def start(self, executor, *rest):
        real(self, executor, *rest)
        sizes.append(self._executors[executor].batch_size)

    monkeypatch.setattr(s, "EXECUTORS_FED_SINGLY", 1)
    monkeypatch.setattr(s, "LONGEST_BATCH_S", 1000)
    monkeypatch.setattr(s.Scheduler, "_start", start)
    rows = dl.range(3000, blocks=300).with_columns(key=pl.col("id") % 7).materialize()
    assert rows.collect()["id"].to_list() == list(range(3000))
    assert rows.group_by("key").agg(pl.col("id").sum()).collect()["id"].sum() == sum(range(3000))
    assert max(sizes) > 1


def large_scheduler(tasks):
    scheduler, stage = s.Scheduler(), Stage("stage", "stage", [Needs()] * tasks)
    scheduler.slots = 1600
    scheduler.open(stage)
    scheduler.demand("query", stage, range(tasks))
    for number in range(scheduler.slots):
        scheduler.executor_started(f"e{number}", f"n{number % 100}", 100)
    scheduler.decide(100)
    return scheduler


def test_the_more_executors_the_longer_their_batches():
    scheduler = large_scheduler(50_000)
    scheduler.finished("e0", Output(()), 101)
    assert (
        sum(isinstance(effect, effects.RunTask) for effect in scheduler.decide(101)) == 1600 // s.CALLS_PER_S
    )


def test_a_large_clusters_executors_outlast_a_stages_tail(monkeypatch):
    def stopped_at(now):
        scheduler.tick(now)
        return sum(isinstance(effect, effects.Stop) for effect in scheduler.decide(now))

    monkeypatch.setattr(s, "patience_s", lambda stage: 60)
    scheduler = large_scheduler(1600)
    for number in range(1, 1600):
        scheduler.finished(f"e{number}", Output(()), 101)
    assert stopped_at(115) == 0
    scheduler.finished("e0", Output(()), 115)
    assert stopped_at(118) == 0
    assert stopped_at(120) == 1600


def finish(world, executors):
    for executor in executors:
        for _, task in world.running.pop(executor):
            world.scheduler.finished(executor, Output((Part(1, 8, str(task), b""),)), world.now)


def test_a_late_batch_gets_its_backups_soon_after_the_rest_of_its_stage_is_done():
    world, late = World(), None
    world.scheduler.demand("query", world.first, range(WIDTH))
    world.decide()
    while world.running.keys() - {late}:
        if not late and world.first.unknown <= 10 * SLOTS:
            late = max(world.running, key=lambda executor: len(world.running[executor]))
        world.now += 0.1 * max(len(tasks) for name, tasks in world.running.items() if name != late)
        finish(world, [name for name in world.running if name != late])
        world.decide()
    world.now += 1
    world.decide()
    assert [world.runs["first", task] for _, task in world.running[late]] == [2, 2, 2]


@pytest.mark.parametrize(("is_urgent", "backups"), [(False, 16), (True, 26)])
def test_tasks_that_are_late_together_leave_the_free_slots_to_new_ones(is_urgent, backups):
    world = World()
    world.first.is_urgent = is_urgent
    world.scheduler.demand("query", world.first, range(WIDTH))
    world.decide()
    world.now += 2
    finish(world, list(world.running)[: SLOTS // 2])
    world.now += 8
    world.decide()
    assert len(world.running) == SLOTS and sum(runs > 1 for runs in world.runs.values()) == backups


@pytest.mark.parametrize("shape", [(100,), (1,), (100, 2)])
def test_a_function_may_fill_one_array_again_and_again(connected, shape):
    def fill(_):
        values = np.zeros(shape)
        for values[:] in range(3):
            yield pl.DataFrame({"v": values})

    got = dl.range(1).map_batches(fill).collect()["v"].to_numpy()
    assert np.array_equal(got, np.concatenate([np.full(shape, each) for each in range(3)]))


@pytest.mark.parametrize(
    "column",
    [
        lambda values: pl.Series(values.view("f8"), nan_to_null=True),
        lambda values: pl.Series(values.reshape(-1, 2), dtype=pl.List(pl.Int64)),
        lambda values: pl.Series(values.reshape(1, 2, -1)),
        lambda values: pl.DataFrame({"a": values}).to_struct(),
        lambda values: pl.DataFrame({"a": values}).to_struct().implode(),
        lambda values: pl.Series(values).cast(pl.Datetime),
        lambda values: pl.concat([pl.Series(values[:4]), pl.Series(values[4:])]),
    ],
    ids=["nulls", "lists", "one array", "structs", "one list of structs", "times", "two chunks"],
)
def test_so_it_may_under_a_column_of_any_kind(connected, column):
    def fill(_):
        values = np.full(8, -1)  # As a float, that is a NaN.
        for values[1:] in range(3):
            yield column(values).to_frame("v")

    assert dl.range(1).map_batches(fill).collect().rows() == [row for f in fill(None) for row in f.rows()]


def test_a_function_may_fill_a_large_array_again(connected):
    def fill(_):
        values = np.zeros(5_000_001)
        for values[:] in range(3):
            yield pl.DataFrame({"v": values}).with_row_index()

    rows = dl.range(1).map_batches(fill).map_batches(lambda frame: frame.head(1))
    assert rows.collect()["v"].unique().sort().to_list() == [0, 1, 2]
    assert dl.range(1).map_batches(fill).collect()["v"].sum() == 3 * 5_000_001


def test_a_functions_column_may_be_named_like_a_pattern(connected):
    rows = dl.range(1).map_batches(lambda _: pl.DataFrame({"^a$": [1]}))
    assert rows.collect().to_dicts() == [{"^a$": 1}]


@pytest.mark.parametrize(
    "values",
    [
        pl.Series(["a", "b"]),
        pl.Series(["a", "b"], dtype=pl.Categorical),
        pl.Series([0.5, None]),
        pl.Series([[1], []]),
        pl.Series([{"a": 1}, {"a": 2}]),
        pl.Series([["a"], ["b"]], dtype=pl.Array(pl.String, 1)),
    ],
    ids=lambda values: str(values.dtype),
)
def test_so_may_a_column_of_any_type_that_is_stored_or_shuffled(connected, values):
    frame = pl.DataFrame({"^a$": values, "a": [1, 2]})
    made, given = dl.range(1).map_batches(lambda _: frame), dl.from_polars(frame)
    for rows in made, given, given.repartition(2, by="a"):
        assert sorted(rows.collect().to_dicts(), key=lambda row: row["a"]) == frame.to_dicts()

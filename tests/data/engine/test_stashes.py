"""A reducer keeps what it has fetched, so it never needs all of its maps at one moment."""

import asyncio
import contextlib

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.planner import query, sizes
from drumline.data.scheduler import scheduler as decisions
from drumline.data.scheduler import stashes
from drumline.data.scheduler.executors import engine_of
from drumline.runtime.session.connecting import current_session
from tests.simulation.shuffles import STORM, Night, Shape, without_reserves, without_stashes

c = pl.col
TWO_PASSES = {"FRAME_BYTES": 2**15, "BLOCK_BYTES": 2**14, "second_pass_bytes": lambda size: 2**20}
MERGED = {"bucket_count": lambda *_: 100, "first_pass_buckets": lambda *_: 6, "merged_maps": lambda _: 2}
SKEWED = {"BROADCAST_BYTES": -1, "PAIR_BYTES": 2**18}


def table(count=200_000):
    return dl.range(count, 16).with_columns(k=c("id") % 5000, text=(c("id") % 7).cast(pl.String))


def hot(count):
    return table(count).select("id", k=pl.when(c("id") % 20 == 0).then(0).otherwise("id"))


QUERIES = {
    "by key": (lambda: table().repartition(6, by="k"), {}),
    "reducers that stream": (lambda: table(3_000_000).repartition(2, by="text"), {}),
    "groups": (lambda: table().group_by("id").agg(c("k").sum()), {}),
    "sort": (lambda: table().sort("k"), {}),
    "join": (lambda: table().join(table(50_000), on="id"), {"BROADCAST_BYTES": -1}),
    "skewed join": (lambda: hot(20_000).join(hot(10_000), on="k", how="full"), SKEWED),
    "two passes": (lambda: table().repartition(by="k"), TWO_PASSES),
    "merged maps": (lambda: table().repartition(by="k"), MERGED),
}


async def never_all_at_once(engine, stage, remade):
    """Two maps come late, one after the other. All but the last go once the readers have stashed them."""
    scheduler, stage.losses = engine.scheduler, stashes.LOSSES_TO_STASH
    stored = [task for task, holder in enumerate(stage.holders) if holder]
    last, second = stored[:1], stored[1:2]

    def lose(tasks):
        scheduler._awaited.setdefault(stage.group, set()).update((stage, task) for task in tasks)
        for task in tasks:
            scheduler.release(stage, task)

    async def until_stashed(tasks):
        def is_stashed(reader, at):
            rests = (each for each in reader.unfetched(at) if each.stage is stage)
            return not any(set(tasks).intersection(each.tasks) for each in rests)

        while not (found := list(stalled())) or not all(is_stashed(*each) for each in found):
            await asyncio.sleep(0.01)

    def stalled():
        queue = scheduler._current_queue()
        entries = (entry for blocked in queue._blocked.values() for entry in blocked)
        return (entry.task for entry in entries if stage in entry.task[0].needs[entry.task[1]].whole)

    def allow(tasks):
        scheduler._awaited[stage.group] -= {(stage, task) for task in tasks}
        scheduler._queue = None
        engine.wake()

    lose(last + second)
    yield
    await until_stashed(stored[2:])
    allow(second)
    await until_stashed(second)
    remade.append(sum(len(each.stashes) for each in engine._stages.values()))
    for task in stored[1:]:
        scheduler.release(stage, task)
    del scheduler._awaited[stage.group]
    scheduler._queue = None
    engine.wake()


@pytest.mark.parametrize("name", QUERIES)
def test_rows_and_their_order_are_the_same_from_stashes(name, connected, monkeypatch):
    make, tiny = QUERIES[name]
    for key, value in tiny.items():
        monkeypatch.setattr(sizes, key, value)
    expected, sum_buckets, stashed, faults = make().collect(), query.Query.sum_buckets, [], []

    async def sum_and_lose(self, key, stage, *arguments):
        found = await sum_buckets(self, key, stage, *arguments)
        if not faults and len(stage.needs) > 4:
            await anext(fault := never_all_at_once(self.engine, stage, stashed))
            faults.append(asyncio.ensure_future(anext(fault, None)))
        return found

    monkeypatch.setattr(stashes, "STORE_SHARE", 100)
    monkeypatch.setattr(query.Query, "sum_buckets", sum_and_lose)
    assert_frame_equal(make().collect(), expected)
    assert stashed and all(stashed)
    connected.wait_for_status(lambda status: not any(node["store_bytes"] for node in status["nodes"]))


def test_bucket_sizes_are_added_up_though_the_maps_are_never_all_stored(connected, monkeypatch):
    expected, counted = table().repartition(6, by="k").collect(), []

    async def begin_after_a_loss(self, key, stage, *arguments, original=query.Query.sum_buckets):
        stage.losses, self.engine.scheduler._awaited["away"] = 1, {(stage, 0)}
        return await original(self, key, stage, *arguments)

    async def add_up_and_lose(self, stage, node, tasks, *arguments, original=query.Query._add_up):
        found = await original(self, stage, node, tasks, *arguments)
        counted.extend(tasks)
        self.engine.scheduler.release(stage, tasks[0])
        self.engine.scheduler.stop_awaiting("away")
        self.engine.wake()
        return found

    monkeypatch.setattr(query.Query, "sum_buckets", begin_after_a_loss)
    monkeypatch.setattr(query.Query, "_add_up", add_up_and_lose)
    assert_frame_equal(table().repartition(6, by="k").collect(), expected)
    assert sorted(counted) == list(range(16))


SMALL_FLEET = Shape(24, 2, 0.5, 192, 7.0, 48, 0.3, shares=2)


@pytest.mark.parametrize("has_reserves", [False, True], ids=["without reserves", "with reserves"])
@pytest.mark.parametrize("shape", [STORM, SMALL_FLEET], ids=["one pass", "two passes"])
def test_a_night_ends_though_machines_go_faster_than_their_maps_are_made(shape, has_reserves):
    for seed in range(3):
        with contextlib.nullcontext() if has_reserves else without_reserves():
            night = Night(shape, seed, every_s=3)
            assert night.run(300)
            (scheduler := night.scheduler).withdraw("query")
            night.decide()
        if has_reserves:  # One outlasts the query only beside its output, and goes with that.
            for stage, task in scheduler.stashes.on():
                assert stage.holders[task] and stage.stashes[task].only_from == stage.holders[task]
            for stage in night.seconds:
                scheduler.drop_outputs(stage)
            night.decide()
        assert not scheduler.stashes.on()
        assert not any(night.stashed.values())


def test_its_reducers_would_hardly_ever_run_without_stashes():
    def reducers_run():
        (night := Night(STORM, 0, every_s=2)).run(150)
        return night.runs["pairs"]

    assert reducers_run() >= STORM.buckets
    with without_stashes():
        assert not reducers_run()


@pytest.mark.parametrize("name", ["by key", "groups", "sort", "join"])
def test_a_reducers_output_is_made_again_without_the_maps_of_its_node(name, connected, monkeypatch):
    make, tiny = QUERIES[name]
    for key, value in tiny.items():
        monkeypatch.setattr(sizes, key, value)
    expected, session = make().collect(), current_session()

    async def lose_a_node(engine):
        scheduler = engine.scheduler
        [last] = (each for each in engine._stages.values() if each.needs[0].buckets)
        home = last.holders[0]
        maps = [(stage, task) for stage, task in scheduler.held_by(home) if stage in last.inputs]
        own = [task for task, holder in enumerate(last.holders) if holder == home]
        while maps and not all(task in last.stashes for task in own):
            await asyncio.sleep(0.01)
        scheduler._awaited["never"] = set(maps)
        scheduler.outputs_lost(home, [*maps, *((last, task) for task in own)])
        scheduler.demand("test", last, own)
        engine.wake()
        while last.missing:
            await asyncio.sleep(0.01)
        scheduler.withdraw("test")
        scheduler.stop_awaiting("never")

    async def start():
        engine = engine_of(session)
        monkeypatch.setattr(decisions, "at_risk", lambda _: list(engine._stages.values()))
        return engine

    monkeypatch.setattr(stashes, "RESERVE_SHARE", 1)
    monkeypatch.setattr(decisions, "IDLE_S", 60)
    engine, rows = session.run(start()), make().materialize()
    session.run(lose_a_node(engine))
    assert_frame_equal(rows.collect(), expected)
    del rows
    connected.wait_for_status(lambda status: not any(node["store_bytes"] for node in status["nodes"]))


def test_reserves_spare_a_night_its_rounds_of_maps():
    def seconds():
        return sum(Night(STORM._replace(maps=128, map_s=9), seed, every_s=10).run(600) for seed in range(3))

    with without_reserves():
        before = seconds()
    assert seconds() < 0.8 * before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="losses undo most maps")
def test_a_shuffle_of_long_maps_gets_on_though_a_machine_goes_every_five_seconds():
    assert Night(Shape(24, 1, 0.5, 96, 15.0, 48, 0.3, shares=2), 0, every_s=5).run(300)  # Clean, it takes 68.

"""Who fetches a broadcast side from whom."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import msgspec

from drumline.data.operators.work import Output, Part, Table
from drumline.data.scheduler.locations import FAN_OUT, TABLE_FAN_OUT, ShuffleLocations
from drumline.data.scheduler.stage import Needs, Span, Stage

NODES = [f"n{i:02}" for i in range(32)]


def stores(lost=()):
    return SimpleNamespace(
        address=str, is_prompt=lambda node: node not in lost, unless_quiet=lambda _, work: work
    )


def broadcast(lost=()):
    side = Stage("g", "side", [Needs()], is_broadcast=True)
    side.record(0, Output((Part(1, 8, "digest", b""),), 0))
    side.move(0, NODES[0])
    places = ShuffleLocations(stores(lost), 0)
    return side, lambda: {node: places.of_broadcast(side, node).sources for node in NODES if node not in lost}


def test_readers_form_a_tree_with_the_holder_as_the_last_source():
    side, tell_all = broadcast()
    sources = tell_all()
    assert tell_all() == sources and side.copies == []
    assert all(each[-1] == NODES[0] for each in sources.values())
    assert all(sources[node][0] < node for node in NODES[1:])
    assert max(Counter(sources[node][0] for node in NODES[1:]).values()) == FAN_OUT


def test_a_shuffles_table_goes_down_a_tree_too():
    async def store_table(*_):
        pass

    async def tell_all():
        executor = SimpleNamespace(store_table=SimpleNamespace(remote=store_table))
        table = await places.of_table(Span(stage, range(0)), executor, NODES[0])
        return [places.for_reader(Span(stage, range(0)), table, node).sources for node in NODES[1:]]

    stage = Stage("g", "shuffle", [])
    places = ShuffleLocations(stores(), 0)
    sources = asyncio.run(tell_all())
    assert all(each[-1] == NODES[0] for each in sources)
    assert max(Counter(each[0] for each in sources).values()) == TABLE_FAN_OUT < len(sources)


def test_a_table_has_only_the_outputs_that_a_task_reads_and_serves_until_one_has_moved():
    async def store_table(name, table):
        stored.append(msgspec.msgpack.decode(table, type=Table))

    async def ask(*tasks):
        executor = SimpleNamespace(store_table=SimpleNamespace(remote=store_table))
        await places.of_table(Span(stage, range(*tasks)), executor, "a")
        return [stored[-1].sources[source] for _, source, _ in stored[-1].objects]

    async def lose_and_make_again():
        assert await ask(1, 3) == ["a", "a"]
        stage.move(0, "b")
        assert await ask(1, 3) == ["a", "a"]
        stage.move(1, "b")
        assert await ask(1, 3) == ["b", "a"]

    stage, stored = Stage("g", "shuffle", [Needs()] * 3), []
    for task in range(3):
        stage.record(task, Output((Part(1, 8, "digest", b""),), 0))
        stage.move(task, "a" if task else None)
    places = ShuffleLocations(stores(), 0)
    asyncio.run(lose_and_make_again())
    assert len(stored) == 2


def test_lost_parents_are_passed_over_and_a_new_holder_makes_no_cycle():
    side, tell_all = broadcast(lost := set())
    tell_all()
    lost |= {NODES[0], NODES[1], NODES[5]}
    side.move(0, holder := NODES[6])
    for node, (*parents, last) in tell_all().items():
        assert last == holder
        assert all(parent < node and parent not in {*lost, holder} for parent in parents)

"""Nodes merge small map outputs. No row moves, whatever is lost meanwhile."""

import asyncio
import os
from types import SimpleNamespace

import pytest

import drumline as dl
from drumline.data.operators.pieces import Locations
from drumline.data.operators.work import Part, Table
from drumline.data.scheduler import locations as places
from drumline.data.scheduler import merges
from drumline.data.scheduler.merges import Member, min_spilled, plan_merges
from drumline.data.scheduler.stage import Stage
from drumline.storage.bucket_reader import Found
from drumline.storage.buckets import ENTRY
from tests.data.engine.test_recovery import PRELUDE, go, scans
from tests.support.waiting import wait_for

MIB = 2**20


def members(count, size, rows, buckets):
    return [Member(task, str(task), Part(rows, size, "", b"", buckets)) for task in range(count)]


def test_only_many_small_pieces_are_merged():
    assert plan_merges(members(100, 16 * MIB, 10**5, 256), 256) == []
    assert plan_merges(members(5, 1000, 10, 32), 32) == []
    assert plan_merges([], 5000) == []
    assert plan_merges(tiny := members(625, 40_000, 256, 5000), 5000) == [tiny]


def test_pieces_that_fill_their_buckets_are_merged_only_for_the_disk():
    assert min_spilled(members(600, 40_000, 256, 5000), 5000, False) == 0
    tiny, small = members(64, 16 * MIB, 10**5, 8192), members(64, 16 * MIB, 10**5, 1024)
    assert [min_spilled(tiny, 8192, is_tight) for is_tight in (False, True)] == [4, 0]
    assert [min_spilled(small, 1024, is_tight) for is_tight in (False, True)] == [32, 32]


@pytest.mark.parametrize(("size", "rows"), [(200, 1), (40_000, 256), (MIB, 10**4), (16 * MIB, 10**5)])
def test_merges_are_bounded_and_keep_map_order(size, rows):
    runs = plan_merges(held := members(10_000, size, rows, 8192), 8192)
    assert [member for run in runs for member in run] == held
    assert len(runs) <= len(held) / 60
    for run in runs:
        assert len(run) <= merges.MAX_MEMBERS and len(run) * size <= merges.MAX_MERGED_BYTES
        assert sum(member.part.most_pieces for member in run) <= merges.MAX_PIECES


def read(size, **held):
    """Map outputs 0 and 2 are merged. Each piece is a bucket, a member and some bytes."""
    table = Table(["a", "b"], [b"schema"], [0, 0, 0], [("merged", 0, [0, 2]), ("alone", 1, [1])])
    found = {
        key: Found(b"".join(ENTRY.pack(*place, 0, len(data)) for *place, data in each), [p[2] for p in each])
        for key, each in held.items()
    }
    [(_, pieces)] = Locations("g", table).read(SimpleNamespace(read_buckets=lambda *_: found), 0, 9, size)
    return b"".join(pieces)


def test_a_reducer_takes_each_piece_once_in_map_order():
    merged, alone = [(3, 0, b"a"), (3, 1, b"d"), (4, 0, b"b")], [(3, 0, b"c")]
    assert read(4, merged=merged, alone=alone) == read(4, alone=alone, merged=merged) == b"abcd"
    for wrong in (merged[:2], [*merged[:2], merged[0]], [*merged, (5, 0, b"e")]):
        with pytest.raises(dl.DataLostError, match="exactly once"):
            read(4, merged=wrong, alone=alone)
    with pytest.raises(dl.DataLostError, match="each map output once"):
        Locations("g", Table(["a"], [b""], [0, 0], [("merged", 0, [1, 1])]))


def test_no_table_is_left_behind_by_a_query_that_ends_during_its_merge(monkeypatch):
    stage, tables, calls = Stage("g", "shuffle", []), places.ShuffleLocations(None, 0), []

    async def end_query(*_):
        tables.forget_stage(stage)

    async def call(*arguments):
        calls.append(arguments)

    async def publish():
        return await tables.of_table(stage, SimpleNamespace(store_table=SimpleNamespace(remote=call)), "a", 1)

    monkeypatch.setattr(places, "merge", end_query)
    monkeypatch.setattr(places.ShuffleLocations, "_encode", lambda *_: b"")
    assert (asyncio.run(publish()), calls) == (None, [])


MAPS = 96
SPARSE, LARGE = 100, 5000  # Rows in each map: few for the reducers, or many for the stores.
SHUFFLE = f"""
from drumline.data.scheduler.stores import Stores

def noted(frame):
    with open(HERE / "scans", "a") as log:
        log.write("x ")
    time.sleep(0.02)
    return frame.with_columns(text=c("id").cast(pl.String).str.pad_start(60))

async def hold(point, node):
    if point == sys.argv[2] and not (HERE / "held").exists():
        (HERE / "holding").write_text(node)
        (HERE / "holding").rename(HERE / "held")
        while not (HERE / "go").exists():
            await asyncio.sleep(0.02)

async def ask(stores, node, request, ask=Stores.ask):
    if type(request).__name__ != "MergeBuckets":
        return await ask(stores, node, request)
    await hold("asked", node)
    if is_made := await ask(stores, node, request):
        with open(HERE / "merged", "a") as log:
            log.write(f"{{node}}/{{request.key}} ")
        await hold("made", node)
    return is_made

def reducer(frame):
    if sys.argv[2] == "read" and not (HERE / "go").exists():
        with open(HERE / "held", "a"):
            while not (HERE / "go").exists():
                time.sleep(0.02)
    return frame

Stores.ask, count = ask, {MAPS} * int(sys.argv[3])
rows = dl.range(count, {MAPS}).map_batches(noted).repartition(300, by="id").map_batches(reducer)
ids = rows.collect()["id"]
assert ids.sort().to_list() == list(range(count))
assert (ids.diff() < 0).sum() == 299, "a block is not in map order"
"""


def merged(cluster):
    return (cluster.work / "merged").read_text().split()


def held(cluster):
    """The node that is being merged, or one that was."""
    wait_for((cluster.work / "held").exists, "the point of the fault")
    return (cluster.work / "held").read_text() or merged(cluster)[0].partition("/")[0]


@pytest.mark.parametrize(
    ("point", "fault"),
    [("asked", "wipe"), ("asked", "pause"), ("made", "wipe"), ("read", "wipe"), ("read", "pause")],
)
def test_a_node_lost_around_its_merge_costs_only_its_own_maps(make_cluster, point, fault):
    cluster = make_cluster(nodes=4, slots=1)
    program = cluster.start(PRELUDE + SHUFFLE, cluster.work, point, SPARSE)
    victim = held(cluster)
    before = scans(cluster)
    getattr(cluster, fault)(victim)
    go(cluster)
    program.wait()
    assert 0 < scans(cluster) - before <= MAPS * 2 / 4
    assert len(merged(cluster)) == len(set(merged(cluster))) > 0, "a node merged twice"


def test_a_damaged_merged_object_costs_no_map(make_cluster):
    cluster = make_cluster(nodes=2, slots=1, memory="16MB")
    program = cluster.start(PRELUDE + SHUFFLE, cluster.work, "made", LARGE)
    victim = held(cluster)
    before = scans(cluster)
    largest = max(cluster.disk(victim).glob("**/spill/*"), key=os.path.getsize)
    size = largest.stat().st_size
    assert size > 2 * MIB, "a map's own output is far smaller"
    with open(largest, "r+b") as file:
        file.seek(size // 2)
        file.write(b"damage")
    go(cluster)
    program.wait()
    assert "its spill file is damaged" in cluster.log(victim)
    assert scans(cluster) == before


def test_a_successor_adopts_maps_that_were_merged(make_cluster):
    cluster = make_cluster(nodes=4, slots=1)
    submit = cluster.start_cli("submit", cluster.write(PRELUDE + SHUFFLE), "--", cluster.work, "read", SPARSE)
    held(cluster)
    [job] = cluster.status()["jobs"]
    before, first = scans(cluster), merged(cluster)
    cluster.wipe(job["node"])
    go(cluster)
    submit.wait()
    assert scans(cluster) - before <= MAPS * 2 / 4
    assert len(merged(cluster)) > len(first)

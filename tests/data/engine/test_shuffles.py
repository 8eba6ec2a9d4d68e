"""Shuffles of one pass and of two give the same rows in map order, whatever is lost meanwhile."""

import asyncio
import datetime
import decimal
from functools import partial
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.operators import codec, exchange
from drumline.data.operators.exchange import ByHash, WriteBuckets
from drumline.data.operators.groups import Combine, Recombine
from drumline.data.operators.parcels import Locations, MapOutput
from drumline.data.operators.steps import Fused, Operation, aggregate
from drumline.data.planner import sizes
from drumline.data.planner.aggregates import recombining
from drumline.data.scheduler.locations import ShuffleLocations
from drumline.data.scheduler.stage import Span, Stage
from drumline.storage.object_reader import Found
from tests.data.engine.test_recovery import (
    COLLECTED,
    PRELUDE,
    TRAINED,
    go,
    most_redone,
    scans,
    submit_as_steps,
    usual_node,
)
from tests.support.waiting import wait_for

MIB, GIB = 2**20, 2**30


@pytest.mark.parametrize("size", [GIB, 30 * GIB, 1000 * GIB, 10_000 * GIB])
def test_pieces_do_not_shrink_as_a_shuffle_grows(size):
    maps = sizes.ceil_div(size, 6 * MIB)
    count = sizes.first_pass_buckets(sizes.bucket_count(size, maps, may_grow=False), maps, size)
    factor = sizes.split_factor(size // count, size)
    assert 6 * MIB // count >= sizes.PARCEL_BYTES <= sizes.FRAME_BYTES // factor
    assert size // (count * factor) <= max(sizes.FRAME_BYTES, size // sizes.MAX_PARTITIONS)
    assert (factor == 1) == (size == GIB)


def read(size, **held):
    found = {key: Found(b"", parcels) for key, parcels in held.items()}
    locations = Locations("g", [MapOutput(key, "store", b"schema") for key in "xyz"])
    [(_, parcels)] = locations.read(SimpleNamespace(read_buckets=lambda *_: found), 0, 9, size)
    return b"".join(parcels)


def test_a_reducer_takes_each_piece_once_in_map_order():
    assert read(4, z=[b"d"], x=[b"a", b"b"], y=[b"c"]) == b"abcd"
    for wrong in ([b"a"], [b"a", b"b", b"b"]):
        with pytest.raises(dl.DataLostError, match="exactly once"):
            read(4, z=[b"d"], x=wrong, y=[b"c"])


def test_no_table_is_left_behind_by_a_query_that_ends_before_it_is_stored():
    stage, tables, calls = Stage("g", "shuffle", []), ShuffleLocations(SimpleNamespace(address=str), 0), []

    async def call(*arguments):
        calls.append(arguments)

    async def publish():
        table = tables.of_table(
            Span(stage, range(0)), SimpleNamespace(store_table=SimpleNamespace(remote=call)), "a"
        )
        tables.forget_stage(stage)
        return await table

    assert (asyncio.run(publish()), calls) == (None, [])


def test_large_pieces_with_nulls_have_the_bytes_and_buckets_of_small_ones(monkeypatch):
    ids = pl.int_range(200_003, eager=True).alias("id").to_frame()
    some = pl.when(pl.col("id") % 5 > 0)
    frame = ids.with_columns(n=some.then("id"), text=some.then(pl.col("id").cast(pl.String)))

    def written():
        made = []
        context = SimpleNamespace(emit_buckets=lambda *given: made.append(given))
        WriteBuckets(3, ByHash("test", ("n", "text")))(context, iter([frame]))
        [(part, buckets, _)] = made
        return part, list(buckets.values())

    part, parcels = written()
    assert all(isinstance(parcel, list) for parcel in parcels)
    monkeypatch.setattr(exchange, "UNCOPIED_BYTES", GIB)
    monkeypatch.setattr(exchange, "HASHED_ROWS", GIB)
    copied_part, copied = written()
    assert part == copied_part
    for parts, parcel in zip(parcels, copied, strict=True):
        rows = codec.codec_of(part.schema).decode([memoryview(b"".join(parts))])
        assert_frame_equal(rows, codec.codec_of(part.schema).decode([memoryview(parcel)]))
        assert rows["id"].is_sorted()


@pytest.mark.parametrize("others", [0, 1], ids=["one key", "a second key in the last row"])
@pytest.mark.parametrize("columns", [2, 40])
def test_a_large_bucket_is_taken_for_one_key_only_if_every_row_has_it(connected, others, columns):
    rows, number = 4_000_000 // columns, pl.col("id")
    values = {f"v{at}": number * (at + 1) % 1001 for at in range(columns)}
    # One hash stands for both keys, as if they had collided.
    key = pl.when(number >= rows - others).then(2**64 + 1).otherwise(pl.lit(1, pl.Int128))
    aggregates = [pl.col(name).median() for name in values]
    frame = pl.int_range(rows, eager=True).to_frame("id")
    found, expected = (
        each.select(key=key, **values).group_by("key").agg(aggregates).sort("key").collect()
        for each in (dl.range(rows), frame.lazy())
    )
    assert_frame_equal(found, expected)


def scattered(frame, count):
    made = []
    context = SimpleNamespace(emit_buckets=lambda *given: made.append(given))
    WriteBuckets(count, ByHash("test", ("id",)))(context, iter([frame]))
    [(part, buckets, _)] = made
    return part, list(map(memoryview, buckets.values()))


def test_a_wide_piece_has_no_header_for_each_column():
    frame = pl.DataFrame(np.ones((1000, 1000), np.float32)).with_row_index("id")
    assert scattered(frame, 1024)[0].size < 1.1 * frame.estimated_size()


def test_stacked_columns_of_any_type_come_back_as_they_were():
    kinds = [
        pl.Series([1, None, 3]),
        pl.Series([0.5, 1.5, None], dtype=pl.Float16),
        pl.Series([True, None, False]),
        pl.Series(["", None, "longer than a view holds"]),
        pl.Series([b"\0", b"", None]),
        pl.Series(["a", "b", None], dtype=pl.Categorical),
        pl.Series([2**100, None, 0], dtype=pl.Int128),
        pl.Series([decimal.Decimal("1.25"), None, decimal.Decimal(0)]),
        pl.Series([datetime.datetime(2020, 1, 1), None, None]).dt.replace_time_zone("Asia/Tokyo"),
        pl.Series([None, None, None]),
        pl.Series([["a", None], None, []]),
        pl.Series([[1, None], None, [3, 4]], dtype=pl.Array(pl.Int8, 2)),
        pl.Series([{"a": 1, "b": [True]}, None, {"a": None, "b": None}]),
    ]
    rng = np.random.default_rng(0)
    columns = {f"c{at}": kind.gather(rng.integers(0, 3, 50)) for at, kind in enumerate(kinds * 5)}
    frame = pl.DataFrame(columns).with_row_index("id")
    part, parcels = scattered(frame, 20)
    assert part.schema != codec.codec_for(frame).id
    coder = codec.codec_of(part.schema)
    assert_frame_equal(coder.decode(parcels).sort("id"), frame)
    assert_frame_equal(pl.concat(coder.decode([parcel]) for parcel in parcels).sort("id"), frame)


SPLIT = """
from polars.testing import assert_frame_equal
from drumline.data.planner import sizes

def check(rows, expected, passes, **options):
    before = len(session.progress.stages)
    assert_frame_equal(rows.collect(), expected, **options)
    assert sum("split buckets" in stage.name for stage in session.progress.stages[before:]) == passes

# Only the driver's sizes shrink, so that small data is planned as large data is.
sizes.FRAME_BYTES, sizes.BLOCK_BYTES, sizes.BROADCAST_BYTES, sizes.FEW_PAIRS = 2**13, 2**14, 1, 64
sizes.bucket_count = lambda *_: 4
sizes.partition_bytes = lambda *_: 2**15
sizes.second_pass_bytes = lambda size: size // 2 + 1

columns = {"k": pl.when(c("id") % 3 > 0).then(c("id").hash(1) % 9000), "f": c("id").sin()}
rows = dl.range(60_000, 6).with_columns(**columns)
table = pl.DataFrame({"id": range(60_000)}).with_columns(**columns)
grouped = rows.group_by("k").agg(c("id"))
check(grouped, table.group_by("k").agg(c("id")), 1, check_row_order=False)
check(rows.unique("k", keep="last"), table.unique("k", keep="last"), 1, check_row_order=False)
for how, few in ("full", c("id") < 50), ("left", c("id") < 0):
    joined = table.join(table.filter(few), on="k", how=how)
    sizes.BROADCAST_BYTES = -1
    check(rows.join(rows.filter(few), on="k", how=how), joined, 1 + (how == "full"), check_row_order=False)
sizes.partition_bytes = lambda *_: 2**14
check(rows.sort("k", descending=True), table.sort("k", descending=True, maintain_order=True), 1)
"""


def test_operators_give_polars_answers_after_a_second_pass(make_cluster):
    cluster = make_cluster(nodes=2, slots=1)
    cluster.start(PRELUDE + SPLIT, cluster.work).wait()


RECOMBINED = """
from polars.testing import assert_frame_equal
from drumline.data.planner import sizes

sizes.MANY_TASKS, sizes.bucket_count, sizes.split_factor = 4, lambda *_: 2, lambda *_: 3
columns = {"k": c("id").hash(1) % 100, "f": pl.when(c("id") % 7 > 0).then(c("id").sin())}
rows = dl.range(64_000, 32).with_columns(**columns)
table = pl.DataFrame({"id": range(64_000)}).with_columns(**columns)

def shuffled_rows(query):
    before = len(session.progress.stages)
    assert_frame_equal(query(rows).collect(), query(table), check_row_order=False)
    return [stage.rows for stage in session.progress.stages[before:] if stage.name.endswith("shuffle")]

names = "sum mean min nan_max first last count null_count".split()
every = [pl.len(), *(getattr(c("f"), name)().alias(name) for name in names)]
assert shuffled_rows(lambda rows: rows.group_by("k").agg(every))[0] == 4 * 100
assert shuffled_rows(lambda rows: rows.unique("k", keep="last"))[0] == 4 * 100
for unmergeable in c("f").std(), c("id").sort_by("f", "id").last():
    assert shuffled_rows(lambda rows: rows.group_by("k").agg(pl.len(), unmergeable))[0] == 32 * 100
"""


def test_partial_aggregates_are_combined_across_a_tasks_partitions(make_cluster):
    cluster = make_cluster(nodes=2, slots=1)
    cluster.start(PRELUDE + RECOMBINED, cluster.work).wait()


def test_a_second_pass_combines_the_partial_aggregates_of_many_maps():
    partials, merges = recombining([pl.len().alias("n"), pl.col("id").last().alias("last")])
    shrink = Fused((Operation("group_by", partial(aggregate, ["k"], merges)),))
    rows = pl.DataFrame({"id": range(1000)}).with_columns(k=pl.col("id") % 10)
    frames = (aggregate(["k"], partials, part.lazy()).collect() for part in rows.iter_slices(50))
    [combined] = Recombine(Combine(("k",), shrink, Fused(())))(None, frames)
    assert combined.rows() == [(k, 100, 990 + k) for k in range(10)]
    assert combined["n"].dtype == pl.UInt64, "a hot key can have over 2**32 rows"


SORT = """
rows = dl.range(2_400_000, 48).map_batches(scanned).select(noise=c("id").hash()).sort("noise")
batches = rows.iter_batches()
first = next(batches)
wait_for_fault()
assert pl.concat([first, *batches])["noise"].equals(pl.int_range(2_400_000, eager=True).hash().sort())
"""


def test_a_sort_keeps_its_input_once_and_a_loss_still_costs_a_share(make_cluster):
    cluster = make_cluster(nodes=4, slots=1)
    program = cluster.start(PRELUDE + SORT, cluster.work)
    program.wait_for_output("ready")
    size, before = 8 * 2_400_000, scans(cluster)

    def is_kept_once():
        return size < sum(node["store_bytes"] for node in cluster.status()["nodes"]) < 1.7 * size

    wait_for(is_kept_once, "the sort's input to be deleted")
    most = most_redone(cluster, node := usual_node(cluster), before)
    cluster.wipe(node)
    go(cluster)
    program.wait()
    assert 0 < scans(cluster) - before <= most


MAPS = 96
SHUFFLE = f"""
from drumline.data.planner.query import Query

def noted(frame):
    with open(HERE / "scans", "a") as log:
        print(os.getpgrp(), file=log)
    time.sleep(0.02)
    return frame.with_columns(text=c("id").cast(pl.String).str.pad_start(60))

async def sum_buckets(query, key, *arguments, sum_buckets=Query.sum_buckets):
    sums = await sum_buckets(query, key, *arguments)
    if sys.argv[2] == ("second" if key.endswith("split") else "first"):
        (HERE / "held").touch()
        while not (HERE / "go").exists():
            await asyncio.sleep(0.02)
    return sums

def reducer(frame):
    if sys.argv[2] == "read" and not (HERE / "go").exists():
        with open(HERE / "held", "a"):
            while not (HERE / "go").exists():
                time.sleep(0.02)
    return frame

Query.sum_buckets = sum_buckets
rows = dl.range({MAPS} * 100, {MAPS}).map_batches(noted).repartition(300, by="id").map_batches(reducer)
"""
CHECK = f"""
assert found["id"].sort().to_list() == list(range({MAPS} * 100))
assert (found["id"].diff() < 0).sum() == 299, "a block is not in map order"
"""
COLLECT_AFTER_A_SPLIT = """
found = rows.collect()
assert any("split buckets" in stage.name for stage in session.progress.stages)
"""


def job_with_a_split(cluster):
    [job] = cluster.wait_for_status(
        lambda now: [job for job in now["jobs"] if any("split buckets" in s["name"] for s in job["stages"])]
    )
    return job


def scans_when_held(cluster):
    wait_for((cluster.work / "held").exists, "the point of the fault")
    return scans(cluster)


@pytest.mark.parametrize(
    ("point", "fault"),
    [("first", "wipe"), ("first", "pause"), ("second", "wipe"), ("read", "wipe"), ("read", "pause")],
)
def test_a_node_lost_around_a_second_pass_costs_only_its_own_maps(make_cluster, point, fault):
    cluster = make_cluster(nodes=4, slots=1)
    program = cluster.start(PRELUDE + SHUFFLE + COLLECT_AFTER_A_SPLIT + CHECK, cluster.work, point)
    before = scans_when_held(cluster)
    most = most_redone(cluster, node := usual_node(cluster), MAPS)
    getattr(cluster, fault)(node)
    go(cluster)
    program.wait()
    assert 0 < scans(cluster) - before <= most


@pytest.mark.parametrize("use", [TRAINED, COLLECTED])
def test_a_successor_adopts_the_outputs_of_both_passes(make_cluster, use):
    cluster = make_cluster(nodes=4, slots=1)
    submit = submit_as_steps(cluster, use, SHUFFLE, CHECK, "read")
    before = scans_when_held(cluster)
    job = job_with_a_split(cluster)
    most = most_redone(cluster, job["node"], MAPS)
    cluster.wipe(job["node"])
    go(cluster)
    submit.wait()
    assert scans(cluster) - before <= most if use is TRAINED else scans(cluster) - before >= MAPS

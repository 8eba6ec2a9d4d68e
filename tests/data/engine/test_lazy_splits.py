"""A shuffle by key splits each bucket when its reducers are due, on their node, and then deletes it."""

import json

import pytest

from tests.data.engine.fleet import MERGED, Fleet
from tests.data.engine.test_recovery import (
    PRELUDE,
    TRAINED,
    go,
    most_redone,
    scans,
    scans_by_node,
    submit_as_steps,
    usual_node,
)
from tests.data.engine.test_shuffles import COLLECT_AFTER_A_SPLIT, job_with_a_split, scans_when_held
from tests.support.waiting import wait_for


def quarter_of_full():
    """A quarter of the machines of the 40 TB night, each with as many tasks and buckets as there."""
    fleet = Fleet([8] * 8 + [4] * 67, maps=38_048, buckets=250, shares=27, reducers=33)
    assert fleet.run(fleet.merge) < 0.02 and fleet.remote_share(fleet.merge) < 0.04
    assert len(fleet.scan.missing) == len(fleet.scan.needs)
    return fleet


def test_a_fleet_sends_its_rows_once_in_large_requests_and_holds_one_copy():
    fleet = quarter_of_full()
    assert fleet.maps_for_a_request(at_once=490) > 30
    assert fleet.run(fleet.reduce) < 0.03
    assert fleet.remote_share(fleet.reduce) < 0.12
    assert max(fleet.served.values()) < 1.5 * 33, "one node served more than a bucket and a half to others"
    assert fleet.runs[fleet.split] == len(fleet.split.needs) == len(fleet.split.missing)
    assert fleet.most_split < 1.2 * 27 * len(fleet.slots), "the nodes held more than about a bucket each"
    assert fleet.run(fleet.after) < 0.05 and fleet.remote_share(fleet.after) < 0.05
    for node, slots in fleet.slots.items():
        share = len(fleet.reduce.needs) * slots / fleet.scheduler.slots
        assert 0.6 * share < fleet.reduce.holders.count(node) < 1.4 * share


def test_a_loss_after_the_second_pass_has_gone_splits_only_a_few_buckets_again():
    fleet = quarter_of_full()
    fleet.run(fleet.reduce)
    lost, began = fleet.merge.holders.count("n20") * MERGED, fleet.now
    fleet.runs.clear()
    fleet.scheduler.node_lost("n20")
    fleet.run(fleet.reduce)
    assert fleet.runs[fleet.scan] == lost and fleet.runs[fleet.split] < len(fleet.split.needs) / 15
    assert len(fleet.split.missing) == len(fleet.split.needs) and fleet.now - began < 12


MAPS = 48
RACED = MAPS / 8  # Slow tasks may run twice.
SMALL_SIZES = """
from drumline.data.planner import sizes

# Only the driver's sizes shrink, so that small data is planned as large data is.
sizes.FRAME_BYTES, sizes.BLOCK_BYTES = 2**15, 2**14
sizes.bucket_count, sizes.partition_bytes = lambda *_: 12, lambda *_: 2**16
sizes.second_pass_bytes = lambda size: size // 40
"""
SHUFFLE = f"""
def reducer(frame):
    with open(HERE / "reduced", "a") as log:
        log.write("x")
    if sys.argv[2] == "hold" and (HERE / "reduced").stat().st_size > 30:
        (HERE / "held").touch()
        while not (HERE / "go").exists():
            time.sleep(0.02)
    assert frame.select((c("id").diff() > 0).over("k").all()).item(), "a key is not in map order"
    return frame.group_by("k", maintain_order=True).agg(c("id").sum())

rows = dl.range({MAPS} * 5000, {MAPS}).map_batches(scanned).repartition(by="k").map_batches(reducer)
"""
CHECK = f"""
expected = pl.select(id=pl.int_range({MAPS} * 5000)).group_by(k=c("id") % 5000).agg(c("id").sum())
assert_frame_equal(found, expected, check_row_order=False)
"""
STORED = "rows = rows.repartition(3)\n"  # The reducers' stage is then not the gang's own.


@pytest.mark.parametrize("fault", ["wipe", "pause"])
def test_a_node_lost_between_buckets_costs_only_its_own_maps(make_cluster, fault):
    cluster = make_cluster(nodes=4, slots=1)
    source = PRELUDE + SMALL_SIZES + SHUFFLE + STORED + COLLECT_AFTER_A_SPLIT + CHECK
    program = cluster.start(source, cluster.work, "hold")
    before = scans_when_held(cluster)
    own = scans_by_node(cluster)[node := usual_node(cluster)]
    getattr(cluster, fault)(node)
    go(cluster)
    program.wait()
    assert 0 < scans(cluster) - before <= own + RACED


@pytest.mark.parametrize("after", ["", STORED], ids=["for the gang", "stored"])
def test_a_successor_goes_on_with_the_buckets_that_are_left(make_cluster, after):
    cluster = make_cluster(nodes=4, slots=1)
    submit = submit_as_steps(cluster, TRAINED, SHUFFLE + after, CHECK, "hold", in_drivers=SMALL_SIZES)
    before = scans_when_held(cluster)
    job = job_with_a_split(cluster)
    most = most_redone(cluster, job["node"], MAPS)
    cluster.wipe(job["node"])
    go(cluster)
    submit.wait()
    assert scans(cluster) - before <= most


KEPT = """
stored = rows.materialize()
before = signature(stored.collect())
wait_for_fault()
assert signature(stored.collect()) == before
"""


def test_only_the_first_pass_stays_and_lost_blocks_come_back_the_same(make_cluster):
    cluster = make_cluster(nodes=4, slots=1)
    program = cluster.start(PRELUDE + SMALL_SIZES + SHUFFLE + KEPT, cluster.work, "")
    program.wait_for_output("ready")
    size, before = 24 * MAPS * 5000, scans(cluster)

    def is_kept_once():
        return size < sum(node["store_bytes"] for node in cluster.status()["nodes"]) < 1.3 * size

    wait_for(is_kept_once, "the second pass to be deleted")
    own = scans_by_node(cluster)[node := usual_node(cluster)]
    cluster.wipe(node)
    go(cluster)
    program.wait()
    assert 0 < scans(cluster) - before <= own + RACED


MERGED_MAPS = """
from drumline.data.planner import sizes

sizes.bucket_count, sizes.first_pass_buckets = lambda *_: 100, lambda *_: 12
sizes.merged_maps = lambda _: 3

def check(rows, table):
    before = len(session.progress.stages)
    stored = rows.repartition(by="k").materialize()
    assert any("merge maps" in stage.name for stage in session.progress.stages[before:])
    assert_frame_equal(stored.collect().sort("k", maintain_order=True), table.sort("k", maintain_order=True))
    return stored

def check_range(count, change, blocks=48):
    return check(change(dl.range(count, blocks)), change(pl.select(id=pl.int_range(count))))
"""
KINDS = """
from drumline.data.scheduler.executors import Engine

for compresses in False, True:
    Engine._should_compress = lambda *_: compresses
    text = pl.when(c("id") % 7 > 0).then(c("id").cast(pl.String))
    check_range(100_000, lambda rows: rows.with_columns(k=c("id") % 5, text=text))
    check_range(100_000, lambda rows: rows.filter(c("id") % 40_000 < 3).with_columns(k="id"))
    check_range(100_000, lambda rows: rows.filter(c("id") % 2 > 1).with_columns(k="id"))
    check_range(3_000_000, lambda rows: rows.with_columns(k=c("id") * (c("id") % 9 == 0)), blocks=6)
for at in range(7):
    (HERE / f"{at}.csv").write_text(f"k\\n{at}\\nbad\\n")
logs = dl.read_csv(f"{HERE}/*.csv", schema={"k": pl.Int64}, ignore_errors=True)
check(logs.drop_nulls(), pl.DataFrame({"k": range(7)}))
"""


def test_merged_maps_keep_their_rows_in_order_and_their_count_of_bad_records(make_cluster):
    cluster = make_cluster(nodes=2, slots=1)
    (program := cluster.start(PRELUDE + MERGED_MAPS + KINDS, cluster.work)).wait()
    assert program.output.count("bad records") == 1 and "7 bad records" in program.output


AFTER_A_FUNCTION = """
def merges(rows):
    before = len(session.progress.stages)
    assert rows.select(c("id").median(), last=c("id").sort_by(-c("id")).last()).collect()["last"][0] == 0
    return any("merge maps" in stage.name for stage in session.progress.stages[before:])

rows = dl.range(100_000, 48)
assert merges(rows)
assert not merges(rows.map_batches(lambda frame: frame, schema=rows.schema))
"""


def test_a_functions_maps_are_not_merged_for_a_total_either(make_cluster):
    """A successor would adopt what was merged, and never learn which vocabularies the function loaded."""
    cluster = make_cluster(nodes=1, slots=1)
    cluster.run(PRELUDE + MERGED_MAPS + AFTER_A_FUNCTION, cluster.work)


LOST = """
stored = check_range(480_000, lambda rows: rows.with_columns(k=c("id") % 5000))
before, maps = signature(stored.collect()), session.progress.stages[0]
from drumline.data.scheduler.executors import engine_of
[merge] = [stage for stage in engine_of(session)._stages.values() if "merge maps" in stage.name]
(HERE / "victim").write_text(victim := merge.holders[0])
lost = 3 * merge.holders.count(victim)
wait_for_fault()
assert signature(stored.collect()) == before
assert maps.redone_tasks == lost
"""


def test_a_lost_nodes_maps_are_read_and_merged_again(make_cluster):
    cluster = make_cluster(nodes=3, slots=1)
    program = cluster.start(PRELUDE + MERGED_MAPS + LOST, cluster.work)
    program.wait_for_output("ready")
    cluster.wipe((cluster.work / "victim").read_text())
    go(cluster)
    program.wait()


LARGE = """
import json
from drumline.data.planner import sizes

sizes.bucket_count, sizes.partition_bytes = lambda *_: 2, lambda *_: 40 * 2**20

def describe(frame):
    from drumline.runtime.context import current_worker
    from drumline.protocol.store_messages import ListObjects
    is_rewritten = any("/scratch." in info.name for info in current_worker().store._call(ListObjects("")))
    return frame.select(pl.len(), keys=c("k").n_unique(), first=c("id").first(), is_rewritten=is_rewritten)

rows = dl.range(8_000_000, 16).with_columns(k=c("id") % 100_000).repartition(by="k")
print(json.dumps(rows.map_batches(describe).collect().to_dict(as_series=False)), file=open(HERE / "out", "w"))
"""


def frames_of_large_partitions(cluster):
    cluster.start(PRELUDE + LARGE, cluster.work).wait()
    frames = json.loads((cluster.work / "out").read_text())
    assert (sum(frames["len"]), sum(frames["keys"])) == (8_000_000, 100_000)
    return frames


def test_a_large_partition_needs_no_third_pass(make_cluster):
    cluster = make_cluster(nodes=1, slots=1)
    frames = frames_of_large_partitions(cluster)
    assert not any(frames["is_rewritten"]) and 16 * max(frames["len"]) < 9 * 2**20

"""Machines and processes are lost under real queries."""

import os
import textwrap
from collections import Counter
from functools import partial
from pathlib import Path

import pytest

from tests.support.stored_calls import WITH_ITS_CALLS
from tests.support.waiting import wait_for

PRELUDE = """
import asyncio, os, pathlib, random, signal, sys, time
import polars as pl
import drumline as dl
from polars.testing import assert_frame_equal
from drumline.data.block_stream import open_block_stream

session, c = dl.connect(), pl.col
HERE = pathlib.Path(sys.argv[1])

def wait_for_fault():
    print("ready", flush=True)
    while not (HERE / "go").exists():
        time.sleep(0.02)

def scanned(frame):
    with open(HERE / "scans", "a") as log:
        log.write(f"{os.getpgrp()}\\n")
    time.sleep(0.05)
    return frame.with_columns(k=c("id") % 5000, f=c("id").sin())

def pipeline(first=scanned):
    pairs = dl.range(600_000, 48).map_batches(first).repartition(12, by="k")
    pairs = pairs.map_batches(lambda frame: frame.with_columns(total=c("f").cum_sum().over("k")))
    means = pairs.group_by(c("id") % 97).agg(c("total").mean().alias("m"))
    return pairs.join(means, left_on="k", right_on="id", how="left")

def signature(frame):
    return frame.height, frame.with_row_index().hash_rows().sum()
"""
# A successor adopts a function's blocks only for a stored run, which is known to be the same call.
TRAINED, COLLECTED = "trained", "collected"
AS_STEPS = (
    WITH_ITS_CALLS
    + """
def gathered(gang):
    return [pl.DataFrame(dict(batch)) for epoch in gang.epochs(1) for batch in epoch.batches(1000)]

@dl.step(repeatable=True)
def made():
{body}
    if {is_trained}:
        return dl.later(dl.train, gathered, rows, workers=1, shuffle=False, checkpoint_every=10**6)
    return rows.collect()

@dl.step(repeatable=True)
def check(made):
    found = pl.concat(made.values[0]) if {is_trained} else made
{check}
"""
)
IN_DRIVERS = "import sys\nif 'drumline.start' in sys.orig_argv:\n"


def submit_as_steps(cluster, use, body, check, *arguments, in_drivers="pass"):
    """`body` defines `rows`, which `check` gets as the frame `found`. Each driver first runs `in_drivers`."""
    indented = partial(textwrap.indent, prefix="    ")
    program = PRELUDE + AS_STEPS.format(body=indented(body), check=indented(check), is_trained=use == TRAINED)
    hook = cluster.write(IN_DRIVERS + indented(in_drivers), "hook/sitecustomize.py")
    words = f"--env=PYTHONPATH={hook.parent}", cluster.write(program), "--", cluster.work, *arguments
    return cluster.start_cli("submit", *words)


def start(cluster, body):
    return cluster.start(PRELUDE + textwrap.dedent(body), cluster.work)


def go(cluster):
    (cluster.work / "go").touch()


def scans(cluster):
    path = cluster.work / "scans"
    return len(path.read_text().split()) if path.exists() else 0


def scans_by_node(cluster):
    groups = (cluster.work / "scans").read_text().split()
    nodes = sorted(os.listdir(cluster.dir / "nodes"))
    return Counter({node: groups.count(str(cluster.pid(node))) for node in nodes})


def usual_node(cluster):
    """The one whose share of the scans is nearest to even. On a busy host, another may have none, or most."""
    counts = scans_by_node(cluster)
    return min(+counts, key=lambda node: abs(counts[node] - counts.total() / len(counts)))


def most_redone(cluster, node, maps):
    """Twice an even share of four, unless the node made nearly so many itself because others began late."""
    return max(maps / 2, scans_by_node(cluster)[node] + maps / 8)


@pytest.mark.parametrize("fault", ["wipe", "pause"])
def test_lost_blocks_come_back_the_same_for_a_share_of_the_input(make_cluster, fault):
    cluster = make_cluster(nodes=4, slots=1)
    program = start(
        cluster,
        """
        rows = pipeline().materialize()
        before = signature(rows.collect())
        wait_for_fault()
        assert signature(rows.collect()) == before
        """,
    )
    program.wait_for_output("ready")
    before = scans(cluster)
    most = most_redone(cluster, node := usual_node(cluster), 48)
    getattr(cluster, fault)(node)
    go(cluster)
    program.wait()
    assert 0 < scans(cluster) - before <= most


def test_windows_and_an_asof_join_give_the_same_bits_when_a_node_is_lost_during_or_after_them(make_cluster):
    cluster = make_cluster(nodes=4, slots=1)
    program = start(
        cluster,
        """
        def features(rows):
            rows = rows.with_columns(k=c("id") % 3, t=c("id").hash(1) % 100_000, f=c("id").sin())
            rows = rows.with_columns(
                total=c("f").diff().cum_sum().over("k", order_by="t"), z=c("f") - c("f").mean()
            )
            if isinstance(rows, pl.DataFrame):
                rows = rows.sort("t", maintain_order=True)
            seen = rows.select("k", "t", seen="id")
            return rows.join_asof(seen, on="t", by="k", allow_exact_matches=False, check_sortedness=False)

        rows = features(dl.range(600_000, 12)).materialize()
        before = rows.collect()
        assert_frame_equal(before, features(pl.select(id=pl.int_range(600_000))).sort("id"))
        blocks = features(dl.range(600_000, 12)).iter_batches()
        first = next(blocks)
        wait_for_fault()
        assert signature(pl.concat([first, *blocks])) == signature(rows.collect()) == signature(before)
        """,
    )
    program.wait_for_output("ready")
    cluster.wipe("n1")
    go(cluster)
    program.wait()


def test_a_loop_of_materialize_survives_a_loss_and_frees_what_it_made_again(make_cluster):
    cluster = make_cluster(nodes=3, slots=1)
    program = start(
        cluster,
        """
        rows, side = dl.range(200_000, 6).with_columns(x=c("id")), dl.range(100).with_columns(one=1)
        for _ in range(8):
            rows = rows.repartition(6, by="x").join(side, on="id", how="left")
            rows = rows.select("id", x=c("x") + c("one").fill_null(2)).materialize()
        before = signature(rows.collect())
        wait_for_fault()
        assert signature(rows.collect()) == before
        print("again", flush=True)
        while not (HERE / "end").exists():
            time.sleep(0.02)
        """,
    )

    def holds_two_versions(status):  # Each has 3.2 MB, and as much again in its shuffle.
        return sum(node["store_bytes"] for node in status["nodes"] if node["id"] != lost) < 14e6

    program.wait_for_output("ready")
    lost = None
    cluster.wait_for_status(holds_two_versions, "earlier versions to go")
    cluster.wipe(lost := "n1")
    go(cluster)
    program.wait_for_output("again")
    cluster.wait_for_status(holds_two_versions, "the versions that were made again to go")
    (cluster.work / "end").touch()
    program.wait()


def test_a_fault_in_mid_query_and_another_cluster_size_change_no_bit(make_cluster):
    body = "print(signature(pipeline().collect()))"
    clean = start(make_cluster(nodes=1, slots=2), body).wait().stdout
    cluster = make_cluster(nodes=4, slots=1)
    program = start(cluster, body)
    wait_for(lambda: scans(cluster) > 20, "some scans")
    (first, _), (second, _) = scans_by_node(cluster).most_common(2)
    cluster.wipe(first)
    wait_for(lambda: scans(cluster) > 50, "more scans")
    cluster.pause(second)
    assert program.wait().stdout == clean


def test_a_lone_node_remakes_spill_files_that_are_gone_or_cut_short(make_cluster):
    cluster = make_cluster(nodes=1, slots=2, memory="16MB")
    program = start(
        cluster,
        """
        rows = dl.range(6_000_000, 12).with_columns(noise=c("id").hash()).materialize()
        wait_for_fault()
        assert rows.collect()["id"].to_list() == list(range(6_000_000))
        """,
    )
    program.wait_for_output("ready")
    gone, short, *_ = Path(cluster.status()["nodes"][0]["dir"]).glob("**/spill/*")
    gone.unlink()
    os.truncate(short, 1000)
    go(cluster)
    program.wait()


def test_a_broadcast_side_outlives_its_maker(make_cluster):
    cluster = make_cluster(nodes=3, slots=1)
    program = start(
        cluster,
        """
        def slowly(frame):
            time.sleep(0.1)
            return frame

        side = dl.range(1000, 1).map_batches(scanned)
        rows = dl.range(1000, 30).map_batches(slowly).join(side, on="id").materialize()
        [side_stage] = [stage for stage in rows.plan.result.query.stages.values() if stage.is_broadcast]
        (HERE / "maker").write_text(side_stage.holders[0])
        time.sleep(6)  # Longer than a node caches what it fetched.
        wait_for_fault()
        assert rows.collect().height == 1000
        assert not any(s.redone_tasks for s in session.progress.stages if s.name.endswith("broadcast"))
        """,
    )
    program.wait_for_output("ready")
    cluster.wipe((cluster.work / "maker").read_text())
    go(cluster)
    program.wait()


def test_a_random_function_is_caught_in_a_map_output(cluster):
    program = start(
        cluster,
        """
        def noisy(frame):
            return scanned(frame).with_columns(f=random.random())
        rows = pipeline(noisy).materialize()
        wait_for_fault()
        rows.collect()
        """,
    )
    program.wait_for_output("ready")
    cluster.wipe(usual_node(cluster))
    go(cluster)
    error = program.wait(check=False).stderr
    assert "DataLostError" in error and "map_batches(noisy)" in error and "maintain_order" in error


def test_killed_workers_are_retried_a_few_times(cluster):
    start(
        cluster,
        """
        def dies(times):
            def function(frame):
                with open(HERE / str(times), "a") as log:
                    log.write("x")
                if len((HERE / str(times)).read_text()) <= times:
                    os.kill(os.getpid(), signal.SIGKILL)
                return frame
            return function

        assert dl.range(5).map_batches(dies(2)).count() == 5
        try:
            dl.range(5).map_batches(dies(99)).count()
        except dl.WorkerCrashedError as error:
            assert "map_batches(function)" in str(error)
        assert (HERE / "99").read_text() == "xxxx"
        """,
    ).wait()


def test_a_stuck_attempt_does_not_set_the_pace_or_write_twice(cluster):
    start(
        cluster,
        """
        def sticks_once(frame):
            yield frame
            if frame["id"][0] == 0 and not (HERE / "stuck").exists():
                (HERE / "stuck").touch()
                time.sleep(3600)

        dl.range(120, 12).map_batches(sticks_once).write_parquet(HERE / "out")
        assert pl.read_parquet(HERE / "out")["id"].to_list() == list(range(120))
        assert all(path.suffix == ".parquet" for path in (HERE / "out").glob("[!.]*"))
        """,
    ).wait()


STREAM = """
def encode(frame):
    return [frame["total"].to_numpy()], b"total"

async def make(saved, wanted):
    stream = await open_block_stream(session, rows.plan, encode, "rows", saved)
    await stream.start()
    stream.want(wanted)
    while not all(map(stream.ready, wanted)):
        if stream.failed.done():
            raise stream.failed.result()
        await asyncio.sleep(0.01)
    return stream
"""


def test_a_new_job_rebuilds_a_stream_against_its_record(cluster):
    start(
        cluster,
        STREAM
        + """
rows = pipeline()
stream = session.run(make(None, [3, 1]))
assert not stream.ready(0) and stream.known(0) is None
(HERE / "saved").write_bytes(b"".join(session.run(stream.record())))
(HERE / "seen").write_text(f"{stream.fingerprint} {stream.known(3)[0].digest}")
""",
    ).wait()
    start(
        cluster,
        STREAM
        + """
rows, saved = pipeline(), (HERE / "saved").read_bytes()
stream = session.run(make(saved, [3, 0]))
assert (HERE / "seen").read_text() == f"{stream.fingerprint} {stream.known(3)[0].digest}"
assert stream.known(1) and not stream.ready(1)
async def close():
    stream.close()
session.run(close())

rows = pipeline(lambda frame: scanned(frame).reverse())
try:
    session.run(make(saved, [3]))
except dl.DataLostError:
    sys.exit()
sys.exit("other rows were taken for the saved ones")
""",
    ).wait()


@pytest.mark.parametrize("use", [TRAINED, COLLECTED])
@pytest.mark.parametrize("is_random", [False, True])
def test_a_successor_adopts_only_what_matches_its_inputs(make_cluster, is_random, use):
    cluster = make_cluster(nodes=4, slots=1)
    body = f"""
def first(frame):
    return scanned(frame).with_columns(f=pl.lit(random.random() if {is_random} else 0.5), block=c("id").min())

def held(frame):
    if frame["k"].min() == 0 and not (HERE / "go").exists():
        (HERE / "held").touch()
        time.sleep(3600)
    return frame

rows = dl.range(600_000, 48).map_batches(first).repartition(12, by="k").map_batches(held)
"""
    check = """
assert found.height == 600_000
assert found.select("block", "f").n_unique() == 48, "two versions of a block were mixed"
"""
    submit = submit_as_steps(cluster, use, body, check)
    wait_for((cluster.work / "held").exists, "the second stage")
    [job] = cluster.wait_for_status(
        lambda status: [j for j in status["jobs"] if j["stages"][1:2] and j["stages"][1]["done"] == 11]
    )
    before = scans(cluster)
    most = most_redone(cluster, job["node"], 48)
    cluster.wipe(job["node"])
    go(cluster)
    submit.wait()
    assert scans(cluster) - before <= most if use is TRAINED else scans(cluster) - before >= 48


def test_one_remade_block_of_materialized_rows_brings_back_the_others(make_cluster):
    cluster = make_cluster(nodes=3, slots=1)
    program = start(
        cluster,
        """
        rows = dl.range(48_000, 48).map_batches(scanned).materialize()
        stage = rows.plan.result.stored.stage
        (HERE / "victim").write_text(victim := max(stage.holders, key=stage.holders.count))
        first, *others = [task for task, node in enumerate(stage.holders) if node == victim]
        wait_for_fault()
        while not stage.missing:
            time.sleep(0.02)
        assert rows.head(1000 * first + 1)["id"][-1] == 1000 * first and others
        while stage.missing:
            time.sleep(0.02)
        """,
    )
    program.wait_for_output("ready")
    cluster.wipe((cluster.work / "victim").read_text())
    go(cluster)
    program.wait()

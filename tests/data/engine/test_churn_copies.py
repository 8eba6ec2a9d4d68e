"""While machines keep being lost, a shuffle's maps get second copies."""

from drumline.data.scheduler.churn_copies import covered
from drumline.runtime.nodes.health import ABSENCE_MEMORY_S, NodeHealth
from tests.data.engine.test_recovery import TRAINED, go, scans, start, submit_as_steps
from tests.data.engine.test_scheduler import World, output
from tests.support.waiting import wait_for


def test_only_losses_that_follow_each_other_closely_are_churn():
    (health := NodeHealth()).note_absence("n0", 0)
    health.note_absence("n1", 1)
    assert not health.is_churning(1), "they were lost together"
    health.note_absence("n2", 10)
    assert health.is_churning(10) and not health.is_churning(ABSENCE_MEMORY_S + 2)


def test_a_stage_needs_no_copies_while_all_that_is_made_from_it_has_them():
    (world := World()).scheduler.demand("query", world.last, range(16))
    world.settle()
    *earlier, rows = stages = world.scan, world.pairs, world.partial, world.side, world.last
    for task in range(16):
        assert not covered(stages, set())
        world.scheduler.copied("other", rows, task, output())
    assert not covered(stages, set()), "a stage that is not yet planned may read them"
    rows.is_urgent = True
    before = covered(stages, set())
    assert before == set(earlier)
    world.scheduler.node_lost("other")
    assert covered(stages, before) == before
    world.scheduler.node_lost(rows.holders[0])
    assert covered(stages, before).isdisjoint([world.scan, world.pairs, world.side])


def test_a_further_loss_makes_no_map_again_and_the_copies_go_with_their_query(make_cluster):
    program = """
        import threading
        from drumline.data.scheduler.executors import engine_of

        async def are_copied():
            stages = engine_of(session)._stages.values()
            return any(len(stage.seconds) == len(stage.needs) for stage in stages if "scanned" in stage.name)

        def announce():
            while not session.run(are_copied()):
                time.sleep(0.02)
            print("copied", flush=True)

        def held(frame):
            wait_for_fault()
            return frame

        session.health.is_churning = lambda now: True
        threading.Thread(target=announce, daemon=True).start()
        schema = {"id": pl.Int64, "k": pl.Int64, "f": pl.Float64}
        rows = dl.range(600_000, 48).map_batches(scanned, schema=schema).repartition(12, by="k")
        assert rows.map_batches(held).collect()["id"].sum() == sum(range(600_000))
        assert not any(stage.redone_tasks for stage in session.progress.stages if "scanned" in stage.name)
        print("collected", flush=True)
        time.sleep(600)
    """
    running = start(cluster := make_cluster(nodes=3, slots=2, zones=3), program).wait_for_output("copied")
    cluster.kill(max(cluster.status()["nodes"], key=lambda node: node["store_bytes"])["id"])
    go(cluster)
    running.wait_for_output("collected")
    cluster.wait_for_status(lambda status: sum(node["store_bytes"] for node in status["nodes"]) < 100_000)


def test_the_successor_of_a_driver_finds_the_second_copies_too(make_cluster):
    body = """
import threading
from drumline.data.scheduler.executors import engine_of

async def are_copied(session):
    stages = engine_of(session)._stages.values()
    return any(len(stage.seconds) == len(stage.needs) for stage in stages if "scanned" in stage.name)

def die_once_copied(session):
    while not session.run(are_copied(session)):
        time.sleep(0.02)
    (HERE / "died").touch(), os.kill(os.getpid(), signal.SIGKILL)

def held(frame):
    (HERE / f"held in {dl.runtime.context.current_worker().caller.attempt}").touch()
    wait_for_fault()
    return frame

@with_its_calls
def plant():
    (session := dl.connect()).health.is_churning = lambda now: True
    threading.Thread(target=die_once_copied, args=[session], daemon=True).start()

schema = {"id": pl.Int64, "k": pl.Int64, "f": pl.Float64}
rows = dl.range(600_000, 48).map_batches(scanned, schema=schema).repartition(12, by="k")
rows = rows.map_batches(held, schema=schema)
"""
    cluster = make_cluster(nodes=4, slots=2, zones=4)
    running = submit_as_steps(cluster, TRAINED, body, "assert found['id'].sum() == sum(range(600_000))")
    wait_for((cluster.work / "died").exists, "the first driver's end")
    wait_for((cluster.work / "held in 3").exists, "its successor's reducers")
    status, before = cluster.status(), scans(cluster)
    others = [node for node in status["nodes"] if node["id"] != status["jobs"][0]["node"]]
    cluster.kill(max(others, key=lambda node: node["store_bytes"])["id"])
    go(cluster)
    running.wait()
    assert scans(cluster) == before


def test_a_query_ends_or_fails_though_no_machine_outlasts_one_of_its_tasks(make_cluster):
    source = """
        import time, polars as pl, drumline as dl
        from drumline.runtime.context import current_worker

        def long(frame):
            print("works on", current_worker().node.id, flush=True)
            time.sleep(600)

        dl.range(1, 1).map_batches(long, schema={"id": pl.Int64}).collect()
    """
    program = (cluster := make_cluster(nodes=2, slots=1)).start(source)
    for loss in range(20):
        wait_for(lambda at=loss: program.output.count("works on") > at or program.returncode is not None)
        if program.returncode is not None:
            assert "machines are lost faster than the stage" in program.stderr
            return
        cluster.kill(program.output.rpartition("works on")[2].split()[0])
        cluster.up()
    raise AssertionError("it still runs")

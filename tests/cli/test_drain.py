"""Drains of a node under running work, by the command and by SIGTERM."""

import os
import signal

import pytest

from tests.support.waiting import wait_for

# It dawdles from step 6 until the file `go` exists, and saves only when it is told to.
NIGHT = """
    import os, sys, time
    import numpy as np
    import drumline as dl

    def fit(gang):
        total = np.zeros(1)
        for epoch in gang.epochs(3):
            for batch in epoch.batches(5):
                total[:] = total * 0.999 + gang.all_reduce(np.array([batch["id"].sum() * np.random.random()]))
                if gang.step >= 6 and not os.path.exists("go"):
                    time.sleep(0.02)
        return total[0]

    options = {"checkpoint_every": 10**9, "max_restarts": 0, "min_workers": 1, **eval(sys.argv[1])}
    if "DRUMLINE_JOB" in os.environ:
        call = lambda: dl.later(dl.train, fit, dl.range(80_000), name="night", **options)
        dl.step(call, repeatable=True, name="train")
        dl.step(lambda train: print("total", train.values[0]), repeatable=True, name="report")
    else:
        print("total", dl.train(fit, dl.range(80_000), name="night", **options).values[0])
"""


def training(c, how, **options):
    run = c.start(NIGHT, options) if how == "run" else c.start_cli("submit", c.write(NIGHT), options)
    c.wait_for_status(lambda now: now["gangs"] and now["gangs"][0]["step"] >= 7)
    return run


def gang_of(c):
    return c.status()["gangs"][0]


def nodes_of(gang):
    return [member["node"] for member in gang["members"]]


def finish_with_clean_bits(c, run, workers):
    (c.work / "go").touch()
    [total] = [line for line in run.wait().stdout.splitlines() if line.startswith("total ")]
    status = c.status()
    assert c.run(NIGHT, {"workers": workers}).stdout == f"{total}\n"
    return status


@pytest.mark.parametrize("deterministic", [True, False])
def test_a_gang_leaves_with_its_rows_and_its_bits(make_cluster, deterministic):
    c = make_cluster(nodes=4, slots=2)
    run = training(c, "run", workers=4, deterministic=deterministic)
    node = nodes_of(gang_of(c))[0]
    assert "can be stopped" in c.cli("drain", node).stdout
    c.kill(node)
    status = finish_with_clean_bits(c, run, 4)
    [gang], [job] = status["gangs"], status["jobs"]
    assert node not in nodes_of(gang) and gang["generation"] == (0 if deterministic else 1)
    assert sum(stage["redone_tasks"] for stage in job["stages"]) == 0


def test_the_only_copy_of_rows_is_not_made_again(make_cluster):
    c = make_cluster(nodes=3, slots=1)
    program = """
        import os, time, drumline as dl
        def noted(batch):
            open("calls", "a").write(".")
            return batch
        rows = dl.range(500_000).map_batches(noted).materialize()
        before = os.path.getsize("calls")
        print("ready", flush=True)
        while not os.path.exists("go"):
            time.sleep(0.05)
        print(rows.collect()["id"].sum(), os.path.getsize("calls") - before)
    """
    run = c.start(program).wait_for_output("ready")
    held = c.wait_for_status(lambda now: [node["id"] for node in now["nodes"] if node["store_bytes"]])
    c.cli("drain", held[0])
    c.kill(held[0])
    (c.work / "go").touch()
    assert run.wait().stdout == f"ready\n{sum(range(500_000))} 0\n"


def test_a_submitted_program_goes_on_elsewhere_from_a_fresh_checkpoint(make_cluster):
    c = make_cluster(nodes=4, slots=2)
    run = training(c, "submit", workers=2)
    node = c.status()["jobs"][0]["node"]
    c.cli("drain", node)
    c.kill(node)
    [job], gang = c.json("jobs"), gang_of(c)
    assert job["attempt"] == 3 and job["node"] != node and gang["saved_step"] >= 7
    [job] = finish_with_clean_bits(c, run, 2)["jobs"]
    assert "Traceback" not in run.stdout and sum(stage["redone_tasks"] for stage in job["stages"]) == 0


def test_sigterm_moves_the_gang_before_the_node_stops(make_cluster):
    c = make_cluster(nodes=4, slots=2)
    run = training(c, "run", workers=4)
    node = nodes_of(gang_of(c))[-1]
    os.kill(c.pid(node), signal.SIGTERM)
    c.wait_for_node(node, "dead")
    finish_with_clean_bits(c, run, 4)  # A loss would fail it, since it may not restart.


def test_a_drain_without_room_says_so_and_can_be_undone(make_cluster):
    c = make_cluster(nodes=3, slots=1)
    run = training(c, "run", workers=3, min_workers=3)
    refused = c.cli("drain", "n1", check=False)
    assert refused.returncode == 1 and "3 members, while the other nodes have room for 2" in refused.stderr
    assert "draining" in c.cli("status").stdout
    c.cli("drain", "--cancel", "n1")
    assert finish_with_clean_bits(c, run, 3)["gangs"][0]["generation"] == 0


def test_a_drain_makes_a_gang_with_min_workers_share_the_other_slots(make_cluster):
    c = make_cluster(nodes=3, slots=1)
    run = training(c, "run", workers=3)
    c.cli("drain", "n1")
    run.wait_for_output("runs its 3 ranks on 2 of their 3 slots")
    c.cli("drain", "--cancel", "n1")
    run.wait_for_output("its ranks spread out")
    finish_with_clean_bits(c, run, 3)


def test_a_drain_outlasts_its_leader_but_not_its_node(make_cluster):
    c = make_cluster(nodes=4, slots=1)
    (c.work / "go").touch()
    c.run(NIGHT.replace("80_000", "100"), {"workers": 2})
    first, second, *_ = wait_for(lambda: len(on := gang_of(c)["saved_on"]) == 3 and on, "three copies")
    c.cli("drain", first)
    c.cli("drain", second)
    c.kill("c0")
    c.up()
    assert {node["id"] for node in c.status()["nodes"] if node["draining"]} == {first, second}
    assert len(set(gang_of(c)["saved_on"]) - {first, second}) == 2
    third = min(set(gang_of(c)["saved_on"]) - {first, second})
    assert "need two other machines" in c.cli("drain", third, check=False).stderr

    waiting = c.start(NIGHT.replace("80_000", "100"), {"workers": 4, "min_workers": 4})
    c.wait_for_status(lambda now: "drained nodes" in (now["jobs"][-1]["waiting_for"] or ""))
    c.cli("drain", "--cancel", third)
    c.kill(first, second)
    c.up()
    assert "total" in waiting.wait().stdout


def test_what_cannot_move_is_named(make_cluster):
    c = make_cluster(nodes=2, slots=1)
    program = """
        import time, drumline as dl
        class Counter:
            def ready(self): pass
        counter, value = dl.remote(Counter).remote(), dl.put(bytes(2**22))
        dl.get(counter.ready.remote())
        print("ready", flush=True)
        time.sleep(600)
    """
    c.start(program).wait_for_output("ready")
    said = "".join(c.cli("drain", node, check=False).stderr for node in ("n0", "n1", "n7"))
    assert "an actor of job j1" in said and "no node n7" in said
    assert "values of job j1, for which no other node has room" in said


def test_rows_outlast_two_drains_in_a_row_whose_nodes_stop_together(make_cluster):
    c = make_cluster(nodes=1, slots=1)
    program = """
        import os, time, numpy as np, drumline as dl
        rows = dl.range(60_000, blocks=6).map_batches(lambda frame: frame.with_columns(x=os.getpid()))
        rows = rows.materialize()
        pool = dl.connect().pool
        async def slowly(address, request, call=pool.call):
            if type(request).__name__ == "CopyObjects" and os.path.exists("slow"):
                await __import__("asyncio").sleep(4)
            return await call(address, request)
        pool.call = slowly
        print("ready", flush=True)
        while not os.path.exists("go"):
            time.sleep(0.05)
        print(rows.collect()["x"].n_unique(), rows.count())
    """
    run = c.start(program).wait_for_output("ready")
    c.up(nodes=3).cli("drain", "n0")
    (c.work / "slow").touch()
    c.cli("drain", "n1")
    c.kill("n0", "n1")
    (c.work / "go").touch()
    assert run.wait().stdout == "ready\n1 60000\n"


IDLE_ROWS = """
    import os, pathlib, time
    import drumline as dl

    @dl.step(repeatable=True)
    def rows():
        return dl.later(dl.range(200_000).materialize)

    @dl.step(repeatable=True)
    def other():
        pathlib.Path("began").touch()
        while not os.path.exists("go"):
            time.sleep(0.1)

    @dl.step(repeatable=True)
    def use(rows):
        rows.count()
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no process owns them between two uses")
def test_a_drain_copies_the_rows_that_an_earlier_step_materialized(make_cluster):
    def stored():
        return {each["id"]: each["store_bytes"] for each in c.status()["nodes"] if each["store_bytes"]}

    (c := make_cluster(nodes=3)).start_cli("submit", c.write(IDLE_ROWS))
    wait_for((c.work / "began").exists, "the second step")
    node = max(before := wait_for(stored, "the rows"), key=before.get)
    c.cli("drain", node, "--timeout=60")
    assert sum(size for id, size in stored().items() if id != node) >= sum(before.values())

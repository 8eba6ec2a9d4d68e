"""A call waits for slots that can come, and says so if they cannot."""

import os
import signal

import pytest


def error_within(seconds, job):
    """Counted from a rank's wait, since a busy host may take as long to start the program."""
    job.wait_for_output("waiting\n")
    return job.wait(seconds, check=False).stderr


def test_a_rank_that_waits_for_its_own_gangs_slots_times_out_with_the_cause(shared_cluster):
    program = """
    import drumline as dl
    Scorer = dl.remote(type("Scorer", (), {"score": lambda self: 1})).options(slots=1)
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                print("waiting", flush=True)
                gang.rank or dl.get(Scorer.remote().score.remote())
    slots = sum(node.slots for node in dl.connect().nodes.values())
    dl.train(fit, dl.range(slots), workers=slots, step_timeout=4, max_restarts=0)
    """
    error = error_within(40, shared_cluster.start(program))
    assert "step_timeout passed" in error and "and none has them free" in error


@pytest.mark.parametrize("has_seen_it", [False, True])
def test_a_task_waits_for_the_only_node_that_is_large_enough_until_it_is_removed(cluster, has_seen_it):
    join = (
        "node",
        "--dir=large",
        "--id=large",
        f"--controllers={cluster.address}",
        "--slots=5",
        "--memory=32MB",
    )
    cluster.start_cli(*join, env={"DRUMLINE_TOKEN": cluster.token})
    pid = cluster.wait_for_status(
        lambda now: [each["pid"] for each in now["nodes"] if each["id"] == "large"]
    )[0]
    program = """
    import os, sys, time, drumline as dl
    dl.get(dl.remote(lambda: 1).remote())
    print("connected", flush=True)
    while not os.path.exists(sys.argv[1]):
        time.sleep(0.05)
    ref = dl.remote(lambda: 1).options(slots=5).remote()
    print("ready:", len(dl.wait([ref], timeout=1)[0]), flush=True)
    dl.get(ref)
    """
    gate = cluster.work / "dead"
    waiting = has_seen_it and cluster.start(program, gate).wait_for_output("connected")
    os.kill(pid, signal.SIGKILL)
    cluster.wait_for_node("large", "dead")
    gate.touch()
    waiting = waiting or cluster.start(program, gate)
    waiting.wait_for_output("ready: 0")
    cluster.cli("remove-node", "large")
    assert "can never run" in waiting.wait(20 if has_seen_it else 60, check=False).stderr


def test_a_waiting_gang_says_whether_anything_else_in_its_job_runs(shared_cluster):
    program = """
    import asyncio, threading, drumline as dl
    from drumline.runtime.leases.groups import _is_all_that_runs
    session, done = dl.connect(), threading.Event()
    print(_is_all_that_runs(session))
    (thread := threading.Thread(target=lambda: done.wait())).start()
    print(_is_all_that_runs(session))
    done.set(), thread.join()
    async def hold():
        begun.set()
        await asyncio.to_thread(ended.wait)
    begun, ended = threading.Event(), threading.Event()
    (thread := threading.Thread(target=session.run, args=(hold(),))).start()
    begun.wait(), print(_is_all_that_runs(session)), ended.set(), thread.join()
    ref = dl.remote(lambda: threading.Event().wait(30)).remote()
    dl.wait([ref], timeout=0.1)
    print(_is_all_that_runs(session))
    """
    assert shared_cluster.run(program).stdout.split() == ["True", "False", "False", "False"]


@pytest.mark.parametrize("grouped", [0, 1])
def test_a_rank_times_out_too_behind_a_group_or_a_task_that_waits(cluster, grouped):
    program = f"""
    import drumline as dl
    Scorer = dl.remote(type("Scorer", (), {{"score": lambda self: 1}})).options(slots=1)
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                print("waiting", flush=True)
                if gang.rank == 0:
                    ref = Scorer.remote().score.remote()
                    dl.get(ref if {grouped} else dl.remote(lambda refs: dl.get(refs)).remote([ref]))
    slots = sum(node.slots for node in dl.connect().nodes.values()) - {grouped}
    held = {grouped} and Scorer.options(lease=(group := dl.reserve(1)).leases[0]).remote()
    dl.train(fit, dl.range(slots), workers=slots, step_timeout=2, max_restarts=0)
    """
    assert "step_timeout passed" in error_within(20, cluster.start(program))


def test_a_wait_for_a_call_that_has_its_slots_is_no_stall(shared_cluster):
    shared_cluster.run("""
    import time, drumline as dl
    Scorer = dl.remote(type("Scorer", (), {"score": lambda self, seconds: time.sleep(seconds)}))
    dl.get((scorer := Scorer.options(slots=1).remote()).score.remote(0))
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                dl.get(scorer.score.remote(8))  # Well past `step_timeout`.
    dl.train(fit, dl.range(1), workers=1, step_timeout=2, max_restarts=0)
    """)


def test_a_rank_times_out_behind_a_group_without_actors(make_cluster):
    program = """
    import drumline as dl
    Idle = dl.remote(type("Idle", (), {"ask": lambda self: 1}))
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                print("waiting", flush=True)
                dl.get(Idle.options(slots=1).remote().ask.remote())
    with dl.reserve(1):
        dl.train(fit, dl.range(1), workers=1, step_timeout=2, max_restarts=0)
    """
    assert "step_timeout passed" in error_within(15, make_cluster(nodes=2, slots=1).start(program))


def test_two_gangs_whose_ranks_wait_for_each_others_slots_time_out(make_cluster):
    c = make_cluster(nodes=2, slots=1)
    program = """
    import glob, os, time, drumline as dl
    Scorer = dl.remote(type("Scorer", (), {"score": lambda self: 1})).options(slots=1)
    def fit(gang):
        open(f"began{os.getpid()}", "w").close()
        while len(glob.glob("began*")) < 2:
            time.sleep(0.05)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                print("waiting", flush=True)
                dl.get(Scorer.remote().score.remote())
    dl.train(fit, dl.range(1), workers=1, step_timeout=2, max_restarts=0)
    """
    jobs = [c.start(program) for _ in range(2)]
    assert any("step_timeout passed" in error_within(15, job) for job in jobs)

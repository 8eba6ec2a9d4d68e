from tests.support.processes import is_running
from tests.support.waiting import wait_for


def test_members_do_not_wait_for_a_leader_to_commit_their_result(make_cluster):
    c = make_cluster(nodes=3, slots=1)
    run = c.start("""
        import os, time, drumline as dl
        def fit(gang):
            print("ready", flush=True)
            while not os.path.exists("go"):
                time.sleep(0.05)
        print("generations", dl.train(fit, workers=3).generations)
    """)
    run.wait_for_output("ready")
    [members] = c.wait_for_status(
        lambda now: [each["members"] for each in now["gangs"] if all(m["pid"] for m in each["members"])]
    )
    c.kill("c0")
    (c.work / "go").touch()
    wait_for(lambda: not any(is_running(each["pid"]) for each in members), "the members' ends")
    c.up()
    assert "generations 1" in run.wait().stdout


def test_nor_do_they_wait_for_a_member_that_is_paused_just_then(make_cluster):
    c = make_cluster(nodes=3, slots=1)
    run = c.start("""
        import os, time, drumline as dl
        from drumline.runtime.leases.worker_links import WorkerLinks

        def await_file(name):
            print("awaits", name, flush=True)
            while not os.path.exists(name):
                time.sleep(0.02)

        WorkerLinks.retire = lambda *given, retire=WorkerLinks.retire: await_file("pause") or retire(*given)
        dl.train(lambda gang: await_file("go"), workers=3)
    """)
    run.wait_for_output("awaits go")
    [members] = c.wait_for_status(
        lambda now: [each["members"] for each in now["gangs"] if all(m["pid"] for m in each["members"])]
    )
    c.kill("c0")
    (c.work / "go").touch()
    run.wait_for_output("awaits pause")
    c.pause(members[0]["node"])
    (c.work / "pause").touch()
    wait_for(lambda: not any(is_running(each["pid"]) for each in members[1:]), "the other members' ends")
    c.kill(members[0]["node"])

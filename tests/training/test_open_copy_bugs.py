"""Known faults of replacements and replicas. Each test says what should happen."""

from tests.support.seccomp import skip_without_file_guard
from tests.support.waiting import wait_for


def events(cluster):
    return "\n".join(f"{each['kind']}: {each['text']}" for each in cluster.json("events"))


def test_a_loop_that_logs_by_the_clock_gets_its_replicas(make_cluster):
    c = make_cluster(nodes=6, slots=1)
    c.start("""
        import time, numpy as np, drumline as dl
        def fit(gang):
            time.sleep(2)
            w, last, losses = np.zeros(1), time.time(), []
            gang.track(w=w)
            for epoch in gang.epochs(25):
                for batch in epoch.batches(50):
                    time.sleep(0.03)
                    w += gang.all_reduce(np.ones(1))
                    losses.append(1 / w[0])
                    if time.time() - last > 1:
                        print(np.mean(losses))
                        last, losses = time.time(), []
        dl.train(fit, dl.range(4000), workers=2, replicas=2)
    """)
    wait_for(lambda: (seen := events(c)).count("replica ready") > 1 or "got other values" in seen, timeout=40)
    assert "got other values" not in events(c)


def test_a_log_has_each_line_once_with_replicas(make_cluster):
    skip_without_file_guard()
    c = make_cluster(nodes=2, slots=1)
    run = c.start("""
        import os, time, drumline as dl
        def fit(gang):
            for epoch in gang.epochs(1000):
                for batch in epoch.batches(1):
                    with open("log", "a") as log:
                        print(gang.step, file=log)
                    time.sleep(0.01)
        dl.train(fit, dl.range(50), workers=1, replicas=2)
    """)
    wait_for(lambda: "replica ready" in events(c) or "its code would append to" in events(c))
    size = (c.work / "log").stat().st_size
    wait_for(lambda: (c.work / "log").stat().st_size > size + 400, "a hundred more lines")
    run.kill()
    lines = (c.work / "log").read_text().split()
    assert len(lines) == len(set(lines))


def test_and_when_a_replica_takes_over_from_a_twin_that_has_just_appended(make_cluster):
    skip_without_file_guard()
    c = make_cluster(nodes=4, slots=1)
    run = c.start("""
        import os, time, drumline as dl
        def fit(gang):
            for epoch in gang.epochs(1):
                for batch in epoch.batches(1):
                    time.sleep(0.01)
                    if os.path.lexists("at") and not gang.rank and gang.step == int(os.readlink("at")):
                        with open("log", "a") as log:
                            print(gang.step, file=log)
                        if os.path.exists(f"kill-{os.getpid()}"):
                            os._exit(1)
                    if os.path.lexists("at") and gang.step > int(os.readlink("at")) + 50:
                        return
        dl.train(fit, dl.range(100_000), workers=2, replicas=2)
    """)
    (c.work / "log").touch()
    wait_for(lambda: events(c).count("replica ready") > 1, "replicas")
    [gang] = c.status()["gangs"]
    (c.work / f"kill-{gang['members'][0]['pid']}").touch()
    (c.work / "at").symlink_to(step := str(gang["step"] + 500))
    assert "restarts from step" in run.wait().stderr
    assert (c.work / "log").read_text().split() == [step]

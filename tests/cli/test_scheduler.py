"""What a scheduler relies on: signals, keys, timeouts, exit codes and priorities."""

import os
import signal

import pytest

# With $SLOW it dawdles from step 6 until the file that this names exists. With a file `fail` it then raises.
NIGHT = """
    import os, sys, time, uuid
    import numpy as np
    import drumline as dl

    def fit(gang):
        total = np.zeros(1)
        for epoch in gang.epochs(2):
            for batch in epoch.batches(5):
                total[:] = total * 0.999 + gang.all_reduce(np.array([batch["id"].sum() * np.random.random()]))
                if gang.step >= 6 and not os.path.exists(os.environ.get("SLOW", ".")):
                    time.sleep(0.1)
                elif gang.step >= 6 and os.path.exists("fail"):
                    raise RuntimeError("a bad night")
        return total[0]

    workers, every = map(int, sys.argv[1:])
    options = {"workers": workers, "min_workers": 1, "checkpoint_every": every, "max_restarts": 0}
    dl.step(lambda: uuid.uuid4().hex, repeatable=True, name="id")

    @dl.step(repeatable=True)
    def train(id):
        print("first id", id)
        return dl.later(dl.train, fit, dl.range(20_000), name="night", **options)

    @dl.step(repeatable=True)
    def report(id, train):
        print("id", id)
        print("total", train.values[0])
"""


def said(run, word):
    [line] = [line for line in run.stdout.splitlines() if line.startswith(f"{word} ")]
    return line


def newest_gang(c, condition):
    c.wait_for_status(lambda now: now["gangs"] and condition(now["gangs"][-1]))


@pytest.mark.parametrize("ending", ["SIGTERM", "error"])
def test_a_retry_goes_on_from_the_checkpoint_and_a_second_trains_nothing(cluster, ending):
    c, words = cluster, ("--env=SLOW=go", cluster.write(NIGHT), 2, 6)
    (c.work / "fail").touch()
    first = c.start_cli("submit", "--key=monday", *words)
    newest_gang(c, lambda gang: gang["saved_step"])
    if ending == "SIGTERM":
        os.kill(first.pid, signal.SIGTERM)
    else:
        (c.work / "go").touch()
    assert first.wait(check=False).returncode == {"SIGTERM": 143, "error": 1}[ending]
    assert [job["state"] for job in c.json("jobs")] == [{"SIGTERM": "cancelled", "error": "failed"}[ending]]

    (c.work / "fail").unlink(), (c.work / "go").touch()
    retry, again = (c.cli("submit", "--key=monday", *words) for _ in range(2))
    assert "resumes from step" in retry.stdout and "a bad night" not in retry.stdout
    assert again.stdout == retry.stdout and "has finished" in again.stderr
    assert f"first {said(retry, 'id')}" == said(first, "first id")
    assert [gang["state"] for gang in c.status()["gangs"]] == ["finished"]
    assert said(retry, "total") == said(c.cli("submit", "--key=tuesday", *words), "total")


def test_a_second_submit_follows_the_running_job_until_its_timeout(shared_cluster):
    c, program = shared_cluster, shared_cluster.write("import time; print('here'); time.sleep(600)")
    first = c.start_cli("submit", "--key=k", program).wait_for_output("here")
    second = c.cli("submit", "--key=k", "--timeout=1s", program, check=False)
    assert (second.returncode, second.stdout) == (124, "here\n") and "timeout" in second.stderr
    assert first.wait(check=False).returncode == 124
    assert len([job for job in c.json("jobs") if job["key"] == "k"]) == 1


@pytest.mark.parametrize("option", ["--key=", "--timeout=0", "--timeout=soon", "--priority=high"])
def test_a_bad_option_is_refused(make_cluster, option):
    c = make_cluster(up=False)
    assert c.cli("submit", option, c.write(""), check=False).returncode == 2


@pytest.mark.parametrize("words", [["--env=PLACE=caf\udce9"], ["--", "caf\udce9"]], ids=["--env", "argument"])
def test_text_that_is_not_utf8_is_refused_without_its_value(make_cluster, words):
    c = make_cluster(up=False)
    done = c.cli("submit", c.write(""), *words, check=False)
    assert done.returncode == 1 and "is not UTF-8" in done.stderr and "caf" not in done.stderr


def test_an_unreachable_cluster_has_its_own_code(make_cluster):
    c = make_cluster(up=False)
    run = c.cli("submit", c.write(""), check=False)
    assert run.returncode == 69 and run.stderr.startswith("error: there is no cluster")


def test_a_lower_gang_saves_yields_and_goes_on_with_its_bits(cluster):
    c, program = cluster, cluster.write(NIGHT)
    slots, never = sum(node["slots"] for node in c.status()["nodes"]), 10**9
    low = c.start_cli("submit", "--env=SLOW=go", program, slots, never)
    newest_gang(c, lambda gang: gang["step"] >= 7)
    high = c.start_cli("submit", "--priority=1", "--env=SLOW=go", program, 2, never)
    c.wait_for_status(lambda now: [gang["slots_held"] for gang in now["gangs"]] == [slots - 2, 2])
    assert c.status()["gangs"][0]["saved_step"] >= 7
    (c.work / "go").touch()
    assert "total" in high.wait().stdout and "gave its slots to job j2" in low.wait().stdout
    assert said(low, "total") == said(c.cli("submit", program, slots, never), "total")


def test_submit_does_not_take_a_rebuilt_clusters_job_for_its_own(make_cluster):
    cluster = make_cluster(nodes=1)
    night = cluster.start_cli(
        "submit", cluster.write("import time\nprint('begun', flush=True), time.sleep(600)")
    )
    night.wait_for_output("begun")
    os.kill(night.pid, signal.SIGSTOP)
    cluster.wipe("c0", "n0"), cluster.up()
    cluster.cli("submit", cluster.write("print('a report')"))
    os.kill(night.pid, signal.SIGCONT)
    assert night.wait(check=False).returncode == 69 and "another cluster" in night.output

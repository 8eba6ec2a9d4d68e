"""A gang leaves a throttled node with the same bits, and stays if a move could change its result."""

import contextlib
import json
import socket

import pytest

from tests.faults.hosts import Hosts
from tests.support.seccomp import skip_without_file_guard
from tests.support.throttle import throttled
from tests.support.waiting import wait_for

PROGRAM = """
import json, os, signal, socket, sys, time
import numpy as np
import drumline as dl

def fit(gang, kind, released):
    weights, seconds, total = np.zeros(3), [], 0.0
    gang.track(weights=weights)
    if kind == "plain":
        gang.track(spent=(spent := np.zeros(1)))
    if kind == "library":
        from installed import counter
    if kind == "file":
        log = open(f"{released}-log-{gang.rank}", "w")
    if kind == "header":
        with open(f"{released}-log-{gang.rank}", "w") as header:
            header.write("steps")
    if kind == "native header":
        import polars as pl
        pl.DataFrame({"steps": []}).write_csv(f"{released}-log-{gang.rank}", line_terminator="")
    if kind == "crash" and gang.step:
        os._exit(7)
    if kind == "signal":
        signal.signal(signal.SIGALRM, print)
    if kind == "exclusive":
        os.mkdir(f"{released}-folder-{gang.rank}")
    if not gang.step:
        gang.broadcast("only at first")
    scale = gang.broadcast(gang.rank + 2.0) + gang.all_reduce_async(np.ones(1)).wait()
    for epoch in gang.epochs(2):
        offset = gang.all_reduce(scale * (epoch.index + gang.rank))
        for batch in epoch.batches(2):
            began = time.perf_counter()
            if not os.path.exists(released):
                sum(range(200_000))
            update = np.array([np.sin(batch["id"]).sum(), np.random.random(), 1.0])
            if kind in ("hidden", "hidden total"):  # No checkpoint sees the interpreter's own module.
                sys.hidden = count = getattr(sys, "hidden", 0) + 1
                total += count
                update[2] = count if kind == "hidden" else 1
            if kind == "library":
                counter.calls += 1
            if kind == "file":
                log.write(".")
            if kind.endswith("header") and gang.step < 2:
                with open(f"{released}-log-{gang.rank}", "a") as lines:
                    lines.write(".")
                del lines
            if kind == "append":
                with open(f"{released}-log-{gang.rank}", "a") as lines:
                    print(gang.step, file=lines)
                del lines
            if kind == "server" and not gang.step % 10:
                with socket.socket(type=socket.SOCK_DGRAM) as link:
                    link.sendto(b"%d" % gang.step, ("127.0.0.1", int(os.readlink("port"))))
                del link
            if kind == "task" and not gang.step % 10:
                os.path.exists(released) or dl.remote(lambda: 1).remote()
            if kind == "pieces":
                update += gang.map_reduce(lambda rows: np.cos(rows["id"][:, None] + weights).sum(0), batch, 1)
            weights[:] = 0.99 * weights + gang.all_reduce(update) + offset
            seconds.append(time.perf_counter() - began)
            if kind == "plain":
                spent += seconds[-1]
    return weights.tolist(), total, len(seconds), counter.calls if kind == "library" else 0

kind, released = sys.argv[1:]
def main(gang):
    if kind == "library":  # As if it were installed.
        import sysconfig, types
        for name in "installed", "installed.counter":
            sys.modules[name] = module = types.ModuleType(name)
            module.__file__, module.calls = sysconfig.get_path("purelib") + "/installed.py", 0
    return fit(gang, kind, released)

result = dl.train(main, dl.range(16_000), workers=2, name="run", max_restarts=0)
print(json.dumps([result.values, result.generations]))
"""


@pytest.fixture(autouse=True)
def _needs_seccomp():
    skip_without_file_guard()


def slow(cluster, node):
    return throttled(cluster.pid(node), 8)


@contextlib.contextmanager
def far(cluster, node):
    cluster.wait_for_status(lambda status: status["gangs"][0]["step"] > 1500)  # It has a usual pace by then.
    cluster.move_away(node, 0.05)
    cluster.restart("n2")  # Only now, or the gang could rightly use it to leave a node that the host slows.
    yield
    cluster.move_away(node, 0)


def run_throttled(cluster, kind, awaited, program=PROGRAM, fault=slow, reason=""):
    """Check the result against a clean run's. Return the generations, the slow node and the event's text.

    On a busy host an attempt may rightly end before its trial, so it waits for one that gives `reason`.
    """

    def events():
        return [each for each in cluster.json("events") if each["kind"] == awaited and reason in each["text"]]

    program, released = cluster.write(program), cluster.work / "released"
    job = cluster.start(program, kind, released)
    gang = cluster.wait_for_status(lambda status: [each for each in status["gangs"] if each["saved_step"]])[0]
    node = gang["members"][1]["node"]
    with fault(cluster, node):
        [event, *_] = wait_for(events, f"{awaited} {reason}")
        cluster.wait_for_status(lambda status: f"node {node} is" in (status["gangs"][0]["move"] or ""))
        if awaited == "gang moved":  # Once the node is sound again, the gang may rightly use it.
            [gang] = cluster.wait_for_status(
                lambda status: [each for each in status["gangs"] if (each["move"] or "").startswith("moved")]
            )
            nodes = [member["node"] for member in gang["members"]]
            assert len(nodes) == 2 and node not in nodes
    assert f"node {node} is" in cluster.cli("status").stdout
    released.touch()
    values, generations = json.loads(job.wait().stdout.splitlines()[-1])
    (at_once := cluster.work / "at-once").touch()
    clean, _ = json.loads(cluster.run(program, kind, at_once).stdout.splitlines()[-1])
    assert values == clean
    return generations, node, event["text"]


@pytest.mark.parametrize("kind", ["plain", "pieces"])
def test_a_gang_leaves_a_slow_node_with_the_same_bits_and_no_restart(make_cluster, kind):
    cluster = make_cluster(nodes=3, slots=1)
    generations, node, text = run_throttled(cluster, kind, "gang moved")
    assert generations == 1 and f"because node {node} is" in text


def test_a_gang_leaves_a_far_node(tmp_path):
    with contextlib.closing(Hosts(tmp_path, nodes=3, slots=1, memory="128MB")) as cluster:
        cluster.delay(0)
        _, node, text = run_throttled(cluster.up("c0", "n0", "n1"), "plain", "gang moved", fault=far)
    assert f"because node {node} is" in text


@pytest.mark.parametrize(
    ("kind", "reason"),
    [
        ("hidden", "gave other numbers when they called all_reduce"),
        ("hidden total", "fit.total"),
        ("library", "the library installed.counter"),
        ("file", "fit.log holds an open file"),
        ("exclusive", "FileExistsError"),
        ("signal", "it handles SIGALRM"),
        ("crash", "exited with code 7"),
    ],
)
def test_a_gang_stays_if_new_members_would_not_be_the_same(make_cluster, kind, reason):
    cluster = make_cluster(nodes=3, slots=1)
    generations, _, _ = run_throttled(cluster, kind, "gang stays", reason=reason)
    assert generations == 1


@pytest.mark.parametrize("kind", ["header", "native header"])
def test_a_gang_stays_if_its_set_up_code_would_empty_a_file(make_cluster, kind):
    cluster = make_cluster(nodes=3, slots=1)
    generations, _, _ = run_throttled(cluster, kind, "gang stays", reason="its code would overwrite")
    assert generations == 1
    assert [log.read_text() for log in cluster.work.glob("released-log-*")] == ["steps.."] * 2


@pytest.mark.parametrize(("kind", "reason"), [("server", "port"), ("task", "a task or an actor")])
def test_a_gang_stays_if_new_members_would_repeat_its_requests(make_cluster, kind, reason):
    cluster = make_cluster(nodes=4, slots=1)
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        (cluster.work / "port").symlink_to(str(server.getsockname()[1]))
        assert run_throttled(cluster, kind, "gang stays", reason=f"its code would contact {reason}")[0] == 1


def test_a_gang_stays_if_new_members_would_repeat_the_lines_of_a_log(make_cluster):
    cluster = make_cluster(nodes=3, slots=1)
    run_throttled(cluster, "append", "gang stays", reason="its code would append to")
    logs = [log.read_text().split() for log in cluster.work.glob("released-log-*")]
    assert logs == [list(map(str, range(8000)))] * 2


UNTIL_RELEASED = """
import json, os, sys
import numpy as np
import drumline as dl

def fit(gang):
    weights, total, lengths = np.zeros(3), 0.0, []
    gang.track(weights=weights)
    for epoch in gang.epochs(2):
        offset = gang.all_reduce(2.0 * (epoch.index + gang.rank))
        for batch in epoch.batches(2):
            if not first_steps and not os.path.exists("released"):
                sum(range(200_000))
            if kind == "hidden":
                sys.hidden = getattr(sys, "hidden", 0) + 1
                total += sys.hidden
            is_over = gang.step >= first_steps if first_steps else os.path.exists("released")
            is_over = gang.step >= lengths[0] + 200 if lengths else is_over
            sums = gang.all_reduce(np.array([np.sin(batch["id"]).sum(), np.random.random(), 1.0, is_over]))
            weights[:] = np.sin(weights) + weights + sums[:3] + offset
            if sums[3]:
                break
        lengths.append(gang.step)
    return weights.tolist(), total, lengths

kind, first_steps = sys.argv[1], int(sys.argv[2])
result = dl.train(fit, dl.range(1_600_000), workers=4, max_restarts=1)
print(json.dumps([result.values, result.generations]))
"""


def run_beside_small_nodes(cluster, kind, has_settled):
    """No other node has room for both ranks of the slow one. Returns the generations and the errors' text.

    The first epoch lasts until the gang has settled, and the clean run then takes as many steps.
    """
    job = cluster.start(program := cluster.write(UNTIL_RELEASED), kind, 0)
    cluster.wait_for_status(lambda status: [each for each in status["gangs"] if each["saved_step"]])
    with slow(cluster, "n1"):
        for node in "n2", "n3":
            words = f"--id={node}", "--slots=1", "--memory=64MB", f"--dir={cluster.work / node}"
            cluster.start_cli(
                "node", f"--controllers={cluster.address}", *words, env={"DRUMLINE_TOKEN": cluster.token}
            )
            cluster.wait_for_node(node, "alive")
        cluster.wait_for_status(lambda status: has_settled(status["gangs"][0]), "the gang to settle")
        step = cluster.status()["gangs"][0]["step"]
        cluster.wait_for_status(lambda status: status["gangs"][0]["step"] > step + 20, "further steps")
    (cluster.work / "released").touch()
    values, generations = json.loads(job.wait().stdout.splitlines()[-1])
    clean = cluster.run(program, kind, values[0][2][0])
    assert values == json.loads(clean.stdout.splitlines()[-1])[0]
    return generations, job.stderr


def test_a_gang_leaves_a_slow_node_whose_ranks_fit_on_no_one_other(make_cluster):
    def has_left(gang):
        return {member["node"] for member in gang["members"]} == {"n0", "n2", "n3"}

    generations, stderr = run_beside_small_nodes(make_cluster(nodes=2, slots=2), "plain", has_left)
    assert generations == 2 and "it moves to other nodes, because node n1 is slow" in stderr


ONE_SLOW_RANK = """
import time
import numpy as np
import drumline as dl

def fit(gang):
    total = np.zeros(1)
    for epoch in gang.epochs(1):
        for _ in epoch.batches(1):
            time.sleep(0.07 if gang.rank == 0 else 0.01)
            total += gang.all_reduce(np.ones(1))

print(dl.train(fit, dl.range(4 * 400), workers=4).generations)
"""


def test_a_short_run_does_not_restart_by_choice(make_cluster):
    assert make_cluster(nodes=3, slots=2).run(ONE_SLOW_RANK).stdout.split() == ["1"]


def test_a_gang_stays_on_a_slow_node_if_a_restart_would_lose_state(make_cluster):
    cluster = make_cluster(nodes=2, slots=2)
    reason = "a restart could change its result: new members got other values for fit.total"
    assert run_beside_small_nodes(cluster, "hidden", lambda _: reason in cluster.cli("events").stdout)[0] == 1

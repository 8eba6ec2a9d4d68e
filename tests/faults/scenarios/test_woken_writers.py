"""A paused machine's members and programs have ended before anything that replaces them can write."""

import contextlib
import itertools
import os
import signal
import subprocess
import time
from pathlib import Path

import psutil
import pytest

from drumline.protocol.control_messages import MIN_WARD_LEASE_S
from drumline.protocol.leader_link import LEADER_TIMEOUT_S
from tests.support.machines import EACH_NODE_A_MACHINE, SPINS_ON_A_SIGNAL
from tests.support.processes import WARDEN, hold_lifelines, is_running, stop_all
from tests.support.waiting import PATIENCE_S, wait_for

# The first process to come to `save` stays there. Any other tells whether that one is still alive.
PROGRAM = """
import os, pathlib, signal, subprocess, sys, threading, time
import psutil
import drumline as dl

HERE = pathlib.Path(sys.argv[1])

def fate_of(pid):
    if not psutil.pid_exists(pid):  # Its node runs, and has reaped it.
        return "gone"
    # One that has SIGKILL runs no more code, but needs a turn on a core to become a zombie.
    pending = pathlib.Path(f"/proc/{pid}/status").read_text().partition("ShdPnd:")[2].split()[0]
    return "zombie" if int(pending, 16) >> (signal.SIGKILL - 1) & 1 else psutil.Process(pid).status()

def save():
    if (first := HERE / "first").exists():
        (HERE / "seen").write_text(fate_of(int(first.read_text())))
        return
    first.write_text(str(os.getpid()))
    while not (HERE / "go").exists():
        time.sleep(0.01)
    (HERE / "saved").touch()

def fit(gang):
    for epoch in gang.epochs(1):
        for batch in epoch.batches(5):
            pass
    if gang.rank == 0:
        save()

def save_in_a_grandchild():
    command = ["sh", "-c", '"$@"; true', "sh", sys.executable, __file__, HERE, "alone"]
    (thread := threading.Thread(target=subprocess.run, args=[command])).start()
    thread.join()

class Saver:
    def save(self):
        save()

if sys.argv[2] == "alone":
    sys.exit(save())
dl.connect()
match sys.argv[2]:
    case "program's child":
        dl.step(save_in_a_grandchild, repeatable=True)
    case "member's child":
        dl.train(lambda gang: save_in_a_grandchild(), workers=1, unchecked=[HERE])
    case "member":
        dl.train(fit, dl.range(20), workers=2, unchecked=[HERE])
    case "program":
        dl.step(save, repeatable=True)
    case "task":
        dl.get(dl.remote(save).remote())
    case "actor":
        saver = dl.remote(Saver).options(max_restarts=1).remote()
        try:
            dl.get(saver.save.remote())
        except dl.ActorDiedError:
            dl.get(saver.save.remote())
"""


HOLDS_A_GROUP = """
import os, sys, time
import drumline as dl

@dl.remote
class Counter:
    def pid(self):
        return os.getpid()

with dl.reserve(1) as group:
    actor = Counter.options(lease=group.leases[0]).remote()
    first = dl.get(actor.pid.remote())
    print("holding")
    while not os.path.exists(sys.argv[1] + "/go"):
        time.sleep(0.05)
    assert dl.get(actor.pid.remote()) == first
"""


# As in the half second before a warden's search finds a new child.
NO_SEARCH = """
from drumline.node import offspring
offspring.guard_forever = lambda wards: None
"""

LATE_CHILD = """
import os, pathlib, subprocess, sys, time

first = pathlib.Path(sys.argv[1], "first")
if sys.argv[2:] == ["child"]:
    first.write_text(str(os.getpid()))
    while not first.with_name("go").exists():
        time.sleep(0.01)
    first.with_name("leaving").touch()
    try:
        os.setsid()
    finally:
        time.sleep(600)
else:
    import drumline as dl

    @dl.step(repeatable=True)
    def start_child():
        if not first.exists():
            subprocess.run([sys.executable, *sys.argv, "child"])
"""


def start_late_child(cluster):
    """Returns the job, the child and their node."""
    job, first = (
        cluster.start_cli("submit", cluster.write(LATE_CHILD), "--", cluster.work),
        cluster.work / "first",
    )
    child = int(wait_for(lambda: first.exists() and first.read_text(), "the child"))
    node = next(node["id"] for node in cluster.status()["nodes"] if node["pid"] == os.getsid(child))
    return job, psutil.Process(child), node


def start(cluster, who):
    """Returns the job, and the node of the process that is about to save."""
    path, first = cluster.write(PROGRAM), cluster.work / "first"
    if not who.startswith("program"):
        job = cluster.start(path, cluster.work, who)
    else:
        job = cluster.start_cli("submit", path, "--", cluster.work, who)
    pid = int(wait_for(lambda: first.exists() and first.read_text(), "the first to save"))
    return job, next(node["id"] for node in cluster.status()["nodes"] if node["pid"] == os.getsid(pid))


@pytest.mark.parametrize("who", ["member", "program"])
def test_it_has_ended_before_its_successor_runs(cluster, who):
    job, node = start(cluster, who)
    cluster.pause(node)
    job.wait()
    (cluster.work / "go").touch()
    cluster.resume(node)
    assert (cluster.work / "seen").read_text() == "zombie"
    cluster.wait_for_node(node, "alive")
    assert not (cluster.work / "saved").exists()


def with_hook(make_cluster, hook):
    cluster = make_cluster(up=False)
    cluster.env |= {"PYTHONPATH": str(cluster.write(hook, "hook/sitecustomize.py").parent)}
    return cluster.up(nodes=4, slots=1)


@pytest.mark.parametrize("who", ["member", "program"])
def test_it_has_ended_although_its_node_wakes_too_busy_to_learn_of_its_death(make_cluster, who):
    job, node = start(cluster := with_hook(make_cluster, SPINS_ON_A_SIGNAL), who)
    os.kill(cluster.pid(node), signal.SIGUSR2)
    wait_for(lambda: "spinning" in cluster.log(node), "the long turn")
    cluster.pause(node)
    os.kill(cluster.pid(node), signal.SIGUSR2)  # So that the same turn goes on after the pause.
    cluster.wait_for_node(node, "dead")
    cluster.resume(node)
    job.wait()
    assert (cluster.work / "seen").read_text() == "zombie"


SPINS_AFTER_A_TURN = """
import asyncio
signal.signal(signal.SIGUSR2, lambda *_: asyncio.get_running_loop().call_later(0.002, spin))
"""


def test_it_has_ended_although_its_node_wakes_for_a_moment_and_stalls_again(make_cluster):
    job, node = start(cluster := with_hook(make_cluster, SPINS_ON_A_SIGNAL + SPINS_AFTER_A_TURN), "member")
    cluster.pause(node)
    os.kill(cluster.pid(node), signal.SIGUSR2)
    cluster.wait_for_node(node, "dead")
    cluster.resume(node)
    job.wait()
    assert (cluster.work / "seen").read_text() == "zombie"


def pipes_of(pid):
    return sum(int(end.name) > 2 and end.is_fifo() for end in Path(f"/proc/{pid}/fd").iterdir())


def warden_of(node):
    return next(each.pid for each in psutil.Process(node).children() if WARDEN in each.cmdline())


@pytest.mark.parametrize("who", ["member's child", "program's child"])
def test_a_child_process_has_ended_before_its_successor_runs(cluster, who):
    job, node = start(cluster, who)
    wait_for(lambda: pipes_of(warden_of(cluster.pid(node))) >= 5, "a lifeline, and both ends of two more")
    cluster.pause(node)
    job.wait()
    cluster.resume(node)
    assert (cluster.work / "seen").read_text() == "zombie"


def test_a_child_process_that_has_just_begun_has_ended_before_its_successor_runs(make_cluster):
    job, child, node = start_late_child(cluster := with_hook(make_cluster, NO_SEARCH))
    cluster.pause(node, in_reach=True)
    job.wait()
    has_ended = not is_running(child.pid)
    cluster.resume(node)
    assert has_ended


def test_a_program_behind_a_firewall_that_rejects_the_leader_has_ended_before_its_successor_runs(make_hosts):
    _, node = start(cluster := make_hosts(), "program")
    cluster.hide_from_leader(node)
    cluster.namespace(node).drop("input", [cluster._ip(id) for id in cluster.machines if id != node], "reset")
    seen = cluster.work / "seen"
    assert wait_for(lambda: seen.exists() and seen.read_text(), "its successor") in ("gone", "zombie")


def test_a_program_on_the_larger_side_of_a_split_has_ended_before_its_successor_runs(make_hosts):
    cluster = make_hosts(up=False)
    cluster.env |= {"PYTHONPATH": str(cluster.write(EACH_NODE_A_MACHINE, "hook/sitecustomize.py").parent)}
    _, node = start(cluster.up(), "program")
    others = [each for each in cluster.machines if each not in ("c0", node)]
    holder = next(each for each in others if any((cluster.disk(each) / "vault").glob("*.bundle")))
    for sender, receiver in itertools.product({node, *others} - {holder}, ["c0", holder]):
        cluster.cut(sender, receiver)
    seen, patience_s = cluster.work / "seen", LEADER_TIMEOUT_S + PATIENCE_S
    fate = wait_for(lambda: seen.exists() and seen.read_text(), "its successor", patience_s)
    assert fate in ("gone", "zombie")


def test_a_program_that_reaches_only_the_standbys_has_ended_before_its_successor_runs(make_hosts):
    cluster = make_hosts(up=False, controllers=3)
    cluster.env |= {"PYTHONPATH": str(cluster.write(EACH_NODE_A_MACHINE, "hook/sitecustomize.py").parent)}
    _, node = start(cluster.up(), "program")
    pids = {each["pid"] for each in cluster.status()["controllers"] if not each["leader"]}
    for other in (id for id in cluster.machines if id != node and cluster.pid(id) not in pids):
        cluster.cut(node, other), cluster.cut(other, node)
    seen = cluster.work / "seen"
    assert wait_for(lambda: seen.exists() and seen.read_text(), "its successor") in ("gone", "zombie")


def test_a_program_whose_node_is_cut_off_does_not_write_after_its_successor(make_hosts):
    _, node = start(cluster := make_hosts(), "program")
    cluster.cut_off(node)
    seen = cluster.work / "seen"
    assert wait_for(lambda: seen.exists() and seen.read_text(), "its successor") in ("gone", "zombie")
    (cluster.work / "go").touch()
    zombie = int((cluster.work / "first").read_text())
    wait_for(lambda: (cluster.work / "saved").exists() or not is_running(zombie), "it to save or end")
    assert not (cluster.work / "saved").exists()


@pytest.mark.parametrize("how", ["with another node", "by refusals"])
def test_a_program_that_is_cut_off_without_silence_has_ended_before_its_successor_runs(make_hosts, how):
    _, node = start(cluster := make_hosts(), "program")
    others = [each for each in cluster.machines if each != node]
    side, harm = ([node], "reset") if how == "by refusals" else ([node, others.pop()], "all")
    for sender, receiver in itertools.product(side[::-1], others):
        cluster.cut(sender, receiver, harm)
    seen = cluster.work / "seen"
    assert wait_for(lambda: seen.exists() and seen.read_text(), "its successor") in ("gone", "zombie")


@pytest.mark.parametrize("who", ["task", "actor", "member"])
def test_a_worker_whose_node_is_cut_off_has_ended_before_its_successor_runs(make_hosts, who):
    cluster = make_hosts(up=False)
    cluster.env |= {"PYTHONPATH": str(cluster.write(EACH_NODE_A_MACHINE, "hook/sitecustomize.py").parent)}
    _, node = start(cluster.up(), who)
    cluster.cut_off(node)
    seen = cluster.work / "seen"
    assert wait_for(lambda: seen.exists() and seen.read_text(), "its successor") in ("gone", "zombie")


@pytest.mark.parametrize("who", ["task", "actor"])
def test_a_task_or_actor_on_the_only_host_has_ended_before_its_successor_runs(cluster, who):
    job, node = start(cluster, who)
    cluster.pause(node, in_reach=True)
    job.wait()
    cluster.resume(node)
    assert (cluster.work / "seen").read_text() == "zombie"


def on_own_machines(make_cluster, folder):
    (folder / "sitecustomize.py").write_text(EACH_NODE_A_MACHINE)
    cluster = make_cluster(up=False)
    cluster.env["PYTHONPATH"] = str(folder)
    return cluster.up(nodes=3, slots=1)


@pytest.mark.parametrize("who", ["task", "actor"])
def test_a_task_or_actor_of_a_paused_machine_is_ended_before_that_wakes(make_cluster, tmp_path, who):
    job, node = start(cluster := on_own_machines(make_cluster, tmp_path), who)
    cluster.pause(node)
    job.wait()
    wait_for(lambda: not is_running(int((cluster.work / "first").read_text())), "the first to end")
    cluster.resume(node)


@pytest.mark.parametrize("who", ["task", "actor", "member", "program"])
def test_a_process_of_another_machine_has_ended_before_its_successor_runs(make_cluster, tmp_path, who):
    job, node = start(cluster := on_own_machines(make_cluster, tmp_path), who)
    cluster.pause(node)
    job.wait()
    cluster.resume(node)
    assert (cluster.work / "seen").read_text() == "zombie"


def test_a_child_that_has_just_begun_on_another_machine_never_runs_again(make_cluster):
    job, child, node = start_late_child(cluster := with_hook(make_cluster, EACH_NODE_A_MACHINE + NO_SEARCH))
    cluster.pause(node)
    job.wait()
    child.resume()  # Before its node, which would end it too.
    wait_for(lambda: not is_running(child.pid), "the child to end")
    cluster.resume(node)
    cluster.wait_for_node(node, "alive")


@pytest.mark.parametrize("who", ["task", "actor"])
def test_it_has_ended_on_the_only_host_though_the_leader_cannot_signal_it(make_cluster, who):
    cluster = with_hook(make_cluster, EACH_NODE_A_MACHINE.replace("machine_name", "signal_reach"))
    job, node = start(cluster, who)
    cluster.pause(node, in_reach=True)
    job.wait()
    cluster.resume(node)
    assert (cluster.work / "seen").read_text() == "zombie"


def test_it_has_ended_though_the_gang_restarts_for_another_cause(make_cluster):
    job, node = start(cluster := make_cluster(nodes=4, slots=1), "member")
    other = cluster.wait_for_status(lambda status: status["gangs"][0]["members"][1]["pid"])
    cluster.pause(node)
    os.kill(other, signal.SIGKILL)
    job.wait()
    cluster.resume(node)
    assert (cluster.work / "seen").read_text() == "zombie"


def test_a_groups_actors_outlive_a_pause_of_the_whole_host(cluster):
    program = cluster.start(HOLDS_A_GROUP, cluster.work).wait_for_output("holding")
    cluster.pause(*(machines := ("c0", "n0", "n1", "n2")))
    time.sleep(1.5 * MIN_WARD_LEASE_S)
    cluster.resume(*reversed(machines))
    (cluster.work / "go").touch()
    program.wait()


@pytest.mark.parametrize("who", ["member", "program", "member's child"])
def test_it_lives_while_no_controller_leads(cluster, who):
    job, _ = start(cluster, who)
    cluster.pause("c0")
    time.sleep(2 * MIN_WARD_LEASE_S)
    cluster.resume("c0")
    (cluster.work / "go").touch()
    job.wait()
    assert (cluster.work / "saved").exists() and not (cluster.work / "seen").exists()


def test_it_outlives_short_stalls_while_no_controller_leads(cluster):
    job, node = start(cluster, "member")
    cluster.pause("c0")
    for _ in range(2):
        cluster.pause(node)
        time.sleep(MIN_WARD_LEASE_S / 2)
        cluster.resume(node)
        time.sleep(MIN_WARD_LEASE_S / 2)
    cluster.resume("c0")
    (cluster.work / "go").touch()
    job.wait()
    assert (cluster.work / "saved").exists() and not (cluster.work / "seen").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no lease runs out while a clock stands still")
def test_a_program_on_a_frozen_machine_does_not_write_after_its_successor(cluster):
    job, node = start(cluster, "program")
    cluster.freeze(node)
    job.wait()
    (cluster.work / "go").touch()
    os.kill(zombie := int((cluster.work / "first").read_text()), signal.SIGCONT)
    wait_for(lambda: (cluster.work / "saved").exists() or not is_running(zombie), "it to save or end")
    cluster.resume(node)
    assert not (cluster.work / "saved").exists()


def test_a_child_cannot_leave_the_group_of_a_machine_that_is_being_paused(make_cluster):
    job, child, node = start_late_child(cluster := with_hook(make_cluster, EACH_NODE_A_MACHINE + NO_SEARCH))
    os.kill(warden_of(cluster.pid(node)), signal.SIGSTOP)
    (cluster.work / "go").touch()
    wait_for(lambda: (cluster.work / "leaving").exists() or not is_running(child.pid), "it to try")
    cluster.pause(node)
    job.wait()
    with contextlib.suppress(psutil.NoSuchProcess):
        child.resume()  # Before its node, which would end it too.
    wait_for(lambda: not is_running(child.pid), "the child to end")
    cluster.resume(node)


AWAITS_ITS_CUE = """
import os, pathlib, subprocess, sys, time
import drumline as dl

@dl.step(repeatable=True)
def start_child():
    if not (first := pathlib.Path(sys.argv[1], "first")).exists():
        first.write_text(str(os.getpid()))
        while not first.with_name("go").exists():
            time.sleep(0.01)
        subprocess.run(["sleep", "600"])
"""


@pytest.mark.parametrize("in_reach", [True, False])
def test_a_child_that_begins_while_its_warden_is_stopped_never_runs_again(make_cluster, in_reach):
    cluster = with_hook(make_cluster, "" if in_reach else EACH_NODE_A_MACHINE)
    job = cluster.start_cli("submit", cluster.write(AWAITS_ITS_CUE), "--", cluster.work)
    first = cluster.work / "first"
    program = int(wait_for(lambda: first.exists() and first.read_text(), "the program"))
    node = next(node for node in cluster.status()["nodes"] if node["pid"] == os.getsid(program))
    with hold_lifelines(node["pid"]):  # Neither the lease nor the leader may end it before it has a child.
        cluster.pause("c0")
        stopping = [node["pid"], warden_of(node["pid"])]
        stop_all(lambda: stopping)
        (cluster.work / "go").touch()
        [child] = wait_for(psutil.Process(program).children, "its child")
        cluster.pause(node["id"], in_reach=in_reach)
    cluster.resume("c0")
    job.wait()
    if not in_reach:
        with contextlib.suppress(psutil.NoSuchProcess):
            child.resume()  # Before its node, which would end it too.
        wait_for(lambda: not is_running(child.pid), "the child to end")
    has_ended = not is_running(child.pid)
    cluster.resume(node["id"])
    assert has_ended


ESCAPING_CHILDREN = """
import os, pathlib, signal, subprocess, sys, time
import psutil
import drumline as dl

HERE = pathlib.Path(sys.argv[1])
STAYS = "echo $$; exec sleep 600"

def started(*command, **options):
    return int(subprocess.Popen(command, stdout=subprocess.PIPE, **options).stdout.readline())

def runs(pid):
    try:
        return psutil.Process(int(pid)).status() != "zombie"
    except psutil.NoSuchProcess:
        return False

def escape(gang=None):
    if (first := HERE / "first").exists():
        return (HERE / "seen").write_text(str([runs(pid) for pid in first.read_text().split()]))
    if not (moved := os.fork()):
        time.sleep(600)
    os.setpgid(moved, moved)
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    if not (deaf := os.fork()):
        time.sleep(600)
    spawned = os.posix_spawnp("sleep", ["sleep", "600"], {})
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    children = [
        moved,
        deaf,
        spawned,
        started("sh", "-c", STAYS, start_new_session=True),
        started("timeout", "600", "sh", "-c", STAYS),
        started("setsid", "sh", "-c", f"sh -c '{STAYS}' &"),  # A daemon, whose group has lost its leader.
        started("bash", "-c", f"trap '' RTMAX RTMAX-1; {STAYS}"),  # Like any program in Go.
    ]
    first.write_text(" ".join(map(str, [os.getpid(), *children])))
    time.sleep(600)

@dl.step(repeatable=True)
def start_children(who=sys.argv[2]):
    dl.connect()
    match who:
        case "program":
            escape()
        case "task":
            dl.get(dl.remote(escape).remote())
        case "watched member":
            return dl.later(dl.train, escape, workers=1)
"""


@pytest.mark.parametrize("who", ["program", "task", "watched member"])
def test_children_that_escape_the_group_end_without_being_searched_for(make_cluster, who):
    first = (cluster := with_hook(make_cluster, EACH_NODE_A_MACHINE + NO_SEARCH)).work / "first"
    job = cluster.start_cli("submit", cluster.write(ESCAPING_CHILDREN), "--", cluster.work, who)
    parent, *_ = wait_for(lambda: first.exists() and first.read_text(), "the children").split()
    node = next(node["id"] for node in cluster.status()["nodes"] if node["pid"] == os.getsid(int(parent)))
    cluster.pause(node)
    job.wait()
    cluster.resume(node)
    assert (cluster.work / "seen").read_text() == str([False] * 8)


def test_a_new_child_that_blocks_signals_never_runs_again(make_cluster):
    blocks = "import signal, sys\n"
    blocks += "if 'child' in sys.orig_argv: signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())"
    cluster = with_hook(make_cluster, EACH_NODE_A_MACHINE + NO_SEARCH + blocks)
    job, child, node = start_late_child(cluster)
    cluster.pause(node)
    job.wait()
    (cluster.work / "go").touch()
    child.resume()
    wait_for(lambda: (cluster.work / "leaving").exists() or not is_running(child.pid), "it to write or end")
    cluster.resume(node)
    wait_for(lambda: not is_running(child.pid), "its node to end it")
    assert not (cluster.work / "leaving").exists()


DEAF_FORK = """
#define _GNU_SOURCE
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Alignas(16) char stack[1 << 20];

static int child(void *unused) {
    FILE *first = fopen("first", "w");
    fprintf(first, "%d", getpid()), fclose(first);
    for (int turn = 0; turn < 60000 && access("go", F_OK); turn++) usleep(10000);
    return !fopen("saved", "w");
}

int main(void) {
    sigset_t all;
    sigfillset(&all), sigprocmask(SIG_BLOCK, &all, NULL);
    if (!access("first", F_OK)) return 0;
    return FORK ? sleep(600) : child(NULL);
}
"""


@pytest.mark.parametrize(
    "flags",
    [
        pytest.param(["-static", "-DFORK=fork()"], id="static"),
        pytest.param(["-DFORK=syscall(SYS_clone,SIGCHLD,0L)"], id="bare"),
        pytest.param(["-DFORK=clone(child,stack+sizeof(stack),SIGCHLD,NULL)"], id="clone"),
        pytest.param(["-DFORK=clone(child,stack+sizeof(stack),CLONE_VM|SIGCHLD,NULL)"], id="shared memory"),
        pytest.param(
            ["-static", "-DFORK=(setpgid(0,getsid(0)),syscall(SYS_clone,SIGCHLD,0L))"], id="rejoins"
        ),
    ],
)
def test_nor_does_one_that_was_forked_past_the_library(make_cluster, flags):
    work = (cluster := with_hook(make_cluster, EACH_NODE_A_MACHINE + NO_SEARCH)).work
    subprocess.run(["cc", *flags, "-xc", "-", "-o", work / "tool"], input=DEAF_FORK.encode(), check=True)
    step = f"dl.step(lambda: os.system('cd {work}; ./tool'), repeatable=True, name='tool')"
    job = cluster.start_cli("submit", cluster.write(f"import os, drumline as dl; {step}"))
    child = int(wait_for(lambda: (work / "first").exists() and (work / "first").read_text(), "the child"))
    node = next(node["id"] for node in cluster.status()["nodes"] if node["pid"] == os.getsid(child))
    cluster.pause(node)
    job.wait()
    (work / "go").touch()
    with contextlib.suppress(ProcessLookupError):
        os.kill(child, signal.SIGCONT)  # Before its node, which would end it.
    wait_for(lambda: not is_running(child), "it to end")
    cluster.resume(node)
    assert not (work / "saved").exists()


NO_FILTERS = """
from drumline.system import seccomp
def refuse(*_):
    raise OSError("this kernel has no seccomp")
seccomp._load = refuse
"""


def test_without_seccomp_nothing_runs_on_several_hosts(make_cluster):
    cluster = with_hook(make_cluster, EACH_NODE_A_MACHINE + NO_FILTERS)
    cluster.start_cli("submit", cluster.write(LATE_CHILD), "--", cluster.work)
    cluster.wait_for_status(lambda status: status["jobs"] and status["jobs"][0]["attempt"] > 3)
    assert not (cluster.work / "first").exists()
    words = f"--controllers={cluster.address}", "--host=192.0.2.1", f"--dir={cluster.work / 'new'}"
    joining = cluster.start_cli("node", *words, env={"DRUMLINE_TOKEN": cluster.token})
    wait_for(lambda: "cannot join others (this kernel has no seccomp)" in joining.stderr, "its refusal")

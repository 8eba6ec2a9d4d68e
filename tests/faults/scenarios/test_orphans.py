"""Work that has lost its caller, or that its program has given up, does not finish after its successor."""

import os
import signal

import pytest

from tests.faults.hosts import CLIENT
from tests.support.processes import is_running

HEAD = """
import os, pathlib, sys, time
import drumline as dl
from drumline.runtime.context import current_worker

HERE = pathlib.Path(sys.argv[1])

def note_first(text):
    if is_first := not (HERE / "first").exists():
        (HERE / "first").write_text(text)
        print("first", flush=True)
    return is_first

def wait(name):
    while not (HERE / name).exists():
        time.sleep(0.02)

dl.connect()
"""

TRAINS_IN_A_TASK = """
def is_running(pid):
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] not in "ZX"
    except (FileNotFoundError, ProcessLookupError):
        return False

def is_saved():
    try:
        return dl.load_checkpoint("model").step > 0
    except dl.ResumeError:
        return False

@dl.remote
def stage(turn):
    with open(HERE / "turns", "a") as turns:
        turns.write(turn)
    node = current_worker().node.id
    def fit(gang):
        if (HERE / "first").exists():
            print("successor", gang.step >= 2, is_running(int((HERE / "member").read_text())), flush=True)
        else:
            (HERE / "member").write_text(str(os.getpid()))
        for epoch in gang.epochs(2):
            for batch in epoch.batches(1):
                while gang.step == 5 and not is_saved():
                    time.sleep(0.02)
                if gang.step == 5 and note_first(node):
                    wait("never")
    options = dict(name="model", resume=is_saved(), changed=["node"], unchecked=[HERE])
    dl.train(fit, dl.range(5), workers=1, **options, checkpoint_every=2)

try:
    dl.get(stage.remote("1"))
except dl.WorkerCrashedError:  # A task that has begun a run is not run again unasked.
    dl.get(stage.remote("2"))
"""

WAITS_FOR_A_TASK = """
@dl.remote
def publish():
    if note_first(str(os.getpid())):
        wait("never")

@dl.remote
def report():
    wait("go")
    (HERE / "reported").touch()

def fit(gang):
    if not gang.generation:
        (HERE / "member").write_text(str(os.getpid()))
        report.remote()
    dl.get(dl.remote(lambda published: None).remote(publish.remote()))

dl.train(fit, workers=1)
print("trained")
wait("reported")
"""

WAITS_ON_A_MACHINE = """
@dl.remote
def publish():
    note_first(str(os.getpid()))
    wait("never")

def fit(gang):
    if not gang.generation:
        (HERE / "node").write_text(current_worker().node.id)
        published = publish.remote()
        wait("first")  # So it is on another node.
        dl.get([published, dl.remote(lambda: print("waiting")).remote()])

dl.train(fit, workers=1)
print("trained")
wait("never")
"""

WAITS_FOR_AN_ACTOR = """
@dl.remote
class Publisher:
    def publish(self):
        note_first(str(os.getpid()))
        wait("never")

shared = Publisher.remote() if sys.argv[2] == "True" else None

def fit(gang):
    if not gang.generation:
        (HERE / "member").write_text(str(os.getpid()))
        dl.get((shared or Publisher.remote()).publish.remote())

dl.train(fit, workers=1)
print("trained")
wait("never")
"""

SENDS_A_SERIES = """
@dl.remote
class Log(list):
    def add(self, number):
        self.append(number)
    def hold(self):
        (HERE / "held").touch()
        wait("go")
    def all(self):
        return list(self)

(log := Log.remote()).hold.remote()
wait("held")

def fit(gang):
    if not gang.generation:
        (HERE / "member").write_text(str(os.getpid()))
        refs = [log.add.remote(number) for number in range(3)]
        dl.get([refs[0], dl.remote(lambda: print("waiting")).remote()])

dl.train(fit, workers=1)
(HERE / "go").touch()
while 2 not in (added := dl.get(log.all.remote())):
    time.sleep(0.02)
print(added)
"""


def first(cluster, program):
    program.wait_for_output("first")
    return (cluster.work / "first").read_text()


def test_the_run_of_a_task_that_is_cut_off_from_its_program_ends_first(make_hosts):
    hosts = make_hosts()
    program = hosts.start(HEAD + TRAINS_IN_A_TASK, hosts.work)
    node = first(hosts, program)
    hosts.cut(node, CLIENT)
    hosts.cut(CLIENT, node)
    assert "successor True False" in program.wait().output  # It resumed, and the old member had ended.
    assert (hosts.work / "turns").read_text() == "12"


def test_a_task_that_only_a_lost_member_waited_for_is_ended(cluster):
    program = cluster.start(HEAD + WAITS_FOR_A_TASK, cluster.work)
    orphan = int(first(cluster, program))
    os.kill(int((cluster.work / "member").read_text()), signal.SIGKILL)
    program.wait_for_output("trained")
    assert not is_running(orphan)
    (cluster.work / "go").touch()
    program.wait()


def test_so_is_one_whose_member_was_on_a_machine_that_fell_silent(make_hosts):
    program = (hosts := make_hosts(slots=1)).start(HEAD + WAITS_ON_A_MACHINE, hosts.work)
    orphan = int(first(hosts, program))
    program.wait_for_output("waiting")
    hosts.cut_off((hosts.work / "node").read_text())
    program.wait_for_output("trained")
    assert not is_running(orphan)


@pytest.mark.parametrize("is_shared", [False, True])
def test_so_is_its_actor_unless_another_holds_that(cluster, is_shared):
    program = cluster.start(HEAD + WAITS_FOR_AN_ACTOR, cluster.work, is_shared)
    orphan = int(first(cluster, program))
    os.kill(int((cluster.work / "member").read_text()), signal.SIGKILL)
    program.wait_for_output("trained")
    assert is_running(orphan) == is_shared


def test_a_shared_actor_gets_all_of_a_lost_members_calls(cluster):
    program = cluster.start(HEAD + SENDS_A_SERIES, cluster.work).wait_for_output("waiting")
    os.kill(int((cluster.work / "member").read_text()), signal.SIGKILL)
    assert "[0, 1, 2]" in program.wait().output

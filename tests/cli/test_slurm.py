"""`drumline slurm` under real Slurm, with two of its nodes in network namespaces of their own."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import sys
import tempfile
import time
from pathlib import Path

import polars as pl
import psutil
import pytest

from drumline.cli.slurm import _requeue_without
from drumline.launch import ports
from tests.support.network import Network
from tests.support.processes import Program, clean_environment
from tests.support.waiting import wait_for

SCRIPT = Path(__file__).parents[2] / "deploy/night.sbatch"
SETTINGS = """
ClusterName=test
SlurmctldHost={host}({0})
SlurmUser=root
AuthInfo=socket={dir}/munge
StateSaveLocation={dir}
SlurmdSpoolDir={dir}/%n
SlurmctldPidFile={dir}/slurmctld.pid
SlurmdPidFile={dir}/%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1
ReturnToService=2
MessageTimeout=60
KillWait=120
NodeName=left NodeHostname={host} NodeAddr={0} Port=7001 CPUs=2 RealMemory=4000
NodeName=right NodeHostname={host} NodeAddr={1} Port=7002 CPUs=2 RealMemory=4000
PartitionName=all Nodes=ALL Default=YES
"""
PROGRAM = """
import os, sys, time
import numpy as np
import drumline as dl

def fit(gang):
    total = np.zeros(1)
    gang.track(total=total)
    for epoch in gang.epochs(2):
        for batch in epoch.batches(10):
            total[:] = total * 0.9 + gang.all_reduce(np.array([float(batch["id"].sum())]))
            if gang.step == 15 and os.environ.get("HOLD") and not os.environ.get("SLURM_RESTART_COUNT"):
                time.sleep(600)

@dl.step(repeatable=True)
def train(name=sys.argv[1]):
    return dl.later(dl.train, fit, dl.range(400), workers=4, name=name, checkpoint_every=4)

@dl.step(repeatable=True)
def report(name=sys.argv[1]):
    print("total", dl.load_checkpoint(name).state["total"][0].hex())
    return dl.stop(0 if os.environ.get("HOLD") else 7)
"""


class Slurm:
    def __init__(self, dir, work, network):
        self.dir, self.work, self.network = dir, work, network
        self.env = clean_environment(SLURM_CONF=dir / "slurm.conf", HOME=work, TMPDIR=work / "scratch")
        self.env["PATH"] = f"{Path(sys.executable).parent}:{self.env['PATH']}"

    def start(self, *words, host=0, **env):
        return Program([*self.network.on(host), *words], self.env | env, self.work)

    def run(self, *words, **env):
        return self.start(*words, **env).wait().stdout.strip()

    def output(self, job):
        path = self.work / f"slurm-{job}.out"
        return path.read_text() if path.exists() else ""

    def batch(self, words):
        (script := self.work / "job.sbatch").write_text(f"#!/bin/sh\nexec drumline slurm {words}\n")
        return self.run("sbatch", "--parsable", "--mem=4000", "--nodes=2", "--exclusive", script)

    def wait_for_output(self, job, pattern):
        return wait_for(lambda: re.findall(pattern, self.output(job)), pattern, 180)[-1]

    def status(self, job):
        address = self.wait_for_output(job, r"joined the controller at (\S+)\n")
        cluster = {"DRUMLINE_ADDRESS": address, "DRUMLINE_TOKEN": self.run("drumline", "token")}
        return json.loads(self.run("drumline", "status", "--json", **cluster))

    def wait_for_state(self, job, *states):
        def shown():
            text = self.run("scontrol", "show", "job", job)
            return any(f"JobState={state} " in text for state in states) and text

        return wait_for(shown, f"job {job} to be {states}", 180)

    def start_again(self, job):
        """Slurm kills a job that starts in the second in which its last credential was revoked."""
        revoked_by = int(time.time())
        wait_for(lambda: time.time() > revoked_by + 1.1, "the next second")
        self.run("scontrol", "update", f"JobId={job}", "StartTime=now")


@pytest.fixture
def slurm(tmp_path):
    if os.geteuid() or not all(map(shutil.which, ("slurmctld", "slurmd", "sbatch", "munged"))):
        pytest.skip("needs Slurm, MUNGE and root")
    (tmp_path / "scratch").mkdir()
    # The path of a Unix socket must be short.
    with tempfile.TemporaryDirectory() as folder, contextlib.closing(Network(2)) as network:
        slurm = Slurm(dir := Path(folder), tmp_path, network)
        (dir / "slurm.conf").write_text(
            SETTINGS.format(*network.addresses, dir=dir, host=socket.gethostname().partition(".")[0])
        )
        (dir / "key").write_bytes(os.urandom(64))
        files = [f"--{name}-file={dir}/{name}" for name in ("key", "pid", "seed")]
        try:
            daemons = [slurm.start("munged", "--foreground", "--force", f"--socket={dir}/munge", *files)]
            wait_for((dir / "munge").exists, "munged")
            daemons.append(slurm.start("slurmctld", "-D"))
            for host, name in enumerate(["left", "right"]):
                daemons.append(
                    slurm.start("slurmd", "-D", "-N", name, "-d", shutil.which("slurmstepd"), host=host)
                )
            yield slurm
        finally:
            for pid in [pid for host in network.hosts for pid in host.processes()]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    psutil.Process(pid).kill()
            print(*(daemon.output[-1000:] for daemon in daemons), *map(slurm.output, "12"), sep="\n")


def test_a_job_passes_on_its_code_and_goes_on_from_its_backup_when_it_is_requeued(slurm):
    (slurm.work / "night.py").write_text(PROGRAM)
    slurm.run("drumline", "backup", "init", "backup")
    clean = slurm.run("sbatch", "--parsable", "--mem=4000", SCRIPT, "monday")
    assert "ExitCode=7:0" in slurm.wait_for_state(clean, "FAILED", "COMPLETED")
    assert not list((slurm.work / "scratch").iterdir())
    (total,) = re.findall(r"total \S+", slurm.output(clean))

    job = slurm.run("sbatch", "--parsable", "--mem=4000", SCRIPT, "tuesday", HOLD="1")
    (address,) = wait_for(
        lambda: re.findall(r"joined the controller at (\S+)\n", slurm.output(job)), timeout=180
    )
    cluster = {"DRUMLINE_ADDRESS": address, "DRUMLINE_TOKEN": slurm.run("drumline", "token")}

    def saved_steps():
        return [
            gang["saved_step"]
            for gang in json.loads(slurm.run("drumline", "status", "--json", **cluster))["gangs"]
        ]

    wait_for(lambda: 12 in saved_steps(), "a checkpoint that the backup lacks", 180)
    slurm.run("scontrol", "requeue", job)
    slurm.wait_for_state(job, "PENDING")
    assert not list((slurm.work / "scratch").iterdir())
    slurm.start_again(job)
    assert "ExitCode=0:0" in slurm.wait_for_state(job, "FAILED", "COMPLETED")
    assert "resumes from step 12, which is from the backup" in slurm.output(job)
    assert total in slurm.output(job)


NIGHT = """
import os, random, sys, time
import numpy as np
import polars as pl
import drumline as dl

day = sys.argv[1]

def stage(name):
    stages = ["appended", "training", "trained", "scored"]
    if day == "requeued" and stages.index(name) == int(os.environ.get("SLURM_RESTART_COUNT", 0)):
        print("stands", name, flush=True)
        time.sleep(600)

def fit(gang):
    gang.track(total=(total := np.zeros(1)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(10):
            total[:] = total * 0.99 + gang.all_reduce(np.array([float(batch["x"].sum())]))
            if gang.step == 6:
                stage("training")

def begin(gang):
    gang.track(total=np.ones(1))
    for epoch in gang.epochs(1):
        gang.all_reduce(np.ones(1))

step, history = dl.step(repeatable=True), f"{day}/history"

if day == "clean":
    for name in "clean", "requeued":
        dl.step(lambda name=name: dl.later(dl.train, begin, workers=1, name=name), name=f"first {name}")

@step
def drawn():
    return random.random()

@dl.step
def mail():
    open(f"{day}/mails", "a").write("sent")

@step
def append():
    both = dl.concat([dl.read_parquet(history), dl.read_parquet("today.parquet")])
    return dl.later(both.write_parquet, history, overwrite=True)

@step
def features(drawn):
    print("drew", drawn), stage("appended")
    rows = dl.read_parquet(history).with_columns(x=pl.col("id") * 2)
    return dl.later(rows.write_parquet, f"{day}/features")

@step
def train():
    rows = dl.read_parquet(f"{day}/features")
    return dl.later(dl.train, fit, rows, workers=2, name=day, init_from=day, checkpoint_every=4)

@step
def score():
    stage("trained")
    total = float(dl.load_checkpoint(day).state["total"][0])
    scores = dl.read_parquet(history).with_columns(score=pl.col("id") * total)
    return dl.later(scores.write_parquet, f"{day}/scores")

@step
def end(drawn):
    print("drew", drawn), stage("scored")
"""


@pytest.mark.timeout(1200)
def test_a_night_that_is_requeued_at_each_stage_gives_the_results_of_a_clean_one(slurm):
    (slurm.work / "night.py").write_text(NIGHT)
    pl.DataFrame({"id": range(100, 200)}).write_parquet(slurm.work / "today.parquet")
    slurm.run("drumline", "backup", "init", "backup")
    scores = []
    for day, stages in ("clean", []), ("requeued", ["appended", "training", "trained", "scored"]):
        pl.DataFrame({"id": range(100)}).write_parquet(slurm.work / day / "history/old.parquet", mkdir=True)
        job = slurm.run("sbatch", "--parsable", "--mem=4000", SCRIPT, day)
        for stage in stages:
            slurm.wait_for_output(job, f"stands {stage}")
            if stage == "training":
                wait_for(lambda: list(slurm.work.glob("backup/completed/r4.*.step4.*")), "a checkpoint")
            slurm.run("scontrol", "requeue", job)
            slurm.wait_for_state(job, "PENDING")
            slurm.start_again(job)
        assert "ExitCode=0:0" in slurm.wait_for_state(job, "FAILED", "COMPLETED")
        scores.append(pl.read_parquet(slurm.work / day / "scores/*.parquet").sort("id"))
    assert scores[0].equals(scores[1]) and len(scores[0]) == 200
    assert (slurm.work / "requeued/mails").read_text() == "sent"
    assert len(set(re.findall(r"drew \S+", output := slurm.output(job)))) == 1
    assert "resumes from step 4" in output and "starts anew" not in output


HELD = """
import os, time
import numpy as np
import drumline as dl

def fit(gang):
    gang.track(seen=(seen := np.zeros(1)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(10):
            seen += gang.all_reduce(np.array([float(len(batch["id"]))]))
            while gang.step == 6 and os.path.exists("hold"):
                time.sleep(0.1)

@dl.step(repeatable=True)
def train():
    return dl.later(dl.train, fit, dl.range(200), workers=2, name="model", checkpoint_every=4)
"""


def held_at_step_6(slurm):
    (slurm.work / "night.py").write_text(HELD), (slurm.work / "hold").touch()
    slurm.run("drumline", "backup", "init", "backup")
    job = slurm.batch("--backup backup night.py")
    wait_for(lambda: list(slurm.work.glob("backup/completed/*.step4.*")), "a copy of step 4", 180)
    return job


def test_checkpoints_that_the_backup_lacks_stay_and_can_be_salvaged(slurm):
    job = held_at_step_6(slurm)
    (slurm.work / "backup").rename(slurm.work / "away"), (slurm.work / "hold").unlink()
    wait_for(lambda: slurm.status(job)["gangs"][0]["saved_step"] == 10, "the last checkpoint", 180)
    slurm.run("scontrol", "requeuehold", job)
    command = slurm.wait_for_output(job, r"run this there: (.*)\n")
    slurm.wait_for_state(job, "PENDING")
    assert "Wrote step 10" in slurm.run(*command.split(), "--run=r1", "--to=model.npz")


def test_without_a_backup_a_named_model_stays_and_an_unnamed_one_goes(slurm):
    (slurm.work / "unnamed.py").write_text(HELD.replace('name="model", ', ""))
    assert "ExitCode=0:0" in slurm.wait_for_state(slurm.batch("unnamed.py"), "FAILED", "COMPLETED")
    assert not list((slurm.work / "scratch").iterdir())
    (slurm.work / "night.py").write_text(HELD)
    assert "ExitCode=0:0" in slurm.wait_for_state(job := slurm.batch("night.py"), "FAILED", "COMPLETED")
    assert (commands := re.findall(r"run this there: (.*)\n", slurm.output(job)))
    assert "r1 ('model')" in slurm.output(job)
    assert "Wrote step 10" in slurm.run(*commands[0].split(), "--run=r1", "--to=model.npz")


def test_a_finished_run_that_newer_ones_pushed_out_of_the_backup_stays(slurm):
    (slurm.work / "one.py").write_text(HELD)
    step = HELD[HELD.index("@dl.step") :]
    (slurm.work / "sweep.py").write_text(
        HELD + step.replace("train()", "two()") + step.replace("train()", "three()")
    )
    slurm.run("drumline", "backup", "init", "backup")
    job = slurm.batch("--backup backup sweep.py")
    assert "ExitCode=0:0" in slurm.wait_for_state(job, "FAILED", "COMPLETED")
    assert (commands := re.findall(r"run this there: (.*)\n", slurm.output(job)))
    assert "Wrote step 10" in slurm.run(*commands[0].split(), "--run=r1", "--to=model.npz")
    kept = set((slurm.work / "scratch").iterdir())
    slurm.wait_for_state(slurm.batch("--backup backup one.py"), "COMPLETED")
    assert set((slurm.work / "scratch").iterdir()) == kept


def test_a_killed_controller_starts_again(slurm):
    job = held_at_step_6(slurm)
    psutil.Process(slurm.status(job)["controllers"][0]["pid"]).kill()
    (slurm.work / "hold").unlink()
    assert "ExitCode=0:0" in slurm.wait_for_state(job, "FAILED", "COMPLETED")
    assert list(slurm.work.glob("backup/completed/*.step10.ended.*"))
    assert not list((slurm.work / "scratch").iterdir())


def test_a_program_and_its_workers_get_no_rank_from_slurm(slurm):
    (slurm.work / "night.py").write_text(
        "import os, subprocess, drumline as dl\n"
        "ask = lambda: subprocess.getoutput('printenv SLURM_PROCID SLURM_NTASKS SLURM_JOB_ID')\n"
        "print('has', [ask(), dl.get(dl.remote(ask).remote())])"
    )
    assert slurm.wait_for_output(slurm.batch("night.py"), r"has (\[.*\])") == "['1', '1']"


def test_a_job_goes_on_after_warning_signals(slurm):
    job = held_at_step_6(slurm)
    nodes = [psutil.Process(node["pid"]) for node in slurm.status(job)["nodes"]]
    for number in signal.SIGUSR1, signal.SIGTERM:  # As `sbatch --signal` sends them: to all of a step.
        for process in (each for node in nodes for each in [node.parent(), node, *node.children(True)]):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)
    (slurm.work / "hold").unlink()
    assert "ExitCode=0:0" in slurm.wait_for_state(job, "FAILED", "COMPLETED")
    assert list(slurm.work.glob("backup/completed/*.step10.ended.*"))


def test_a_program_that_exits_with_0_on_slurms_signal_has_not_finished(make_cluster):
    c = make_cluster(up=False)
    (address,) = ports.choose_addresses(1)
    c.env |= {"DRUMLINE_TOKEN": "made up for a test", "DRUMLINE_ADDRESS": address}
    task = {"SLURM_JOB_ID": "1", "SLURMD_NODENAME": "left", "SLURM_CPUS_ON_NODE": "1"}
    with ports.claim([address]):
        c.start_cli("controller", "--dir=c", f"--address={address}")
        open_input = "sh", "-c", 'sleep 600 | "$@"', "sh"
        c.start_cli("slurm-node", "--scratch=.", "--memory=32MB", env=task, prefix=open_input)
        wait_for(lambda: not c.cli("ready", "left", check=False).returncode, "the node")
    program = c.write(f"import os; os.kill({c.status()['nodes'][0]['pid']}, 15); print(os.getpid(), 'ends')")
    job = c.start_cli("submit", program).wait_for_output("ends")
    wait_for(lambda: not psutil.pid_exists(int(job.stdout.split()[0])), "the program's end")
    c.cli("ready", "left")
    assert c.status()["jobs"][0]["state"] == "running"


def test_a_node_names_its_folder_at_slurms_signal_since_a_kill_may_follow(make_cluster):
    c = make_cluster(up=False)
    (address,) = ports.choose_addresses(1)
    c.env |= {"DRUMLINE_TOKEN": "made up for a test", "DRUMLINE_ADDRESS": address}
    task = {"SLURM_JOB_ID": "1", "SLURMD_NODENAME": "left", "SLURM_CPUS_ON_NODE": "1"}
    with ports.claim([address]):
        node = c.start_cli(
            "slurm-node", "--scratch=.", env=task, prefix=("bash", "-c", 'exec "$@" < <(sleep 600)', "bash")
        )
        [folder] = wait_for(lambda: list(c.work.glob("drumline-1-*")), "the node's folder")
        os.kill(node.pid, signal.SIGTERM)
        wait_for(lambda: folder.name in node.stderr, "its name")


def test_outside_an_allocation_it_says_where_it_belongs(make_cluster):
    run = make_cluster(up=False).cli("slurm", "night.py", check=False, env={"SLURM_JOB_NUM_NODES": ""})
    assert run.returncode == 1 and "sbatch" in run.stderr


@pytest.mark.parametrize(
    ("words", "error"), [("--detach night.py", "leave out --detach"), ("night.py -- --detach", "sbatch")]
)
def test_detach_is_refused_unless_it_is_the_programs_own(make_cluster, words, error):
    run = make_cluster(up=False).cli("slurm", *words.split(), check=False, env={"SLURM_JOB_NUM_NODES": ""})
    assert run.returncode == 1 and error in run.stderr


def test_a_series_is_refused_without_a_backup(make_cluster):
    run = make_cluster(up=False).cli("slurm", "--series=nights", "--key=1", "night.py", check=False)
    assert run.returncode == 1 and "--series needs --backup" in run.stderr


def test_a_program_that_began_after_slurms_warning_runs_once(make_cluster):
    c = make_cluster(up=False)
    (address,) = ports.choose_addresses(1)
    c.env |= {"DRUMLINE_TOKEN": "made up for a test", "DRUMLINE_ADDRESS": address}
    task = {"SLURM_JOB_ID": "1", "SLURMD_NODENAME": "left", "SLURM_CPUS_ON_NODE": "1"}
    with ports.claim([address]):
        c.start_cli("controller", "--dir=c", f"--address={address}")
        open_input = "sh", "-c", 'sleep 600 | "$@"', "sh"
        c.start_cli("slurm-node", "--scratch=.", "--memory=32MB", env=task, prefix=open_input)
        wait_for(lambda: not c.cli("ready", "left", check=False).returncode, "the node")
    os.kill(c.status()["nodes"][0]["pid"], signal.SIGTERM)
    assert c.cli("submit", c.write("print('RESULT')")).stdout.count("RESULT") == 1


def test_a_job_outlives_a_machine_that_slurm_declares_down(slurm):
    (slurm.work / "night.py").write_text(
        """
import os, time
import drumline as dl

@dl.step(repeatable=True)
def count():
    print("running", flush=True)
    while not os.path.exists("go"):
        time.sleep(0.1)
    print("rows", dl.range(1000).count(), flush=True)
"""
    )
    slurm.run("drumline", "backup", "init", "backup")
    job = slurm.run("sbatch", "--parsable", "--mem=4000", SCRIPT, "monday")
    slurm.wait_for_output(job, "running")
    slurm.run("scontrol", "update", "NodeName=right", "State=DOWN", "Reason=lost")
    wait_for(lambda: "DOWN" in slurm.run("scontrol", "show", "node", "right"), "the machine to be down")
    assert "Restarts=0 " in slurm.run("scontrol", "show", "job", job), slurm.output(job)
    (slurm.work / "go").touch()
    assert "ExitCode=0:0" in slurm.wait_for_state(job, "FAILED", "COMPLETED"), slurm.output(job)
    assert "rows 1000" in slurm.output(job)


@pytest.mark.parametrize(("state", "asked"), [("DOWN+NOT_RESPONDING", "requeue 7\n"), ("ALLOCATED", "")])
def test_a_node_requeues_a_job_whose_first_machine_is_down(tmp_path, monkeypatch, state, asked):
    line = f'[ "$1" = show ] && echo "  State={state}" || echo "$@" >> {tmp_path}/asked'
    (tmp_path / "scontrol").write_text(f"#!/bin/sh\n{line}\n"), (tmp_path / "scontrol").chmod(0o755)
    (tmp_path / "asked").touch()
    monkeypatch.setenv("PATH", str(tmp_path)), monkeypatch.setenv("SLURM_JOB_ID", "7")
    with socket.socket() as silent:
        silent.bind(("127.0.0.1", 0))
        _requeue_without("left", f"127.0.0.1:{silent.getsockname()[1]}")
    assert (tmp_path / "asked").read_text() == asked


def test_a_requeue_does_not_carry_out_a_redo_again(make_cluster):
    cluster = make_cluster(nodes=1, slots=1)
    night = cluster.write("""
        import drumline as dl
        dl.step(lambda: print("billed"), name="bill")
        dl.step(lambda: 1 / 0, name="last", repeatable=True)
    """)

    def bills(*words, job):
        done = cluster.cli("submit", "--key=k", *words, night, env={"DRUMLINE_ASKER": job}, check=False)
        return done.stdout.count("billed\n")

    assert [bills(job="1"), *(bills("--redo=bill", job=job) for job in "223")] == [1, 1, 0, 1]

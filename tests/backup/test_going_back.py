"""A run whose holders are all lost goes back to the backup's older checkpoint, if an operator says so."""

import pytest

from drumline.errors import DataLostError, Error
from drumline.protocol.backup_messages import BackupProgress, RestoreCopy, RestoreRun
from drumline.protocol.control_messages import AdmitGang, FailRun
from drumline.protocol.metric_history import MetricHistory, Series
from tests.backup.test_backup import TRAIN_AS_STEPS
from tests.backup.test_decisions import Backup, Cluster
from tests.support.waiting import wait_for


def lose_step_20(final=False):
    cluster = Cluster(Backup(), nodes=6)
    program, run = cluster.begin()
    program.commit(run, 10).result()
    cluster.work()
    for id in "n0", "n1":
        cluster.kill(id)
    program.send(AdmitGang(program.caller, run.id, 0, None)).result()
    program.commit(run, 20, generation=1, final=final).result()
    cluster.wait(1)
    for id in (holders := cluster.status().gangs[0].saved_on):
        cluster.kill(id)
    for id in "n0", "n1":
        cluster.register(id)
    return cluster, program, run, holders


@pytest.mark.parametrize("final", [False, True])
def test_it_goes_back_only_when_asked_and_the_lost_holders_may_still_return(final):
    cluster, program, run, holders = lose_step_20(final)
    if not final:
        with pytest.raises(Error, match="still going"):
            cluster.send(RestoreRun(run.id)).result()
        program.call(FailRun(program.caller, run.id, "it is lost"))
    cluster.work()
    assert cluster.status().gangs[0].saved_step == 20
    assert cluster.answer(cluster.send(RestoreRun(run.id))) == 10
    for id in holders:
        cluster.register(id)
    cluster.restart_controller()
    cluster.work()
    assert not cluster.machine.stale and not cluster.machine.backups.refusal
    assert cluster.status().gangs[0].state == "failed"
    program, resumed = cluster.begin(resume=True)
    assert resumed.saved.artifact.step == 10
    program.commit(resumed, 15, final=True).result()
    cluster.answer(cluster.await_backup(resumed))


def test_the_history_goes_back_with_it():
    cluster, _, run, _ = lose_step_20(final=True)
    reported = MetricHistory(series={"loss": Series(1, [9, 10, 11, 19], [3.0, 2.0, 1.5, 1.0])})
    cluster.machine._state.archive.note_metrics(run.id, reported, has_ended=True)
    cluster.answer(cluster.send(RestoreRun(run.id))), cluster.restart_controller()
    assert cluster.machine._state.archive.metrics(run.id).series["loss"].steps == [9, 10]
    assert cluster.status().gangs[0].metrics == {"loss": 2.0}


def test_nothing_is_given_up_for_a_damaged_copy():
    cluster, _, run, _ = lose_step_20(final=True)
    answer = cluster.send(RestoreRun(run.id))
    assert isinstance(cluster.next_order(), RestoreCopy)
    cluster.send(BackupProgress("it is damaged", is_damage=True))
    cluster.wait(0.1)
    with pytest.raises(DataLostError, match="it is damaged"):
        answer.result()
    assert cluster.status().gangs[0].saved_step == 20


@pytest.mark.usefixtures("only_loopback")
def test_a_retry_goes_on_from_the_restored_checkpoint_and_ends_with_a_clean_runs_bits(make_cluster, tmp_path):
    def submit(name):
        options = f"--key={name}", f"--env=SLOW={slow}"
        return cluster.start_cli("submit", *options, script, "--", f"name={name!r}", name)

    def gang():
        return next(each for each in cluster.status()["gangs"] if each["name"] == "monday")

    backup, slow = tmp_path / "backup", tmp_path / "slow"
    cluster = make_cluster(nodes=3, slots=1, backup=backup)
    script = cluster.write(TRAIN_AS_STEPS.replace("2_500_000", "100").replace("2000", "1000"))
    clean = submit("clean").wait().stdout.splitlines(True)[-1]
    slow.touch()
    job = submit("monday")
    [copy] = wait_for(lambda: list(backup.glob("completed/r2.*.generation0.*")), "a copy of the running run")
    copied = int(copy.name.split(".")[3].removeprefix("step"))
    wait_for(lambda: gang()["saved_step"] > copied, "a newer checkpoint")
    cluster.wipe(*(f"n{number}" for number in range(3)))
    cluster.cli("cancel", gang()["job"])
    job.wait(check=False)
    cluster.cli("up")
    slow.unlink()
    assert f"r2 is back at step {copied}." in cluster.cli("checkpoints", "restore", "monday").stdout
    retry = submit("monday").wait()
    assert retry.stdout.endswith(clean) and f"resumes from step {copied}\n" in retry.stdout

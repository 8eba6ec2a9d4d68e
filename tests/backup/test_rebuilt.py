"""A cluster that is rebuilt from the backup answers as the old one would."""

import math
from copy import deepcopy

import msgspec
import pytest
from msgspec.structs import replace

from drumline.backup.layout import Backup as BackupFiles
from drumline.backup.places import Folder
from drumline.control.jobs import jobs
from drumline.control.records.interface import RESTORED_KEY
from drumline.errors import ClusterUnavailableError, Error
from drumline.protocol.backup_messages import RunOutcome
from drumline.protocol.call_messages import KeyFinishedError, NoteCall
from drumline.protocol.control_messages import CancelJob, ConfirmRecords, DriverEnded, FindCheckpoint, OpenRun
from drumline.protocol.status_messages import GangProgress, GetStatus, Progress, ReportProgress
from tests.backup.test_decisions import Backup, Cluster, _distinct_cluster_ids  # noqa: F401
from tests.backup.test_job_logs import begin, notes, stage, submit
from tests.formats.test_sealed_backup import SEALED, TOKEN, unpacked


def stop(cluster, exit_code):
    program = begin(cluster)
    program.call(NoteCall(program.caller, 0, b"stopped", exit_means="stop"))
    cluster.send(DriverEnded(program.caller, exit_code), cluster.nodes[cluster.status().jobs[-1].node].peer)
    cluster.work()


def exit_code_on(cluster):
    with pytest.raises(KeyFinishedError) as raised:
        submit(cluster)
    return KeyFinishedError(str(raised.value)).exit_code


@pytest.mark.parametrize("exit_code", [0, 3])
def test_a_finished_key_keeps_its_exit_code(monkeypatch, exit_code):
    monkeypatch.setattr(jobs, "ENDED_JOBS_KEPT", 1)
    stop(old := Cluster(Backup()), exit_code)
    old.send(CancelJob(old.answer(old.submit(key="another"))))
    assert exit_code_on(old) == exit_code_on(Cluster(old.backup)) == exit_code


def test_the_exit_code_of_a_key_that_0_8_0_wrote_is_added():
    stop(old := Cluster(Backup()), 3)
    old.backup.keys, old.backup.has_plain_keys = dict.fromkeys(old.backup.keys, b""), True
    early = Cluster(old.backup)
    old.restart_controller(), old.work(), early.work()
    assert exit_code_on(early) == 3


def test_the_runs_of_an_unfinished_job_keep_their_metrics_though_they_have_no_names():
    program = begin(old := Cluster(Backup()))
    run = stage(program, 0, 5, name=None)
    program.call(
        ReportProgress(program.caller, Progress(gangs=[GangProgress(run.id, step=5, metrics={"loss": 1})]))
    )
    program.call(NoteCall(program.caller, 1, b"trained"))
    for _ in range(2):
        begin(new := Cluster(old.backup))
        [shown] = new.send(GetStatus(is_whole=True)).result().gangs
        assert (shown.run, shown.state, shown.step, shown.metrics) == (run.id, "finished", 5, {"loss": 1})


def test_a_description_of_0_8_0_gets_its_metrics_from_the_history(tmp_path):
    files = BackupFiles(Folder(str(unpacked(SEALED, tmp_path))), [TOKEN])
    runs = (files.described_run(copy.folder) for copy in files.checked_listing().copies)
    outcomes = {run.name: msgspec.msgpack.decode(run.outcome, type=RunOutcome) for run in runs}
    assert math.isclose(outcomes["whole"].progress.metrics["total"], 870.5537872314453)


def test_the_table_of_runs_is_the_same(make_cluster, tmp_path):
    old = make_cluster(nodes=2, slots=1, backup=(backup := tmp_path / "backup"))
    old.run(
        old.write("""
        import contextlib, drumline as dl

        def fit(gang, rate):
            for epoch in gang.epochs(3):
                gang.report(loss=rate / (1 + gang.step))
            if rate == 2:
                raise ValueError("planned")

        for rate in 1, 2, float("inf"):
            with contextlib.suppress(dl.Error):
                dl.train(lambda gang: fit(gang, rate), workers=1, name=f"rate-{rate}", params={"rate": rate})
        """)
    )
    show = old.write("import drumline as dl; print(*dl.runs().drop('job').rows(), sep='\\n')")
    before = old.run(show).stdout
    old.down()
    assert make_cluster(nodes=2, slots=1, backup=backup).run(show).stdout == before and "inf, inf" in before


def test_a_replaced_cluster_looks_before_it_begins_a_run_or_gives_a_model():
    (old := Cluster(Backup())).train(1), old.work()
    Cluster(old.backup).train(2), old.wait(1)
    program = old.program()
    for request in FindCheckpoint("model"), OpenRun(program.caller, 0, None, 1, 1, {}, False):
        answer = old.send(request)
        with pytest.raises(ClusterUnavailableError, match="taken over"):
            old.answer(answer)


def test_it_also_looks_before_it_adopts_a_log_and_goes_on_checking_its_keys():
    stage(begin(old := Cluster(Backup())), 0, 4, final=False)
    (new := Cluster(old.backup)).train(1, name="another"), old.work()
    assert old.machine.backups.refusal
    begin(new), old.wait(5)
    assert "taken over its key" in old.status().jobs[0].error


def test_a_log_is_not_adopted_beside_old_copies_of_its_runs():
    run = stage(program := begin(old := Cluster(Backup())), 0, 4, final=False)
    program.call(CancelJob(program.caller.job)), old.work()
    retry = begin(new := Cluster(old.backup))
    new.answer(retry.send(OpenRun(retry.caller, 0, "model", 1, 1, {}, False)))
    retry.admit(run, after=0).result(), retry.commit(run, 8, generation=1, final=True).result()
    retry.call(CancelJob(retry.caller.job)), new.work(), old.wait(1)
    answer = old.submit(key="night")
    assert not answer.done or answer.effect.error
    with pytest.raises(ClusterUnavailableError, match="taken over"):
        old.answer(answer)


def test_a_log_is_refused_if_its_runs_id_means_another_run_here():
    stage(begin(old := Cluster(Backup())), 0, 4, name=None)
    (other := Cluster(Backup())).train(1, name=None)
    other.backup.logs = old.backup.logs
    with pytest.raises(Error, match="given the id of its run r1"):
        submit(other)


def test_a_cluster_that_only_reads_leaves_a_new_backup_to_the_one_that_trains():
    (trainer := Cluster(Backup())).train(1), trainer.work()
    scorer = Cluster(trainer.backup)
    scorer.answer(scorer.send(FindCheckpoint("model")))
    trainer.train(2)
    scorer.backup = trainer.backup = Backup()
    scorer.work(), trainer.work(), scorer.work()
    assert not trainer.machine.backups.refusal
    assert scorer.answer(scorer.send(FindCheckpoint("model"))).artifact.step == 2


def test_a_node_of_the_old_cluster_with_a_newer_step_raises_a_doubt():
    program, run = (old := Cluster(Backup())).begin()
    program.commit(run, 5).result(), old.work(), program.commit(run, 110).result()
    new = Cluster(old.backup)
    new.nodes["old"] = node = old.nodes["n0"]
    node.info = replace(node.info, id="old")
    with pytest.raises(ClusterUnavailableError, match="another cluster"):
        new.register("old").result()
    with pytest.raises(ClusterUnavailableError, match="saved step 110"):
        new.submit(key="night").result()
    assert new.send(ConfirmRecords()).result()
    new.register("old")
    assert not new.send(ConfirmRecords()).result()


def test_an_empty_file_finishes_no_key():
    stop(old := Cluster(Backup()), 0)
    old.backup.keys = dict.fromkeys(old.backup.keys, b"")
    with pytest.raises(Error, match="no cluster wrote it"):
        submit(Cluster(old.backup))
    old.work()
    assert exit_code_on(Cluster(old.backup)) == 0


def test_a_key_keeps_its_due_time():
    submit(old := Cluster(Backup()), due_at=5000)
    submit(new := Cluster(old.backup), due_at=90_000)
    assert new.status().jobs[0].due_at == 5000


def test_a_sync_mends_a_token_that_was_cut_short(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, slots=1, backup=(backup := tmp_path / "backup"))
    (file,) = backup.glob("seal/token-*")
    cluster.run(cluster.write("import drumline as dl; dl.train(lambda gang: None, workers=1, name='m')"))
    cluster.cli("backup", "sync")
    file.write_bytes(file.read_bytes()[:-1])
    assert (files := BackupFiles(Folder(str(backup)), [cluster.token.encode()])).listing()
    cluster.cli("backup", "sync")
    assert files.seal.find_key() and files.seal.kept_tokens() == [cluster.token.encode()]


def test_a_scorer_that_was_started_first_reads_the_trainers_models():
    scorer = Cluster(Backup())
    (trainer := Cluster(scorer.backup)).train(7), trainer.work(), scorer.wait(1)
    assert scorer.answer(scorer.send(FindCheckpoint("model"))).artifact.step == 7


def test_a_copy_of_a_cluster_takes_a_key_as_any_other_would():
    original, copy = Cluster(backup := Backup()), Cluster(backup, nodes=0)
    copy.nodes, disk = deepcopy(original.nodes), dict(original.records)
    begin(original, b"a")
    copy.restart_controller(disk | {RESTORED_KEY: b""})
    assert copy.send(ConfirmRecords()).result()
    assert notes(begin(copy)) == [b"a"]
    original.wait(5)
    assert "taken over its key" in original.status().jobs[0].error


def test_a_standby_opens_what_a_later_cluster_has_sealed(make_cluster, tmp_path):
    make_cluster(up=False).begin_backup(backup := tmp_path / "backup")
    standby, later = (make_cluster(nodes=1, slots=1, backup=backup) for _ in range(2))
    night = later.write("""
        import drumline as dl
        dl.step(lambda: "a value", name="first")
        dl.step(lambda first: int(first), name="second", repeatable=True)
    """)
    for cluster in later, standby:
        assert "'a value'" in cluster.cli("submit", "--key=night", night, check=False).output


def test_an_old_node_raises_no_doubt_once_its_run_has_been_left_behind():
    program, run = (old := Cluster(Backup())).begin()
    program.commit(run, 5).result(), old.work(), program.commit(run, 15).result()
    (new := Cluster(old.backup)).train(40)
    new.nodes["old"] = node = old.nodes["n0"]
    node.info = replace(node.info, id="old")
    new.register("old")
    assert not new.send(ConfirmRecords()).result()

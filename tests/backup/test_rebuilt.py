"""A cluster that is rebuilt from the backup answers as the old one would."""

import math

import msgspec
import pytest

from drumline.backup.layout import Backup as BackupFiles
from drumline.backup.places import Folder
from drumline.control.jobs import jobs
from drumline.protocol.backup_messages import RunOutcome
from drumline.protocol.call_messages import KeyFinishedError, NoteCall
from drumline.protocol.control_messages import CancelJob, DriverEnded
from drumline.protocol.status_messages import GangProgress, GetStatus, Progress, ReportProgress
from tests.backup.test_decisions import Backup, Cluster, _distinct_cluster_ids  # noqa: F401
from tests.backup.test_job_logs import begin, stage, submit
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
    old.backup.keys = dict.fromkeys(old.backup.keys, b"")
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

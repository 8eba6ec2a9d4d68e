"""A retry that goes back to an earlier run of its job changes which one the name means."""

import pytest

from drumline.control.runs import Runs
from drumline.protocol.call_messages import NoteCall, ReturnRun
from drumline.protocol.control_messages import CancelJob, OpenRun
from tests.backup.test_decisions import Backup, Cluster, _distinct_cluster_ids  # noqa: F401


def saved(cluster, program, index, final=True):
    program.call(NoteCall(program.caller, index, b"note"))
    run = cluster.answer(program.send(OpenRun(program.caller, index, "model", 1, 1, {}, False)))
    program.admit(run).result(), program.commit(run, 1, final=final).result(), cluster.work()
    return run.id


def go_back(cluster, program, run):
    program.call(ReturnRun(program.caller, run)), cluster.work()


def test_the_stage_that_a_retry_has_yet_to_go_on_with_stays_in_the_backup():
    program = (cluster := Cluster(Backup())).submitted(key="night")
    first, _ = saved(cluster, program, 0), saved(cluster, program, 1, final=False)
    program.call(CancelJob(program.caller.job)), cluster.work()
    go_back(cluster, cluster.submitted(key="night"), first)
    assert cluster.backup.steps() == [(1, 1), (2, 1)]


def test_a_returned_run_passes_another_jobs_on_a_new_cluster_too():
    program = (cluster := Cluster(Backup())).program()
    first, _ = saved(cluster, program, 0), saved(cluster, cluster.program(), 0)
    saved(cluster, program, 1, final=False), go_back(cluster, program, first)
    assert Cluster(cluster.backup).meaning("model")[1].owner == first


def test_a_standby_follows_a_retry_back_to_its_first_run():
    program = (cluster := Cluster(Backup())).program()
    first, _ = saved(cluster, program, 0), saved(cluster, program, 1)
    standby = Cluster(cluster.backup)
    go_back(cluster, program, first), standby.work()
    assert [run.run for run in sorted(standby.status().gangs, key=lambda run: run.ranked_at)][-1] == first


def test_the_id_of_a_passed_run_is_not_given_again():
    program = (cluster := Cluster(Backup())).program()
    first, second = saved(cluster, program, 0), saved(cluster, program, 1)
    go_back(cluster, program, first)
    assert Cluster(cluster.backup).train(1, "other").id != second


def retry_of_two_stages():
    """It has come past the first stage, and the second is unfinished."""
    program = (cluster := Cluster(Backup())).submitted(key="night")
    first, second = saved(cluster, program, 0), saved(cluster, program, 1, final=False)
    program.call(CancelJob(program.caller.job)), cluster.work()
    go_back(cluster, program := cluster.submitted(key="night"), first)
    return cluster, program, second


def resumed(cluster):
    return cluster.meaning("model")[2].owner


def test_a_retry_that_ends_with_nothing_saved_leaves_the_second_stage_to_resume():
    cluster, program, second = retry_of_two_stages()
    cluster.answer(program.send(OpenRun(program.caller, 1, "model", 1, 1, {}, False)))
    program.call(CancelJob(program.caller.job)), cluster.work()
    assert resumed(cluster) == second and resumed(Cluster(cluster.backup)) == second


def test_a_stage_that_a_retry_goes_on_with_comes_first_in_the_backup_before_its_next_copy():
    cluster, program, second = retry_of_two_stages()
    run = cluster.answer(program.send(OpenRun(program.caller, 1, "model", 1, 1, {}, False)))
    program.admit(run, after=0).result(), program.commit(run, 2, generation=1).result(), cluster.work()
    program.commit(run, 3, generation=1).result()
    assert cluster.next_order() is None
    assert resumed(Cluster(cluster.backup)) == second


def test_an_abandoned_run_stays_passed_though_the_retry_fails():
    cluster, program, abandoned = retry_of_two_stages()
    program.call(CancelJob(program.caller.job)), cluster.work()
    assert resumed(cluster) != abandoned


@pytest.mark.parametrize("has_later_job", [False, True])
def test_a_retry_goes_back_to_a_run_of_0_4(monkeypatch, has_later_job):
    program = (cluster := Cluster(Backup())).program()
    with monkeypatch.context() as old_release:
        old_release.setattr(Runs, "_rank", lambda *_: None)
        first, _ = saved(cluster, program, 0), saved(cluster, program, 1)
        meant = saved(cluster, cluster.program(), 0) if has_later_job else first
    go_back(cluster, program, first)
    assert cluster.next_order() is None
    assert cluster.meaning("model")[1].owner == Cluster(cluster.backup).meaning("model")[1].owner == meant

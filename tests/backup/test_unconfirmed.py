"""The backup, while a commit is recorded and not confirmed."""

import pytest

from drumline.protocol.backup_messages import SyncBackup
from drumline.protocol.control_messages import FindCheckpoint
from tests.backup.test_decisions import Backup, Cluster, _distinct_cluster_ids  # noqa: F401
from tests.backup.test_evidence import empty_the_nodes


def commit_unconfirmed(cluster, program, run, final=False):
    cluster.wait(0.2)
    cluster.nodes["n0"].is_slow = cluster.nodes["n1"].is_slow = True
    assert not program.commit(run, 20, final=final, holders=["n0", "n1"]).done


def step(cluster):
    return cluster.answer(cluster.send(FindCheckpoint("model"))).artifact.step


@pytest.mark.parametrize("final", [False, True])
@pytest.mark.parametrize(("lost", "copied"), [(["n0", "n1"], 10), (["n1", "n2", "n3"], 20)])
def test_a_sync_does_not_wait_for_a_confirmation_that_cannot_come(lost, copied, final):
    cluster = Cluster(Backup())
    program, run = cluster.begin()
    program.commit(run, 10, holders=["n2", "n3"]).result()
    commit_unconfirmed(cluster, program, run, final)
    for node in lost:
        cluster.kill(node)
    cluster.answer(cluster.send(SyncBackup(holds_saves=True)))
    assert step(Cluster(cluster.backup)) == copied


@pytest.mark.parametrize("final", [False, True])
@pytest.mark.parametrize("is_asked_first", [False, True])
def test_old_records_do_not_withdraw_what_the_backup_holds(is_asked_first, final):
    cluster = Cluster(Backup(), nodes=2)
    program, run = cluster.begin()
    program.commit(run, 10).result()
    commit_unconfirmed(cluster, program, run, final)
    old = dict(cluster.records)
    cluster.catch_up("n0"), cluster.catch_up("n1")
    cluster.work()
    assert cluster.backup.steps() == [(1, 20)]
    for node in cluster.nodes.values():
        node.copies.clear()
        node.witness, node.is_slow = None, False  # A restored commit waits for its holders' notes.
    cluster.restart_controller(old)
    if is_asked_first:
        cluster.send(FindCheckpoint("model"))
    cluster.work(), cluster.wait(4)
    assert step(cluster) == 20


@pytest.mark.parametrize("final", [False, True])
def test_a_resumed_run_goes_back_to_the_checkpoint_that_it_resumed(final):
    cluster = Cluster(Backup())
    cluster.answer(cluster.await_backup(cluster.train(10)))
    program, run = (cluster := Cluster(cluster.backup)).begin(resume=True)
    commit_unconfirmed(cluster, program, run, final)
    empty_the_nodes(cluster)
    cluster.nodes["n0"].is_slow = cluster.nodes["n1"].is_slow = False
    saved = cluster.answer(cluster.send(FindCheckpoint("model")))
    assert saved.artifact.step == 10 and saved.holders
    assert step(Cluster(cluster.backup)) == 10

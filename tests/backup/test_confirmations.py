"""A confirmation rests on a listing that began after the question, and covers what a new cluster needs."""

import pytest
from msgspec.structs import replace

from drumline.control.backup.failures import SYNC_PATIENCE_S
from drumline.errors import ClusterUnavailableError
from drumline.protocol.backup_messages import (
    AwaitBackupWork,
    AwaitKeys,
    BackupProgress,
    NextBackupOrder,
    SyncBackup,
)
from drumline.protocol.call_messages import KeyFinishedError
from drumline.protocol.control_messages import DriverEnded
from tests.backup.test_decisions import Backup, Cluster, _distinct_cluster_ids  # noqa: F401
from tests.backup.test_evidence import folder_of, step


@pytest.fixture
def cluster():
    cluster = Cluster(Backup())
    cluster.answer(cluster.await_backup(cluster.train(1)))
    return cluster


def sync(cluster):
    answer = cluster.send(SyncBackup(holds_saves=False))
    for _ in range(round(SYNC_PATIENCE_S) + 5):
        cluster.work(), cluster.wait(1)
    return answer.result()


def finish(cluster, key):
    program = cluster.submitted(key=key)
    cluster.send(DriverEnded(program.caller, 0), cluster.nodes[cluster.status().jobs[-1].node].peer)


@pytest.mark.parametrize("question", ["sync", "run", "keys"])
def test_a_listing_that_was_under_way_confirms_nothing(cluster, question):
    finish(cluster, "night")
    cluster.answer(cluster.await_backup(run := cluster.train(2)))
    woken = cluster.send(AwaitBackupWork())
    cluster.wait(301)
    assert woken.done
    early = cluster.backup.listing()
    cluster.backup.copies.clear(), cluster.backup.keys.clear()
    request = {"sync": SyncBackup(holds_saves=False), "keys": AwaitKeys()}.get(question)
    answer = cluster.send(request) if request else cluster.await_backup(run)
    cluster.send(NextBackupOrder(early)), cluster.wait(1)
    assert not answer.done and cluster.send(AwaitBackupWork()).done
    cluster.answer(answer)
    assert step(Cluster(cluster.backup)) == 2 and cluster.backup.keys


def test_a_sync_fills_a_backup_that_was_begun_anew(cluster):
    cluster.backup = Backup()
    answer = cluster.send(SyncBackup(holds_saves=False))
    assert not answer.done
    cluster.answer(answer)
    assert cluster.backup.steps() == [(1, 1)]


def test_a_sync_is_not_failed_for_an_outage_that_is_over(cluster):
    mounted, cluster.backup = cluster.backup, Backup(is_begun=False)
    with pytest.raises(ClusterUnavailableError, match="holds no backup"):
        sync(cluster)
    cluster.backup = mounted
    assert sync(cluster)


def test_a_sync_does_not_wait_out_the_pause_between_two_tries(cluster):
    cluster.train(2)
    for _ in range(5):
        cluster.wait(31)
        assert cluster.next_order()
        cluster.send(BackupProgress("the disk is full"))
    cluster.wait(0.1)
    assert cluster.answer(cluster.send(SyncBackup(holds_saves=False)))


@pytest.mark.parametrize("fault", ["another place", "a lost file", "no mount"])
def test_a_sync_names_an_adopted_run_that_it_cannot_copy(cluster, fault):
    new = Cluster(cluster.backup)
    if fault == "a lost file":
        folder = folder_of(new.backup, 1)
        new.backup.copies[folder] = replace(new.backup.copies[folder], is_whole=False)
    else:
        new.backup = Backup(is_begun=fault == "another place")
    with pytest.raises(ClusterUnavailableError, match="lacks step 1 of run 'model'"):
        sync(new)


def test_a_reader_backs_up_a_finished_key_and_leaves_the_backup_to_its_owner(cluster):
    finish(reader := Cluster(cluster.backup), "night")
    reader.answer(reader.send(AwaitKeys()))
    for other in Cluster(cluster.backup), cluster:
        with pytest.raises(KeyFinishedError):
            other.answer(other.submit(key="night"))
        cluster.answer(cluster.await_backup(cluster.train(2)))

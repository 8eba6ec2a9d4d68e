"""The backup loses nothing, and is not taken over or given up, for what is merely missing."""

import itertools

import pytest
from msgspec.structs import replace

from drumline.control.backup.failures import LONGEST_RETRY_S, RETRY_S, SYNC_PATIENCE_S
from drumline.control.backup.service import SAVES_HELD_S, SILENCE_S
from drumline.control.records.interface import RESTORED_KEY
from drumline.errors import ClusterUnavailableError, DataLostError, Error
from drumline.protocol import backup_messages as messages
from drumline.protocol.backup_messages import AwaitRemoval, BackupProgress, CheckBackup
from drumline.protocol.control_messages import ConfirmRecords, DeleteCheckpoint, FindCheckpoint
from drumline.protocol.status_messages import GetEvents, GetMetrics
from tests.backup.test_decisions import Backup, Cluster, _distinct_cluster_ids  # noqa: F401


@pytest.fixture
def cluster():
    """Its backup has the runs r1 and r2 of one name, at the steps 1 and 2."""
    cluster = Cluster(Backup())
    for step in 1, 2:
        cluster.answer(cluster.await_backup(cluster.train(step)))
    return cluster


def folder_of(backup, run):
    return next(folder for folder, copy in backup.copies.items() if copy.run == run)


def step(cluster, name="model"):
    return cluster.answer(cluster.send(FindCheckpoint(name))).artifact.step


def empty_the_nodes(cluster):
    for id, node in cluster.nodes.items():
        cluster.kill(id)
        node.copies.clear()
        cluster.register(id)


@pytest.mark.parametrize("has_trained", [False, True])
def test_a_copy_that_arrives_late_is_adopted_or_named_but_never_deleted(cluster, has_trained):
    backup = cluster.backup
    late = backup.copies.pop(folder_of(backup, 2))
    new = Cluster(backup)
    if has_trained:
        new.answer(new.await_backup(new.train(3, "other")))
    backup.copies[late.folder] = late
    new.work()
    assert late.folder in backup.copies
    if has_trained:
        assert any(late.folder in event.text for event in new.send(GetEvents()).result())
        assert late.folder in new.send(CheckBackup()).result().notes[0]
    else:
        assert step(new) == 2


@pytest.mark.parametrize("was_completed", [False, True])
def test_the_last_copy_stays_though_it_has_lost_files(cluster, was_completed):
    empty_the_nodes(cluster)
    copies, folder = cluster.backup.copies, folder_of(cluster.backup, 2)
    copies[folder] = replace(copies[folder], is_whole=False, was_completed=was_completed)
    cluster.work()
    assert folder in copies


def test_a_listing_that_lacks_the_receipts_deletes_nothing(cluster):
    copies = [replace(copy, is_whole=False) for copy in cluster.backup.copies.values()]
    order = cluster.send(messages.NextBackupOrder(replace(cluster.backup.listing(), copies=copies))).result()
    assert isinstance(order, messages.WriteCopy)


def test_a_backup_that_is_not_mounted_is_waited_for_and_not_made_anew(cluster):
    mounted, cluster.backup = cluster.backup, Backup(is_begun=False)
    cluster.restart_controller()
    cluster.work()
    with pytest.raises(ClusterUnavailableError, match="holds no backup"):
        cluster.send(CheckBackup()).result()
    awaited = cluster.await_backup(cluster.train(3))
    cluster.work()
    cluster.wait(RETRY_S)
    assert not awaited.done and not cluster.backup.claims and not cluster.backup.copies
    cluster.backup = mounted
    cluster.answer(awaited)
    assert step(Cluster(mounted)) == 3


def test_a_backup_that_is_lost_for_good_is_made_anew_on_the_operators_word(cluster):
    for cluster.backup in Backup(is_begun=False), Backup():
        cluster.work()
    assert step(Cluster(cluster.backup)) == 2


def test_a_controller_without_the_option_goes_on_with_the_recorded_place(cluster):
    cluster.option = None
    cluster.restart_controller()
    assert cluster.send(messages.GetBackupPlace()).result() == "/backup"
    awaited = cluster.await_backup(cluster.train(3))
    assert not awaited.done
    cluster.answer(awaited)


def test_a_sync_copies_the_newest_checkpoint_and_confirms_no_newer_one_for_a_while(cluster):
    program, run = cluster.begin()
    for number in 10, 20:
        program.commit(run, number).result()
        cluster.work()
    synced, late = cluster.send(messages.SyncBackup(holds_saves=True)), program.commit(run, 30)
    assert not synced.done
    cluster.answer(synced)
    assert (3, 20) in cluster.backup.steps() and not late.done
    cluster.wait(SAVES_HELD_S + 1)
    late.result()


def test_a_sync_says_what_a_backup_that_is_away_lacks(cluster):
    program, run = cluster.begin()
    program.commit(run, 10).result()
    cluster.backup = Backup(is_begun=False)
    synced = cluster.send(messages.SyncBackup(holds_saves=False))
    cluster.work(), cluster.wait(SYNC_PATIENCE_S + 1)
    with pytest.raises(ClusterUnavailableError, match=r"lacks step .* holds no backup"):
        synced.result()


def test_a_lost_claim_is_written_again(cluster):
    claims = [cluster.backup.claims.pop()]
    cluster.answer(cluster.await_backup(cluster.train(3)))
    assert cluster.backup.claims == claims


@pytest.mark.parametrize("nodes", [0, 4], ids=["an emptied controller", "a cluster that only reads"])
def test_a_cluster_that_changes_nothing_leaves_the_backup_to_its_owner(cluster, nodes):
    other = Cluster(cluster.backup, nodes=nodes)
    assert not nodes or step(other) == 2
    cluster.answer(cluster.await_backup(cluster.train(3)))
    assert len(cluster.backup.claims) == 1


def test_a_reader_that_begins_a_run_first_adopts_what_the_owner_has_added(cluster):
    other = Cluster(cluster.backup)
    cluster.answer(cluster.await_backup(cluster.train(3)))
    assert other.train(9, "other").id == "r4"
    assert step(other) == 3


def test_a_confirmed_copy_of_the_records_does_not_share_the_originals_claim(cluster):
    clone = Cluster(cluster.backup, is_read=False)
    for node in clone.nodes.values():
        node.cluster, node.term, node.term_id = None, 0, ""
    clone.restart_controller(cluster.records | {RESTORED_KEY: b""})
    assert "confirm-records" in clone.send(CheckBackup()).result().notes[0]
    clone.send(ConfirmRecords())
    clone.answer(clone.await_backup(clone.train(3)))
    with pytest.raises(ClusterUnavailableError, match="taken over"):
        cluster.answer(cluster.await_backup(cluster.train(3)))


def test_a_deletion_is_confirmed_only_once_the_backup_has_lost_the_run(cluster):
    cluster.send(DeleteCheckpoint("r2")).result()
    removal = cluster.send(AwaitRemoval("r2"))
    assert isinstance(cluster.next_order(), messages.DeleteCopies)
    cluster.send(BackupProgress("it is out of reach"))
    cluster.wait(LONGEST_RETRY_S - 1)
    assert not removal.done
    cluster.wait(2)
    with pytest.raises(ClusterUnavailableError, match="may still be in the backup"):
        removal.result()
    cluster.work()
    cluster.send(AwaitRemoval("r2")).result()
    assert cluster.backup.steps() == [(1, 1)]


def test_a_copy_whose_bytes_have_changed_is_made_again(cluster):
    cluster.backup.damaged.add(folder := folder_of(cluster.backup, 2))
    cluster.restart_controller()
    for _ in range(2):
        cluster.work()
        cluster.wait(RETRY_S + 1)
    assert folder not in cluster.backup.copies and cluster.backup.steps() == [(1, 1), (2, 2)]


def test_a_run_whose_nodes_are_all_lost_comes_back_from_the_backup(cluster):
    empty_the_nodes(cluster)
    assert cluster.answer(cluster.send(FindCheckpoint("model"))).holders


def test_a_restore_waits_out_an_outage(cluster):
    new = Cluster(cluster.backup)
    found = new.send(FindCheckpoint("model"))
    new.next_order()
    new.send(BackupProgress("it is out of reach"))
    new.wait(RETRY_S + 1)
    assert new.answer(found).artifact.step == 2


def test_a_rebuilt_cluster_fetches_a_runs_metrics_before_it_answers(cluster):
    new = Cluster(cluster.backup)
    metrics = new.send(GetMetrics("r2"))
    assert not metrics.done
    new.answer(metrics)


def test_runs_that_only_the_former_place_holds_are_not_said_to_be_in_the_backup(cluster):
    new = Cluster(cluster.backup)
    new.option, new.backup = "/elsewhere", Backup()
    new.restart_controller()
    new.work()
    assert not any(run.is_from_backup for run in new.status().gangs)
    assert "lacks run r1" in new.send(CheckBackup()).result().notes[0]
    with pytest.raises(DataLostError, match="/elsewhere does not hold it"):
        step(new)


def test_confirmed_records_answer_nothing_until_the_backup_has_been_listed(cluster):
    cluster.restart_controller(cluster.records | {RESTORED_KEY: b""})
    cluster.send(ConfirmRecords())
    found = cluster.send(FindCheckpoint("model"))
    cluster.wait(SILENCE_S - 1)
    assert not found.done
    cluster.answer(found)


def test_a_run_that_was_cut_short_stays_until_its_name_has_finished_on_the_new_cluster(cluster):
    program, run = cluster.begin()
    program.commit(run, 10).result()
    cluster.answer(cluster.await_backup(cluster.train(4)))
    new = Cluster(cluster.backup)
    new.answer(new.await_backup(new.train(1, "other")))
    assert (3, 10) in cluster.backup.steps()
    new.answer(new.await_backup(new.train(5)))
    assert (3, 10) not in cluster.backup.steps()


def test_a_new_place_gets_each_names_newest_run_first(cluster):
    cluster.option, cluster.backup = "/elsewhere", Backup()
    cluster.restart_controller()
    claim = cluster.next_order()
    cluster.backup.claims.append((claim.number, claim.cluster))
    assert cluster.next_order().run.id == "r2"
    assert "not yet hold r1, r2" in cluster.send(CheckBackup()).result().notes[0]


def test_a_reader_follows_what_the_backups_owner_deletes_and_adds(cluster):
    reader = Cluster(cluster.backup)
    assert step(reader) == 2
    cluster.answer(cluster.send(DeleteCheckpoint("r2")))
    reader.wait(1)
    assert step(reader) == 1
    cluster.answer(cluster.await_backup(cluster.train(3)))
    reader.wait(1)
    assert step(reader) == 3


@pytest.mark.xfail(strict=True, reason="a copy that has vanished whole leaves the bytes of an earlier backup")
def test_a_new_cluster_notices_that_a_names_newest_copy_has_vanished(cluster):
    del cluster.backup.copies[folder_of(cluster.backup, 2)]
    with pytest.raises(Error):
        step(Cluster(cluster.backup))


def test_a_cluster_that_has_only_read_its_backup_follows_it_to_a_new_path(cluster):
    new = Cluster(cluster.backup)
    new.option = "/moved"
    new.restart_controller()
    assert step(new) == 2 and len(cluster.backup.claims) == 1
    new.answer(new.await_backup(new.train(3)))
    assert step(Cluster(cluster.backup)) == 3


def test_a_cluster_that_has_read_one_backup_does_not_mix_it_with_another(cluster):
    other = Cluster(Backup())
    other.backup._numbers = itertools.count(100)
    other.answer(other.await_backup(other.train(7)))
    new = Cluster(cluster.backup)
    new.option, new.backup = "/another", other.backup
    new.restart_controller()
    with pytest.raises(ClusterUnavailableError, match="another cluster's runs"):
        step(new)


def test_a_copy_that_lacks_only_its_receipt_is_restored_and_not_the_whole_one_before(cluster):
    program, run = cluster.begin()
    program.commit(run, 10).result()
    cluster.work()
    before = dict(cluster.backup.copies)
    program.commit(run, 20, final=True).result()
    cluster.backup.write(cluster.next_order())
    [folder] = cluster.backup.copies.keys() - before.keys()
    cluster.backup.copies[folder] = replace(cluster.backup.copies[folder], is_whole=False)
    new = Cluster(cluster.backup)
    assert step(new) == 20
    new.answer(new.await_backup(new.train(1, "other")))
    assert step(Cluster(cluster.backup)) == 20

"""A cluster that only reads the backup, or whose records may be old, goes by what the backup holds now."""

import copy
import itertools

import pytest
from msgspec.structs import replace

from drumline.control.backup.failures import RETRY_S
from drumline.control.backup.service import SILENCE_S
from drumline.control.machine.controller import NEWCOMERS_WAIT_S
from drumline.errors import ClusterUnavailableError
from drumline.protocol.backup_messages import AdoptRuns, AwaitRemoval, BackupProgress
from drumline.protocol.control_messages import CloseJob, DeleteCheckpoint, FindCheckpoint
from tests.backup.test_decisions import Backup, Cluster, _distinct_cluster_ids  # noqa: F401
from tests.backup.test_evidence import cluster, folder_of, step  # noqa: F401

# ruff: noqa: F811


def delete(cluster, *runs):
    for run in runs:
        cluster.answer(cluster.send(DeleteCheckpoint(run)))
    for run in runs:
        cluster.answer(cluster.send(AwaitRemoval(run)))


def test_a_reader_drops_a_run_that_was_deleted_after_it_had_left_the_backup(cluster):
    reader = Cluster(cluster.backup)
    assert step(reader) == 2
    for number in 3, 4:
        cluster.answer(cluster.await_backup(cluster.train(number)))
    delete(cluster, "r2", "r3", "r4")
    reader.wait(1)
    assert step(reader) == 1


def test_a_deletion_is_not_confirmed_until_readers_can_see_it(cluster):
    cluster.send(DeleteCheckpoint("r2")).result()
    removal = cluster.send(AwaitRemoval("r2"))
    for folder in cluster.next_order().folders:  # The mark is not written.
        del cluster.backup.copies[folder]
    cluster.work()
    cluster.wait(RETRY_S + 1)
    assert not removal.done
    cluster.answer(removal)
    assert cluster.backup.deleted == [(2, 1)]


def test_a_deletion_is_confirmed_only_once_the_run_that_the_name_now_means_is_in_the_backup(cluster):
    cluster.answer(cluster.await_backup(cluster.train(3)))
    for run in "r2", "r3":
        cluster.send(DeleteCheckpoint(run)).result()
    removal, order = cluster.send(AwaitRemoval("r3")), cluster.next_order()
    cluster.backup.copies.clear()
    cluster.backup.deleted += order.deleted
    order = cluster.next_order()
    cluster.wait(1)
    assert not removal.done
    cluster.backup.write(order)
    cluster.answer(removal)


def test_a_rebuilt_cluster_does_not_give_a_deleted_runs_id_again(cluster):
    reader = Cluster(cluster.backup)
    delete(cluster, "r2")
    reader.wait(1)
    assert step(reader) == 1
    new = Cluster(cluster.backup)
    new.answer(new.await_backup(new.train(3)))
    reader.wait(1)
    assert step(reader) == 3


def test_a_reader_lists_the_backup_again_before_it_takes_a_key(cluster):
    reader = Cluster(cluster.backup)
    reader.wait(1)
    submitted = reader.submit(key="night")
    reader.wait(0.2)
    assert not submitted.done
    reader.answer(submitted)


def with_old_records(cluster, *restarts):
    old = dict(cluster.records)
    cluster.answer(cluster.await_backup(cluster.train(3)))
    for node in cluster.nodes.values():
        node.copies = {each: revision for each, revision in node.copies.items() if each.owner != "r3"}
    cluster.restart_controller(old, restarts=frozenset(restarts))
    cluster.wait(1)


def test_records_that_were_rolled_back_unnoticed_answer_nothing_before_the_backup_has(cluster):
    with_old_records(cluster)
    with pytest.raises(ClusterUnavailableError, match="knows more of run r3"):
        step(cluster)


@pytest.mark.parametrize(
    "restarts", [(), ("a start without a quorum",)], ids=["rolled back", "three copied folders"]
)
def test_old_records_answer_nothing_while_the_backup_is_away(cluster, restarts):
    with_old_records(cluster, *restarts)
    cluster.backup = Backup(is_begun=False)
    for _ in range(2):
        with pytest.raises(ClusterUnavailableError, match="cannot be read"):
            step(cluster)
        cluster.restart_controller()


def test_a_backup_that_hangs_holds_back_names_but_no_new_run(cluster):
    cluster.restart_controller()
    found, program = cluster.send(FindCheckpoint("model")), cluster.program()
    run = program.open_run(1, "other")
    program.admit(run).result(), program.commit(run, 1).result()
    cluster.wait(SILENCE_S + 1)
    with pytest.raises(ClusterUnavailableError, match="has not answered"):
        found.result()
    cluster.work()
    assert step(cluster) == 2


def test_a_copy_is_not_replaced_by_that_of_a_run_to_which_old_records_gave_its_id(cluster):
    with_old_records(cluster)
    mounted, cluster.backup = cluster.backup, Backup(is_begun=False)
    assert cluster.train(99, "other").id == "r3"
    cluster.backup = mounted
    cluster.work()
    with pytest.raises(ClusterUnavailableError, match="knows more of run r3"):
        step(cluster)
    assert (3, 3) in mounted.steps()


def test_a_listed_backup_vouches_for_finished_work_while_dead_nodes_are_awaited(cluster):
    program, run = cluster.begin("going")
    program.commit(run, 10).result()
    program.call(CloseJob(program.caller, "failed"))
    cluster.kill("n2"), cluster.kill("n3")
    cluster.restart_controller(reporting=["n0", "n1"])
    assert step(cluster) == 2
    cluster.answer(cluster.submit(key="tonight"))
    found = cluster.send(FindCheckpoint("going"))
    cluster.work(), cluster.wait(NEWCOMERS_WAIT_S + 1)
    with pytest.raises(ClusterUnavailableError, match="n2, n3 to return"):
        found.result()


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("has_trained", [False, True])
def test_a_damaged_copy_gives_way_to_its_repair(cluster, has_trained, is_running):
    if is_running:
        program, run = cluster.begin("going")
        program.commit(run, 2).result()
        cluster.work()
    backup, damaged = cluster.backup, folder_of(cluster.backup, 2 + is_running)
    backup.copies["a repair"] = replace(backup.copies[damaged], folder="a repair")
    backup.runs["a repair"] = backup.runs[damaged]
    new = Cluster(backup)
    if has_trained:
        new.answer(new.await_backup(new.train(1, "other")))
    found = new.send(FindCheckpoint("going" if is_running else "model"))
    assert new.next_order().folder == damaged
    new.send(BackupProgress("it is damaged", is_damage=True))
    new.wait(0.1)
    if not has_trained:  # A reader first adopts the run again, from that copy.
        new.send(AdoptRuns({folder: backup.runs[folder] for folder in new.next_order().folders}))
    assert new.next_order().folder == "a repair"
    assert new.answer(found).artifact.step == 2


@pytest.mark.parametrize(
    "is_late",
    [
        pytest.param(False, id="its runs are superseded"),
        pytest.param(True, id="it is mounted late"),
    ],
)
def test_a_reader_knows_its_moved_backup_though(cluster, is_late):
    reader = Cluster(cluster.backup)
    reader.option = "/moved"
    if is_late:
        reader.backup = Backup(is_begun=False)
        reader.restart_controller()
        reader.work()
        reader.backup = cluster.backup
    for number in (4,) if is_late else (3, 4):
        cluster.answer(cluster.await_backup(cluster.train(number)))
    reader.restart_controller()
    assert step(reader) == 4
    reader.answer(reader.await_backup(reader.train(5)))
    assert step(Cluster(cluster.backup)) == 5


def test_a_reader_does_not_follow_a_copy_of_its_backup_that_another_cluster_has_gone_on_with(cluster):
    other = Cluster(copy.deepcopy(cluster.backup))
    other.backup._numbers = itertools.count(100)
    for number in 3, 4:
        cluster.answer(cluster.await_backup(cluster.train(number)))
        other.answer(other.await_backup(other.train(10 * number)))
    reader = Cluster(cluster.backup)
    reader.option, reader.backup = "/other", other.backup
    reader.restart_controller()
    with pytest.raises(ClusterUnavailableError, match="another cluster's runs"):
        step(reader)


def test_a_mount_that_is_missing_at_the_upgrade_is_not_written_to(cluster):
    real, cluster.backup = cluster.backup, Backup(is_begun=False)
    real.id = ""
    cluster.restart_controller(
        {key: value for key, value in cluster.records.items() if key != "backup/place"}
    )
    cluster.work()
    assert not cluster.backup.claims
    cluster.backup = real
    cluster.answer(cluster.await_backup(cluster.train(3)))
    assert real.id and step(Cluster(real)) == 3


def test_a_reader_does_not_take_its_owners_new_place_for_the_old_one(cluster):
    """That has no mark of what was deleted before."""
    reader = Cluster(cluster.backup)
    delete(cluster, "r2")
    cluster.option, cluster.backup = reader.option, reader.backup = "/new", Backup()
    cluster.backup._numbers = itertools.count(100)
    cluster.restart_controller()
    cluster.work()
    reader.restart_controller()
    with pytest.raises(ClusterUnavailableError, match="start a new cluster"):
        step(reader)


@pytest.mark.parametrize("is_older", [False, True])
@pytest.mark.parametrize("has_new_owner", [False, True])
def test_a_reader_knows_its_moved_backup_though_its_owner_has_replaced_every_copy(
    cluster, is_older, has_new_owner
):
    if is_older:
        cluster.backup.id = ""  # No release before 0.6.0 wrote one.
    reader, owner = Cluster(cluster.backup), Cluster(cluster.backup) if has_new_owner else cluster
    for number in 3, 4:
        owner.answer(owner.await_backup(owner.train(number)))
    if is_older:
        cluster.backup.id = ""
    reader.option = "/moved"
    reader.restart_controller()
    assert step(reader) == 4

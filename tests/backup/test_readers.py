"""A cluster that was started from a backup takes nothing from its owner, and loses no run, unasked."""

import pytest

from drumline.control.backup.failures import SYNC_PATIENCE_S
from drumline.errors import ClusterUnavailableError, GangRefusedError, ResumeError
from drumline.protocol.backup_messages import BackupProgress, ClaimBackup, RestoreCopy
from drumline.protocol.control_messages import DeleteCheckpoint, FindCheckpoint, OpenRun
from tests.backup.test_decisions import Backup, Cluster, _distinct_cluster_ids  # noqa: F401
from tests.backup.test_evidence import step


@pytest.fixture
def owner():
    owner = Cluster(Backup())
    for number in 1, 2:
        owner.answer(owner.await_backup(owner.train(number)))
    return owner


def test_a_superseded_copy_goes_only_once_nodes_hold_its_run(owner):
    new = Cluster(owner.backup)
    new.answer(new.await_backup(new.train(3)))
    assert new.backup.steps() == [(2, 2), (3, 3)]
    assert new.answer(new.send(FindCheckpoint("r1"))).holders


@pytest.mark.parametrize("action", ["reserve", "a wrong resume", "too large a gang"])
def test_what_begins_no_run_claims_nothing(owner, action):
    reader = Cluster(owner.backup)
    caller = (program := reader.submitted(key="scores")).caller
    if action == "reserve":
        program.admit(
            reader.answer(program.send(OpenRun(caller, 0, None, 1, 1, {}, False, is_group=True)))
        ).result()
    else:
        workers, resume = (1, True) if action == "a wrong resume" else (999, False)
        with pytest.raises((ResumeError, GangRefusedError)):
            reader.answer(program.send(OpenRun(caller, 0, "typo", workers, 1, {}, resume)))
    owner.answer(owner.await_backup(owner.train(3)))
    reader.wait(1)
    assert step(reader) == 3 and len(reader.status().gangs) == 3 + (action == "reserve")


def test_a_reader_looks_up_no_name_while_its_backup_is_away(owner):
    reader = Cluster(owner.backup)
    assert step(reader) == 2
    reader.backup = Backup(is_begun=False)
    reader.wait(1)
    found = reader.send(FindCheckpoint("model"))
    reader.work(), reader.wait(SYNC_PATIENCE_S + 1)
    with pytest.raises(ClusterUnavailableError, match="cannot be read"):
        found.result()


def test_a_claim_that_has_failed_holds_up_no_restore(owner):
    program = (reader := Cluster(owner.backup)).program()
    opened = program.send(OpenRun(program.caller, 0, None, 1, 1, {}, False))
    assert isinstance(reader.next_order(), ClaimBackup)
    reader.send(BackupProgress("access denied")), reader.wait(0.1)
    with pytest.raises(ClusterUnavailableError, match="access denied"):
        opened.result()
    reader.send(FindCheckpoint("model"))
    assert isinstance(reader.next_order(), RestoreCopy)


def test_an_owner_knows_its_backup_after_a_purge_of_the_oldest_files(owner):
    owner.backup.id, owner.backup.claims = "", []
    owner.answer(owner.await_backup(owner.train(3)))
    assert step(Cluster(owner.backup)) == 3


@pytest.mark.parametrize("has_deleted", [False, True])
def test_a_start_without_the_backup_forgets_nothing_about_it(owner, has_deleted):
    new = Cluster(owner.backup)
    if has_deleted:
        new.answer(new.await_backup(new.train(1, "other")))
    new.option = ""
    new.restart_controller()
    if has_deleted:
        new.send(DeleteCheckpoint("r2")).result()
    new.option = "/backup"
    new.restart_controller()
    assert step(new) == step(Cluster(new.backup)) == 2 - has_deleted

"""A commit counts once it is confirmed. Until then, the checkpoint before it can take its place."""

import contextlib
from collections.abc import Callable

from drumline.control.machine.effects import NotYet
from drumline.control.machine.history import CHECKPOINT_SAVED, EventLog
from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import RunRecord
from drumline.control.nodes.membership import Membership
from drumline.control.runs.archive import Archive
from drumline.control.runs.copies import Copies
from drumline.control.runs.generations import GangRun, Generations
from drumline.control.runs.runs import Runs
from drumline.protocol import control_messages as messages
from drumline.protocol.backup_messages import RestoreRun, SyncBackup
from drumline.protocol.call_messages import ListCalls
from drumline.protocol.types import Artifact

NOTES_WAIT_S = 10.0  # A holder that has been lost is known to be by then.


class Confirming:
    """A commit is confirmed, and called saved, only once enough live holders have noted it.

    Nobody is given one until the records say that it is confirmed, or that it stands even so. So any leader
    knows whether it may go back. It does so only when a request needs that checkpoint, since a holder may
    return before then.
    """

    def __init__(
        self,
        outbox: Outbox,
        events: EventLog,
        membership: Membership,
        generations: Generations,
        copies: Copies,
        archive: Archive,
        runs: Runs,
    ) -> None:
        self._outbox, self._events, self._membership = outbox, events, membership
        self._generations, self._copies, self._archive, self._runs = generations, copies, archive, runs
        self.is_in_backup: Callable[[RunRecord], bool] = lambda _: False  # It may raise `NotYet`.

    def confirm(self, artifact: Artifact) -> bool:
        """Only `Copies` calls it, when it knows the holders. Returns False if it has been withdrawn."""
        if not (gang := self._runs.all.get(artifact.owner)):
            return True
        record = gang.record
        if not record.is_unconfirmed:
            return artifact == record.saved or artifact.generation not in record.withdrawn
        if artifact == record.confirmed:
            return True
        record.is_unconfirmed = artifact != record.saved  # A later commit may be on its way to the disk.
        record.confirmed, record.stands = artifact if record.is_unconfirmed else None, False
        self._outbox.save(record)
        self._outbox.when_durable(self._tell_nodes)
        holders = ", ".join(self._copies.nodes_of(artifact))
        self._events.add(CHECKPOINT_SAVED, record.id, f"step {artifact.step}, on {holders}")
        return True

    def node_reported(self, copies: list[messages.HeldCopy]) -> None:
        """These records may be old, so an earlier leader may have confirmed any commit that a node noted."""
        for artifact in (copy.artifact for copy in copies if copy.revision is not None):
            if self._copies.recorded(artifact.owner) == artifact and not self._copies.is_new(artifact.run):
                gang = self._runs.all.get(artifact.run)
                if gang and (whole := self._copies.recorded(artifact.run)):
                    self._let_stand(gang.record, whole)

    def prepare_for(self, request: object, is_current: bool) -> None:
        """Confirm or withdraw each commit that the answer could name. Raises `NotYet` if it is too soon."""
        if isinstance(request, messages.AdmitGang | messages.GetRun | RestoreRun):
            gangs = [self._runs.all[request.run]] if request.run in self._runs.all else []
        elif isinstance(request, messages.FindCheckpoint | messages.OpenRun | ListCalls):
            gangs = [gang for gang in self._runs.all.unconfirmed() if _may_name(request, gang.record)]
        elif isinstance(request, SyncBackup):
            return self._settle_without_waiting(is_current)
        else:
            return
        for gang in gangs:
            if gang.record.is_unconfirmed:
                self._settle(gang, is_current)

    def _settle_without_waiting(self, is_current: bool) -> None:
        """For a request that waits for the backup, which gets only what is confirmed."""
        for gang in self._runs.all.unconfirmed():
            if gang.record.may_be_withdrawn and gang.record.name is not None:
                with contextlib.suppress(NotYet):
                    self._settle(gang, is_current)

    def _settle(self, gang: GangRun, is_current: bool) -> None:
        record, copies = gang.record, self._copies
        saved, before = record.saved, record.confirmed
        assert saved
        if copies.recorded(record.id) != saved:  # Its holders count once its record is durable.
            raise NotYet
        if copies.holders(saved):
            is_due = copies.age_s(record.id) < NOTES_WAIT_S or copies.is_being_copied(record.id)
            if is_due and copies.are_enough(self._membership.live):
                raise NotYet
            self._let_stand(record, saved)
        elif record.stands:
            return
        elif before and before.owner != record.id and copies.recorded(before.owner) != before:
            self._let_stand(record, saved)  # The checkpoint that the run resumed has been deleted since.
        elif not copies.is_new(record.id) and self.is_in_backup(record):
            self._let_stand(record, saved)  # These records are old, and lack the confirmation.
        elif is_current or copies.is_new(record.id):
            self._withdraw(gang, saved)
        else:  # Newer records may have confirmed it.
            raise NotYet

    def _let_stand(self, record: RunRecord, artifact: Artifact) -> None:
        """It is never given up from now on. That does not make it saved, and prunes nothing."""
        if record.may_be_withdrawn and artifact != record.confirmed:
            if artifact == record.saved:
                record.stands = True
            else:  # A later commit is on its way to the disk.
                record.confirmed = artifact
            self._outbox.save(record)
            self._outbox.when_durable(self._tell_nodes)

    def _withdraw(self, gang: GangRun, lost: Artifact) -> None:
        record, before = gang.record, gang.record.confirmed
        reason = f"the checkpoint of step {lost.step} was lost with its nodes before it was confirmed"
        record.settle_on(before)
        record.withdrawn.append(lost.generation)
        if lost.final:
            self._runs.unfinish(gang, reason)
        self._generations.abort(gang, lost.generation, reason)
        self._outbox.save(record)
        self._archive.store_summaries(record.id, b"")
        self._events.add("checkpoint withdrawn", record.id, reason)
        self._outbox.when_durable(lambda: self._copies.go_back(lost, before, record.state != "open", reason))

    def _tell_nodes(self) -> None:
        """They then expose records that lack the confirmation."""
        self._membership.saved_revision = self._outbox.revision


def _may_name(request: messages.FindCheckpoint | messages.OpenRun | ListCalls, record: RunRecord) -> bool:
    if isinstance(request, messages.FindCheckpoint):
        is_sibling = request.parent is not None and (record.parent, record.state) == (
            request.parent,
            "finished",
        )
        return is_sibling or request.name in (record.id, record.name)
    if isinstance(request, ListCalls):
        return (record.job, record.state) == (request.caller.job, "finished")
    is_resumed = request.resume and request.name == record.name
    return is_resumed or (record.job, record.index) == (request.caller.job, request.index)

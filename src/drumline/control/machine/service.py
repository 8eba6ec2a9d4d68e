"""The requests of programs and of the command line, each handed to the part that decides it."""

from collections.abc import Callable
from typing import Any

import msgspec

from drumline.control.machine.effects import Reply, RequestId
from drumline.control.machine.history import shortened
from drumline.control.machine.state import ClusterState
from drumline.control.machine.status import StatusBoard
from drumline.control.runs.generations import GangRun
from drumline.control.runs.moves import Moves
from drumline.errors import Error
from drumline.protocol import control_messages as messages
from drumline.protocol import kept_messages as kept
from drumline.protocol import status_messages as status
from drumline.protocol.backup_messages import AwaitBackup, NextBackupOrder, RestoreRun
from drumline.protocol.call_messages import GetCleanEnds, ListCalls, NoteCall
from drumline.protocol.drain_messages import Vacate
from drumline.protocol.move_messages import (
    CouldSpread,
    EndReplica,
    FitsWithout,
    IdleSlots,
    LeaseRelays,
    LeaseReplica,
    NoteMove,
)
from drumline.protocol.node_messages import ReadLog
from drumline.protocol.types import Libraries, NodeInfo
from drumline.rpc.frames import FencedError

# These read checkpoints, or give out numbers that a newer disk may have given out already. See `Vouching`.
NEEDS_CURRENT_RECORDS = (
    messages.OpenJob,
    messages.Submit,
    messages.OpenRun,
    messages.AdmitGang,
    messages.Commit,
    messages.GetRun,
    messages.FindCheckpoint,
    messages.DeleteCheckpoint,
    messages.FinishUnchanged,
    ListCalls,
    NoteCall,
    NextBackupOrder,
    AwaitBackup,
    RestoreRun,
    *kept.BY_NAME,
)
MAX_RECORDED_BYTES = 256 * 1024
MAX_NOTE_BYTES = 896 * 1024  # It fits in one write to the records.


def check_size(request: object) -> None:
    """Refuse a request that would make a record too large to write."""
    is_recorded = isinstance(
        request, messages.OpenJob | messages.Submit | messages.KeepPlace | messages.OpenRun
    )
    if isinstance(request, NoteCall) and len(request.note) > MAX_NOTE_BYTES:
        raise Error(f"what a job records of one call may take at most {MAX_NOTE_BYTES:,} bytes")
    if is_recorded and len(msgspec.msgpack.encode(request)) > MAX_RECORDED_BYTES:
        raise Error(f"a job's or run's name and arguments may take at most {MAX_RECORDED_BYTES:,} bytes")


class ProgramService:
    """Owns the table of handlers for programs' requests. The state belongs to the parts that it calls."""

    def __init__(self, state: ClusterState, moves: Moves, board: StatusBoard) -> None:
        self._outbox, self._membership, self._allocator = state.outbox, state.membership, state.allocator
        self._jobs, self._runs = jobs, runs = state.jobs, state.runs
        generations, answering = state.generations, state.outbox.answering

        def run_of(request: Any) -> GangRun:
            return runs.checked(request.caller, request.run)

        self.handlers: dict[type, Callable[[RequestId, Any], None]] = {
            messages.OpenJob: jobs.open,
            messages.Submit: state.series.submit,
            messages.KeepPlace: answering(state.series.keep_place),
            messages.GetLibraries: answering(self._libraries),
            messages.Attach: self._attach,
            messages.ConfirmAttempt: answering(self._confirm),
            messages.CloseJob: answering(self._close_job),
            messages.CancelJob: answering(self._cancel_job),
            messages.WantLeases: self._want_leases,
            messages.Lend: self._lend,
            messages.GiveUpLease: answering(self._give_up_lease),
            messages.OpenRun: lambda call, request: runs.reply_run(call, runs.open(request)),
            messages.GetRun: lambda call, request: runs.reply_run(call, runs.get(request.run)),
            messages.AdmitGang: lambda call, request: generations.admit(call, run_of(request), request),
            messages.AwaitStart: answering(lambda request: generations.await_start(run_of(request), request)),
            messages.AbortGeneration: answering(lambda r: generations.abort_for_driver(run_of(r), r)),
            messages.Commit: runs.commit,
            messages.StoreSummaries: answering(runs.store_summaries),
            messages.GetSummaries: answering(lambda request: state.archive.summaries(request.owner)),
            messages.StoreFileNotes: answering(runs.store_file_notes),
            messages.GetFileNotes: answering(lambda request: runs.file_notes(runs.get(request.run))),
            messages.FailRun: answering(lambda r: runs.fail(run_of(r), r.error, r.cancelled, r.cause)),
            messages.FindCheckpoint: runs.reply_checkpoint,
            messages.FinishUnchanged: answering(lambda request: runs.finish_unchanged(run_of(request))),
            LeaseRelays: answering(lambda request: generations.lease_relays(run_of(request), request)),
            LeaseReplica: answering(moves.lease_replica),
            EndReplica: answering(moves.end_replica),
            CouldSpread: answering(moves.could_spread),
            FitsWithout: answering(moves.fits_without),
            IdleSlots: answering(moves.idle_slots),
            NoteMove: answering(moves.note),
            GetCleanEnds: answering(lambda request: jobs.current(request.caller).record.clean_ends),
            messages.DeleteCheckpoint: answering(lambda request: runs.delete_checkpoint(request.run)),
            kept.OpenKept: answering(state.kept.open),
            kept.KeepRows: state.kept.keep,
            kept.AbandonKept: answering(state.kept.abandon),
            kept.LocateKept: answering(state.kept.locate),
            kept.ListKept: answering(state.kept.listed),
            kept.DeleteKept: answering(state.kept.delete),
            messages.NextRank: answering(lambda request: runs.next_rank(request.above)),
            messages.RemoveNode: answering(self._remove_node),
            messages.ListNodes: answering(self._list_nodes),
            status.GetWait: answering(board.wait),
            status.ReportProgress: answering(board.report),
            status.WantSlots: answering(board.demand.note),
            status.GetEvents: answering(lambda request: state.events.after(request.after)),
            status.GetMetrics: answering(board.metrics),
            status.RecordMetrics: answering(board.record_metrics),
            status.GetTimeline: answering(board.timeline),
            status.GetTraceback: answering(board.traceback),
            ReadLog: answering(state.logs.read),
        }

    def _attach(self, call: RequestId, request: messages.Attach) -> None:
        self._jobs.current(request.caller)
        # Ahead of the answer, so that the program never stores anything on a drained node.
        self._outbox.notify(call.peer, Vacate(sorted(self._membership.draining), round=0))
        self._jobs.attach(call, request)
        if request.is_driver:
            self._runs.driver_attached(request.caller.job)

    def _libraries(self, request: messages.GetLibraries) -> Libraries | None:
        job = self._jobs.with_key(request.key)
        return job.record.program.libraries if job and job.record.program else None

    def _confirm(self, request: messages.ConfirmAttempt) -> None:
        self._jobs.confirm(request.caller)
        if not (lease := request.lease):
            return
        node, table = self._membership.records.get(lease.node), self._allocator.table
        if not node or node.state != "alive" or node.info.incarnation != request.incarnation:
            raise FencedError(f"node {lease.node} has been declared dead since this worker began")
        # A new leader learns a node's leases only when the node reports.
        if lease.node in table.machines and lease.id not in table.leases:
            raise FencedError("this worker's lease has ended")

    def _give_up_lease(self, request: messages.GiveUpLease) -> bool:
        self._jobs.current(request.caller)
        table, node = self._allocator.table, self._membership.records.get(request.lease.node)
        if held := table.leases.get(request.lease.id):
            self._allocator.pools.end(held)
        has_lease = self._membership.spans_hosts or self._membership.is_out_of_reach(request.lease.node)
        if has_lease and not self._membership.ward_leases.is_quiet(request.lease.node):
            return False
        if node and node.peers is not None:
            return False
        return request.lease.node in table.machines or not node or node.state != "alive"

    def _close_job(self, request: messages.CloseJob) -> None:
        job = self._jobs.running.get(request.caller.job)
        if not job or not self._jobs.is_current(request.caller):
            return
        job.record.traceback = shortened(request.traceback)
        if not job.record.program:  # A submitted job ends with its program's exit code.
            self._jobs.detach_driver(job)
            self._jobs.end(job, request.state, request.why or f"its program closed it as {request.state}")

    def _cancel_job(self, request: messages.CancelJob) -> None:
        if request.job not in self._jobs.all:
            raise Error(f"this cluster has no job {request.job}")
        self._jobs.end(self._jobs.all[request.job], "cancelled", "an operator cancelled it")

    def _want_leases(self, call: RequestId, request: messages.WantLeases) -> None:
        self._jobs.current(request.caller)
        if request.slots not in (0, 1) and not any(
            record.info.slots >= request.slots > 0 for record in self._membership.records.values()
        ):
            raise Error(f"no node of this cluster has {request.slots} slots")
        self._allocator.pools.want(call.peer, request)
        self._outbox.at_once(Reply(call, None))

    def _lend(self, call: RequestId, request: messages.Lend) -> None:
        self._jobs.current(request.caller)
        for id in request.leases:
            if (held := self._allocator.table.leases.get(id)) and held.lease.caller == request.caller:
                self._allocator.lend(held, request.lent)
        self._outbox.at_once(Reply(call, None))

    def _list_nodes(self, request: messages.ListNodes) -> list[NodeInfo]:
        return self._membership.could_return() if request.with_absent else self._membership.infos()

    def _remove_node(self, request: messages.RemoveNode) -> None:
        if request.node not in self._membership.records:
            raise Error(f"this cluster has no node {request.node}")
        if request.node in self._membership.live:
            raise Error(f"node {request.node} is alive: stop it first")
        self._membership.remove(request.node)
        self._allocator.queue.note_nodes_changed()

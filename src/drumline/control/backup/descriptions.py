"""A run's record as the backup describes it, and back."""

import msgspec

from drumline.control.backup.contents import version_of
from drumline.control.machine.schema import Restored, RunRecord, number_of
from drumline.control.machine.state import ClusterState
from drumline.protocol import backup_messages as messages
from drumline.protocol.backup_messages import RunDescription
from drumline.protocol.control_messages import has_raised

NO_JOB = "-"


def order_to_copy(
    state: ClusterState, record: RunRecord, key: str, claim: tuple[int, str]
) -> messages.WriteCopy:
    archive, saved = state.archive, record.saved
    outcome = messages.RunOutcome(record.params, archive.outcome(record.id), record.error, record.cancelled)
    run = RunDescription(
        id=record.id,
        name=record.name or "",
        workers=record.workers,
        slots_per_worker=record.slots_per_worker,
        terms=record.terms,
        generations=record.generations,
        processor=record.processor,
        has_raised=has_raised(record.error),
        artifact=saved,
        started_at=record.started_at,
        ranked_at=record.ranked_at,
        ended_at=record.ended_at,
        key=key,
        outcome=msgspec.msgpack.encode(outcome),
        copied_at=state.events.wall_clock(),
    )
    history = messages.RunHistory(archive.metrics(record.id), archive.summaries(record.id))
    holders = state.copies.holders(saved) if saved else []
    volumes = state.copies.located(saved).volumes if saved else []
    return messages.WriteCopy(claim, version_of(state.runs.all[record.id]), run, history, holders, volumes)


def record_of(run: RunDescription, outcome: messages.RunOutcome, copy: messages.RunCopy) -> RunRecord:
    """A run that was going has failed, as it does on a live cluster when its job is lost."""
    shape = run.workers, run.slots_per_worker, run.terms
    record = RunRecord(run.id, NO_JOB, number_of(run.id), run.name, *shape, run.artifact, "finished")
    if not (run.artifact and run.artifact.final):
        kind = "TaskError: its function raised" if run.has_raised else "it had not finished"
        record.state, record.error = (
            "failed",
            outcome.error or f"{kind}, on the cluster that wrote the backup",
        )
        record.cancelled = outcome.cancelled
    record.generations, record.processor = run.generations, run.processor
    record.started_at, record.ended_at = run.started_at, run.ended_at
    record.ranked_at, record.params = run.ranked_at, outcome.params
    record.restored = Restored(
        copy.folder, run.copied_at, was_running=not copy.version.has_ended, key=run.key
    )
    return record

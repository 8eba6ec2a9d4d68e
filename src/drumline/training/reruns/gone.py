"""Runs that were deleted, or lost with their cluster. The files that they wrote are still there."""

from drumline.errors import ResumeError
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.timeline import Entry
from drumline.training.reruns.notes import Call, CallNote
from drumline.training.reruns.stored import Stored, stored_runs_of


def gone_forerunners(log: JobLog, call: Call, here: Entry) -> list[Stored]:
    """Those that this call began in earlier attempts, the oldest first."""
    entries = {entry.slot: entry for _, entry in log.notes(Entry) if entry.run}
    found = []
    for stored in stored_runs_of(log).gone:
        note, entry = stored.note, entries.get(stored.call.index)
        if entry and isinstance(note, CallNote) and (entry.name, entry.keys) == (here.name, here.keys):
            is_here = entry.place and here.place and entry.place.calls == here.place.calls
            if entry.round == here.round and (is_here or note.code == call.parts.code):
                found.append((not is_here, stored))
    return [stored for is_moved, stored in found if is_moved == all(each for each, _ in found)]


def check_is_no_next_round(gone: list[Stored], call: Call, here: Entry) -> None:
    """A deletion says that a run is to be replaced. Nobody has said so of one that went with its cluster."""
    for stored in gone:
        note = stored.note
        if call.name or not (isinstance(note, CallNote) and note.ended_at and stored.uses.updated):
            continue
        if not (here.is_sure and (here.keys or here.round.values or call.rows.has_files_of(note.rows))):
            raise ResumeError(
                f"the program was started again, and a run with no name had finished and changed "
                f"{min(stored.uses.updated)}. Its checkpoint is gone, and this call may follow it or replace "
                "it. Put that file as this call should find it, and submit the job with a new key"
            )

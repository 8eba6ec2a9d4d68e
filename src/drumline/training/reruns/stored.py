"""The runs that a job's attempts have begun, each with what its log holds of it."""

import functools
import pickle
from dataclasses import dataclass, field

from msgspec.structs import replace

from drumline.protocol.call_messages import LoggedCall
from drumline.runtime.reruns import sealing
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.retries import last_end
from drumline.runtime.reruns.timeline import Entry
from drumline.runtime.reruns.uses import Uses
from drumline.training.old import notes as old_notes
from drumline.training.old.notes import OldNote
from drumline.training.reruns.notes import CallNote, UsesNote


@dataclass(eq=False)
class Stored:
    call: LoggedCall
    note: CallNote | OldNote
    uses: Uses = field(default_factory=Uses)
    uses_index: int | None = None
    sealed_contents: bytes = b""

    @property
    def is_open(self) -> bool:
        return self.call.state == "open"

    @property
    def precedes_retry(self) -> bool:
        """Whether the user has had a chance to edit the call since."""
        return self.note.taken_at < last_end()

    def contents(self, log: JobLog) -> dict[str, bytes]:
        """What the files held that it read and then wrote."""
        opened = self.sealed_contents and sealing.unseal(log, self.sealed_contents, "")
        return pickle.loads(opened) if opened else {}


@dataclass
class StoredRuns:
    earlier: list[Stored]
    gone: list[Stored]  # The cluster no longer has their runs.
    present: list[Stored] = field(default_factory=list)  # Those that this attempt has come to, or begun.


@functools.cache
def stored_runs_of(log: JobLog) -> StoredRuns:
    runs = {call.index: Stored(call, note) for call, note in log.notes(CallNote) if call.run}
    runs |= {call.index: Stored(call, note, uses) for call, note, uses in old_notes.runs_of(log)}
    ids = {entry.slot: entry.run for _, entry in reversed(log.notes(Entry))}
    gone = {
        call.index: Stored(
            replace(call, run=ids.get(call.index), state="finished" if note.ended_at else "open"), note
        )
        for call, note in log.notes(CallNote)
        if not call.run
    }
    for call, note in log.notes(UsesNote):
        if run := runs.get(note.run) or gone.get(note.run):
            run.uses, run.uses_index, run.sealed_contents = note.uses, call.index, note.contents
    return StoredRuns([runs[index] for index in sorted(runs)], list(gone.values()))

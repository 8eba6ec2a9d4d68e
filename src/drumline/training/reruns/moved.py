"""Finished runs whose call an edit may have moved: under a key, into a function or a loop, to another name.

None is kept or replaced, since the call may as well be a further one. But no run may start from its result.
"""

from drumline.runtime.reruns import files
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.names import names_of
from drumline.runtime.reruns.timeline import Entry
from drumline.training.reruns.notes import Call, CallNote
from drumline.training.reruns.stored import Stored, stored_runs_of


def moved_runs(log: JobLog, call: Call, here: Entry) -> list[Stored]:
    """For a call in whose place no earlier attempt had a run."""
    names, runs = names_of(log), stored_runs_of(log)
    entries = {entry.run: entry for _, entry in log.notes(Entry)}

    def may_be_here(stored: Stored) -> bool:
        note, old = stored.note, entries.get(stored.call.run or "")
        if not (isinstance(note, CallNote) and old and old.place and here.place):
            return False
        has_got_a_key = set(old.keys) < set(here.keys)
        if not (has_got_a_key or (old.keys == here.keys and old.place.is_edited)):
            return False
        if old.round.values:  # The program may have skipped that round.
            is_alike = old.name == here.name and note.rows.request == call.rows.request
            is_alike &= has_got_a_key or (old.round == here.round and old.is_sure)
        else:
            is_alike = note.code == call.parts.code or old.name == here.name != ""
            is_alike &= note.rows.paths == call.rows.paths
        is_moved = set(old.place.calls) <= set(here.place.calls) or names.is_gone(old.place)
        return is_alike and is_moved and (stored in runs.gone or names.timeline(old.name).holds_slot(old))

    ahead = (each for each in [*runs.earlier, *runs.gone] if log.is_unclaimed(each.call.index))
    with names.lock:
        return [e for e in ahead if e.call.state == "finished" and e.precedes_retry and may_be_here(e)]


def result_in_input(stored: Stored, until: float) -> str:
    """A file that the run read and then wrote, and that nobody has put back since that time."""
    return next((name for name in sorted(stored.uses.updated) if 0 < files.changed_at(name) < until), "")

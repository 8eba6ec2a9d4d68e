"""The loads and runs that releases before 0.6.0 noted for a job, as entries whose places are not known."""

from msgspec import Struct

from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.timeline import ANY_ROWS, Entry


class LoadNote(Struct, frozen=True, tag="load 1"):
    name: str
    keys: tuple[str, ...] = ()
    answers: list[tuple[str, int]] = []  # Release 0.3.0 kept none.
    given_at: float = 0  # For a worker's question, whose `keys` are no keys.


class _TrainNote(Struct, frozen=True, tag="train 1"):
    keys: tuple[str, ...] = ()
    code: str = ""
    data: str = ""


class OldOnceNote(Struct, frozen=True, tag="once 1"):
    key: str
    worker_runs: dict[str, str] = {}


class WarmRunNote(Struct, frozen=True, tag="warm run 1"):
    """Of a worker's call with `init_from`."""

    run: str


def entries_of(log: JobLog) -> dict[Entry, int]:
    found = {}
    for call, load in log.notes(LoadNote):
        keys = () if load.given_at else load.keys
        found[Entry(load.name, call.index, "load", keys, None, answers=load.answers)] = call.index
    notes = {call.index: note for call, note in log.notes(_TrainNote)}
    for call in log.earlier:
        if call.run and (call.index in notes or call.note is None):  # The first two releases kept no notes.
            note = notes.get(call.index, _TrainNote())
            entry = Entry(call.name or "", call.index, "open", note.keys, None, run=call.run)
            entry.rows, found[entry] = f"{note.code} {note.data}", call.index
    for call, once in log.notes(OldOnceNote):
        for name, run in once.worker_runs.items():
            found[Entry(name, call.index, "finished", (once.key,), None, run=run)] = call.index
    for call, warm in log.notes(WarmRunNote):
        if (begun := log.runs.get(warm.run)) and begun.name and all(each.run != warm.run for each in found):
            found[Entry(begun.name, call.index, "open", (), None, run=warm.run, rows=ANY_ROWS)] = call.index
    return found

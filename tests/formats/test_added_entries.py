"""The kinds of entries that 0.9.0 added to a job's log, and materialized rows as a step's result.

Running this wrote the fixtures of the release that ran it. Never write one again.
"""

import pickle
import sys
from pathlib import Path

import msgspec
import pytest

import drumline as dl
from drumline.protocol.call_messages import GetCleanEnds, LoggedCall, NoteCall
from drumline.runtime.code import stored
from drumline.runtime.replay.job_log import JobLog

HERE = Path(__file__).parent
ENTRIES = HERE / "job-entries-8-added.bin"
VARIABLES = {"JOB": "j1", "ATTEMPT": "2", "ADDRESS": "unused:1", "TOKEN": "a made-up token"}
FACT = {"kind": "once", "key": "mail", "value": 2, "step": "program", "begun": 0}
FILES = {"a" * 800_000: "digest"}
ADDED = [
    ("program", b"", {"try_": 0.0, "files": FILES, "kept": (), "is_repeatable": True}),
    ("variables", pickle.dumps({"RATE": "digest"}, 4), {}),
    ("bulk", b"a list of files", {"digest": "1f"}),
    ("modules", b"", {"step": "train", "modules": [("units", "/lib/units.py", "digest")]}),
    ("moved", b"", {}),
]


def log_of(notes, monkeypatch):
    def answer(_, request):
        if isinstance(request, NoteCall):
            return notes.update({request.index: request.note})
        wanted = () if isinstance(request, GetCleanEnds) else range(request.start, request.stop)
        return [LoggedCall(index, notes[index]) for index in sorted(notes) if index in wanted]

    monkeypatch.setattr(JobLog, "_ask", answer)
    for name, value in VARIABLES.items():
        monkeypatch.setenv(f"DRUMLINE_{name}", value)
    return JobLog()


def test_the_added_entries_open_whole(monkeypatch):
    log = log_of(msgspec.msgpack.decode(ENTRIES.read_bytes()), monkeypatch)
    assert log.facts() == [FACT]
    for kind, body, fields in ADDED:
        (entry,) = log.find(kind, **fields)
        assert log.body(entry) == body


@pytest.mark.parametrize("release", [8, 9])
def test_a_steps_materialized_rows_are_made_again(connected, release):
    rows = stored.load_value((HERE / f"steps-rows-0.{release}.0.bin").read_bytes())
    assert rows.collect()["id"].to_list() == [0, 1, 2]


if __name__ == "__main__":
    from drumline.data.stored_plans import StoredPlan
    from drumline.data.stored_rows import JobsRows

    with dl.connect(nodes=1):
        made = dl.range(5).materialize().limit(3).materialize()
        result = stored.store_value(JobsRows(StoredPlan(made.plan)), "rows")
    (HERE / f"steps-rows-{sys.argv[1]}.bin").write_bytes(result)
    if not ENTRIES.exists():
        with pytest.MonkeyPatch.context() as patch:
            written = log_of(notes := {}, patch)
            for kind, body, fields in ADDED:
                written.add(kind, body, **fields)
            written.add_fact(FACT, None)
        ENTRIES.write_bytes(msgspec.msgpack.encode(notes))

"""The fields that 0.3.0 added to the controller's records, and call notes. Never write the files again."""

from pathlib import Path

import msgspec
from drumline.data.old.writes import OldWriteNote as WriteNote
from drumline.data.reruns.clock_readings import Interval, Reading
from drumline.data.reruns.queries import KeptQuery, QueriesNote
from drumline.runtime.reruns.old_names import LoadNote, OldOnceNote, WarmRunNote
from drumline.runtime.reruns.once import OnceNote
from drumline.training.old.notes import (
    Code,
    Load,
    OldPlanNote,
)
from drumline.training.old.notes import OldNote as TrainNote
from drumline.training.old.notes import OldUsesNote as UsesNote
from drumline.training.reruns.trials import FirstStepsNote
from msgspec.structs import replace

from drumline.control import schema
from drumline.protocol.types import Artifact
from drumline.training.checkpoints.format import Position
from drumline.training.repeats import StepRecord

FIXTURE = Path(__file__).with_name("controller-records-1.bin")
RUN = schema.RunRecord(
    id="r1",
    job="j1",
    index=0,
    name="nightly",
    workers=4,
    slots_per_worker=2,
    terms={"seed": "0"},
    saved=Artifact("r1", 1, 50, False, "root"),
    state="failed",
    generations=3,
    processor="AuthenticAMD avx2",
    running=1,
    started_at=100.0,
    ended_at=160.0,
    cancelled=True,
    members=3,
)
TRAIN = TrainNote(
    digest="call",
    readings=[Reading("2027-01-02", 1798848000.0)],
    unstable="refs",
    interval=Interval(90.0, 100.0),
    kept=OldPlanNote(settings={1: b"filter"}),
)
WRITE = WriteNote(folder="s3://logs/clean", digest="plan", finished=True)
# They also hold the program's lines and loops, which no later release reads.
FULL_NOTES = [
    LoadNote("nightly"),
    replace(TRAIN, files={"settings.json": "digest"}),
    replace(
        WRITE,
        readings=TRAIN.readings,
        interval=TRAIN.interval,
    ),
]
KEYS = ("day 1",)
LATER_NOTES = [
    OnceNote("day 1", b"pickle"),
    LoadNote("nightly", keys=KEYS, answers=[("", 2), ("r1", 1)]),
    QueriesNote(
        5,
        [KeptQuery("plan", TRAIN.readings, TRAIN.interval, {1: b"filter"}, [("files", ["/logs"])], 2)],
        {"files": b"mark"},
    ),
    replace(TRAIN, named_files={"day.csv": "digest"}, ended_at=160.0, keys=KEYS),
    replace(TRAIN, code="code", data="data", versions="inodes", start="r1"),
    FirstStepsNote(5, 4, [StepRecord(Position(0, 1, 1, 32, 20), "avx2", {"weights": "digest"}, "model", [])]),
    replace(WRITE, keys=KEYS, listed="files"),
]
NEWEST_NOTES = [
    LoadNote("nightly", answers=[("r1", 1)]),
    replace(TRAIN, outputs={"model.bin": "digest"}),
    replace(TRAIN, variables={"RATE": "digest"}, retried_at=170.0),
    WRITE,
]


ADDED_IN_0_5 = [
    UsesNote(5, Code({"model": "digest"}, "included"), {"<program>/rates.csv": "digest"}),
    replace(TRAIN, steady="steady"),
    replace(WRITE, frames="rows"),
]
RECORDS_OF_0_5 = [
    schema.JobRecord("j1", "owner", "night.py", None, nonce="nonce"),
    schema.KeyRecord("digest", "work", has_finished=True),
    replace(RUN, ranked_at=150.0, may_reopen=True, may_replace=True),
]
LOADS = [Load("teacher", "r1"), Load("night", "", "r2")]
LOADS_AND_SITES = [
    UsesNote(5, Code({}, "included"), {"$RATE": "digest"}, loads=LOADS),
    TRAIN,
    WRITE,
    LoadNote("night", keys=("place", ""), answers=[("r2", 1)], given_at=170.0),
]


RESULTS_AND_STARTS = [
    replace(TRAIN, replaced={"history": "digest"}),
    replace(TRAIN, results={"model.bin": "digest"}),
    UsesNote(5, Code({}, "included"), {}),
]
WARM_RUNS = [
    WarmRunNote("r2"),
    LoadNote("night", answers=[("r2", 1)]),
]
RETURNED_RUNS = [replace(RUN, ranked_at=150.0, returned_rank=150.0, opener="lease", parent="j0")]


def test_the_notes_of_results_and_starts_open_whole():
    notes = FIXTURE.with_name("call-notes-6.bin").read_bytes()
    assert msgspec.msgpack.decode(notes, type=list[UsesNote | TrainNote]) == RESULTS_AND_STARTS


def test_the_notes_of_workers_warm_starts_open_whole():
    notes = FIXTURE.with_name("warm-runs-1.bin").read_bytes()
    assert msgspec.msgpack.decode(notes, type=list[WarmRunNote | LoadNote]) == WARM_RUNS


def test_a_record_of_once_keeps_its_workers_runs():
    notes = msgspec.msgpack.decode(FIXTURE.with_name("call-notes-7.bin").read_bytes(), type=list[msgspec.Raw])
    assert msgspec.msgpack.decode(notes[0], type=OnceNote) == OnceNote("tune", b"pickle")
    assert msgspec.msgpack.decode(notes[0], type=OldOnceNote).worker_runs == {"nightly": "r2"}


def test_the_note_of_a_workers_write_opens_whole():
    note = msgspec.msgpack.decode(FIXTURE.with_name("workers-write-1.bin").read_bytes(), type=WriteNote)
    assert (note.folder, note.keys, note.workers_tag) == ("/data/fares", ("clean",), "0123456789abcdef")
    assert note.finished


def test_a_stored_run_keeps_its_opener_and_that_it_was_returned():
    records = FIXTURE.with_name("returned-runs-1.bin").read_bytes()
    assert msgspec.msgpack.decode(records, type=list[schema.RunRecord]) == RETURNED_RUNS


def test_the_notes_of_loads_and_sites_open_whole():
    notes = FIXTURE.with_name("call-notes-5.bin").read_bytes()
    kinds = UsesNote | TrainNote | WriteNote | LoadNote
    assert msgspec.msgpack.decode(notes, type=list[kinds]) == LOADS_AND_SITES


def test_a_stored_run_keeps_what_ended_its_last_generation():
    records = msgspec.msgpack.decode(FIXTURE.with_name("run-endings-1.bin").read_bytes())
    assert [run.ended_by for run in schema.load(records, schema.RunRecord)] == ["loss", "yield", "retry"]
    assert [run.ended_by for run in stored(schema.RunRecord)] == ["loss"]


def test_the_notes_of_uses_and_rounds_open_whole():
    notes = FIXTURE.with_name("call-notes-4.bin").read_bytes()
    assert msgspec.msgpack.decode(notes, type=list[UsesNote | TrainNote | WriteNote]) == ADDED_IN_0_5


def test_nonces_keys_and_ranks_open_whole():
    records = msgspec.msgpack.decode(FIXTURE.with_name("job-records-1.bin").read_bytes())
    assert [
        each for kind in map(type, RECORDS_OF_0_5) for each in schema.load(records, kind)
    ] == RECORDS_OF_0_5


def stored(kind):
    return schema.load(msgspec.msgpack.decode(FIXTURE.read_bytes()), kind)


def test_a_stored_run_keeps_its_processor_generation_size_and_times():
    [run] = stored(schema.RunRecord)
    assert run == RUN
    assert (run.current, run.size) == (1, 3)


def test_stored_call_notes_open_whole():
    calls = stored(schema.CallRecord)
    assert [(call.job, call.index) for call in calls] == [("j1", 0), ("j1", 1)]
    assert [msgspec.msgpack.decode(call.note, type=TrainNote | WriteNote) for call in calls] == [TRAIN, WRITE]


def test_stored_call_notes_keep_their_inputs_and_files():
    notes = FIXTURE.with_name("call-notes-1.bin").read_bytes()
    assert msgspec.msgpack.decode(notes, type=list[LoadNote | TrainNote | WriteNote]) == FULL_NOTES


def test_the_notes_of_keys_queries_and_first_steps_open_whole():
    notes = FIXTURE.with_name("call-notes-2.bin").read_bytes()
    kinds = OnceNote | LoadNote | QueriesNote | TrainNote | FirstStepsNote | WriteNote
    assert msgspec.msgpack.decode(notes, type=list[kinds]) == LATER_NOTES


def test_the_notes_of_places_fresh_names_and_retries_open_whole():
    notes = FIXTURE.with_name("call-notes-3.bin").read_bytes()
    assert msgspec.msgpack.decode(notes, type=list[LoadNote | TrainNote | WriteNote]) == NEWEST_NOTES

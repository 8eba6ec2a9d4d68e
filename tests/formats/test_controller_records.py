"""The fields and call notes that 0.3.0 added to the controller's records. Never write the files again."""

from pathlib import Path

import msgspec
from msgspec.structs import replace

from drumline.control import schema
from drumline.data.reruns.clock_readings import Interval, Reading
from drumline.data.reruns.write_history import FolderVersion, WriteNote
from drumline.protocol.types import Artifact
from drumline.training.reruns.loads import LoadNote
from drumline.training.reruns.notes import OldPlanNote, TrainNote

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
    on_main_thread=True,
    kept=OldPlanNote(settings={1: b"filter"}),
)
WRITE = WriteNote(folder="s3://logs/clean", digest="plan", finished=True)
# They also hold the program's lines and loops, which no later release reads.
FULL_NOTES = [
    LoadNote("nightly"),
    replace(TRAIN, files={"settings.json": "digest"}),
    replace(
        WRITE,
        inputs={"/data/stage": FolderVersion(3, 1)},
        readings=TRAIN.readings,
        interval=TRAIN.interval,
        since_attempt=2,
    ),
]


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

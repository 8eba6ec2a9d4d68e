"""The fields that 0.3.0 added to the controller's records. Never write the files again."""

from pathlib import Path

import msgspec
from msgspec.structs import replace

from drumline.control.machine import schema
from drumline.protocol.types import Artifact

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


RECORDS_OF_0_5 = [
    schema.JobRecord("j1", "owner", "night.py", None, nonce="nonce"),
    schema.KeyRecord("digest", "work", has_finished=True),
    replace(RUN, ranked_at=150.0, may_reopen=True),
]


RETURNED_RUNS = [replace(RUN, ranked_at=150.0, returned_rank=150.0, opener="lease", parent="j0")]


def test_a_stored_run_keeps_its_opener_and_that_it_was_returned():
    records = FIXTURE.with_name("returned-runs-1.bin").read_bytes()
    assert msgspec.msgpack.decode(records, type=list[schema.RunRecord]) == RETURNED_RUNS


def test_a_stored_run_keeps_what_ended_its_last_generation():
    records = msgspec.msgpack.decode(FIXTURE.with_name("run-endings-1.bin").read_bytes())
    assert [run.ended_by for run in schema.load(records, schema.RunRecord)] == ["loss", "yield", "retry"]
    assert [run.ended_by for run in stored(schema.RunRecord)] == ["loss"]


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
    assert [msgspec.msgpack.decode(call.note)["digest"] for call in calls] == ["call", "plan"]

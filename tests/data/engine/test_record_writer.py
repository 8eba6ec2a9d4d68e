"""A running query's record, written as a log."""

import asyncio
import random

import pytest

from drumline.data.operators.work import Output, Part
from drumline.data.planner import record
from drumline.data.scheduler.stage import Needs, Stage


def output_of(task):
    return Output(tuple(Part(task, 8 * task, f"{task}.{at}", b"schema") for at in range(task % 3)))


def written(writer):
    while writer.take_section():
        pass
    return writer.blobs()


@pytest.fixture(autouse=True)
def small_blobs(monkeypatch):
    for name, value in [("PARTS_PER_SECTION", 5), ("SECTIONS_PER_BLOB", 2), ("BLOBS_PER_MERGE", 4)]:
        monkeypatch.setattr(record, name, value)
    monkeypatch.setattr(record, "HEAD_BLOB_BYTES", 100)


def test_every_record_is_whole_and_costs_about_what_is_new():
    query, stage = record.QueryRecord(pins=[b"file" * 100]), Stage("g", "rows", [Needs()] * 2000)
    writer, made, sent = record.RecordWriter(query, {"last": stage}), {}, set()
    for task in random.Random(0).sample(range(2000), 2000):
        stage.record(task, made.setdefault(task, output_of(task)))
        if len(made) % 7 == 0 or len(made) == 2000:
            sent.update(blobs := written(writer))
            found = record.decode(b"".join(blobs))
            assert (found.pins, found.outputs) == (query.pins, {"last": made})
    assert sum(map(len, sent)) < 4 * sum(map(len, blobs))
    assert all(again is blob for again, blob in zip(written(writer), blobs, strict=True))


def test_saved_outputs_are_written_once_whenever_their_stage_takes_them_over():
    saved = {task: output_of(task) for task in random.Random(1).sample(range(100), 60)}
    query, stages = record.QueryRecord(outputs={"last": dict(saved)}), {}
    writer = record.RecordWriter(query, stages)
    assert writer.take_section()

    query.choices["last.per task"], stages["last"] = [1], Stage("g", "rows", [Needs()] * 100)
    for task, output in [*query.outputs.pop("last").items(), *((at, output_of(at)) for at in range(100))]:
        stages["last"].record(task, output)
    data = b"".join(written(writer))
    found = record.decode(data)
    assert found.outputs == {"last": {task: output_of(task) for task in range(100)}}
    assert (found.choices, data.count(b"98.1")) == ({"last.per task": [1]}, 1)


def test_a_busy_loop_does_not_starve_the_record(monkeypatch):
    stage, now_s, turns = Stage("g", "rows", [Needs()] * 3000), [0.0], []
    for task in range(3000):
        stage.record(task, output_of(task))

    def clock():
        now_s[0] += 0.001
        return now_s[0]

    async def write():
        task = asyncio.create_task(record.RecordWriter(record.QueryRecord(), {"last": stage}).all_blobs())
        while not task.done():
            now_s[0] += 0.04
            turns.append(now_s[0])
            await asyncio.sleep(0)
        return task.result()

    monkeypatch.setattr(record, "monotonic", clock, raising=False)
    assert len(record.decode(b"".join(asyncio.run(write()))).outputs["last"]) == 3000
    assert 5 < len(turns) < 50

"""The records of a job's timeline, due time and notices. Never write the fixture again."""

from pathlib import Path

import msgspec

from drumline.control.machine import schema
from drumline.protocol.notices import Notice
from drumline.protocol.timeline import Activity, SessionTimeline, Timeline

FIXTURE = Path(__file__).with_name("timelines-and-watches-1.bin")
TIMELINE = Timeline(9, [Activity("query", "night.py:3", "count", "ab12", {"scan": 9}, [(0, 9)])])
NOTICE = Notice(
    id="0a", event="late", text="text", time=5, job="j1", name="n", key="k", series=None, due_at=8
)
RECORDS = [
    schema.TimelineRecord("j1", TIMELINE, SessionTimeline("one", TIMELINE), "features", True, "lost"),
    schema.WatchRecord("j1", 8, "https://a.invalid", ["late"], [("https://b.invalid", NOTICE)]),
]


def test_they_open():
    stored = msgspec.msgpack.decode(FIXTURE.read_bytes())
    assert [each for record in RECORDS for each in schema.load(stored, type(record))] == RECORDS

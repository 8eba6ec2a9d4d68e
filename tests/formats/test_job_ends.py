"""Jobs of whose end little is known. Never write the fixture again."""

from pathlib import Path

import msgspec

from drumline.control.machine import schema

FIXTURE = Path(__file__).with_name("job-ends-1.bin")
RECORDS = [
    schema.JobRecord("j1", "a", "night.py", None, "ended", started_at=1.0, ended_at=2.0),
    schema.JobRecord("j2", "b", "night.py", None, "failed", started_at=3.0, ended_at=9.0, last_heard_at=4.0),
]


def test_they_open():
    assert schema.load(msgspec.msgpack.decode(FIXTURE.read_bytes()), schema.JobRecord) == RECORDS

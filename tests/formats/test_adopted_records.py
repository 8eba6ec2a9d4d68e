"""What 0.7.0 stores of a job and a run that move between clusters. Never write the fixture again."""

from pathlib import Path

import msgspec

from drumline.control.machine import schema
from drumline.protocol.backup_messages import RunDescription
from drumline.protocol.types import Artifact

FIXTURE = Path(__file__).with_name("adopted-records-1.bin")
KEY, SAVED = "a" * 24, Artifact("r3", 0, 10, True, "root")
RECORDS = [
    schema.ClusterRecord("c", groups=2),
    schema.JobRecord(
        "j2", "owner", "night.py", None, "failed",
        follows="writer", may_lack_calls=True,
    ),
    schema.RunRecord(
        "r3", "-", 3, "nightly", 2, 1, {}, SAVED, parent="j2",
        restored=schema.Restored("folder", 11.0, key=KEY),
    ),
    schema.BackupRecord("place", "", 5, runs_when_left=3),
]  # fmt: skip
DESCRIPTION = RunDescription(
    "r3", "nightly", 2, 1, {}, 1, None, False, SAVED, 5.0, 11.0, ended_at=10.0, key=KEY
)


def test_they_open_whole():
    stored = msgspec.msgpack.decode(FIXTURE.read_bytes())
    assert [each for record in RECORDS for each in schema.load(stored["records"], type(record))] == RECORDS
    assert msgspec.json.decode(stored["description"], type=RunDescription) == DESCRIPTION

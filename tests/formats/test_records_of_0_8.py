"""Fields that 0.8.0 added to the controller's records. Never write the fixture again."""

from pathlib import Path

import msgspec

from drumline.control.machine import schema
from drumline.protocol.timeline import Timeline
from drumline.protocol.types import Artifact, NodeInfo, Program

FIXTURE = Path(__file__).with_name("records-0.8.0.bin")
PARAMS = {"rate": 0.5, "depth": 3, "kind": "wide", "is_warm": True, "cap": None}
PROGRAM = Program(Artifact("j1", 0, 0, True, "root"), "night.py", [], "/nights", series="trips")
NODE = NodeInfo("n0", 1, "a:1", "a:2", "host", 2, 100, is_stable=True)
RECORDS = [
    schema.RunRecord("r1", "j1", 0, "model", 2, 1, {}, None, params=PARAMS),
    schema.TimelineRecord("j1", Timeline(9), code_from_s=1.5, code_until_s=7.25),
    schema.JobRecord("j1", "a", "night.py", PROGRAM, "failed", is_abandoned=True, is_pinned=True),
    schema.NodeRecord("n0", NODE, 7, "/n0", {}, "dead", peers=[["n1", "n2"], ["n3"]]),
]


def test_they_open():
    stored = msgspec.msgpack.decode(FIXTURE.read_bytes())
    assert [each for record in RECORDS for each in schema.load(stored, type(record))] == RECORDS

"""Fields that 0.7.0 added to the controller's records and `node.json`. Never write the fixture again."""

from pathlib import Path

import msgspec

from drumline.control.machine import schema
from drumline.node.folder import Allegiance, read_allegiance
from drumline.protocol.control_messages import Witness

FIXTURE = Path(__file__).with_name("witnessed-records-1.bin")
RECORDS = [
    schema.ClusterRecord("c", deeds=3),
    schema.FaultRecord("f2", "a bug", "j1", "digest"),
    schema.RunRecord("r1", "j1", 0, None, 4, 2, {}, None, slots_asked=1, is_group=True, stands=True),
]
ALLEGIANCE = Allegiance(1, "c", 2, Witness("n0", 12, 1, 3), "term")


def test_they_open(tmp_path):
    stored = msgspec.msgpack.decode(FIXTURE.read_bytes())
    assert [each for record in RECORDS for each in schema.load(stored, type(record))] == RECORDS
    (path := tmp_path / "node.json").write_bytes(stored["node.json"])
    assert read_allegiance(path) == ALLEGIANCE

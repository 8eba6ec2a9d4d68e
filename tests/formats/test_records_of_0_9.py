"""What 0.9.0 added to the controller's records and to the backup. Never write the fixture again."""

from pathlib import Path

import msgspec

from drumline.backup.job_logs import LogFiles
from drumline.backup.layout import Backup
from drumline.backup.places import Folder
from drumline.backup.seal import recovery_key
from drumline.control.machine import schema
from drumline.protocol.backup_messages import RunOutcome, RunVersion
from drumline.protocol.job_log_messages import TakeKey
from drumline.protocol.status_messages import GangProgress
from drumline.protocol.types import NodeInfo

FIXTURE = Path(__file__).with_name("records-0.9.0.bin")
TOKEN, WORK, STOPPED, LOST, OPEN = b"made-up token", *(letter * 24 for letter in "abcd")
RECORDS = [
    schema.ClusterRecord("c", predecessors=["earlier"]),
    schema.NodeRecord(
        "n0", NodeInfo("n0", 1, "a:1", "a:2", "h", 2, 100), 7, "/n0", {}, "dead", has_left=True
    ),
    schema.JobRecord("j1", "a", "night.py", None, place=2, due_at=60.5, epoch=9),
    schema.KeyRecord(STOPPED, WORK, has_finished=True, exit_code=3),
    schema.KeyRecord(LOST, WORK, has_finished=False, is_elsewhere=True),
    schema.SeriesRecord("e" * 24, {LOST: (1, "monday"), OPEN: (2, "tuesday")}),
    schema.BackupRecord("place", "/backup", 0, yielded=1),
    schema.AdoptedRecord("r3", 1, RunVersion(0, 10, True)),
]
OUTCOME = RunOutcome({"cap": float("inf")}, GangProgress("r3", step=10, metrics={"loss": 0.5}), "why", True)


def test_the_records_open():
    stored = msgspec.msgpack.decode(FIXTURE.read_bytes())
    kinds = dict.fromkeys(map(type, RECORDS))
    assert [each for kind in kinds for each in schema.load(stored["records"], kind)] == RECORDS
    assert msgspec.msgpack.decode(stored["outcome"], type=RunOutcome) == OUTCOME


def test_the_backups_files_open(tmp_path):
    place = Folder(str(tmp_path))
    for path, data in msgspec.msgpack.decode(FIXTURE.read_bytes())["files"].items():
        place.write(path, data)
    listing = Backup(place, [TOKEN]).checked_listing()
    assert listing.exit_codes == {f"{STOPPED}-{WORK}": 3} and not listing.has_plain_keys
    logs = LogFiles(place, recovery_key(TOKEN))
    assert "earlier backup" in logs.carry_out(TakeKey(listing.id, "new", LOST, WORK)).problem
    assert logs.carry_out(TakeKey(listing.id, "new", OPEN, WORK)).records == {"a": b"1", "b": b"2"}

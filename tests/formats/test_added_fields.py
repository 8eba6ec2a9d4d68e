"""Fields and files that were added to records, nodes and backups. Never write the fixture again."""

from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from drumline.backup.layout import Backup
from drumline.backup.places import Folder
from drumline.control.machine import schema
from drumline.control.records.etcd.process import EtcdProcess
from drumline.control.records.etcd.rejoin import History
from drumline.control.records.etcd.term import Head
from drumline.node.folder import Allegiance, NodeFolder
from drumline.protocol.backup_messages import BackupListing, RunCopy, RunVersion
from drumline.protocol.control_messages import Witness
from drumline.protocol.types import Artifact, NodeInfo
from drumline.storage import artifact_files

FIXTURE = Path(__file__).with_name("added-fields-1.bin")
VERSION, ARTIFACT = RunVersion(0, 10, True), Artifact("r3", 0, 10, True, "root")
RECORDS = [
    schema.ClusterRecord("c", doubt=schema.Doubt("why", 9, 2, epoch=7)),
    schema.NodeRecord(
        "n0", NodeInfo("n0", 2, "a:1", "a:2", "first boot", 4, 100), 1, "/n0", {}, "dead",
        rebooted_as="second boot", follows_reboots=True,
    ),
    schema.RunRecord(
        "r3", "-", 3, "nightly", 2, 1, {}, ARTIFACT,
        ranked_at=12.5, returned_rank=12.5, restored=schema.Restored("folder", 11.0, was_running=True),
    ),
    schema.BackupRecord("place", "/backup", 5, unmarked=[2], needs_listing=True),
]  # fmt: skip
HEAD = Head(1, "c0", 3, 7, "digest", History("c", is_stale=True), revision=40)
ALLEGIANCE = Allegiance(1, "c", 3, Witness("n0", 40, epoch=7), term_id="id")
COPY = "r3.cluster1.generation0.step10.ended.0123abcd"
KEY = f"{'a' * 24}-{'b' * 24}"


@pytest.fixture
def stored(tmp_path):
    stored = msgspec.msgpack.decode(FIXTURE.read_bytes())
    for name, data in stored["files"].items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_bytes(data)
    return stored


def test_the_controllers_records_open(stored, tmp_path):
    assert [each for record in RECORDS for each in schema.load(stored["records"], type(record))] == RECORDS
    assert Head.of(stored["head"]) == HEAD
    assert EtcdProcess.read_restarts(SimpleNamespace(data_dir=tmp_path / "etcd")) == {"0123"}


def test_a_nodes_folder_opens(stored, tmp_path):
    assert NodeFolder(tmp_path / "node").allegiance == ALLEGIANCE
    [label] = tmp_path.glob("node/vault/*.label")
    assert artifact_files.identify(label.with_suffix(".bundle")) == ARTIFACT


def test_a_backups_marks_are_read(stored, tmp_path):
    copy = RunCopy(COPY, 3, VERSION, 1, was_completed=True, is_whole=False, ranked_at=12.5)
    expected = BackupListing(
        [(1, "c")], [copy], [(2, 1)], {KEY}, id="c", lacks_id_file=True, has_plain_keys=True
    )
    assert Backup(Folder(str(tmp_path / "backup"))).listing() == expected


def test_the_leases_in_a_clusters_record_open():
    stored = {"cluster/c": FIXTURE.with_name("ward-leases-1.bin").read_bytes()}
    record = schema.ClusterRecord("c", longest_lease_s=14, has_silent_lease=True)
    assert schema.load(stored, schema.ClusterRecord) == [record]

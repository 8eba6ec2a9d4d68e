"""The records' digests, and the records that came with them. Never write the file again."""

from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from drumline.control.machine import schema
from drumline.control.records.digests import Digests
from drumline.control.records.etcd.rejoin import History
from drumline.control.records.etcd.term import Head
from drumline.protocol.backup_messages import RunVersion
from drumline.training.member.state import sealing, variables

FIXTURE = Path(__file__).with_name("checked-records-1.bin")
RECORDS = [
    schema.ClusterRecord(
        "c",
        doubt=schema.Doubt("why", 9, 2),
        epoch=5,
        terms_skipped=1,
        revisions_skipped=4,
        term_ids={3: "id"},
    ),
    schema.ForgottenRecord("runs", [(1, 2), (4, 4)]),
    schema.BackupRecord("place", "/backup", 5, 2, True, True, True, {3: (1, RunVersion(0, 10, True))}),
]


def test_stored_records_open_and_match_the_digest_in_their_head():
    stored = msgspec.msgpack.decode(FIXTURE.read_bytes())
    assert [each for record in RECORDS for each in schema.load(stored["records"], type(record))] == RECORDS
    assert Head.of(stored["head"]) == Head(1, "c0", 3, 7, Digests(stored["records"]).total, History("c"))


def test_a_stored_variable_opens(monkeypatch):
    monkeypatch.setattr(sealing, "_CIPHER", AESSIV(bytes(64)))
    sealed = msgspec.msgpack.decode(FIXTURE.read_bytes())["variable"]
    assert variables.value_to_restore("PHASE", sealed, None, is_new_run=True) == "late"

"""Format 5 seals the texts of set-up. Release 0.6.0 wrote the fixtures."""

from pathlib import Path

import msgspec
import pytest

from drumline.errors import PicklingError
from drumline.training.member.carried.baseline import Baseline
from drumline.training.member.carried.reader import ChangeReader
from drumline.training.member.carried.texts import Texts
from drumline.training.member.set_up import sealed_record
from drumline.training.member.set_up.first_values import value_of
from drumline.training.member.set_up.record import Record, compare, record_of
from drumline.training.old import set_up_record

FIXTURE = Path(__file__).with_name("sealed-5.bin")
KEYS = FIXTURE.with_name("sealed-keys-5.bin")
TOKEN, TEXT = "a made-up token", "open sesame"


@pytest.mark.parametrize(("token", "made"), [(TOKEN, "another text"), ("", TEXT)])
def test_a_text_opens_with_its_token_or_if_it_is_made_again(monkeypatch, token, made):
    monkeypatch.setenv("DRUMLINE_OLD_TOKEN", token)
    record, (_, *carried) = msgspec.msgpack.decode(FIXTURE.read_bytes())
    assert value_of(set_up_record.unseal(*record, record_of({"fit.login": made})).nodes[1]) == TEXT
    (texts := Texts()).note("fit.login", [made])
    assert texts.open_old(*carried) == TEXT


@pytest.mark.parametrize("token", [TOKEN, ""])
def test_keys_open_and_a_connection_is_known_to_be_missing(monkeypatch, token):
    monkeypatch.setenv("DRUMLINE_OLD_TOKEN", token)
    record, streams, unsteady = msgspec.msgpack.decode(KEYS.read_bytes())
    roots = {"fit.logins": (held := {TEXT: 1, "ledger_db": None})}
    assert TEXT in set_up_record.unseal(*record, record_of({} if token else roots)).nodes[1].edges
    (baseline := Baseline()).add(roots)
    ChangeReader(baseline, streams, {}, lambda _: None, {}).apply({})
    assert held[TEXT] == 2 and unsteady == sealed_record.digest(TEXT) and b"sesame" not in KEYS.read_bytes()
    with pytest.raises(PicklingError, match="ledger_db has a connection"):
        bool(held["ledger_db"])


@pytest.mark.parametrize("added", [0, 1])
def test_a_strided_tensor_is_compared_with_its_copy(added):
    x = pytest.importorskip("torch").arange(6.0).reshape(2, 3) + added
    now = record_of(roots := {"turned": x.T, "column": x[:, 1], "expanded": x[:1].expand(4, 3)})
    first = set_up_record.unseal(FIXTURE.with_name("strided-5.bin").read_bytes(), None, now)
    assert [pair.name for pair in compare(first, now)[0]] == [*roots] * added


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its stored digest has its address in it")
def test_a_strided_tensor_without_a_copy_is_no_edit():
    now = record_of({"turned": pytest.importorskip("torch").arange(6.0).reshape(2, 3).T})
    stored = Record.decode(FIXTURE.with_name("strided-5.bin").read_bytes())
    bare = Record([node._replace(kept=None) if node.kind == "array" else node for node in stored.nodes])
    first = set_up_record.unseal(bare.encode(), None, now)
    assert "turned" not in [pair.name for pair in compare(first, now)[0]]

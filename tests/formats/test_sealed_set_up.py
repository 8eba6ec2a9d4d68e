"""Format 5 seals the texts of set-up. Running this writes the fixture."""

from pathlib import Path

import msgspec
import pytest

from drumline.training.member.carried.texts import Texts
from drumline.training.member.set_up import sealed_record
from drumline.training.member.set_up.first_values import value_of
from drumline.training.member.set_up.record import record_of
from drumline.training.member.state import sealing

FIXTURE = Path(__file__).with_name("sealed-5.bin")
TOKEN, TEXT = "a made-up token", "open sesame"


@pytest.mark.parametrize(("token", "made"), [(TOKEN, "another text"), ("", TEXT)])
def test_a_text_opens_with_its_token_or_if_it_is_made_again(monkeypatch, token, made):
    monkeypatch.setenv("DRUMLINE_OLD_TOKEN", token)
    record, (_, *carried) = msgspec.msgpack.decode(FIXTURE.read_bytes())
    assert value_of(sealed_record.unseal(*record, record_of({"fit.login": made})).nodes[1]) == TEXT
    (texts := Texts()).note([made])
    assert texts.unseal(*carried) == TEXT


if __name__ == "__main__":
    sealing._CIPHER = sealing._cipher_of(TOKEN.encode())
    (texts := Texts()).note([TEXT])
    stored = sealed_record.seal(record_of({"fit.login": TEXT})), texts.seal(TEXT)
    FIXTURE.write_bytes(msgspec.msgpack.encode(stored))

"""Format 6 seals all untracked texts, and has no digest of one. Running this writes the fixture."""

from pathlib import Path

import msgspec
import pytest

import drumline as dl
from drumline.training.checkpoints.format import RankState
from drumline.training.checkpoints.packing import unpack
from drumline.training.member.carried.baseline import Baseline
from drumline.training.member.carried.reader import ChangeReader
from drumline.training.member.set_up import sealed_record
from drumline.training.member.set_up.first_values import value_of
from drumline.training.member.set_up.record import Record
from drumline.training.member.state import sealing
from drumline.training.member.state.tracking import Tracker

FIXTURE = Path(__file__).with_name("sealed-6.bin")
TOKEN = "a made-up token"


def test_the_texts_open_with_their_token_and_the_model_without(monkeypatch):
    state, blobs = msgspec.msgpack.decode(FIXTURE.read_bytes(), type=tuple[RankState, dict[str, bytes]])
    streams = {name: unpack(each.changes, blobs) for name, each in state.carried.values.items()}
    (baseline := Baseline()).add({"fit.seen": (seen := [])})
    assert unpack(state.tracked["model"], blobs) == {"steps": 1} and b"sesame" not in FIXTURE.read_bytes()
    with pytest.raises(dl.ResumeError, match="init_from"):
        ChangeReader(baseline, streams, {}, lambda _: None, {})

    monkeypatch.setenv("DRUMLINE_OLD_TOKEN", TOKEN)
    ChangeReader(baseline, streams, {}, lambda _: None, {}).apply({})
    assert seen == ["open sesame 0"] and Tracker(state, blobs).marks_in(state)
    private = sealing.unseal_object(unpack(state.made, blobs)["private"], sealed_record.LABEL)
    assert "open sesame" in map(value_of, Record.decode(private["record"]).nodes)


if __name__ == "__main__":
    from drumline.training.names import read_named

    def fit(gang):
        sealing._CIPHER = sealing._cipher_of(TOKEN.encode())
        login, seen = "open sesame", []
        gang.track(model=(model := {"steps": 0}))
        for epoch in gang.epochs(2, max_steps=1):
            for _ in epoch.batches(10):
                seen.append(f"{login} {gang.step}")
                model["steps"] += 1

    async def read(reader):
        state = reader.manifest.ranks[0].left_epoch.state
        return state, {digest: await reader.blob(digest) for digest in state.digests()}

    with dl.connect(nodes=1, slots=1):
        dl.train(fit, dl.range(100), workers=1, name="fixture")
        FIXTURE.write_bytes(msgspec.msgpack.encode(read_named("fixture", read)[0]))

"""Format 5 has a record of what set-up made, and says how the loop ended. Running this writes the fixture."""

import types
from pathlib import Path

import msgspec
import numpy as np

import drumline as dl
from drumline.training.checkpoints.format import RankState
from drumline.training.checkpoints.packing import unpack
from drumline.training.member.set_up.first_values import FirstValues
from drumline.training.member.set_up.record import Record, compare, record_of

FIXTURE = Path(__file__).with_name("set-up-5.bin")


def made_at(step):
    extra = {} if step else {"scaler": types.SimpleNamespace(mean=np.full(2, 0.5))}
    return {"first": step, "span": (step, 2.5), "codes": [*range(300 + step)], **extra}


def stored():
    return msgspec.msgpack.decode(FIXTURE.read_bytes(), type=tuple[RankState, dict[str, bytes]])


def test_the_stored_first_values_come_back():
    state, blobs = stored()
    first = Record.decode(unpack(state.made, blobs)["record"])
    now = record_of({"fit.made": (made := made_at(7))})
    pairs, partners = compare(first, now)
    FirstValues(first, now, partners).put_back(pair for pair in pairs if pair.path[0] == "fit.made")
    assert repr(made) == repr(made_at(0))


def test_an_equal_set_up_has_the_stored_digests():
    state, blobs = stored()
    pairs, _ = compare(
        Record.decode(unpack(state.made, blobs)["record"]), record_of({"fit.made": made_at(0)})
    )
    assert not [pair.name for pair in pairs if pair.path[0] == "fit.made"]


def test_the_end_of_the_loop_opens():
    state, blobs = stored()
    assert (state.ended_by, state.left_epoch.position.step, state.left_epoch.position.batch) == (
        "limit",
        3,
        3,
    )
    assert unpack(state.made, blobs)["limits"] == (2, 3) and set(state.digests()) == blobs.keys()


if __name__ == "__main__":
    from drumline.training.names import read_named

    def fit(gang):
        made = made_at(0)
        for epoch in gang.epochs(2, max_steps=3):
            for _ in epoch.batches(10):
                gang.report(first=made["first"])

    async def read(reader):
        state = reader.manifest.ranks[0]
        return state, {digest: await reader.blob(digest) for digest in state.digests()}

    with dl.connect(nodes=1, slots=1):
        dl.train(fit, dl.range(100), workers=1, name="fixture")
        FIXTURE.write_bytes(msgspec.msgpack.encode(read_named("fixture", read)[0]))

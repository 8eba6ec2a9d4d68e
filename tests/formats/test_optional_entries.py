"""The optional entries of format 6 still restore. Running this writes the fixture."""

import os
import tempfile
from pathlib import Path

import msgspec
import numpy as np
import pytest

import drumline as dl
from drumline.training.checkpoints.format import RankState
from drumline.training.checkpoints.packing import unpack
from drumline.training.member.carried import arrays
from drumline.training.member.loop.gradient_weights import GradientWeights
from drumline.training.member.set_up import sealed_record
from drumline.training.member.set_up.record import ALL_KEPT_BYTES, Record, record_of
from drumline.training.member.state import sealing
from drumline.training.member.state.tracking import Tracker
from tests.formats.test_sealed_state import TOKEN

FIXTURE = Path(__file__).with_name("optional-6.bin")
CODES = 2**15


@pytest.fixture
def saved(monkeypatch):
    monkeypatch.setenv("DRUMLINE_OLD_TOKEN", TOKEN)
    return msgspec.msgpack.decode(FIXTURE.read_bytes(), type=tuple[RankState, dict[str, bytes]])


def test_a_mapped_file_still_matches_its_digest(saved):
    entries = Tracker(*saved)._process_state_in(saved[0])
    assert entries["mapped files"] == ["cells.npy"]
    assert entries["mapped contents"] == [("cells.npy", arrays.digest_of(np.full(4, 3.0)))]


def test_the_rows_since_the_last_averaging_come_back(saved):
    stored = Tracker(*saved)._process_state_in(saved[0])["gradient weights"]
    (weights := GradientWeights()).restore(stored)
    assert weights.take(0, in_batch=True) == 10


def test_a_large_dict_still_has_its_digest(saved):
    made = unpack(saved[0].made, saved[1])
    first = Record.decode(sealing.unseal_object(made["private"], sealed_record.LABEL)["record"])
    now = record_of({"codes": dict.fromkeys(range(CODES))}, room=ALL_KEPT_BYTES)
    assert now.nodes[1].summary in [node.summary for node in first.nodes] and made["processor"]


if __name__ == "__main__":
    import torch

    from drumline.torch import average_gradients
    from drumline.training.names import read_named

    def fit(gang):
        sealing._CIPHER = sealing._cipher_of(TOKEN.encode())
        cells, codes = np.load("cells.npy", mmap_mode="r+"), dict.fromkeys(range(CODES))
        model = torch.nn.Linear(1, 1)
        for epoch in gang.epochs(1, max_steps=3):
            for batch in epoch.batches(10):
                cells.fill(gang.step + (0 in codes))
                model(torch.ones(len(batch["id"]), 1)).mean().backward()
                if gang.step == 1:
                    average_gradients(gang, model)
                    model.zero_grad()

    async def read(reader):
        state = reader.manifest.ranks[0].left_epoch.state
        return state, await reader.read([state.generators, state.made, state.set_up, state.anchors])

    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        np.save("cells.npy", np.zeros(4))
        with dl.connect(nodes=1, slots=2):
            dl.train(fit, dl.range(100), workers=2, name="fixture")
            FIXTURE.write_bytes(msgspec.msgpack.encode(read_named("fixture", read)[0]))

"""Later optional entries of format 6 still open. Running this writes the fixture."""

import os
import tempfile
from pathlib import Path

import msgspec
import numpy as np
import pytest

import drumline as dl
from drumline.training.checkpoints.format import RankState
from drumline.training.checkpoints.packing import unpack
from drumline.training.member.loop.gradient_weights import GradientWeights
from drumline.training.member.state import sealing, warm_start
from drumline.training.member.state.tracking import Tracker
from tests.formats.test_sealed_state import TOKEN

FIXTURE = Path(__file__).with_name("later-entries-6.bin")


def constants():
    return {"window": 7, "means": np.arange(3.0)}


@pytest.fixture
def saved(monkeypatch):
    monkeypatch.setenv("DRUMLINE_OLD_TOKEN", TOKEN)
    return msgspec.msgpack.decode(FIXTURE.read_bytes(), type=tuple[RankState, dict[str, bytes], bytes])


def test_the_gradients_weights_come_back_from_six_fields(saved):
    stored = Tracker(*saved[:2])._process_state_in(saved[0])["gradient weights"]
    (weights := GradientWeights()).restore(stored)
    assert (len(stored), weights._pending_rows, weights._rows_before) == (6, 20, 10)
    assert (weights.has_several, weights.windows) == (True, 1)


def test_the_records_of_set_up_still_match(saved):
    made, set_up = (unpack(each, saved[1]) for each in (saved[0].made, saved[0].set_up))
    assert made["autocast"] == "torch.bfloat16"
    assert set_up["given"] == {"constants": warm_start.given_to(constants())}
    assert set_up["figures"] == {"constants": warm_start.digests_of_figures(constants())}


if __name__ == "__main__":
    import torch

    from drumline.torch import average_gradients
    from drumline.training.names import read_named

    def fit(gang):
        sealing._CIPHER = sealing._cipher_of(TOKEN.encode())
        gang.track(constants=constants())
        model = torch.nn.Linear(1, 1)
        with torch.autocast("cpu", cache_enabled=False):
            for epoch in gang.epochs(1, max_steps=4):
                for batch in epoch.batches(10):
                    model(torch.ones(len(batch["id"]), 1)).mean().backward()
                    if gang.step == 1:
                        average_gradients(gang, model)
                        model.zero_grad()

    async def read(reader):
        state = reader.manifest.ranks[0].left_epoch.state
        return state, await reader.read([state.generators, state.made, state.set_up, state.anchors])

    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        with dl.connect(nodes=1, slots=2):
            dl.train(fit, dl.range(100), workers=2, name="fixture")
            FIXTURE.write_bytes(msgspec.msgpack.encode((*read_named("fixture", read)[0], b"")))

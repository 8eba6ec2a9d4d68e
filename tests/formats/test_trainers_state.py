"""What format 6 holds for the trainers still loads. Never write the fixture again."""

from pathlib import Path

import msgspec
import pytest

from drumline.boosting.rounds import Saved
from drumline.training.checkpoints.format import Packed
from drumline.training.checkpoints.packing import unpack
from drumline.training.member.determinism import compiled_shapes
from drumline.training.member.loop.gradient_weights import GradientWeights, Weight

accumulation = pytest.importorskip("drumline.torch.accumulation")


@pytest.fixture
def stored():
    data = Path(__file__).with_name("trainers-state-6.bin").read_bytes()
    return unpack(*msgspec.msgpack.decode(data, type=tuple[Packed, dict[str, bytes]]))


@pytest.mark.parametrize("name", ["parameter", "parameter with a tuple"])
def test_a_parameter_gets_its_stored_debt(stored, name):
    (parameter := stored[name]).grad = stored["gradient"]
    accumulation.settle(parameter, parameter.grad, Weight(1, 1, True))
    assert parameter.grad.tolist() == [2.5]


def test_counts_shapes_and_a_boosters_fields_come_back(stored, monkeypatch):
    monkeypatch.setattr(compiled_shapes, "chosen", {})
    (weights := GradientWeights()).restore(stored["gradient weights"])
    compiled_shapes.restore(stored["compiled shapes"])
    assert (weights.windows, compiled_shapes.chosen) == (3, {"Model": ["[True, [8, 2]]"]})
    assert Saved.read(stored["booster"], "xgboost").compares_rows

"""What format 6 holds for the trainers still loads. Never write the fixture again."""

from pathlib import Path

import msgspec
import pytest

from drumline.boosting.rounds import Saved
from drumline.training.checkpoints.format import Packed
from drumline.training.checkpoints.packing import unpack
from drumline.training.member.determinism import compiled_shapes
from drumline.training.member.loop.gradient_weights import GradientWeights

pytest.importorskip("torch")


@pytest.fixture
def stored():
    data = Path(__file__).with_name("trainers-state-6.bin").read_bytes()
    return unpack(*msgspec.msgpack.decode(data, type=tuple[Packed, dict[str, bytes]]))


def test_a_parameter_with_a_debt_still_loads(stored):
    assert type(stored["parameter"]._gradient_lacks).__name__ == "Debt"


def test_the_counts_of_format_7_come_back():
    (weights := GradientWeights()).restore(state := (7, 0, 4, 3, 2))
    assert (weights.has_several, weights.windows, weights.empty_in, weights.state()) == (True, 3, 2, state)


def test_counts_shapes_and_a_boosters_fields_come_back(stored, monkeypatch):
    monkeypatch.setattr(compiled_shapes, "chosen", {})
    (weights := GradientWeights()).restore(stored["gradient weights"])
    compiled_shapes.restore(stored["compiled shapes"])
    assert (weights.windows, compiled_shapes.chosen) == (3, {"Model": ["[True, [8, 2]]"]})
    assert Saved.read(stored["booster"], "xgboost").library == "xgboost"

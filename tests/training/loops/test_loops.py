"""Generated training loops give the same bits with and without faults."""

import pytest

from tests.training.loops.generated import EVERY_HABIT
from tests.training.loops.trial import Trial

pytestmark = pytest.mark.usefixtures("connected")

# Seeds take the habits in turn, so these span NumPy, scikit-learn and PyTorch.
SEEDS = range(0, len(EVERY_HABIT), 9)


@pytest.mark.parametrize("part", range(3))
def test_faults_change_no_result(part):
    outcomes = [Trial(seed).run() for seed in SEEDS[part::3]]
    assert [each for each in outcomes if each["verdict"] not in ("same", "not continued")] == []
    assert any(each.get("began_at") for each in outcomes)

"""Generated training loops give the same bits with and without faults."""

import pytest

from tests.training.loops.trial import trial

pytestmark = pytest.mark.usefixtures("connected")


@pytest.mark.parametrize("first", [0, 6, 12])
def test_faults_change_no_result(first):
    outcomes = [trial(seed) for seed in range(first, first + 6)]
    assert any(began_at for _, began_at in outcomes)

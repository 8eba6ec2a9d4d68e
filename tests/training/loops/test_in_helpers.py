"""Generated loops around a helper that reads the batches give the same bits with and without faults."""

import pytest

from tests.training.loops.subjects import check_faults_change_no_result

pytestmark = pytest.mark.usefixtures("connected")


def test_faults_change_no_result():
    check_faults_change_no_result("helpers")

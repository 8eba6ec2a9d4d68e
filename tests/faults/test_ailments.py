"""Hung disks, failed starts, cancelled drains and damaged node files, in a seeded random order."""

import pytest

from tests.faults.random_runs import run_seed
from tests.faults.schedule import draw_with_ailments
from tests.support.network import namespaces_work


def test_ailments_break_no_promise_and_leave_every_model_its_copies(short_job, tmp_path):
    if not namespaces_work():
        pytest.skip("needs iproute2, nftables and the right to make network namespaces")
    outcome = run_seed(0, short_job, tmp_path, draw_with_ailments)
    assert outcome.problems == {}
    assert outcome.faults

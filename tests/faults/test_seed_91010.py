"""In this run, four ranks come to share a node of two slots."""

import pytest

from tests.faults.random_runs import run_seed
from tests.faults.trial import RESIZING, prepare
from tests.support.network import namespaces_work


@pytest.mark.timeout(1500)  # Twice 20 epochs take over 6 minutes on a loaded host.
def test_a_crowded_gang_breaks_no_promise(small_logs, tmp_path):
    if not namespaces_work():
        pytest.skip("needs iproute2, nftables and the right to make network namespaces")
    outcome = run_seed(91010, prepare(small_logs, tmp_path, **RESIZING), tmp_path)
    assert outcome.problems == {}

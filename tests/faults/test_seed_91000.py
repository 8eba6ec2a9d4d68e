"""In this run, executors on the slots that members had lent took a node past its bound."""

import pytest

from tests.faults.random_runs import run_seed
from tests.faults.trial import TABLES, prepare
from tests.support.network import namespaces_work


@pytest.mark.timeout(1500)  # Twice 20 epochs take over 6 minutes on a loaded host.
def test_lent_slots_keep_to_the_bound(small_logs, tmp_path):
    if not namespaces_work():
        pytest.skip("needs iproute2, nftables and the right to make network namespaces")
    outcome = run_seed(91000, prepare(small_logs, tmp_path, **TABLES), tmp_path)
    assert outcome.problems == {}

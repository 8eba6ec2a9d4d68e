from functools import partial

import pytest

from tests.faults.trial import prepare


@pytest.fixture(scope="session")
def gated_job(small_logs, made_once):
    """`short_job` with gates."""
    return made_once("gated-job", partial(prepare, small_logs, epochs=3, workload="scenarios.gated_workload"))

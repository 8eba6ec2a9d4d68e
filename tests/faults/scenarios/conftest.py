import pytest

from tests.faults.trial import prepare


@pytest.fixture(scope="session")
def gated_job(small_logs, tmp_path_factory):
    """`short_job` with gates."""
    return prepare(small_logs, tmp_path_factory.mktemp("job"), epochs=3, workload="scenarios.gated_workload")

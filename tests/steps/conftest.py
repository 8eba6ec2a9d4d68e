import pytest

from tests.steps.night import Night


@pytest.fixture
def night(shared_cluster, tmp_path):
    return Night(shared_cluster, tmp_path / "night")


@pytest.fixture(params=["submit", "run_plainly"])
def run(request, night):
    """Runs the night's program with `drumline submit`, or with `python`."""
    return getattr(night, request.param)

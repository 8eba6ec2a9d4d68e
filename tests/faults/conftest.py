import contextlib

import pytest

from tests.faults.hosts import Hosts, namespaces_work
from tests.faults.trial import SMALL, generate_logs, prepare


@pytest.fixture(scope="session")
def small_logs(tmp_path_factory):
    return generate_logs(tmp_path_factory.mktemp("logs"))


@pytest.fixture(scope="session")
def job(small_logs, tmp_path_factory):
    """The small nightly job: a gang of 4, and 20 epochs of 262 steps."""
    return prepare(small_logs, tmp_path_factory.mktemp("job"))


@pytest.fixture(scope="session")
def short_job(small_logs, tmp_path_factory):
    """The same for 3 epochs."""
    return prepare(small_logs, tmp_path_factory.mktemp("job"), epochs=3)


@pytest.fixture
def make_hosts(tmp_path_factory):
    """Like `make_cluster`, with each machine in a network namespace."""
    if not namespaces_work():
        pytest.skip("needs iproute2, nftables and the right to make network namespaces")
    with contextlib.ExitStack() as stack:

        def make(**options):
            hosts = Hosts(tmp_path_factory.mktemp("test"), **SMALL | options)
            return stack.enter_context(contextlib.closing(hosts)).up()

        yield make

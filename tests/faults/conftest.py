import contextlib
from functools import partial

import pytest

from tests.faults.hosts import Hosts
from tests.faults.trial import SMALL, generate_logs, prepare
from tests.support.network import namespaces_work
from tests.support.source import copy_package


@pytest.fixture(scope="session")
def small_logs(made_once):
    return made_once("logs", generate_logs)


@pytest.fixture(scope="session")
def job(small_logs, made_once):
    """The small nightly job: a gang of 4, and 20 epochs of 262 steps."""
    return made_once("job", partial(prepare, small_logs))


@pytest.fixture(scope="session")
def short_job(small_logs, made_once):
    """The same for 3 epochs."""
    return made_once("short-job", partial(prepare, small_logs, epochs=3))


@pytest.fixture
def make_hosts(tmp_path_factory):
    """Like `make_cluster`, with each machine in a network namespace."""
    if not namespaces_work():
        pytest.skip("needs iproute2, nftables and the right to make network namespaces")
    with contextlib.ExitStack() as stack:

        def make(up=True, **options):
            hosts = Hosts(tmp_path_factory.mktemp("test"), **SMALL | options)
            stack.enter_context(contextlib.closing(hosts))
            return hosts.up() if up else hosts

        yield make


@pytest.fixture
def planted(make_cluster, tmp_path):
    """`planted((file, old, new), ...)` starts a cluster on the source with those replacements."""

    def plant(*edits, **size):
        source = copy_package(tmp_path / "drumline")
        for file, old, new in edits:
            text = (source / file).read_text()
            assert text.count(old) == 1, f"{file} has changed: plant the same defect in its new code"
            (source / file).write_text(text.replace(old, new))
        cluster = make_cluster(up=False)
        cluster.env["PYTHONPATH"] = str(tmp_path)
        return cluster.up(**SMALL | size)

    return plant

"""Real clusters for tests. `tests.support.cluster.Cluster` has the helpers."""

import argparse
import contextlib
import fcntl
import gc
import os
import pickle
import resource
from pathlib import Path

import pytest

from drumline.system.garbage import making_lasting_objects
from tests.support import apart, fake_s3, network
from tests.support.close_calls import CloseCalls
from tests.support.cluster import Cluster
from tests.support.early_failures import EarlyFailures
from tests.support.no_skips import NoSkips
from tests.support.order import SlowestFirst
from tests.support.processes import OWNER, heed_ctrl_c
from tests.support.quick import QuickRun

SMALL = {"nodes": 3, "slots": 2, "memory": "128MB"}


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help="skip every test that starts a process")
    parser.addoption("--every-point", metavar="I/N", help="stop the pipeline at each Nth point from the Ith")
    parser.addoption("--no-skips", action="store_true", help="fail every test that lacks a tool or a right")
    parser.addoption("--save-durations", action="store_true", help="record which test files are slowest")
    parser.addoption("--jobs", type=int, help="run each file in a process of its own, so many at a time")
    parser.addoption("--part", help=argparse.SUPPRESS)  # Given to each of those processes.


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    with making_lasting_objects():
        return (yield)


def pytest_unconfigure():
    gc.freeze()  # Or each of 500 processes would search its libraries for garbage several times as it ends.


def pytest_itemcollected(item):
    """Each test has its marks by now. On its function, every call to a cluster would compare their values."""
    vars(item.function).pop("pytestmark", None)


def pytest_configure(config):
    # OpenBLAS's idle threads would spin for a second or two of CPU in each process that imports NumPy.
    os.environ.setdefault("OPENBLAS_THREAD_TIMEOUT", "4")
    # As every process of a cluster does. Some tests run whole gangs as threads, with over 1,024 sockets.
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    os.environ[OWNER] = str(os.getpid())
    part, jobs = config.getoption("part"), config.getoption("jobs")
    config.pluginmanager.register(order := SlowestFirst(config.getoption("save_durations") and not part))
    if part:
        config.pluginmanager.register(apart.Part(config, part))
    elif jobs:
        config.pluginmanager.register(apart.Leader(jobs, order.divide), "leader")
    # Linux shares the CPU between sessions. In one, all workers of a busy host have under two cores together.
    if hasattr(config, "workerinput"):
        os.setsid()
    heed_ctrl_c()
    if config.getoption("quick"):
        config.pluginmanager.register(QuickRun())
    if config.getoption("no_skips"):
        config.pluginmanager.register(NoSkips())
    config.pluginmanager.register(CloseCalls())
    if config.get_verbosity() >= 0:
        config.pluginmanager.register(EarlyFailures(config))


@pytest.fixture(scope="session", autouse=True)
def _no_outside_cluster(tmp_path_factory):
    """No test may reach the developer's own cluster, AWS account or cloud metadata service."""
    with pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.startswith(("DRUMLINE_", "AWS_"))]:
            patch.delenv(name)
        patch.setenv("DRUMLINE_DIR", str(tmp_path_factory.mktemp("no-cluster")))
        patch.setenv("HOME", str(tmp_path_factory.mktemp("home")))  # Private clusters keep their runs there.
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        for name in ("AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE", "BOTO_CONFIG"):
            patch.setenv(name, os.devnull)
        yield


@pytest.fixture(scope="session")
def made_once(pytestconfig, tmp_path_factory):
    """`made_once(name, make)` is `make(folder)`. With `--jobs`, one process calls it for all the others."""
    part = pytestconfig.getoption("part")
    shared = Path(part).parent if part else tmp_path_factory.getbasetemp()

    def get(name, make):
        with open(shared / f"{name}.pickle", "a+b") as kept:
            fcntl.flock(kept, fcntl.LOCK_EX)
            if not kept.seek(0, os.SEEK_END):
                kept.write(pickle.dumps(make(tmp_path_factory.mktemp(name))))
            kept.seek(0)
            return pickle.load(kept)

    return get


@pytest.fixture(scope="module")
def only_loopback():
    """For every file that uses S3. Name it in `pytestmark`, so that the file's clusters start inside it."""
    with network.only_loopback():
        yield


@pytest.fixture
def s3_store(only_loopback):
    """An empty `tests.support.fake_s3.FakeS3`."""
    with fake_s3.serve() as s3:
        yield s3


@contextlib.contextmanager
def _cluster_maker(tmp_path_factory):
    with contextlib.ExitStack() as stack:

        def make(up=True, **options):
            cluster = stack.enter_context(contextlib.closing(Cluster(tmp_path_factory.mktemp("test"))))
            return cluster.up(**SMALL | options) if up else cluster

        yield make


@pytest.fixture
def make_cluster(tmp_path_factory):
    """`make_cluster(nodes=, slots=, memory=, controllers=)` starts a cluster for this test alone."""
    with _cluster_maker(tmp_path_factory) as make:
        yield make


@pytest.fixture
def cluster(make_cluster):
    """Three nodes of two slots, which the test may break."""
    return make_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """Three nodes of two slots for a whole file, whose tests must leave them healthy."""
    with _cluster_maker(tmp_path_factory) as make:
        yield make()


@pytest.fixture(scope="module")
def connected(shared_cluster):
    """Connects the test process itself to `shared_cluster`, so that tests can call `dl.*` directly."""
    import drumline as dl

    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("DRUMLINE_DIR", str(shared_cluster.dir))
        with dl.connect():
            yield shared_cluster


@pytest.fixture
def unraced(monkeypatch):
    """For tests that count a function's calls. On a busy host, a slow task would be run again."""
    for name in "OVERDUE_S", "OVERDUE_WITHOUT_PEERS_S":
        monkeypatch.setattr(f"drumline.data.scheduler.stragglers.{name}", 600)

"""A node ends a batch task before it runs out of memory, and the task runs again with more room."""

import contextlib
import re
from types import SimpleNamespace

import pytest

from drumline.node.config import NodeConfig
from drumline.node.memory_watch import MemoryWatch, Use, choose_victim, slots_for
from drumline.protocol.needs import Need
from drumline.protocol.types import Caller, Lease, NodeInfo
from drumline.system import cgroups
from tests.faults.hosts import Hosts

MARGIN = 100


def uses_of(*workers):
    return [
        Use(Lease(str(at), Caller("j1", 0), "pool", "n0", 1, kind), size)
        for at, (kind, size) in enumerate(workers)
    ]


@pytest.mark.parametrize(
    ("workers", "spare", "victim"),
    [
        ([("batch", 500), ("batch", 500)], 100, None),
        ([("batch", 500), ("batch", 500)], 99, 1),
        ([("batch", 900), ("batch", 50), ("gang", 5000)], 99, 0),
        ([("batch", 20), ("batch", 20), ("gang", 5000)], 50, None),
        ([("gang", 5000), ("actor", 500)], 0, None),
        ([("actor", 500), ("gang", 5000)], -1, 0),
        ([("gang", 5000)], -1, 0),
    ],
)
def test_who_goes_first(workers, spare, victim):
    uses = uses_of(*workers)
    assert choose_victim(uses, spare, MARGIN) == (None if victim is None else uses[victim])


def test_a_task_gets_its_share_of_the_slots_that_batch_work_can_have():
    large, small, *_ = uses = uses_of(("batch", 700), ("batch", 100), ("gang", 1), ("actor", 1))
    assert (slots_for(large, uses, 10), slots_for(small, uses, 10)) == (7, 2)
    assert slots_for(large, [large, *uses[2:]], 10) == 0


@pytest.mark.parametrize(
    ("membership", "folder", "limit", "used", "prefix"),
    [
        ("0::/job", "job", "memory.max", "memory.current", ""),
        ("4:memory:/job", "memory/job", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
    ],
)
def test_a_control_groups_cached_files_count_as_spare(
    tmp_path, monkeypatch, membership, folder, limit, used, prefix
):
    (group := tmp_path / folder).mkdir(parents=True)
    (group / limit).write_text("1000\n")
    (group / used).write_text("990\n")
    (group / "memory.stat").write_text(f"shmem 400\n{prefix}active_file 20\n{prefix}inactive_file 300\n")
    (tmp_path / "own").write_text(membership)
    monkeypatch.setattr(cgroups, "MOUNT", tmp_path)
    monkeypatch.setattr(cgroups, "MEMBERSHIPS", tmp_path / "own")
    assert cgroups.spare_memory_bytes() == 330


def test_a_control_groups_cached_file_names_count_as_spare(tmp_path, monkeypatch):
    (tmp_path / "memory.max").write_text("1000\n")
    (tmp_path / "memory.current").write_text("990\n")
    (tmp_path / "memory.stat").write_text("inactive_file 20\nslab_reclaimable 500\nslab_unreclaimable 7\n")
    (tmp_path / "own").write_text("0::/")
    monkeypatch.setattr(cgroups, "MOUNT", tmp_path)
    monkeypatch.setattr(cgroups, "MEMBERSHIPS", tmp_path / "own")
    assert cgroups.spare_memory_bytes() == 530


@pytest.fixture(scope="module")
def limited(tmp_path_factory):
    with contextlib.closing(Hosts(tmp_path_factory.mktemp("test"), nodes=2, slots=4, memory="32MB")) as hosts:
        hosts._size += ("--memory-limit=1000MB",)
        yield hosts.up()


PRELUDE = """
import time
import numpy as np, polars as pl
import drumline as dl

def take(megabytes):
    held = []
    for _ in range(megabytes // 10):
        held.append(np.ones(10 * 2**17))
        time.sleep(0.01)
    time.sleep(0.3)
    return megabytes

def as_tasks(sizes):
    return dl.get([dl.remote(take).remote(size) for size in sizes])

def as_query(sizes):
    work = lambda frame: pl.DataFrame({"size": [take(sizes[at]) for at in frame["id"]]})
    return dl.range(len(sizes), len(sizes)).map_batches(work).collect()["size"].to_list()
"""
GANG = """
import os, sys, time
import numpy as np
import drumline as dl

def fit(gang, enough=sys.argv[1]):
    model = np.ones(150 * 2**17)
    open(f"{enough}-{gang.rank}", "w").close()
    while not gang.broadcast(os.path.exists(enough)):
        time.sleep(0.01)

dl.train(fit, workers=2, slots_per_worker=3, max_restarts=0)
"""


@pytest.mark.parametrize("way", ["as_tasks", "as_query"])
def test_tasks_that_do_not_fit_side_by_side_take_turns(limited, way):
    limited.run(PRELUDE + f"assert {way}([500] * 8) == [500] * 8")


@pytest.mark.parametrize("way", ["as_tasks", "as_query"])
def test_a_task_that_fits_nowhere_fails_with_its_peak_and_the_limit(limited, way):
    said = limited.run(PRELUDE + f"{way}([1500])", check=False).stderr
    assert re.search(
        r"WorkerCrashedError: .* grown to [\d,]+ MiB .* 1,000 MiB.* No node has more room", said
    ), said


def test_a_gang_outlives_a_job_that_takes_ever_more(limited):
    gang = limited.start(GANG, enough := limited.work / "enough")
    limited.wait_for_status(
        lambda status: (
            len(list(limited.work.glob("enough-*"))) == 2
            and all(0 < node["spare_memory_bytes"] < 800 * 2**20 for node in status["nodes"])
        )
    )
    assert "ran out of memory" in limited.run(PRELUDE + "as_tasks([1500] * 2)", check=False).stderr
    enough.touch()
    gang.wait()


SPARE = """
import os, signal, time
import numpy as np
import drumline as dl
from drumline.system import linux

def fit(gang):
    if not (fork := os.fork()):
        linux.become_spare()
        held = []
        while len(held) < 150:
            held.append(np.ones(10 * 2**17))
            time.sleep(0.01)
        time.sleep(999)
    assert os.waitpid(fork, 0)[1] == signal.SIGKILL

dl.train(fit, workers=1, max_restarts=0)
"""


def test_a_members_forks_go_before_it_does(limited):
    limited.run(SPARE)


def test_a_task_has_the_memory_that_an_earlier_jobs_objects_took(tmp_path):
    with contextlib.closing(Hosts(tmp_path, nodes=1, slots=1, memory="500MB")) as hosts:
        hosts._size += ("--memory-limit=1200MB",)
        hosts.up().run(PRELUDE + "held = [dl.put(np.ones(20 * 2**17)) for _ in range(24)]")
        hosts.run(PRELUDE + "as_tasks([700])")


def test_a_task_that_ran_out_of_memory_needs_no_more_slots_on_a_larger_node():
    config = NodeConfig("n0", "", [], slots=2, store_capacity=2**24, memory_limit=2**30)
    watch = MemoryWatch(config, SimpleNamespace(touched_bytes=lambda: 0))
    uses = [Use(Lease(id, Caller("j1", 0), "p", "n0", 1, "batch"), 2**29) for id in ("l1", "l2")]
    need = Need(1, watch._overuse(uses[1], uses).memory)
    own = NodeInfo("n0", 1, "", "", "", 2, 0, worker_bytes=watch.worker_bytes)
    larger = NodeInfo("n1", 1, "", "", "", 1, 0, worker_bytes=2**32)
    assert (need.slots_on(own), need.slots_on(larger)) == (2, 1)

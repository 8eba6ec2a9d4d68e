"""`memory=` takes as many slots as have that much of their node's memory."""

import contextlib

import pytest

from drumline.errors import GangRefusedError
from drumline.protocol import control_messages as messages
from drumline.protocol.types import NodeInfo
from drumline.runtime.arguments import memory_bytes
from tests.control.harness import Bench, FakeNode
from tests.faults.hosts import Hosts

GB = 2**30


def bench_of(*sizes_gb):
    bench = Bench(nodes=0)
    for at, size in enumerate(sizes_gb):
        bench.nodes[f"n{at}"] = FakeNode(
            NodeInfo(f"n{at}", 0, "", "", f"host{at}", 4, 0, worker_bytes=size * GB)
        )
        bench.register(f"n{at}")
    return bench


def places(leases):
    return sorted((lease.node, lease.slots) for lease in leases)


def test_a_lease_has_the_slots_that_its_node_needs_and_takes_them_back_from_another_job():
    bench = bench_of(2, 6, 12)
    (first := bench.program()).want(12)
    (program := bench.program()).call(messages.WantLeases(program.caller, "p", "batch", 1, 99, memory=3 * GB))
    bench.wait(1)
    first.give_back_revoked()
    assert 4 <= sum(lease.slots for lease in program.pool().leases) <= 7
    bench.send(messages.CancelJob(first.caller.job)).result()
    bench.wait(1)
    assert places(program.pool().leases) == [("n1", 2)] * 2 + [("n2", 1)] * 4


def test_a_gang_waits_until_all_of_its_memory_is_free_and_uses_no_node_that_lacks_it():
    def open_run(index, workers):
        return program.call(
            messages.OpenRun(program.caller, index, None, workers, 1, {}, False, memory=3 * GB)
        )

    program = (bench := bench_of(2, 6, 6)).program()
    with pytest.raises(GangRefusedError, match=r"3,072 MiB of memory each can never fit.* room for 4,"):
        open_run(0, 5)
    first = open_run(1, 3)
    assert set(places(program.admit(first).result().leases)) == {("n1", 2), ("n2", 2)}
    second = program.admit(open_run(2, 2))
    bench.wait(1)
    assert [gang.state for gang in bench.status().gangs] == ["running", "queued"]
    program.call(messages.FailRun(program.caller, first.id, "it is over"))
    assert {lease.node for lease in second.result().leases} <= {"n1", "n2"}


@pytest.mark.parametrize("memory", [8, "lots", -1, True, ""])
def test_a_size_that_is_no_size_is_refused(memory):
    with pytest.raises(ValueError, match="write it like"):
        memory_bytes(memory)


PROGRAM = """
import drumline as dl
from drumline.runtime.context import current_worker

def slots(_=None):
    return current_worker().lease.slots

def rows(**options):
    return dl.range(60, blocks=6).map_batches(lambda frame: frame.with_columns(slots=slots()), **options)

def fit(gang):
    for epoch in gang.epochs(1):
        for batch in epoch.batches(60):
            return slots(), set(batch["slots"].tolist())

class Actor:
    slots = slots

assert dl.get([dl.remote(slots, memory=size).remote() for size in (None, "300MB")]) == [1, 2]
assert [set(each.collect()["slots"]) for each in (rows(), rows(memory="600MB"))] == [{1}, {3}]
assert dl.train(fit, rows(memory="600MB"), workers=1, memory="300MB").values == [(2, {3})]
assert dl.get(dl.remote(Actor, memory="100MB").remote().slots.remote()) == 1
for too_large in (
    lambda: dl.get(dl.remote(slots, memory="2GB").remote()),
    lambda: dl.get(dl.remote(Actor, memory="2GB").remote().slots.remote()),
    rows(memory="2GB").count,
    lambda: dl.train(slots, workers=1, memory="2GB"),
):
    try:
        too_large()
    except dl.Error as error:
        print(error)
assert rows().count() == 60
"""


def test_tasks_actors_functions_and_members_get_their_memory_or_fail_at_once(tmp_path):
    with contextlib.closing(Hosts(tmp_path, nodes=1, slots=4, memory="64MB")) as hosts:
        hosts._size += ("--memory-limit=1320MB",)
        errors = hosts.up().run(PROGRAM).stdout.splitlines()
    assert len(errors) == 4 and all("2,048 MiB" in each and "1,000 MiB" in each for each in errors)

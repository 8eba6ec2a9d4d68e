"""A value is lost only with its holder: not in a drain, on a broken link, or by the size of a message."""

import json
import os
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

import drumline as dl
from drumline.protocol.control_messages import NODE_RETURN_S
from drumline.rpc import retry
from drumline.rpc.frames import ConnectionLostError
from drumline.runtime.code.serialization import pack
from drumline.runtime.session.local_store import LocalStore
from drumline.runtime.tasks.messages import Definition, Stored, TaskSpec, Value
from drumline.runtime.tasks.references import MAX_REBUILDS, ReferenceTable, TaskRecord, Waiter
from tests.support.waiting import wait_for

HEAD = """
    import os, time, numpy as np, drumline as dl

    def pause():
        print("ready", flush=True)
        while not os.path.exists("go"):
            time.sleep(0.05)
"""


def holders(cluster):
    return [node["id"] for node in cluster.status()["nodes"] if node["store_bytes"]]


def test_a_drain_moves_every_value_also_to_calls_that_were_made_before(make_cluster):
    c = make_cluster(nodes=4, slots=1)
    program = """
    @dl.remote
    class Source:
        def table(self):
            return np.arange(50_000)
    double, draw = dl.remote(lambda table: 2 * table), dl.remote(lambda: np.random.random(50_000))
    refs = [dl.put(np.arange(50_000)), double.remote(dl.put(np.arange(50_000))), draw.remote()]
    refs += [double.remote(Source.remote().table.remote())]
    before = [value.sum() for value in dl.get(refs)]
    pause()
    print(dl.get([dl.remote(np.sum).remote(ref) for ref in refs]) == before)
    """
    run = c.start(HEAD + program).wait_for_output("ready")
    for node in sorted(["n0", "n1", "n2", "n3"], key=holders(c).__contains__)[1:]:
        assert "can be stopped" in c.cli("drain", node).stdout
        c.kill(node)
    (c.work / "go").touch()
    assert run.wait().stdout == "ready\nTrue\n"


def test_a_drain_does_not_wait_for_a_value_that_an_earlier_restart_lost(make_cluster):
    c = make_cluster(nodes=3, slots=1)
    c.start(HEAD + "    ref = dl.put(np.ones(50_000))\n    pause()").wait_for_output("ready")
    [node] = wait_for(lambda: holders(c))
    c.kill(node)
    c.wait_for_node(node, "dead")
    c.up()
    assert "can be stopped" in c.cli("drain", node, timeout=30).stdout


def test_a_value_does_not_settle_on_a_node_that_was_drained_while_it_was_copied(make_cluster):
    c = make_cluster(nodes=4, slots=1)
    program = """
    import asyncio
    from drumline.protocol.store_messages import CopyObjects
    from drumline.rpc.pool import ConnectionPool
    from drumline.runtime.tasks.references import ReferenceTable

    async def slowly(pool, address, request, call=ConnectionPool.call):
        if isinstance(request, CopyObjects) and not os.path.exists("copied"):
            print("to", address, flush=True)
            while not os.path.exists("copied"):
                await asyncio.sleep(0.05)
        return await call(pool, address, request)

    def moved(table, ref, stored, record=ReferenceTable.moved):
        print("moved onto", stored.node, flush=True)
        record(table, ref, stored)

    ConnectionPool.call, ReferenceTable.moved = slowly, moved
    ref = dl.put(np.ones(50_000))
    pause()
    print(dl.get(ref).sum())
    """
    run = c.start(HEAD + program).wait_for_output("ready")
    [first] = wait_for(lambda: holders(c))
    draining = c.start_cli("drain", first)
    address = run.wait_for_output("to 1").stdout.split()[-1]
    [second] = [node["id"] for node in c.status()["nodes"] if node["address"] == address]
    assert "can be stopped" in c.cli("drain", second).stdout
    (c.work / "copied").touch()
    assert "can be stopped" in draining.wait().stdout
    assert f"moved onto {second}" not in run.stdout
    c.kill(first, second)
    (c.work / "go").touch()
    assert run.wait().stdout.endswith("50000.0\n")


def test_a_result_that_cannot_be_made_again_survives_a_pause_of_its_node(make_cluster):
    c = make_cluster(nodes=3, slots=1)
    program = """
    dl.wait([ref := dl.remote(os.urandom).remote(500_000)])
    pause()
    while len(dl.connect().nodes) < 3:
        time.sleep(0.05)
    print(len(dl.get(ref)))
    """
    run = c.start(HEAD + program).wait_for_output("ready")
    [node] = wait_for(lambda: holders(c))
    c.pause(node)
    c.wait_for_node(node, "dead")
    c.resume(node)
    c.wait_for_node(node, "alive")
    (c.work / "go").touch()
    assert run.wait().stdout == "ready\n500000\n"


@pytest.mark.parametrize("make", ["dl.remote(os.urandom).remote(500_000)", "dl.put(bytes(500_000))"])
def test_a_value_that_is_asked_for_during_its_nodes_pause_comes_afterwards(make_cluster, make):
    c = make_cluster(nodes=3, slots=1)
    program = f"""
    from drumline.runtime.tasks.keeping import ValueKeeper
    async def read(keeper, order, read=ValueKeeper.read):
        answer = await read(keeper, order)
        print("asked", flush=True)
        return answer
    ValueKeeper.read = read
    dl.wait([ref := {make}])
    pause()
    print(dl.get(dl.remote(len).remote(ref)))
    """
    run = c.start(HEAD + program).wait_for_output("ready")
    [node] = wait_for(lambda: holders(c))
    c.pause(node)
    c.wait_for_node(node, "dead")
    (c.work / "go").touch()
    run.wait_for_output("asked")
    c.resume(node)
    assert run.wait().stdout.endswith("500000\n")


def test_equal_tensors_have_equal_digests():
    import torch

    one, other = torch.arange(10.0), torch.arange(10.0)
    assert b"".join(pack(one, "it")) == b"".join(pack(other, "it"))


def test_a_program_waits_for_a_store_as_long_as_nodes_may_return(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    clock.sleep = lambda seconds: setattr(clock, "now", clock.now + seconds)
    monkeypatch.setattr(retry, "time", clock)

    def connect():
        if clock.now < NODE_RETURN_S - 1:
            raise ConnectionLostError("the cluster has no live node")
        return Mock(), "a store"

    monkeypatch.setattr(store := LocalStore(Mock(), Mock(), Mock(), Mock()), "_connect", connect)
    assert store.use(lambda node, store: store) == "a store"


def test_a_program_that_starts_after_a_drain_stores_nothing_on_that_node(make_cluster):
    c = make_cluster(nodes=2, slots=1)
    c.cli("drain", "n0")
    program = "import drumline as dl; print(dl.connect().client.local_store.node().id)"
    assert c.run(program, env={"DRUMLINE_NODE": "n0"}).stdout == "n1\n"


def test_a_task_reads_through_the_program_while_its_node_cannot_reach_the_holder(shared_cluster):
    program = """
    from drumline.protocol.store_messages import UnreadableError
    from drumline.storage.object_client import Store

    @dl.remote
    def total(refs):
        def cut_off(self, name, sources):
            raise UnreadableError(f"{sources[0]} reset the connection")
        Store.get = cut_off
        return [(int(value.sum()), value.flags.writeable) for value in dl.get(refs)]

    print(dl.get(total.remote([dl.put(np.ones(3_000_000)), dl.remote(np.ones).remote(50_000)])))
    """
    assert shared_cluster.run(HEAD + program).stdout == "[(3000000, False), (50000, False)]\n"


class Table(ReferenceTable):
    """Runs its tasks at once, each giving the result that it was submitted with."""

    def __init__(self, **options):
        super().__init__(**options)
        self.results = {}

    def add(self, id, needs=(), value=None, definition=None):
        self.results[id] = value or Value(stored=Stored("n0", "", str(id), 1, "digest"))
        self.submit(TaskRecord(TaskSpec(id, "f", b"", 3, needs=needs), "f", definition))
        self.run()

    def run(self):
        while self.ready:
            task = self.ready.popleft()
            self.settle(task, [task.failure or self.results[task.call.id]])

    def get(self, id):
        self.wait(waiter := Waiter([id], 1, True))
        self.run()
        return self.end_wait(waiter)[0]


def test_an_input_that_is_made_again_for_many_lost_results_was_not_lost_many_times():
    table, results = Table(), range(2, 3 * MAX_REBUILDS)
    table.add(1)
    for id in results:
        table.add(id, needs=(1,))
    table.drop([1])
    table.node_died("n0")
    assert all(table.get(id).stored for id in results)
    for _ in range(MAX_REBUILDS):
        table.node_died("n0")
        table.get(2)
    assert "again and again" in table.why_lost(2).failure.message


def test_a_result_that_is_asked_for_during_its_nodes_pause_is_there_afterwards():
    table = Table()
    table.put(1, Value(stored=Stored("n1", "", "1", 1, "")))
    table.add(2, needs=(1,))
    table.drop([1])
    table.node_died("n0")
    table.get(2)
    table.node_returned("n0", "")
    assert table.get(2).stored and "2" not in [stored.name for stored in table.garbage]


def test_a_small_value_with_refs_inside_stays_in_the_lineage():
    table = Table()
    table.add(1)
    table.add(2, value=Value(b"a list", refs=(1,)))
    table.add(3, needs=(2,))
    table.drop([1, 2])
    assert [stored.name for stored in table.garbage] == ["1"]
    table.node_died("n0")
    table.hold([2])  # As the task that runs again does, while it reads the list.
    assert table.get(1).stored and table.get(3).stored
    table.drop([2, 3])
    assert len(table) == 0


def test_the_lineage_counts_each_functions_bytes_once():
    table, shared = Table(lineage_bytes=10**6), Definition(0, "shared", "f", bytes(400_000))
    for id in range(1, 20):
        table.add(id, definition=shared)
    assert all(map(table.producer, range(1, 20)))
    for id in range(20, 30):
        table.add(id, definition=Definition(0, str(id), "f", bytes(400_000)))
    assert [id for id in range(1, 30) if table.producer(id)] == [28, 29]


def test_results_that_together_pass_a_frame_are_sent_apart(connected):
    @dl.remote(inline=True)
    class Maker:
        def make(self):
            return large

        def wait(self, _):
            global large
            large = bytes(90 * 2**20)

    maker = Maker.remote()
    maker.wait.remote(dl.remote(int).remote())
    refs = [maker.make.remote() for _ in range(3)]
    total = dl.remote(lambda *values: sum(map(len, values))).remote(*refs)
    assert dl.get(total, timeout=40) == 270 * 2**20


def test_an_error_keeps_its_class_and_fields(connected):
    class BadRow(Exception):
        def __init__(self, row, why):
            super().__init__(f"row {row} {why}")
            self.row = row

    def fail(error):
        raise error()

    def caught(kind, function, *arguments):
        with pytest.raises(kind) as raised:
            dl.get(dl.remote(function).remote(*arguments))
        assert isinstance(raised.value, dl.TaskError)
        return raised.value

    assert caught(BadRow, fail, lambda: BadRow(7, "is bad")).row == 7
    caught(MemoryError, fail, MemoryError)
    caught(json.JSONDecodeError, lambda: json.loads("x" * 200_000))
    missing = caught(FileNotFoundError, lambda: os.stat("/no/such"))
    assert (missing.errno, missing.filename) == (2, "/no/such")


def test_a_cancel_reaches_a_grandchild_whose_parent_has_finished(connected):
    sleep = dl.remote(slots=0)(lambda: time.sleep(600))
    middle = dl.remote(lambda: [sleep.remote()])

    @dl.remote
    class Box:
        refs = ()

        def swap(self, refs=()):
            self.refs = refs or self.refs
            return self.refs

    def top(box):
        dl.get(box.swap.remote(refs := dl.get(middle.remote())))
        dl.get(refs)

    ref = dl.remote(top).remote(box := Box.remote())
    grandchild = wait_for(lambda: dl.get(box.swap.remote()))
    dl.cancel(ref)
    with pytest.raises(dl.TaskCancelledError):
        dl.get(grandchild, timeout=30)

"""Real stores on real sockets, without the rest of a node."""

import asyncio
import gc
import os
import random
import shutil
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest
import uvloop

import drumline as dl
from drumline.node.store import fetcher, sender
from drumline.node.store import service as service_module
from drumline.node.store.service import StoreService
from drumline.node.store.space import Space
from drumline.protocol.store_messages import (
    Keep,
    ListObjects,
    Range,
    SumBuckets,
    UnreadableError,
)
from drumline.protocol.types import Caller, NodeInfo
from drumline.rpc.auth import Gate
from drumline.rpc.channel import Channel
from drumline.rpc.connection import Routes, serve
from drumline.rpc.frames import ConnectionLostError
from drumline.storage import object_client as client_module
from drumline.storage.object_client import Store

KEY, CALLER, MB = b"key", Caller("j1", 0), 2**20


@pytest.fixture
def start_node(tmp_path):
    loop, services = uvloop.new_event_loop(), []
    threading.Thread(target=loop.run_forever, daemon=True).start()

    async def start(name, capacity, host):
        service = StoreService(tmp_path / name, capacity, KEY, host, None, lambda caller: None)
        services.append(service)
        service.add_routes(routes := Routes())
        server = serve(Gate(KEY, "127.0.0.1"), routes)
        return service, NodeInfo(name, 1, server.address, service.address, "host", 1, capacity)

    def start_node(name, capacity=4 * MB, host="127.0.0.1"):
        service, info = asyncio.run_coroutine_threadsafe(start(name, capacity, host), loop).result()
        return SimpleNamespace(
            service=service, info=info, store=Store(info, KEY, CALLER), dir=tmp_path / name
        )

    async def stop():
        for service in services:
            service.close()
        if tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    yield start_node
    asyncio.run_coroutine_threadsafe(stop(), loop).result()
    loop.call_soon_threadsafe(loop.stop)


def eventually(condition):
    deadline = time.monotonic() + 20
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def test_objects_past_the_capacity_spill_and_read_back_from_any_node(start_node):
    a, b, rng = start_node("a"), start_node("b"), random.Random(0)
    objects = {f"j1/g/{i}": rng.randbytes(rng.choice([0, 1, 5000, MB, 5 * MB])) for i in range(30)}
    for name, data in objects.items():
        a.store.put(name, [data[:7], data[7:]], rng.choice([Keep.INTERMEDIATE, Keep.ROWS]))
        assert a.service.stored_bytes <= 4 * MB
    assert a.service.spilled_bytes > 0
    for node in (a, b):
        for name, data in objects.items():
            assert node.store.get(name, [a.store.address]) == data
        ranges = [Range(a.store.address, n, len(d) // 3, len(d) // 2) for n, d in objects.items()]
        expected = b"".join(objects[r.name][r.offset : r.offset + r.length] for r in ranges)
        assert node.store.gather(ranges).result() == expected
    a.store.delete(list(objects))
    eventually(lambda: a.service.stored_bytes == a.service.spilled_bytes == 0)
    eventually(lambda: not os.listdir(a.dir / "spill"))


def put_maps(node, maps):
    for key, parcels in maps.items():
        node.store.put_buckets(f"j1/s/{key}", {at: p for at, p in enumerate(parcels) if p}, Keep.INTERMEDIATE)


def test_buckets_are_summed_and_read_by_range(start_node):
    nodes, rng = [start_node("a", MB), start_node("b")], random.Random(1)
    maps = {str(i): [rng.randbytes(rng.choice([0, 3, 50_000])) for _ in range(9)] for i in range(20)}
    keys = {node.store.address: list(maps)[i::2] for i, node in enumerate(nodes)}
    for node in nodes:
        mine = keys[node.store.address]
        put_maps(node, {key: maps[key] for key in mine})
        sums = Channel.open(node.info.address, KEY).call(SumBuckets("j1/s", mine, 9))
        assert sums == [sum(len(maps[key][bucket]) for key in mine) for bucket in range(9)]
    for start, stop in [(0, 9), (3, 4), (8, 9), (2, 2)]:
        read = nodes[0].store.read_buckets("j1/s", keys, start, stop)
        expected = {key: list(filter(None, parcels[start:stop])) for key, parcels in maps.items()}
        assert {key: found.parcels for key, found in read.items()} == expected
        entries = nodes[0].store.find_buckets("j1/s", keys, start, stop)
        assert entries == {key: found.entries for key, found in read.items()}
        in_place = nodes[0].store.read_buckets("j1/s", {nodes[0].store.address: ["2"]}, start, stop)
        assert in_place == {"2": read["2"]}


def test_a_process_copies_its_own_nodes_pieces_from_memory_by_itself(start_node, monkeypatch):
    node, maps = start_node("a"), {str(i): [bytes([i]) * 100, b"x"] for i in range(9)}
    put_maps(node, maps)
    monkeypatch.setattr(client_module, "PINS_IN_A_CALL", 4)
    with monkeypatch.context() as patch:
        patch.delattr(sender._Answer, "buckets")
        read = node.store.read_buckets("j1/s", {node.store.address: list(maps)}, 0, 2)
    with pytest.raises(UnreadableError, match="does not hold"):
        node.store.read_buckets("j1/s", {node.store.address: [*maps, "other"]}, 0, 2)
    with pytest.raises(UnreadableError, match="beyond the end"):
        node.store.read_ranges([Range(node.store.address, "j1/s/0", 100, 100)])
    node.store.delete([f"j1/s/{key}" for key in maps])
    eventually(lambda: node.service.stored_bytes == 0)
    node.store.put("j1/s/over", [bytes(MB)], Keep.VALUE)
    assert {key: found.parcels for key, found in read.items()} == maps


def test_pieces_are_stored_compressed_and_summed_as_they_were_given(start_node):
    a, b = start_node("a"), start_node("b")
    parcels = [np.arange(50_000).tobytes(), b"short", random.Random(2).randbytes(5000), bytes(MB + 3)]
    put_maps(a, {"0": parcels})
    assert a.service.stored_bytes < MB // 10
    assert Channel.open(a.info.address, KEY).call(SumBuckets("j1/s", ["0"], 4)) == list(map(len, parcels))
    for node in (a, b):
        assert node.store.read_buckets("j1/s", {a.store.address: ["0"]}, 0, 4)["0"].parcels == parcels


def test_a_view_outlives_deletion_and_its_closed_store(start_node):
    node = start_node("a")
    node.store.put("j1/g/kept", [np.arange(100_000)], Keep.VALUE)
    array = np.frombuffer(node.store.get("j1/g/kept"), np.int64)[10:]
    node.store.delete(["j1/g/kept"])
    node.store.close()
    other = Store(node.info, KEY, CALLER)
    for i in range(10):
        other.put(f"j1/g/{i}", [bytes(MB)], Keep.ROWS)
    other.delete([f"j1/g/{i}" for i in range(10)])
    assert not array.flags.writeable and np.array_equal(array, np.arange(10, 100_000))
    del array
    gc.collect()
    eventually(lambda: node.service.stored_bytes == 0)


def listed(node):
    return {info.name: info.note for info in Channel.open(node.info.address, KEY).call(ListObjects("j1/"))}


def test_the_first_object_keeps_its_name(start_node):
    node = start_node("a")
    node.store.put("j1/g/x", [b"first"], Keep.ROWS)
    node.store.annotate("j1/g/x", b"1")
    assert node.store.put("j1/g/x", [b"second"], Keep.ROWS).note == b"1"
    assert node.store.get("j1/g/x") == b"first"
    assert listed(node) == {"j1/g/x": b"1"}


def test_a_fetched_object_is_the_nodes_own_only_on_request(start_node):
    a, b = start_node("a"), start_node("b")
    for name, keep in (("j1/g/cached", Keep.CACHED), ("j1/g/kept", Keep.RECOVERY)):
        a.store.put(name, [b"x"], Keep.VALUE)
        assert b.store.get(name, [a.store.address], keep) == b"x"
    assert list(listed(b)) == ["j1/g/kept"]


def test_a_parent_that_has_yet_to_fetch_an_object_is_waited_for(start_node, monkeypatch):
    monkeypatch.setattr(service_module, "ARRIVAL_S", 60)
    holder, parent, child, empty = map(start_node, "abcd")
    holder.store.put("j1/g/side", [data := os.urandom(MB)], Keep.VALUE)
    with ThreadPoolExecutor() as pool:
        got = pool.submit(child.store.get, "j1/g/side", [parent.store.address, empty.store.address])
        eventually(lambda: parent.service._fetch_began._waiters)
        assert parent.store.get("j1/g/side", [holder.store.address]) == data
        assert got.result() == data


@pytest.mark.parametrize("fault", ["is dead", "is paused", "never fetches", "waits for its child"])
def test_the_holder_stands_in_for_a_parent_that(start_node, fault):
    holder, parent, child = map(start_node, "abc")
    holder.store.put("j1/g/side", [data := os.urandom(MB)], Keep.VALUE)
    silent = Gate(KEY, "127.0.0.1")
    first = silent.address if fault in ("is dead", "is paused") else parent.store.address
    if fault == "is dead":
        silent.close()
    with ThreadPoolExecutor() as pool:
        got = pool.submit(child.store.get, "j1/g/side", [first, holder.store.address])
        if fault == "waits for its child":
            assert parent.store.get("j1/g/side", [child.store.address, holder.store.address]) == data
        assert got.result() == data


def test_a_parent_that_dies_halfway_leaves_nothing_behind(start_node, monkeypatch):
    holder, parent, child = map(start_node, "abc")
    holder.store.put("j1/g/side", [data := os.urandom(MB)], Keep.VALUE)
    parent.store.get("j1/g/side", [holder.store.address], Keep.RECOVERY)
    send = sender.send_async

    async def send_half_and_die(sock, buffers, timeout_s):
        monkeypatch.undo()
        await send(sock, [buffers[0], bytes(MB // 2)], timeout_s)
        raise ConnectionResetError

    monkeypatch.setattr(sender, "send_async", send_half_and_die)
    assert child.store.get("j1/g/side", [parent.store.address, holder.store.address], Keep.RECOVERY) == data
    assert sender.send_async is send and child.service.stored_bytes == holder.service.stored_bytes


def test_an_unreadable_source_is_named(start_node):
    a, b = start_node("a"), start_node("b")
    silent = Gate(KEY, "127.0.0.1")
    for source in (b.store.address, silent.address):
        with pytest.raises(UnreadableError) as caught:
            a.store.gather([Range(source, "j1/g/missing", 0, 10)]).result()
        assert caught.value.source == source
    with pytest.raises(UnreadableError) as caught:
        a.store.read_buckets("j1/g", {b.store.address: ["missing"]}, 0, 1)
    assert caught.value.source == b.store.address
    assert a.service.stored_bytes == 0


@pytest.fixture
def dials(monkeypatch):
    """What the stores have dialled, and the most that one loop was dialling at once."""
    seen, dial = SimpleNamespace(addresses=[], now=0, most=0), fetcher.dial_async

    async def counted(address, *arguments):
        seen.addresses.append(address)
        seen.now += 1
        seen.most = max(seen.most, seen.now)
        try:
            return await dial(address, *arguments)
        finally:
            seen.now -= 1

    monkeypatch.setattr(fetcher, "dial_async", counted)
    return seen


def test_many_gathers_share_a_few_connections_that_are_dialled_a_few_at_a_time(start_node, dials):
    reader, holders = start_node("reader"), [start_node(f"holder{n}") for n in range(20)]
    for n, holder in enumerate(holders):
        holder.store.put("j1/g/0", [bytes([n])], Keep.ROWS)
    ranges = [Range(holder.store.address, "j1/g/0", 0, 1) for holder in holders]
    for gathering in [reader.store.gather(ranges) for _ in range(16)]:
        assert gathering.result() == bytes(range(20))
    assert max(map(dials.addresses.count, dials.addresses)) <= fetcher.REQUESTS_PER_SOURCE
    assert dials.most <= fetcher.HANDSHAKES_AT_ONCE


@pytest.mark.parametrize("spoils", [False, True])
def test_waiting_gathers_share_a_request_and_do_not_fail_for_each_other(start_node, monkeypatch, spoils):
    async def gather_all():
        gather = reader.service._fetcher.gather
        gathers = (gather([each], memoryview(target)) for each, target in zip(ranges, targets, strict=True))
        return await asyncio.gather(*gathers, return_exceptions=True)

    reader, holder, asked, stream = start_node("reader"), start_node("holder"), [], fetcher.Fetcher.stream
    monkeypatch.setattr(fetcher.Fetcher, "stream", lambda *given: asked.append(given[2]) or stream(*given))
    holder.store.put("j1/g/0", [bytes(range(20))], Keep.ROWS)
    missing = {2, 7} if spoils else set()
    ranges = [Range(holder.store.address, f"j1/g/{int(at in missing)}", at, 2) for at in range(10)]
    targets = [bytearray(2) for _ in ranges]
    failures = asyncio.run_coroutine_threadsafe(gather_all(), reader.service._space._loop).result(60)
    assert [len(request.ranges) for request in asked[:3]] == [1, 1, 8] and (spoils or len(asked) == 3)
    assert {at for at, failure in enumerate(failures) if failure} == missing
    assert all(list(targets[at]) == [at, at + 1] for at in set(range(10)) - missing)


def test_gathers_that_wait_for_a_silent_source_fail_together(start_node, dials):
    node, silent = start_node("a"), Gate(KEY, "127.0.0.1")
    for gathering in [node.store.gather([Range(silent.address, "j1/g/0", 0, 8)]) for _ in range(8)]:
        with pytest.raises(UnreadableError) as caught:
            gathering.result()
        assert caught.value.source == silent.address
    assert len(dials.addresses) == fetcher.REQUESTS_PER_SOURCE


@pytest.mark.parametrize("is_noticed", [True, False], ids=["waited for", "only cancelled"])
def test_a_gather_that_lost_its_connection_can_be_tried_again(start_node, is_noticed):
    node, silent = start_node("a"), Gate(KEY, "127.0.0.1")
    node.store.put("j1/g/0", [b"the rows"], Keep.ROWS)
    lost = node.store.gather([Range(silent.address, "j1/g/0", 0, 8)])
    lost._channel.sock.shutdown(socket.SHUT_RDWR)
    for _ in range(2 * is_noticed):
        with pytest.raises(ConnectionLostError):
            lost.result()
    assert lost.done()
    lost.cancel()
    assert node.store.gather([Range(node.store.address, "j1/g/0", 0, 8)]).result() == b"the rows"


def test_a_read_that_needs_the_disk_waits_for_it_as_a_producer_does(start_node, monkeypatch):
    holder, reader, write, refusals = start_node("a"), start_node("b"), Space.write, [OSError("no space")] * 2
    holder.store.put("j1/g/0", [b"x" * 6 * MB], Keep.ROWS)  # More than a store's memory.

    def full_at_first(*arguments):
        if refusals:
            raise refusals.pop()
        write(*arguments)

    monkeypatch.setattr(Space, "write", full_at_first)
    assert reader.store.get("j1/g/0", [holder.store.address]) == b"x" * 6 * MB
    assert not refusals


def test_a_full_store_and_an_unwritable_disk_lose_nothing(start_node, monkeypatch):
    monkeypatch.setattr(client_module, "FULL_DISK_TIMEOUT_S", 0.3)
    node = start_node("a")
    shutil.rmtree(node.dir / "spill")
    (node.dir / "spill").touch()  # So that it cannot be made again.
    node.store.put("j1/g/0", [b"x" * 2 * MB], Keep.INTERMEDIATE)
    with pytest.raises(dl.OutOfSpaceError, match="node a"):
        node.store.put("j1/g/1", [bytes(2 * MB)], Keep.ROWS)
    assert node.store.get("j1/g/0") == b"x" * 2 * MB


def test_a_producer_that_waits_for_a_slow_spill_is_reported(start_node, monkeypatch):
    node, disk_is_done, write_out = start_node("a"), threading.Event(), Space._write_out
    monkeypatch.setattr(Space, "_write_out", lambda *given: disk_is_done.wait() and write_out(*given))
    node.store.put("j1/g/old", [bytes(2 * MB)], Keep.RECOVERY)
    producer = threading.Thread(target=node.store.put, args=("j1/g/new", [bytes(2 * MB)], max(Keep)))
    producer.start()
    try:
        eventually(lambda: node.service.shortages.by_job() == {"j1": "store"})
    finally:
        disk_is_done.set()
    producer.join()
    assert node.service.shortages.by_job() == {}


def test_a_client_on_another_host_works_over_tcp(start_node):
    node = start_node("a")
    node.store._pins.arena_fd = None
    for size in (0, MB, 9 * MB):
        data = os.urandom(size)
        node.store.put(f"j1/g/{size}", [data[:5], data[5:]], Keep.VALUE)
        assert node.store.get(f"j1/g/{size}") == data


def test_giving_memory_back_spares_the_objects_between_the_holes(start_node):
    node, draws = start_node("node", 64 * MB), random.Random(0)
    data = {f"j1/g/{at}": draws.randbytes(draws.choice([1, 5000, MB + 77])) for at in range(90)}
    for name, value in data.items():
        node.store.put(name, [value], Keep.VALUE)
    node.store.delete(list(data)[::2])
    asyncio.run(node.service.memory.give_back())
    assert node.service.memory.touched_bytes() < node.service.stored_bytes + MB
    assert all(node.store.read(name) == data[name] for name in list(data)[1::2])

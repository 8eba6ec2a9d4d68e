"""A store that has more reads than it can serve, on real sockets."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from drumline.node.store import fetcher, lanes, sender
from drumline.protocol.store_messages import Keep, Range, ReadRanges, UnreadableError
from drumline.rpc import frames
from drumline.rpc.auth import dial
from drumline.rpc.sockets import receive_frame
from drumline.storage import object_reader, spill_files
from tests.node.store.test_store import KEY, MB, eventually, start_node  # noqa: F401

DATA, SILENCE_S = random.Random(0).randbytes(3 * MB), 4.0


@pytest.fixture
def slow(start_node, monkeypatch):  # noqa: F811
    """A store with one spilled object, whose disk holds reads from `held_from` on until it is `free`."""
    holder, read_into = start_node("holder", MB), spill_files.read_into
    holder.store.put("j1/g/0", [DATA], Keep.ROWS)
    disk = SimpleNamespace(holder=holder, free=threading.Event(), held_from=0, offsets=[])
    disk.range = lambda offset, length: Range(holder.store.address, "j1/g/0", offset, length)

    def held(path, key, size, offset, target):
        if str(holder.dir) in path:
            disk.offsets.append(offset)
            if offset >= disk.held_from:
                disk.free.wait()
        read_into(path, key, size, offset, target)

    monkeypatch.setattr(spill_files, "read_into", held)
    monkeypatch.setattr(sender, "QUEUED_EVERY_S", 0.02)
    monkeypatch.setattr(lanes, "LOOK_S", 0.02)
    for module in object_reader, fetcher:
        monkeypatch.setattr(module, "SILENT_SOURCE_S", SILENCE_S)
    yield disk
    disk.free.set()


def queued(wanted):
    """A reader that has been told to wait."""
    sock = dial(wanted.source, KEY)
    sock.sendall(frames.request_frame(ReadRanges([wanted]), 1))
    assert receive_frame(sock)[0].kind == frames.FrameKind.NOTICE
    return sock


@pytest.mark.parametrize("held_from", [0, MB], ids=["before the reply", "in the middle"])
def test_a_read_outwaits_a_queue_that_is_longer_than_any_silence(start_node, slow, held_from):  # noqa: F811
    store, whole, slow.held_from = start_node("reader", 16 * MB).store, slow.range(0, len(DATA)), held_from
    with ThreadPoolExecutor() as pool:
        reads = [
            pool.submit(lambda: store.read_ranges([whole])[0]),
            pool.submit(lambda: store.gather([whole]).result()),
            pool.submit(store.get, whole.name, [whole.source]),
        ]
        time.sleep(1.5 * SILENCE_S)
        slow.free.set()
        assert all(read.result() == DATA for read in reads)
    assert slow.offsets.count(0) == len(reads), "a read began again"


def test_a_few_reads_are_admitted_and_abandoned_ones_are_dropped(start_node, slow):  # noqa: F811
    readers = [queued(slow.range(at, 1)) for at in range(20)]
    eventually(lambda: sorted(slow.offsets) == list(range(lanes.DISK_READS_AT_ONCE)))
    slow.holder.store.put("j1/g/small", [b"in memory"], Keep.ROWS)
    small = Range(slow.holder.store.address, "j1/g/small", 0, 9)
    assert start_node("reader").store.read_ranges([small]) == [b"in memory"]
    for sock in readers[:-1]:
        sock.close()
    slow.free.set()
    with readers[-1] as sock:
        while receive_frame(sock)[0].kind == frames.FrameKind.NOTICE:
            pass
    assert slow.offsets[lanes.DISK_READS_AT_ONCE :] == [19]
    eventually(lambda: not slow.holder.service._catalog.find("j1/g/0").pins)


def test_readers_that_stop_reading_hold_up_nobody(start_node, slow):  # noqa: F811
    slow.free.set()
    stalled = [dial(slow.holder.store.address, KEY) for _ in range(2 * lanes.DISK_READS_AT_ONCE)]
    for sock in stalled:
        sock.sendall(frames.request_frame(ReadRanges([slow.range(0, len(DATA))] * 20), 1))
    assert start_node("reader").store.read_ranges([slow.range(5, 7)]) == [DATA[5:12]]
    for sock in stalled:
        sock.close()


def test_cached_files_are_read_by_one_thread_and_a_real_disk_by_several(start_node, slow, monkeypatch):  # noqa: F811
    def most_at_once():
        def read_into(*_):
            eventually(lambda: most or len(queue.running) + len(queue._waiting) == 8)
            most.append(len(queue.running))
            time.sleep(0.02)

        most = []
        monkeypatch.setattr(spill_files, "read_into", read_into)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(store.read_ranges, [[slow.range(0, 1)]] * 24))
        return max(most)

    monkeypatch.setattr(lanes, "LOOK_S", 600)
    store, queue = start_node("reader").store, slow.holder.service._space._on_disk._queue
    monkeypatch.setattr(lanes, "_blocks_read", lambda: 0)
    assert most_at_once() == 1
    monkeypatch.setattr(lanes, "_blocks_read", time.monotonic_ns)
    assert most_at_once() == lanes.DISK_READS_AT_ONCE


def test_a_spilled_index_is_read_once_and_goes_with_its_object(start_node, slow):  # noqa: F811
    slow.free.set()
    store, space = slow.holder.store, slow.holder.service._space
    store.put_buckets("j1/g/1", {0: DATA, 1: b"small"}, Keep.INTERMEDIATE, compresses=False)
    reader, room = start_node("reader").store, space.index_room
    for _ in range(3):
        assert reader.read_buckets("j1/g", {store.address: ["1"]}, 1, 2)["1"].parcels == [b"small"]
    assert slow.offsets.count(0) == 1 and space.index_room < room
    store.delete(["j1/g/1"])
    eventually(lambda: not space.indexes and space.index_room == room)


def test_a_disk_that_hangs_is_found(start_node, slow, monkeypatch):  # noqa: F811
    monkeypatch.setattr(lanes, "STUCK_S", 0.2)
    store = start_node("reader").store
    for _ in range(lanes.DISK_READS_AT_ONCE + 1):
        with pytest.raises(UnreadableError, match="has a disk that has not answered"):
            store.read_ranges([slow.range(0, 1)])
    slow.free.set()
    eventually(lambda: not slow.holder.service._space._on_disk._looks)
    monkeypatch.setattr(lanes, "STUCK_S", 60)
    assert store.read_ranges([slow.range(0, 1)]) == [DATA[:1]]


def test_only_the_source_that_was_lost_is_asked_again(start_node, monkeypatch):  # noqa: F811
    async def hang_up_twice(answer, request, ranges=sender._Answer.ranges):
        asked.append(source := request.ranges[0].source)
        if source == wanted[0].source and asked.count(source) <= 2:
            raise ConnectionResetError
        await ranges(answer, request)

    holders, store, asked, questions = [start_node(name) for name in "abc"], start_node("d").store, [], []
    for holder in holders:
        holder.store.put("j1/g/0", [holder.info.id.encode()], Keep.ROWS)
    wanted = [Range(holder.store.address, "j1/g/0", 0, 1) for holder in holders]
    monkeypatch.setattr(sender._Answer, "ranges", hang_up_twice)
    store.should_retry = lambda *question: questions.append(question) or True
    assert store.read_ranges(wanted) == [b"a", b"b", b"c"]
    assert questions == [(wanted[0].source, 1), (wanted[0].source, 2)]
    assert [asked.count(each.source) for each in wanted] == [3, 1, 1]


def test_thousands_of_pieces_come_in_order_from_memory_and_disk(start_node):  # noqa: F811
    holder, keys = start_node("holder", MB), [str(at) for at in range(1500)]
    for at, key in enumerate(keys):
        parcels = {0: DATA[at : at + 700], 2: key.encode()} if at % 7 else {0: b"none in the second"}
        holder.store.put_buckets(f"j1/g/{key}", parcels, Keep.INTERMEDIATE, compresses=False)
    assert holder.service.spilled_bytes and holder.service.stored_bytes
    found = start_node("reader").store.read_buckets("j1/g", {holder.store.address: keys}, 1, 3)
    assert [found[key].parcels for key in keys] == [[key.encode()] * bool(int(key) % 7) for key in keys]

"""Second copies of objects, and gathers that turn to them, on real stores."""

import random
import socket
from types import SimpleNamespace

import pytest

from drumline.errors import Error, OutOfSpaceError
from drumline.node.store import fetcher, pacing, sender, service
from drumline.protocol.store_messages import CopyObjects, Keep, ListObjects, Range, UnreadableError
from drumline.rpc import sockets
from tests.node.store.test_store import CALLER, MB, start_node  # noqa: F401

NAMES = ["j1/g/0", "j1/g/1"]
DATA = [random.Random(0).randbytes(2 * MB), random.Random(1).randbytes(MB // 2)]


@pytest.fixture
def holder(start_node, monkeypatch):  # noqa: F811
    monkeypatch.setattr(service, "DISK_RESERVE", 0)
    holder = start_node("holder", 8 * MB)
    for name, data in zip(NAMES, DATA, strict=True):
        holder.store.put(name, [data], Keep.ROWS)
    return holder


@pytest.fixture
def silent():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"127.0.0.1:{listener.getsockname()[1]}"


def copy(holder, node, is_paced=False):
    return node.store._call(CopyObjects(CALLER, holder.store.address, NAMES, b"receipt", is_paced))


def read(node, source, second):
    ranges = [Range(source, name, 7, len(data) - 7, second) for name, data in zip(NAMES, DATA, strict=True)]
    assert node.store.gather(ranges).result() == b"".join(data[7:] for data in DATA)


@pytest.mark.parametrize("capacity", [MB, 8 * MB])
def test_a_copy_serves_a_reader_whose_source_is_silent(start_node, holder, silent, monkeypatch, capacity):  # noqa: F811
    second, reader = start_node("second", capacity), start_node("reader", capacity)
    assert copy(holder, second) == sum(map(len, DATA))
    assert [info.note for info in second.store._call(ListObjects("j1/g"))] == [b"receipt", b""]
    monkeypatch.setattr(fetcher, "SILENT_SOURCE_S", 3600)
    read(reader, silent, second.store.address)
    monkeypatch.setattr(fetcher, "PATIENCE_S", 3600)
    read(reader, silent, second.store.address)
    read(second, silent, second.store.address)


def test_a_paced_copy_is_whole_and_slower_beside_a_gang(start_node, holder, monkeypatch):  # noqa: F811
    def limit_rate(sock, bytes_per_s):
        sockets.limit_rate(sock, bytes_per_s)
        rates.append(sock.getsockopt(socket.SOL_SOCKET, sockets.SO_MAX_PACING_RATE))

    rates, unlimited = [], -1
    monkeypatch.setattr(sender, "limit_rate", limit_rate)
    monkeypatch.setattr(pacing, "LONGEST_SPREAD_S", 1000)  # No stall is taken for the gang's end.
    idle, busy = start_node("idle"), start_node("busy")
    for _ in range(2):
        read(busy, holder.store.address, "")
    for node in (idle, busy):
        copy(holder, node, is_paced=True)
        read(node, node.store.address, "")
    busy.store.gather([Range(holder.store.address, NAMES[0], 0, 1)]).result()
    assert rates[2:] == [service.COPY_BYTES_PER_S, service.COPY_BYTES_PER_S_IN_GANG, unlimited]


def test_either_copy_is_enough_and_none_is_an_error(start_node, holder):  # noqa: F811
    empty, reader = start_node("empty"), start_node("reader")
    read(reader, empty.store.address, holder.store.address)
    read(empty, holder.store.address, empty.store.address)
    reader.service._fetcher._slow_until[holder.store.address] = float("inf")
    read(reader, holder.store.address, empty.store.address)
    holder.store.delete(NAMES)
    with pytest.raises(UnreadableError):
        read(reader, holder.store.address, empty.store.address)


def test_an_object_in_another_form_is_not_taken_for_a_copy(start_node, holder):  # noqa: F811
    second = start_node("second")
    second.store.put(NAMES[1], [b"compressed"], Keep.ROWS)
    with pytest.raises(Error, match="in another form"):
        copy(holder, second)


def test_a_nearly_full_disk_takes_no_copies(start_node, holder, monkeypatch):  # noqa: F811
    monkeypatch.setattr(service, "DISK_RESERVE", 0.1)
    monkeypatch.setattr(service.shutil, "disk_usage", lambda _: SimpleNamespace(total=100, free=9))
    with pytest.raises(OutOfSpaceError):
        copy(holder, start_node("second"))

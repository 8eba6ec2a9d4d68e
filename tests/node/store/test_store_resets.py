"""What a client holds outlasts its connections, and goes with the last process that maps it."""

import asyncio
import gc
import pickle
import socket
import subprocess
import sys

import pytest

from drumline.protocol import store_messages as m
from drumline.protocol.store_messages import Keep, Range
from drumline.rpc.channel import Channel
from drumline.rpc.connection import Connection
from drumline.storage.object_client import Store
from tests.node.store.test_store import CALLER, KEY, MB, eventually, listed, start_node  # noqa: F401

ONES = b"\1" * MB


@pytest.fixture
def node(start_node, monkeypatch):  # noqa: F811
    connections, made = [], Connection.connection_made
    monkeypatch.setattr(
        Connection,
        "connection_made",
        lambda self, transport: (made(self, transport), connections.append(self)),
    )
    node = start_node("a", 8 * MB)

    async def call(function):
        function()
        await asyncio.sleep(0)  # The node has now seen what has closed.

    node.on_loop = lambda work: asyncio.run_coroutine_threadsafe(
        call(work), node.service._space._loop
    ).result()
    node.reset = lambda: node.on_loop(lambda: [each.abort() for each in connections])
    return node


def overwrite_free_room(node):
    other, names = Store(node.info, KEY, CALLER), [f"j2/g/{at}" for at in range(8)]
    for name in names:
        other.put(name, [b"\7" * MB], Keep.ROWS)
    return other, names


def test_a_view_outlasts_a_reset_and_its_room_comes_back_afterwards(node):
    node.store.put("j1/g/x", [ONES], Keep.ROWS)
    view = node.store.get("j1/g/x")
    node.store.delete(["j1/g/x"])
    node.reset()
    other, names = overwrite_free_room(node)
    assert set(view) == {1}
    other.delete(names)
    del view
    eventually(lambda: not node.store.holds("j1/g/x") and node.service.stored_bytes == 0)


def test_a_writer_keeps_its_room_through_a_reset(node, monkeypatch):
    write, others = node.store._write, []

    def write_late(*arguments):
        node.reset()
        others.extend(overwrite_free_room(node))
        return write(*arguments)

    monkeypatch.setattr(node.store, "_write", write_late)
    try:
        node.store.put("j1/g/x", [ONES], Keep.ROWS)
    finally:
        assert {byte for name in others[1] for byte in set(others[0].read(name))} == {7}
    assert node.store.read("j1/g/x") == ONES


@pytest.mark.parametrize("is_served", [False, True])
@pytest.mark.parametrize("is_far", [False, True])
def test_requests_that_a_reset_interrupts_take_effect_once(node, monkeypatch, is_far, is_served):
    if is_far:
        node.service._space.arena_path = "/nowhere"
    store, finish, send, fails = Store(node.info, KEY, CALLER), Channel.finish, Channel.begin, [True]

    def begin(channel, request):
        return 0 if fails[0] and not is_served else send(channel, request)

    def lose_every_other_answer(channel, kind, call):
        fails[0] = not (is_lost := fails[0])
        if is_lost:
            if is_served:
                finish(channel, kind, call)
            channel.sock.shutdown(socket.SHUT_RDWR)
        return finish(channel, kind, call)

    monkeypatch.setattr(Channel, "begin", begin)
    monkeypatch.setattr(Channel, "finish", lose_every_other_answer)
    assert store.put("j1/g/x", [ONES], Keep.ROWS).size == MB == node.service.stored_bytes
    whole = [Range(store.address, "j1/g/x", 0, MB)]
    assert store.get("j1/g/x") == store.read_ranges(whole)[0] == ONES
    with pytest.raises(ConnectionError):
        store.gather(whole).result()
    assert store.gather(whole).result() == ONES
    store.delete(["j1/g/x"])
    gc.collect()
    eventually(lambda: node.service.stored_bytes == 0)


def test_a_client_on_another_host_keeps_its_pins_until_its_attempt_ends(node):
    node.service._space.arena_path = "/nowhere"
    (store := Store(node.info, KEY, CALLER)).put("j1/g/x", [ONES], Keep.ROWS)
    place = store._pin_own("j1/g/x")
    store.delete(["j1/g/x"])
    node.reset()
    assert store._copy(place, 0, MB) == ONES
    node.on_loop(lambda: node.service.keep_only_jobs([]))
    eventually(lambda: node.service.stored_bytes == 0)


FORKS_AND_DIES = """
import os, pickle, sys
from drumline.storage.object_client import Store
view = (store := Store(*pickle.loads(bytes.fromhex(sys.argv[1])))).get("j1/g/x")
if os.fork():
    os._exit(0)
os.closerange(3, 1000)
print("alone", flush=True)
input()
print(set(view), flush=True)
os._exit(0)
"""


def test_memory_comes_back_when_the_last_process_that_maps_it_has_ended(node):
    node.store.put("j1/g/x", [ONES], Keep.ROWS)
    command = [sys.executable, "-c", FORKS_AND_DIES, pickle.dumps((node.info, KEY, CALLER)).hex()]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as parent:
        assert parent.stdout.readline() == "alone\n" and parent.wait() == 0
        node.store.delete(["j1/g/x"])
        node.store.delete(overwrite_free_room(node)[1])
        assert parent.communicate("\n")[0] == "{1}\n"
    eventually(lambda: node.service.stored_bytes == 0)


def test_a_node_that_starts_again_at_the_same_address_knows_no_earlier_client(node, start_node):  # noqa: F811
    (successor := start_node("b")).store.put("j1/g/x", [ONES], Keep.ROWS)
    node.store._node = successor.info
    with pytest.raises(m.ClientGoneError):
        node.store.get("j1/g/x")

"""Seeded properties of the frame format, and the handshake, on real sockets."""

import asyncio
import json
import random
import socket
from importlib import import_module
from pathlib import Path
from unittest import mock

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

import drumline as dl
import drumline.control.records.etcd.peer_status
from drumline.protocol.control_messages import FindLeader, Leader, NotLeaderError
from drumline.rpc import frames
from drumline.rpc.auth import Gate, WrongKeyError, dial_async
from drumline.rpc.connection import Connection, Routes, connect, serve
from drumline.rpc.failure import RemoteError
from drumline.rpc.frames import ConnectionLostError, Request
from drumline.rpc.handshake import MAGIC, NONCE_BYTES
from drumline.rpc.sockets import split_address
from drumline.storage import buckets
from drumline.storage.parcels import pack, unpack

KEY = b"the token"
seeded = settings(
    derandomize=True,
    deadline=None,
    database=None,
    max_examples=200,
    suppress_health_check=[HealthCheck.too_slow],
)


class Echo(Request[tuple[str, bytes, list[int]]], id=1):
    text: str
    data: bytes = b""
    numbers: list[int] = []


class Recorder(asyncio.Transport):
    def __init__(self):
        self.written, self.aborted = b"", False

    def write(self, data):
        self.written += data

    def is_closing(self):
        return self.aborted

    def close(self):
        self.aborted = True

    abort = close


def echo_routes(seen):
    def echo(_, request):
        seen.append(request)
        if request.text == "lost":
            raise dl.DataLostError("gone")
        if request.text == "bug":
            raise KeyError("oops")
        return request.text, request.data, request.numbers

    routes = Routes()
    routes.add(Echo, echo)
    return routes


def feed(stream, cuts=()):
    seen, transport = [], Recorder()
    connection = Connection(echo_routes(seen))
    connection.connection_made(transport)
    cuts = sorted(cut % (len(stream) + 1) for cut in cuts)
    for start, stop in zip([0, *cuts], [*cuts, len(stream)], strict=True):
        connection.data_received(stream[start:stop])
    return seen, transport


echoes = st.builds(Echo, st.text(), st.binary(), st.lists(st.integers(-(2**63), 2**64 - 1)))


@seeded
@given(st.lists(echoes), st.lists(st.integers(0)))
def test_frames_survive_any_splitting_of_the_stream(requests, cuts):
    stream = b"".join(frames.request_frame(request) for request in requests)
    assert feed(stream, cuts)[0] == requests


@seeded
@given(echoes, st.integers(0), st.integers(1, 255))
def test_a_damaged_frame_is_dropped_or_well_typed(request, position, flip):
    frame = bytearray(frames.request_frame(request, 7))
    frame[position % len(frame)] ^= flip
    seen, _ = feed(bytes(frame))
    assert all(isinstance(got.text, str) and isinstance(got.numbers, list) for got in seen)


def test_an_oversized_frame_is_refused_by_its_header():
    seen, transport = feed(frames.HEADER.pack(frames.FrameKind.CALL, Echo.wire_id, 1, 2**31))
    assert transport.aborted and not seen


def test_the_first_exchange_keeps_the_bytes_that_every_release_reads():
    start = frames.HEADER.size
    assert FindLeader.wire_id == 2046540883
    assert frames.request_frame(FindLeader("b"), 1)[start:] == b"\x81\xa5build\xa1b"
    assert (
        frames.reply_frame(1, Leader("c", 2, "b"))[start:]
        == b"\x83\xa7cluster\xa1c\xa4term\x02\xa5build\xa1b"
    )
    assert frames.failure_frame(1, NotLeaderError("no"))[start:] == b"\x92\xaeNotLeaderError\xa2no"


def all_requests():
    for name in dl.__all__:  # Loads every layer, and so every request.
        getattr(dl, name)
    import_module("drumline.protocol.insight_messages")  # Only daemons and commands load these.
    requests = [Request]
    for each in requests:
        requests += each.__subclasses__()
    return [each for each in requests if each.__module__.startswith("drumline") and not each.__subclasses__()]


def test_no_two_requests_share_a_code():
    requests = all_requests()
    by_code = {each.wire_id: each for each in requests}
    assert [each for each in requests if by_code[each.wire_id] is not each] == []


def test_requests_keep_their_ids():
    golden = json.loads(Path(__file__).with_name("wire-ids.json").read_text())
    assert golden.items() <= {each.__name__: each.wire_id for each in all_requests()}.items()


def test_a_request_without_an_id_cannot_be_defined():
    with pytest.raises(TypeError, match="'id'"):

        class Nameless(Request[None]):
            pass


@seeded
@given(st.dictionaries(st.integers(0, 12), st.binary(max_size=20)), st.data())
def test_any_range_of_buckets_reads_back(contents, data):
    parcels = sorted(contents.items())
    start = data.draw(st.integers(0, 14))
    stop = data.draw(st.integers(start, 14))
    stride, head = data.draw(st.sampled_from([1, 3, 512])), data.draw(st.sampled_from([8, 64, 2**14]))
    with mock.patch.object(buckets, "STRIDE", stride):
        whole = memoryview(b"".join(pack({bucket: memoryview(parcel) for bucket, parcel in parcels})))
        entries = buckets.find(whole[:head], lambda offset, length: whole[offset:][:length], start, stop)
    offset, length = buckets.data_range(entries)
    found = zip(buckets.ENTRY.iter_unpack(entries), unpack(entries, whole[offset:][:length]), strict=True)
    assert [(entry[0], parcel) for entry, parcel in found] == [p for p in parcels if start <= p[0] < stop]


def test_errors_keep_their_class_and_the_connection():
    async def scenario():
        server = serve(Gate(KEY, "127.0.0.1"), echo_routes([]))
        connection = await connect(server.address, KEY)
        with pytest.raises(dl.DataLostError, match="gone"):
            await connection.call(Echo("lost"))
        with pytest.raises(RemoteError, match="oops"):
            await connection.call(Echo("bug"))
        assert await connection.call(Echo("hi", b"x" * 5_000_000)) == ("hi", b"x" * 5_000_000, [])

    asyncio.run(scenario())


def test_nothing_is_decoded_without_the_token_and_strangers_hold_nobody_up():
    async def scenario():
        seen, rng = [], random.Random(0)
        server = serve(Gate(KEY, "127.0.0.1"), echo_routes(seen))
        silent = [socket.create_connection(split_address(server.address)) for _ in range(20)]
        with pytest.raises(WrongKeyError):
            await connect(server.address, b"another token")
        for garbage in [frames.request_frame(Echo("x" * 100), 1), *(rng.randbytes(500) for _ in range(20))]:
            reader, writer = await asyncio.open_connection(*split_address(server.address))
            writer.write(MAGIC)
            await reader.readexactly(len(MAGIC) + NONCE_BYTES)
            writer.write(garbage)
            with pytest.raises((ConnectionError, asyncio.IncompleteReadError)):
                await reader.readexactly(100)
        assert (await (await connect(server.address, KEY)).call(Echo("member")))[0] == "member"
        assert [request.text for request in seen] == ["member"] and silent

    asyncio.run(scenario())


def test_a_caller_does_not_trust_a_server_without_the_token():
    async def scenario():
        impostor = serve(Gate(b"another token", "127.0.0.1"), Routes())
        with pytest.raises(ConnectionLostError):
            await dial_async(impostor.address, KEY)

    asyncio.run(scenario())

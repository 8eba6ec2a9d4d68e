"""Encrypted connections, on loopback sockets that are taken for far ones."""

import asyncio
import contextlib
import os
import random
import socket
import ssl
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from drumline.protocol.control_messages import FindLeader, NotLeaderError
from drumline.protocol.leader_link import LeaderLink
from drumline.rpc import handshake, tls
from drumline.rpc.auth import Gate, WrongKeyError, dial
from drumline.rpc.certificates import PEM, cluster_identity, private_pem
from drumline.rpc.connection import Routes, connect, serve
from drumline.rpc.frames import ConnectionLostError
from drumline.rpc.handshake import MAGIC, NONCE_BYTES, USE_TLS
from drumline.rpc.idle import is_readable
from drumline.rpc.sockets import receive_exactly, scatter_async, send_async, split_address
from drumline.rpc.tls import TlsSocket
from drumline.rpc.tls_keys import TrafficKeys
from tests.rpc.test_wire import KEY, Echo, echo_routes
from tests.support import own_clock

RECORD_BYTES = 2**14


@pytest.fixture(autouse=True)
def far(monkeypatch):
    monkeypatch.setattr(handshake, "_needs_tls", lambda _, key: handshake.encrypts(key, "192.0.2.1"))


def meet(call, key=KEY):
    """What `call(address)` returns, and the sockets that a gate admitted meanwhile."""
    with contextlib.closing(Gate(key, "127.0.0.1")) as gate, ThreadPoolExecutor(1) as pool:
        calling, admitted = pool.submit(call, gate.address), []
        while not calling.done():
            admitted += gate.admit(0.01)
        return calling.result(), admitted + gate.admit(0.05)


@pytest.fixture
def pair(request, monkeypatch):
    monkeypatch.setattr(tls, "RECORDS_PER_KEY", getattr(request, "param", tls.RECORDS_PER_KEY))
    caller, [server] = meet(lambda address: dial(address, KEY))
    assert isinstance(caller, TlsSocket) and isinstance(server, TlsSocket)
    with caller, server:
        yield caller, server


def test_a_socket_is_readable_exactly_while_a_message_waits(pair):
    caller, server = pair
    rng = random.Random(0)
    for size in (1, 17, RECORD_BYTES - 1, RECORD_BYTES, RECORD_BYTES + 1, 2 * RECORD_BYTES, 40_000):
        messages = [rng.randbytes(size), b"x", rng.randbytes(size)]
        for message in messages:
            caller.sendall(message)
        for message in messages:
            assert is_readable(server)
            cut = rng.randint(0, len(message))
            assert receive_exactly(server, cut) + receive_exactly(server, len(message) - cut) == message
        assert not is_readable(server)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("pair", [3, tls.RECORDS_PER_KEY], indirect=True, ids="{} records a key".format)
def test_bytes_arrive_whole_however_either_side_cuts_them(pair, seed):
    rng = random.Random(seed)
    data, received = memoryview(rng.randbytes(6_000_000)), memoryview(bytearray(6_000_000))

    def cut(view):
        at, pieces = 0, []
        while at < len(view):
            pieces.append(view[at : (at := at + rng.choice([0, 1, 100, 5_000, RECORD_BYTES, 300_000]))])
        return pieces

    async def scenario():
        for sock in pair:
            sock.setblocking(False)
        pair[0].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, rng.choice([5_000, 2**20]))
        await asyncio.gather(send_async(pair[0], cut(data)), scatter_async(pair[1], cut(received), 30))

    asyncio.run(scenario())
    assert received == data


def test_a_send_in_the_middle_of_a_send_follows_it(pair, monkeypatch):
    caller, server = pair
    sendmsg, latecomers = TlsSocket.sendmsg, [b"second"]

    def collect_garbage(sock, buffers):
        while latecomers:
            caller.sendall(latecomers.pop())
        return sendmsg(sock, buffers)

    monkeypatch.setattr(TlsSocket, "sendmsg", collect_garbage)
    caller.sendall(b"first ")
    assert receive_exactly(server, 12) == b"first second"


@pytest.mark.parametrize("damage", ["flipped", "replayed", "dropped", "plain", "short", "long", "reflected"])
def test_a_damaged_stream_is_a_lost_connection(pair, damage):
    raw, cipher = pair[0].split()
    first, second = (cipher.encrypt(text) for text in (b"one", b"two"))
    streams = {
        "flipped": first + second[:6] + bytes([second[6] ^ 1]) + second[7:],
        "replayed": first + first,
        "dropped": second,
        "plain": first + b"text that is no record",
        "short": first + b"\x17\x03\x03\x00\x01x",
        "long": first + b"\x17\x03\x03\xff\xff" + bytes(2**16),
        "reflected": pair[1].cipher.encrypt(b"its own"),
    }
    with raw, pytest.raises(ConnectionLostError):
        raw.sendall(streams[damage])
        receive_exactly(pair[1], 6)


def test_nothing_is_read_after_a_damaged_record(pair):
    sender, reader = (sock.cipher for sock in pair)
    first, second = sender.encrypt(b"one"), sender.encrypt(b"two")
    first[-1] ^= 1
    for record in (first, second):
        with pytest.raises(OSError, match="Bad message"):
            reader.decrypt(bytes(record))


def test_a_timeout_loses_no_bytes_of_a_record_that_is_half_in(pair):
    raw, cipher = pair[0].split()
    record = cipher.encrypt(b"in two halves")
    pair[1].settimeout(0.01)
    with raw:
        for cut in (record[:3], record[3:20]):
            raw.sendall(cut)
            with pytest.raises(TimeoutError):
                pair[1].recv(13)
        raw.sendall(record[20:])
    pair[1].settimeout(None)
    assert receive_exactly(pair[1], 13) == b"in two halves" and pair[1].recv(1) == b""


def test_calls_go_both_ways_on_an_event_loop():
    async def scenario():
        connection = await connect(serve(Gate(KEY, "127.0.0.1"), echo_routes([])).address, KEY)
        sizes = [0, 5_000_000, 1, RECORD_BYTES]
        replies = await asyncio.gather(*(connection.call(Echo("hi", b"x" * size)) for size in sizes))
        assert connection._cipher and [data for _, data, _ in replies] == [b"x" * size for size in sizes]

    asyncio.run(scenario())


@pytest.mark.parametrize("is_near", [False, True])
@pytest.mark.parametrize(
    ("ours", "theirs", "cause"),
    [
        (KEY, b"another", "another cluster"),
        (b"unencrypted-" + KEY, b"unencrypted-another", "another cluster"),
        (KEY, b"unencrypted-" + KEY, "that cluster's token opts out of encryption"),
        (b"unencrypted-" + KEY, KEY, "this token opts out of encryption"),
    ],
)
def test_another_token_is_refused_and_so_is_half_an_opt_out(ours, theirs, cause, is_near, monkeypatch):
    if is_near:
        monkeypatch.undo()

    def call(address):
        with pytest.raises(WrongKeyError, match=cause):
            dial(address, ours)

    assert meet(call, theirs)[1] == []


def test_both_ends_may_opt_out():
    caller, [server] = meet(lambda address: dial(address, b"unencrypted-key"), b"unencrypted-key")
    with caller, server:
        caller.sendall(b"plain")
        assert socket.socket.recv(server, 100) == b"plain"


def test_a_server_does_not_take_plain_text_even_from_a_caller_with_the_token():
    def call(address):
        with socket.create_connection(split_address(address)) as sock:
            sock.sendall(MAGIC)
            assert receive_exactly(sock, len(USE_TLS)) == USE_TLS
            sock.sendall(bytes(NONCE_BYTES) + handshake._proof(KEY, b"caller", USE_TLS, bytes(NONCE_BYTES)))
            with pytest.raises(ConnectionError):
                receive_exactly(sock, 1)

    assert meet(call)[1] == []


def test_a_caller_does_not_take_an_offer_of_plain_text():
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as pool:
        calling = pool.submit(dial, f"127.0.0.1:{listener.getsockname()[1]}", KEY)
        with listener.accept()[0] as sock, pytest.raises(ConnectionLostError, match="this version"):
            sock.sendall(MAGIC + b"n" * NONCE_BYTES)
            calling.result()


def test_a_caller_that_thinks_itself_near_follows_a_server_that_knows_better(monkeypatch):
    opinions = iter([False, True])
    monkeypatch.setattr(handshake, "_needs_tls", lambda *_: next(opinions))
    caller, [server] = meet(lambda address: dial(address, KEY))
    with caller, server:
        assert isinstance(caller, TlsSocket) and isinstance(server, TlsSocket)


def identity_file(folder, key):
    certificate, private_key = cluster_identity(key)
    (path := folder / "identity.pem").write_bytes(certificate.public_bytes(PEM) + private_pem(private_key))
    return path


@pytest.mark.parametrize("key", [KEY, b"another", None])
def test_an_ordinary_tls_client_is_admitted_only_with_the_clusters_certificate(key, tmp_path):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if key:
        context.load_cert_chain(identity_file(tmp_path, key))
    client, admitted = meet(lambda at: context.wrap_socket(socket.create_connection(split_address(at))))
    with client:
        assert client.version() == "TLSv1.3" and len(admitted) == (key == KEY)
        for server in admitted:
            client.sendall(b"hello")
            assert receive_exactly(server, 5) == b"hello"
            server.sendall(b"back")
            assert client.recv(4) == b"back"


ECHO_BY_OPENSSL = """
import socket, ssl, sys
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.verify_mode, context.num_tickets = ssl.CERT_REQUIRED, 0
context.load_verify_locations(sys.argv[1])
context.load_cert_chain(sys.argv[1])
with socket.create_server(("127.0.0.1", 0)) as listener:
    print(listener.getsockname()[1], flush=True)
    with context.wrap_socket(listener.accept()[0], server_side=True) as sock:
        sock.sendall(sock.cipher()[0].encode())
        while data := sock.recv(50_000):
            sock.sendall(data)
"""


@pytest.mark.parametrize(
    "suite", ["TLS_AES_256_GCM_SHA384", "TLS_AES_128_GCM_SHA256", "TLS_CHACHA20_POLY1305_SHA256"]
)
def test_openssl_reads_and_writes_our_records_across_key_updates(suite, tmp_path, monkeypatch):
    monkeypatch.setattr(tls, "RECORDS_PER_KEY", 2)
    updates, successor = [], TrafficKeys.successor
    monkeypatch.setattr(TrafficKeys, "successor", lambda keys: updates.append(keys) or successor(keys))
    settings = f"openssl_conf=a\n[a]\nssl_conf=b\n[b]\nsystem_default=c\n[c]\nCiphersuites={suite}\n"
    (tmp_path / "openssl.cnf").write_text(settings)
    monkeypatch.setenv("OPENSSL_CONF", str(tmp_path / "openssl.cnf"))
    command = [sys.executable, "-c", ECHO_BY_OPENSSL, identity_file(tmp_path, KEY)]
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE) as server,
        dial(f"127.0.0.1:{int(server.stdout.readline())}", KEY) as sock,
    ):
        assert receive_exactly(sock, len(suite)) == suite.encode()
        for size in (1, RECORD_BYTES, 50_000, 100, RECORD_BYTES + 1, 50_000, 7):
            sock.sendall(message := random.Random(size).randbytes(size))
            assert receive_exactly(sock, size) == message
    assert len(updates) >= 3


def test_handshakes_in_many_threads_each_get_their_own_secrets():
    def call(address):
        with ThreadPoolExecutor(8) as pool:
            return list(pool.map(lambda _: dial(address, KEY), range(40)))

    callers, servers = meet(call)
    for number, caller in enumerate(callers):
        with caller:
            caller.sendall(bytes([number]))
    assert sorted(receive_exactly(server, 1)[0] for server in servers) == list(range(40))


def test_a_standby_is_dialled_once_however_long_there_is_no_leader():
    async def scenario():
        asked, routes = [], Routes()

        def refuse(connection, _):
            asked.append(connection)
            raise NotLeaderError("no leader")

        routes.add(FindLeader, refuse)
        link = LeaderLink([serve(Gate(KEY, "127.0.0.1"), routes).address], KEY)
        while len(asked) < 4:
            await asyncio.sleep(0.01)
        link.close()
        while not asked[0].closed:
            await asyncio.sleep(0.01)
        assert len(set(asked)) == 1

    own_clock.run(scenario())


def test_a_node_on_loopback_does_not_load_the_cryptography_library():
    code = "import sys, drumline.node.main, drumline.rpc.auth as a; a.Gate(b'key', '127.0.0.1'); "
    code += "print(*sys.modules)"
    assert "cryptography" not in subprocess.check_output([sys.executable, "-c", code], text=True).split()


def test_a_forked_child_cannot_seal_a_record_with_its_parents_nonce(pair):
    caller, server = pair
    if (child := os.fork()) == 0:
        try:
            caller.sendall(b"child")
        except OSError:
            os._exit(0)
        os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    caller.sendall(b"parent")
    assert bytes(receive_exactly(server, 6)) == b"parent"


def test_forked_children_do_not_share_their_parents_random_numbers(pair):
    def client_random(is_forked):
        ours, theirs = socket.socketpair()
        with ours, theirs:
            if not is_forked:
                next(tls.shake_hands(ours, KEY, serves=False))
            elif child := os.fork():
                os.waitpid(child, 0)
            else:
                try:
                    next(tls.shake_hands(ours, KEY, serves=False))
                finally:
                    os._exit(0)
            ours.close()
            return bytes(receive_exactly(theirs, 43)[11:])

    assert len({client_random(is_forked) for is_forked in (True, True, False)}) == 3

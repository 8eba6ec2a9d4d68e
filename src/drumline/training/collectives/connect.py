"""Connects a member to its partners, afresh in each generation."""

import hmac
import socket
import struct
from collections.abc import Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, as_completed
from typing import NamedTuple

from drumline.rpc.auth import Gate, introduce
from drumline.rpc.frames import ConnectionLostError
from drumline.rpc.sockets import new_socket, receive_exactly, split_address
from drumline.system import linux
from drumline.training.collectives.link import Link

CONNECT_TIMEOUT_S = 4.0
DIALS_AT_ONCE = 8
FAILED_DIAL_CHECK_S = 0.1
HELLO = struct.Struct("<32sII")  # The password, the generation and the rank.


class Peer(NamedTuple):
    address: str
    node: str
    host: str


class Listener:
    """A member's port. The token guards it, and `key` belongs to one generation, so no other can join."""

    def __init__(self, key: bytes, host: str, advertise: str | None, token: bytes) -> None:
        self.key, self.token = key, token
        self.password = hmac.digest(key, b"hello", "sha256")
        self.gate = Gate(self.token, host, advertise=advertise)
        self.address = self.gate.address
        inside = socket.socket(socket.AF_UNIX)
        inside.bind(_name_inside_node(key, self.address))
        inside.listen(socket.SOMAXCONN)
        self.gate.add_listener(inside)

    def read_hello(self, sock: socket.socket, generation: int) -> int | None:
        """The caller's number, if it belongs to this generation."""
        try:
            sock.settimeout(CONNECT_TIMEOUT_S)
            password, theirs, peer = HELLO.unpack(receive_exactly(sock, HELLO.size))
        except (OSError, ConnectionLostError):
            return None  # The dialler notices too, and reports the pair.
        return int(peer) if hmac.compare_digest(password, self.password) and theirs == generation else None


def team_of(rank: int, peers: Sequence[Peer]) -> list[int]:
    """The ranks on this one's node."""
    return [other for other, peer in enumerate(peers) if peer.node == peers[rank].node]


def _name_inside_node(key: bytes, address: str) -> bytes:
    """Members of one node skip TCP. The name is abstract, so it leaves no file, and cannot be guessed."""
    return b"\0drumline-" + hmac.digest(key, address.encode(), "sha256").hex().encode()


def connect(
    listener: Listener, rank: int, peers: Sequence[Peer], partners: Sequence[int], generation: int
) -> dict[int, Link]:
    """Dial the lower partners while admitting the higher ones, and close the listener."""
    links: dict[int, Link] = {}
    # One at a time, a hub's handshakes would take a few round trips each.
    dialler = ThreadPoolExecutor(DIALS_AT_ONCE)
    try:
        dials = []
        for peer in (peer for peer in partners if peer < rank):
            inside_node = peers[peer].node == peers[rank].node
            links[peer] = Link(socket.socket(socket.AF_UNIX) if inside_node else new_socket(), rank, peer)
            dials.append(dialler.submit(dial_peer, links[peer], peers[peer].address, listener, generation))
        while len(links) < len(partners):
            for sock in listener.gate.admit(timeout_s=FAILED_DIAL_CHECK_S):
                caller = listener.read_hello(sock, generation)
                if caller is not None and caller in partners and caller not in links:
                    links[caller] = Link(sock, rank, caller)
                else:
                    sock.close()
            for dial in filter(Future.done, dials):
                dial.result()
        for dial in as_completed(dials):
            dial.result()
    except BaseException:
        for link in links.values():
            link.close()
        raise
    finally:
        dialler.shutdown(wait=False, cancel_futures=True)
        listener.gate.close()
    return links


def share_memory(links: Mapping[int, Link], rank: int, members: Sequence[int], name: str) -> int:
    """Empty memory for a node's members. No other process can open it, and it ends with them."""
    leader, *followers = members
    if rank != leader:
        return receive_descriptors(links[leader], 1)[0]
    fd = linux.memfd_create(name)
    for follower in followers:
        with links[follower].blaming_peer():
            socket.send_fds(links[follower].sock, [b"."], [fd])
    return fd


def receive_descriptors(link: Link, count: int) -> list[int]:
    link.await_bytes()
    with link.blaming_peer():
        if not (descriptors := socket.recv_fds(link.sock, 1, count)[1]):
            raise ConnectionResetError
    return descriptors


def dial_peer(link: Link, address: str, listener: Listener, generation: int) -> None:
    with link.blaming_peer():
        link.sock.settimeout(CONNECT_TIMEOUT_S)
        link.sock.connect(
            _name_inside_node(listener.key, address) if link.inside_node else split_address(address)
        )
        # The peer may still be importing the user's modules.
        sock = introduce(link.sock, address, listener.token, link.await_bytes)
        sock.sendall(HELLO.pack(listener.password, generation, link.rank))
        link.use(sock)

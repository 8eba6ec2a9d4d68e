"""Connects a member to its partners, afresh in each generation."""

import hmac
import select
import socket
import struct
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from drumline.rpc.auth import Gate, introduce
from drumline.rpc.sockets import new_socket, receive_exactly, split_address
from drumline.training.collectives.link import Link, lost

CONNECT_TIMEOUT_S = 4.0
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


def _name_inside_node(key: bytes, address: str) -> bytes:
    """Members of one node skip TCP. The name is abstract, so it leaves no file, and cannot be guessed."""
    return b"\0drumline-" + hmac.digest(key, address.encode(), "sha256").hex().encode()


def connect(
    listener: Listener,
    rank: int,
    peers: Sequence[Peer],
    partners: Sequence[int],
    generation: int,
    spin_s: float,
) -> dict[int, Link]:
    """Dial the lower partners, then admit the higher ones, and close the listener."""
    links: dict[int, Link] = {}
    try:
        for peer in sorted(peer for peer in partners if peer < rank):
            inside_node = peers[peer].node == peers[rank].node
            link = Link(socket.socket(socket.AF_UNIX) if inside_node else new_socket(), rank, peer, spin_s)
            links[peer] = link
            _dial(link, peers[peer].address, listener, generation)
        while len(links) < len(partners):
            for sock in listener.gate.admit(timeout_s=60):
                password, theirs, peer = _read_hello(sock)
                is_ours = hmac.compare_digest(password, listener.password) and theirs == generation
                if is_ours and peer in partners and peer not in links:
                    links[peer] = Link(sock, rank, peer, spin_s)
                else:
                    sock.close()
    except BaseException:
        for link in links.values():
            link.sock.close()
        raise
    finally:
        listener.gate.close()
    return links


def _dial(link: Link, address: str, listener: Listener, generation: int) -> None:
    try:
        link.sock.settimeout(CONNECT_TIMEOUT_S)
        link.sock.connect(
            _name_inside_node(listener.key, address) if link.inside_node else split_address(address)
        )
        # The peer may still be importing the user's modules.
        sock = introduce(link.sock, address, listener.token, partial(link.wait, select.POLLIN))
        sock.sendall(HELLO.pack(listener.password, generation, link.rank))
        link.use(sock)
    except OSError as error:
        raise lost(link.rank, link.peer, error) from None


def _read_hello(sock: socket.socket) -> tuple[bytes, int, int]:
    try:
        sock.settimeout(CONNECT_TIMEOUT_S)
        return HELLO.unpack(receive_exactly(sock, HELLO.size))
    except OSError:
        return b"", -1, -1  # The dialler notices too, and reports the pair.

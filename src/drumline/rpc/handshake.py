"""How a connection begins: both ends prove that they know the token before anything is decoded.

One that leaves the host is TLS from its first byte. Inside a host, or with a token that opts out, the ends
answer each other's challenges and go on in plain text. Each end decides from what it alone knows, and plain
text needs both to agree, so an attacker on the network cannot force plain text.
"""

import hmac
import os
import socket
from collections.abc import Generator

from drumline.errors import ClusterUnavailableError
from drumline.rpc.frames import ConnectionLostError
from drumline.rpc.sockets import is_loopback
from drumline.rpc.tls import HANDSHAKE_RECORD, HandshakeError, receive_record, shake_hands

# The choice is part of the token, which is the one setting that a whole cluster must share.
UNENCRYPTED_PREFIX = "unencrypted-"
MAGIC = b"DRUMLN\x00\x02"  # Ends with the protocol's version.
NONCE_BYTES, PROOF_BYTES = 16, 32
USE_TLS = MAGIC + bytes(NONCE_BYTES)  # In place of a greeting.
NO_TLS = b"\x15\x03\x03\x00\x02\x02\x31"  # TLS's alert "access denied", from a server that has opted out.

# Yields how many bytes it needs next, and returns the socket to go on with.
Handshake = Generator[int, bytes, socket.socket]


class WrongKeyError(ConnectionLostError, ClusterUnavailableError):
    """The peer does not share this cluster's token."""


def opts_out(key: bytes) -> bool:
    return key.startswith(UNENCRYPTED_PREFIX.encode())


def encrypts(key: bytes, host: str) -> bool:
    """Whether traffic to or from this address must be encrypted, if it can leave the host."""
    return not opts_out(key) and not is_loopback(host)


def _needs_tls(sock: socket.socket, key: bytes) -> bool:
    if sock.family == socket.AF_UNIX:
        return False
    peer = sock.getpeername()[0]
    return encrypts(key, peer) and peer != sock.getsockname()[0]


def _proof(key: bytes, role: bytes, greeting: bytes, nonce: bytes) -> bytes:
    return hmac.digest(key, role + greeting + nonce, "sha256")


def _plain_refusal(has_opted_out: bool) -> bytes:
    """In place of a proof. It lets the caller tell a wrong token from a crash, and from the other setting."""
    return bytes([has_opted_out]) * PROOF_BYTES


def _refused(address: str, key: bytes, settings_differ: bool) -> WrongKeyError:
    if not settings_differ:
        return WrongKeyError(f"{address} refused the token: it belongs to another cluster")
    has, lacks = ("this token", "that cluster's") if opts_out(key) else ("that cluster's token", "this one")
    return WrongKeyError(
        f"{address} refused the token: {has} opts out of encryption, as it begins with "
        f"{UNENCRYPTED_PREFIX!r}, but {lacks} does not. Give every host and program the same token"
    )


def as_caller(sock: socket.socket, key: bytes, address: str) -> Handshake:
    if not _needs_tls(sock, key):
        sock.sendall(MAGIC)
        if not (greeting := (yield len(USE_TLS))).startswith(MAGIC):
            raise ConnectionLostError("the peer does not speak this version of Drumline's protocol")
        if greeting != USE_TLS:  # Behind a forwarded port, only the server sees that the caller is far.
            nonce = os.urandom(NONCE_BYTES)
            sock.sendall(nonce + _proof(key, b"caller", greeting, nonce))
            proof = yield PROOF_BYTES
            if not hmac.compare_digest(proof, _proof(key, b"server", greeting, nonce)):
                raise _refused(address, key, settings_differ=proof == _plain_refusal(not opts_out(key)))
            return sock
        if opts_out(key):
            raise _refused(address, key, settings_differ=True)
    try:
        return (yield from shake_hands(sock, key, serves=False))
    except HandshakeError as error:
        settings_differ = "alert access denied" in str(error)
        if settings_differ or "certificate verify failed" in str(error):
            raise _refused(address, key, settings_differ) from None
        raise


def as_server(sock: socket.socket, key: bytes) -> Handshake:
    """Raises `OSError` for a caller that is not to be admitted."""
    if (begun := (yield 1)) != HANDSHAKE_RECORD:
        if begun + (yield len(MAGIC) - 1) != MAGIC:
            sock.sendall(USE_TLS)  # Tells another release which version this is.
            raise ConnectionLostError("the caller speaks another protocol")
        if not _needs_tls(sock, key):
            sock.sendall(greeting := MAGIC + os.urandom(NONCE_BYTES))
            answer = yield NONCE_BYTES + PROOF_BYTES
            nonce, proof = answer[:NONCE_BYTES], answer[NONCE_BYTES:]
            if not hmac.compare_digest(proof, _proof(key, b"caller", greeting, nonce)):
                sock.sendall(_plain_refusal(opts_out(key)))
                raise WrongKeyError("the caller has another token")
            sock.sendall(_proof(key, b"server", greeting, nonce))
            return sock
        sock.sendall(USE_TLS)
        begun = b""
    if opts_out(key):
        yield from receive_record(begun)  # Closing with bytes unread would reset the connection.
        sock.sendall(NO_TLS)
        raise WrongKeyError("the caller has not opted out of encryption")
    return (yield from shake_hands(sock, key, serves=True, begun=begun))

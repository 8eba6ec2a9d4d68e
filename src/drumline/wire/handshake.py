"""How a connection begins: both ends prove that they know the token before anything is decoded.

One that leaves the host is TLS from its first byte. Inside a host, or with a token that opts out, the ends
answer each other's challenges and go on in plain text. Each end decides from what it alone knows, and plain
text needs both to agree, so nothing on the network can talk either down.
"""

import hmac
import os
import socket
import ssl
from collections.abc import Generator

from drumline.errors import ClusterUnavailableError
from drumline.wire.frames import ConnectionLostError
from drumline.wire.sockets import is_loopback
from drumline.wire.tls import HANDSHAKE_RECORD, Cipher, TlsSocket

# The choice is part of the token, which is the one setting that a whole cluster must share.
UNENCRYPTED_PREFIX = "unencrypted-"
MAGIC = b"DRUMLN\x00\x02"  # Ends with the protocol's version.
NONCE_BYTES, PROOF_BYTES = 16, 32
USE_TLS = MAGIC + bytes(NONCE_BYTES)  # In place of a greeting.

# Yields how many bytes it needs next, and returns the socket to go on with.
Handshake = Generator[int, bytes, socket.socket]


class WrongKeyError(ConnectionLostError, ClusterUnavailableError):
    """The peer does not share this cluster's token."""


def encrypts(key: bytes, host: str) -> bool:
    """Whether traffic to or from this address must be encrypted, if it can leave the host."""
    return not key.startswith(UNENCRYPTED_PREFIX.encode()) and not is_loopback(host)


def _needs_tls(sock: socket.socket, key: bytes) -> bool:
    if sock.family == socket.AF_UNIX:
        return False
    peer = sock.getpeername()[0]
    return encrypts(key, peer) and peer != sock.getsockname()[0]


def _proof(key: bytes, role: bytes, greeting: bytes, nonce: bytes) -> bytes:
    return hmac.digest(key, role + greeting + nonce, "sha256")


def as_caller(sock: socket.socket, key: bytes, address: str) -> Handshake:
    refusal = WrongKeyError(f"{address} refused the token: it belongs to another cluster")
    if not _needs_tls(sock, key):
        sock.sendall(MAGIC)
        if not (greeting := (yield len(USE_TLS))).startswith(MAGIC):
            raise ConnectionLostError("the peer does not speak this version of Drumline's protocol")
        if greeting != USE_TLS:  # Behind a forwarded port, only the server sees that the caller is far.
            nonce = os.urandom(NONCE_BYTES)
            sock.sendall(nonce + _proof(key, b"caller", greeting, nonce))
            if not hmac.compare_digest((yield PROOF_BYTES), _proof(key, b"server", greeting, nonce)):
                raise refusal
            return sock
    cipher = Cipher(key, serves=False)
    try:
        yield from cipher.shake_hands(sock)
    except ssl.SSLCertVerificationError:
        raise refusal from None
    return TlsSocket(sock, cipher)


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
                sock.sendall(bytes(PROOF_BYTES))  # Lets the caller tell a wrong token from a crash.
                raise WrongKeyError("the caller has another token")
            sock.sendall(_proof(key, b"server", greeting, nonce))
            return sock
        sock.sendall(USE_TLS)
        begun = b""
    cipher = Cipher(key, serves=True)
    yield from cipher.shake_hands(sock, begun)
    return TlsSocket(sock, cipher)

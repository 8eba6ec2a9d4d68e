"""Opens a node's checkpoint files by docs/internals/formats-node.md, without any of Drumline's code."""

import hmac
import json
import struct

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

PACKED_BYTES = 256 * 2**10
_HEADER = struct.Struct("<8sII32s")
_CHUNK_BYTES, _ADDED_BYTES = 16 * 2**10, 28


def _key_for(purpose, secret):
    return hmac.digest(secret, b"sealed " + purpose, "sha256")


def read_manifest(file, token):
    """Raises `InvalidTag`, `ValueError` or `struct.error` for a damaged one."""
    sealed = file.read(_HEADER.unpack(file.read(_HEADER.size))[2])
    return json.loads(AESGCM(_key_for(sealed[:16], token)).decrypt(bytes(12), sealed[16:], b"manifest"))


def part_name(digest, token):
    return _key_for(b"name", _key_for(f"part {digest}".encode(), token))[:16].hex() + ".part"


def read_part(file, digest, size, token):
    cipher, chunks = AESGCM(_key_for(b"chunks ", _key_for(f"part {digest}".encode(), token))), []
    for number, offset in enumerate(range(0, size, _CHUNK_BYTES)):
        sealed = file.read(min(_CHUNK_BYTES, size - offset) + _ADDED_BYTES)
        chunks.append(cipher.decrypt(sealed[:12], sealed[12:], number.to_bytes(8)))
    return b"".join(chunks)

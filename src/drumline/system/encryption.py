"""Encrypts what Drumline keeps on disk, with AES-256-GCM. See docs/internals/formats-node.md."""

import contextlib
import errno
import hmac
import os
import re
import tempfile
import weakref
from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM

# Each has earlier tokens, one on a line. Users set the first, and launchers the second from `old-tokens`.
OLD_TOKEN_VARIABLE, KEPT_TOKEN_VARIABLE = "DRUMLINE_OLD_TOKEN", "DRUMLINE_KEPT_TOKEN"
GIVEN_UP = "lost"  # In place of an old token. Everyone knows this word, so it must open nothing.
RECOVERY_KEY = re.compile(rb"recovery-[0-9a-f]{64}")  # A backup's. It is kept among the old tokens.
RETIRED = b"old-"  # Before a recovery key that a change of token has put out of use.
GIVE_OLD_TOKEN = f"Put that token in ${OLD_TOKEN_VARIABLE}, or in `old-tokens` in the cluster's folder"
_SALT_BYTES, _NONCE_BYTES, _TAG_BYTES = 16, 12, 16
SEAL_BYTES = _SALT_BYTES + _TAG_BYTES  # What `seal` adds.
CHUNK_BYTES = 16 * 2**10
_ADDED_BYTES = _NONCE_BYTES + _TAG_BYTES  # To each chunk.
_CHUNKS_AT_ONCE = 16  # They stay in the processor's cache between the cipher and the system call.


class BrokenSealError(OSError):
    def __init__(self) -> None:
        super().__init__(errno.EBADMSG, "it is cut short, or does not match its seal")


def old_tokens() -> list[bytes]:
    names = KEPT_TOKEN_VARIABLE, OLD_TOKEN_VARIABLE
    return [token for name in names for token in tokens_in(os.environ.get(name, ""))]


def tokens_in(text: str | bytes) -> list[bytes]:
    lines = map(bytes.strip, os.fsencode(text).splitlines())
    return [line for line in lines if line and line != GIVEN_UP.encode()]


def tokens() -> list[bytes]:
    """The first seals, and any of them opens."""
    return [os.environb.get(b"DRUMLINE_TOKEN", b"").strip(), *old_tokens()]


def new_key() -> bytes:
    return os.urandom(32)


def derive(key: bytes, purpose: bytes) -> bytes:
    return hmac.digest(key, b"sealed " + purpose, "sha256")


def _cipher(key: bytes, purpose: bytes) -> "AESGCM":
    # Not at the top: a daemon that has sealed nothing is spared its memory.
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM

    return AESGCM(derive(key, purpose))


def seal(data: bytes | memoryview, key: bytes, label: str) -> bytes:
    """Only the same label opens it, so it cannot pass for something else. Each salt gives a new key."""
    salt = os.urandom(_SALT_BYTES)
    return salt + _cipher(key, salt).encrypt(bytes(_NONCE_BYTES), data, os.fsencode(label))


def unseal(sealed: bytes | memoryview, keys: Iterable[bytes], label: str) -> bytes | None:
    """None if it has changed, or if none of the keys sealed it."""
    from cryptography.exceptions import InvalidTag

    salt, rest = bytes(sealed[:_SALT_BYTES]), memoryview(sealed)[_SALT_BYTES:]
    for key in keys:
        with contextlib.suppress(InvalidTag):
            return _cipher(key, salt).decrypt(bytes(_NONCE_BYTES), rest, os.fsencode(label))
    return None


def keystream(counters: memoryview, key: bytes) -> bytes:
    """For AES in counter mode at scattered places: 16 bytes for each counter of 16 bytes."""
    from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

    return Cipher(algorithms.AES(key), modes.ECB()).encryptor().update(counters)


def stored_size(size: int) -> int:
    """Of so many bytes in `Chunks`."""
    return size + -(-size // CHUNK_BYTES) * _ADDED_BYTES


class Chunks:
    """Bytes in a file from `start` on, sealed chunk by chunk, so that any range is cheap to read.

    Each has a random nonce, since a place may be written twice. The file's owner knows its size.
    """

    def __init__(self, fd: int, key: bytes, label: str, start: int = 0) -> None:
        self._fd, self._cipher, self._start = fd, _cipher(key, b"chunks " + label.encode()), start

    def write(self, offset: int, views: Iterable[memoryview]) -> None:
        """Whole chunks, or the last bytes."""
        assert offset % CHUNK_BYTES == 0
        chunks = enumerate(in_chunks(views, CHUNK_BYTES), offset // CHUNK_BYTES)
        position, room = self._start + stored_size(offset), None
        while batch := list(islice(chunks, _CHUNKS_AT_ONCE)):
            room = room or memoryview(bytearray(sum(len(chunk) + _ADDED_BYTES for _, chunk in batch)))
            nonces, end = os.urandom(_NONCE_BYTES * len(batch)), 0
            for index, (number, chunk) in enumerate(batch):
                sealed = room[end : (end := end + len(chunk) + _ADDED_BYTES)]
                sealed[:_NONCE_BYTES] = nonce = nonces[index * _NONCE_BYTES : (index + 1) * _NONCE_BYTES]
                self._cipher.encrypt_into(nonce, chunk, number.to_bytes(8), sealed[_NONCE_BYTES:])
            rest = room[:end]
            while rest:
                position += (count := os.pwrite(self._fd, rest, position))
                rest = rest[count:]

    def read_into(self, size: int, offset: int, target: memoryview) -> None:
        """Raises `OSError` unless these are the bytes that were written."""
        from cryptography.exceptions import InvalidTag

        end = offset + len(target)
        for at, sealed in self._stored(offset - offset % CHUNK_BYTES, min(end + -end % CHUNK_BYTES, size)):
            nonce, rest, number = sealed[:_NONCE_BYTES], sealed[_NONCE_BYTES:], at // CHUNK_BYTES
            part = target[max(at - offset, 0) : at + CHUNK_BYTES - offset]
            try:
                if len(part) == len(sealed) - _ADDED_BYTES:
                    self._cipher.decrypt_into(nonce, rest, number.to_bytes(8), part)
                else:
                    whole = memoryview(self._cipher.decrypt(nonce, rest, number.to_bytes(8)))
                    part[:] = whole[max(offset - at, 0) : end - at]
            except InvalidTag:
                raise BrokenSealError from None

    def _stored(self, first: int, stop: int) -> Iterator[tuple[int, memoryview]]:
        """Each chunk's offset, and its bytes as they lie in the file."""
        for offset in range(first, stop, CHUNK_BYTES * _CHUNKS_AT_ONCE):
            length = stored_size(min(stop - offset, CHUNK_BYTES * _CHUNKS_AT_ONCE))
            data = memoryview(os.pread(self._fd, length, self._start + stored_size(offset)))
            if len(data) < length:
                raise BrokenSealError
            for at in range(0, length, CHUNK_BYTES + _ADDED_BYTES):
                yield offset, data[at : at + CHUNK_BYTES + _ADDED_BYTES]
                offset += CHUNK_BYTES


class ScratchFile:
    """It has no name, and its key is only in memory, so nothing of it outlasts this object."""

    def __init__(self, folder: Path | str | None) -> None:
        with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
            fd = os.dup(file.fileno())
        self.close = weakref.finalize(self, os.close, fd)
        self._chunks, self._written = Chunks(fd, new_key(), ""), 0
        self._rest = b""  # Less than a chunk.

    @property
    def size(self) -> int:
        return self._written + len(self._rest)

    def append(self, data: bytes | memoryview) -> None:
        """If it raises, nothing was added."""
        view = memoryview(data).cast("B")
        if whole := (len(self._rest) + len(view)) // CHUNK_BYTES * CHUNK_BYTES:
            taken = whole - len(self._rest)
            self._chunks.write(self._written, [memoryview(self._rest), view[:taken]])
            self._written, self._rest, view = self._written + whole, b"", view[taken:]
        self._rest += view

    def read(self, start: int, stop: int) -> bytearray:
        data = bytearray(stop - start)
        if on_disk := max(min(stop, self._written) - start, 0):
            self._chunks.read_into(self._written, start, memoryview(data)[:on_disk])
        data[on_disk:] = self._rest[max(start - self._written, 0) : max(stop - self._written, 0)]
        return data


def in_chunks(views: Iterable[memoryview], length: int) -> Iterator[bytes | memoryview]:
    """The same bytes, `length` at a time. Only a chunk that spans several views is copied."""
    begun, missing = list[memoryview](), length
    for view in views:
        at = 0
        while len(view) - at >= missing:
            last = view[at : (at := at + missing)]
            yield b"".join([*begun, last]) if begun else last
            begun, missing = [], length
        if at < len(view):
            begun.append(view[at:])
            missing -= len(view) - at
    if begun:
        yield b"".join(begun)

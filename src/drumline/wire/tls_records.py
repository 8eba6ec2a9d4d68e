"""The records of a TLS 1.3 connection whose handshake is over (RFC 8446, sections 5 and 7).

As with the kernel's TLS, OpenSSL agrees on the secrets, and the records are sealed outside it. That takes
about half the CPU time: see journal/encryption.md.
"""

import itertools
from collections import deque
from collections.abc import Iterator, Sequence

from drumline.wire.frames import ConnectionLostError

RECORD_BYTES = 2**14  # The most plain text in a record.
HEADER_BYTES, TAG_BYTES, NONCE_BYTES = 5, 16, 12
OVERHEAD_BYTES = HEADER_BYTES + 1 + TAG_BYTES  # The one byte is the record's type, which follows its text.
RECORD_TYPES = range(20, 24)
HANDSHAKE, DATA = b"\x16", b"\x17"
KEY_UPDATE = b"\x18\x00\x00\x01\x00" + HANDSHAKE
RECORDS_PER_KEY = 2**24  # AES-GCM keeps its safety margin for 2**24.5.


def record_bytes(data: bytes | memoryview, at: int = 0) -> int:
    """The size of the record whose header is at that place."""
    size = HEADER_BYTES + (data[at + 3] << 8 | data[at + 4])
    if data[at] not in RECORD_TYPES or size > RECORD_BYTES + OVERHEAD_BYTES:
        raise ConnectionLostError("the peer does not speak this version of Drumline's protocol")
    return size


class _Keys:
    """Protects the records that go one way. No nonce is used twice, even if threads race."""

    def __init__(self, suite: str, secret: bytes) -> None:
        # Not at the top: a cluster on one host is spared the library's memory.
        from cryptography.exceptions import InvalidTag
        from cryptography.hazmat.primitives.ciphers.aead import AESGCM, ChaCha20Poly1305
        from cryptography.hazmat.primitives.hashes import SHA256, SHA384
        from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

        suites: dict[str, tuple[type[AESGCM | ChaCha20Poly1305], int, SHA256 | SHA384]] = {
            "TLS_AES_256_GCM_SHA384": (AESGCM, 32, SHA384()),
            "TLS_AES_128_GCM_SHA256": (AESGCM, 16, SHA256()),
            "TLS_CHACHA20_POLY1305_SHA256": (ChaCha20Poly1305, 32, SHA256()),
        }
        if suite not in suites:
            raise ConnectionLostError(f"OpenSSL chose {suite}, but Drumline needs one of {', '.join(suites)}")
        algorithm, key_bytes, digest = suites[suite]

        def expand(label: bytes, size: int) -> bytes:
            label = b"tls13 " + label
            return HKDFExpand(digest, size, bytes([0, size, len(label), *label, 0])).derive(secret)

        self._suite, self._next_secret = suite, expand(b"traffic upd", len(secret))
        self._aead, self._invalid_tag = algorithm(expand(b"key", key_bytes)), InvalidTag
        self._iv, self._numbers = int.from_bytes(expand(b"iv", NONCE_BYTES)), itertools.count()
        self.is_worn = False

    def successor(self) -> "_Keys":
        return _Keys(self._suite, self._next_secret)

    def seal(self, typed_text: bytes) -> tuple[bytes, bytes]:
        """A record's header and body."""
        if (number := next(self._numbers)) >= RECORDS_PER_KEY:
            self.is_worn = True
        header = b"\x17\x03\x03" + (len(typed_text) + TAG_BYTES).to_bytes(2)
        return header, self._aead.encrypt((self._iv ^ number).to_bytes(NONCE_BYTES), typed_text, header)

    def open_into(self, record: memoryview, typed_text: memoryview) -> None:
        nonce = (self._iv ^ next(self._numbers)).to_bytes(NONCE_BYTES)
        try:
            self._aead.decrypt_into(nonce, record[HEADER_BYTES:], record[:HEADER_BYTES], typed_text)
        except self._invalid_tag:
            raise ConnectionLostError("the peer's bytes were changed on the way") from None


class Cipher:
    """One end of a TLS connection, without its I/O. One thread may encrypt while another decrypts.

    A record that was changed, replayed or reordered raises `ConnectionLostError`. So does any that holds
    neither data nor a key update, such as an alert.
    """

    def __init__(self, suite: str, own_secret: bytes, peer_secret: bytes) -> None:
        self._own, self._peer = _Keys(suite, own_secret), _Keys(suite, peer_secret)
        self.unfinished = b""  # The start of a record whose end has not arrived.
        self.unread = memoryview(b"")  # Plain text for which the targets had no room.

    def encrypt(self, parts: Sequence[bytes | memoryview]) -> list[bytes]:
        """Full records of the parts' bytes, and a last one of the rest, as buffers to send in order."""
        sealed: list[bytes] = []
        if self._own.is_worn and any(parts):  # Alone, it would make an idle socket readable.
            sealed += self._own.seal(KEY_UPDATE)
            self._own = self._own.successor()
        seal, room = self._own.seal, RECORD_BYTES
        pieces: list[bytes | memoryview] = []
        for part in parts:
            while len(part) >= room:
                part = memoryview(part)
                sealed += seal(b"".join([*pieces, part[:room], DATA]))
                part, pieces, room = part[room:], [], RECORD_BYTES
            pieces.append(part)
            room -= len(part)
        if room < RECORD_BYTES:
            sealed += seal(b"".join([*pieces, DATA]))
        return sealed

    def decrypt(self, data: bytes) -> memoryview:
        """The plain text of every record that these bytes complete."""
        data = self.unfinished + data
        text, count = memoryview(bytearray(len(data))), 0
        for record in self._records_in(memoryview(data)):
            count += self._open_into(record, text[count:])
        return text[:count]

    def decrypt_into(self, data: memoryview, targets: deque[memoryview]) -> int:
        """Fill the targets, and drop what was filled from them. Any of their later bytes may change too.

        `data` begins with `unfinished`. Only its last record may overflow the targets.
        """
        total = 0
        for record in self._records_in(data):
            if len(targets[0]) > len(record) - OVERHEAD_BYTES:
                total += (count := self._open_into(record, targets[0]))
                targets[0] = targets[0][count:]
            else:
                text = memoryview(bytearray(len(record)))
                self.unread = text[: self._open_into(record, text)]
                total += self.read_into(targets)
        return total

    def read_into(self, targets: deque[memoryview]) -> int:
        """Move `unread` into the targets, and drop what was filled from them."""
        text, total = self.unread, 0
        while text and targets:
            target = targets.popleft()
            count = min(len(target), len(text))
            target[:count], text, total = text[:count], text[count:], total + count
            if count < len(target):
                targets.appendleft(target[count:])
        self.unread = text or memoryview(b"")  # An empty slice would keep the whole record alive.
        return total

    def _records_in(self, data: memoryview) -> Iterator[memoryview]:
        at, size = 0, len(data)
        while at + HEADER_BYTES <= size and (end := at + record_bytes(data, at)) <= size:
            yield data[at:end]
            at = end
        self.unfinished = bytes(data[at:])

    def _open_into(self, record: memoryview, target: memoryview) -> int:
        """Returns the size of the text. The target needs room for one byte more."""
        if (size := len(record) - OVERHEAD_BYTES) < 0:
            raise ConnectionLostError("the peer sent a record that is too short")
        self._peer.open_into(record, typed_text := target[: size + 1])
        if typed_text[size] == DATA[0]:
            return size
        if typed_text != KEY_UPDATE:
            raise ConnectionLostError("the peer ended the encrypted connection")
        self._peer = self._peer.successor()
        return 0

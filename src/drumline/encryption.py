"""Encrypts what Drumline keeps on disk, with AES-256-GCM. docs/formats-node.md gives the formats."""

import contextlib
import errno
import hmac
import os
from collections.abc import Iterable
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM

# Each has earlier tokens, one on a line. Users set the first, and launchers the second from `old-tokens`.
OLD_TOKEN_VARIABLE, KEPT_TOKEN_VARIABLE = "DRUMLINE_OLD_TOKEN", "DRUMLINE_KEPT_TOKEN"
_SALT_BYTES, _NONCE_BYTES, _TAG_BYTES = 16, 12, 16
SEAL_BYTES = _SALT_BYTES + _TAG_BYTES  # What `seal` adds.


class BrokenSealError(OSError):
    def __init__(self) -> None:
        super().__init__(errno.EBADMSG, "it has changed since it was sealed")


def old_tokens() -> list[bytes]:
    texts = (os.fsencode(os.environ.get(name, "")) for name in (KEPT_TOKEN_VARIABLE, OLD_TOKEN_VARIABLE))
    return [token for text in texts for line in text.splitlines() if (token := line.strip())]


def tokens() -> list[bytes]:
    """The first seals, and any of them opens."""
    return [os.environb.get(b"DRUMLINE_TOKEN", b"").strip(), *old_tokens()]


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

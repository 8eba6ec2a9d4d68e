"""The variables that a loop has changed, as checkpoints keep them: encrypted, since they may be secrets.

Each is sealed under the cluster's token. A rebuilt or private cluster has another, so each is also sealed
under the value that set-up gave it, which a resumed run has again.
"""

import contextlib
import hmac
import os
import re
import sys

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

# A credential, as `NAME=value`. A short value is a setting, as in SORT_KEY=city or MAX_TOKENS=512.
_CREDENTIAL = re.compile(
    r"[^=]*(PASSW|PASSPHRASE|SECRET)|[^=]*(KEY|TOKEN|AUTH|CRED|COOKIE)[^=]*=.{16}|.*://[^/]*:[^/]*@",
    re.IGNORECASE | re.DOTALL,
)


def _cipher_of(key: bytes) -> AESSIV:
    """Equal values give equal bytes, as copies of a rank need."""
    return AESSIV(hmac.digest(key, b"variables in checkpoints", "sha512"))


_CIPHER = _cipher_of(os.environb.get(b"DRUMLINE_TOKEN", b""))  # Taken before any of the user's code runs.


def seal(name: str, first: str | None, now: str | None) -> tuple[bytes, ...]:
    """`first` is its value where the loop began. None means that it was not set."""
    values = msgspec.msgpack.encode([None if each is None else os.fsencode(each) for each in (first, now)])
    is_exposed = not first and now and _CREDENTIAL.match(f"{name}={now}")  # Anyone has an empty key.
    return tuple(
        each.encrypt(values, [os.fsencode(name)]) for each in _ciphers(first)[: 1 if is_exposed else 2]
    )


def value_to_restore(
    name: str, sealed: tuple[bytes, ...] | bytes, first: str | None, is_new_run: bool
) -> str | None:
    """A new run whose set-up gives another value than the saved run's did, such as a new key, keeps it."""
    seals = sealed if isinstance(sealed, tuple) else (sealed,)
    for cipher, each in zip(_ciphers(first), seals, strict=False):
        with contextlib.suppress(InvalidTag):
            values = msgspec.msgpack.decode(cipher.decrypt(each, [os.fsencode(name)]))
            saved_first, saved = (None if value is None else os.fsdecode(value) for value in values)
            return first if is_new_run and saved_first != first else saved
    if not (is_new_run and len(seals) > 1):
        print(
            f"drumline: the loop had changed ${name}, which is not restored, since it may be a secret and "
            "the checkpoint was saved under another token",
            file=sys.stderr,
        )
    return first


def _ciphers(first: str | None) -> list[AESSIV]:
    return [_CIPHER, _cipher_of(os.fsencode(first or ""))]

"""The variables that a loop has changed, as checkpoints keep them: encrypted, since they may be secrets."""

import hmac
import os
import sys

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

# Taken before any of the user's code runs. Equal values give equal bytes, as copies of a rank need.
_CIPHER = AESSIV(hmac.digest(os.environb.get(b"DRUMLINE_TOKEN", b""), b"variables in checkpoints", "sha512"))


def seal(name: str, first: str | None, now: str | None) -> bytes:
    """`first` is its value where the loop began. None means that it was not set."""
    values = [None if each is None else os.fsencode(each) for each in (first, now)]
    return _CIPHER.encrypt(msgspec.msgpack.encode(values), [os.fsencode(name)])


def value_to_restore(name: str, sealed: bytes, first: str | None, is_new_run: bool) -> str | None:
    """A new run whose set-up gives another value than the saved run's did, such as a new key, keeps it."""
    try:
        values = msgspec.msgpack.decode(_CIPHER.decrypt(sealed, [os.fsencode(name)]))
    except InvalidTag:
        print(
            f"drumline: the loop had changed ${name}, which is not restored, since the checkpoint was saved "
            "under another token",
            file=sys.stderr,
        )
        return first
    saved_first, saved = (None if each is None else os.fsdecode(each) for each in values)
    return first if is_new_run and saved_first != first else saved

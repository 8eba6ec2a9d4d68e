"""The variables that a loop has changed, as checkpoints keep them.

Any of them may be a secret, so all are encrypted under the cluster's token, which the backup does not hold.
"""

import contextlib
import hmac
import os

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from drumline.errors import ResumeError
from drumline.protocol.sealed_variables import OLD_TOKEN_VARIABLE

_GIVEN_UP = "lost"


def _cipher_of(key: bytes) -> AESSIV:
    """Equal values give equal bytes, as copies of a rank need."""
    return AESSIV(hmac.digest(key, b"variables in checkpoints", "sha512"))


_CIPHER = _cipher_of(os.environb.get(b"DRUMLINE_TOKEN", b""))  # Taken before any of the user's code runs.


def seal(name: str, first: str | None, now: str | None) -> bytes:
    """`first` is its value where the loop began. None means that it was not set."""
    values = msgspec.msgpack.encode([None if each is None else os.fsencode(each) for each in (first, now)])
    return _CIPHER.encrypt(values, [os.fsencode(name)])


def value_to_restore(
    name: str, sealed: tuple[bytes, ...] | bytes, first: str | None, is_new_run: bool
) -> str | None:
    """A new run whose set-up gives another value than the saved run's did, such as a new key, keeps it."""
    by_token, *by_first = sealed if isinstance(sealed, tuple) else (sealed,)
    old_token = os.environ.get(OLD_TOKEN_VARIABLE, "").strip()
    tries = [(_CIPHER, by_token), (_cipher_of(os.fsencode(old_token)), by_token)]
    # Release 0.5.0 also sealed most under the value that set-up gave them.
    tries += [(_cipher_of(os.fsencode(first or "")), each) for each in by_first]
    for cipher, each in tries:
        with contextlib.suppress(InvalidTag):
            values = msgspec.msgpack.decode(cipher.decrypt(each, [os.fsencode(name)]))
            saved_first, saved = (None if value is None else os.fsdecode(value) for value in values)
            return first if is_new_run and saved_first != first else saved
    if old_token == _GIVEN_UP or (is_new_run and by_first):
        return first
    raise ResumeError(
        f"the loop had changed ${name}, and its checkpoint was saved under another token, which alone opens "
        f"that value. Put that cluster's token in ${OLD_TOKEN_VARIABLE}, as with `submit --env`. If you no "
        f"longer have it, {OLD_TOKEN_VARIABLE}={_GIVEN_UP} goes on with the value that set-up gives"
    )

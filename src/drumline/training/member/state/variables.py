"""The variables that a loop has changed, as checkpoints keep them.

Any of them may be a secret, so all are encrypted under the cluster's token, which the backup does not hold.
Under another token, one that a library's import had set comes from importing that library again.
"""

import contextlib
import functools
import hmac
import importlib
import os
import sys
import traceback

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from drumline.errors import ResumeError
from drumline.protocol.sealed_variables import OLD_TOKEN_VARIABLE
from drumline.runtime.ownership import is_users

_GIVEN_UP = "lost"
set_by_imports: dict[str, tuple[str, str]] = {}  # By name: the library's module, and the value that it gave.


def _cipher_of(key: bytes) -> AESSIV:
    """Equal values give equal bytes, as copies of a rank need."""
    return AESSIV(hmac.digest(key, b"variables in checkpoints", "sha512"))


_CIPHER = _cipher_of(os.environb.get(b"DRUMLINE_TOKEN", b""))  # Taken before any of the user's code runs.


@functools.cache
def watch_imports() -> None:
    """An audit hook would see this too, but would slow every call of `id`."""
    putenv = os.putenv

    def noting(name: str | bytes, value: str | bytes, /) -> None:
        putenv(name, value)
        frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
        top = next((frame.f_globals for frame in frames if frame.f_code.co_name == "<module>"), {})
        is_importing = getattr(top.get("__spec__"), "_initializing", False)
        if is_importing and not is_users(module := top["__name__"]):
            set_by_imports[os.fsdecode(name)] = module, os.fsdecode(value)

    os.putenv = noting  # type: ignore[assignment]


def importer_of(name: str, value: str | None) -> str | None:
    module, given = set_by_imports.get(name, (None, None))
    return module if given == value else None


def seal(name: str, first: str | None, now: str | None) -> bytes:
    """`first` is its value where the loop began. None means that it was not set."""
    values = msgspec.msgpack.encode([None if each is None else os.fsencode(each) for each in (first, now)])
    return _CIPHER.encrypt(values, [os.fsencode(name)])


def value_to_restore(
    name: str,
    sealed: tuple[bytes, ...] | bytes,
    first: str | None,
    is_new_run: bool,
    importer: str | None = None,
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
    if importer:
        with contextlib.suppress(ImportError):
            importlib.import_module(importer)
            return os.environ.get(name)
    if old_token == _GIVEN_UP or (is_new_run and by_first):
        return first
    raise ResumeError(
        f"the loop had changed ${name}, and its checkpoint was saved under another token, which alone opens "
        f"that value. Put that cluster's token in ${OLD_TOKEN_VARIABLE}, as with `submit --env`. If you no "
        f"longer have it, {OLD_TOKEN_VARIABLE}={_GIVEN_UP} goes on with the value that set-up gives"
    )

"""What the user may have changed before submitting a job again with its key."""

import functools
import hashlib
import hmac
import os
import sys
from collections.abc import Callable
from pathlib import Path

from drumline.protocol import libraries
from drumline.protocol.types import (
    FIRST_ID_VARIABLE,
    LAST_END_VARIABLE,
    NONCE_VARIABLE,
    OR_EARLIER,
    RELEASE_VARIABLE,
    SENT_VARIABLES,
)

_INCLUDED_VARIABLE, _MODULES_VARIABLE = "DRUMLINE_INCLUDED", "DRUMLINE_MODULES"

# Each raises `ResumeError` if the program must not end well as things stand.
checks_at_end: set[Callable[[], None]] = set()


def digest_included_files(script: Path) -> None:
    """Call it before the program runs, since that may write into its folder."""
    included, modules = hashlib.sha1(), hashlib.sha1(ascii(sys.argv[1:]).encode())
    for path in sorted(script.parent.rglob("*")):
        if path != script and path.is_file():
            digest = modules if path.suffix == ".py" else included
            digest.update(bytes(path.relative_to(script.parent)) + hashlib.sha1(path.read_bytes()).digest())
    os.environ[_INCLUDED_VARIABLE], os.environ[_MODULES_VARIABLE] = included.hexdigest(), modules.hexdigest()


def settings_digest() -> str:
    """Of all that `submit` sent but the script: its modules, files, arguments and variables."""
    sent = sorted(variable_digests().items()) if _MODULES_VARIABLE in os.environ else ()
    return ascii([os.getenv(_INCLUDED_VARIABLE), os.getenv(_MODULES_VARIABLE), sent])


def included_digest() -> str:
    """Of all that `submit` sent beside the script and its modules."""
    return os.environ[_INCLUDED_VARIABLE]


@functools.cache
def lock_digest() -> str:
    """Of the job's own libraries, or of its having none."""
    return hashlib.sha1(os.getenv(libraries.VARIABLE, "").encode()).hexdigest()[:12]


def last_end() -> float:
    """When the job ended before this retry, or 0 if it is none."""
    return float(os.environ.get(LAST_END_VARIABLE, "0").removesuffix(OR_EARLIER))


def is_last_end_exact() -> bool:
    return not os.environ.get(LAST_END_VARIABLE, "").endswith(OR_EARLIER)


def variable_digests(key: bytes | None = None) -> dict[str, str]:
    """Of those from `submit --env`. A job of release 0.4.0 has no nonce, and the token as their key."""
    names = set(os.environ.get(SENT_VARIABLES, "").split()) - {
        LAST_END_VARIABLE,
        FIRST_ID_VARIABLE,
        NONCE_VARIABLE,
        RELEASE_VARIABLE,
    }
    values = {name: os.fsencode(os.getenv(name, "")) for name in names}
    if key and not os.environ.get(NONCE_VARIABLE):
        return {name: hmac.digest(key, value, "sha256")[:8].hex() for name, value in values.items()}
    return {name: _secret_digest(value) for name, value in values.items()}


@functools.cache
def _secret_digest(value: bytes) -> str:
    """A value may be a secret, so guessing it must be slow."""
    salt = os.environ.get(NONCE_VARIABLE, "").encode()
    return hashlib.scrypt(value, salt=salt, n=2**13, r=8, p=1, dklen=8).hex()


def changed_variables(old: dict[str, str], new: dict[str, str]) -> list[str]:
    return sorted({name for name, _ in old.items() ^ new.items()})

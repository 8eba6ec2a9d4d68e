"""What the user may have changed before submitting a job again with its key."""

import hashlib
import hmac
import os
from pathlib import Path

from drumline.protocol.types import LAST_END_VARIABLE, NONCE_VARIABLE, SENT_VARIABLES

_INCLUDED_VARIABLE = "DRUMLINE_INCLUDED"


def digest_included_files(script: Path) -> None:
    """Call it before the program runs, since that may write into its folder."""
    digest = hashlib.sha1()
    for path in sorted(script.parent.rglob("*")):
        if path != script and path.suffix != ".py" and path.is_file():
            digest.update(bytes(path.relative_to(script.parent)) + hashlib.sha1(path.read_bytes()).digest())
    os.environ[_INCLUDED_VARIABLE] = digest.hexdigest()


def included_digest() -> str:
    """Of all that `submit` sent beside the script and its modules."""
    return os.environ[_INCLUDED_VARIABLE]


def last_end() -> float:
    """When the job ended before this retry, or 0 if it is none."""
    return float(os.environ.get(LAST_END_VARIABLE, 0))


def variable_digests(key: bytes) -> dict[str, str]:
    """Of those from `submit --env`. They may be secrets, which a digest without a key could give away."""
    names = set(os.environ.get(SENT_VARIABLES, "").split()) - {LAST_END_VARIABLE, NONCE_VARIABLE}
    return {name: hmac.digest(key, os.fsencode(os.getenv(name, "")), "sha256")[:8].hex() for name in names}


def changed_variables(old: dict[str, str], new: dict[str, str]) -> list[str]:
    return sorted({name for name, _ in old.items() ^ new.items()})

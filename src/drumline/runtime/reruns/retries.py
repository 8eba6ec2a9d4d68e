"""What the user may have changed before submitting a job again with its key."""

import hmac
import os

from drumline.protocol.types import LAST_END_VARIABLE, NONCE_VARIABLE, SENT_VARIABLES


def last_end() -> float:
    """When the job ended before this retry, or 0 if it is none."""
    return float(os.environ.get(LAST_END_VARIABLE, 0))


def variable_digests(key: bytes) -> dict[str, str]:
    """Of those from `submit --env`. They may be secrets, which a digest without a key could give away."""
    names = set(os.environ.get(SENT_VARIABLES, "").split()) - {LAST_END_VARIABLE, NONCE_VARIABLE}
    return {name: hmac.digest(key, os.fsencode(os.getenv(name, "")), "sha256")[:8].hex() for name in names}


def changed_variables(old: dict[str, str], new: dict[str, str]) -> list[str]:
    return sorted({name for name, _ in old.items() ^ new.items()})

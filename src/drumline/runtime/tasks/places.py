"""Where in a gang a call stems from. The calls that a member makes inherit its place."""

import hashlib
import hmac
import os
from collections.abc import Callable
from typing import NamedTuple

from drumline.protocol.types import NONCE_VARIABLE
from drumline.runtime.tasks.messages import TaskSpec


class GangPlace(NamedTuple):
    run: int  # Drawn by `train`, so no run of any cluster has the same.
    process: int  # Drawn by the member, so one that repeats lost steps has another.
    rank: int
    step: int
    is_deterministic: int


member_place: Callable[[], GangPlace] | None = None  # Set in a gang's member.


def place_of(call: TaskSpec) -> GangPlace | None:
    if member_place:
        return member_place()
    return GangPlace(*call.place) if call.place else None


def new_series(key: bytes, driver: str, run: str) -> int:
    """The same on all ranks. Another cluster's run may have the same id, and use the same folder."""
    return int.from_bytes(hmac.digest(key, f"series {driver} {run}".encode(), "sha256")[:7])


def tag_in_job(run: str) -> str:
    """The same in each attempt of a submitted job, and in no other job."""
    nonce = os.environ.get(NONCE_VARIABLE)
    return hashlib.sha256(repr([nonce, run]).encode()).hexdigest()[:12] if nonce else ""

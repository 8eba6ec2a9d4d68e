"""Waiting for nodes that the cluster does not have yet."""

import contextlib
import secrets
from collections.abc import Callable, Iterator

from drumline.protocol.leader_link import LeaderLink
from drumline.protocol.status_messages import WantSlots


@contextlib.contextmanager
def wanting_slots(leader: LeaderLink, job: str | None = None) -> Iterator[Callable[[int], None]]:
    """Call the result with the number of slots, every `WANT_REPEAT_S`. The wish ends with the block."""
    id, has_wanted = secrets.token_hex(8), False

    def want(slots: int) -> None:
        nonlocal has_wanted
        has_wanted = True
        leader.notify(WantSlots(id, job, slots))

    try:
        yield want
    finally:
        if has_wanted:
            want(0)

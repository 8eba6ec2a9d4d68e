"""The driver's side of file leases: a replica writes files only once all that led before it have ended."""

import asyncio
import contextlib
from collections.abc import Sequence
from time import monotonic

from drumline.runtime.api import ActorHandle, exit_of
from drumline.training.relay_messages import FILE_LEASE_S, FromRelay, LeaseTerms

MARGIN_S = 0.5  # For clocks that run apart, and for the kernel to end the processes.
RENEWED_AFTER_S = FILE_LEASE_S / 10


class Fence:
    """One replica's lease. It is needed only while that replica has a twin that could take over."""

    def __init__(self) -> None:
        self.is_held = asyncio.Event()
        self._terms, self._renewed_s = LeaseTerms(None), 0.0
        self._heard_at = 0.0  # No lease counts from a later moment.

    def begin(self, twin: int | None, pids: Sequence[int | None]) -> LeaseTerms | None:
        if twin == self._terms.twin:
            return None
        self.is_held.clear()
        self._terms = LeaseTerms(twin, list(filter(None, pids)))
        return self._terms

    def end(self, twin: int) -> LeaseTerms | None:
        return self.begin(None, ()) if twin == self._terms.twin else None

    def renew(self, heard: FromRelay) -> LeaseTerms | None:
        if heard.leased_for is None or heard.leased_for != self._terms.twin:
            return None
        self.is_held.set()
        self._heard_at = monotonic()
        if heard.sent_s < self._renewed_s + RENEWED_AFTER_S:
            return None
        self._renewed_s = heard.sent_s
        return LeaseTerms(heard.leased_for, heard_s=heard.sent_s)

    async def await_end(self, members: Sequence[ActorHandle]) -> None:
        """Until their node has seen them end, or the lease has run out. It must not be renewed again."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._heard_at + FILE_LEASE_S + MARGIN_S - monotonic()):
                for exit in list(map(exit_of, members)):
                    if not (await exit).is_confirmed:
                        await asyncio.Future()

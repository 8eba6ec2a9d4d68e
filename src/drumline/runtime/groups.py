"""Groups of leases that are granted all at once, and end all at once."""

import asyncio
import contextlib
import time
from typing import Self

from msgspec.structs import replace

from drumline.errors import Error
from drumline.protocol.control_messages import AdmitGang, FinishUnchanged, OpenRun, Placement
from drumline.rpc.background import BackgroundTasks
from drumline.runtime.reruns.job_log import unlogged_index
from drumline.runtime.session import Session


def admission(session: Session, run: str, after: int, timeout_s: float | None, lent: bool) -> AdmitGang:
    """Asks for a place away from the nodes and links that have given trouble."""
    health = session.health
    avoided = health.avoided | health.crashing(time.monotonic())
    request = AdmitGang(session.caller, run, after, timeout_s, health.broken_links, sorted(avoided), lent)
    return replace(request, unreachable=sorted(health.unreachable), links_down=sorted(health.links_down))


async def admit(
    session: Session,
    run: str,
    after: int,
    slots: int,
    timeout_s: float | None,
    lent: bool = False,
    sizes: tuple[int, int] | None = None,
    has_yielded: bool = False,
    replicas: int = 1,
) -> Placement:
    """Wait for the run's next generation, and ask again whenever a link fails or is repaired."""
    changed = asyncio.Event()
    session.health.on_change.append(changed.set)
    try:
        while True:
            changed.clear()
            request = replace(
                admission(session, run, after, timeout_s, lent),
                sizes=sizes,
                has_yielded=has_yielded,
                replicas=replicas,
            )
            with session.waiting_for(f"{slots} slots for the gang"), BackgroundTasks() as tasks:
                asking = tasks.spawn(session.leader.call(request), is_awaited=True)
                await asyncio.wait([asking, tasks.spawn(changed.wait())], return_when=asyncio.FIRST_COMPLETED)
                if asking.done():
                    return asking.result()
    finally:
        session.health.on_change.remove(changed.set)


class Group:
    """Holds `leases` until it is released. If one of their actors ends, the others are ended too."""

    def __init__(self, session: Session, count: int, slots: int, timeout_s: float | None) -> None:
        self._session = session
        opening = OpenRun(session.caller, unlogged_index(), None, count, slots, {}, False)
        self._run = session.run(session.leader.call(opening)).id
        try:
            self.leases = session.run(admit(session, self._run, -1, count * slots, timeout_s)).leases
        except BaseException:
            self.release()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.release()

    def release(self) -> None:
        """End the leases and their actors."""
        session = self._session
        with contextlib.suppress(Error):  # The job has ended, and the group with it.
            session.run(session.leader.call(FinishUnchanged(session.caller, self._run)))

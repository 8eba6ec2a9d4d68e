"""Groups of leases that are granted all at once, and end all at once."""

import asyncio
import contextlib
import time
import traceback
from collections.abc import Sequence
from types import FrameType
from typing import Self

from msgspec.structs import replace

from drumline.errors import Error, GangRefusedError
from drumline.protocol.control_messages import AdmitGang, FinishUnchanged, OpenRun, Placement, Run
from drumline.protocol.growth import wanting_slots
from drumline.protocol.needs import Need
from drumline.protocol.status_messages import WANT_REPEAT_S, GetWait
from drumline.rpc.background import BackgroundTasks
from drumline.runtime.code.ownership import is_users
from drumline.runtime.replay.job_log import unlogged_index
from drumline.runtime.session.loop_thread import LoopThread
from drumline.runtime.session.session import Session
from drumline.system.garbage import current_frames

EXPLAIN_S = 2.0
LOOK_S = 10.0


def _is_all_that_runs(session: Session) -> bool:
    """Whether no call is pending, and no thread but the waiting one is in the user's code or waits."""
    if not session.manager or session.manager.references.pending:
        return False

    def is_the_programs(frame: FrameType) -> bool:
        return frame.f_code is LoopThread.run.__code__ or is_users(frame.f_globals.get("__name__"))

    stacks = (traceback.walk_stack(frame) for frame in current_frames().values())
    return sum(any(is_the_programs(frame) for frame, _ in stack) for stack in stacks) <= 1


async def open_run(session: Session, request: OpenRun, timeout_s: float | None) -> Run:
    """With a timeout, a gang that is larger than the cluster waits that long for it to grow."""
    began_at = time.monotonic()
    with wanting_slots(session.leader, session.caller.job) as want:
        while True:
            try:
                return await session.leader.call(request)
            except GangRefusedError as refusal:
                if timeout_s is None:
                    raise
                if (left_s := began_at + timeout_s - time.monotonic()) <= 0:
                    waited = f"queue_timeout passed after {timeout_s:g} s of waiting for more nodes"
                    raise GangRefusedError(f"{waited}, without which {refusal}") from None
            each = Need(request.slots_per_worker, request.memory).slots_everywhere(session.nodes.values())
            want(slots := request.workers * each)
            with session.waiting_for(f"more nodes, for a gang of {slots} slots", "queue"):
                await asyncio.sleep(min(left_s, WANT_REPEAT_S))


def admission(session: Session, run: str, after: int, timeout_s: float | None, lent: bool) -> AdmitGang:
    """Asks for a place away from the nodes and links that have given trouble."""
    health = session.health
    request = AdmitGang(
        session.caller, run, after, timeout_s, health.broken_links, sorted(health.avoided), lent
    )
    request = replace(request, crashing=sorted(health.crashing(time.monotonic())))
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
    saved_step: int | None = None,
    may_be_early: bool = False,
    avoid: Sequence[str] = (),
    most_slots: int = 0,
) -> Placement:
    """Wait for the run's next generation, and ask again whenever what it has said changes."""
    changed = asyncio.Event()
    session.health.on_change.append(changed.set)
    blocks_job = False
    try:
        while True:
            changed.clear()
            request = replace(
                asked := admission(session, run, after, timeout_s, lent),
                avoid=[*asked.avoid, *avoid],
                most_slots=most_slots,
                sizes=sizes,
                has_yielded=has_yielded,
                replicas=replicas,
                saved_step=saved_step,
                blocks_job=blocks_job,
                may_be_early=may_be_early,
            )
            with session.waiting_for(f"{slots} slots for the gang", "queue"), BackgroundTasks() as tasks:
                asking = tasks.spawn(session.leader.call(request), is_awaited=True)
                tasks.spawn(_show_wait(session, run))
                either = asking, tasks.spawn(changed.wait())
                while not changed.is_set() and blocks_job == request.blocks_job:
                    await asyncio.wait(either, timeout=LOOK_S, return_when=asyncio.FIRST_COMPLETED)
                    if asking.done():
                        return asking.result()
                    blocks_job = _is_all_that_runs(session)
    finally:
        session.health.on_change.remove(changed.set)


async def _show_wait(session: Session, run: str) -> None:
    """Only the leader knows who holds the slots."""
    while True:
        await asyncio.sleep(EXPLAIN_S)
        with contextlib.suppress(Error):
            if wait := await session.leader.call(GetWait(run)):
                session.progress.waiting_for = wait


class Group:
    """Holds `leases` until it is released. If one of their actors ends, the others are ended too."""

    def __init__(self, session: Session, count: int, slots: int, timeout_s: float | None) -> None:
        self._session = session
        opening = OpenRun(session.caller, unlogged_index(), None, count, slots, {}, False, is_group=True)
        self._run = session.run(open_run(session, opening, timeout_s)).id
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

"""One generation, from the driver: start the members, save their snapshots, and find the first cause."""

import asyncio
import contextlib
import os
from collections.abc import Coroutine
from typing import Any

from drumline.core.leased_actor import LeasedActor
from drumline.core.session import Session
from drumline.errors import ActorDiedError, GangFailedError
from drumline.gang.checkpoints.reader import OpenCheckpoint
from drumline.gang.checkpoints.saver import Saver, SavingRun
from drumline.gang.collectives.group import Peer
from drumline.gang.failures import AlreadyFinishedError, GenerationLostError, rebuild_error
from drumline.gang.member import Member
from drumline.gang.messages import (
    CheckpointUnreadable,
    Launch,
    MemberCutOff,
    MemberFailed,
    MemberHeartbeat,
    MemberProgress,
    NoEpochsLeft,
    Recipe,
    Sender,
    SnapshotTaken,
    StepSummary,
)
from drumline.gang.stalls import TICK_S, StallDetector
from drumline.gang.switchboard import switchboard_of
from drumline.wire.control_messages import AbortGeneration, GenerationAborted, Placement
from drumline.wire.frames import ConnectionLostError, FencedError
from drumline.wire.nouns import Bundle
from drumline.wire.rpc import spawn
from drumline.wire.status_messages import GangProgress, MemberStatus

DETAIL_WAIT_S = 0.05  # For a member's own node, which says more of its end than the controller can.
# For a sign that names a member but not the cause. The cause is on its way, unless a link was merely reset.
CAUSE_WAIT_S = 2.0
OUTPUT_WAIT_S = 1.0


class Generation:
    def __init__(
        self,
        session: Session,
        owner: SavingRun,
        placement: Placement,
        progress: GangProgress,
        step_timeout_s: float | None,
    ) -> None:
        self._session, self._owner, self._progress = session, owner, progress
        self._run, self._number, self._leases = progress.run, placement.generation, placement.leases
        self._snapshot_group = f"{session.caller.job}/snapshots-{self._run}-{self._number}"
        self._outcome: asyncio.Future[Bundle] = asyncio.get_running_loop().create_future()
        self._actors: dict[int, LeasedActor] = {}
        self._tasks: list[asyncio.Task[None]] = []
        self._saver: Saver | None = None
        self._metric_ranks: dict[str, int] = {}
        self._stalls = StallDetector([lease.node for lease in self._leases], step_timeout_s)

    async def run(self, recipe: Recipe, start: OpenCheckpoint | None) -> Bundle:
        """Return the final bundle. Raises `GenerationLostError` if the gang should start again."""
        self._show_members()
        listeners = switchboard_of(self._session).listeners
        listeners[self._run, self._number] = self._on_message
        self._supervise(self._start_and_save(recipe, start))
        lost = False
        try:
            return await self._outcome
        except GenerationLostError as loss:
            lost = True
            self._session.leader.notify(
                AbortGeneration(self._session.caller, self._run, self._number, loss.reason)
            )
            raise
        finally:
            del listeners[self._run, self._number]
            await self._stop(wait=not lost)

    def lend(self, lent: bool) -> None:
        self._session.lend([lease.id for lease in self._leases], self._snapshot_group, lent)

    def end(self, cause: BaseException) -> None:
        """Only the first cause counts."""
        if not self._outcome.done():
            self._outcome.set_exception(cause)

    def _lose(self, loss: GenerationLostError) -> None:
        # The final commit itself ends the members, so from then on only the saver can tell.
        if not (self._saver and self._saver.has_final):
            self.end(loss)

    def _lose_after(self, wait_s: float, reason: str) -> None:
        """Unless a better account comes first."""
        asyncio.get_running_loop().call_later(wait_s, self._lose, GenerationLostError(reason))

    def _supervise(self, work: Coroutine[Any, Any, None]) -> None:
        def on_done(task: asyncio.Task[None]) -> None:
            if not task.cancelled() and (error := task.exception()):
                self.end(error)

        self._tasks.append(spawn(work))
        self._tasks[-1].add_done_callback(on_done)

    async def _start_and_save(self, recipe: Recipe, start: OpenCheckpoint | None) -> None:
        key, ranks = os.urandom(32), range(len(self._leases))
        peers = await asyncio.gather(*(self._start_member(rank, key, recipe) for rank in ranks))
        nodes = [self._actors[rank].node for rank in ranks]
        self._saver = Saver(self._session, self._owner, nodes, self._snapshot_group)
        for rank in ranks:
            sender, resumption = (
                Sender(self._run, self._number, rank),
                start.resumption(rank) if start else None,
            )
            launch = Launch(sender, recipe, self._session.address, peers, self._snapshot_group, resumption)
            self._supervise(self._run_member(rank, launch))
        self._supervise(self._watch_for_stalls())
        bundle = await self._saver.run()
        if not self._outcome.done():
            self._outcome.set_result(bundle)

    async def _watch_for_stalls(self) -> None:
        while True:
            with contextlib.ExitStack() as shown:
                if stall := self._stalls.tick():
                    self._owner.warn_once(f"stall {self._number}", f"is waiting for {stall.description}")
                    shown.enter_context(self._session.waiting_for(stall.description))
                    if stall.is_overdue:
                        self._lose(
                            GenerationLostError(f"step_timeout passed waiting for {stall.description}")
                        )
                await asyncio.sleep(TICK_S)

    async def _start_member(self, rank: int, key: bytes, recipe: Recipe) -> Peer:
        try:
            actor = await self._session.start_actor(
                self._leases[rank], Member, key, label=f"rank {rank}", libraries=recipe.libraries
            )
            self._actors[rank] = actor
            self._progress.members[rank].pid = actor.pid
            return Peer(await actor.call("address"), actor.node.id, actor.node.host)
        except ActorDiedError as error:
            raise GenerationLostError(str(error)) from None
        except (ConnectionLostError, FencedError) as error:
            raise GenerationLostError(f"{self._name(rank)} did not start: {error}") from None

    async def _run_member(self, rank: int, launch: Launch) -> None:
        try:
            await self._actors[rank].call("run", launch)
        except ActorDiedError as error:
            ended = self._actors[rank].ended
            match None if ended.cancelled() else ended.result().cause:
                case "aborted" | "machine lost":  # Restarting at once measured slower.
                    self._lose_after(DETAIL_WAIT_S, str(error))
                case "lease ended":
                    self._lose_after(CAUSE_WAIT_S, str(error))
                case _:
                    self._lose(GenerationLostError(str(error)))
        except ConnectionLostError as error:
            self._lose(GenerationLostError(f"{self._name(rank)} was cut off: {error}"))

    async def _stop(self, wait: bool) -> None:
        for task in self._tasks:
            task.cancel()
        for actor in self._actors.values():
            actor.stop()
        if self._saver:
            self._saver.close()
        if wait and self._actors:  # A member's last prints come before the news of its end.
            await asyncio.wait([actor.ended for actor in self._actors.values()], timeout=OUTPUT_WAIT_S)

    def _on_message(self, message: object) -> object:
        match message:
            case MemberProgress():
                self._on_progress(message)
            case MemberHeartbeat(sender=sender, activity=activity, line=line, has_advanced=has_advanced):
                self._stalls.on_heartbeat(sender.rank, activity, line, has_advanced)
            case SnapshotTaken() if self._saver:
                try:
                    return self._saver.add(message)
                except GangFailedError as error:
                    self.end(error)
                    raise
            case StepSummary() if difference := self._owner.replays.difference(message):
                self.end(GangFailedError(difference))
            case MemberFailed(error=description):
                self.end(rebuild_error(description))
            case NoEpochsLeft():
                self.end(AlreadyFinishedError())
            case MemberCutOff():
                self._on_cut_off(message)
            case CheckpointUnreadable(detail=detail):
                self.end(GenerationLostError(detail, checkpoint_unreadable=True))
            case GenerationAborted(reason=reason):
                self._lose_after(DETAIL_WAIT_S, reason)
        return None

    def _on_cut_off(self, message: MemberCutOff) -> None:
        rank, peer = message.sender.rank, message.peer
        if peer is None:
            self._lose_after(DETAIL_WAIT_S, f"{self._name(rank)} was cut off: {message.detail}")
        elif message.silent:
            one, other = sorted((self._leases[rank].node, self._leases[peer].node))
            reason = f"{self._name(rank)} could not talk to {self._name(peer)}"
            self._lose(GenerationLostError(reason, (one, other) if one != other else None))
        else:
            self._lose_after(CAUSE_WAIT_S, f"{self._name(peer)} was lost: {message.detail}")

    def _show_members(self) -> None:
        progress, before = self._progress, self._progress.members
        progress.generation = self._number
        progress.members = [MemberStatus(rank, lease.node) for rank, lease in enumerate(self._leases)]
        for old, new in zip(before, progress.members, strict=False):
            new.data_s, new.compute_s, new.all_reduce_s = old.data_s, old.compute_s, old.all_reduce_s

    def _on_progress(self, report: MemberProgress) -> None:
        progress, rank = self._progress, report.sender.rank
        self._stalls.on_step(rank, report.step)
        member = progress.members[rank]
        member.data_s += report.data_s
        member.compute_s += report.compute_s
        member.all_reduce_s += report.all_reduce_s
        progress.rows += report.rows
        if report.step >= progress.step:
            progress.epoch, progress.epochs, progress.step = report.epoch, report.epochs, report.step
        for name, number in report.metrics.items():
            if rank <= self._metric_ranks.get(name, rank):  # Each comes from the lowest rank that has it.
                self._metric_ranks[name], progress.metrics[name] = rank, number

    def _name(self, rank: int) -> str:
        return f"rank {rank} on node {self._leases[rank].node}"

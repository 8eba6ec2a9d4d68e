"""The driver's side: having two nodes hold each staged checkpoint, and the controller commit it."""

import asyncio
import math
import time
from collections.abc import Callable, Hashable, Mapping, Sequence, Set
from contextlib import AbstractContextManager
from functools import partial
from typing import Protocol

from drumline.errors import ClusterUnavailableError, DataLostError, Error, OutOfSpaceError
from drumline.protocol.control_messages import NODE_RETURN_S, Commit, NotRecordedError
from drumline.protocol.node_messages import ArtifactPart
from drumline.protocol.separation import separation
from drumline.protocol.types import Artifact
from drumline.rpc.frames import FencedError
from drumline.rpc.retry import attempts_async
from drumline.runtime.session.session import Session
from drumline.storage.artifact_client import store_artifact, store_volumes
from drumline.training.checkpoints.assembler import CheckpointAssembler, StagedCheckpoint
from drumline.training.checkpoints.offer import OfferedRecords
from drumline.training.checkpoints.pace import CheckpointPace
from drumline.training.failures import GenerationLostError
from drumline.training.messages import Sender, SnapshotTaken

COMMIT_STALL_S = 1.0
FIRST_RETRY_S, LONGEST_RETRY_S = 0.25, 30.0


class SavingRun(Protocol):
    """The run, which outlives each generation's saver."""

    pace: CheckpointPace

    async def records(self) -> Mapping[str, Sequence[bytes]]: ...
    def summaries_after(self, artifact: Artifact) -> bytes: ...
    def on_saved(self, artifact: Artifact) -> None: ...
    def warn_once(self, topic: str, text: str) -> None: ...


class Saver:
    """Owns one generation's staged checkpoints, until it has deleted them from the members' stores.

    It saves one at a time, and a newer checkpoint replaces one that is waiting, unless it is held for longer.
    A failure to save never stops training, unless the checkpoint is the final one or the generation is over.
    """

    def __init__(
        self,
        session: Session,
        owner: SavingRun,
        member_nodes: list[str],
        group: str,
        node_of: Callable[[Sender], str],
        retire_members: Callable[[], None],
    ) -> None:
        self._node_of, self._retire_members = node_of, retire_members
        self.has_final = False
        self._session, self._owner, self._member_nodes, self._group = session, owner, member_nodes, group
        self._assembler = CheckpointAssembler(len(member_nodes))
        self._waiting: list[tuple[StagedCheckpoint, Set[Hashable]]] = []  # At most two, with their holds.
        self._holds: Set[Hashable] = set()
        self._has_work = asyncio.Event()
        self._awaited_answer: tuple[int, asyncio.Future[float]] | None = None
        self._stalled = False
        self._retry_at = self._retry_delay_s = 0.0
        self._holders: list[list[str]] = []  # Of the last checkpoint, and of each of its volumes.
        self._records = OfferedRecords(session.routes, session.address)
        # None of the checkpoints from this one on has been committed, so their holders may delete them.
        self._first_unsaved: Artifact | None = None
        # By node and object: who stored it, and the last snapshot to use it.
        self._lasting: dict[tuple[str, str], tuple[Sender, int]] = {}
        self._serials: dict[Sender, float] = {}  # Of each one's newest snapshot.

    def note_lasting(self, taken: SnapshotTaken) -> None:
        """Call it with every snapshot as it comes, and later either `add` or `discard`."""
        node, use = self._node_of(taken.sender), (taken.sender, taken.serial)
        self._lasting |= {(node, name): use for part in taken.lasting for _, name in part.objects}
        self._serials[taken.sender] = max(taken.serial, self._serials.get(taken.sender, 0))

    def note_dropped(self, sender: Sender) -> None:
        """No later snapshot of this replica will be added."""
        self._serials[sender] = math.inf

    def add(self, taken: SnapshotTaken) -> None:
        """Raises `GangFailedError` if the ranks disagree."""
        for notice in taken.notices:
            self._owner.warn_once(notice, notice)
        if staged := self._assembler.add(taken):
            keeps_oldest = bool(self._waiting) and self._waiting[0][1] != self._holds
            while len(self._waiting) > keeps_oldest:
                self._delete(self._waiting.pop()[0])
            self._waiting.append((staged, self._holds))
            self.has_final = staged.final
            self._has_work.set()

    def hold(self, holds: Set[Hashable]) -> None:
        """A checkpoint waits for the holds that stood when it was staged. Training goes on."""
        self._holds, self._waiting = holds, [(staged, its & holds) for staged, its in self._waiting]
        if holds:
            self._answer()
        if self._waiting:
            self._has_work.set()

    def _take_newest_free(self) -> StagedCheckpoint | None:
        newest = None
        while self._waiting and not self._waiting[0][1]:
            if newest:
                self._delete(newest)
            newest = self._waiting.pop(0)[0]
        return newest

    def discard(self, taken: SnapshotTaken) -> None:
        if names := [name for part in taken.parts for _, name in part.objects]:
            self._session.collector.delete(self._node_of(taken.sender), names)

    def answer_to(self, taken: SnapshotTaken) -> asyncio.Future[float] | float:
        if taken.sender.rank or taken.state.value or self._stalled or self._holds:
            return self._owner.pace.interval_s
        self._answer()
        self._awaited_answer = taken.serial, asyncio.get_running_loop().create_future()
        return self._awaited_answer[1]

    async def run(self) -> Artifact:
        """Return the final artifact once it is saved. Raises `GenerationLostError` if a commit is refused."""
        try:
            while True:
                while not (staged := self._take_newest_free()):
                    self._has_work.clear()
                    await self._has_work.wait()
                began = time.monotonic()
                self._warn_of_obstacle(staged)
                if (staged.final or staged.resumable) and not staged.is_whole:
                    raise GenerationLostError("a snapshot lacked a blob that a replaced member had kept")
                if staged.final:
                    return await self._save_final(staged)
                if staged.resumable:
                    await self._try_to_save(staged)
                self._owner.pace.on_saved(staged, time.monotonic() - began, len(self._holders) - 1)
                self._answer(staged.serial)
                self._delete(staged)
                self._delete_lasting_before(staged.serial)
        except FencedError as error:
            raise GenerationLostError(str(error)) from None

    def close(self, nodes: set[str]) -> None:
        self._answer()
        self._records.close()
        for node in nodes:
            self._session.collector.delete(node, [], [self._group])

    async def _try_to_save(self, staged: StagedCheckpoint) -> None:
        """Training goes on past a checkpoint that cannot be saved. The last saved one stays."""
        if time.monotonic() < self._retry_at:
            return
        try:
            await self._save(*await self._artifact_of(staged))
            self._retry_delay_s = 0
        except FencedError:
            raise
        except Error as error:
            if self._retry_delay_s:  # One failure usually means a dead node, which is reported elsewhere.
                step = staged.position.step
                self._owner.warn_once("unsaved", f"could not save step {step}, and trains on: {error}")
            self._retry_delay_s = min(2 * self._retry_delay_s or FIRST_RETRY_S, LONGEST_RETRY_S)
            self._retry_at = time.monotonic() + self._retry_delay_s

    async def _save_final(self, staged: StagedCheckpoint) -> Artifact:
        # Every try sends the same artifact, because a commit that timed out may still have been recorded.
        made = await self._artifact_of(staged)
        problem: Error

        def waiting() -> AbstractContextManager[None]:
            return self._session.waiting_for(f"two machines to hold the final checkpoint: {problem}")

        async for _ in attempts_async(NODE_RETURN_S, FIRST_RETRY_S, waiting):
            try:
                return await self._save(*made)
            except (ClusterUnavailableError, OutOfSpaceError) as error:
                problem = error
            except DataLostError as error:
                nodes, words = self._session.nodes.values(), str(error).split()
                # A live store that holders could not read. The next generation keeps off it if it can.
                pair = next(((node.id, node.id) for node in nodes if node.store_address in words), None)
                raise GenerationLostError(
                    f"a member's final state was lost before it was saved: {error}", pair
                ) from None
        raise type(problem)(f"the final checkpoint could not be saved: {problem}")

    async def _artifact_of(self, staged: StagedCheckpoint) -> tuple[Artifact, list[ArtifactPart]]:
        records = self._records.replace(await self._owner.records())
        return staged.to_artifact(records, len(self._session.drains.checkpoint_holders()))

    async def _save(self, artifact: Artifact, parts: list[ArtifactPart]) -> Artifact:
        session = self._session
        nodes, offer = session.drains.checkpoint_holders(), self._records.offer
        unwell = {*session.health.shunned, *session.quiet}
        busy = {*self._member_nodes, *unwell}
        last = [[node for node in each if node not in unwell] for each in self._holders]
        unsaved = self._first_unsaved = self._first_unsaved or artifact
        full: list[str] = []
        store = partial(store_artifact, session.pool, nodes, session.caller)
        store = partial(store, busy=busy, offer=offer, first_unsaved=unsaved, on_full=full.append)
        healthy = [node for node in nodes if node.id not in session.health.shunned]
        self._holders = await store_volumes(store, healthy, artifact, parts, last, busy)
        used = set().union(*self._holders)
        incarnations = {node.id: node.incarnation for node in nodes if node.id in used}
        summaries = self._owner.summaries_after(artifact)
        commit = Commit(
            session.caller, artifact, self._holders[0], summaries, incarnations, full, self._holders[1:]
        )
        # The final commit ends the members. If it has to wait, they need not, since their state is stored.
        on_stall = self._retire_members if artifact.final else self._stall
        timer = asyncio.get_running_loop().call_later(COMMIT_STALL_S, on_stall)
        self._first_unsaved = None  # After any other outcome than this refusal, it may have been recorded.
        try:
            await session.leader.call(commit)
        except NotRecordedError:
            self._first_unsaved = unsaved
            raise
        finally:
            timer.cancel()
            self._stalled = False
        if (
            len(zones := {node.zone for node in nodes if node.id in self._holders[0]})
            < separation(nodes).zones
        ):
            why = "the disks of the other zones are full or sick"
            text = f"is saved only in zone {zones.pop()!r} for now, since {why}"
            self._owner.warn_once("one zone", text)
        self._owner.on_saved(artifact)
        return artifact

    def _stall(self) -> None:
        """Training must go on while no controller leads, so stop holding rank 0 back."""
        self._stalled = True
        self._answer()

    def _answer(self, serial: int | None = None) -> None:
        if self._awaited_answer and (serial is None or serial >= self._awaited_answer[0]):
            self._awaited_answer[1].set_result(self._owner.pace.interval_s)
            self._awaited_answer = None

    def _warn_of_obstacle(self, staged: StagedCheckpoint) -> None:
        if staged.obstacle and not staged.final:
            outcome = "No checkpoint is saved until that ends"
            if staged.position.batch is not None:
                outcome = "It will be saved at the epoch's end instead, if it can be"
            self._owner.warn_once(
                outcome, f"cannot be saved at step {staged.position.step}: {staged.obstacle}. {outcome}"
            )

    def _delete(self, staged: StagedCheckpoint) -> None:
        for taken in staged.ranks:
            self.discard(taken)

    def _delete_lasting_before(self, serial: int) -> None:
        """A replica that lags is still using its blobs, however far the saved checkpoints have come."""
        for (node, name), (sender, used_in) in list(self._lasting.items()):
            if used_in < min(serial, self._serials[sender]):
                del self._lasting[node, name]
                self._session.collector.delete(node, [name])

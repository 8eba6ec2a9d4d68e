"""Performs one generation's instructions: member actors, timers, the saver and the progress display."""

import asyncio
import contextlib
import os
from collections.abc import Callable, Mapping

from drumline.errors import ActorDiedError, Error, GangFailedError
from drumline.protocol.control_messages import AbortGeneration, GenerationAborted, Placement, generation_topic
from drumline.protocol.status_messages import GangProgress, MemberStatus
from drumline.protocol.types import Artifact
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import Connection
from drumline.runtime.api import ActorHandle, exit_of, kill, remote
from drumline.runtime.failures import in_one_line
from drumline.runtime.tasks.remote import ActorClass
from drumline.training import messages
from drumline.training.checkpoints.reader import CheckpointReader
from drumline.training.checkpoints.saver import Saver
from drumline.training.collectives.group import Peer
from drumline.training.collectives.relay.layout import spans_machines
from drumline.training.driver import generation_state as state
from drumline.training.driver.relays import Relays
from drumline.training.driver.run_state import RunState
from drumline.training.driver.stalls import TICK_S
from drumline.training.failures import GenerationLostError
from drumline.training.messages import Launch, MemberProgress, Sender, SnapshotTaken, StepSummary
from drumline.training.move_messages import AwaitOrder, Paused, Probed
from drumline.training.relay_messages import FromRelay

OUTPUT_WAIT_S = 1.0

MoveMessage = AwaitOrder | Probed | Paused | MemberProgress
_NOTICES: tuple[type, ...] = (GenerationAborted, *messages.FromMember.__subclasses__())


class Generation:
    """Owns the members and the tasks of one generation, and leaves none running when `run` returns.

    Until `show_in` is called it is on trial: its progress is not shown, and its steps must repeat exactly.
    """

    def __init__(self, owner: RunState, placement: Placement, start: CheckpointReader | None) -> None:
        session = owner.session
        self.number = placement.generation
        self.nodes = nodes = [lease.node for lease in placement.leases]
        self._session, self._owner, self._leases = session, owner, placement.leases
        self._start, self._spec = start, owner.member_spec(start)
        self._run, self._is_on_trial = placement.leases[0].pool, True
        self._progress = GangProgress(self._run, members=[MemberStatus(*each) for each in enumerate(nodes)])
        self._state = state.GenerationState(nodes, owner.spec.step_timeout_s)
        self._snapshot_group = f"{session.caller.job}/snapshots-{self._run}-{self.number}"
        self._saver = Saver(session, owner, nodes, self._snapshot_group)
        self._outcome: asyncio.Future[Artifact] = asyncio.get_running_loop().create_future()
        self._roll_called = asyncio.Event()
        self._members: list[ActorHandle] = []
        self._tasks = BackgroundTasks(lambda error: self._handle(state.DriverFailed(error)))
        self._key = os.urandom(32)
        self._relays = Relays(session, self._run, self.number, self._tasks, self._handle)
        self._wait_shown = contextlib.ExitStack()
        self._recorder, self._check = owner.recorder, owner.check
        self._trial_metrics: list[tuple[int, Mapping[str, bytes]]] = []

    async def run(self, on_move_message: Callable[[MoveMessage], object], trial_steps: int) -> Artifact:
        """Return the final artifact. Raises `GenerationLostError` if the gang should start again."""
        self._on_move_message, self._trial_steps = on_move_message, trial_steps
        topic = generation_topic(self._run, self.number)
        unsubscribe = self._session.routes.subscribe(topic, _NOTICES, self._on_message)
        output_wait_s = OUTPUT_WAIT_S
        try:
            member = self._remote(self._owner.spec.member_class)
            for rank, lease in enumerate(self._leases):
                placed = member.options(lease=lease, label=f"rank {rank}")
                self._members.append(placed.remote(self._key))
                self._tasks.spawn(self._follow_member(rank))
            self._tasks.spawn(self._tick())
            return await self._outcome
        except GenerationLostError:
            output_wait_s = 0
            raise
        except BaseException as error:
            # Before the members end, or the controller would blame the first whose end it hears of.
            self._abort(in_one_line(error) if isinstance(error, Error) else "its driver ended it")
            raise
        finally:
            unsubscribe()
            await self._stop(output_wait_s)

    def lend(self, lent: bool) -> None:
        self._session.lend([lease.id for lease in self._leases], self._snapshot_group, lent)

    def show_in(self, progress: GangProgress) -> None:
        """Become the run's running generation."""
        progress.generation, progress.members = self.number, self._progress.members
        self._progress, self._is_on_trial = progress, False
        self._recorder.begin_generation()
        for rank, metrics in self._trial_metrics:
            self._recorder.add(rank, metrics)

    def _handle(self, event: state.Event) -> None:
        if self._outcome.done():
            return
        for instruction in self._state.handle(event):
            match instruction:
                case state.LaunchMembers(peers):
                    self._tasks.spawn(self._launch(peers))
                case state.CallRoll():
                    self._roll_called.set()
                case state.SetTimer(after_s, later):
                    asyncio.get_running_loop().call_later(after_s, self._handle, later)
                case state.ShowStall(description):
                    self._show_stall(description)
                case state.ShowStart(awaited):
                    self._show_wait(None if self._is_on_trial else awaited)
                case state.AbortAtController(reason):
                    self._abort(reason)
                case state.End(Artifact() as artifact):
                    self._outcome.set_result(artifact)
                case state.End(BaseException() as error):
                    self._outcome.set_exception(error)

    def _abort(self, reason: str) -> None:
        self._session.leader.notify(AbortGeneration(self._session.caller, self._run, self.number, reason))

    async def _follow_member(self, rank: int) -> None:
        member = self._members[rank]
        with contextlib.suppress(ActorDiedError):
            peer, self._progress.members[rank].pid = await member.introduce.remote()
            self._handle(state.MemberStarted(rank, peer))
        self._handle(state.MemberExited(rank, await exit_of(member)))

    def _remote(self, actor: type) -> ActorClass:
        """Relays are forked from the members' warm parent, so a node needs no second one."""
        preload = (self._owner.spec.member_class.__module__, *self._spec.libraries)
        return remote(actor).options(inline=True, preload=preload, threads=self._spec.threads)

    async def _launch(self, peers: list[Peer]) -> None:
        relays: dict[int, str] | None = {}
        if spans_machines(peers):
            relays = await self._relays.start(self._remote(self._owner.spec.relay_class), self._key, peers)
        if relays is None:
            return
        for rank in range(len(self._members)):
            self._tasks.spawn(self._run_member(rank, peers, relays.get(rank)))
        self._tasks.spawn(self._save())

    async def _run_member(self, rank: int, peers: list[Peer], relay: str | None) -> None:
        sender = Sender(self._run, self.number, rank)
        resumption = self._start.resumption(rank, len(peers)) if self._start else None
        driver, group = self._session.address, self._snapshot_group
        launch = Launch(sender, self._spec, driver, peers, group, resumption, self._trial_steps, relay)
        with contextlib.suppress(ActorDiedError):  # `_follow_member` reports why.
            self._handle(await self._members[rank].run.remote(launch))

    async def _save(self) -> None:
        self._handle(state.FinalCheckpointSaved(await self._saver.run()))

    async def _tick(self) -> None:
        while True:
            self._handle(state.Ticked())
            if not self._is_on_trial:
                self._recorder.tick()
            await asyncio.sleep(TICK_S)

    async def _stop(self, output_wait_s: float) -> None:
        self._tasks.cancel()
        for member in self._members:
            kill(member)
        self._relays.stop()
        self._saver.close()
        self._show_stall(None)
        if not self._is_on_trial:
            self._recorder.tick()
        if output_wait_s and not self._session.thread.failure:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(output_wait_s):
                    for ended in list(map(exit_of, self._members)):
                        await ended

    def _on_message(self, _: Connection, message: state.Event) -> object:
        match message:
            case messages.AwaitRollCall():
                return self._tasks.spawn(self._await_roll_call())
            case FromRelay():
                self._relays.on_report(message)
            case SnapshotTaken():
                return self._on_snapshot(message)
            case AwaitOrder() | Probed() | Paused():
                return self._on_move_message(message)
            case StepSummary() if not self._outcome.done():
                self._on_summary(message)
            case messages.FilesRead() if (files := self._owner.call.files_read) is not None:
                files.update(message.paths)
            case messages.MemberMetrics():
                self._record(message)
            case MemberProgress():
                self._show_progress(message)
                self._on_move_message(message)
        self._handle(message)
        return None

    async def _await_roll_call(self) -> None:
        await self._roll_called.wait()

    def _on_summary(self, summary: StepSummary) -> None:
        try:
            self._check.add(summary, self._is_on_trial)
        except Error as error:
            self._handle(state.DriverFailed(error))

    def _on_snapshot(self, taken: SnapshotTaken) -> asyncio.Future[float] | float:
        try:
            answer = self._saver.add(taken)
        except GangFailedError as error:
            self._handle(state.DriverFailed(error))
            raise
        if self._saver.has_final:
            self._handle(state.FinalSnapshotTaken())
        return answer

    def _show_stall(self, description: str | None) -> None:
        self._progress.stall = description
        self._show_wait(description)
        if description:
            self._owner.warn_once(f"stall {self.number}", f"is waiting for {description}")

    def _show_wait(self, description: str | None) -> None:
        self._wait_shown.close()
        if description:
            self._wait_shown.enter_context(self._session.waiting_for(description))

    def _show_progress(self, report: MemberProgress) -> None:
        progress = self._progress
        progress.rows += report.rows
        if report.step >= progress.step:
            progress.epoch, progress.epochs, progress.step = report.epoch, report.epochs, report.step
        if not self._is_on_trial:
            self._recorder.measure_speed(report)
        self._record(report)

    def _record(self, report: MemberProgress | messages.MemberMetrics) -> None:
        if self._is_on_trial:
            self._trial_metrics.append((report.sender.rank, report.metrics))
        else:
            self._recorder.add(report.sender.rank, report.metrics)

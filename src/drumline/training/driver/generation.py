"""Performs one generation's instructions: member actors, timers, the saver and the progress display."""

import asyncio
import contextlib
import os
import time

from msgspec.structs import replace

from drumline.errors import ActorDiedError, Error, GangFailedError, OutOfSpaceError
from drumline.protocol.control_messages import (
    AbortGeneration,
    AwaitStart,
    GenerationAborted,
    Placement,
    YieldWanted,
    generation_topic,
)
from drumline.protocol.drain_messages import Vacating
from drumline.protocol.move_messages import SparesWanted
from drumline.protocol.node_messages import EndCause
from drumline.protocol.status_messages import MemberStatus
from drumline.protocol.types import Artifact, Lease
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import Connection
from drumline.rpc.frames import FencedError
from drumline.runtime.api import ActorHandle, exit_of, kill, remote
from drumline.runtime.failures import in_one_line
from drumline.runtime.nodes.health import Trouble
from drumline.runtime.tasks.remote import ActorClass
from drumline.training import messages
from drumline.training.checkpoints.reader import CheckpointReader
from drumline.training.checkpoints.saver import Saver
from drumline.training.collectives.group import Peer
from drumline.training.collectives.relay.layout import spans_machines
from drumline.training.driver import generation_state as state
from drumline.training.driver.replicas.messages import Closing, SlotsWanted
from drumline.training.driver.replicas.performer import Replicas
from drumline.training.driver.run_state import RunState
from drumline.training.driver.stalls import TICK_S
from drumline.training.driver.steering import Steering
from drumline.training.driver.yielding import Yielding
from drumline.training.failures import GenerationLostError
from drumline.training.messages import Launch, MemberProgress, Sender, SnapshotTaken, StepSummary
from drumline.training.move_messages import AwaitRelays, HandedOver, LeftLoop, StateDigested
from drumline.training.relay_messages import FromRelay
from drumline.training.repeats import RepeatAgainError

OUTPUT_WAIT_S = 1.0
# A module that names `dl.Gang` loads these. Ranks that share slots have no memory for a copy each.
_PUBLIC_MODULES = "drumline.training.api", "drumline.steps.api", "drumline.data.api"

_ABOUT_REPLICAS = FromRelay, SnapshotTaken, AwaitRelays, HandedOver, StateDigested, LeftLoop
_NOTICES: tuple[type, ...] = (
    GenerationAborted,
    SparesWanted,
    YieldWanted,
    *messages.FromMember.__subclasses__(),
)


async def _until(event: asyncio.Event) -> None:
    await event.wait()


class Generation:
    """Owns the members and the tasks of one generation, and leaves none running when `run` returns."""

    def __init__(self, owner: RunState, placement: Placement, start: CheckpointReader | None) -> None:
        session = owner.session
        self.number = placement.generation
        nodes = [lease.node for lease in placement.leases]
        self._session, self._owner, self._leases = session, owner, placement.leases
        self._start, self._spec = start, owner.member_spec(start)
        self._run, self._progress = placement.leases[0].pool, owner.progress
        self._nodes = nodes  # Of each rank's leading replica.
        self._shunned_at_start = {*session.health.shunned}  # It is on those only if it cannot do without.
        self._state = state.GenerationState(nodes, owner.spec.step_timeout_s)
        self._snapshot_group = f"{session.caller.job}/snapshots-{self._run}-{self.number}"
        self._outcome: asyncio.Future[Artifact] = asyncio.get_running_loop().create_future()
        self._roll_called = asyncio.Event()
        self._is_early, self._released = placement.is_early, asyncio.Event()
        self._members: list[ActorHandle] = []
        self.tasks = BackgroundTasks(lambda error: self.handle(state.DriverFailed(error)))
        self.key = os.urandom(32)
        self._replicas = Replicas(self, owner, placement.leases)
        self._steering = Steering(owner, placement.leases, self._replicas)
        self.lend = self._replicas.lend
        self.saver = Saver(
            session, owner, nodes, self._snapshot_group, self._replicas.node_of, self._replicas.retire
        )
        self._yielding = Yielding(self._yield, self._is_checkable, lambda: self._progress.step)
        owner.after_saved, owner.check.after_record = self._yielding.on_saved, self._yielding.end_if_ready
        self._wait_shown = contextlib.ExitStack()
        self._recorder, self._check = owner.recorder, owner.check

    async def run(self) -> Artifact:
        """Return the final artifact. Raises `GenerationLostError` if the gang should start again."""
        self._progress.generation = self.number
        self._progress.members = [MemberStatus(*each) for each in enumerate(self._nodes)]
        self._recorder.begin_generation()
        topic = generation_topic(self._run, self.number)
        unsubscribe = self._session.routes.subscribe(topic, _NOTICES, self._on_message)
        self._session.workers.on_end.append(self._on_worker_end)
        output_wait_s = OUTPUT_WAIT_S
        try:
            member = self.remote(self._owner.spec.member_class)
            for rank, lease in enumerate(self._leases):
                placed = member.options(lease=lease, label=f"rank {rank}")
                self._members.append(placed.remote(self.key))
                self.tasks.spawn(self._follow_member(rank))
            self.tasks.spawn(self._tick())
            if self._is_early:
                self.tasks.spawn(self._await_start())
            self.tasks.spawn(self._steering.steer(self._yielding))
            with self._session.drains.moving(self._vacate):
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
            self._session.workers.on_end.remove(self._on_worker_end)
            await self._stop(output_wait_s)

    def remote(self, actor: type) -> ActorClass:
        """Relays are forked from the members' warm parent, so a node needs no second one."""
        preload = (self._owner.spec.member_class.__module__, *self._spec.libraries)
        if not all(lease.slots for lease in self._leases):
            preload += _PUBLIC_MODULES
        placed = remote(actor).options(inline=True, preload=preload, threads=self._spec.threads)
        return placed._in(self._owner.setting)

    def launch_for(self, sender: Sender, peers: list[Peer], relay: str | None) -> Launch:
        resumption = self._start.resumption(sender.rank, len(peers)) if self._start else None
        spec = self._spec
        if spec.initial:
            spec = replace(spec, initial=spec.initial.for_rank(sender.rank))
        launch = Launch(sender, spec, self._session.address, peers, self._snapshot_group, resumption, relay)
        return replace(launch, is_early=self._is_early)

    def move(self, rank: int, node: str, pid: int | None) -> None:
        """Another replica leads this rank. The saver and the state share the list of nodes."""
        member = self._progress.members[rank]
        self._nodes[rank], member.node, member.pid = node, node, pid

    def save(self, taken: SnapshotTaken) -> None:
        try:
            self.saver.add(taken)
        except GangFailedError as error:
            self.handle(state.DriverFailed(error))
        if self.saver.has_final:
            self._recorder.clock.end_steps(is_saving=True)
            self.handle(state.FinalSnapshotTaken())

    def handle(self, event: state.Event) -> None:
        if self._outcome.done():
            return
        for instruction in self._state.handle(event):
            match instruction:
                case state.LaunchMembers(peers):
                    self.tasks.spawn(self._launch(peers))
                case state.CallRoll():
                    self._roll_called.set()
                case state.SetTimer(after_s, later):
                    asyncio.get_running_loop().call_later(after_s, self.handle, later)
                case state.ShowStall(description):
                    self._show_stall(description)
                case state.ShowStart(awaited):
                    self._show_wait(awaited)
                case state.AbortAtController(reason, has_yielded):
                    self._abort(reason, has_yielded)
                case state.End(Artifact() as artifact):
                    self._outcome.set_result(artifact)
                case state.End(BaseException() as error):
                    self._outcome.set_exception(error)

    def _abort(self, reason: str, has_yielded: bool = False) -> None:
        abort = AbortGeneration(self._session.caller, self._run, self.number, reason, has_yielded)
        self._session.leader.notify(abort)

    def _vacate(self, report: Vacating) -> None:
        self._replicas.vacate(report)
        # The node may stop before its ranks have moved.
        if not self._session.drains.nodes.isdisjoint(self._nodes):
            self._yielding.order_checkpoint()

    def _is_checkable(self) -> bool:
        return not self._spec.deterministic or self._check.has_record_after(self._progress.saved_step or 0)

    def _yield(self, cause: GenerationLostError) -> None:
        if not self.saver.has_final:
            self.handle(state.DriverFailed(cause))

    def _on_worker_end(self, lease: Lease, cause: EndCause) -> None:
        if (lease.pool, lease.generation) == (self._run, self.number):
            self.handle(state.ProcessEnded(cause))

    async def _await_start(self) -> None:
        session, saved = self._session, self._start.saved.artifact if self._start else None
        try:
            with session.waiting_for("its old members on a silent node to be ended"):
                await session.leader.call(AwaitStart(session.caller, self._run, self.number, saved))
        except FencedError as error:
            return self.handle(state.NoBetterCause(str(error)))
        self._is_early = False
        self._released.set()

    async def _follow_member(self, rank: int) -> None:
        member = self._members[rank]
        with contextlib.suppress(ActorDiedError):
            peer, self._progress.members[rank].pid = await member.introduce.remote()
            self.handle(state.MemberStarted(rank, peer))
        exit = await exit_of(member)
        if not self._outcome.done() and (exit.is_crash or exit.cause in ("not started", "stopped")):
            self._session.health.note_crash(self._leases[rank].node, time.monotonic())
        self._replicas.on_end(
            Sender(self._run, self.number, rank), exit.message, state.MemberExited(rank, exit)
        )

    async def _launch(self, peers: list[Peer]) -> None:
        self._replicas.begin(self._members, peers, [each.pid for each in self._progress.members])
        relays: dict[int, str] | None = {}
        if spans_machines(peers) or self._owner.spec.replicas > 1:
            relays = await self._replicas.start_relays()
        if relays is None:
            return self.handle(state.NoBetterCause("a node was lost before its relay began"))
        for rank in range(len(self._members)):
            launch = self.launch_for(Sender(self._run, self.number, rank), peers, relays.get(rank))
            self.tasks.spawn(self._run_member(launch))
        self.tasks.spawn(self._save())

    async def _run_member(self, launch: Launch) -> None:
        with contextlib.suppress(ActorDiedError):  # `_follow_member` reports why.
            self.handle(await self._members[launch.sender.rank].run.remote(launch))

    async def _save(self) -> None:
        self.handle(state.FinalCheckpointSaved(await self.saver.run()))

    async def _tick(self) -> None:
        while True:
            self.handle(state.Ticked())
            self._recorder.tick()
            await asyncio.sleep(TICK_S)

    async def _stop(self, output_wait_s: float) -> None:
        self.tasks.cancel()
        for member in self._members:
            kill(member)
        self._replicas.stop()
        self._show_stall(None)
        self._recorder.tick(is_last=True)
        if output_wait_s and not self._session.thread.failure:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(output_wait_s):
                    for ended in list(map(exit_of, self._replicas.leaders or self._members)):
                        await ended

    def _on_message(
        self, connection: Connection, message: state.Event | SparesWanted | YieldWanted
    ) -> object:
        match message:
            case SparesWanted():
                self._replicas.handle(SlotsWanted())
                return None
            case YieldWanted():
                self._yielding.on_wanted(message)
                return None
            case messages.AwaitSaveOrder():
                return self.tasks.spawn(self._yielding.await_order())
            case messages.AwaitSlots(sender, slots):
                return self.tasks.spawn(self._steering.await_width(self._replicas.node_of(sender), slots))
            case GenerationAborted():
                self._replicas.handle(Closing())
            case messages.AwaitRollCall():
                return self.tasks.spawn(_until(self._roll_called))
            case messages.AwaitRelease():
                return self.tasks.spawn(_until(self._released))
            case messages.ReadSavedBlob(digest=digest) if self._start:
                return self.tasks.spawn(self._start.blob(digest), is_awaited=True)
            case messages.MemberCutOff():
                self._replicas.on_end(message.sender, message.detail, message)
                return None
            case messages.FromMember() if isinstance(message, _ABOUT_REPLICAS) or not self._replicas.leads(
                message.sender
            ):
                return self._replicas.on_message(connection, message)
            case messages.MemberFailed() if self._has_filled_up(message):
                self.handle(state.DriverFailed(GenerationLostError(message.error.partition(": ")[2])))
            case messages.MemberFailed(disk=str()) if reason := self._leave_disk(message):
                self.handle(state.DriverFailed(GenerationLostError(reason)))
            case StepSummary() if not self._outcome.done():
                self._on_summary(message)
            case messages.SetUpDiffers(names=names, look=look):
                self._owner.earlier_look = look
                again = RepeatAgainError(f"set-up made another {names}, which it may do at every start")
                self.handle(state.DriverFailed(again))
                return None
            case messages.MemberHeartbeat(awaits_call=True):
                member, manager = self._leases[message.sender.rank], self._session.manager
                if need := manager and manager.unmet_need(member.id):
                    message.line, message.awaits_call = f"{message.line} ({need})", False
            case messages.MemberMetrics():
                self._recorder.add(message.sender.rank, message.metrics)
            case MemberProgress():
                self._show_progress(message)
                self._replicas.on_progress(message)
        self.handle(message)
        return None

    def _has_filled_up(self, failed: messages.MemberFailed) -> bool:
        is_full = self._nodes[failed.sender.rank] in self._session.health.full - self._shunned_at_start
        return is_full and failed.error.startswith(OutOfSpaceError.__name__)

    def _leave_disk(self, failed: messages.MemberFailed) -> str | None:
        """Why the gang starts again, if it can do without the failed member's node."""
        node = self._nodes[failed.sender.rank]
        self._session.shunning.rest(Trouble(node, f"its disk {failed.disk}", False))
        is_left = node in self._session.health.shunned.keys() - self._shunned_at_start
        return (
            f"rank {failed.sender.rank} failed on node {node}, whose disk {failed.disk}" if is_left else None
        )

    def _on_summary(self, summary: StepSummary) -> None:
        try:
            self._check.add(summary)
        except Error as error:
            self.handle(state.DriverFailed(error))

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
        self._recorder.measure_speed(report)
        self._recorder.add(report.sender.rank, report.metrics)

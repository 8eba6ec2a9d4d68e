"""Performs the instructions of `state.py`: orders to members, requests to the controller, and trials."""

import asyncio
import contextlib
from collections.abc import Coroutine
from dataclasses import dataclass, field
from itertools import islice
from typing import Any

from drumline.errors import Error
from drumline.protocol.control_messages import AbortGeneration, AdmitGang, Placement
from drumline.protocol.move_messages import BeginTrial, Diagnosis, ExplainStay, FinishMove, PlanMove
from drumline.protocol.types import Artifact
from drumline.rpc.background import BackgroundTasks
from drumline.runtime.groups import admission
from drumline.training.checkpoints.reader import CheckpointReader, open_checkpoint
from drumline.training.driver.generation import Generation, MoveMessage
from drumline.training.driver.moves import state
from drumline.training.driver.run_state import RunState
from drumline.training.failures import GenerationLostError
from drumline.training.move_messages import AwaitOrder, Compare, Paused, Probe

LEADER_TIMEOUT_S = 1.0  # Training goes on while no controller leads, and a move can wait.
REFERENCE_NODES = 2


@dataclass(eq=False)
class _Started:
    """A generation, and the answers that its members wait for."""

    generation: Generation
    task: asyncio.Task[Artifact]
    order: asyncio.Future[Probe | Compare] = field(default_factory=asyncio.Future)
    go_on: asyncio.Future[None] = field(default_factory=asyncio.Future)

    def hang_up(self) -> None:
        """End the members' open calls. New futures take any order that comes after the generation's end."""
        self.order.cancel()
        self.go_on.cancel()
        self.order, self.go_on = asyncio.Future(), asyncio.Future()


class Mover:
    """Owns the running generation, and any that is on trial beside it. None is left when `run` returns.

    Whatever goes wrong with a trial ends only the trial.
    """

    def __init__(self, run: RunState) -> None:
        self.newest_generation = -1
        self._run, self._session, self._progress = run, run.session, run.progress
        self._state = state.MoveState()
        self._is_lent = self._has_explained_stay = False
        self._running: _Started | None = None
        self._trial: _Started | None = None
        self._request: asyncio.Task[None] | None = None  # The work of the last instruction.
        self._tasks = BackgroundTasks()

    async def run(self, placement: Placement, start: CheckpointReader | None) -> Artifact:
        """Run this generation and those that moves put in its place. Raises whatever the last one does."""
        self._running = self._start(placement, start, trial_steps=0)
        self._running.generation.show_in(self._progress)
        self._state.begin(placement.generation, self._running.generation.nodes)
        try:
            while True:
                await asyncio.wait([(running := self._running).task])
                if self._request and self._state.phase is state.MovePhase.SWITCHING:
                    await asyncio.wait([self._request])  # The switch itself ends the old members.
                if self._running is running:
                    return running.task.result()
        finally:
            self._running = self._trial = None
            await self._tasks.cancel_and_wait()

    def lend(self, lent: bool) -> None:
        self._is_lent = lent
        for started in filter(None, (self._running, self._trial)):
            started.generation.lend(lent)

    def _start(self, placement: Placement, start: CheckpointReader | None, trial_steps: int) -> _Started:
        self.newest_generation = placement.generation
        generation = Generation(self._run, placement, start)
        generation.lend(self._is_lent)
        running = generation.run(lambda message: self._on_message(started, message), trial_steps)
        started = _Started(generation, self._tasks.spawn(running, is_awaited=True))
        started.task.add_done_callback(lambda _: started.hang_up())
        return started

    def _on_message(self, started: _Started, message: MoveMessage) -> object:
        if isinstance(message, AwaitOrder):
            return self._next_order(started)
        go_on = started.go_on
        if started in (self._running, self._trial):
            self._state.checkpoint_s = self._run.pace.last_s
            self._handle(message)
        return go_on if isinstance(message, Paused) else None

    async def _next_order(self, started: _Started) -> Probe | Compare:
        order = await started.order
        started.order = asyncio.Future()
        return order

    def _handle(self, event: state.Event) -> None:
        for instruction in self._state.handle(event):
            running = self._running
            assert running
            match instruction:
                case state.ProbeMachines(times_arithmetic):
                    running.order.set_result(Probe(self._addresses(running), times_arithmetic))
                case state.CheckForRoom(diagnosis):
                    self._ask(self._plan(running, diagnosis))
                case state.CompareSteps(steps):
                    running.order.set_result(Compare(steps))
                case state.StartTrial():
                    self._progress.move = f"is trying other nodes, because {instruction.reason}"
                    self._ask(self._try(running, instruction))
                case state.EndTrial(reason):
                    self._end_trial(reason)
                case state.Switch(reason):
                    self._ask(self._switch(running, reason))
                case state.GoOn():
                    running.go_on.set_result(None)
                    running.go_on = asyncio.Future()
                case state.Stay(reason):
                    self._explain_stay(reason)

    def _ask(self, work: Coroutine[Any, Any, None]) -> None:
        """Replace the last instruction's work. An error in the new one ends the attempt, and not the run."""

        def on_done(task: asyncio.Task[None]) -> None:
            is_current = task is self._request and self._running
            if is_current and not task.cancelled() and (error := task.exception()):
                reason = error.reason if isinstance(error, GenerationLostError) else str(error)
                self._handle(state.MoveFailed(reason.strip().rpartition("\n")[2] or repr(error)))

        if self._request:
            self._request.cancel()
        self._request = self._tasks.spawn(work, is_awaited=True)
        self._request.add_done_callback(on_done)

    def _addresses(self, running: _Started) -> dict[str, str]:
        nodes, own = self._session.nodes, set(running.generation.nodes)
        others = islice((id for id in nodes if id not in own), REFERENCE_NODES)
        return {id: nodes[id].address for id in (*own, *others) if id in nodes}

    def _admission(self, running: _Started) -> AdmitGang:
        return admission(self._session, self._progress.run, running.generation.number, None, lent=True)

    async def _plan(self, running: _Started, diagnosis: Diagnosis) -> None:
        await self._session.leader.call(PlanMove(self._admission(running), diagnosis), LEADER_TIMEOUT_S)
        self._handle(state.Planned())

    async def _try(self, running: _Started, trial: state.StartTrial) -> None:
        """Ends with the reason why the trial failed, unless the next instruction cancels it first."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(trial.limit_s):
                request = BeginTrial(self._admission(running), trial.diagnosis, trial.limit_s, trial.reason)
                placement = await self._session.leader.call(request, LEADER_TIMEOUT_S)
                self.newest_generation = placement.generation
                start = await open_checkpoint(self._session, placement.saved) if placement.saved else None
                if not start or start.manifest.position != trial.start:
                    raise Error(f"no checkpoint could be saved at step {trial.start.step}")
                self._trial = self._start(placement, start, trial.steps)
                self._handle(state.TrialBegan(placement.generation, self._trial.generation.nodes))
                await asyncio.shield(self._trial.task)
        raise Error(f"new members had not caught up after {trial.limit_s:.0f} s")

    def _end_trial(self, reason: str) -> None:
        assert self._running and self._request
        self._request.cancel()
        if self.newest_generation != self._running.generation.number:
            caller, run = self._session.caller, self._progress.run
            self._session.leader.notify(AbortGeneration(caller, run, self.newest_generation, reason))
        if self._trial:
            self._trial.task.cancel()
            self._trial = None

    async def _switch(self, old: _Started, reason: str) -> None:
        """Until a leader answers, nobody knows which generation may go on, so both wait."""
        new = self._trial
        assert new
        request = FinishMove(self._session.caller, self._progress.run, new.generation.number, reason)
        await self._session.leader.call(request, timeout_s=None)
        self._running, self._trial = new, None
        old.task.cancel()
        new.generation.show_in(self._progress)
        self._progress.move = f"moved {reason}"
        self._run.tell(self._progress.move)
        self._handle(state.Switched())

    def _explain_stay(self, reason: str) -> None:
        self._progress.move = f"stays where it is, {reason}"
        self._session.leader.notify(ExplainStay(self._session.caller, self._progress.run, reason))
        if not self._has_explained_stay:
            self._has_explained_stay = True
            self._run.tell(self._progress.move)

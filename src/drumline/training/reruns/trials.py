"""Shows whether a value matters to a run, by repeating its first steps and its end in a run of their own."""

import os
from dataclasses import replace

from msgspec import Struct, structs

from drumline.errors import Error, GangFailedError, ResumeError, TaskError
from drumline.protocol.control_messages import GetRun, Run, SavedCheckpoint
from drumline.runtime.failures import in_one_line
from drumline.runtime.reruns.job_log import job_log_of, unlogged_index
from drumline.runtime.session import Session
from drumline.runtime.tasks.notes import run_digest
from drumline.training import repeats
from drumline.training.checkpoints.reader import CheckpointReader
from drumline.training.driver.coordinator import Coordinator
from drumline.training.driver.inputs import Inputs
from drumline.training.driver.run_state import TrainCall, TrainSpec
from drumline.training.failures import AlreadyFinishedError
from drumline.training.member.actor import Member
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.state.tracking import Tracker
from drumline.training.messages import Launch, MemberCutOff
from drumline.training.repeats import Differs, NotCompared, RepeatAgainError, Same, StepRecord, Verdict

NEVER = 2**62  # Steps between a trial's checkpoints.
NO_FIRST_STEPS = NotCompared("none of its first steps was recorded with a tracked array or a sum")


class FirstStepsNote(Struct, frozen=True, tag="first steps 1"):
    run: int  # The index of its call.
    workers: int
    steps: list[StepRecord]


async def repeat_first_steps(
    session: Session, spec: TrainSpec, first: FirstStepsNote | None, call: TrainCall, inputs: Inputs | None
) -> Verdict:
    """With an unfinished run's open `inputs`, no rows are made twice."""
    if not first or not any(step.digests for step in first.steps):
        return NO_FIRST_STEPS
    spec = replace(spec, workers=first.workers, min_workers=min(spec.min_workers, first.workers))
    spec = replace(spec, member=structs.replace(spec.member, halts_after=first.steps[-1].position.step))
    return await _FirstSteps(session, spec, first, call, inputs).verdict()


async def repeat_end(session: Session, spec: TrainSpec, run: str, call: TrainCall) -> bool:
    """Run the code below the loop on a finished run's last state. Says whether the model stays the same."""
    return isinstance(await _End(session, spec, run, call).verdict(), Same)


class TrialMember(Member):
    """Prints nothing. Given a final checkpoint, it leaves the loop at once."""

    def run(self, launch: Launch) -> MemberCutOff:
        os.environ["DRUMLINE_TRIAL"] = "1"
        with open(os.devnull, "wb") as nowhere:
            os.dup2(nowhere.fileno(), 1)
            os.dup2(nowhere.fileno(), 2)
        if start := launch.resumption:  # It tries the new values, so it gets no record of the first.
            start = structs.replace(start, state=structs.replace(start.state, made=None))
            launch = structs.replace(launch, resumption=start)
        self._launch = launch
        if start := launch.resumption:
            saved = structs.replace(start.saved, artifact=structs.replace(start.saved.artifact, final=False))
            at_end = structs.replace(start.position, epoch=start.position.epochs or 0, batch=None)
            launch = structs.replace(launch, resumption=structs.replace(start, saved=saved, position=at_end))
        return super().run(launch)

    def _load_state(self, launch: Launch, link: DriverLink) -> Tracker:
        tracker = super()._load_state(self._launch, link)
        tracker.files.is_trial = True
        return tracker


class _DecidedError(Error):
    def __init__(self, verdict: Verdict) -> None:
        super().__init__("it has repeated enough of another run")
        self.verdict = verdict


class _Trial(Coordinator):
    """An unnamed run that ends with a verdict. It is restarted after a fault, as any run is."""

    def __init__(
        self, session: Session, spec: TrainSpec, call: TrainCall, inputs: Inputs | None = None
    ) -> None:
        member = structs.replace(spec.member, checkpoint_steps=NEVER)
        spec = replace(spec, member_class=TrialMember, member=member, name=None, resume=False)
        super().__init__(session, replace(call, index=unlogged_index()), spec)
        self._inputs = self._state.inputs = inputs or self._inputs
        self._has_own_inputs = inputs is None
        self._verdict: Verdict | None = None

    async def verdict(self) -> Verdict:
        try:
            run = await (self._find_run() if self._has_own_inputs else self._open_run())
            self._progress.run = run.id
            job_log_of(self._session).trials.add(run_digest(run.id))
            await self._train_or_fail(run)
        except (TaskError, ResumeError, GangFailedError) as error:
            return NotCompared(f"repeating the run ended in {in_one_line(error)}")
        finally:
            if self._has_own_inputs:
                await self._inputs.close()
        return self._verdict or await self._verdict_at_end()

    async def _verdict_at_end(self) -> Verdict:
        return Differs(["the number of steps"])

    async def _train(self, run: Run) -> None:
        try:
            await super()._train(run)
        except _DecidedError as decided:
            self._verdict = decided.verdict
            raise AlreadyFinishedError from None


class _FirstSteps(_Trial):
    def __init__(
        self, session: Session, spec: TrainSpec, first: FirstStepsNote, call: TrainCall, inputs: Inputs | None
    ) -> None:
        super().__init__(session, spec, call, inputs)
        self._first, self._repeats = first, repeats.Repeats(first.steps)
        self.check.on_record = self._compare

    def _compare(self, record: StepRecord, workers: int) -> None:
        verdict = self._repeats.add(record)
        if isinstance(verdict, repeats.Undecided):
            raise RepeatAgainError(
                f"{repeats.some_of(verdict.names)} came out differently, as a timing would"
            )
        if verdict is repeats.OTHER_POSITION:
            verdict = Differs(["the batch size or the number of epochs"])
        if not isinstance(verdict, Same) or record.position == self._first.steps[-1].position:
            raise _DecidedError(verdict)


class _End(_Trial):
    def __init__(self, session: Session, spec: TrainSpec, run: str, call: TrainCall) -> None:
        super().__init__(session, spec, call)
        self._finished = run
        self.check.on_record = self._on_step

    def _on_step(self, *_: object) -> None:
        raise _DecidedError(Differs(["the number of steps"]))

    async def _prepare(self, run: Run) -> None:
        """It needs no rows before it starts. Release 0.5.0 may have shrunk the run."""
        self._workers = len(await self._read_newest(_result, self._finished))

    async def _open_start(self, number: int, saved: SavedCheckpoint | None) -> CheckpointReader | None:
        return await super()._open_start(
            number, (await self._session.leader.call(GetRun(self._finished))).saved
        )

    async def _verdict_at_end(self) -> Verdict:
        old, new = await self._read_newest(_result, self._finished), await self._read_newest(_result)
        return Same() if old == new else Differs(["its model"])


async def _result(checkpoint: CheckpointReader) -> list[object]:
    return [(rank.tracked, rank.tables.get("now")) for rank in checkpoint.manifest.ranks]

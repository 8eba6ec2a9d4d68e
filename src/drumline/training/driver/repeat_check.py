"""The driver's side of the check of repeated steps, which outlasts the driver."""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from drumline.errors import GangFailedError
from drumline.protocol.control_messages import GetSummaries, Run, StoreSummaries
from drumline.protocol.types import Artifact
from drumline.runtime.messages import Module
from drumline.runtime.session.session import Session
from drumline.training import repeats
from drumline.training.messages import StepSummary
from drumline.training.repeats import (
    Differs,
    LastStep,
    NotCompared,
    RepeatAgainError,
    Repeats,
    StepRecord,
    StoredSummaries,
    Undecided,
    some_of,
)

SEND_AFTER_S = 0.05  # Lets the records of quick steps share one write.
SEND_LAST_AFTER_S = 2.0


class RepeatCheck:
    """Owns a run's records of steps, and keeps the controller's copy of those after the saved checkpoint.

    A commit takes along the records that are already there, so quick steps cost no further write. Each rank
    sends a step's summary before its snapshot, so a step is judged before it can be saved.
    """

    def __init__(self, session: Session, warn: Callable[[str, str], None]) -> None:
        self.after_record: Callable[[], None] = lambda: None  # Once all ranks' record of a step is kept.
        self.last = LastStep()
        self._newest: StepRecord | None = None  # Of this generation.
        self._moving: set[str] = set()  # What differs from the record before that.
        self._early: list[StepSummary] = []  # Rank 0's own, which came before that.
        self._sent_last = 0
        self._inherited: list[StepRecord | None] = []  # From the run that this one resumes.
        self._session, self._warn = session, warn
        self._repeats, self._of_other_code = Repeats(), Repeats()
        self._arriving: dict[tuple[int, int], dict[int, StepSummary]] = {}  # By generation and step.
        self._run, self._workers = "", 0
        self._code: str | None = None
        self._saved: Artifact | None = None
        self._sent: dict[Artifact, list[StepRecord]] = {}  # What the controller has been sent with it.
        self._timer: asyncio.TimerHandle | None = None

    async def load(self, run: Run, code: str | None) -> None:
        """Take over what an earlier attempt of the job left, or the run that this one resumes."""
        self._run, self._code = run.id, code
        if run.saved and (data := await self._session.leader.call(GetSummaries(run.saved.artifact.owner))):
            stored = StoredSummaries.decode(data)
            if stored.run == run.id or self._has_code_of(stored):
                self._repeats = Repeats(stored.steps)
                self.last = LastStep(stored.last)
                self._inherited = [*stored.steps, stored.last] if stored.run != run.id else []
            else:
                self._of_other_code = Repeats(stored.steps)
            self._workers = stored.workers

    def begin_generation(self, saved: Artifact | None, workers: int) -> None:
        if not saved or workers != self._workers:
            self._repeats, self._of_other_code, self._sent = Repeats(), Repeats(), {}
            self.last = LastStep()
        self._workers, self._arriving, self._newest, self._early = workers, {}, None, []
        if saved and saved != self._saved:
            self.on_saved(saved)

    def add(self, summary: StepSummary) -> None:
        """Raises an `Error` if the summary's generation must end."""
        if summary.is_alone:
            self._early.append(summary)
            self._compare_last()
            return
        key = summary.sender.generation, summary.position.step
        ranks = self._arriving.setdefault(key, {})
        ranks[summary.sender.rank] = summary
        if len(ranks) < self._workers:
            return
        del self._arriving[key]
        record = StepRecord.of([ranks[rank] for rank in range(self._workers)])
        self._send_soon()
        if any(
            each.files not in ("", record.files)
            for each in self._repeats.records.values()
            if each in self._inherited
        ):
            self._of_other_code, self._repeats, self.last = self._repeats, Repeats(), LastStep()
        self._compare_with_other_code(record)
        self._act_on(record)
        before, self._newest = self._newest or record, record
        self._moving = {name for name, _ in record.digests.items() - before.digests.items()}
        if self.last.record and self.last.record.arithmetic != record.arithmetic:
            self.last = LastStep()
        self._compare_last()
        self.after_record()

    def has_record_after(self, step: int) -> bool:
        return bool(self._repeats.after(step))

    def to_store_with(self, artifact: Artifact) -> bytes:
        steps = self._sent[artifact] = self._repeats.after(artifact.step)
        library = self._session.modules
        modules = {name: _code_of(library.find(name)) for name in list(library.served)} if library else {}
        last, self._sent_last = self.last.record if self.last.step > artifact.step else None, self.last.step
        stored = StoredSummaries(self._run, self._code, self._workers, steps, modules, last)
        return stored.encode() if steps or last else b""

    def on_saved(self, artifact: Artifact) -> None:
        self._saved, self._sent = artifact, {artifact: self._sent.get(artifact, [])}
        self._repeats.on_saved(artifact.step)
        if self.last.step <= artifact.step:
            self.last = LastStep()
        self._send_soon()

    def tell_again(self) -> None:
        self._sent, self._sent_last = {}, 0
        self.send()

    def send(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer, saved = None, self._saved
        has_gone_on = self.last.step not in (0, self._sent_last)
        if saved and (has_gone_on or self._repeats.after(saved.step) not in ([], self._sent.get(saved))):
            data = self.to_store_with(saved)
            self._session.tell_leader(StoreSummaries(self._session.caller, self._run, saved, data))

    def _act_on(self, record: StepRecord) -> None:
        step = record.position.step
        match verdict := self._repeats.add(record):
            case Undecided(names):
                raise RepeatAgainError(f"{some_of(names)} came out differently, as a timing would")
            case Differs(names):
                raise GangFailedError(_stop_message(self._repeats.records[step], names))
            case NotCompared(reason) if verdict is repeats.OTHER_ARITHMETIC:
                self._warn("arithmetic", f"got other bits in step {step - 1}, and goes on, since {reason}")

    def _compare_last(self) -> None:
        """One rank that rounds differently changes rank 0's numbers too, so all ranks' arithmetic counts."""
        while self._early and self._newest:
            record = replace(StepRecord.of([self._early.pop(0)]), arithmetic=self._newest.arithmetic)
            first = self.last.record
            is_edited = (
                first
                and first in self._inherited
                and (first.files, first.set_up) != (record.files, record.set_up)
            )
            match self.last.add(record, self._repeats.judge, self._moving):
                case Undecided(names) | Differs(names) if is_edited:
                    self._warn_of_edit(names, record.position.step)
                    self.last = LastStep(record)
                case Undecided(names):
                    raise RepeatAgainError(f"{some_of(names)} came out differently, as a timing would")
                case Differs(names):
                    raise GangFailedError(_stop_message(record, names))
            self._send_soon(SEND_LAST_AFTER_S)

    def _compare_with_other_code(self, record: StepRecord) -> None:
        if isinstance(verdict := self._of_other_code.compare(record), Differs | Undecided):
            self._warn_of_edit(verdict.names, record.position.step)

    def _warn_of_edit(self, names: list[str], step: int) -> None:
        self._warn(
            "edited",
            f"got other values for {some_of(names)} in step {step - 1} than before it was resumed. Its "
            "function, or a value or file that it uses, has changed. If that should not affect the steps, "
            "some state was not saved",
        )

    def _has_code_of(self, stored: StoredSummaries) -> bool:
        library = self._session.modules
        is_edited = any(
            not library or old != _code_of(library.find(name)) for name, old in stored.modules.items()
        )
        return self._code is not None and stored.code == self._code and not is_edited

    def _send_soon(self, after_s: float = SEND_AFTER_S) -> None:
        loop = asyncio.get_running_loop()
        if self._timer and self._timer.when() > loop.time() + after_s:
            self._timer.cancel()
            self._timer = None
        self._timer = self._timer or loop.call_later(after_s, self.send)


def _code_of(module: Module | None) -> str:
    return repeats.digest_of_code(module.source) if module else ""


def _stop_message(first: StepRecord, names: list[str]) -> str:
    suspects = f"{', '.join(first.unsaved)}, which could not be saved; " * bool(first.unsaved)
    return (
        f"step {first.position.step - 1} ran again after a restart, and {some_of(names)} came out "
        f"differently. The checkpoint is kept. Likely causes: {suspects}state in a library, a file or a "
        "thread; set-up code that gives other values each time, or reads a file that has changed; or a clock "
        "reading in the model or in the step's largest all_reduce. Track that state through state_dict and "
        "load_state_dict, or pass deterministic=False if the function is not meant to repeat exactly"
    )

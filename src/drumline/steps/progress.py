"""What a submitted job's next process does, given the job's log. Pure.

docs/internals/formats-backup.md says what each entry means.
"""

import shlex
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from typing import NamedTuple

from drumline.runtime.replay.job_log import Entry

PROGRAM = "program"


class Try(NamedTuple):
    """One `submit` of the job."""

    id: float
    files: dict[str, str]  # A digest of each that it sent.
    redo: frozenset[str] = frozenset()
    follows_old_release: bool = False  # 0.7.0 or earlier may have run the program, and logged no entry.
    asker: str = ""  # Tries that share one share their `redo`.


class RunProgram(NamedTuple):
    kept: tuple[str, ...] = ()  # The steps that do not run again.


class Reopen(NamedTuple):
    steps: tuple[str, ...]


class RunStep(NamedTuple):
    name: str


class FinishCalls(NamedTuple):
    name: str
    call: Entry


class CutOff(NamedTuple):
    """The program or a step did not finish, and may not run again."""

    name: str
    since: int


class NeverReturned(NamedTuple):
    name: str


class Refuse(NamedTuple):
    why: str


class End(NamedTuple):
    code: int


Move = RunProgram | Reopen | RunStep | FinishCalls | CutOff | NeverReturned | Refuse | End


@dataclass
class BegunStep:
    begun: Entry
    call: Entry | None = None
    result: Entry | None = None


class Progress:
    def __init__(self, entries: Iterable[Entry], clean_ends: Collection[int]) -> None:
        self._clean_ends = clean_ends
        self.program: Entry | None = None  # Its last start.
        self.plan: Entry | None = None  # The last `steps` that counts.
        self.steps: dict[str, BegunStep] = {}  # In their order.
        self._redone_in: set[float | str] = set()
        self._starts: list[Entry] = []  # Of the program and of steps.
        for entry in entries:
            self._take_in(entry)

    def _take_in(self, entry: Entry) -> None:
        fields, is_clean = entry.fields, entry.attempt in self._clean_ends
        step = self.steps.get(fields.get("step", ""))
        if entry.kind in ("program", "begun"):
            self._starts.append(entry)
        if entry.kind == "program":
            self.program = entry
            self._redone_in.add(fields.get("asker") or fields["try_"])
        elif entry.kind == "steps" and is_clean:
            self.plan, self.steps = entry, {name: self.steps[name] for name in fields["kept"]}
        elif entry.kind == "redo":
            self.steps = {name: each for name, each in self.steps.items() if name not in fields["steps"]}
            self._redone_in.add(fields.get("asker") or fields["try_"])
        elif entry.kind == "begun":
            self.steps[fields["step"]] = BegunStep(entry)
        elif step and entry.kind == "call" and is_clean:
            step.call = entry
        elif step and entry.kind == "returned" and is_clean:
            step.result = entry

    @property
    def names(self) -> list[str]:
        return self.plan.fields["names"] if self.plan else []

    def starts_replaced_by(self, present: Entry) -> list[int]:
        """The indices of the starts whose work does not count for a process that serves this one."""
        counting = {present.index}
        if present.kind == "begun" and self.plan:
            counting |= {each.index for each in self._starts if each.attempt == self.plan.attempt}
            counting |= {e.begun.index for name, e in self.steps.items() if name != present.fields["step"]}
        return [each.index for each in self._starts if each.index not in counting]

    def is_repeatable(self, name: str) -> bool:
        return bool(self.plan and name in self.plan.fields["repeatable"])

    def next_move(self, now: Try, runs: Collection[str] = ()) -> Move:
        """`runs` are the names of stored runs, which `--redo` may name too."""
        if now.redo and (now.asker or now.id) not in self._redone_in:
            return self._redo(now, runs)
        if not self.program:
            return Refuse(_OLD_RELEASE) if now.follows_old_release else RunProgram()
        is_cut_off = not self.plan or self.plan.index < self.program.index
        if not self.plan or (is_cut_off and self.program.fields["try_"] == now.id):
            return _refusal_of_edits(self.program, now) or self._after_cut_off(self.program, now)
        if refusal := _refusal_of_edits(self.plan, now):
            return refusal
        for name in self.names:
            if not (step := self.steps.get(name)):
                return RunStep(name)
            if not step.result:
                return self._go_on_with(name, step, now)
            if (code := step.result.fields["stop"]) is not None:
                return End(code)
        return End(0)

    def _after_cut_off(self, program: Entry, now: Try) -> Move:
        has_left = program.attempt in self._clean_ends and program.fields["try_"] == now.id
        if program.fields.get("is_repeatable") and not has_left:
            return RunProgram(program.fields["kept"])
        return CutOff(PROGRAM, program.index)

    def _go_on_with(self, name: str, step: BegunStep, now: Try) -> Move:
        if step.call:
            return FinishCalls(name, step.call)
        if step.begun.attempt in self._clean_ends and step.begun.fields["try_"] == now.id:
            return NeverReturned(name)
        return RunStep(name) if self.is_repeatable(name) else CutOff(name, step.begun.index)

    def _redo(self, now: Try, runs: Collection[str]) -> Move:
        known = [PROGRAM, *self.names, *runs]
        if unknown := sorted(now.redo.difference(known)):
            return Refuse(f"--redo takes {', '.join(known)}, and not {', '.join(unknown)}. Nothing was run")
        begun = list(self.steps)
        first = min((at for at, name in enumerate(begun) if name in now.redo), default=len(begun))
        kept, again = begun[:first], begun[first:]
        if unnamed := [name for name in again if name not in now.redo and not self._runs_by_itself(name)]:
            return Refuse(f"later steps would run again too. To allow that, add {redo_flags(unnamed)}")
        if PROGRAM not in now.redo:
            if not self.plan:
                return Refuse("a run begins anew only with its program, so add --redo program")
            return _refusal_of_edits(self.plan, now) or Reopen(tuple(again))
        if kept and self._runs_by_itself(kept[-1]):
            kept.pop()
        elif kept and not (self.steps[kept[-1]].result or self.steps[kept[-1]].call):
            return Refuse(
                f"step {kept[-1]!r} began and did not finish. To run it again, add {redo_flags(kept[-1:])}"
            )
        return RunProgram(tuple(kept))

    def _runs_by_itself(self, name: str) -> bool:
        step = self.steps[name]
        return self.is_repeatable(name) and not (step.result or step.call)


def _refusal_of_edits(stored: Entry, now: Try) -> Refuse | None:
    if not (edited := sorted({name for name, _ in stored.fields["files"].items() ^ now.files.items()})):
        return None
    return Refuse(
        f"the program's files or libraries have been edited: {', '.join(edited)}. To run it from its top, "
        "add --redo program"
    )


def redo_flags(names: Iterable[str]) -> str:
    return " ".join(f"--redo {shlex.quote(name)}" for name in names)


_OLD_RELEASE = (
    "release 0.7.0 or earlier began this job, and may have done any part of it. Take out what is done, pass "
    "resume=True to a run that has a checkpoint, and submit its key with --redo program"
)

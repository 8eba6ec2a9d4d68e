"""The check of repeated steps: whether steps that ran again gave the same bits. No I/O.

Restarts compare the ranks' summaries, and moves also all of their state. Both go by `Judge`.
"""

import ast
import contextlib
import functools
import warnings
import zlib
from collections.abc import Collection, Mapping, Sequence

import msgspec
from msgspec import Struct

from drumline.errors import Error, ResumeError
from drumline.storage.artifact_client import digest_of
from drumline.training.checkpoints.format import Position
from drumline.training.messages import StepSummary

SUMMARISED_STEPS = 3
VERSION = 3
LIBRARY_PREFIX = "the library "  # Begins the name of a digest that is not of a variable.
NAMES_SHOWN = 5

Digests = Sequence[Mapping[str, str]]  # By rank and name.


class Same(Struct, frozen=True):
    pass


class Differs(Struct, frozen=True):
    names: list[str]


class Undecided(Struct, frozen=True):
    """These differ, and a second repeat will show whether they do so every time, as timings do."""

    names: list[str]


class NotCompared(Struct, frozen=True):
    reason: str


Verdict = Same | Differs | NotCompared
NOT_RECORDED = NotCompared("no step after its checkpoint was recorded")
OTHER_ARITHMETIC = NotCompared("its processors, threads or numerical libraries are not the same as before")
OTHER_POSITION = NotCompared("its batch size or number of epochs is not the same as before")


class RepeatAgainError(Error):
    """Ends a generation, so that the next one takes the same steps. It does not count as a restart."""


class Judge:
    """Tells lost state from timings. The first is lost alike in two repeats, and the second never match."""

    def __init__(self) -> None:
        self.volatile: set[str] = set()

    def compare(
        self, first: Digests, repeat: Digests, earlier_repeat: Digests | None
    ) -> Same | Differs | Undecided:
        if earlier_repeat:
            self.volatile |= _differences(earlier_repeat, repeat)
        if not (names := sorted(_differences(first, repeat) - self.volatile)):
            return Same()
        return Differs(names) if earlier_repeat else Undecided(names)


class StepRecord(Struct, frozen=True):
    """All ranks' summaries of one step. Each digest covers the whole gang, so its size does not count."""

    position: Position
    arithmetic: str
    digests: dict[str, str]
    model: str
    unsaved: list[str]
    carried: str = ""
    files: str = ""
    set_up: str = ""

    @classmethod
    def of(cls, ranks: Sequence[StepSummary]) -> "StepRecord":
        names = dict.fromkeys(name for each in ranks for name in each.digests)
        return cls(
            ranks[0].position,
            _joined([each.arithmetic for each in ranks]),
            {name: _joined([each.digests.get(name, "") for each in ranks]) for name in names},
            _joined([each.model for each in ranks]),
            list(dict.fromkeys(name for each in ranks for name in each.unsaved)),
            _joined([each.carried for each in ranks]),
            _joined([each.files for each in ranks]),
            ranks[0].set_up,
        )


class StoredSummaries(Struct, frozen=True):
    """Those of the steps after a saved checkpoint, as the controller keeps them."""

    run: str
    code: str | None  # A digest of the function and the validation rows.
    workers: int
    steps: list[StepRecord] = []
    # Digests of the user's modules that workers imported, which `code` may miss.
    modules: dict[str, str] = {}
    last: StepRecord | None = None  # As `LastStep` has it.

    def encode(self) -> bytes:
        return bytes([VERSION]) + zlib.compress(msgspec.msgpack.encode(self), 1)

    @classmethod
    def decode(cls, data: bytes) -> "StoredSummaries":
        if not 1 <= data[0] <= VERSION:
            raise ResumeError(
                f"the run's summaries have format {data[0]}, and this Drumline reads 1 to {VERSION}"
            )
        stored = msgspec.msgpack.decode(zlib.decompress(data[1:]), type=cls)
        # Up to version 2, a digest may be of an object that its tracked name had stayed behind with.
        return stored if data[0] > 2 else msgspec.structs.replace(stored, steps=[], last=None)


class Repeats:
    """The records of a run's steps since its newest saved checkpoint."""

    def __init__(self, records: Sequence[StepRecord] = ()) -> None:
        self.records = {each.position.step: each for each in records}
        self.judge = Judge()
        self._undecided: dict[int, StepRecord] = {}  # First repeats, by step.
        self._arithmetic: str | None = None  # Of the newest step.

    def add(self, record: StepRecord) -> Verdict | Undecided:
        """Compare a step with its last run. It takes that one's place unless there is doubt about it."""
        step = record.position.step
        verdict = self.compare(record, self._undecided.pop(step, None))
        if isinstance(verdict, Undecided):
            self._undecided[step] = record
        elif not isinstance(verdict, Differs):
            self.records[step] = record
        self._arithmetic = record.arithmetic
        return verdict

    def compare(self, repeat: StepRecord, earlier_repeat: StepRecord | None = None) -> Verdict | Undecided:
        if not (first := self.records.get(repeat.position.step)):
            return NOT_RECORDED
        if first.position != repeat.position:
            return OTHER_POSITION
        if not (differing := _differences([first.digests], [repeat.digests])):
            return Same()
        # Through a sum, one rank that rounds differently changes the numbers of all.
        if first.arithmetic != repeat.arithmetic:
            return OTHER_ARITHMETIC
        # A timing leaves the model alone. With no digest of the model, some other array must vouch for it.
        has_other_model = first.model != repeat.model or not (first.model or first.digests.keys() - differing)
        if has_other_model and not (first.carried and first.carried == repeat.carried):
            return Differs(sorted(differing))
        earlier = [earlier_repeat.digests] if earlier_repeat else None
        return self.judge.compare([first.digests], [repeat.digests], earlier)

    def after(self, step: int) -> list[StepRecord]:
        """The records to store with the checkpoint of that step."""
        return [each for at, each in self._following(step).items() if at <= step + SUMMARISED_STEPS]

    def on_saved(self, step: int) -> None:
        self.records, self._undecided = self._following(step), {}

    def _following(self, step: int) -> dict[int, StepRecord]:
        """A gang that rounded differently came to its steps from other numbers than the checkpoint's."""
        return {
            at: each
            for at, each in self.records.items()
            if at > step and self._arithmetic in (None, each.arithmetic)
        }


class LastStep:
    """Rank 0's record of the furthest step that has run since the newest saved checkpoint."""

    def __init__(self, record: StepRecord | None = None) -> None:
        self.record = record
        self._first_repeat: StepRecord | None = None  # If it was undecided.

    @property
    def step(self) -> int:
        return self.record.position.step if self.record else 0

    def add(self, record: StepRecord, judge: Judge, moving: set[str]) -> Verdict | Undecided:
        """`moving` has the arrays that changed from step to step in the first repeated ones."""
        if record.position.step < self.step:
            return NOT_RECORDED
        (earlier := Repeats([self.record] if self.record else [])).judge = judge
        verdict = earlier.compare(record, self._first_repeat)
        steady = (moving - judge.volatile) & record.digests.keys()
        # Those came out right, so they hold no timing. A file that each repeat writes anew would act as one.
        if isinstance(verdict, Undecided) and set() < steady <= set(verdict.names):
            verdict = Differs(verdict.names)
        self._first_repeat = record if isinstance(verdict, Undecided) else None
        if not isinstance(verdict, Undecided | Differs):
            self.record = record
        return verdict


def some_of(names: Collection[str]) -> str:
    """For a message. Of a set, those with the fewest dots come first."""
    if not isinstance(names, Sequence):
        names = sorted(names, key=lambda name: (name.count("."), name))
    distinct = list(dict.fromkeys(names))
    more = f" and {len(distinct) - NAMES_SHOWN} more" if len(distinct) > NAMES_SHOWN else ""
    return ", ".join(distinct[:NAMES_SHOWN]) + more


def _differences(one: Digests, other: Digests) -> set[str]:
    names = set()
    for ours, theirs in zip(one, other, strict=True):
        # A library that is imported on first use may not be loaded yet.
        unloaded = {name for name in ours.keys() ^ theirs.keys() if name.startswith(LIBRARY_PREFIX)}
        names |= {name for name, _ in ours.items() ^ theirs.items()} - unloaded
    return names


def _joined(digests: list[str]) -> str:
    return digest_of(",".join(digests).encode()) if any(digests) else ""


@functools.lru_cache(maxsize=1024)
def digest_of_code(source: bytes) -> str:
    """Comments and layout do not count."""
    with (
        contextlib.suppress(SyntaxError, ValueError, RecursionError),
        warnings.catch_warnings(action="ignore"),
    ):
        source = ast.dump(ast.parse(source)).encode()
    return digest_of(source)

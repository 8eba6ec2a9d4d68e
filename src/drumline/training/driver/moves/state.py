"""Whether and when a gang moves. No I/O.

Events enter through `MoveState.handle`, which returns instructions for `mover.py` to perform.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum, auto
from statistics import median

from msgspec import Struct

from drumline.protocol.move_messages import LONGEST_TRIAL_S, Diagnosis
from drumline.training.checkpoints.format import Position
from drumline.training.driver.moves.diagnosis import diagnose
from drumline.training.driver.moves.slowdowns import Slowdown, SlowdownDetector
from drumline.training.messages import MemberProgress
from drumline.training.move_messages import Paused, Probed
from drumline.training.repeats import Differs, Digests, Judge, Undecided, some_of

COMPARED_S, FEWEST_COMPARED_STEPS, MOST_COMPARED_STEPS = 0.3, 4, 2000
PROBE_S, START_S = 0.2, 0.2  # What a probe takes, and a generation before its set-up code.
# Each member beyond a few adds to the start, since the driver greets and answers them in turn. A large gang's
# nodes are then still reading ahead for a while, so more of its steps are compared.
FEW_MEMBERS, START_PER_MEMBER_S, COMPARED_PER_MEMBER_S = 16, 0.04, 0.025
SHORTEST_TRIAL_LIMIT_S, TRIAL_LIMIT_FACTOR = 8.0, 3
LEAST_GAIN = 0.08  # Of a step's time.
# After an attempt, the next one waits. The wait doubles each time, and halves with each calm spell.
FIRST_WAIT_S, LONGEST_WAIT_S, CALM_S = 4.0, 600.0, 60.0


class MovePhase(Enum):
    WATCHING = auto()
    PROBING = auto()
    PLANNING = auto()
    PAUSING = auto()  # The running members take a snapshot, and the steps that are compared.
    TRYING = auto()  # They wait, while new members take the same steps.
    SWITCHING = auto()


# Events, besides the members' messages.


class Planned(Struct, frozen=True):
    """A better placement is free."""


class TrialBegan(Struct, frozen=True):
    generation: int
    nodes: list[str]


class MoveFailed(Struct, frozen=True):
    """The last instruction failed, or the generation on trial has ended."""

    reason: str


class Switched(Struct, frozen=True):
    pass


Event = MemberProgress | Probed | Paused | Planned | TrialBegan | MoveFailed | Switched


# Instructions.


class ProbeMachines(Struct, frozen=True):
    times_arithmetic: bool


class CheckForRoom(Struct, frozen=True):
    diagnosis: Diagnosis


class CompareSteps(Struct, frozen=True):
    steps: int


class StartTrial(Struct, frozen=True):
    diagnosis: Diagnosis
    start: Position
    steps: int
    limit_s: float
    reason: str


class EndTrial(Struct, frozen=True):
    reason: str


class Switch(Struct, frozen=True):
    reason: str


class GoOn(Struct, frozen=True):
    """Let the running generation's members go on, if they have paused."""


class Stay(Struct, frozen=True):
    reason: str


Instruction = ProbeMachines | CheckForRoom | CompareSteps | StartTrial | EndTrial | Switch | GoOn | Stay
Outcome = dict[int, Paused]  # A generation's, by rank.


@dataclass
class _Move:
    slowdown: Slowdown
    steps: int
    diagnosis: Diagnosis = field(default_factory=Diagnosis)
    probes: dict[int, Probed] = field(default_factory=dict)
    old: Outcome = field(default_factory=dict)
    new: Outcome = field(default_factory=dict)
    first_try: Outcome | None = None
    trial: TrialBegan | None = None

    @property
    def cause(self) -> str:
        now, sound = self.slowdown.step_s, self.slowdown.sound_step_s
        return f"{self.diagnosis}, and a step takes {_ms(now)} instead of {_ms(sound)}"


class MoveState:
    """Owns one run's attempts to move, one at a time.

    It switches only to members that have reached the old ones' state, at a better pace. Until then the old
    members only wait, and every other end of an attempt lets them go on. An attempt begins once a slowdown
    has cost as much as a move would, and only if a probe blames a machine.
    """

    def __init__(self) -> None:
        self.phase = MovePhase.WATCHING
        self.checkpoint_s = 0.0  # What saving one takes, and so about what loading one does.
        self._set_ups_s: dict[int, float] = {}  # By rank, the time to its first step in the run.
        self._generation = -1
        self._nodes: list[str] = []
        self._detector = SlowdownDetector(0)
        self._attempt: _Move | None = None
        self._judge = Judge()
        self._now_s = self._attempted_at_s = self._wait_s = 0.0
        self._steps_per_epoch = 0.0  # At least.

    def begin(self, generation: int, nodes: list[str]) -> None:
        """Watch a generation that has started to run. Any attempt ended with the last one."""
        self._generation, self._nodes, self._detector = generation, nodes, SlowdownDetector(len(nodes))
        self.phase, self._attempt = MovePhase.WATCHING, None

    def handle(self, event: Event) -> list[Instruction]:
        attempt = self._attempt
        if isinstance(event, MemberProgress):
            return self._on_report(event) if event.sender.generation == self._generation else []
        if attempt is None:
            return []
        match self.phase, event:
            case MovePhase.PROBING, Probed():
                return self._on_probed(attempt, event)
            case MovePhase.PLANNING, Planned():
                self.phase = MovePhase.PAUSING
                return [CompareSteps(attempt.steps)]
            case MovePhase.PAUSING, Paused():
                return self._collect(attempt, attempt.old, event, self._on_old_paused)
            case MovePhase.TRYING, TrialBegan():
                attempt.trial, attempt.new = event, {}
            case MovePhase.TRYING, Paused() if (
                attempt.trial and event.sender.generation == attempt.trial.generation
            ):
                return self._collect(attempt, attempt.new, event, self._on_new_paused)
            case MovePhase.SWITCHING, Switched() if attempt.trial:
                self.begin(attempt.trial.generation, attempt.trial.nodes)
                self._wait_longer()
                return [GoOn()]
            case MovePhase.PLANNING | MovePhase.TRYING | MovePhase.SWITCHING, MoveFailed(reason):
                return self._stay(attempt, reason)
        return []

    def _on_report(self, report: MemberProgress) -> list[Instruction]:
        self._set_ups_s.setdefault(report.sender.rank, report.compute_s)
        if report.sender.rank == 0:
            self._now_s += report.data_s + report.compute_s + report.all_reduce_s
            self._steps_per_epoch = max(self._steps_per_epoch, report.step / (report.epoch + 1))
        slowdown = self._detector.on_report(report)
        is_resting = self._now_s < self._attempted_at_s + self._wait_s
        if not slowdown or self.phase is not MovePhase.WATCHING or is_resting:
            return []
        compared_s = COMPARED_S + COMPARED_PER_MEMBER_S * self._further_members
        steps = max(round(compared_s / slowdown.sound_step_s), FEWEST_COMPARED_STEPS)
        attempt = _Move(slowdown, min(steps, MOST_COMPARED_STEPS))
        price_s = PROBE_S + self._trial_s(attempt)
        # The price doubles if a second trial is needed, and the rest of the run must pay for that too.
        if slowdown.lost_s < price_s or self._still_to_lose_s(report, slowdown) < 2 * price_s:
            return []
        self.phase, self._attempt = MovePhase.PROBING, attempt
        return [ProbeMachines(slowdown.suspects_cores)]

    @property
    def _further_members(self) -> int:
        return max(len(self._nodes) - FEW_MEMBERS, 0)

    def _still_to_lose_s(self, report: MemberProgress, slowdown: Slowdown) -> float:
        """The length of an epoch is not known before the first has ended."""
        if not report.epoch:
            return float("inf")
        steps_left = report.epochs * self._steps_per_epoch - report.step
        return steps_left * (slowdown.step_s - slowdown.sound_step_s)

    def _trial_s(self, attempt: _Move) -> float:
        start_s = START_S + START_PER_MEMBER_S * self._further_members
        start_s += self.checkpoint_s + max(self._set_ups_s.values())
        return start_s + attempt.steps * attempt.slowdown.sound_step_s

    def _on_probed(self, attempt: _Move, probe: Probed) -> list[Instruction]:
        attempt.probes[probe.sender.rank] = probe
        if len(attempt.probes) < len(self._nodes):
            return []
        attempt.diagnosis = diagnose(self._nodes, list(attempt.probes.values()), attempt.slowdown)
        if not attempt.diagnosis.nodes:
            self._detector.accept()
            self.phase, self._attempt = MovePhase.WATCHING, None
            return []
        if self._trial_s(attempt) > LONGEST_TRIAL_S / 2:
            return self._stay(attempt, "new members would take too long to start and be checked")
        self.phase = MovePhase.PLANNING
        return [CheckForRoom(attempt.diagnosis)]

    def _collect(
        self,
        attempt: _Move,
        outcome: Outcome,
        paused: Paused,
        then: Callable[[_Move], list[Instruction]],
    ) -> list[Instruction]:
        outcome[paused.sender.rank] = paused
        if len(outcome) < len(self._nodes):
            return []
        for rank, each in sorted(outcome.items()):
            if each.obstacle:
                return self._stay(attempt, f"rank {rank} cannot move: {each.obstacle}")
        return then(attempt)

    def _on_old_paused(self, attempt: _Move) -> list[Instruction]:
        if _step_s(attempt.old) * (1 - LEAST_GAIN) < attempt.slowdown.sound_step_s:
            return self._stay(attempt, "the slowdown has passed")
        return [self._start_trial(attempt)]

    def _start_trial(self, attempt: _Move) -> StartTrial:
        self.phase, attempt.trial = MovePhase.TRYING, None
        limit_s = min(SHORTEST_TRIAL_LIMIT_S + TRIAL_LIMIT_FACTOR * self._trial_s(attempt), LONGEST_TRIAL_S)
        return StartTrial(attempt.diagnosis, attempt.old[0].start, attempt.steps, limit_s, attempt.cause)

    def _on_new_paused(self, attempt: _Move) -> list[Instruction]:
        # The shorter of two, since a few steps are a small sample.
        old_s, new_s = min(_step_s(attempt.old), attempt.slowdown.step_s), _step_s(attempt.new)
        if new_s > (1 - LEAST_GAIN) * old_s and not attempt.first_try:
            return self._stay(attempt, f"a step took {_ms(new_s)} on the new nodes")
        match self._judge.compare(*map(_digests, (attempt.old, attempt.new, attempt.first_try or {}))):
            case Differs(names):
                return self._stay(attempt, f"new members got other values for {some_of(names)}")
            case Undecided(names):
                attempt.first_try = attempt.new
                reason = f"a second trial will show whether {some_of(names)} differ every time"
                return [EndTrial(reason), self._start_trial(attempt)]
        self.phase = MovePhase.SWITCHING
        step = attempt.old[0].start.step + attempt.steps
        return [Switch(f"at step {step}, because {attempt.cause}. It now takes {_ms(new_s)}")]

    def _stay(self, attempt: _Move, reason: str) -> list[Instruction]:
        ending = [EndTrial(reason)] if self.phase in (MovePhase.TRYING, MovePhase.SWITCHING) else []
        self.phase, self._attempt = MovePhase.WATCHING, None
        self._wait_longer()
        return [*ending, GoOn(), Stay(f"although {attempt.cause}: {reason}")]

    def _wait_longer(self) -> None:
        calm_s = max(self._now_s - self._attempted_at_s - self._wait_s, 0)
        self._wait_s = min(max(2 * self._wait_s * 0.5 ** (calm_s / CALM_S), FIRST_WAIT_S), LONGEST_WAIT_S)
        self._attempted_at_s = self._now_s


def _step_s(outcome: Outcome) -> float:
    return median(paused.step_s for paused in outcome.values())


def _digests(outcome: Outcome) -> Digests:
    return [outcome[rank].digests for rank in sorted(outcome)]


def _ms(seconds: float) -> str:
    return f"{seconds * 1e3:,.1f} ms"

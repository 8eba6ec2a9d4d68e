"""The loop that both libraries share: a round is a step, and the trees so far are the tracked state."""

import math
import sys
from collections.abc import Callable
from dataclasses import asdict, dataclass
from typing import Any, Generic, Protocol, TypeVar

import numpy as np

from drumline.errors import ResumeError
from drumline.runtime.arguments import whole_number
from drumline.training.api import Checkpoint, Gang

B = TypeVar("B", covariant=True)
Callback = Callable[..., Any] | None

TRACKED_NAME = "booster"
VERSION = 1


@dataclass
class Saved:
    """The tracked state. Rounds are counted from the model's first, which may be an earlier run's."""

    library: str
    model: bytes = b""  # In the library's own format.
    first_round: int = 0  # This run's.
    best_rounds: int | None = None  # Under early stopping, the length of the best model.
    best_loss: float = math.inf
    version: int = VERSION

    @classmethod
    def read(cls, state: object, library: str) -> "Saved":
        if not isinstance(state, dict) or state.get("library") != library:
            raise ResumeError(f"the checkpoint holds no model from drumline.{library}.train")
        if state["version"] > VERSION:
            raise ResumeError("the checkpoint's model was saved by a later release of Drumline")
        return cls(**state)

    @classmethod
    def of(cls, checkpoint: Checkpoint, library: str) -> "Saved":
        return cls.read(checkpoint.state.get(TRACKED_NAME), library)


@dataclass(frozen=True)
class Score:
    name: str
    value: float  # The same on every rank.
    is_higher_better: bool


class RoundTrainer(Protocol[B]):
    """One rank's booster. A round's trees must depend only on the rows, the earlier trees and its number."""

    library: str

    @property
    def rows(self) -> int:
        """This rank's training rows, once `begin` has returned."""

    def begin(self, saved: Saved, rounds_done: int, objective: Callback) -> int:
        """Load the model, which has `rounds_done` rounds of this run. Return how many it has from before."""

    def boost(self, number: int, objective: Callback, metric: Callback) -> list[Score]: ...

    def predictions(self) -> np.ndarray:
        """For this rank's training rows."""

    def dump(self) -> bytes: ...

    def load(self, saved: Saved) -> B:
        """A booster for predictions, up to the best round."""


class _State(Generic[B]):
    def __init__(self, trainer: RoundTrainer[B]) -> None:
        self.saved, self.has_begun = Saved(trainer.library), False
        self._trainer = trainer

    def state_dict(self) -> dict[str, Any]:
        if self.has_begun:
            self.saved.model = self._trainer.dump()
        return asdict(self.saved)

    def watch(self) -> dict[str, np.ndarray]:
        return {"the predictions": self._trainer.predictions()}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        if not self.has_begun:
            self.saved = Saved.read(state, self._trainer.library)


def refuse_ranking(gang: Gang) -> None:
    if gang.size > 1:
        raise ValueError("the rows of one query may be on several ranks, so ranking needs workers=1")


def boost(
    gang: Gang,
    trainer: RoundTrainer[B],
    count: int,
    patience: int | None,
    objective: Callback,
    metric: Callback,
) -> B:
    """Run the rounds that remain, until the last score has not improved for `patience` of them.

    The user's two functions are variables of this frame, so that checkpoints carry whatever they change.
    """
    count = whole_number(count, "num_boost_round", 1)
    if patience is not None:
        patience = whole_number(patience, "early_stopping_rounds", 1)
    gang.track(**{TRACKED_NAME: (state := _State(trainer))})
    saved = state.saved
    saved.first_round, state.has_begun = trainer.begin(saved, gang.step, objective), True
    if not gang.step or not patience:  # Another run's best score says nothing about this one's.
        saved.best_rounds, saved.best_loss = None, math.inf
    for step in gang._steps.rounds(count, trainer.rows, state.watch, sys._getframe(1)):
        number = saved.first_round + step
        if patience and saved.best_rounds and number - saved.best_rounds >= patience:
            break
        scores = trainer.boost(number, objective, metric)
        gang.report(**{score.name: score.value for score in scores})
        if patience:
            if not scores:
                raise ValueError("early_stopping_rounds needs rows to evaluate on, and a metric")
            loss = -scores[-1].value if scores[-1].is_higher_better else scores[-1].value
            if loss < saved.best_loss:
                saved.best_rounds, saved.best_loss = number + 1, loss
    state.state_dict()
    state.has_begun = False  # The model is final, and the caller may free the rows.
    return trainer.load(saved)

"""The loop that both libraries share: a round is a step, and the trees so far are the tracked state."""

import sys
from collections.abc import Callable
from dataclasses import asdict, dataclass, field, fields
from itertools import zip_longest
from typing import Any, Generic, NamedTuple, Protocol, TypeVar

import numpy as np
from xxhash import xxh3_64_digest

from drumline.boosting.own_codes import checked
from drumline.boosting.ranks import SAME_VALUE, first_difference, gathered, require_same
from drumline.errors import Error, ResumeError
from drumline.runtime.arguments import whole_number
from drumline.training.api import Checkpoint, Gang
from drumline.training.member.set_up.edits import Terms

B = TypeVar("B", covariant=True)
Callback = Callable[..., Any] | None

TRACKED_NAME = "booster"
VERSION = 2


@dataclass
class Saved:
    """The tracked state. Rounds are counted from the model's first, which may be an earlier run's."""

    library: str
    model: bytes = b""  # In the library's own format.
    first_round: int = 0  # This run's.
    best_rounds: int | None = None  # Under early stopping, the length of the best model.
    bests: dict[str, tuple[int, float]] = field(default_factory=dict)  # By score: its best length and loss.
    # Of the best rounds and the last: the model's length, and each score's set, metric and value.
    scores: list[tuple[int, str, str, float]] = field(default_factory=list)
    combining_metrics: list[str] = field(default_factory=list)  # The user's that call a collective.
    evaluated: list[int] | None = None  # A checksum of each set of rows that `bests` were scored on.
    settings: str | None = None  # LightGBM's parameters in the rounds after `kept_rounds`.
    kept_rounds: int = 0  # This run's first rounds, which LightGBM grew with other parameters.
    binned: list[bytes] | None = None  # Of rows that are only bins: digests of their order, and of those.
    edits_of_bins: int = 0
    features: list[str] | None = None  # Their names, in the model's order, if its rows ever had any.
    metrics: list[Any] = field(default_factory=list)  # As XGBoost configured them. Its models leave them out.
    version: int = VERSION

    @classmethod
    def read(cls, state: object, library: str) -> "Saved":
        if not isinstance(state, dict) or state.get("library") != library:
            raise ResumeError(f"the checkpoint holds no model from drumline.{library}.train")
        if state["version"] > VERSION:
            raise ResumeError("the checkpoint's model was saved by a later release of Drumline")
        known = {each.name for each in fields(cls)} - {"version"}  # Earlier states have some more.
        return cls(**{name: value for name, value in state.items() if name in known})

    @classmethod
    def of(cls, checkpoint: Checkpoint, library: str) -> "Saved":
        return cls.read(checkpoint.state.get(TRACKED_NAME), library)

    def scores_at(self, rounds: int) -> list[tuple[str, str, float]]:
        """There are none of a round that 0.6.0 or an earlier release ran."""
        return [(rows, metric, value) for at, rows, metric, value in self.scores if at == rounds]


@dataclass(frozen=True)
class Score:
    rows: str  # The set's name.
    metric: str
    value: float  # The same on every rank.
    is_higher_better: bool
    is_followed: bool  # By early stopping.

    @property
    def name(self) -> str:
        return f"{self.rows}-{self.metric}"


class Bins(NamedTuple):
    """Digests of one rank's rows."""

    order: bytes  # Of its labels.
    bins: bytes
    is_whole: bool  # Or else only the bins' edges could be read.


class RoundTrainer(Protocol[B]):
    """One rank's booster. A round's trees must depend only on the rows, the earlier trees and its number."""

    library: str

    @property
    def rows(self) -> int:
        """This rank's training rows, once `begin` has returned."""

    def begin(self, saved: Saved, rounds_done: int, objective: Callback) -> int:
        """Load the model, which has `rounds_done` rounds of this run. Return how many it has from before."""

    def boost(self, number: int, objective: Callback, metric: Callback) -> list[Score]: ...

    def evaluated_labels(self) -> list[np.ndarray]:
        """Of this rank's rows in each set, before `begin`."""

    def feature_names(self) -> list[str] | None:
        """If the training rows have any, before `begin`."""

    def training_sums(self) -> dict[str, np.ndarray]:
        """The `column_sums` of this rank's features, labels and weights, before `begin`."""

    def other_sums(self) -> dict[str, np.ndarray]:
        """The same, of all else in its rows that decides the trees, by the library's names."""

    def binned(self) -> Bins | None:
        """If nothing is known of this rank's features but their bins."""

    def predictions(self) -> np.ndarray:
        """For this rank's training rows."""

    def dump(self) -> bytes: ...

    def trees(self, model: bytes) -> bytes:
        """The part of a dump that predictions depend on."""

    def result(self, saved: Saved) -> B:
        """A booster for predictions, up to the best round, with that round's number and scores."""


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


def refuse_stopping_dart(patience: int | None) -> None:
    if patience is not None:
        raise ValueError(
            "DART rescales earlier trees, so the best round's model is gone when training stops: leave out "
            "early_stopping_rounds, and set num_boost_round"
        )


def _follow(saved: Saved, scores: list[Score], rounds: int, min_delta: float) -> None:
    """Note each followed score's best round. Until one of them stalls, the first one's is the model's."""
    if not scores:
        raise ValueError("early_stopping_rounds needs rows to evaluate on, and a metric")
    followed = {each.name: each for each in scores if each.is_followed}
    earlier, saved.bests = saved.bests, {}
    for name, score in followed.items():
        loss = -score.value if score.is_higher_better else score.value
        is_best = name not in earlier or loss < earlier[name][1] - min_delta
        saved.bests[name] = (rounds, loss) if is_best else earlier[name]
    saved.best_rounds = next((best for best, _ in saved.bests.values()), None)


def _keep_scores(saved: Saved, scores: list[Score], rounds: int) -> None:
    bests = {best for best, _ in saved.bests.values()} - {rounds}
    earlier = [each for each in saved.scores if each[0] in bests]
    saved.scores = earlier + [(rounds, each.rows, each.metric, float(each.value)) for each in scores]


def _checksums(gang: Gang, labels: list[np.ndarray]) -> list[int]:
    """They do not depend on how the rows are dealt among the ranks."""
    own = [
        int(np.asarray(each, np.float32).view(np.uint32).sum(dtype=np.uint64)) + each.size for each in labels
    ]
    return [sum(parts) % 2**63 for parts in zip(*gathered(gang, own), strict=True)]


def _count_edit_of_bins(gang: Gang, saved: Saved, own: Bins | None) -> None:
    """Bins depend on how the rows are dealt. A resume that cannot compare them counts as an edit."""
    ranks = [each for each in gathered(gang, own) if each]
    parts = ([each.order for each in ranks], [each.bins for each in ranks]) if ranks else ()
    then, now = saved.binned, [xxh3_64_digest(b"".join(each)) for each in parts]
    if then and now:
        is_dealt_alike = then[0] == now[0]
        is_unknown = not (is_dealt_alike and all(each.is_whole for each in ranks))
        saved.edits_of_bins += (is_dealt_alike and then != now) or (is_unknown and gang.adapter.is_resumed)
    saved.binned = now or None


def _digests(gang: Gang, saved: Saved, trainer: RoundTrainer[B]) -> dict[str, bytes]:
    _count_edit_of_bins(gang, saved, trainer.binned())
    # An earlier release noted no others, so they would look like edits.
    sums = trainer.training_sums() | (trainer.other_sums() if gang.adapter.tracker.began_in >= 7 else {})
    ranks = gathered(gang, sums)
    totals = {
        name: [sum(each) % 2**32 for each in zip_longest(*(r[name].tolist() for r in ranks), fillvalue=0)]
        for name in sums
    }
    totals["features"] += [0] * saved.edits_of_bins
    return {name: xxh3_64_digest(repr(each).encode()) for name, each in totals.items()}


def _note_features(saved: Saved, names: list[str] | None, is_warm_start: bool) -> None:
    """A resume compares them among its other edits."""
    if is_warm_start and names and saved.features not in (None, names):
        raise ResumeError(
            f"the model that is added to has the features {saved.features}, and these rows have {names}. "
            "Name the same columns in the same order, or leave out init_from"
        )
    saved.features = names or saved.features


def boost(
    gang: Gang,
    trainer: RoundTrainer[B],
    count: int,
    patience: int | None,
    objective: Callback,
    metric: Callback,
    params: dict[str, Any],
    min_delta: float = 0,
) -> B:
    """Run the rounds that remain, until a followed score has not improved for `patience` of them.

    The user's two functions are variables of this frame, so that checkpoints carry whatever they change.
    `params` has the settings that decide the trees, and a resume must name an edit of one.
    """
    count = whole_number(count, "num_boost_round", 1)
    if patience is not None:
        patience = whole_number(patience, "early_stopping_rounds", 1)
    require_same(gang, {"num_boost_round": count, "early_stopping_rounds": patience}, SAME_VALUE)
    gang.adapter.track_at_once({TRACKED_NAME: (state := _State(trainer))})
    saved = state.saved
    if not gang.step:
        saved.combining_metrics, saved.kept_rounds = [], 0
        saved.binned, saved.edits_of_bins = None, 0
    _note_features(saved, trainer.feature_names(), not gang.step and bool(saved.model))
    digests = _digests(gang, saved, trainer)
    evaluated = _checksums(gang, trainer.evaluated_labels()) if patience else None
    saved.first_round, state.has_begun = trainer.begin(saved, gang.step, objective), True
    # The best score of another run, or on other rows, says nothing about the rounds to come.
    if not gang.step or not patience or saved.evaluated not in (None, evaluated):
        saved.best_rounds, saved.bests = None, {}
    if not gang.step:
        saved.scores = []
    saved.evaluated = evaluated
    terms = Terms(settings={"params": dict(sorted(params.items())), **digests}, own_limits=["boost.patience"])
    for step in gang.adapter.rounds(count, trainer.rows, state.watch, sys._getframe(1), terms):
        number = saved.first_round + step
        oldest = min((best for best, _ in saved.bests.values()), default=number)
        if patience and number - oldest >= patience:
            saved.best_rounds = oldest
            break
        scores = trainer.boost(number, objective and checked(gang, trainer.rows, objective), metric)
        gang.report(**{score.name: score.value for score in scores})
        if patience:
            _follow(saved, scores, number + 1, min_delta)
        _keep_scores(saved, scores, number + 1)
    state.state_dict()
    state.has_begun = False  # The model is final, and the caller may free the rows.
    if difference := first_difference(gang, {"their trees": trainer.trees(saved.model)}):
        raise Error(f"{difference}, so {trainer.library} did not grow one model from all rows: set workers=1")
    return trainer.result(saved)

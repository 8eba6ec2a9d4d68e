"""LightGBM on a gang: each rank has a share of the rows, and each boosting round is a step."""

import re
from collections import OrderedDict, defaultdict
from collections.abc import Mapping, Sequence
from typing import Any

import lightgbm as lgb
import numpy as np
from lightgbm.basic import _InnerPredictor

from drumline.boosting import lightgbm_rows
from drumline.boosting.columns import ShareName, note_made, read_columns, refuse_own, require_same_features
from drumline.boosting.lightgbm_metrics import Evaluation
from drumline.boosting.lightgbm_network import connect, disconnect
from drumline.boosting.lightgbm_settings import boosting_of, by_main_name, is_on, objective_of, settle
from drumline.boosting.own_metrics import OwnMetrics
from drumline.boosting.ranks import SAME_VALUE, check_queries, count_rows, gathered, require_same
from drumline.boosting.rounds import Callback, Saved, Score, boost, refuse_stopping_dart
from drumline.errors import ResumeError
from drumline.training.api import Checkpoint, Gang

__all__ = ["dataset", "load_booster", "train"]

# With any other value for one of these, LightGBM has state that a model does not hold and no seed resets.
CONTINUABLE = {
    "boosting": ("gbdt", "gbrt"),
    "data_sample_strategy": ("bagging",),
    "extra_trees": (False,),
    "use_quantized_grad": (False,),
    "linear_tree": (False,),
    "cegb_penalty_feature_lazy": (),
    "cegb_penalty_feature_coupled": (),
}
OWN_TO_A_RANK = ("num_threads", "verbosity")
NOT_OF_TREES = (
    *OWN_TO_A_RANK,
    "num_machines",
    "tree_learner",
    "pre_partition",
    "metric",
    "first_metric_only",
)


def dataset(
    gang: Gang,
    features: str | Sequence[str],
    label: str,
    *,
    weight: str | None = None,
    share: ShareName = "data",
    categorical_feature: Sequence[int] | None = None,
) -> lgb.Dataset:
    """This rank's rows, from the named columns. `categorical_feature` lists places among the features."""
    columns = read_columns(gang, share, features, label, weight)
    categorical: Any = "auto" if categorical_feature is None else list(categorical_feature)
    made = lgb.Dataset(
        columns.features, columns.label, weight=columns.weight, categorical_feature=categorical
    )
    note_made(gang, made, columns, lightgbm_rows.digest_of_fields)
    return made


def train(
    gang: Gang,
    params: Mapping[str, Any],
    train_set: lgb.Dataset,
    num_boost_round: int = 100,
    *,
    valid_sets: Sequence[lgb.Dataset] = (),
    valid_names: Sequence[str] | None = None,
    feval: Callback = None,
    early_stopping_rounds: int | None = None,
    row_by_row: bool = False,
) -> lgb.Booster:
    """As `lightgbm.train`, over all ranks' rows. Call it once, on every rank, in place of `gang.epochs`.

    It tracks the model as "booster", and reports each metric as "NAME-METRIC". After a restart it goes on
    from the saved round. Every rank gets the same model, which under early stopping ends at the best round.

    With several workers, a matrix or an objective of your own needs `row_by_row`, which says that no row's
    numbers depend on the rank's other rows.
    """
    if any(each._handle is not None for each in (train_set, *valid_sets)):
        raise ValueError(
            "pass each Dataset before it is constructed, so that all ranks can agree on its bins"
        )
    if groups := [each.group for each in (train_set, *valid_sets) if each.group is not None]:
        check_queries(gang, len(groups[0]))
    names = valid_names or [f"valid_{index}" for index in range(len(valid_sets))]
    given, objective = by_main_name(params), None
    if callable(given.get("objective")):
        objective, given["objective"] = given["objective"], "none"
    # The booster takes these from the Dataset too.
    settled = settle(by_main_name(train_set.get_params()) | given, gang.size)
    if boosting_of(settled) == "dart":
        refuse_stopping_dart(early_stopping_rounds)
    shared = {name: value for name, value in settled.items() if name not in OWN_TO_A_RANK}
    shared |= {"valid_sets": list(names), "having an init_score": train_set.init_score is None}
    require_same(gang, shared, SAME_VALUE)
    require_same_features(gang, [train_set, *valid_sets])
    if not row_by_row:
        refuse_own(gang, [train_set, *valid_sets], objective is not None, "drumline.lightgbm.dataset")
    trainer = _LightGBMTrainer(gang, settled, train_set, dict(zip(names, valid_sets, strict=True)))
    of_trees = {name: value for name, value in settled.items() if name not in NOT_OF_TREES}
    min_delta = float(settled.get("early_stopping_min_delta", 0))
    try:
        return boost(
            gang, trainer, num_boost_round, early_stopping_rounds, objective, feval, of_trees, min_delta
        )
    finally:
        disconnect()


def load_booster(checkpoint: Checkpoint) -> lgb.Booster:
    """The model in a checkpoint from `dl.load_checkpoint`, as `train` would return it."""
    return _LightGBMTrainer.result(Saved.of(checkpoint, _LightGBMTrainer.library))


class _LightGBMTrainer:
    """Owns one rank's booster. A round's seeds follow from its number, so a restart grows the same trees."""

    library = "lightgbm"

    def __init__(
        self,
        gang: Gang,
        params: dict[str, Any],
        train_set: lgb.Dataset,
        valid_sets: dict[str, lgb.Dataset],
    ) -> None:
        self._gang, self._params = gang, params
        self._train_set, self._valid_sets = train_set, valid_sets
        self._follows_first_only = is_on(params, "first_metric_only")

    def begin(self, saved: Saved, rounds_done: int, objective: Callback) -> int:
        self._own_metrics = OwnMetrics(self._gang, saved)
        counts = {name: self._count(rows, name) for name, rows in self._valid_sets.items()}
        settings = repr(sorted(each for each in self._params.items() if each[0] not in NOT_OF_TREES))
        is_edited, saved.settings = bool(rounds_done) and saved.settings not in (None, settings), settings
        if is_edited and self._can_add_to_a_model():
            saved.kept_rounds = rounds_done
        self._reseeds = self._is_continuable()
        self._drops_when_read = boosting_of(self._params) == "dart" and objective is not None
        repeated = range(0) if self._is_continuable() else range(saved.kept_rounds, rounds_done)
        if not rounds_done:
            model = self.load(saved) if saved.model else None
        else:
            model = _first_rounds(saved.model, saved.first_round + repeated.start if repeated else None)
        predictor = _InnerPredictor.from_booster(model, self._params) if model else None
        self._train_set._update_params(self._params)._set_predictor(predictor)
        self._construct(model)
        # Several ranks only estimate a leaf's rows, and fail on a split for which that gives 0.
        is_unbounded = self._gang.size > 1 and str(self._params.get("min_data_in_leaf")) == "0"
        least = {"min_data_in_leaf": 1} if is_unbounded else {}
        self._booster = lgb.Booster(self._params | least, self._train_set)
        if self._drops_when_read:
            # Whether DART's first read takes a draw depends on memory that it never sets. So undo it.
            self._booster._Booster__inner_predict(data_idx=0)
            self._booster.reset_parameter({"boosting": "dart"})
        self._evaluations = [
            Evaluation(
                self._gang,
                self._booster,
                name,
                rows._update_params(self._params),
                counts[name],
                self._drops_when_read,
            )
            for name, rows in self._valid_sets.items()
        ]
        first_round = saved.first_round if rounds_done else model.current_iteration() if model else 0
        for step in repeated:
            self._update(first_round + step, objective)
        steps = self._gang.adapter
        if repeated and steps.is_resumed and (is_edited or not steps.is_resized):
            steps.guarded(self._check_regrown, saved.model)
        return first_round

    def _check_regrown(self, saved: bytes) -> None:
        now, then = (self.trees(each).partition(b"end of trees")[0] for each in (self.dump(), saved))
        if any(gathered(self._gang, now.partition(b"Tree=0")[2] != then.partition(b"Tree=0")[2])):
            raise ResumeError(
                "with these settings LightGBM must compute the saved rounds again, and they gave other "
                "trees. Its parameters, objective, weights or processors have changed. Resume with the "
                "earlier ones, or add to the saved model with init_from. The checkpoint is kept"
            )

    def evaluated_labels(self) -> list[np.ndarray]:
        return [np.asarray(() if each.label is None else each.label) for each in self._valid_sets.values()]

    def feature_names(self) -> list[str] | None:
        return lightgbm_rows.names_of(self._train_set)

    def training_sums(self) -> dict[str, np.ndarray]:
        return lightgbm_rows.sums_of(self._train_set)

    def other_sums(self) -> dict[str, np.ndarray]:
        return lightgbm_rows.other_sums_of(self._train_set, self._gang.rank)

    def binned(self) -> None:
        """A Dataset still has its numbers."""

    @property
    def rows(self) -> int:
        return int(self._train_set.num_data())

    def boost(self, number: int, objective: Callback, metric: Callback) -> list[Score]:
        self._update(number, objective)
        scores, first = [], None
        for each in self._evaluations:
            for kind, value, is_higher_better in each.results(metric, self._own_metrics):
                first = first or kind
                is_followed = not each.is_training and (kind == first or not self._follows_first_only)
                scores.append(Score(each.name, kind, value, is_higher_better, is_followed))
        return scores

    def predictions(self) -> np.ndarray:
        if self._drops_when_read:  # DART would take the read for the next round's start, and drop trees.
            return np.frombuffer(self.trees(self.dump()), np.uint8)
        return np.asarray(self._booster._Booster__inner_predict(data_idx=0))

    def dump(self) -> bytes:
        return str(self._booster.model_to_string()).encode()

    def trees(self, model: bytes) -> bytes:
        # A tree without splits counts its own rank's rows, and the parameters name the rank's threads.
        return re.sub(rb"(?m)^(tree_sizes|leaf_count)=.*|^parameters:(?s:.*)^end of parameters", b"", model)

    @staticmethod
    def load(saved: Saved) -> lgb.Booster:
        model = _first_rounds(saved.model, saved.best_rounds)
        assert model
        return model

    @classmethod
    def result(cls, saved: Saved) -> lgb.Booster:
        booster = cls.load(saved)
        booster.best_iteration, booster.best_score = saved.best_rounds or 0, defaultdict(OrderedDict)
        last = max((each[0] for each in saved.scores), default=0)
        for rows, metric, value in saved.scores_at(saved.best_rounds or last):
            booster.best_score[rows][metric] = value
        return booster

    def _count(self, rows: lgb.Dataset, name: str) -> list[int]:
        """One rank leaves its rows to LightGBM, which takes more kinds of them than can be counted here."""
        gang = self._gang
        return count_rows(gang, lightgbm_rows.table_of(rows).shape[0], name) if gang.size > 1 else [1]

    def _construct(self, model: lgb.Booster | None) -> None:
        gang, rows, params = self._gang, self._train_set, self._params
        network, counts = connect(gang), self._count(rows, "train_set")
        if not all(counts):
            raise ValueError(
                f"rank {counts.index(0)} has no rows to train on, and LightGBM needs some on each: "
                "use fewer workers, or filter the rows before dl.train"
            )
        if sum(counts) > lightgbm_rows.MOST_ROWS:
            raise ValueError(
                f"LightGBM cannot count the {sum(counts):,} rows of all ranks: train on a sample of at most "
                f"{lightgbm_rows.MOST_ROWS:,}"
            )
        lightgbm_rows.share_categories(gang, rows, model.pandas_categorical if model else None)
        if gang.size == 1:
            return
        if rows.reference is not None:
            raise ValueError(
                "leave out the train_set's `reference`, since all ranks choose the bins together"
            )
        lightgbm_rows.construct(gang, rows, params, counts)
        lightgbm_rows.check_labels(gang, rows, params)
        if rows.init_score is None and is_on(params, "boost_from_average", default=True):
            network.starting_score = lightgbm_rows.starting_score(gang, rows, params)

    def _can_add_to_a_model(self) -> bool:
        """A model's predictions would take the place of an `init_score`."""
        sets = self._train_set, *self._valid_sets.values()
        return boosting_of(self._params) != "rf" and all(each.init_score is None for each in sets)

    def _is_continuable(self) -> bool:
        params, rows = self._params, self._train_set
        return (
            all(params[name] in values for name, values in CONTINUABLE.items() if name in params)
            and objective_of(params) != "rank_xendcg"
            and rows.position is None
            and self._can_add_to_a_model()
        )

    def _update(self, number: int, objective: Callback) -> None:
        # This resets every other generator too. Runs that have those compute their rounds again instead.
        if self._reseeds and (reseeded := self._seeds_for(number)):
            self._booster.reset_parameter(reseeded)
        self._booster.update(fobj=objective)

    def _seeds_for(self, number: int) -> dict[str, Any]:
        """No model holds the generators' states, so each round gets seeds that follow from its number."""
        params, seeds = self._params, dict[str, Any]()

        def seed(name: str, index: int) -> dict[str, int]:
            given = int(params.get(name, params.get("seed", 0))) % 2**32
            return {name: int(np.random.default_rng([given, index, len(name)]).integers(2**30))}

        if "feature_fraction" in params or "feature_fraction_bynode" in params:
            seeds |= seed("feature_fraction_seed", number)
        fractions = [params.get(f"{kind}bagging_fraction", 1) for kind in ("", "pos_", "neg_")]
        if (every := int(params.get("bagging_freq", 0))) > 0 and min(map(float, fractions)) < 1:
            # A new seed is used only along with a new fraction. This change is too small to affect a draw.
            fraction = float(fractions[0]) * (1 - 1e-12 * (1 + number % 2))
            seeds |= seed("bagging_seed", number // every) | {"bagging_fraction": fraction}
        return seeds


def _first_rounds(model: bytes, rounds: int | None = None) -> lgb.Booster | None:
    if rounds == 0:
        return None
    whole = lgb.Booster(model_str=model.decode())
    return whole if rounds is None else lgb.Booster(model_str=whole.model_to_string(rounds))

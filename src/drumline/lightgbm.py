"""LightGBM on a gang: each rank has a share of the rows, and each boosting round is a step."""

from collections.abc import Mapping, Sequence
from typing import Any

import lightgbm as lgb
import numpy as np
from lightgbm.basic import _ConfigAliases, _InnerPredictor

from drumline.boosting.curves import area
from drumline.boosting.lightgbm_network import connect
from drumline.boosting.rounds import Callback, Saved, Score, boost, refuse_ranking
from drumline.training.api import Checkpoint, Gang

__all__ = ["load_booster", "train"]

# These are arguments of `train`, or the gang's to settle.
REFUSED = ("num_iterations", "early_stopping_round", "machines", "machine_list_filename", "num_machines")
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
UNMERGEABLE_METRICS = ("auc_mu", "r2")
RANDOM_OBJECTIVES = ("rank_xendcg", "xendcg", "xe_ndcg", "xe_ndcg_mart", "xendcg_mart")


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
) -> lgb.Booster:
    """As `lightgbm.train`, over all ranks' rows. Call it once, on every rank, in place of `gang.epochs`.

    It tracks the model as "booster", and reports each metric as "NAME-METRIC". After a restart it goes on
    from the saved round. Every rank gets the same model, which under early stopping ends at the best round.
    """
    if any(each._handle is not None for each in (train_set, *valid_sets)):
        raise ValueError(
            "pass each Dataset before it is constructed, so that all ranks can agree on its bins"
        )
    if train_set.group is not None:
        refuse_ranking(gang)
    names = valid_names or [f"valid_{index}" for index in range(len(valid_sets))]
    settled, objective = _settle(params, gang.size), None
    if callable(settled.get("objective")):
        objective, settled["objective"] = settled["objective"], "none"
    trainer = _LightGBMTrainer(gang, settled, train_set, dict(zip(names, valid_sets, strict=True)))
    return boost(gang, trainer, num_boost_round, early_stopping_rounds, objective, feval)


def load_booster(checkpoint: Checkpoint) -> lgb.Booster:
    """The model in a checkpoint from `dl.load_checkpoint`, as `train` would return it."""
    return _LightGBMTrainer.load(Saved.of(checkpoint, _LightGBMTrainer.library))


def _settle(params: Mapping[str, Any], ranks: int) -> dict[str, Any]:
    """The parameters by their main names, with those that the gang needs."""
    main_names = {
        alias: name for name, all in _ConfigAliases._get_all_param_aliases().items() for alias in all
    }
    settled = {main_names.get(name, name): value for name, value in params.items()}
    if refused := [name for name in params if main_names.get(name, name) in REFUSED]:
        raise ValueError(
            f"leave {refused[0]!r} out of the parameters: the gang sets up the machines, and num_boost_round "
            "and early_stopping_rounds are arguments of train"
        )
    # LightGBM would otherwise choose between rows and columns by timing them, and their sums differ.
    settled |= {"deterministic": True, "force_row_wise": not settled.get("force_col_wise")}
    if ranks > 1:
        if settled.setdefault("tree_learner", "data") not in ("data", "data_parallel"):
            raise ValueError("each rank has its own rows, so tree_learner must be 'data'")
        settled |= {"num_machines": ranks, "pre_partition": True}
    return {"verbosity": -1} | settled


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

    def begin(self, saved: Saved, rounds_done: int, objective: Callback) -> int:
        connect(self._gang)
        repeated = 0 if self._is_continuable() else rounds_done
        if not rounds_done:
            model = self.load(saved) if saved.model else None
        else:
            model = _first_rounds(saved.model, saved.first_round) if repeated else _first_rounds(saved.model)
        predictor = _InnerPredictor.from_booster(model, self._params) if model else None
        self._train_set._update_params(self._params)._set_predictor(predictor)
        self._booster = lgb.Booster(self._params, self._train_set)
        for name, rows in self._valid_sets.items():
            if rows is not self._train_set:
                rows._update_params(self._params).set_reference(self._train_set)
                self._booster.add_valid(rows, name)
        first_round = saved.first_round if rounds_done else model.current_iteration() if model else 0
        for step in range(repeated):
            self._update(first_round + step, objective)
        return first_round

    @property
    def rows(self) -> int:
        return int(self._train_set.num_data())

    def boost(self, number: int, objective: Callback, metric: Callback) -> list[Score]:
        self._update(number, objective)
        scores = []
        for name, rows in self._valid_sets.items():
            results = self._booster.eval(rows, name, metric)  # Of this rank's rows only.
            built_in = self._booster._Booster__name_inner_eval
            for index, (_, kind, value, is_higher_better, *_) in enumerate(results):
                value = self._over_all_ranks(rows, kind if index < len(built_in) else "custom", value)
                scores.append(Score(f"{name}-{kind}", value, is_higher_better))
        return scores

    def _over_all_ranks(self, rows: lgb.Dataset, kind: str, value: float) -> float:
        gang = self._gang
        weights = np.ones(rows.num_data(), np.float32) if rows.get_weight() is None else rows.get_weight()
        if gang.size > 1 and kind in ("auc", "average_precision"):
            index = 0 if rows is self._train_set else 1 + self._booster.valid_sets.index(rows)
            own = self._booster._Booster__inner_predict(data_idx=index), rows.get_label(), weights
            return area(kind, *map(np.concatenate, zip(*gang.all_gather(own), strict=True)))
        if gang.size > 1 and kind in UNMERGEABLE_METRICS:
            raise ValueError(
                f"the metric {kind} cannot be put together from ranks' rows, so it needs workers=1"
            )
        if kind == "gamma_deviance":  # A sum, unlike the others.
            return float(gang.all_reduce(np.array([value]))[0])
        power, weight = 2 if kind == "rmse" else 1, np.sum(weights, dtype=np.float64)
        total, total_weight = gang.all_reduce(np.array([value**power * weight, weight]))
        return float((total / total_weight) ** (1 / power))

    def predictions(self) -> np.ndarray:
        return np.asarray(self._booster._Booster__inner_predict(data_idx=0))

    def dump(self) -> bytes:
        return str(self._booster.model_to_string()).encode()

    @staticmethod
    def load(saved: Saved) -> lgb.Booster:
        model = _first_rounds(saved.model, saved.best_rounds)
        assert model
        return model

    def _is_continuable(self) -> bool:
        params, rows = self._params, self._train_set
        return (
            all(params[name] in values for name, values in CONTINUABLE.items() if name in params)
            and params.get("objective") not in RANDOM_OBJECTIVES
            and rows.position is None
            # A model's predictions would take the place of these.
            and all(each.init_score is None for each in (rows, *self._valid_sets.values()))
        )

    def _update(self, number: int, objective: Callback) -> None:
        if reseeded := self._seeds_for(number):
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

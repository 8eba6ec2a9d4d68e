"""XGBoost on a gang: each rank has a share of the rows, and each boosting round is a step."""

import contextlib
import io
from collections.abc import Mapping, Sequence
from functools import cache
from itertools import product
from typing import Any

import numpy as np
import xgboost as xgb
from xgboost.tracker import RabitTracker

from drumline.boosting.rounds import Callback, Saved, Score, boost, refuse_ranking
from drumline.boosting.tunnel import Tunnel, address_of
from drumline.storage.artifact_client import digest_of
from drumline.training.api import Checkpoint, Gang

__all__ = ["connect", "load_booster", "train"]

NEVER_S = 20 * 24 * 3600  # XGBoost's own time limit. `step_timeout` decides when a rank is hung.
HIGHER_IS_BETTER = ("auc", "aucpr", "map", "ndcg", "pre", "interval-regression-accuracy")
SAMPLING = ("subsample", "colsample_bytree", "colsample_bylevel", "colsample_bynode", "rate_drop", "one_drop")


def connect(gang: Gang) -> None:
    """Join XGBoost's communicator. `train` does so too, but a `QuantileDMatrix` needs it first."""
    if gang.size > 1:
        _connect(gang)


@cache  # Which also keeps the tracker alive.
def _connect(gang: Gang) -> RabitTracker | None:
    Tunnel(gang, xgb.build_info()["libxgboost"])
    tracker = None
    if gang.rank == 0:
        tracker = RabitTracker(gang.size, address_of(0), sortby="task")
        tracker.start()
    arguments: dict[str, Any] = gang.broadcast(tracker.worker_args() if tracker else {})
    with contextlib.redirect_stdout(io.StringIO()):  # Each rank would announce itself.
        xgb.collective.init(**arguments, dmlc_task_id=f"{gang.rank:08}", dmlc_timeout=NEVER_S)
    return tracker


def train(
    gang: Gang,
    params: Mapping[str, Any],
    dtrain: xgb.DMatrix,
    num_boost_round: int = 10,
    *,
    evals: Sequence[tuple[xgb.DMatrix, str]] = (),
    obj: Callback = None,
    custom_metric: Callback = None,
    maximize: bool | None = None,
    early_stopping_rounds: int | None = None,
) -> xgb.Booster:
    """As `xgboost.train`, over all ranks' rows. Call it once, on every rank, in place of `gang.epochs`.

    It tracks the model as "booster", and reports each metric as "NAME-METRIC". After a restart it goes on
    from the saved round. Every rank gets the same model, which under early stopping ends at the best round.
    """
    if "updater" in params or params.get("booster") == "gblinear":
        raise ValueError("only trees that `tree_method` grows can be continued after a restart")
    if str(params.get("objective")).startswith("rank:") or len(dtrain.get_group()):
        refuse_ranking(gang)
    connect(gang)
    if isinstance(dtrain, xgb.QuantileDMatrix):
        cuts = digest_of(b"".join(each.tobytes() for each in dtrain.get_quantile_cut()))
        if len(set(gang.all_gather(cuts))) > 1:
            raise ValueError(
                "the ranks' bins differ: call drumline.xgboost.connect(gang) before making a QuantileDMatrix"
            )
    trainer = _XGBoostTrainer(gang, params, dtrain, evals, maximize)
    return boost(gang, trainer, num_boost_round, early_stopping_rounds, obj, custom_metric)


def load_booster(checkpoint: Checkpoint) -> xgb.Booster:
    """The model in a checkpoint from `dl.load_checkpoint`, as `train` would return it."""
    return _XGBoostTrainer.load(Saved.of(checkpoint, _XGBoostTrainer.library))


class _XGBoostTrainer:
    library = "xgboost"

    def __init__(
        self,
        gang: Gang,
        params: Mapping[str, Any],
        dtrain: xgb.DMatrix,
        evals: Sequence[tuple[xgb.DMatrix, str]],
        maximize: bool | None,
    ) -> None:
        self._gang, self.rows = gang, dtrain.num_row()
        self._params = {**params, "seed_per_iteration": True}
        self._dtrain, self._evals = dtrain, list(evals)
        self._maximize = maximize
        self._samples = any(name in params for name in SAMPLING)

    def begin(self, saved: Saved, rounds_done: int, objective: Callback) -> int:
        model = bytearray(saved.model) if rounds_done else self.load(saved) if saved.model else None
        matrices = [self._dtrain, *(matrix for matrix, _ in self._evals)]
        self._booster = xgb.Booster(self._params, matrices, model)
        return int(self._booster.num_boosted_rounds()) - rounds_done

    def boost(self, number: int, objective: Callback, metric: Callback) -> list[Score]:
        if self._samples:
            self._renew_updater()
        self._booster.update(self._dtrain, number, objective)
        if not self._evals:
            return []
        line = self._booster.eval_set(self._evals, number, metric, objective is not None)
        names, values = zip(*(each.rsplit(":", 1) for each in line.split("\t")[1:]), strict=True)
        numbers = np.array(values, np.float64)
        if metric and (ranks := xgb.collective.get_world_size()) > 1:  # It saw only this rank's rows.
            numbers = xgb.collective.allreduce(numbers, xgb.collective.Op.SUM) / ranks
        # Of these two, XGBoost averages the ranks' own areas.
        areas = {"auc", "aucpr"}.intersection(np.ravel(self._params.get("eval_metric", ())))
        for (matrix, name), kind in product(self._evals, sorted(areas) if self._gang.size > 1 else ()):
            numbers[names.index(f"{name}-{kind}")] = self._over_all_rows(matrix, kind)
        return [
            Score(name, value, self._is_maximised(name)) for name, value in zip(names, numbers, strict=True)
        ]

    def predictions(self) -> np.ndarray:
        return np.asarray(self._booster.predict(self._dtrain, output_margin=True))

    def dump(self) -> bytes:
        return bytes(self._booster.save_raw())

    @staticmethod
    def load(saved: Saved) -> xgb.Booster:
        booster = xgb.Booster(model_file=bytearray(saved.model))
        return booster[: saved.best_rounds] if saved.best_rounds else booster

    def _over_all_rows(self, matrix: xgb.DMatrix, metric: str) -> float:
        """Every rank has a model without trees evaluate all ranks' predictions."""
        own = self._booster.predict(matrix, output_margin=True), matrix.get_label(), matrix.get_weight()
        parts = self._gang.all_gather(own if matrix.num_row() else None)
        margins, labels, weights = map(np.concatenate, zip(*filter(None, parts), strict=True))
        rows = len(margins)
        whole = xgb.DMatrix(
            np.zeros((rows, 1)), labels.reshape(rows, -1), weight=weights, base_margin=margins
        )
        params = {name: self._params[name] for name in ("objective", "num_class") if name in self._params}
        return float(xgb.Booster(params | {"eval_metric": metric}, [whole]).eval(whole).rpartition(":")[2])

    def _renew_updater(self) -> None:
        """Up to XGBoost 3.2, an updater has a generator of its own, which no saved model holds."""
        method = self._params.get("tree_method", "auto")
        for each in ("hist" if method == "approx" else "approx", method):
            self._booster.set_param("tree_method", each)
            self._booster.save_config()  # This applies the change.

    def _is_maximised(self, name: str) -> bool:
        if self._maximize is not None:
            return self._maximize
        return name.partition("@")[0].rstrip("-").endswith(tuple(f"-{each}" for each in HIGHER_IS_BETTER))

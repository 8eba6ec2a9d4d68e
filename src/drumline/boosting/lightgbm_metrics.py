"""LightGBM evaluates one rank's rows. This makes its metrics those of all ranks' rows."""

import lightgbm as lgb
import numpy as np

from drumline.boosting.lightgbm_rows import weights_of
from drumline.boosting.own_metrics import OwnMetrics, Share, joined
from drumline.boosting.ranks import mean_of_ranks
from drumline.boosting.rounds import Callback
from drumline.training.api import Gang


class Evaluation:
    """One of the `valid_sets`, of which each rank has the number of rows in `counts`."""

    def __init__(
        self,
        gang: Gang,
        booster: lgb.Booster,
        name: str,
        rows: lgb.Dataset,
        counts: list[int],
        drops_when_read: bool,
    ) -> None:
        self.name, self.is_training = name, rows is booster.train_set
        self._gang, self._booster, self._rows, self._counts = gang, booster, rows, counts
        self._may_read = not (drops_when_read and self.is_training)
        self._has_rows = counts[gang.rank] > 0
        if not self._has_rows:  # LightGBM cannot construct it.
            rows.label = rows.weight = np.empty(0, np.float32)
        elif not self.is_training:
            booster.add_valid(rows.set_reference(booster.train_set), name)
        self._index = 0 if self.is_training else len(booster.valid_sets)
        self._weights = weights_of(rows) if self._has_rows else np.empty(0, np.float32)

    def results(self, metric: Callback, own_metrics: OwnMetrics) -> list[tuple[str, float, bool]]:
        """Each metric's name, its value, and whether higher is better."""
        own = (
            [tuple(each[1:4]) for each in self._booster.eval(self._rows, self.name)] if self._has_rows else []
        )
        if not all(self._counts):
            lent = self._gang.broadcast(own, int(np.argmax(self._counts)))
            own = own or [(kind, 0.0, is_higher_better) for kind, _, is_higher_better in lent]
        results = [(kind, self._over_all_ranks(kind, value), is_higher) for kind, value, is_higher in own]
        for index, function in enumerate(filter(None, [metric] if callable(metric) else metric or ())):
            weight = float(np.sum(self._weights, dtype=np.float64))
            share = Share(self.name, self._counts, self._predictions(), self._rows, weight, self._whole)
            results += own_metrics.results(function, share, index)
        return results

    def _predictions(self) -> np.ndarray:
        if not self._may_read:
            raise ValueError(
                "DART with your own objective would drop trees when a metric reads the training rows' "
                "predictions: leave train_set out of valid_sets, or pass a second Dataset of those rows"
            )
        if self._has_rows:
            return np.asarray(self._booster._Booster__inner_predict(data_idx=self._index))
        classes = self._booster.num_model_per_iteration()
        return np.empty((0, classes) if classes > 1 else 0)

    def _whole(self) -> dict[str, object]:
        gang, rows, counts = self._gang, self._rows, self._counts
        has = (
            self._has_rows and rows.get_weight() is not None,
            self._has_rows and rows.get_init_score() is not None,
        )
        # LightGBM drops a share's weights if they are all 1.
        is_weighted, has_scores = np.any(gang.all_gather(has), axis=0)
        fields = {
            "label": joined(gang, counts, rows.get_label),
            "weight": joined(gang, counts, lambda: self._weights) if is_weighted else None,
            "init_score": joined(gang, counts, rows.get_init_score) if has_scores else None,
        }
        return fields | {
            "get_field": lambda field_name: fields.get(field_name),
            "num_data": lambda: sum(counts),
        }

    def _over_all_ranks(self, kind: str, value: float) -> float:
        gang, weights = self._gang, self._weights
        if gang.size > 1 and kind in ("auc", "average_precision"):
            parts = gang.all_gather((self._predictions(), self._rows.get_label(), weights))
            return area(kind, *map(np.concatenate, zip(*parts, strict=True)))
        if kind == "gamma_deviance":  # A sum, unlike the others.
            return float(gang.all_reduce(np.array([value]))[0])
        weight = len(weights) if kind == "cross_entropy_lambda" else float(np.sum(weights, dtype=np.float64))
        power = 2 if kind == "rmse" else 1
        return float(mean_of_ranks(gang, value**power, weight) ** (1 / power))


def area(metric: str, scores: np.ndarray, labels: np.ndarray, weights: np.ndarray) -> float:
    """LightGBM's "auc" or "average_precision". Rows with equal scores count together."""
    _, places = np.unique(-scores, return_inverse=True)
    positive, negative = (np.bincount(places, weights * side) for side in (labels > 0, labels <= 0))
    if not (positive.any() and negative.any()):
        return 1.0
    found = np.cumsum(positive)
    if metric == "auc":
        return float(np.sum(negative * (found - positive / 2)) / (found[-1] * negative.sum()))
    gains = positive > 0
    return float(np.sum(positive[gains] * found[gains] / (found + np.cumsum(negative))[gains]) / found[-1])

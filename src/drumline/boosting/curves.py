"""The areas under the ROC and precision-recall curves, as LightGBM defines them for one machine's rows."""

import numpy as np


def area(metric: str, scores: np.ndarray, labels: np.ndarray, weights: np.ndarray) -> float:
    """`metric` is "auc" or "average_precision". Rows with equal scores count together."""
    _, places = np.unique(-scores, return_inverse=True)
    positive, negative = (np.bincount(places, weights * side) for side in (labels > 0, labels <= 0))
    if not (positive.any() and negative.any()):
        return 1.0
    found = np.cumsum(positive)
    if metric == "auc":
        return float(np.sum(negative * (found - positive / 2)) / (found[-1] * negative.sum()))
    gains = positive > 0
    return float(np.sum(positive[gains] * found[gains] / (found + np.cumsum(negative))[gains]) / found[-1])

"""Trains with the same arguments on a gang and with the library alone, on shares that are far from alike."""

from types import SimpleNamespace

import numpy as np
import pytest

import drumline as dl

xgb, lgb = pytest.importorskip("xgboost"), pytest.importorskip("lightgbm")
dl.xgboost, dl.lightgbm  # noqa: B018  Once they are imported here, members need not import them.

ROWS = 3000
CATEGORY = 4  # The column of one.
ENDS = {"training": (0, 0.1, 0.45, 1), "held": (0, 0.7, 0.7, 1)}  # Of the shares. Rank 1 evaluates no rows.
LABELS = {
    "real": lambda y: y,
    "positive": lambda y: np.exp(y / 4),
    "count": lambda y: np.floor(np.exp(y / 4)) + (np.arange(len(y)) == 0),  # Rank 0 has a single 1.
    "binary": lambda y: 1.0 * (y > 2),
    "mixed binary": lambda y: 1.0 * ((y > 2) ^ (np.arange(len(y)) % 20 == 0)),  # Every rank has both.
    "fraction": lambda y: 1 / (1 + np.exp(-y)),
    "class": lambda y: 1.0 * np.digitize(y, [0, 2]),
    "pair": lambda y: np.c_[y, np.abs(y)],
}


def table(part, labels="real", rank=None):
    """Features, labels and weights, sorted by label, so that each rank lacks values that others have."""
    random = np.random.default_rng(len(part))
    x = random.normal(size=(ROWS, 7)).round(1)  # XGBoost merges the ranks' bins exactly if values are few.
    x[:, CATEGORY] = random.integers(0, 12, ROWS)
    x[:, 5], x[:, 6] = random.random(ROWS) < 0.015, np.where(random.random(ROWS) < 0.8, 0, x[:, 6])
    y = 2 * x[:, 0] + x[:, 1] * x[:, 2] + x[:, CATEGORY] % 3 + 9 * x[:, 5] + x[:, 6]
    y += random.normal(size=ROWS)
    x[random.random(ROWS) < 0.1, 2] = np.nan
    order = np.argsort(y)
    columns = x[order], LABELS[labels](y[order]), random.uniform(0.5, 1.5, ROWS) * np.linspace(1, 2, ROWS)
    ends = [int(ROWS * each) for each in ENDS[part]]
    return [each if rank is None else each[ends[rank] : ends[rank + 1]] for each in columns]


def matrix(library, x, y, weights, params=()):
    if library == "lightgbm":
        return lgb.Dataset(x, y, weight=weights)
    types = ["c" if column == CATEGORY and y.ndim == 1 else "q" for column in range(x.shape[1])]
    rows = xgb.DMatrix(x, y, weight=weights, feature_types=types, enable_categorical=True, nthread=1)
    if dict(params).get("objective") == "survival:aft":
        rows.set_info(label_lower_bound=y * 0.8, label_upper_bound=y * 1.2)
    return rows


def train_with(library, gang, params, rounds, training, sets, patience=None, **more):
    """The booster and, if there is no gang, the library's own metrics. `sets` maps names to rows."""
    if library == "xgboost":
        more |= {"evals": [(rows, name) for name, rows in sets.items()], "early_stopping_rounds": patience}
        if gang:
            return dl.xgboost.train(gang, params, training, rounds, row_by_row=True, **more)
        more |= {"evals_result": (history := {}), "verbose_eval": False}
        booster = xgb.train({"nthread": 1} | params, training, rounds, **more)
        booster = booster[: booster.best_iteration + 1] if patience else booster
    else:
        more |= {"valid_sets": list(sets.values()), "valid_names": list(sets)}
        if gang:
            return dl.lightgbm.train(
                gang, params, training, rounds, row_by_row=True, early_stopping_rounds=patience, **more
            )
        own = {"verbosity": -1, "num_threads": 1, "early_stopping_round": patience}
        callbacks = [lgb.record_evaluation(history := {})]
        booster = lgb.train(own | params, training, rounds, callbacks=callbacks, **more)
    return booster, {f"{name}-{kind}": each for name in history for kind, each in history[name].items()}


def both(
    library, params, labels="real", rounds=6, sets=("held",), make=None, workers=3, weighted=True, **more
):
    """What the gang and the library alone each predict for the held rows, and their metrics by round."""

    def rows_of(part, rank):
        x, y, weights = table(part, labels, rank)
        weights = weights if weighted else None
        return make(x, y, weights) if make else matrix(library, x, y, weights, params)

    def fit(gang):
        rank = gang.rank if gang and workers > 1 else None
        rows = {part: rows_of(part, rank) for part in ENDS}
        evaluated = {name: rows[name] for name in sets}
        return train_with(library, gang, params, rounds, rows["training"], evaluated, **more)

    def outcome(booster, metrics):
        held = rows_of("held", None)
        if library == "xgboost":
            guesses = booster.predict(held, output_margin=True)
        else:
            guesses = booster.predict(held.data, raw_score=True, num_threads=1)
        return SimpleNamespace(booster=booster, guesses=guesses, metrics=metrics)

    result = dl.train(fit, workers=workers)
    reported = {name: result.metrics[name].to_list() for name in result.metrics.columns if name != "step"}
    return outcome(result.values[-1], reported), outcome(*fit(None))


def assert_equal(together, alone):
    np.testing.assert_allclose(together.guesses, alone.guesses, rtol=1e-4, atol=1e-4)
    assert np.ptp(alone.guesses) > 0.01
    assert together.metrics.keys() == alone.metrics.keys()
    for name, values in alone.metrics.items():
        assert together.metrics[name] == pytest.approx(values, rel=1e-4, abs=1e-6), name

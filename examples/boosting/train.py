"""Boosted trees on a gang of three, with XGBoost or LightGBM.

    python examples/boosting/train.py xgboost
    python examples/boosting/train.py lightgbm

Kill a node while it runs. It goes on from the saved round, and prints the digest of a run without the loss.
"""

import argparse
import hashlib

import numpy as np
import polars as pl

import drumline as dl


def trips(count: int) -> dl.Dataset:
    """Made-up trips, which are slower in the rush hour and in the rain."""
    km, hour, rain, luck = (pl.col("id").hash(seed) % 10_000 / 10_000 for seed in range(4))
    pace = 1.5 + ((hour - 0.35).abs() < 0.05) + rain**2
    return dl.range(count).select(
        x=pl.concat_arr(30 * km, 24 * hour, rain), minutes=30 * km * pace + 2 * luck
    )


def with_xgboost(gang: dl.Gang, rounds: int) -> np.ndarray:
    matrix = dl.xgboost.matrix(gang, "x", "minutes")
    held = dl.xgboost.matrix(gang, "x", "minutes", share="validation", ref=matrix)
    params = {"eta": 0.1, "subsample": 0.8, "eval_metric": "mae"}
    return dl.xgboost.train(gang, params, matrix, rounds, evals=[(held, "held")]).predict(held)


def with_lightgbm(gang: dl.Gang, rounds: int) -> np.ndarray:
    training = dl.lightgbm.dataset(gang, "x", "minutes")
    validation = dl.lightgbm.dataset(gang, "x", "minutes", share="validation")
    params = {"bagging_fraction": 0.8, "bagging_freq": 1, "metric": "l1"}
    booster = dl.lightgbm.train(gang, params, training, rounds, valid_sets=[validation], valid_names=["held"])
    return booster.predict(gang.share("validation")["x"])


def main() -> None:
    trainers = {"xgboost": with_xgboost, "lightgbm": with_lightgbm}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("library", choices=trainers)
    parser.add_argument("--rounds", type=int, default=300)
    arguments = parser.parse_args()

    fit, rounds = trainers[arguments.library], arguments.rounds
    rows, held_out = trips(200_000).split([0.95, 0.05], by="x", name="held out")
    result = dl.train(lambda gang: fit(gang, rounds), rows, validation=held_out, workers=3, name="trips")
    digest = hashlib.sha256(np.concatenate(result.values).tobytes()).hexdigest()[:16]
    print(f"generations {result.generations}")
    print(f"rounds {result.steps}, mean error {result.metrics[-1, -1]:.2f} minutes, predictions {digest}")


if __name__ == "__main__":
    main()

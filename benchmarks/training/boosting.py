"""Times a gang's boosting against the library alone on the same cores, in alternating runs.

    taskset -c 0-3 python -m benchmarks.training.boosting xgboost

Both times run from rows in memory to the trained model. The whole call also starts the gang and reads.
"""

import argparse
import os
import tempfile
import time
from functools import partial

import lightgbm as lgb
import numpy as np
import polars as pl
import xgboost as xgb

import drumline as dl
import drumline.lightgbm
import drumline.xgboost

PARAMS = {
    "xgboost": {"max_depth": 8, "eta": 0.1, "subsample": 0.8, "colsample_bytree": 0.8},
    "lightgbm": {"num_leaves": 63, "bagging_fraction": 0.8, "bagging_freq": 1, "verbosity": -1},
}


def boost(library, rounds, x, y, gang=None):
    """Returns the seconds taken, and the root of the mean squared error on some of the rows."""
    began = time.perf_counter()
    if library == "xgboost":
        if gang:
            drumline.xgboost.connect(gang)
        train = partial(drumline.xgboost.train, gang, row_by_row=True) if gang else xgb.train
        predict = train(PARAMS[library], xgb.QuantileDMatrix(x, y), rounds).inplace_predict
    else:
        train = partial(drumline.lightgbm.train, gang, row_by_row=True) if gang else lgb.train
        predict = train(PARAMS[library], lgb.Dataset(x, y), rounds).predict
    return time.perf_counter() - began, np.sqrt(np.mean((predict(x[:20_000]) - y[:20_000]) ** 2))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("library", choices=PARAMS)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--workers", type=int, nargs="+", default=[2, 4])
    parser.add_argument("--repeats", type=int, default=3)
    options, cores = parser.parse_args(), len(os.sched_getaffinity(0))
    run = partial(boost, options.library, options.rounds)

    def fit(gang):
        rows = gang.share()
        gang.barrier()
        return run(rows["x"], rows["y"], gang)

    random = np.random.default_rng(0)
    x = random.normal(size=(options.rows, 24)).astype(np.float32)
    y = np.sin(x[:, :8]).sum(1) + x[:, 8] * x[:, 9] + random.normal(size=len(x))
    with tempfile.TemporaryDirectory() as folder, dl.connect(nodes=2, slots=cores // 2):
        pl.DataFrame({"x": x, "y": y}).write_parquet(path := f"{folder}/rows.parquet")
        for _ in range(options.repeats):
            alone_s, error = run(x, y)
            print(f"alone: {alone_s:.2f} s, error {error:.3f}", flush=True)
            for workers in options.workers:
                began = time.perf_counter()
                result = dl.train(
                    fit, dl.read_parquet(path), workers=workers, slots_per_worker=cores // workers
                )
                (seconds, error), whole_s = max(result.values), time.perf_counter() - began
                times = f"{seconds:.2f} s ({seconds / alone_s:.2f}x), whole call {whole_s:.2f} s"
                print(f"{workers} workers: {times}, error {error:.3f}")


if __name__ == "__main__":
    main()

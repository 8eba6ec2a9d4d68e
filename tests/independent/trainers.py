"""Training programs as users write them. No function here knows of faults, and none writes to the record.

Each returns its model's digest, its losses, and how often each row was seen in each epoch.
"""

import collections
import dataclasses
import functools
import random
import sys
import tempfile
import zlib
from pathlib import Path

import numpy as np
import polars as pl
from program import connect, digest, note, train_and_report

import drumline as dl

ROWS, WIDE_ROWS, FEATURES, EPOCHS = 6007, 400_003, 8, 4
STATISTICS = collections.Counter()


def table(rows=ROWS):
    row = pl.col("id")
    features = [(row.hash(n) % 1000 / 500 - 1).cast(pl.Float32) for n in range(FEATURES)]
    target = sum(feature * (n - 3) for n, feature in enumerate(features)) + features[0] * features[1]
    return dl.range(rows, blocks=12).with_columns(x=pl.concat_arr(features), y=target)


def outcome(gang, model, losses, seen):
    counts = gang.all_reduce(seen)
    times = [dict(collections.Counter(map(str, epoch.tolist()))) for epoch in counts]
    return {"model": digest(model), "losses": losses, "rows": counts.shape[1], "times_seen": times}


def arithmetic(rounds):
    """Stands for a larger model, so that a run lasts long enough to meet faults."""
    for _ in range(rounds):
        np.sin(np.arange(20_000.0))


@dataclasses.dataclass
class Adam:
    rate: float
    mean: object = 0.0
    square: object = 0.0
    steps: int = 0

    def update(self, gradient):
        self.steps += 1
        self.mean = 0.9 * self.mean + 0.1 * gradient
        self.square = 0.99 * self.square + 0.01 * gradient**2
        return self.rate * self.mean / (1 - 0.9**self.steps) / (np.sqrt(self.square) + 1e-8)


def moving_average(decay):
    average = 0.0

    def add(value):
        nonlocal average
        average = decay * average + (1 - decay) * value
        return average

    return add


def untracked(gang):
    """Tracks nothing. Its state is in locals, a helper's locals, an object, a closure and a global."""
    weights, optimiser, smooth = np.zeros(FEATURES), Adam(0.05), moving_average(0.9)
    noise, recent = np.random.default_rng(gang.rank), collections.deque(maxlen=7)
    seen, losses, best, smoothed = np.zeros((EPOCHS, ROWS), np.int64), [], np.inf, None

    def train_one(epoch, weights):
        pending, smoothed = 0, None
        for number, batch in enumerate(epoch.batches(16), start=1):
            x = batch["x"] + noise.normal(0, 0.01, batch["x"].shape) * random.random()
            error = x @ weights - batch["y"]
            sums = gang.all_reduce(np.append(error @ x, [error @ error, len(error)]))
            pending = pending + sums[:-2] / sums[-1]
            if number % 3 == 0:
                recent.append(np.linalg.norm(pending))
                clipped = pending * min(1, np.median(recent) / recent[-1])
                STATISTICS["clipped"] += bool(np.median(recent) < recent[-1])
                weights, pending = weights - optimiser.update(clipped), 0
            smoothed = smooth(weights)
            np.add.at(seen[epoch.index], batch["id"], 1)
            losses.append(float(sums[-2] / sums[-1]))
            gang.report(loss=losses[-1])
            arithmetic(20)
        return weights, smoothed

    for epoch in gang.epochs(EPOCHS):
        optimiser.rate *= 0.8
        weights, smoothed = train_one(epoch, weights)
        error = sum(np.sum((batch["x"] @ smoothed - batch["y"]) ** 2) for batch in gang.validation(64))
        error = gang.all_reduce(np.array([error], float))[0]
        if error > 0.95 * best:
            optimiser.rate /= 2
        best = min(best, error)
    return outcome(gang, np.r_[weights, smoothed, best, STATISTICS["clipped"]], losses, seen)


def descend(gang, weights, batch, rate):
    """Change the weights in place, and return the loss."""
    error = batch["x"] @ weights - batch["y"]
    sums = gang.all_reduce(np.append(error @ batch["x"], [error @ error, len(error)]))
    weights -= rate * sums[:-2] / sums[-1]
    return float(sums[-2] / sums[-1])


def plain(gang, rate=0.05, batch_rows=16, work=20, start=0.0):
    weights, losses, seen = np.zeros(FEATURES) + start, [], np.zeros((EPOCHS, ROWS), np.int64)
    gang.track(weights=weights)
    for epoch in gang.epochs(EPOCHS):
        for batch in epoch.batches(batch_rows):
            losses.append(descend(gang, weights, batch, rate))
            np.add.at(seen[epoch.index], batch["id"], 1)
            gang.report(loss=losses[-1])
            arithmetic(work)
    return outcome(gang, weights, losses, seen)


def wide_columns(row):
    """They compress well, and hold values that a lossy codec would change."""
    return {
        "flag": row % 3 == 0,
        "small": (row % 7 - 3).astype(np.int8),
        "huge": (row % 5).astype(np.uint64) + np.uint64(2**64 - 5),
        "special": np.array([-0.0, np.inf, 5e-324, 0.1, np.nan])[row % 5],
        "readings": ((row[:, None] + np.arange(32)) % 50 / 4).astype(np.float32),
    }


def widen(frame):
    return frame.with_columns(pl.Series(*each) for each in wide_columns(frame["id"].to_numpy()).items())


def compressed(gang):
    """Its blocks are large enough to be compressed, and to be kept on their ranks' nodes between epochs."""
    order, losses, seen = 0, [], np.zeros((EPOCHS, WIDE_ROWS), np.int64)
    for epoch in gang.epochs(EPOCHS):
        for batch in epoch.batches(2000):
            for name, right in wide_columns(batch["id"]).items():
                assert (batch[name].dtype, batch[name].tobytes()) == (right.dtype, right.tobytes()), name
            order = zlib.crc32(batch["id"].tobytes(), order)
            np.add.at(seen[epoch.index], batch["id"], 1)
            losses.append(float(gang.all_reduce(np.array([order]))[0]))
            gang.report(loss=losses[-1])
    return outcome(gang, np.array(order), losses, seen)


def frames(gang):
    """Keeps its statistics in Polars objects, which it changes in place."""
    totals, log = pl.Series([0.0] * 5), pl.DataFrame(schema={"loss": pl.Float64})
    seen = np.zeros((EPOCHS, ROWS), np.int64)
    for epoch in gang.epochs(EPOCHS):
        for batch in epoch.batches(16):
            loss = float(gang.all_reduce(np.square(batch["y"]).sum(keepdims=True))[0])
            totals[gang.step % 5] += loss
            log.extend(pl.DataFrame({"loss": [loss]}))
            np.add.at(seen[epoch.index], batch["id"], 1)
            gang.report(loss=loss)
            arithmetic(20)
    return outcome(gang, totals.to_numpy(), log["loss"].to_list(), seen)


def sets(gang):
    """Its losses depend on the order of its sets, which have grown and shrunk."""
    words, waiting, losses = {f"w{n}" for n in range(100)}, collections.defaultdict(set), []
    seen = np.zeros((EPOCHS, ROWS), np.int64)
    for epoch in gang.epochs(EPOCHS):
        for batch in epoch.batches(16):
            for row in batch["id"].tolist():
                words.add(f"w{row % 300}")
                waiting[row % 3].add(row * 64)
            words -= set(list(words)[::9])
            taken = [rows.pop() for rows in waiting.values() for _ in range(min(4, len(rows)))]
            order = zlib.crc32(repr([taken, list(words)]).encode())
            np.add.at(seen[epoch.index], batch["id"], 1)
            losses.append(float(gang.all_reduce(np.array([order]))[0]))
            gang.report(loss=losses[-1])
            arithmetic(20)
    return outcome(gang, np.array(list(words)), losses, seen)


def with_files(gang):
    """A long run that often saves its model and loads it again. After a move it does so under a filter."""
    weights, losses, seen = np.zeros(FEATURES), [], np.zeros((EPOCHS, ROWS), np.int64)
    for epoch in gang.epochs(EPOCHS):
        for batch in epoch.batches(8):
            losses.append(descend(gang, weights, batch, 0.05))
            np.add.at(seen[epoch.index], batch["id"], 1)
            gang.report(loss=losses[-1])
            arithmetic(15)
            if gang.step % 50 == 0:
                weights = through_a_file(weights)
    return outcome(gang, weights, losses, seen)


def through_a_file(weights):
    with tempfile.TemporaryDirectory() as folder:
        draft, model = Path(folder, "draft"), Path(folder, "model")
        pl.DataFrame({"weights": weights}).write_parquet(draft)
        return pl.read_parquet(draft.rename(model))["weights"].to_numpy(writable=True)


def ddp(gang):
    import torch

    from drumline.torch import init_process_group

    init_process_group(gang)
    nn = torch.nn
    layers = nn.Linear(FEATURES, 300), nn.BatchNorm1d(300), nn.ReLU(), nn.Dropout(0.1), nn.Linear(300, 1)
    model = nn.parallel.DistributedDataParallel(nn.Sequential(*layers))
    optimiser = torch.optim.AdamW(model.parameters())
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimiser, 400)
    seen, losses = np.zeros((EPOCHS, ROWS), np.int64), []
    for epoch in gang.epochs(EPOCHS):
        for batch in epoch.batches(16):
            optimiser.zero_grad()
            loss = (model(torch.from_numpy(batch["x"]))[:, 0] - torch.from_numpy(batch["y"])).square().mean()
            loss.backward()
            nn.utils.clip_grad_norm_(model.parameters(), 1)
            optimiser.step()
            schedule.step()
            np.add.at(seen[epoch.index], batch["id"], 1)
            losses.append(loss.item())
            gang.report(loss=losses[-1])
    state = np.concatenate([tensor.numpy().ravel() for tensor in model.state_dict().values()])
    return outcome(gang, state, losses, seen)


def boosted(gang, rows, model, predicted):
    seen = np.bincount(rows["id"], minlength=ROWS)
    squares = gang.all_reduce(np.array([np.square(predicted - rows["y"], dtype=float).sum()]))[0]
    return outcome(gang, np.frombuffer(model, np.uint8), None, seen[None]) | {"rmse": (squares / ROWS) ** 0.5}


def xgboost(gang, is_own=False):
    import xgboost as xgb

    import drumline.xgboost

    rows = gang.share()
    own = xgb.DMatrix(rows["x"], rows["y"])
    data = own if is_own else drumline.xgboost.matrix(gang, "x", "y")
    params = {"max_depth": 6, "eta": 0.05, "subsample": 0.8, "colsample_bytree": 0.7}
    booster = drumline.xgboost.train(gang, params, data, 200, row_by_row=is_own, evals=[(data, "train")])
    return boosted(gang, rows, booster.save_raw(), booster.predict(own))


def lightgbm(gang, is_own=False):
    import lightgbm as lgb

    import drumline.lightgbm

    rows = gang.share()
    data = lgb.Dataset(rows["x"], rows["y"]) if is_own else drumline.lightgbm.dataset(gang, "x", "y")
    params = {"objective": "l2", "bagging_fraction": 0.8, "bagging_freq": 5, "feature_fraction": 0.7}
    params |= {"metric": "rmse", "verbose": -1}
    booster = drumline.lightgbm.train(gang, params, data, 200, row_by_row=is_own, valid_sets=[data])
    return boosted(gang, rows, str(booster.dump_model()["tree_info"]).encode(), booster.predict(rows["x"]))


def on_table(fn, **options):
    return lambda name, train: train(fn, table(), name=name, **{"workers": 3} | options)


TRAINERS = {
    "untracked": lambda name, train: train(untracked, table(), validation=table(500), workers=3, name=name),
    "compressed": lambda name, train: train(
        compressed, dl.range(WIDE_ROWS, blocks=16).map_batches(widen), workers=3, name=name
    ),
    "frames": on_table(frames),
    "sets": on_table(sets),
    "files": on_table(with_files, workers=2),
    "ddp": on_table(ddp),
    "xgboost": on_table(xgboost),
    "lightgbm": on_table(lightgbm),
    "own-xgboost": on_table(functools.partial(xgboost, is_own=True)),
    "own-lightgbm": on_table(functools.partial(lightgbm, is_own=True)),
    "steady": on_table(functools.partial(plain, batch_rows=8, work=15), workers=2),
}


def note_result(record, trainer, run, result, **more):
    history = result.metrics.rows()
    facts = {"values": result.values, "steps": result.steps, "generations": result.generations}
    note(record, "trained", trainer=trainer, run=run, history=history, **facts, **more)


if __name__ == "__main__":
    record, run, trainer = sys.argv[1:]
    connect()
    note(record, "attempt", run=run)
    report = functools.partial(note_result, record, trainer, run)
    train_and_report(record, "train", functools.partial(TRAINERS[trainer], run), report)

"""One rank's state in checkpoint format 2 still restores. Running this file writes the fixture anew."""

import sys
from collections import deque
from pathlib import Path
from types import FunctionType, SimpleNamespace

import msgspec
import numpy as np

from drumline.training.checkpoints.format import RankState
from drumline.training.member.state.tracking import Tracker

FIXTURE = Path(__file__).with_name("rank-state-2.bin")


def fit(tracker, steps):
    weights, rng, total = np.zeros(3, np.int64), np.random.default_rng(0), 0
    meter = SimpleNamespace(window=deque(maxlen=2), best=None)
    tracker.track({"weights": weights})
    for _ in steps:
        weights += rng.integers(99, size=3)
        total = total + weights
        meter.window.append(weights.copy())
        meter.best = meter.window[0]
    return weights.tolist(), total.tolist(), meter.best.tolist(), meter.best is meter.window[0]


def stand_in_for_epochs(tracker, count, snapshots):
    tracker.enter("epochs", restore=True)
    for step in range(count):
        yield step
        snapshots.append(tracker.capture(in_epoch=False))


def run(tracker, count, snapshots, fit=fit):
    # Frames are told from the function's by their module, so this iterator takes the gang's.
    steps = FunctionType(stand_in_for_epochs.__code__, vars(sys.modules[Tracker.__module__]))
    tracker.call_from(sys._getframe())
    return fit(tracker, steps(tracker, count, snapshots))


def test_three_stored_steps_and_two_more_are_five():
    state, blobs = msgspec.msgpack.decode(FIXTURE.read_bytes(), type=tuple[RankState, dict[str, bytes]])
    assert run(Tracker(state, blobs), 2, []) == run(Tracker(), 5, [])


if __name__ == "__main__":
    run(Tracker(), 3, snapshots := [])
    FIXTURE.write_bytes(msgspec.msgpack.encode(snapshots[-1]))

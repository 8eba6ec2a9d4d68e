"""A booster's stored state still loads, and goes on. Running this module writes the newest fixtures."""

import sys
from itertools import product
from pathlib import Path
from types import FunctionType, SimpleNamespace

import msgspec
import numpy as np
import pytest

import drumline as dl
from drumline.boosting.own_metrics import OwnMetrics, Share
from drumline.boosting.rounds import VERSION, Saved
from drumline.training.checkpoints.format import Packed, RankState
from drumline.training.checkpoints.packing import unpack
from drumline.training.member.state.tracking import Tracker

xgb, lgb = pytest.importorskip("xgboost"), pytest.importorskip("lightgbm")

FEATURES = np.array([[row % 7, row % 11] for row in range(77)], np.float64)
LABELS = FEATURES[:, 0] ** 2 + 3 * FEATURES[:, 1]
STORED_ROUNDS = 3
each_library = pytest.mark.parametrize(("library", "version"), list(product(["xgboost", "lightgbm"], [1, 2])))


class StandIn(SimpleNamespace):
    __hash__ = object.__hash__


def stand_in_for_rounds(tracker, first, snapshots, count, top):
    tracker.call_from(top)
    tracker.enter("epochs", restore=True)
    for step in range(first, count):
        yield step
        snapshots.append(tracker.capture(in_epoch=False))


def gang_of_one(tracker, step, snapshots):
    # Frames are told from the function's by their module, so this iterator takes the gang's.
    rounds = FunctionType(stand_in_for_rounds.__code__, vars(sys.modules[Tracker.__module__]))
    return StandIn(
        rank=0,
        size=1,
        step=step,
        report=lambda **_: None,
        all_reduce=lambda array: array,
        adapter=SimpleNamespace(
            tracker=tracker,
            calls=None,
            track_at_once=lambda objects: tracker.track(objects, at_once=True),
            rounds=lambda count, _, __, top, terms: rounds(tracker, step, snapshots, count, top),
        ),
    )


def train(library, rounds, tracker, step=0, snapshots=None):
    gang = gang_of_one(tracker, step, [] if snapshots is None else snapshots)
    tracker.call_from(sys._getframe())
    if library == "xgboost":
        rows, params = xgb.DMatrix(FEATURES, LABELS), {"max_depth": 2, "nthread": 1}
        return dl.xgboost.train(
            gang, params, rows, rounds, row_by_row=True, evals=[(rows, "own")], early_stopping_rounds=2
        )
    rows, params = lgb.Dataset(FEATURES, LABELS), {"num_leaves": 4, "min_data_in_leaf": 2, "num_threads": 1}
    params["objective"] = "l2"
    held = lgb.Dataset(FEATURES, LABELS)
    return dl.lightgbm.train(
        gang, params, rows, rounds, row_by_row=True, valid_sets=[held], early_stopping_rounds=2
    )


def predictions(booster):
    return booster.predict(xgb.DMatrix(FEATURES) if isinstance(booster, xgb.Booster) else FEATURES).tolist()


def fixture_of(library, version):
    return Path(__file__).with_name(f"{library}-state-{version}.bin")


def stored(library, version):
    form = tuple[RankState, dict[str, bytes], list[float]]
    return msgspec.msgpack.decode(fixture_of(library, version).read_bytes(), type=form)


@each_library
def test_a_stored_booster_predicts_as_it_did(library, version):
    state, blobs, predicted = stored(library, version)
    saved = unpack(state.tracked["booster"], blobs)
    assert (saved["version"], saved["first_round"], saved["best_rounds"]) == (version, 0, STORED_ROUNDS)
    booster = getattr(dl, library).load_booster(dl.Checkpoint(STORED_ROUNDS, {"booster": saved}))
    assert predictions(booster) == pytest.approx(predicted, rel=1e-5)


@pytest.mark.parametrize("library", ["xgboost", "lightgbm"])
def test_three_stored_rounds_and_two_more_are_five(library):
    state, blobs, predicted = stored(library, VERSION)
    resumed = predictions(train(library, 5, Tracker(state, blobs), STORED_ROUNDS))
    assert resumed == pytest.approx(predictions(train(library, 5, Tracker())), rel=1e-5)
    assert resumed != pytest.approx(predicted, rel=1e-2)


def test_the_metrics_that_combine_their_parts_are_remembered():
    """Never write this file again. The states above are from before the field."""
    form = tuple[Packed, dict[str, bytes]]
    data = Path(__file__).with_name("booster-state-2-combining.bin").read_bytes()
    saved = Saved.read(unpack(*msgspec.msgpack.decode(data, type=form)), "lightgbm")

    # On its own rows, this metric has the value 1. It must not be tried on all rows, which this share lacks.
    gang = StandIn(
        rank=0,
        size=2,
        all_gather=lambda own: [own, own],
        adapter=StandIn(calls=StandIn(collective=lambda: 1)),
    )
    share = Share("held", [1, 1], np.zeros(1), None, 1.0, whole=None)
    found = OwnMetrics(gang, saved).results(
        lambda *_: ("own", gang.adapter.calls.collective()), share, index=1
    )
    assert (found, saved.combining_metrics) == ([("own", 1.0)], ["held-1"])


def test_the_digests_of_bins_are_remembered():
    """Never write this file again."""
    data = Path(__file__).with_name("booster-state-2-binned.bin").read_bytes()
    saved = Saved.read(unpack(*msgspec.msgpack.decode(data, type=tuple[Packed, dict[str, bytes]])), "xgboost")
    assert (saved.binned, saved.edits_of_bins) == ([b"in order", b"its bins"], 1)


def test_the_scores_are_remembered():
    """Never write this file again."""
    data = Path(__file__).with_name("booster-state-2-scores.bin").read_bytes()
    saved = Saved.read(unpack(*msgspec.msgpack.decode(data, type=tuple[Packed, dict[str, bytes]])), "xgboost")
    assert (saved.scores_at(3), saved.scores_at(4)) == ([("held", "auc", 0.75)], [])


def test_the_features_and_metrics_are_remembered():
    """Never write this file again."""
    data = Path(__file__).with_name("booster-state-2-features.bin").read_bytes()
    saved = Saved.read(unpack(*msgspec.msgpack.decode(data, type=tuple[Packed, dict[str, bytes]])), "xgboost")
    assert (saved.features, saved.metrics) == (["km", "route[8]"], [{"name": "mae"}])


if __name__ == "__main__":
    for each in ("xgboost", "lightgbm"):
        booster = train(each, STORED_ROUNDS, Tracker(), snapshots=(snapshots := []))
        fixture_of(each, VERSION).write_bytes(msgspec.msgpack.encode((*snapshots[-1], predictions(booster))))

"""Tracked objects go through a snapshot and come back in place. No cluster."""

from collections import Counter, deque
from types import SimpleNamespace

import numpy as np

from drumline.training.member.state.tracking import Tracker


def restarted(build, train):
    """Return freshly built objects, restored from ones that were built and trained."""
    tracker, objects = Tracker(), build()
    tracker.track(objects)
    tracker.enter("batches", restore=True)
    train(**objects)
    state, blobs = tracker.capture()
    tracker, objects = Tracker(state, {digest: bytes(blob) for digest, blob in blobs.items()}), build()
    tracker.track(objects)
    tracker.enter("batches", restore=True)
    return SimpleNamespace(**objects)


def test_other_names_for_nested_objects_stay_good():
    aliases = []

    def build():
        aliases[:] = np.zeros(2), [], deque(maxlen=2), Counter(), np.zeros(4)
        w, losses, window, counts, flat = aliases
        model = SimpleNamespace(flat=flat, head=flat[:2])
        return {"state": {"layers": [(w, 1)], "losses": losses, "more": [window, counts], "model": model}}

    def train(state):
        state["layers"][0][0][:] += 1
        state["losses"].append(0.5)
        state["more"][0].extend([1, 2, 3])
        state["more"][1].update("aab")
        state["model"].head += 7

    model = restarted(build, train).state["model"]
    w, losses, window, counts, flat = aliases
    assert (w.tolist(), losses, list(window), counts) == ([1, 1], [0.5], [2, 3], {"a": 2, "b": 1})
    assert flat.tolist() == [7, 7, 0, 0]
    assert np.shares_memory(model.head, flat)


def test_an_entry_that_was_rebound_does_not_overwrite_what_it_first_named():
    def build():
        w = np.zeros(2)
        return {"w": w, "state": {"best": w, "gone": 1}}

    def train(w, state):
        w += 1
        state["best"] = w.copy()
        del state["gone"]
        w += 1

    after = restarted(build, train)
    assert after.w.tolist() == [2, 2]
    assert {key: value.tolist() for key, value in after.state.items()} == {"best": [1, 1]}


def test_a_container_that_holds_itself_is_restored():
    def build():
        state = {"count": 0}
        state["self"] = state
        return {"state": state}

    assert restarted(build, lambda state: state.update(count=3)).state["self"]["count"] == 3


def test_views_and_fortran_order_keep_their_layout():
    def build():
        return {"column": np.zeros((3, 3))[:, 1], "table": np.zeros((600, 600), order="F")}

    def train(column, table):
        column += [1, 2, 3]
        table[0] = np.arange(600)

    after = restarted(build, train)
    assert after.column.base.tolist() == [[0, 1, 0], [0, 2, 0], [0, 3, 0]]
    assert after.table[0].tolist() == list(range(600))

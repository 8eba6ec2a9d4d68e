"""`all_reduce_async`, as a training function uses it."""

import threading

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def test_it_gives_the_bits_of_blocking_calls_even_after_a_restart():
    def train(name, is_async, crash_at=None):
        def fit(gang):
            layers, unawaited = np.zeros((3, 50_000), np.float32), np.zeros(1)
            gang.track(layers=layers)
            for epoch in gang.epochs(2):
                for batch in epoch.batches(5):
                    crash_once_saved(gang, name, crash_at)
                    gradients = [np.sin(layer + unawaited + batch["id"].sum()) for layer in layers]
                    if is_async:
                        calls = [gang.all_reduce_async(each, "mean") for each in gradients]
                        layers += [call.wait() for call in calls]
                        gang.all_reduce_async(np.random.random(1), out=unawaited)
                    else:
                        layers += [gang.all_reduce(each, "mean") for each in gradients]
                        gang.all_reduce(np.random.random(1), out=unawaited)
            return layers.tobytes()

        return dl.train(fit, dl.range(150), workers=3, name=name, checkpoint_every=4)

    blocking, crashed = train("blocking", False), train("asynchronous", True, crash_at=12)
    assert (crashed.generations, crashed.values) == (2, blocking.values)


def test_a_result_cannot_be_awaited_in_a_later_step():
    def fit(gang):
        earlier = None
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                if earlier:
                    earlier.wait()
                earlier = gang.all_reduce_async(np.ones(1))

    with pytest.raises(dl.TaskError, match="in the step that called all_reduce_async"):
        dl.train(fit, dl.range(50), workers=2)


def test_then_cannot_make_a_collective_call():
    def fit(gang):
        gang.all_reduce_async(np.ones(1), then=lambda _: gang.barrier())

    with pytest.raises(dl.TaskError, match="neither make nor wait"):
        dl.train(fit, workers=2)


def test_a_mismatch_ends_the_run_while_the_function_waits_for_then():
    def fit(gang):
        done = threading.Event()
        gang.all_reduce_async(np.ones(1 + gang.rank), then=lambda _: done.set())
        done.wait()

    with pytest.raises(dl.GangFailedError, match="unmatched collective calls"):
        dl.train(fit, workers=2)

"""An exception may leave the loops from inside an expression, whose operands it frees on its way."""

import numpy as np
import pytest

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")


def gradient(gang):
    if gang.step == 17:
        raise ValueError("bad batch")
    return np.ones(1)


def flat(gang):
    weights = np.ones(1)
    for epoch in gang.epochs(4):
        for _ in epoch.batches(10):
            weights[:] = 0.9 * weights - gradient(gang)


def in_native_code(gang):
    weights = np.ones(3)
    for epoch in gang.epochs(4):
        for batch in epoch.batches(10):
            weights[:] = 0.9 * weights - np.dot(batch["id"], weights)


def in_a_helper(gang):
    def run(epoch):
        total = np.ones(1)
        for _ in epoch.batches(10):
            total = 0.9 * total + gradient(gang)
        return total

    smooth = np.ones(1)
    for epoch in gang.epochs(4):
        smooth = 0.9 * smooth + run(epoch)


def through_a_generator(gang):
    def steps():
        for epoch in gang.epochs(4):
            yield from epoch.batches(10)

    weights = np.ones(1)
    for _ in steps():
        weights = 0.9 * weights - gradient(gang)


def below_a_waiting_call(gang):
    return np.ones(1) * 2 + flat(gang)


LOOPS = [flat, in_native_code, in_a_helper, through_a_generator, below_a_waiting_call]


@pytest.mark.parametrize("fit", LOOPS)
def test_the_exception_reaches_the_program(fit):
    with pytest.raises(dl.TaskError, match="ValueError"):
        dl.train(fit, dl.range(100), workers=1, max_restarts=0)


@pytest.mark.parametrize("loop", [flat, in_a_helper, through_a_generator])
def test_the_function_may_catch_it_and_return(loop):
    def fit(gang):
        try:
            loop(gang)
        except ValueError:
            return gang.step

    assert dl.train(fit, dl.range(100), workers=1, max_restarts=0).values == [17]

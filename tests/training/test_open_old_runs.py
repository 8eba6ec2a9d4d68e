"""Open bugs of runs that an earlier release began."""

from functools import partial

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved
from tests.training.test_edited_constants import as_release_4
from tests.training.test_open_bugs import known, train


@known("it has no record of its set-up", raises=pytest.fail.Exception)
def test_an_old_runs_edit_must_be_named(connected):
    def fit(gang, epochs, rate):
        as_release_4(gang)
        for _ in gang.epochs(epochs):
            gang.report(rate=rate)

    train(partial(fit, epochs=1, rate=0.1), "edited", 1)
    with pytest.raises(dl.ResumeError, match="rate"):
        train(partial(fit, epochs=2, rate=0.2), "edited", 1, resume=True)


@known("its kernels go by what the lost process had seen", raises=dl.GangFailedError)
def test_a_run_with_the_compilers_settings_of_0_6_0_goes_on(connected):
    torch = pytest.importorskip("torch")
    from torch.fx.experimental.symbolic_shapes import has_static_value

    def fit(gang):
        kernel = torch.compile(lambda x: x[0] + has_static_value(x.shape[0]), backend="eager")
        torch._dynamo.config.automatic_dynamic_shapes = True
        gang.track(weights=(weights := np.zeros(1)))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "compiled", 4, at=6)
                weights += kernel(torch.ones(2 + gang.step)).item()

    train(fit, "compiled", 1)

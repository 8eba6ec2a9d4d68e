"""Open bugs of runs and jobs that an earlier release began."""

from functools import partial

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved
from tests.training.restarting import answer_of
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


@known("a first call of once now reseeds Polars, whose state cannot be read")
def test_a_job_of_0_6_0_draws_the_same_sample_in_an_unfinished_once(cluster):
    program = """
from drumline.runtime.reruns import generators
if not again:
    generators.states = dict

def draw():
    with open(top / "samples", "a") as samples:
        print(pl.Series(range(1000)).sample(9).to_list(), file=samples)
    lose_machine()

dl.once("sample", draw), answer(len(set((top / "samples").read_text().splitlines())))
"""
    assert answer_of(cluster, program) == [1]


@known("0.2.0 left no notes or receipts")
def test_a_job_without_notes_does_not_repeat_its_rewrite(cluster):
    program = """
if not again:
    pl.select(v=2).write_parquet(top / "doubled/part-0.parquet", mkdir=True), lose_machine()
dl.read_parquet(top / "doubled").select(c("v") * 2).write_parquet(top / "doubled", overwrite=True)
answer(pl.read_parquet(top / "doubled/*.parquet").item())
"""
    assert answer_of(cluster, program) == [2]

"""Wrong results and failures of the training loop that docs/known-issues.md lists."""

import polars as pl
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, reason=reason, raises=raises)


def train(fit, name=None, workers=2, **options):
    return dl.train(fit, dl.range(120), workers=workers, name=name, checkpoint_every=4, **options).values


@known("an epoch with no batch would report the saved one", raises=dl.ResumeError)
def test_other_workers_are_not_refused_for_the_last_loss():
    def fit(gang, epochs):
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                loss = float(batch["id"].sum()) + gang.rank / 2
            gang.report(loss=loss)
        return gang.step

    train(lambda gang: fit(gang, 1), "loss")
    assert train(lambda gang: fit(gang, 2), "loss", 1, resume=True, changed=["workers"]) == [18]


@known("the loop's code does not name the value", raises=pytest.fail.Exception)
def test_an_edit_that_only_a_query_names_is_refused():
    def fit(gang, epochs, cut):
        total, lookup = 0, pl.select(x=cut)  # noqa: F841
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(60):
                total += pl.sql("select x from lookup", eager=True).item()
        return total

    train(lambda gang: fit(gang, 1, 1), "lookup", 1)
    with pytest.raises(dl.ResumeError, match="lookup"):
        train(lambda gang: fit(gang, 2, 5), "lookup", 1, resume=True)


@known("the loop's code does not read the variable", raises=dl.TaskError)
def test_a_variable_that_only_a_query_names_is_restored():
    def fit(gang):
        total, last = 0, pl.select(step=0)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "query", 4)
                total += pl.sql("select step from last", eager=True).item()
                last = pl.select(step=gang.step)  # noqa: F841
        return total

    assert train(fit, "query", 1) == [sum(range(11))]

"""Wrong results and failures of the training loop that docs/known-issues.md lists."""

import sys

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


@known("no query had read the variable when the checkpoint was taken", raises=dl.ResumeError)
def test_a_variable_is_restored_for_a_query_that_has_yet_to_run():
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "query", 4)
                if gang.step == 1:
                    last = pl.select(step=gang.step)  # noqa: F841
        return pl.sql("select step from last", eager=True).item()

    assert train(fit, "query", 1) == [1]


@known("no text spells the name, so the checkpoint has no digest of the value", raises=dl.ResumeError)
def test_a_restart_allows_a_query_to_put_together_a_name():
    def fit(gang):
        total, table_1 = 0, pl.select(x=1)  # noqa: F841
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "built", 4)
                total += pl.sql(f"select x from table_{epoch.index + 1}", eager=True).item()
        return total

    assert train(fit, "built", 1) == [12]


def of_the_caller(name):
    """As a library may do."""
    return sys._getframe(1).f_globals[name]


@known("only reads of a frame's local variables are seen", raises=pytest.fail.Exception)
def test_an_edit_of_a_global_that_is_read_from_the_frame_is_refused():
    def fit(gang, epochs, cut):
        total, globals()["CUT"] = 0, cut
        for _ in gang.epochs(epochs):
            total += of_the_caller("CUT")
        return total

    train(lambda gang: fit(gang, 1, 1), "global", 1)
    with pytest.raises(dl.ResumeError, match="CUT"):
        train(lambda gang: fit(gang, 2, 5), "global", 1, resume=True)


@known("no stand-in can notice a test of identity", raises=pytest.fail.Exception)
def test_an_edit_of_a_value_that_is_only_tested_through_the_frame_is_refused():
    def fit(gang, epochs, cut):
        total = 0
        for _ in gang.epochs(epochs):
            total += sys._getframe().f_locals["cut"] is None
        return total

    train(lambda gang: fit(gang, 1, None), "identity", 1)
    with pytest.raises(dl.ResumeError, match="cut"):
        train(lambda gang: fit(gang, 2, 5), "identity", 1, resume=True)

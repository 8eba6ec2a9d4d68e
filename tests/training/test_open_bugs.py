"""Wrong results and failures of the training loop that docs/known-issues.md lists."""

import os
import shutil
import tempfile
import time
from functools import partial

import numpy as np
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


@known("a dataset counts as a handle", raises=pytest.fail.Exception)
def test_another_dataset_of_set_up_is_an_edit():
    def fit(gang, epochs, make):
        held = make()
        for _ in gang.epochs(epochs):
            gang.report(columns=len(held.schema))

    train(partial(fit, epochs=1, make=lambda: dl.range(1)), "dataset", 1)
    with pytest.raises(dl.ResumeError):
        train(partial(fit, epochs=2, make=lambda: dl.range(2)), "dataset", 1, resume=True)


@known("a coded column is known only while it has all its rows", raises=pytest.fail.Exception)
def test_a_warm_start_refuses_other_codes_in_a_part_of_a_frame():
    def night(cities, **options):
        frame = pl.DataFrame({"city": cities})
        rows = dl.from_polars(dl.Vocabulary.fit(dl.from_polars(frame), "city").transform(frame)[1:])
        dl.train(lambda gang: gang.track(w=np.zeros(3)), rows, workers=1, name="coded", **options)

    night(["Oslo", "Oslo", "Bergen"])
    with pytest.raises(dl.ResumeError, match="codes"):
        night(["Oslo", "Bergen", "Bergen"], init_from="coded")


def restarted(name, make, use):
    def fit(gang):
        held = make()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(20):
                use(gang, held)
                crash_once_saved(gang, name, 4)
        return gang.step

    return train(fit, name, 1)


@known("only a restart shows that the value is the process's own", raises=dl.ResumeError)
def test_a_restart_allows_a_process_id_of_set_up():
    assert restarted("pid", os.getpid, lambda gang, pid: gang.report(pid=pid)) == [6]


@known("the first folder comes back, though it has gone with its machine")
def test_a_restart_keeps_its_own_temporary_folder(tmp_path):
    def fit(gang):
        folder = tempfile.mkdtemp(dir=tmp_path)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(20):
                if (gang.generation, gang.step) == (0, 4):
                    shutil.rmtree(folder)
                crash_once_saved(gang, "folder", 4)
        return os.path.isdir(folder)

    assert train(fit, "folder", 1, unchecked=[tmp_path]) == [True]


@known("only tables and numbers whose names a text begins are saved", raises=dl.TaskError)
def test_a_query_may_put_together_the_name_of_a_variable_that_the_loop_assigns():
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(20):
                crash_once_saved(gang, "together", 4)
                if gang.step == 1:
                    table_0 = pl.select(step=gang.step)  # noqa: F841
        return pl.sql("select step from " + "_".join(["table", str(gang.rank)]), eager=True).item()

    assert train(fit, "together", 1) == [1]


@known("step_timeout does not run in set-up")
def test_a_hang_of_all_ranks_in_set_up_is_ended():
    def fit(gang):
        time.sleep(0 if gang.generation else 4)
        return gang.generation

    assert train(fit, workers=1, step_timeout=1) != [0]


@known("it looks like a model that the helper has trained", raises=dl.TaskError)
def test_a_helper_may_convert_a_tracked_constant_below_its_loop():
    def helper(gang, w, mu):
        for _ in gang.epochs(2):
            w += mu
        mu = mu.astype(np.float32)

    def fit(gang):
        w, mean = np.zeros(1), np.ones(1)
        gang.track(w=w, mean=mean)
        helper(gang, w, mean)
        return (w + mean).item()

    assert train(fit, workers=1) == [3]

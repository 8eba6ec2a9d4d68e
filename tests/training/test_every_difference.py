"""In a resume, every difference of set-up is an edit, whoever reads it."""

import os
import sys
from functools import partial

import polars as pl
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def train(fit, name, **options):
    return dl.train(fit, dl.range(120), workers=1, name=name, checkpoint_every=4, **options).values[0]


def test_a_variable_is_restored_for_a_query_that_has_yet_to_run():
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "query", 4)
                if gang.step == 1:
                    last = pl.select(step=gang.step)  # noqa: F841
        return pl.sql("select step from last", eager=True).item()

    assert train(fit, "query") == 1


def test_so_is_one_whose_name_a_query_completes():
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(20):
                crash_once_saved(gang, "completed", 4)
                if gang.step == 1:
                    table_0, cut_x = pl.select(x=pl.int_range(5)), 2  # noqa: F841
        table = pl.sql(f"select x from table_{gang.rank}", eager=True).to_pandas()
        return len(table.query(f"x > @cut_{table.columns[0]}"))

    assert dl.train(fit, dl.range(120), workers=1, name="completed", checkpoint_every=4).values == [2]


def test_a_restart_allows_a_query_to_put_together_a_name():
    def fit(gang):
        total, table_1 = 0, pl.select(x=1)  # noqa: F841
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "built", 4)
                total += pl.sql(f"select x from table_{epoch.index + 1}", eager=True).item()
        return total

    assert train(fit, "built") == 12


def of_the_caller(name):
    """As a library may do."""
    return sys._getframe(1).f_globals[name]


def test_an_edit_of_a_global_that_is_read_from_the_frame_is_refused():
    def fit(gang, epochs, cut):
        total, globals()["CUT"] = 0, cut
        for _ in gang.epochs(epochs):
            total += of_the_caller("CUT")
        return total

    train(lambda gang: fit(gang, 1, 1), "global")
    with pytest.raises(dl.ResumeError, match="CUT"):
        train(lambda gang: fit(gang, 2, 5), "global", resume=True, changed=["cut"])


def test_an_edit_of_a_value_that_is_only_tested_through_the_frame_is_refused():
    def fit(gang, epochs, cut):
        total = 0
        for _ in gang.epochs(epochs):
            total += sys._getframe().f_locals["cut"] is None
        return total

    train(lambda gang: fit(gang, 1, None), "identity")
    with pytest.raises(dl.ResumeError, match="cut"):
        train(lambda gang: fit(gang, 2, 5), "identity", resume=True)


def test_a_limit_that_the_loop_reads_without_its_key_is_refused():
    def fit(gang, config):
        total = 0
        for _ in gang.epochs(config["epochs"]):
            total += max(config.values())
        return total

    train(partial(fit, config={"epochs": 1}), "limit")
    with pytest.raises(dl.ResumeError, match=r"config\.epochs"):
        train(partial(fit, config={"epochs": 2}), "limit", resume=True)


def test_a_reader_of_the_frame_cannot_take_a_limit_that_was_raised():
    def fit(gang, epochs):
        for _ in gang.epochs(epochs):
            gang.report(rate=1 / float(sys._getframe().f_locals["epochs"]))

    train(partial(fit, epochs=1), "raised")
    with pytest.raises(dl.Error, match=r"changed=\['fit.epochs'\]"):
        train(partial(fit, epochs=2), "raised", resume=True)


def test_a_large_variable_that_nothing_names_is_withheld_and_not_read():
    def fit(gang):
        table_0 = pl.select(x=pl.int_range(2**21))  # noqa: F841
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "large", 4)
        return len(sys._getframe().f_locals[f"table_{gang.rank}"])

    with pytest.raises(dl.Error, match="too large to compare"):
        train(fit, "large")


def test_other_workers_do_not_excuse_another_file(tmp_path):
    def fit(gang):
        classes = os.path.getsize(tmp_path / "labels")
        for epoch in gang.epochs(2):
            for _ in epoch.batches(30):
                gang.adapter.is_resumed or crash_once_saved(gang, "sized", 2)
                gang.report(classes=classes)

    run = partial(dl.train, fit, dl.range(120), name="sized", checkpoint_every=2, max_restarts=0)
    (tmp_path / "labels").write_text("abc")
    with pytest.raises(dl.GangFailedError):
        run(workers=2)
    (tmp_path / "labels").write_text("abcdefg")
    with pytest.raises(dl.ResumeError, match="classes"):
        run(workers=1, resume=True, changed=["workers", "schedule"])


def test_lightning_refuses_more_epochs_if_a_step_reads_the_limit():
    pytest.importorskip("lightning")
    pytest.importorskip("drumline.lightning")

    def fit(gang, epochs):
        import lightning
        import torch

        class Annealed(lightning.LightningModule):
            def __init__(self):
                super().__init__()
                self.w = torch.nn.Parameter(torch.zeros(1))

            def training_step(self, batch):
                return -self.w.sum() / self.trainer.max_epochs

            def configure_optimizers(self):
                return torch.optim.SGD(self.parameters(), lr=1)

        dl.lightning.Trainer(gang, batch_size=120, max_epochs=epochs).fit(model := Annealed())
        return model.w.item()

    train(partial(fit, epochs=1), "annealed")
    with pytest.raises(dl.ResumeError, match="max_epochs was 1"):
        train(partial(fit, epochs=2), "annealed", resume=True)

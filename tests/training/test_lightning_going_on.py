"""Warm starts, edited resumes and evaluation give what Lightning gives alone."""

import argparse
import importlib.util
import sys
from functools import partial
from pathlib import Path

import polars as pl
import pytest

import drumline as dl
from tests.training.programs import REPOSITORY, crash_once_saved, naming_edits

pytestmark = [
    pytest.mark.skipif(not importlib.util.find_spec("lightning"), reason="needs Lightning"),
    pytest.mark.usefixtures("connected"),
]
__sent__ = ["ARGS"]
ARGS = argparse.Namespace(epochs=1)


def train(fit, **options):
    import drumline.lightning  # noqa: F401  Members then start with it imported.

    x = (pl.col("id") / 40).cast(pl.Float32)
    rows = dl.range(40).select(x=x, y=3 * x)
    return dl.train(fit, rows, validation=rows.limit(21), workers=2, **options)


def line(schedule=None, builds_late=False, at_step=lambda module: 0):
    import lightning
    import torch

    class Line(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            if not builds_late:
                self.slope = torch.nn.Parameter(torch.zeros(1))

        def setup(self, stage):
            if builds_late:
                self.slope = torch.nn.Parameter(torch.zeros(1))

        def training_step(self, batch):
            loss = (self.slope * batch["x"] - batch["y"] - at_step(self)).square().mean()
            self.log("loss", loss, on_epoch=True)
            return loss

        def test_step(self, batch):
            self.log("rows", float(len(batch["y"])), reduce_fx="sum")

        validation_step = test_step

        def configure_optimizers(self):
            optimiser = torch.optim.SGD(self.parameters(), lr=0.1)
            return [optimiser], [schedule(optimiser)] if schedule else []

    return Line()


def trainer(gang, epochs=1, **options):
    from drumline.lightning import Trainer

    return Trainer(gang, 5, max_epochs=epochs, **options)


@pytest.mark.parametrize("builds_late", [False, True])
def test_callbacks_see_the_weights_of_a_warm_start(builds_late):
    def fit(gang):
        from lightning.pytorch.callbacks import LambdaCallback

        seen, hooks = [], ["on_fit_start", "on_train_start"] + ["setup"] * (not builds_late)

        def look(_, module, stage=None):
            seen.append(module.slope.item())

        trainer(gang, callbacks=[LambdaCallback(**dict.fromkeys(hooks, look))]).fit(line(None, builds_late))
        return set(seen)

    train(fit, name="monday")
    monday = dl.load_checkpoint("monday").state["model"]["slope"].item()
    assert train(fit, init_from="monday").values[0] == {monday} != {0}


def test_test_and_validate_cover_all_ranks_rows():
    def fit(gang):
        import torch

        share = gang.share("validation")
        loader = torch.utils.data.DataLoader([{"y": y} for y in share["y"]], batch_size=2)
        (plain := trainer(gang)).fit(model := line())
        scores = [plain.test(model, verbose=False), plain.validate(model, verbose=False)]
        scores.append(trainer(gang, use_distributed_sampler=False).test(model, loader, verbose=False))
        try:
            plain.test(model, loader)
        except ValueError as error:
            return [each[0]["rows"] for each in scores], "use_distributed_sampler=False" in str(error)

    assert train(fit).values == [([21, 21, 21], True)] * 2


def test_fit_does_not_cut_a_modules_own_validation_loader():
    def fit(gang):
        import torch

        class Own(type(line())):
            def val_dataloader(self):
                return torch.utils.data.DataLoader([{"y": 1.0}] * 10, batch_size=2)

        (model := line()).__class__ = Own
        with pytest.raises(ValueError, match="use_distributed_sampler=False"):
            trainer(gang).fit(model)
        return gang.step

    assert dl.train(fit, dl.range(8), workers=2).values == [0, 0]


def test_a_gather_of_uneven_shares_says_what_to_write():
    def fit(gang):
        import torch

        values = torch.arange(2.0 + gang.rank)
        (made := trainer(gang)).fit(model := line())
        with pytest.raises(ValueError, match=r"torch\.cat\(gang\.all_gather"):
            model.all_gather(values)
        return torch.cat(made.gang.all_gather(values)).tolist()

    assert train(fit).values == [[0, 1, 0, 1, 2]] * 2


def test_a_resume_finds_state_after_a_scheduler_and_a_callback_are_added():
    def fit(gang, epochs, is_edited):
        import torch
        from lightning.pytorch.callbacks import Callback, EarlyStopping

        class Count(Callback):
            steps = 0

            def on_train_batch_end(self, *_):
                self.steps += 1

        callbacks = [EarlyStopping("loss", patience=99)] * is_edited + [count := Count()]
        schedule = is_edited and (lambda optimiser: torch.optim.lr_scheduler.StepLR(optimiser, 1, 0.9))
        (made := trainer(gang, epochs, callbacks=callbacks)).fit(line(schedule))
        return made.global_step, count.steps, gang.step

    train(lambda gang: fit(gang, 2, False), name="edited")
    assert naming_edits(partial(train, lambda gang: fit(gang, 3, True), name="edited", resume=True)).values[
        0
    ] == (12, 12, 12)


def test_a_setting_that_a_callback_changed_survives_a_restart():
    def fit(gang, crashes):
        from lightning.pytorch.callbacks import LambdaCallback

        def clip(trainer, _):
            if trainer.current_epoch == 0:
                trainer.gradient_clip_val = 0.5

        def at_step(module):
            if crashes:
                crash_once_saved(gang, "clipped", 6)
            return 1000 * (module.global_step == 7)

        trainer(gang, 2, callbacks=[LambdaCallback(on_train_epoch_end=clip)]).fit(
            model := line(at_step=at_step)
        )
        return model.slope.item()

    restarted = train(lambda gang: fit(gang, True), name="clipped", checkpoint_every=6)
    assert restarted.generations == 2 and restarted.values == train(lambda gang: fit(gang, False)).values


@pytest.mark.parametrize(
    ("options", "steps"),
    [({"val_check_interval": 0.5}, [2, 4, 6, 8, 10, 12]), ({"check_val_every_n_epoch": 2}, [8])],
)
def test_the_history_has_each_validation_once(options, steps):
    metrics = train(lambda gang: trainer(gang, 3, **options).fit(line())).metrics
    assert metrics.drop_nulls("rows")["step"].to_list() == steps


def test_a_warm_start_is_scored_before_any_training():
    from drumline.lightning import Trainer

    def first(gang):
        Trainer(gang, batch_size=5, max_epochs=1).fit(model := line())
        return model.slope.item()

    def scored(gang):
        Trainer(gang, batch_size=5, max_epochs=1).test(model := line(), verbose=False)
        return model.slope.item()

    assert 0 != train(first, name="scored").values[0] == train(scored, init_from="scored").values[0]


def test_each_accumulated_batch_is_weighed_by_its_own_rows():
    from drumline.lightning import Trainer

    def fit(gang):
        def note(module):
            step.append(gang.all_gather(gang.batch_rows))
            return gang.rank

        step, model = [], line()
        model.training_step = lambda batch: (model.slope * note(model)).sum()
        model.configure_optimizers = lambda: sys.modules["torch"].optim.SGD(model.parameters(), 1)
        Trainer(gang, batch_size=8, max_epochs=1, accumulate_grad_batches=3).fit(model)
        return model.slope.item(), step

    slope, lengths = dl.train(fit, dl.range(37), workers=2).values[0]
    assert len({a == b for a, b in lengths}) == 2
    assert -slope == pytest.approx(sum(b / (a + b) for a, b in lengths) / 3)


def test_more_steps_within_an_epoch_give_the_bits_of_one_accumulating_run():
    from drumline.lightning import Trainer

    def fit(gang, steps):
        Trainer(gang, batch_size=3, max_steps=steps, accumulate_grad_batches=2).fit(model := line())
        return model.slope.item(), gang.adapter.tracker.gradient_weights.state()[0]

    assert train(lambda gang: fit(gang, 1), name="raised").values[0][1] is None
    resumed = train(lambda gang: fit(gang, 7), name="raised", resume=True)
    assert resumed.values == train(lambda gang: fit(gang, 7)).values


def test_more_epochs_do_not_undo_an_early_stop():
    def fit(gang, epochs):
        from lightning.pytorch.callbacks import LambdaCallback

        def stop(trainer, _):
            trainer.should_stop = trainer.current_epoch == 1

        trainer(gang, epochs, callbacks=[LambdaCallback(on_train_epoch_end=stop)]).fit(line())

    assert train(lambda gang: fit(gang, 3), name="stopped").steps == 8
    assert train(lambda gang: fit(gang, 5), name="stopped", resume=True).steps == 8


def test_another_setting_of_the_trainer_must_be_named():
    def fit(gang, epochs, clip):
        trainer(gang, epochs, gradient_clip_val=clip).fit(line())

    train(lambda gang: fit(gang, 1, 0.5), name="clip")
    with pytest.raises(dl.ResumeError, match=r"gradient_clip_val was 0\.5, and is now 2\.0"):
        train(lambda gang: fit(gang, 2, 2.0), name="clip", resume=True)
    options = {"name": "clip", "resume": True, "changed": ["gradient_clip_val", "clip"]}
    assert train(lambda gang: fit(gang, 2, 2.0), **options).steps == 8


@pytest.mark.parametrize(("name", "excluded"), [("lightning", "2.5.6"), ("torch", "2.14.0+cpu")])
def test_a_release_that_the_extra_excludes_is_refused(monkeypatch, name, excluded):
    releases = importlib.import_module(f"drumline.{name}.releases")
    assert f'"{name}{releases.SUPPORTED}"' in Path(REPOSITORY, "pyproject.toml").read_text()
    monkeypatch.setattr(f"{name}.__version__", excluded)
    with pytest.raises(ImportError, match=f"needs {name}.* but {excluded[:5]}.* is installed"):
        importlib.reload(releases)


def test_more_epochs_from_a_global_need_no_name(monkeypatch):
    def fit(gang):
        trainer(gang, ARGS.epochs).fit(line())

    steps = train(fit, name="global").steps
    monkeypatch.setattr(ARGS, "epochs", 2)
    assert train(fit, name="global", resume=True).steps == 2 * steps


def test_a_compiled_module_is_fitted_and_tested():
    def fit(gang, is_compiled):
        model = line()
        given = sys.modules["torch"].compile(model, backend="eager") if is_compiled else model
        (fitting := trainer(gang, 1)).fit(given)
        return model.slope.item(), fitting.test(given, verbose=False)

    assert train(lambda gang: fit(gang, True)).values == train(lambda gang: fit(gang, False)).values

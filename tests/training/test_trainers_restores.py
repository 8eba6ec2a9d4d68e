"""What PyTorch's wrappers and Lightning's callbacks keep through a restore, and what is refused."""

import importlib.util
import os

import polars as pl
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved
from tests.training.test_lightning_going_on import line, train, trainer

pytestmark = [
    pytest.mark.skipif(not importlib.util.find_spec("lightning"), reason="needs Lightning"),
    pytest.mark.usefixtures("connected"),
]


def test_fsdp_is_refused_by_name():
    def fit(gang):
        import torch
        from torch.distributed.device_mesh import init_device_mesh
        from torch.distributed.fsdp import fully_shard

        from drumline.torch import init_process_group

        init_process_group(gang)
        model = fully_shard(torch.nn.Embedding(100, 4), mesh=init_device_mesh("cpu", (gang.size,)))
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                model(torch.from_numpy(batch["id"])).square().mean().backward()

    with pytest.raises(dl.Error, match="FSDP"):
        dl.train(fit, dl.range(100), workers=2)


def test_lightning_resumes_with_other_workers_after_a_sanity_check_with_torchmetrics():
    def fit(gang, epochs, unit=1):
        import lightning
        import torchmetrics

        from drumline.lightning import Trainer

        class Scored(type(line())):
            def __init__(self):
                super().__init__()
                self.error = torchmetrics.MeanSquaredError()

            def validation_step(self, batch):
                self.error.update(self.slope * batch["x"], batch["y"])
                self.log("error", self.error)

        class Keeper(lightning.Callback):
            def __init__(self):
                self.scores, self.unit = [], unit

            def on_validation_end(self, trainer, _):
                self.scores.append(self.unit * trainer.callback_metrics["error"].item())

        keeper = Keeper()
        Trainer(gang, batch_size=4, max_epochs=epochs, callbacks=[keeper]).fit(Scored())
        return len(keeper.scores)

    rows = dl.range(40).select(x=pl.col("id") / 40, y=pl.col("id") / 20).cast(pl.Float32)
    options = {"validation": rows, "name": "sanity"}
    dl.train(lambda gang: fit(gang, 1), rows, workers=2, **options)
    with pytest.raises(dl.ResumeError, match="unit was 1, and is now 2"):
        dl.train(lambda gang: fit(gang, 2, 2), rows, workers=1, resume=True, changed=["workers"], **options)
    resumed = dl.train(
        lambda gang: fit(gang, 2), rows, workers=1, resume=True, changed=["workers", "scores"], **options
    )
    assert (resumed.steps, resumed.values) == (15, [3])


@pytest.mark.parametrize("every", [4, 1000])
def test_lightnings_files_of_lost_steps_do_not_push_later_ones_to_other_names(tmp_path, every):
    def fit(gang):
        from lightning.pytorch.callbacks import ModelCheckpoint

        from drumline.lightning import Trainer

        def at_step(_):
            if every == 4:
                crash_once_saved(gang, f"files-{every}", 4, at=7)
            elif (gang.generation, gang.step) == (0, 12):
                os._exit(1)
            return 0

        best = ModelCheckpoint(tmp_path, "best", monitor="loss", save_last=True)
        saved = [best, ModelCheckpoint(tmp_path, "all", save_top_k=-1)]
        Trainer(gang, 4, max_epochs=3, callbacks=saved, enable_checkpointing=True).fit(line(at_step=at_step))

    (tmp_path / "all.ckpt").write_text("an earlier night's")
    rows = dl.range(40).select(x=pl.col("id") / 40, y=pl.col("id") / 20).cast(pl.Float32)
    assert dl.train(fit, rows, workers=2, name=f"files-{every}", checkpoint_every=every).generations == 2
    names = sorted(each.stem for each in tmp_path.glob("*.ckpt"))
    assert names == ["all", "all-v1", "best", "last"]
    assert (tmp_path / "all.ckpt").read_text() == "an earlier night's"


@pytest.mark.parametrize(("filename", "is_killed"), [("best", False), ("{epoch}", True)])
def test_a_resume_within_an_epoch_keeps_lightnings_best_file(tmp_path, filename, is_killed):
    def fit(gang, steps):
        from lightning.pytorch.callbacks import ModelCheckpoint

        from drumline.lightning import Trainer

        def at_step(_):
            if is_killed and (gang.generation, gang.step) == (0, 5):
                os._exit(1)
            # The second epoch begins better than the first, and is worse on the whole.
            model.log("score", [1.0, 1, 1, 0, 9, 9][gang.step], on_step=False, on_epoch=True, batch_size=1)
            return 0

        best, model = ModelCheckpoint(tmp_path, filename, monitor="score"), line(at_step=at_step)
        Trainer(gang, 1, max_steps=steps, callbacks=[best], enable_checkpointing=True).fit(model)
        return best.best_model_path

    def best_step(steps, **options):
        name = f"best {filename.strip('{}')} {is_killed}"
        path = dl.train(lambda gang: fit(gang, steps), rows, workers=2, name=name, **options).values[0]
        return torch.load(path, weights_only=False)["global_step"]

    torch = pytest.importorskip("torch")
    rows = dl.range(6).select(x=pl.col("id") / 6, y=pl.col("id") / 3).cast(pl.Float32)
    assert (best_step(4), best_step(6, resume=True)) == (4, 3)


def test_a_wrapper_that_the_loop_made_keeps_its_hook():
    def fit(gang, epochs):
        import torch

        from drumline.torch import init_process_group, weigh_by_rows

        init_process_group(gang)
        net, gaps = torch.nn.Linear(1, 1, bias=False), []
        for epoch in gang.epochs(epochs):
            if epoch.index == 0:
                model = torch.nn.parallel.DistributedDataParallel(net)
                model.register_comm_hook(gang, weigh_by_rows)
            for batch in epoch.batches(4):
                net.zero_grad()
                model(ids := torch.from_numpy(batch["id"].astype("float32"))[:, None]).mean().backward()
                gaps.append(abs(net.weight.grad - torch.cat(gang.all_gather(ids)).mean()).item())
        return gaps

    for epochs in 1, 3:
        result = dl.train(
            lambda gang, n=epochs: fit(gang, n), dl.range(13), workers=2, name="hook", resume=epochs > 1
        )
    assert len(result.values[0]) == 6 and max(result.values[0]) < 1e-5


def test_lightnings_warm_start_does_not_replace_tonights_constants():
    def fit(gang, mean):
        import torch

        (module := line()).register_buffer("mean", torch.tensor([1.0, mean]))
        trainer(gang, 1).fit(module)

    train(lambda gang: fit(gang, 2), name="means")
    train(lambda gang: fit(gang, 2), init_from="means")
    with pytest.raises(dl.ResumeError, match=r"would replace the tracked model\.mean"):
        train(lambda gang: fit(gang, 3), init_from="means")


def test_a_buffer_that_a_warm_start_filled_is_no_constant_of_that_run():
    def fit(gang, learns):
        import torch

        module = line(at_step=lambda module: 0 * module.learnt.add_(learns).sum())
        module.register_buffer("learnt", torch.tensor([1.0, 2.0]))
        trainer(gang, 1).fit(module)
        return module.learnt.tolist()

    first = train(lambda gang: fit(gang, 1), name="learnt").values
    for _ in range(2):
        assert train(lambda gang: fit(gang, 0), name="learnt", init_from="learnt").values == first


def test_lightnings_warm_start_fills_one_module():
    def fit(gang, says_which):
        champion, module = line(), line()
        if says_which:
            gang.track(model=module)
        (fitting := trainer(gang, 1)).validate(champion, verbose=False)
        fitting.fit(module)
        return champion.slope.item(), module.slope.item()

    _, first = train(lambda gang: fit(gang, False), name="champion").values[0]
    with pytest.raises(dl.TaskError, match=r"Call gang.track\(model=...\)"):
        train(lambda gang: fit(gang, False), init_from="champion")
    champion, second = train(lambda gang: fit(gang, True), init_from="champion").values[0]
    assert champion == 0 < first < second


def test_every_rank_gets_a_value_that_one_has_logged():
    def fit(gang):
        class Rare(type(line())):
            def on_train_batch_end(self, *_):
                if self.current_epoch % 2 != gang.rank:
                    self.log("rare", self.current_epoch + 1.0, on_step=False, on_epoch=True)

            def on_train_epoch_end(self):
                told.append(float(self.trainer.callback_metrics.get("rare", 0)))

        told = []
        trainer(gang, 3).fit(Rare())
        return told

    result = train(fit)
    assert [*result.values, result.metrics["rare"].drop_nulls().to_list()] == [[1, 2, 3]] * 3


def test_a_program_that_is_lost_before_a_checkpoint_leaves_no_stale_file(shared_cluster, tmp_path):
    program = f"""
import os, lightning, torch, drumline as dl
from drumline.lightning import Trainer

class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.ones(()))
    def training_step(self, batch):
        if self.current_epoch == 1 and not os.path.exists("{tmp_path}/.lost"):
            os.mkdir("{tmp_path}/.lost")
            os.kill(int(os.readlink("{tmp_path}/.pid")), 9)
        return self.weight.square()
    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)

def fit(gang):
    best = lightning.pytorch.callbacks.ModelCheckpoint("{tmp_path}", "best")
    Trainer(gang, 2, max_epochs=2, callbacks=[best], enable_checkpointing=True).fit(Module())

os.symlink(str(os.getpid()), "{tmp_path}/.pid")
dl.train(fit, dl.range(4), workers=1, checkpoint_every=1000, unchecked=["{tmp_path}/.lost"])
"""
    done = shared_cluster.cli("submit", shared_cluster.write(program), check=False)
    assert done.returncode == 75 and "a run with no name: finished" in done.output
    assert [each.name for each in tmp_path.glob("*.ckpt")] == ["best.ckpt"]


def test_an_export_below_lightnings_fit_leaves_the_trained_model_saved():
    def fit(gang):
        import torch

        type(model := line()).forward = torch.nn.Identity.forward  # TorchScript needs one.
        trainer(gang, 2).fit(model)
        model = model.to_torchscript()
        return model.slope.item()

    result = train(fit, name="exported")
    assert dl.load_checkpoint("exported").state["model"]["slope"] == result.values[0]


def best_like(module):
    (best := type(module)()).slope.data.fill_(7)
    return best


@pytest.mark.parametrize("case", ["called_model", "after_a_helper", "compiled", "teacher", "lost_copy"])
def test_another_module_of_the_fitted_class_is_refused(case):
    def called_model(gang):
        trainer(gang, 2).fit(model := line())
        model = best_like(model)

    def after_a_helper(gang):
        def fitted():
            trainer(gang, 2).fit(model := line())
            return model

        best_like(fitted())

    def compiled(gang):
        import torch

        trainer(gang, 2).fit(net := torch.compile(line(), backend="eager"))
        best_like(net._orig_mod)

    def teacher(gang):
        other = best_like(net := line())
        trainer(gang, 2).fit(net)
        return other.slope.item()

    def lost_copy(gang):
        import lightning

        class Copying(lightning.Callback):
            def on_train_batch_end(self, trainer, module, *_):
                if gang.step == 0:
                    best_like(module)
                crash_once_saved(gang, case, 2)

        trainer(gang, 2, callbacks=[Copying()]).fit(line())

    with pytest.raises(dl.GangFailedError, match=r"not clear which to save. Call gang\.track\(model="):
        train(locals()[case], name=case, checkpoint_every=2)


@pytest.mark.parametrize("kept", ["best", "last"])
def test_the_function_may_then_say_which_to_save(kept):
    def fit(gang):
        net = line(at_step=lambda _: crash_once_saved(gang, f"chosen-{kept}", 2) or 0)
        (fitter := trainer(gang, 2)).fit(net)
        net = best_like(net)
        gang.track(model=(chosen := net if kept == "best" else fitter.lightning_module))
        return chosen.slope.item()

    result = train(fit, name=f"chosen-{kept}", checkpoint_every=2)
    assert (result.generations, result.values[0] == 7) == (2, kept == "best")
    assert dl.load_checkpoint(f"chosen-{kept}").state["model"]["slope"] == result.values[0]


def test_a_run_that_was_refused_at_its_end_is_finished_by_a_resume():
    def fit(gang, says_which):
        trainer(gang, 2).fit(net := line())
        best = best_like(net)
        if says_which:
            gang.track(model=best)

    with pytest.raises(dl.GangFailedError, match="resume=True"):
        train(lambda gang: fit(gang, False), name="unclear")
    train(lambda gang: fit(gang, True), name="unclear", resume=True, changed=["says_which"])
    assert dl.load_checkpoint("unclear").state["model"]["slope"] == 7

"""A module and a table of settings, for runs on a gang and with Lightning alone."""

import lightning
import torch
from lightning.pytorch import callbacks as cb
from lightning.pytorch.loggers import CSVLogger

ROWS, HELD_OUT, BATCH, BATCHES = 48, 17, 4, 6  # On two ranks.


class Model(lightning.LightningModule):
    """Notes each batch's rows over all ranks, and what Lightning did with them."""

    def __init__(self, gather=lambda ids: [ids], schedule=None, skips_at=None, is_manual=False):
        super().__init__()
        torch.manual_seed(0)
        self.backbone, self.head = torch.nn.Linear(1, 4), torch.nn.Linear(4, 1)
        self.gather, self.schedule, self.skips_at = gather, schedule, skips_at
        self.automatic_optimization = not is_manual
        self.batches, self.events, self.logged = {}, [], []

    def loss(self, batch):
        ids = [row for rank in self.gather(batch["id"].tolist()) for row in rank]
        key = self.training, self.trainer.sanity_checking, self.current_epoch, self.global_step
        self.batches.setdefault((True, self.current_epoch) if self.training else key, []).append(ids)
        self.events.append(key)
        x = (batch["id"][:, None] % 11 / 11).to(self.dtype)
        return (self.head(self.backbone(x).tanh())[:, 0] - batch["id"] % 3).square().mean()

    def on_train_batch_start(self, batch, index):
        return -1 if (self.current_epoch, index) == self.skips_at else None

    def training_step(self, batch, index):
        loss = self.loss(batch)
        self.log("loss", loss, on_step=True, on_epoch=True, sync_dist=True)
        self.log("worst", batch["id"].max().float(), on_step=False, on_epoch=True, reduce_fx="max")
        if self.automatic_optimization:
            return loss
        self.optimizers().zero_grad()
        self.manual_backward(loss)
        self.optimizers().step()

    def validation_step(self, batch):
        self.log("held", self.loss(batch))
        self.log("rows", float(len(batch["id"])), reduce_fx="sum")

    def on_train_epoch_end(self):
        metrics = self.trainer.callback_metrics
        self.logged.append({name: float(each) for name, each in metrics.items() if "DeviceStats" not in name})

    def configure_optimizers(self):
        optimiser = torch.optim.SGD([each for each in self.parameters() if each.requires_grad], 0.05, 0.5)
        schedulers = torch.optim.lr_scheduler
        if self.schedule == "plateau":
            plateau = schedulers.ReduceLROnPlateau(optimiser, patience=0, threshold=0.1)
            return [optimiser], [{"scheduler": plateau, "monitor": "held"}]
        if self.schedule == "cycle":
            cycle = schedulers.OneCycleLR(optimiser, 0.1, self.trainer.estimated_stepping_batches)
            return [optimiser], [{"scheduler": cycle, "interval": "step"}]
        return [optimiser], [schedulers.ExponentialLR(optimiser, 0.9)]

    def outcome(self):
        weights = {name: each.double().numpy() for name, each in self.state_dict().items()}
        counts = self.global_step, self.current_epoch, self.events
        return {"weights": weights, "counts": counts, "logged": self.logged, "batches": self.batches}


def stopper(patience):
    return cb.EarlyStopping("held", min_delta=10, patience=patience)


def stop_at(step):
    def stop(trainer, *_):
        trainer.should_stop |= trainer.global_step == step

    return cb.LambdaCallback(on_train_batch_end=stop)


def settings(folder):
    """Options for the trainer by name, with those for the module under "model"."""
    return {
        "steps that end within an epoch": {"max_epochs": None, "max_steps": 8},
        "steps that end with an epoch": {"max_epochs": -1, "max_steps": 12},
        "steps and rising accumulation": {
            "max_epochs": None,
            "max_steps": 13,
            "callbacks": [cb.GradientAccumulationScheduler({1: 4})],
        },
        "steps and skipped batches": {"max_epochs": None, "max_steps": 12, "model": {"skips_at": (0, 2)}},
        "accumulation and clipping": {"accumulate_grad_batches": 4, "gradient_clip_val": 0.1},
        "clipping by value": {"gradient_clip_val": 0.1, "gradient_clip_algorithm": "value"},
        "limits in batches": {"limit_train_batches": 4, "limit_val_batches": 2, "num_sanity_val_steps": 1},
        "limits in shares": {"limit_train_batches": 0.5, "limit_val_batches": 0.0, "barebones": True},
        "validation within epochs": {"val_check_interval": 0.5, "check_val_every_n_epoch": 2},
        "validation across epochs": {"val_check_interval": 7, "check_val_every_n_epoch": None},
        "early stopping": {"max_epochs": 9, "min_epochs": 4, "callbacks": [stopper(1)]},
        "early stopping within an epoch": {
            "val_check_interval": 2,
            "min_steps": 5,
            "callbacks": [stopper(1)],
        },
        "a callback's stop": {"callbacks": [stop_at(9)]},
        "a time that is ample": {"max_time": {"days": 1}, "deterministic": True, "detect_anomaly": True},
        "a quick run": {"fast_dev_run": 2},
        "doubles": {"precision": "64-true", "reload_dataloaders_every_n_epochs": 1, "inference_mode": False},
        "a plateau": {"max_epochs": 5, "model": {"schedule": "plateau"}},
        "one cycle": {"accumulate_grad_batches": 2, "model": {"schedule": "cycle"}},
        "manual optimisation": {"max_epochs": None, "max_steps": 8, "model": {"is_manual": True}},
        "averaged weights": {"callbacks": [cb.EMAWeightAveraging(decay=0.9)]},
        "equally averaged weights": {"max_steps": 8, "callbacks": [cb.WeightAveraging()]},
        "fine-tuning": {"accumulate_grad_batches": 2, "callbacks": [cb.BackboneFinetuning(1)]},
        "pruning": {"callbacks": [cb.ModelPruning("l1_unstructured", amount=0.2)]},
        "monitors": {
            "logger": CSVLogger(folder),
            "log_every_n_steps": 1,
            "profiler": "simple",
            **dict.fromkeys(["enable_checkpointing", "enable_progress_bar", "enable_model_summary"], True),
            "callbacks": [
                cb.LearningRateMonitor(),
                cb.DeviceStatsMonitor(),
                cb.ModelCheckpoint(folder, monitor="held"),
                cb.OnExceptionCheckpoint(folder),
                cb.TQDMProgressBar(),
                cb.ModelSummary(),
            ],
        },
    }


def on_gang(gang, options, at_step=lambda: None):
    from drumline.lightning import Trainer

    def gather(ids):
        if model.training:
            at_step()
        return gang.all_gather(ids)

    # A run takes along its caller's default, which is float64 while `alone` runs "doubles" on another thread.
    torch.set_default_dtype(torch.float32)
    model = Model(gather, **options.pop("model", {}))
    Trainer(gang, BATCH, **{"max_epochs": 3} | options).fit(model)
    return model.outcome()


def alone(batches, options):
    """Lightning's own trainer, on the batches that a gang's ranks had between them."""
    model = Model(**options.pop("model", {}))

    class Loader:
        def __init__(self, length, key):
            self.length, self.key = length, key

        def __len__(self):
            return self.length

        def __iter__(self):
            for index in range(self.length):
                known = batches.get(self.key(), [])
                yield {"id": torch.tensor(known[index] if index < len(known) else [0])}

    rows = Loader(BATCHES, lambda: (True, model.current_epoch))
    held_out = Loader(3, lambda: (False, trainer.sanity_checking, model.current_epoch, model.global_step))
    off = dict.fromkeys(
        ["logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"], False
    )
    trainer = lightning.Trainer(accelerator="cpu", **{"max_epochs": 3} | off | options)
    trainer.fit(model, rows, held_out)
    return model.outcome()

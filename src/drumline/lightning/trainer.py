"""The trainer, and the settings that it refuses."""

import contextlib
from functools import cache
from typing import Any

import lightning.pytorch as pl
import torch
from lightning.pytorch import callbacks
from lightning.pytorch.trainer.states import RunningStage, TrainerFn
from lightning.pytorch.utilities.compile import _maybe_unwrap_optimized
from lightning.pytorch.utilities.model_helpers import is_overridden

from drumline.lightning.files import reuse_names_of_lost_steps
from drumline.lightning.loops import FitLoop, ValidationLoop
from drumline.lightning.strategy import _Strategy
from drumline.runtime.arguments import whole_number
from drumline.torch import init_process_group
from drumline.training.member.handle import Gang

# These would write on whichever machine has rank 0, or draw over the program's own display.
_OFF_UNLESS_GIVEN = ("logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary")
_EVALUATIONS = (TrainerFn.VALIDATING, RunningStage.VALIDATING), (TrainerFn.TESTING, RunningStage.TESTING)
_REFUSED_CALLBACKS = {
    callbacks.StochasticWeightAveraging: "replaces the scheduler, which a restart would lose. "
    "Use WeightAveraging, and make the scheduler in configure_optimizers",
    callbacks.LearningRateFinder: "runs a loop of its own. Find the rate with Lightning alone, on a sample",
    callbacks.BatchSizeFinder: "runs a loop of its own. Give batch_size to the Trainer",
    callbacks.SpikeDetection: "would judge each rank's loss by itself. "
    "Log the loss with sync_dist=True, and test it in a callback of your own",
}


class Trainer(pl.Trainer):
    """A Lightning trainer whose ranks, batches and checkpoints are the gang's.

    `ddp` holds arguments for `DistributedDataParallel`. Other options are Lightning's own.
    """

    def __init__(
        self, gang: Gang, batch_size: int, *, ddp: dict[str, Any] | None = None, **options: Any
    ) -> None:
        self.gang, self.batch_size = gang, whole_number(batch_size, "the batch size", 1)
        init_process_group(gang)
        reuse_names_of_lost_steps()
        super().__init__(
            accelerator="cpu",
            devices=1,
            num_nodes=gang.size,
            strategy=_Strategy(gang, ddp or {}),
            **dict.fromkeys(_OFF_UNLESS_GIVEN, False) | options,
        )
        if self.max_epochs in (None, -1) and self.max_steps < 0:
            raise ValueError("give max_epochs or max_steps: a gang must know how many epochs to prepare")
        if self.max_epochs is None:
            self.fit_loop.max_epochs = -1
        self._check_settings()
        self._data_connector._requires_distributed_sampler = self._check_own_loader
        self.fit_loop = FitLoop(self, gang, self.batch_size)
        modes = {"inference_mode": self.test_loop.inference_mode}
        self.validate_loop, self.test_loop = (
            ValidationLoop(self, gang, self.batch_size, *stages, **modes) for stages in _EVALUATIONS
        )
        # Drumline stops a gang itself. Lightning would catch SIGTERM, and ask about it in every step.
        self._signal_connector.register_signal_handlers = lambda: None
        self.fit_loop.epoch_loop._broadcast_sigterm_tensor = lambda: None

    @property
    def should_stop(self) -> bool:
        return bool(self.fit_loop.stopping.is_asked)

    @should_stop.setter
    def should_stop(self, is_asked: bool) -> None:
        if isinstance(self.fit_loop, FitLoop):
            self.fit_loop.stopping.is_asked = is_asked

    def fit(self, model: pl.LightningModule) -> None:
        """Train on the gang's rows, and validate on its validation rows. `model` is tracked as "model"."""
        self._check_callbacks()
        for each in self.checkpoint_callbacks:  # Lightning has resolved the path, which is one process's.
            if isinstance(each, callbacks.ModelCheckpoint) and each.dirpath:
                each.dirpath = self.gang.adapter.tracker.folder.lasting(str(each.dirpath))
        model = _unwrapped(model)
        validates = "validation" in self.gang.adapter.datasets and is_overridden("validation_step", model)
        # Callbacks may copy the weights in `setup`. The strategy fills in the layers that are made there.
        self.strategy.warm_start(model)
        self.fit_loop.watch(model)
        super().fit(model, self.fit_loop.loader, self.fit_loop.validation if validates else None)

    def validate(self, model: Any = None, dataloaders: Any = None, *arguments: Any, **options: Any) -> Any:
        """Score all ranks' rows: the gang's validation rows, unless a loader is given."""
        loaders = self._loaders(self.validate_loop, "val", model, dataloaders, options)
        return super().validate(model, loaders, *arguments, **options)

    def test(self, model: Any = None, dataloaders: Any = None, *arguments: Any, **options: Any) -> Any:
        """As `validate`, with `test_step`."""
        loaders = self._loaders(self.test_loop, "test", model, dataloaders, options)
        return super().test(model, loaders, *arguments, **options)

    def _run_sanity_check(self) -> None:
        with self.fit_loop.checking_sanity() if self.gang.adapter.is_resumed else contextlib.nullcontext():
            super()._run_sanity_check()

    def _loaders(self, loop: object, stage: str, model: Any, given: Any, options: dict[str, Any]) -> Any:
        module = self.lightning_module if model is None else _unwrapped(model)
        has_hook = is_overridden(f"{stage}_dataloader", module)
        return loop if given is None and not (has_hook or options.get("datamodule")) else given

    def _check_own_loader(self, loader: Any) -> bool:
        """Every loader comes by here, in whichever stage and from whichever hook."""
        connector = self._data_connector
        would_cut = bool(type(connector)._requires_distributed_sampler(connector, loader))
        if would_cut and self.gang.size > 1:
            raise ValueError(
                "Lightning would give each rank only a part of its loader's rows, which may be a share "
                "already. Give each rank a loader of its own rows, and the Trainer "
                "use_distributed_sampler=False. With no loader, test and validate read the validation rows "
                "of dl.train"
            )
        return would_cut

    def _check_callbacks(self) -> None:
        for kind, why in _REFUSED_CALLBACKS.items():
            if any(isinstance(each, kind) for each in self.callbacks):
                raise ValueError(f"{kind.__name__} does not work on a gang, because it {why}")

    def _check_settings(self) -> None:
        if self.overfit_batches:
            raise ValueError(
                "overfit_batches needs the same batches in every epoch. Give dl.train a few rows instead, "
                "as in rows.limit(1000), with shuffle=False"
            )
        if self._val_check_time_interval is not None:
            raise ValueError(
                "val_check_interval cannot be a time, because the ranks' clocks would not agree. "
                "Give a number of batches, or a share of the epoch"
            )
        if isinstance(self.limit_val_batches, float) and 0 < self.limit_val_batches < 1:
            raise ValueError(
                "limit_val_batches cannot be a share. Give a number of batches, or give dl.train "
                "validation=rows.sample(...)"
            )


def _unwrapped(model: Any) -> Any:
    if (module := _maybe_unwrap_optimized(model)) is not model:
        _keep_logging_uncompiled()
    return module


@cache
def _keep_logging_uncompiled() -> None:
    """The compiler fails within `log`, which may also make collective calls."""
    kind: Any = pl.LightningModule
    kind.log = torch.compiler.disable(kind.log)  # type: ignore[no-untyped-call]

"""PyTorch Lightning on a gang. Needs the `lightning` extra.

Lightning's own loop reads a batch ahead, and knows nothing of the gang's checkpoints. So the gang's loops
take its place, and call Lightning for each epoch and batch.
"""

import math
from collections.abc import Generator, Iterator
from types import SimpleNamespace
from typing import Any

import lightning.pytorch as pl
import torch
from lightning.fabric.utilities.distributed import _sync_ddp_if_available
from lightning.pytorch.loops import _EvaluationLoop, _FitLoop
from lightning.pytorch.loops.fetchers import _DataFetcher
from lightning.pytorch.plugins.environments import LightningEnvironment
from lightning.pytorch.strategies import DDPStrategy
from lightning.pytorch.trainer.states import RunningStage, TrainerFn
from lightning.pytorch.utilities.model_helpers import is_overridden

from drumline.runtime.arguments import whole_number
from drumline.torch import init_process_group, weigh_by_rows
from drumline.training.member.handle import Gang
from drumline.training.member.steps import Batch

__all__ = ["Trainer"]

# These would write on whichever machine has rank 0, or draw over the program's own display.
_OFF_UNLESS_GIVEN = ("logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary")


class Trainer(pl.Trainer):
    """A Lightning trainer whose ranks, batches and checkpoints are the gang's.

    `ddp` holds arguments for `DistributedDataParallel`. Other options are Lightning's own.
    """

    def __init__(
        self, gang: Gang, batch_size: int, *, ddp: dict[str, Any] | None = None, **options: Any
    ) -> None:
        if options.get("max_epochs") in (None, -1) and options.get("max_steps", -1) < 0:
            raise ValueError("give max_epochs or max_steps: a gang must know how many epochs to prepare")
        self.gang, self.batch_size = gang, whole_number(batch_size, "the batch size", 1)
        self._epoch_length = 0  # As Lightning last heard it.
        self._stopping = SimpleNamespace(is_asked=False)
        init_process_group(gang)
        super().__init__(
            accelerator="cpu",
            devices=1,
            num_nodes=gang.size,
            strategy=_Strategy(gang, ddp or {}),
            **dict.fromkeys(_OFF_UNLESS_GIVEN, False) | options,
        )
        stock = self.fit_loop
        self.fit_loop = _GangLoop(self, stock.min_epochs, stock.max_epochs)
        self.fit_loop.epoch_loop = stock.epoch_loop
        stock.epoch_loop.val_loop = self._validation = _ValidationLoop(self)
        # Drumline stops a gang itself. Lightning would catch SIGTERM, and ask about it in every step.
        self._signal_connector.register_signal_handlers = lambda: None
        stock.epoch_loop._broadcast_sigterm_tensor = lambda: None

    @property
    def should_stop(self) -> bool:
        return bool(self._stopping.is_asked)

    @should_stop.setter
    def should_stop(self, is_asked: bool) -> None:
        self._stopping.is_asked = is_asked

    def fit(self, model: pl.LightningModule) -> None:
        """Train on the gang's rows, and validate on its validation rows. `model` is tracked as "model"."""
        validates = "validation" in self.gang._steps.loaders and is_overridden("validation_step", model)
        super().fit(model, _EpochLength(self), self._validation if validates else None)

    def _optimisation(self) -> list[object]:
        return [*self.optimizers, *(each.scheduler for each in self.lr_scheduler_configs)]

    def _carried(self) -> list[object]:
        """What changes from step to step. Checkpoints do not look into Drumline's objects, such as this."""
        loop = self.fit_loop
        callbacks = [each for each in self.callbacks if not isinstance(each, pl.callbacks.ProgressBar)]
        return [
            *(self.strategy.model, *self._optimisation()),
            *(loop.epoch_progress, loop.epoch_loop, self._validation.batch_progress, self._stopping),
            *(callbacks, self.precision_plugin, vars(self._logger_connector), self._validation._results),
        ]


class _GangLoop(_FitLoop):
    trainer: Trainer

    def run(self) -> None:
        self.setup_data()
        if self.skip:
            return
        self.reset()
        self.on_run_start()
        gang, epochs = self.trainer.gang, self._epochs()
        gang.track(model=self.trainer.lightning_module)
        carried = self.trainer._carried()
        for epoch in gang.epochs(epochs):
            if gang._count_batches(self.trainer.batch_size) != self.trainer._epoch_length:
                self._combined_loader = None  # The number of workers has changed, so Lightning asks again.
            self.on_advance_start()
            if not set(map(id, self.trainer._optimisation())) <= set(map(id, carried)):
                raise RuntimeError(
                    "an optimiser or scheduler was replaced during training, as StochasticWeightAveraging "
                    "does, and a restart would lose the new one. Make them all in configure_optimizers"
                )
            self.epoch_loop.reset()
            for batch in epoch.batches(self.trainer.batch_size):
                if not self._train_on(batch):
                    break
            self.on_advance_end()
            self.on_iteration_done()
            self._forget_ids()
            gang.report(**_numbers_in(self.trainer.callback_metrics))
            if self.done and epoch.index + 1 < epochs:
                break
        self.on_run_end()
        carried.clear()  # A variable is saved only while some later line reads it.

    def _epochs(self) -> int:
        if self.max_epochs is not None and self.max_epochs >= 0:
            return self.max_epochs
        return math.ceil(self.max_steps / math.ceil(self.max_batches / self.trainer.accumulate_grad_batches))

    def _train_on(self, batch: Batch) -> bool:
        """Returns False if Lightning has ended the epoch early."""
        loop = self.epoch_loop
        if loop.done:
            return False
        fetcher = _OneBatch(batch, is_last=loop.batch_progress.current.ready + 1 >= self.max_batches)
        try:
            loop.advance(fetcher)
            self.trainer.gang.report(**_numbers_in(loop._results.metrics(on_step=True)["log"]))
            loop.on_advance_end(fetcher)
        except StopIteration:
            return False
        finally:
            loop.on_iteration_done()
            self._forget_ids()
        return True

    def _forget_ids(self) -> None:
        """The module caches its metrics' names by `id`, which would be wrong in another process."""
        self.trainer.lightning_module._metric_attributes = None


class _EpochLength:
    """Stands for the training loader, of which Lightning needs only the length."""

    def __init__(self, trainer: Trainer) -> None:
        self._trainer = trainer

    def __len__(self) -> int:
        trainer = self._trainer
        trainer._epoch_length = trainer.gang._count_batches(trainer.batch_size)
        return trainer._epoch_length

    def __iter__(self) -> Iterator[Batch]:
        return iter(())


class _OneBatch(_DataFetcher):
    def __init__(self, batch: Batch, is_last: bool) -> None:
        super().__init__()
        self._batch, self.done = _as_tensors(batch), is_last

    def __next__(self) -> tuple[Any, int, int]:
        return self._batch, 0, 0


class _ValidationLoop(_EvaluationLoop):
    """Is its own loader, so that it can close a pass that Lightning leaves unfinished."""

    trainer: Trainer

    def __init__(self, trainer: Trainer) -> None:
        super().__init__(
            trainer, TrainerFn.FITTING, RunningStage.VALIDATING, verbose=False, inference_mode=False
        )
        self._pass: Generator[dict[str, Any], None, None] | None = None

    def __iter__(self) -> Iterator[dict[str, Any]]:
        self._pass = (_as_tensors(batch) for batch in self.trainer.gang.validation(self.trainer.batch_size))
        return self._pass

    def on_run_end(self) -> Any:
        if self._pass:
            self._pass.close()
        return super().on_run_end()


class _Strategy(DDPStrategy):
    def __init__(self, gang: Gang, ddp: dict[str, Any]) -> None:
        super().__init__(cluster_environment=_Environment(gang.rank), **ddp)
        self._gang = gang

    def _setup_model(self, model: torch.nn.Module) -> torch.nn.parallel.DistributedDataParallel:
        wrapped = super()._setup_model(model)
        wrapped.register_comm_hook(self._gang, weigh_by_rows)
        return wrapped

    @staticmethod  # Logged metrics keep it, and a checkpoint could not hold a method of this object.
    def reduce(tensor: Any, group: object = None, reduce_op: object = "mean") -> Any:
        if not isinstance(tensor, torch.Tensor):
            return tensor
        # Lightning would round the ranks' mean count of rows down, and so inflate every logged mean.
        if reduce_op == "mean" and not tensor.is_floating_point():
            tensor = tensor.float()
        return _sync_ddp_if_available(tensor, group, reduce_op)


class _Environment(LightningEnvironment):
    """Each member is a node with one process, which is already running."""

    def __init__(self, rank: int) -> None:
        super().__init__()
        self._rank = rank

    @property
    def creates_processes_externally(self) -> bool:
        return True

    def local_rank(self) -> int:
        return 0

    def node_rank(self) -> int:
        return self._rank


def _as_tensors(batch: Batch) -> dict[str, Any]:
    """Text, dates and other objects stay NumPy arrays."""
    return {
        name: torch.from_numpy(each) if each.dtype.kind in "biuf" else each for name, each in batch.items()
    }


def _numbers_in(metrics: dict[str, Any]) -> dict[str, torch.Tensor]:
    return {name: each for name, each in metrics.items() if each.numel() == 1}

"""The gang's loops in place of Lightning's, which read a batch ahead and know nothing of checkpoints."""

import contextlib
import math
from collections import Counter
from collections.abc import Generator, Iterator
from types import SimpleNamespace
from typing import Any

import lightning.pytorch as pl
import torch
from lightning.pytorch.callbacks import EarlyStopping, ProgressBar, Timer
from lightning.pytorch.loops import _EvaluationLoop, _FitLoop
from lightning.pytorch.loops.fetchers import _DataFetcher
from lightning.pytorch.trainer.states import RunningStage, TrainerFn

from drumline.lightning.logs import join_epoch, logging_batch, numbers_in
from drumline.lightning.other_modules import refuse_unclear, watch_for_others
from drumline.lightning.settings import Settings
from drumline.lightning.spared_files import SparedFiles
from drumline.training.member.handle import Gang
from drumline.training.member.loop.epoch import Batch
from drumline.training.member.set_up.edits import Terms, place_of
from drumline.training.member.set_up.record import compare, record_of

STOPPER_LIMITS = "monitor", "patience", "min_delta", "stopping_threshold", "divergence_threshold"
# Of what `FitLoop._carried` lists after the optimisers and schedulers.
ROLES = (
    "epochs",
    "batches",
    "validation batches",
    "stopping",
    "callbacks",
    "precision",
    "logger",
    "validation results",
    "end",
    "clock",
)


class FitLoop(_FitLoop):
    """Calls Lightning for each epoch and batch."""

    def __init__(self, trainer: pl.Trainer, gang: Gang, batch_size: int) -> None:
        stock = trainer.fit_loop
        super().__init__(trainer, stock.min_epochs, stock.max_epochs)
        self.epoch_loop = stock.epoch_loop
        self.epoch_loop.val_loop = self.validation = ValidationLoop(trainer, gang, batch_size)
        self.stopping = SimpleNamespace(is_asked=False)
        # `limits` and `weights` are as training ended, before a callback could put averages in their place.
        self._end = SimpleNamespace(limits=None, weights=None)
        self._clock = SimpleNamespace(elapsed_s=0.0)
        self._gang, self._batch_size = gang, batch_size
        self._has_other_module = False  # In this process.
        self._trial_results: set[tuple[int, Any]] = set()
        self.spared = SparedFiles(gang)
        self.loader = _EpochLength(gang, batch_size)

    def run(self) -> None:
        self.setup_data()
        if self.skip:
            return
        self.reset()
        self.on_run_start()
        gang, steps = self._gang, self._gang.adapter
        gang.track(model=self.trainer.lightning_module)
        gang.adapter.tracker.pin("model", self._check_only_module)
        self._settings = settings = Settings(self.trainer)
        # Checkpoints name an object by the first of these variables that holds it.
        by_role, carried = self._by_role(), self._carried()
        for epoch in steps.open_epochs(self._epochs(), self._terms(by_role)):
            settings.apply()
            if gang.adapter.count_batches(self._batch_size) != self.loader.last_given:
                self._combined_loader = None  # The number of workers has changed, so Lightning asks again.
            self._go_on_from_end()
            if self._end.limits:
                break
            self.on_advance_start()
            if not set(map(id, self._optimisation())) <= set(map(id, carried)):
                raise RuntimeError(
                    "an optimiser or scheduler was replaced during training, and a restart would lose the "
                    "new one. Make them all in configure_optimizers"
                )
            self.epoch_loop.reset()
            settings.note()
            steps.expect_epochs(max(self._epochs(), epoch.index + 1))
            for batch in epoch.batches(self._batch_size):
                if not self._train_on(batch):
                    break
            settings.apply()
            if not self.epoch_loop._num_ready_batches_reached():
                self._note_end()  # The epoch is ended below the loop, so that a longer run goes on within it.
                break
            self._end_epoch()
            if self.done:
                self._note_end()
            steps.expect_epochs(epoch.index + 1 if self._end.limits else max(self._epochs(), epoch.index + 2))
        steps.end_if_unchanged()
        if self.epoch_progress.current.processed < self.epoch_progress.current.started:
            with self.spared.sparing(*self._files_at_end()):
                self._end_epoch()
        self.on_run_end()
        del by_role, carried  # A variable is saved only while some later line uses it.

    def watch(self, module: pl.LightningModule) -> None:
        watch_for_others(module, lambda: setattr(self, "_has_other_module", True))

    def _save_other_module(self) -> None:
        """A restart does not make it again. Like `files`, the note is no part of set-up."""
        if self._has_other_module:
            self._end.has_other_module = True

    def _check_only_module(self) -> None:
        if self._has_other_module or hasattr(self._end, "has_other_module"):
            refuse_unclear(self.trainer.lightning_module)

    @contextlib.contextmanager
    def checking_sanity(self) -> Iterator[None]:
        """What that changes depends on each rank's first rows, and so is no edit."""
        roots = {"all": self._carried()}
        before = record_of(roots)
        yield
        after = record_of(roots)
        self._trial_results = {place_of(pair, after) for pair in compare(before, after)[0]}

    @property
    def files(self) -> list[str]:
        """Those of `ModelCheckpoint`. It is made within the loop, so that it is no part of set-up."""
        paths: list[str] = vars(self._end).setdefault("files", [])
        return paths

    def _terms(self, by_role: dict[str, object]) -> Terms:
        limits = tuple(each if isinstance(each, int) else None for each in self._limits())
        return Terms(limits, own_limits=self._names_of_limits(by_role), trial_results=self._trial_results)

    def _optimisation(self) -> list[object]:
        return [*self.trainer.optimizers, *(each.scheduler for each in self.trainer.lr_scheduler_configs)]

    def _by_role(self) -> dict[str, object]:
        """The items of `_carried`, by names that stay the same when a callback or scheduler is added."""
        roles: dict[str, object] = {"settings": self._settings.values, "validated": self.validation.names}
        model, *items = self._carried()
        optimisers, count = len(self.trainer.optimizers), len(self._optimisation())
        roles |= {"model": model} | dict(zip(ROLES, items[count:], strict=True))
        named = [("optimiser" if at < optimisers else "scheduler", items[at]) for at in range(count)]
        callbacks: Any = roles.pop("callbacks")
        seen: Counter[str] = Counter()
        for name, each in named + [(each.state_key, each) for each in callbacks if each is not None]:
            roles[f"{name} {seen[name]}"] = each
            seen[name] += 1
        return roles

    def _carried(self) -> list[object]:
        """What changes from step to step. Checkpoints do not look into Drumline's objects, such as this.

        A timer's readings would mean nothing on another machine.
        """
        trainer, validation = self.trainer, self.validation
        callbacks = [each for each in trainer.callbacks if not isinstance(each, ProgressBar)]
        callbacks = [None if isinstance(each, Timer) else each for each in callbacks]
        return [
            *(trainer.strategy.model, *self._optimisation()),
            *(self.epoch_progress, self.epoch_loop, validation.batch_progress, self.stopping),
            *(callbacks, trainer.precision_plugin, vars(trainer._logger_connector), validation._results),
            *(self._end, self._clock),
        ]

    def _epochs(self) -> int:
        """The epochs that the whole run will take, if no callback changes or ends it."""
        counts = [self.max_epochs] if self.max_epochs >= 0 else []
        if self.max_steps >= 0:
            in_epoch = math.ceil(self.max_batches / self.trainer.accumulate_grad_batches)
            left = math.ceil((self.max_steps - self.epoch_loop.global_step) / in_epoch)
            counts.append(self.trainer.current_epoch + left)
        return min(counts)

    def _limits(self) -> list[object]:
        stoppers = [each for each in self.trainer.callbacks if isinstance(each, EarlyStopping)]
        return [
            *(self.max_epochs, self.max_steps, self.min_epochs, self.min_steps),
            *(getattr(each, name) for each in stoppers for name in STOPPER_LIMITS),
            *(each._duration for each in self._timers()),
        ]

    def _names_of_limits(self, by_role: dict[str, object]) -> list[str]:
        """Where `run`'s variables have them. Edits go by role, so `carried` is passed over too."""
        names = ["settings.max_epochs", "settings.min_epochs", "batches.max_steps", "batches.min_steps"]
        stoppers = [role for role, each in by_role.items() if isinstance(each, EarlyStopping)]
        names += [f"{role}.{name}" for role in stoppers for name in STOPPER_LIMITS]
        return ["run.carried", *(f"by_role.{name}" for name in names)]

    def _note_end(self) -> None:
        weights = self.trainer.lightning_module.state_dict(keep_vars=True)
        tensors = {name: each for name, each in weights.items() if isinstance(each, torch.Tensor)}
        self._end.weights = {name: each.detach().clone() for name, each in tensors.items()}
        self._end.limits = self._limits()

    def _go_on_from_end(self) -> None:
        """If a run that had ended is given other limits, they are asked again.

        More epochs or steps do not undo a callback's stop, since one longer run would have stopped there too.
        """
        if self._end.limits and self._end.limits != self._limits():
            self.stopping.is_asked &= self._end.limits[2:] == self._limits()[2:]
            if not self.done:
                self.trainer.lightning_module.load_state_dict(self._end.weights, strict=False)
                self._end.limits = self._end.weights = None

    def _files_at_end(self) -> tuple[list[str], int]:
        return getattr(self._end, "files", []), self.epoch_loop.global_step

    def _train_on(self, batch: Batch) -> bool:
        """Returns False if Lightning has ended the epoch early."""
        loop = self.epoch_loop
        self._settings.apply()
        had_ended = self._end.limits
        self._go_on_from_end()
        if had_ended and not self._end.limits:  # Not above the batch loop, whose changes of files are undone.
            self.spared.bring_back(*self._files_at_end())
        if loop.done:
            self._gang.adapter.tracker.gradient_weights.take_back_batch()  # A longer run gets it again.
            return False
        for timer in (timers := self._timers()):
            timer._offset += self._clock.elapsed_s - timer.time_elapsed()
        fetcher = _OneBatch(batch, is_last=loop.batch_progress.current.ready + 1 >= self.max_batches)
        try:
            with logging_batch(loop._results, self._gang.batch_rows or 0):
                loop.advance(fetcher)
            self._gang.report(**numbers_in(loop._results.metrics(on_step=True)["log"]))
            loop.on_advance_end(fetcher)
        except StopIteration:
            return False
        finally:
            loop.on_iteration_done()
            self._settings.note()
            self._forget_ids()
            self._save_other_module()
        if timers:
            self._clock.elapsed_s = self._gang.broadcast(timers[0].time_elapsed())
        return True

    def _end_epoch(self) -> None:
        join_epoch(self._gang, self.epoch_loop._results)
        self.on_advance_end()
        self.on_iteration_done()
        self._settings.note()
        self._forget_ids()
        self._save_other_module()
        logged = numbers_in(self.trainer.callback_metrics)
        self._gang.report(
            **{name: each for name, each in logged.items() if name not in self.validation.names}
        )

    def _timers(self) -> list[Timer]:
        return [each for each in self.trainer.callbacks if isinstance(each, Timer)]

    def _forget_ids(self) -> None:
        """The module caches its metrics' names by `id`, which would be wrong in another process."""
        self.trainer.lightning_module._metric_attributes = None


class ValidationLoop(_EvaluationLoop):
    """Is its own loader, so that it can close a pass that Lightning leaves unfinished."""

    def __init__(
        self,
        trainer: pl.Trainer,
        gang: Gang,
        batch_size: int,
        function: TrainerFn = TrainerFn.FITTING,
        stage: RunningStage = RunningStage.VALIDATING,
        inference_mode: bool = False,
    ) -> None:
        super().__init__(trainer, function, stage, verbose=False, inference_mode=inference_mode)
        self._gang, self._batch_size = gang, batch_size
        self.names: dict[str, None] = {}  # Of the values that it reports itself.
        self._pass: Generator[dict[str, Any], None, None] | None = None

    def __iter__(self) -> Iterator[dict[str, Any]]:
        self._pass = (_as_tensors(batch) for batch in self._gang.validation(self._batch_size))
        return self._pass

    def _evaluation_step(self, batch: dict[str, Any], *arguments: Any) -> None:
        if self._data_source.instance is not self:  # The user's loader may give anything.
            super()._evaluation_step(batch, *arguments)
            return
        # Lightning has read ahead, so the gang's count is that of the next batch.
        with logging_batch(self._results, len(next(iter(batch.values())))):
            super()._evaluation_step(batch, *arguments)

    def on_run_end(self) -> Any:
        if self._pass:
            self._pass.close()
        join_epoch(self._gang, self._results)
        own = self._results.metrics(on_step=False)["callback"]
        before = dict(self.trainer.callback_metrics)
        results = super().on_run_end()
        if self._trainer_fn == TrainerFn.FITTING and not self.trainer.sanity_checking:
            now = numbers_in(self.trainer.callback_metrics)
            logged = {name: each for name, each in now.items() if name in own or each is not before.get(name)}
            self.names.update(dict.fromkeys(logged))
            self._gang.report(**logged)
        return results


class _EpochLength:
    """Stands for the training loader, of which Lightning needs only the length."""

    def __init__(self, gang: Gang, batch_size: int) -> None:
        self.last_given = 0
        self._gang, self._batch_size = gang, batch_size

    def __len__(self) -> int:
        self.last_given = self._gang.adapter.count_batches(self._batch_size)
        return self.last_given

    def __iter__(self) -> Iterator[Batch]:
        return iter(())


class _OneBatch(_DataFetcher):
    def __init__(self, batch: Batch, is_last: bool) -> None:
        super().__init__()
        self._batch, self.done = _as_tensors(batch), is_last

    def __next__(self) -> tuple[Any, int, int]:
        return self._batch, 0, 0


def _as_tensors(batch: Batch) -> dict[str, Any]:
    """Text, dates and other objects stay NumPy arrays."""
    return {
        name: torch.from_numpy(each) if each.dtype.kind in "biuf" else each for name, each in batch.items()
    }

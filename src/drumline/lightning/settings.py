"""The trainer's own settings, which a callback may change while it trains."""

from typing import Any

import lightning.pytorch as pl

from drumline.training.member.carried.kinds import kind_of

_OF_THE_LOOP = "max_epochs", "min_epochs"
_OF_THE_SIZE = "val_check_batch"  # Lightning computes it from the length of an epoch.


class Settings:
    """Mirrors them in `values`, for checkpoints, which do not look into the trainer."""

    def __init__(self, trainer: pl.Trainer) -> None:
        self._trainer = trainer
        names = (name for name, value in vars(trainer).items() if kind_of(value) == "value")
        self._names = [name for name in names if not name.startswith("_") and name != _OF_THE_SIZE]
        self.values: dict[str, Any] = {}
        self.note()

    def note(self) -> None:
        """Call after Lightning's hooks have run."""
        self.values.update({name: getattr(self._trainer, name) for name in (*self._names, *_OF_THE_LOOP)})

    def apply(self) -> None:
        """Call wherever a checkpoint may just have been restored."""
        for name, value in self.values.items():
            setattr(self._trainer.fit_loop if name in _OF_THE_LOOP else self._trainer, name, value)

"""PyTorch Lightning on a gang. Needs the `lightning` extra."""

from drumline.lightning import releases  # noqa: F401
from drumline.lightning.strategy import _Strategy  # noqa: F401  Checkpoints of 0.3.0 name it here.
from drumline.lightning.trainer import Trainer

__all__ = ["Trainer"]

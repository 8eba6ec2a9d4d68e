"""Summaries of the first steps after each checkpoint, by which a step that runs again is checked.

They catch state that no checkpoint can see, such as a library's globals.
"""

import math
import sys
from typing import Any

import numpy as np

from drumline.training.checkpoints.format import Position
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.tracking import Tracker
from drumline.training.messages import StepSummary, ValueSample
from drumline.training.replays import SUMMARISED_STEPS

SAMPLES = 64
# Another processor may round differently: in the last bits of a value, and more in a step's long sums.
LAST_BITS = 4
SHARE_OF_CHANGE = 0.01


def sample_of(array: Any, before: ValueSample | None = None) -> ValueSample:
    """Evenly spaced elements, so that the cost does not grow with the array."""
    stride = max(math.prod(array.shape) // SAMPLES, 1) | 1
    if isinstance(array, np.ndarray):
        values = array.flat[::stride].astype(np.float64)
        epsilon = float(np.finfo(array.dtype).eps) if array.dtype.kind == "f" else 0
    else:
        values = array.detach().reshape(-1)[::stride].cpu().double().numpy()
        epsilon = sys.modules["torch"].finfo(array.dtype).eps if array.is_floating_point() else 0
    values = np.nan_to_num(values, nan=1e99, posinf=2e99, neginf=-2e99)
    change = values - before.values if before and len(before.values) == len(values) else values
    margin = LAST_BITS * epsilon * np.abs(values).sum() + SHARE_OF_CHANGE * np.abs(change).sum()
    return ValueSample(values.tolist(), float(margin) if epsilon else 0)


class Summariser:
    """Steps below `until` are summarised."""

    def __init__(self, link: DriverLink, tracker: Tracker, is_wanted: bool) -> None:
        self.until = 0
        self.samples_reductions = True
        self._link, self._tracker, self._is_wanted = link, tracker, is_wanted
        self._largest: tuple[int, ValueSample] | None = None
        self._before: dict[str, ValueSample] | None = None  # As of the checkpoint.

    def begin_at(self, step: int) -> None:
        self.until = step + SUMMARISED_STEPS if self._is_wanted else 0
        self._before = None

    def before_step(self) -> None:
        self._largest = None  # A batch that was left by `break` may have set it.
        if self._before is None:
            self._before = self._sample({})

    def on_reduced(self, result: np.ndarray) -> None:
        """Stands for the model if no array is tracked. A step's largest all-reduce is its gradient."""
        if self.samples_reductions and result.size > (self._largest[0] if self._largest else 0):
            self._largest = result.size, sample_of(result)

    def on_step(self, position: Position) -> None:
        samples = self._sample(self._before or {})
        if self._largest and not samples:
            samples[f"an all_reduce of {self._largest[0]} numbers"] = self._largest[1]
        self._link.notify(StepSummary(self._link.sender, position, samples, self._tracker.unsaved))

    def _sample(self, before: dict[str, ValueSample]) -> dict[str, ValueSample]:
        watched = self._tracker.watched_arrays()
        return {name: sample_of(array, before.get(name)) for name, array in watched.items()}

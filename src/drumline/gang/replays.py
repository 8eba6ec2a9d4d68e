"""Summaries of the first steps after each checkpoint, by which a step that runs again is checked.

They catch state that no checkpoint can see, such as a library's globals.
"""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from drumline.gang.driver_link import DriverLink
from drumline.gang.messages import StepSummary
from drumline.gang.tracking import Tracker

SUMMARISED_STEPS = 3
SAMPLES = 64
TOLERANCE = 1e-4  # Of a sample's size. Another processor may round float32 sums differently.


def summarise(array: Any) -> tuple[float, float]:
    """The size and a weighted sum of an even sample, so the cost does not grow with the array."""
    stride = max(math.prod(array.shape) // SAMPLES, 1) | 1
    if isinstance(array, np.ndarray):
        sample = array.flat[::stride].astype(np.float64)
    else:
        sample = array.detach().reshape(-1)[::stride].cpu().double().numpy()
    with np.errstate(all="ignore"):
        return float(np.abs(sample).sum()), float(sample @ np.cos(np.arange(len(sample))))


def differ(one: Sequence[float], other: Sequence[float]) -> bool:
    margin = TOLERANCE * max(one[0], other[0])
    return any(abs(a - b) > margin or math.isnan(a) != math.isnan(b) for a, b in zip(one, other, strict=True))


class Summariser:
    """The member's side. Steps below `until` are summarised."""

    def __init__(self, link: DriverLink, tracker: Tracker, is_wanted: bool) -> None:
        self.until = 0
        self._link, self._tracker, self._is_wanted = link, tracker, is_wanted
        self._largest: tuple[int, tuple[float, float]] | None = None

    def begin_at(self, step: int) -> None:
        self.until = step + SUMMARISED_STEPS if self._is_wanted else 0

    def on_reduced(self, result: np.ndarray) -> None:
        """Stands for the model if no array is tracked. A step's largest all-reduce is its gradient."""
        if result.size > (self._largest[0] if self._largest else 0):
            self._largest = result.size, summarise(result)

    def on_step(self, step: int) -> None:
        numbers = {name: summarise(array) for name, array in self._tracker.watched_arrays().items()}
        if self._largest and not numbers:
            numbers[f"an all_reduce of {self._largest[0]} numbers"] = self._largest[1]
        self._largest = None
        self._link.notify(StepSummary(self._link.sender, step, numbers, self._tracker.unsaved))


class Replays:
    """The driver's record of a run's summaries, back to its newest saved checkpoint."""

    def __init__(self) -> None:
        self.summaries: dict[tuple[int, int], StepSummary] = {}  # By step and rank.

    def forget_up_to(self, step: float) -> None:
        self.summaries = {key: summary for key, summary in self.summaries.items() if key[0] > step}

    def difference(self, summary: StepSummary) -> str | None:
        """Keep the summary, and say so if an earlier generation got other numbers in this step."""
        rank = summary.sender.rank
        earlier = self.summaries.setdefault((summary.step, rank), summary)
        for name, numbers in summary.numbers.items():
            if name in earlier.numbers and differ(earlier.numbers[name], numbers):
                suspects = f"{', '.join(earlier.unsaved)}, which could not be saved; " * bool(earlier.unsaved)
                return (
                    f"step {summary.step - 1} ran again after a restart, and {name} came out differently on "
                    f"rank {rank}. The checkpoint is kept. Likely causes: {suspects}state in a library, a "
                    "file or a thread; set-up code that gives other values each time; or use of the clock. "
                    "Track that state through state_dict and load_state_dict, or pass deterministic=False "
                    "if the function is not meant to repeat exactly"
                )
        return None

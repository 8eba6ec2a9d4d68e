"""The samples by which 0.3.0 checked repeated steps. They stop a resume whose checkpoint lacks state."""

import math
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from msgspec import Struct

from drumline.training.checkpoints.format import Position
from drumline.training.messages import Sender, StepSummary

SAMPLES, SAMPLED_ARRAYS = 64, 3  # Of an array, and of a tracked name.


class OldSample(Struct, frozen=True):
    values: list[float]
    margin: float  # The sum of differences that another processor's rounding could explain.

    def matches(self, values: list[float]) -> bool:
        distance = sum(abs(a - b) for a, b in zip(self.values, values, strict=False))
        return len(values) == len(self.values) and distance <= self.margin


class OldSummary(Struct, frozen=True):
    sender: Sender
    position: Position
    samples: dict[str, OldSample]
    unsaved: list[str]


def sample_of(array: Any) -> list[float]:
    stride = max(math.prod(array.shape) // SAMPLES, 1) | 1
    if isinstance(array, np.ndarray):
        values = array.flat[::stride].real.astype(np.float64)
    else:
        values = array.detach().reshape(-1)[::stride].cpu().double().numpy()
    return np.nan_to_num(values, nan=1e99, posinf=2e99, neginf=-2e99).tolist()  # type: ignore[no-any-return]


def differing(olds: Iterable[OldSummary], now: StepSummary) -> Iterator[str]:
    for old in olds:
        if (old.position, old.sender.rank) == (now.position, now.sender.rank):
            for name, sample in old.samples.items():
                if name in now.samples and not any(map(sample.matches, now.samples[name])):
                    yield name

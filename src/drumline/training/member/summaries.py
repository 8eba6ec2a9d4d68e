"""A member's side of the check of repeated steps, which catches state that no checkpoint can see."""

from collections import defaultdict
from collections.abc import Mapping
from itertools import islice
from time import monotonic

import numpy as np

from drumline.training.checkpoints.format import Position
from drumline.training.member.carried.arrays import Path, arrays_in, is_dense
from drumline.training.member.carried.digests import (
    ArrayDigests,
    digest_of_parts,
    numbers_in,
)
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.snapshots import Snapshots
from drumline.training.member.tracking import Tracker
from drumline.training.messages import StepSummary
from drumline.training.old_samples import SAMPLED_ARRAYS, sample_of
from drumline.training.repeats import SUMMARISED_STEPS

MOST_NAMES = 32  # For one tracked object. Past that, neighbouring arrays share a digest.


class Summariser:
    """Sends the digests of all tracked arrays after each step below `until`."""

    def __init__(self, link: DriverLink, tracker: Tracker, snapshots: Snapshots, is_wanted: bool) -> None:
        self.until = 0
        self.digests_sums = True
        self._link, self._tracker, self._snapshots, self._is_wanted = link, tracker, snapshots, is_wanted
        self._largest = 0, ""  # The size and digest of the step's largest sum, which is its gradient.
        self._sampled_steps = SUMMARISED_STEPS if tracker.is_of_old_run else 0  # That are left.
        self._sampled_sum: list[float] = []

    def begin_at(self, step: int) -> None:
        self.until = step + SUMMARISED_STEPS if self._is_wanted else 0

    def before_step(self) -> None:
        self._largest = 0, ""  # A batch that was left by `break` may have set it.

    def on_reduced(self, result: np.ndarray) -> None:
        if self.digests_sums and result.size > self._largest[0]:
            began = monotonic()
            self._largest = result.size, ArrayDigests().of(result)
            if self._sampled_steps:
                self._sampled_sum = sample_of(result)
            self._snapshots.summaries_s += monotonic() - began

    def on_step(self, position: Position) -> None:
        began, tracker, one_model = monotonic(), self._tracker, self._snapshots.one_model
        digest, (size, of_sum) = ArrayDigests().of, self._largest
        digests: dict[str, str] = {}
        for name, state in (tracker.watch() if tracker.watch else tracker.states()).items():
            found = {path: digest(array) for path, array in numbers_in(state, (name,))}
            digests |= {name: digest_of_parts(found.values())} if tracker.watch else _by_name(found)
        parts = [digest(each) for each in one_model.parameters()] + [of_sum] * bool(size)
        model = digest_of_parts(parts) if parts else ""
        if model and not digests:
            digests[f"an all_reduce of {size} numbers" if size else "the model's parameters"] = model
        sender, samples = self._link.sender, self._samples() if self._sampled_steps else {}
        self._link.notify(
            StepSummary(sender, position, one_model.arithmetic, digests, model, tracker.unsaved, samples)
        )
        self._snapshots.summaries_s += monotonic() - began

    def _samples(self) -> dict[str, list[list[float]]]:
        """0.3.0 did not follow every rebound name, so it may have sampled the first object instead."""
        self._sampled_steps -= 1
        if watch := self._tracker.watch:
            return {name: [sample_of(array)] for name, array in watch().items()}
        samples = {f"an all_reduce of {self._largest[0]} numbers": [self._sampled_sum]}
        for name, state in (*self._tracker.states().items(), *self._tracker.first_states().items()):
            for path, array in islice(arrays_in(state, (name,)), SAMPLED_ARRAYS):
                dtype = str(array.dtype).removeprefix("torch.")
                if is_dense(array) and dtype.startswith(("float", "int", "bf")):
                    samples.setdefault(f"tracked {'.'.join(map(str, path))!r}", []).append(sample_of(array))
        return samples


def _by_name(digests: Mapping[Path, str]) -> dict[str, str]:
    depth = max(map(len, digests), default=0)
    while len({path[:depth] for path in digests}) > MOST_NAMES:
        depth -= 1
    groups: dict[Path, list[str]] = defaultdict(list)
    for path, digest in digests.items():
        groups[path[:depth]].append(digest)
    return {f"tracked {'.'.join(map(str, at))!r}": digest_of_parts(each) for at, each in groups.items()}

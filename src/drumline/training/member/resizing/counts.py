"""Counts that ranks took from a single worker, and that their first step left alone."""

import time

import numpy as np

from drumline.errors import ResumeError
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.carried.marks import Leaf
from drumline.training.member.tracking import Tracker
from drumline.training.repeats import some_of


def size_of(leaf: Leaf) -> float:
    """0 for anything but integers."""
    value = leaf.value
    if type(value) is int:
        return abs(value) if value.bit_length() < 64 and not _is_time(value) else 0
    is_integers = isinstance(value, np.ndarray | np.integer) and value.dtype.kind in "iu"
    return float(np.abs(np.asarray(value, float)).sum()) if is_integers else 0


def _is_time(value: int) -> bool:
    """A reading of a clock within the last hour, which grows and differs by rank as a count does."""
    readings = [(time.time(), unit) for unit in (1, 1e-3, 1e-6, 1e-9)] + [(time.monotonic(), 1e-9)]
    return value > 10**9 and any(0 <= now - value * unit < 3600 for now, unit in readings)


def check(tracker: Tracker, group: CollectiveGroup) -> None:
    """A collective call, after each epoch. One that each rank adds to in its own way is there too often."""
    copied, leaves = tracker.habits.copied_counts, tracker.leaves()
    ranks = group.all_gather({name: size_of(leaves[name]) if name in leaves else 0 for name in copied})
    sizes = {name: {each[name] for each in ranks} for name in copied}
    if own := [name for name, each in sizes.items() if len(each) > 1 and min(each) > copied[name]]:
        raise ResumeError(
            f"each rank adds to its own {some_of(own)}, but all began with the count of the single worker "
            "that they joined. Resume with workers=1, or keep such state equal on all ranks, as by adding up "
            "what all_reduce returns"
        )
    tracker.habits.copied_counts = {name: size for name, size in copied.items() if sizes[name] == {size}}

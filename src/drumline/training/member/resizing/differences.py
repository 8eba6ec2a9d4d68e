"""Finds the state that differs between ranks, and says which of it each rank may keep through a resize."""

import sys
from collections import deque
from collections.abc import Collection, Iterator, Mapping
from typing import Any

import numpy as np

from drumline.training.member.carried import arrays
from drumline.training.member.carried.kinds import kind_of
from drumline.training.member.carried.marks import Leaf, summary_of
from drumline.training.member.tracking import Tracker

# By name: a bit for each element of a float array that differs, or None for the whole value.
Differences = dict[str, bytes | None]


class Reference:
    """A copy of one rank's state, to compare the others with."""

    def __init__(self, leaves: Mapping[str, Leaf]) -> None:
        self._values = {
            name: arrays.copy_of(value) if is_float_array(value) else summary_of(value)
            for name, (value, _) in leaves.items()
        }

    def differences(self, leaves: Mapping[str, Leaf]) -> Differences:
        """A name that only one side has shows as a difference in the container that holds it."""
        found: Differences = {}
        for name in leaves.keys() & self._values.keys():
            ours, theirs = self._values[name], leaves[name].value
            if not (is_float_array(ours) and is_float_array(theirs)):
                if is_float_array(ours) or is_float_array(theirs) or ours != summary_of(theirs):
                    found[name] = None
            elif (ours.shape, ours.dtype) != (theirs.shape, theirs.dtype):
                found[name] = None
            elif (mask := np.asarray((ours != theirs) & ~(nans_in(ours) & nans_in(theirs)))).any():
                found[name] = np.packbits(mask).tobytes()
        return found


def merged(each: Collection[Differences]) -> Differences:
    found: Differences = {}
    for name, bits in (item for differences in each for item in differences.items()):
        known = found.get(name, bits)
        found[name] = known and bits and (int.from_bytes(known) | int.from_bytes(bits)).to_bytes(len(bits))
    return found


def measurements(leaves: Mapping[str, Leaf], tracker: Tracker) -> set[str]:
    """The floats, such as losses and times, and the lists of them. Also all that a metric object holds.

    A total of the whole run that the function adds up over the ranks is none, since each rank's part counts.
    """
    metric = getattr(sys.modules.get("torchmetrics"), "Metric", ())
    in_metrics = tuple(f"{name}." for name, leaf in leaves.items() if isinstance(leaf.value, metric))
    return {
        name
        for name, (value, slot) in leaves.items()
        if name.startswith(in_metrics) or (slot and _is_measurement(value))  # A gradient has no slot.
    } - tracker.carrier.totals()


def statistics(leaves: Mapping[str, Leaf]) -> set[str]:
    """Those of batch normalisation. Each is a rank's estimate of the same number, so any rank's will do."""
    memory = {arrays.memory_of(each) for value, _ in leaves.values() for each in _statistics_in(value)}
    return {
        name
        for name, (value, _) in leaves.items()
        if is_float_array(value) and arrays.memory_of(value) in memory
    }


def generators(leaves: Mapping[str, Leaf]) -> set[str]:
    return {name for name, leaf in leaves.items() if kind_of(leaf.value) == "generator"}


def is_float_array(value: Any) -> bool:
    if kind_of(value) != "array" or not arrays.is_dense(value):
        return False
    return bool(value.dtype.kind == "f" if isinstance(value, np.ndarray) else value.is_floating_point())


def nans_in(array: Any) -> Any:
    return np.isnan(array) if isinstance(array, np.ndarray) else array.isnan()


def _is_measurement(value: Any) -> bool:
    return all(map(_is_float, value)) if isinstance(value, list | deque) else _is_float(value)


def _is_float(value: Any) -> bool:
    return isinstance(value, float | np.floating) or (is_float_array(value) and not value.ndim)


def _statistics_in(value: Any) -> Iterator[Any]:
    """Those of a layer, or of a `state_dict`, in which PyTorch gives them these names."""
    if not (torch := sys.modules.get("torch")):
        return
    if isinstance(value, torch.nn.modules.batchnorm._NormBase):
        yield from value.buffers()
    elif isinstance(value, dict):
        for key in value:
            if isinstance(key, str) and (layer := key.removesuffix("num_batches_tracked")) != key:
                found = value.get(f"{layer}running_mean"), value.get(f"{layer}running_var")
                yield from filter(is_float_array, found)

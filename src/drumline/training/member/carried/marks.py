"""Short hashes of the values that the variables lead to, which show later whether each is still the same."""

from collections.abc import Mapping
from itertools import islice
from typing import Any

import numpy as np
import xxhash

from drumline.training.member.carried import arrays
from drumline.training.member.carried.kinds import are_plain, kind_of
from drumline.training.member.carried.uneven import Leaf

MOST_ITEMS = 1024  # A longer array, list or text is sampled, so that an epoch's start stays cheap.


def marks_of(leaves: Mapping[str, Leaf]) -> dict[str, int]:
    """Covers plain values, flat lists of them, and arrays."""
    return {
        name: xxhash.xxh3_64_intdigest(f"{name} {sample}".encode(errors="backslashreplace"))
        for name, leaf in leaves.items()
        if (sample := _sample(leaf.value)) is not None
    }


def is_sampled(value: Any) -> bool:
    if kind_of(value) == "array":
        return bool(np.prod(value.shape) > MOST_ITEMS)
    return isinstance(value, list | tuple | str | bytes) and len(value) > MOST_ITEMS


def _sample(value: Any) -> object:
    kind = kind_of(value)
    if isinstance(value, str | bytes):
        return len(value), value[:MOST_ITEMS]
    if kind == "value":
        return hex(value) if type(value) is int else repr(value)  # Python refuses to print a huge number.
    if isinstance(value, list | tuple):
        items = list(islice(value, MOST_ITEMS))
        return (len(value), list(map(_sample, items))) if are_plain(items) else None
    if kind != "array" or not arrays.is_dense(value):
        return None
    if isinstance(value, np.ndarray):
        return value.shape, xxhash.xxh3_64_intdigest(value.flat[:: value.size // MOST_ITEMS + 1].tobytes())
    if value.requires_grad or value.is_quantized:  # A parameter is the loop's to change.
        return None
    items = value.reshape(-1)[:: value.numel() // MOST_ITEMS + 1]
    return value.shape, _sample(items.real.double().numpy(force=True))

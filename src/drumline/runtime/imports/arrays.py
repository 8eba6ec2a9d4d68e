"""Tells whether a module's NumPy array has changed. Every call asks, so a large one is mostly sampled."""

import weakref
from typing import Any

MOST_COMPARED_BYTES = 2**18
MOST_HASHED_BYTES = 2**30
SAMPLED_ITEMS = 1024

_hashes: dict[int, tuple[weakref.ref[Any], bytes]] = {}  # Of large arrays, as of the last `rehash`.


def is_array(value: Any) -> bool:
    kind = type(value)
    return (kind.__module__, kind.__name__) == ("numpy", "ndarray") and not value.dtype.hasobject


def mark_of(value: Any) -> bytes | None:
    if not is_array(value):
        return None
    if value.nbytes <= MOST_COMPARED_BYTES:
        return bytes(value.tobytes())
    if (key := id(value)) not in _hashes:
        _hashes[key] = weakref.ref(value, lambda _: _hashes.pop(key, None)), _hash(value)
    return _hashes[key][1] + bytes(value.flat[:: value.size // SAMPLED_ITEMS | 1].tobytes())


def rehash() -> None:
    for key, (reference, _) in _hashes.copy().items():
        if (value := reference()) is not None:
            _hashes[key] = reference, _hash(value)


def _hash(value: Any) -> bytes:
    import xxhash  # Importing `drumline` must stay quick.

    if value.nbytes > MOST_HASHED_BYTES:
        return b""
    return xxhash.xxh3_64_digest(value.ravel("K").view("u1"))

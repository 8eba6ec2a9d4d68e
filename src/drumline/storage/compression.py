"""Compresses rows with Blosc: the bytes of equal significance go side by side, and then through LZ4."""

from functools import cache
from typing import Any

MAX_BYTES = 2**31 - 64  # Blosc counts in 32 bits, with its header.
MAX_ITEM_BYTES = 255
_LEVEL = 5


@cache
def _blosc() -> Any:
    """Imported on first use, since that takes 15 ms and most programs on one host compress nothing."""
    from numcodecs import blosc

    # A worker has one core, and Blosc's own threads would not survive a fork.
    blosc.use_threads = False
    # Even so, the first call would make a lock for them in /dev/shm, which forked processes would then share.
    blosc._MUTEX_IS_INIT = True
    return blosc


def compress(data: Any, item_bytes: int = 8) -> bytes:
    """At most 16 bytes more than `data`, a contiguous buffer of up to `MAX_BYTES`.

    `item_bytes` is the width of its numbers or records. The result may differ from one version
    of Blosc to the next, so nothing that a checkpoint records may depend on it.
    """
    blosc = _blosc()
    compressed: bytes = blosc.compress(data, b"lz4", _LEVEL, blosc.SHUFFLE, blosc.AUTOBLOCKS, item_bytes)
    return compressed


def decompress(data: Any, into: Any = None) -> memoryview:
    """`into` is a writable buffer of the original size."""
    return memoryview(_blosc().decompress(data, into))

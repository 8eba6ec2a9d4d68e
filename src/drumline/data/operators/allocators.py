"""Holds an executor to its share of the node's memory, by having both allocators give back what is free.

Polars allocates from jemalloc, and NumPy and Arrow from glibc. Each keeps freed pages, because fresh ones are
slow, so together they hold the sum of their peaks. See journal/executor-memory.md.
"""

import contextlib
import ctypes
import functools
import mmap
import os
import struct
import threading
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import polars._plr as plr

from drumline.errors import Error
from drumline.protocol.types import NodeInfo
from drumline.runtime.context import current_worker
from drumline.storage.object_client import Store
from drumline.system import linux

SLOT_BYTES = 150 * 2**20  # What promise 5 allows.
NODE_BYTES = 66 * 2**20  # The node, the warm parent and the libraries' code, which its slots share.
MARGIN_BYTES = 32 * 2**20  # For pages that are copied from the parent, and growth between two checks.
IDLE_WORKER_BYTES = 50 * 2**20  # A small member or a relay, with its watcher.
UNLENT_BYTES = MOST_BORROWED_BYTES = 128 * 2**20
GROWTH_BYTES_PER_S = 2**30  # About as fast as the kernel gives fresh pages.
SHORTEST_PAUSE_S, LONGEST_PAUSE_S = 0.01, 0.5

_SECTION = struct.Struct("<4xI16xQQI20x")  # Of ELF64: type, offset, size and link.
_SYMBOL = np.dtype([("name", "<u4"), ("kind", "<u4"), ("value", "<u8"), ("size", "<u8")])
_SYMBOL_TABLE = 2


def _symbol_values(path: str, names: list[bytes]) -> list[int] | None:
    """From a library's full symbol table, which also has what the library does not export."""
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as image:
        start, count = struct.unpack_from("<Q12xH", image, 0x28)
        sections = list(_SECTION.iter_unpack(image[start : start + count * _SECTION.size]))
        for _, offset, size, link in (each for each in sections if each[0] == _SYMBOL_TABLE):
            symbols = np.frombuffer(image[offset : offset + size], _SYMBOL)
            _, first, length, _ = sections[link]
            places = [image.rfind(name + b"\0", first, first + length) - first for name in names]
            found = [symbols["value"][symbols["name"] == place] for place in places]
            if all(map(len, found)):
                return [int(values[0]) for values in found]
    return None


def _find_mallctl() -> Callable[..., Any] | None:
    """jemalloc's control function. Polars does not export it, and a stripped build does not name it."""
    entry = "PyInit__polars_runtime"
    if not plr.__file__ or not (values := _symbol_values(plr.__file__, [b"_rjem_mallctl", entry.encode()])):
        return None
    loaded_at = ctypes.cast(ctypes.CDLL(plr.__file__)[entry], ctypes.c_void_p).value or 0
    signature = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p, *[ctypes.c_void_p] * 3, ctypes.c_size_t)
    return signature(loaded_at - values[1] + values[0])


_mallctl = _find_mallctl()


def return_polars_memory() -> None:
    if _mallctl:
        _mallctl(b"arena.4096.purge", None, None, None, 0)  # 4096 stands for all arenas.


def may_borrow(store: Store, size: int) -> bool:
    """For a task that cannot give it back at once, so only while the store is far from needing it."""
    return store.untouched_bytes() - UNLENT_BYTES >= 4 * size * max(current_worker().node.slots, 1)


def start_limiting(node: NodeInfo, store: Store) -> None:
    """The promise is for the store and the slots together, so these may have what the store does not use."""
    linux.use_one_heap()  # Each thread's own would keep its own peak.
    slots = max(node.slots, 1)
    least_bytes = linux.anonymous_bytes() + SLOT_BYTES - NODE_BYTES // slots - MARGIN_BYTES
    count_workers = _worker_counter()

    @functools.cache
    def take_room() -> None:
        with contextlib.suppress(Error):
            store.take_room(0, min(IDLE_WORKER_BYTES, node.store_capacity // 3), is_lasting=True)

    def limit() -> int:
        lent_bytes = max(store.untouched_bytes() - UNLENT_BYTES, 0) // slots
        # Members that have lent their slots stay in memory, and relays have none.
        owed_bytes = max(count_workers() - slots, 0) * IDLE_WORKER_BYTES // slots
        if slots == 1 and owed_bytes > lent_bytes:  # A lone slot bears the node too, and has less than that.
            take_room()
        return least_bytes + min(lent_bytes - owed_bytes, MOST_BORROWED_BYTES)

    threading.Thread(target=_keep_within, args=[limit], daemon=True).start()


def _worker_counter() -> Callable[[], int]:
    """Of this worker and the others that its parent has forked, where the kernel lists them."""
    with contextlib.suppress(OSError):
        file = os.open(f"/proc/{os.getppid()}/task/{os.getppid()}/children", os.O_RDONLY)
        return lambda: len(os.pread(file, 4096, 0).split())
    return lambda: 0


def _keep_within(limit: Callable[[], int]) -> None:
    """Runs for good. Below the limit nothing is given back, so a small executor reuses all its pages."""
    statm = os.open("/proc/self/statm", os.O_RDONLY)  # Once, since another process may vet each open.
    while True:
        used_bytes, limit_bytes = linux.anonymous_bytes_in(statm), limit()
        for give_back in (linux.return_free_memory, return_polars_memory):
            if used_bytes > limit_bytes:
                give_back()
                used_bytes = linux.anonymous_bytes_in(statm)
        # Far below the limit, it takes time to get there. Far above, the memory is in use, as by a model.
        distance_s = abs(used_bytes - limit_bytes) / GROWTH_BYTES_PER_S
        time.sleep(min(max(distance_s, SHORTEST_PAUSE_S), LONGEST_PAUSE_S))

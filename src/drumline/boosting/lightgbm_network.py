"""LightGBM's two collective operations, carried out by the gang's own. LightGBM then opens no socket."""

import contextlib
import ctypes
import io
from ctypes import CFUNCTYPE, POINTER, c_int, c_void_p
from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np
from lightgbm.basic import _safe_call
from lightgbm.libpath import _LIB

from drumline.boosting.callbacks import halting
from drumline.boosting.interpose import array_at
from drumline.training.api import Gang

Sizes = POINTER(c_int)
Reducer = CFUNCTYPE(None, c_void_p, c_void_p, c_int, c_int)  # Source, target, bytes of an item, bytes.
ReduceScatter = CFUNCTYPE(
    None, c_void_p, c_int, c_int, Sizes, Sizes, c_int, c_void_p, c_int, POINTER(c_void_p)
)
AllGather = CFUNCTYPE(None, c_void_p, c_int, Sizes, Sizes, c_int, c_void_p, c_int)
WORD_BYTES = 8


@dataclass
class Network:
    callbacks: object = None
    # Sent in place of the next single double, which before the first tree is this rank's own starting score.
    starting_score: float | None = None


@cache  # Which also keeps the callbacks alive.
def connect(gang: Gang) -> Network:
    rank, network = gang.rank, Network()

    def gather(source: int, count: int, starts: Any, total: int) -> np.ndarray:
        """Each rank adds its bytes to the others' zeros."""
        words = np.zeros(-(-total // WORD_BYTES), np.int64)
        ctypes.memmove(words.ctypes.data + starts[rank], source, count)
        return gang.all_reduce(words, out=words)

    def all_gather(source: int, count: int, starts: Any, _: Any, __: int, target: int, total: int) -> None:
        if network.starting_score is not None and count == WORD_BYTES:
            array_at(source, count, np.float64)[0], network.starting_score = network.starting_score, None
        words = gather(source, count, starts, total)
        ctypes.memmove(target, words.ctypes.data, total)

    def reduce_scatter(
        source: int,
        total: int,
        width: int,
        starts: Any,
        counts: Any,
        _: int,
        target: int,
        __: int,
        reducer: Any,
    ) -> None:
        start, count = starts[rank], counts[rank]
        if width == WORD_BYTES and _adds_doubles(reducer[0]):
            sums = gang.all_reduce(array_at(source, total, np.float64))
            ctypes.memmove(target, sums.ctypes.data + start, count)
            return
        words = gather(source, total, range(0, total * gang.size, total), total * gang.size)
        ctypes.memmove(target, first := words.ctypes.data + start, count)
        for other in range(1, gang.size):
            Reducer(reducer[0])(first + other * total, target, width, count)

    network.callbacks = callbacks = (
        ReduceScatter(halting(gang, reduce_scatter)),
        AllGather(halting(gang, all_gather)),
    )
    with contextlib.redirect_stdout(io.StringIO()):  # Each rank would announce itself.
        _safe_call(_LIB.LGBM_NetworkInitWithFunctions(gang.size, rank, *callbacks))
    return network


def disconnect() -> None:
    """Else any later model of this thread would be grown together with the other ranks."""
    _safe_call(_LIB.LGBM_NetworkFree())
    connect.cache_clear()


@cache
def _adds_doubles(reducer: int) -> bool:
    """LightGBM passes only a function, so try it. That of histograms, nearly all of the traffic, does."""
    source, target = np.array([0.1, -3.0]), np.array([0.7, 1e9])
    sums = source + target
    Reducer(reducer)(source.ctypes.data, target.ctypes.data, WORD_BYTES, source.nbytes)
    return bool((target == sums).all())

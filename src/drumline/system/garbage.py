"""Keeps Python's cycle collector from searching objects that are known to live on."""

import contextlib
import gc
import sys
import time
from collections.abc import Iterator
from types import FrameType

MANY = 10_000  # Fewer are left young, or a program of small queries would never collect its garbage.
LONGEST_SEARCH_S = 0.05


@contextlib.contextmanager
def making_lasting_objects() -> Iterator[None]:
    """For a short while in which very many are made. Searching them again and again would double its time."""
    if not gc.isenabled() or gc.get_freeze_count():
        yield
        return
    gc.disable()
    try:
        yield
    finally:
        if gc.get_count()[0] > MANY:
            gc.freeze()
            gc.unfreeze()  # All are now in the oldest generation, so the work is not merely put off.
        gc.enable()


def current_frames() -> dict[int, FrameType]:
    """Each thread's. Before Python 3.11.9, a search for cycles within that call can deadlock (gh-106883)."""
    if sys.version_info >= (3, 11, 9) or not gc.isenabled():
        return sys._current_frames()
    gc.disable()
    try:
        return sys._current_frames()
    finally:
        gc.enable()


class ShortSearches:
    """Until it is closed, what exists now or survives a long search is left out of all later ones."""

    def __init__(self) -> None:
        self._began = 0.0
        gc.freeze()
        gc.callbacks.append(self._on_search)

    def close(self) -> None:
        gc.callbacks.remove(self._on_search)
        gc.unfreeze()

    def _on_search(self, phase: str, search: dict[str, int]) -> None:
        if search["generation"] < 2:
            return
        if phase == "start":
            self._began = time.thread_time()
        elif time.thread_time() - self._began > LONGEST_SEARCH_S:
            gc.freeze()

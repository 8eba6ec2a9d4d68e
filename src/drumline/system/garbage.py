"""Keeps Python's cycle collector from searching objects that are known to live on."""

import contextlib
import gc
from collections.abc import Iterator

MANY = 10_000  # Fewer are left young, or a program of small queries would never collect its garbage.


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

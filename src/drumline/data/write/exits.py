"""Keeps Python's thread pools open for the writes that other threads have begun when the main one ends."""

import concurrent.futures.thread  # noqa: F401  Its exit handler must be older than ours, to run after it.
import contextlib
import signal
import threading
import time
from collections.abc import Iterator

from drumline.errors import Error

_writers: list[threading.Thread] = []
_has_ended = threading.Event()


@contextlib.contextmanager
def delaying_exit() -> Iterator[None]:
    """Without pools a write can neither commit nor take its files out of the table."""
    _writers.append(own := threading.current_thread())
    try:
        if _has_ended.is_set():
            raise Error("the main thread has ended, so nothing was written. Join this thread before that")
        yield
    finally:
        _writers.remove(own)


def _await_writes() -> None:
    """Python would wait for the same threads next. A forked child has none of them alive."""
    _has_ended.set()
    try:
        while any(each.is_alive() and not each.daemon for each in list(_writers)):
            time.sleep(0.01)
    except KeyboardInterrupt:  # Python has chosen its exit code already, and that may be 0.
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        signal.raise_signal(signal.SIGINT)


threading._register_atexit(_await_writes)  # type: ignore[attr-defined]  # `atexit` comes too late.

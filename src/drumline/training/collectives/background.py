"""Collective calls that go on while the member computes."""

import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from time import perf_counter
from typing import Any, TypeVar

T = TypeVar("T")

_THREAD_NAME = "drumline-collectives"


class Background:
    """Runs calls one at a time, in the order given, on a thread that starts with the first.

    After a call has failed, the links may hold half a frame. So every later one fails alike without running.
    """

    def __init__(self) -> None:
        self.is_busy = False  # From a call's start until the next `finish`.
        self.waited_s = 0.0
        self._thread = ThreadPoolExecutor(1, _THREAD_NAME)
        self._last: Future[Any] | None = None

    def start(self, call: Callable[[], T]) -> Future[T]:
        def after(previous: Future[Any] | None) -> T:
            if previous:
                previous.result()
            return call()

        _refuse_own_thread()
        self.is_busy = True
        self._last = started = self._thread.submit(after, self._last)
        return started

    def wait(self, call: Future[T]) -> T:
        _refuse_own_thread()
        began = perf_counter()
        try:
            return call.result()
        finally:
            self.waited_s += perf_counter() - began

    def finish(self) -> None:
        """Wait for every call."""
        _refuse_own_thread()  # The first call can get here before `start` has noted it.
        if self._last:
            self.wait(self._last)
        self.is_busy, self._last = False, None

    def close(self) -> None:
        self._thread.shutdown(wait=False, cancel_futures=True)


def _refuse_own_thread() -> None:
    if threading.current_thread().name.startswith(_THREAD_NAME):
        raise RuntimeError(
            "the `then` of an all_reduce_async can neither make nor wait for a collective call"
        )

"""An event loop on a background thread, which the user's threads wait on."""

import asyncio
import contextlib
import os
import threading
import weakref
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

import uvloop

from drumline.errors import Error
from drumline.rpc.background import BackgroundTasks, log_failure

T = TypeVar("T")

CLEANUP_TIMEOUT_S = 10.0
# Importing Polars makes the kernel restart a wait that Ctrl-C interrupts, unless the wait has a timeout.
WAKE_INTERVAL_S = 0.2
FORKED = (
    "a forked process cannot use its parent's refs, actors or connection to the cluster: "
    "call dl.get in the parent, and give the child the values"
)


class LoopThread:
    """Owns the loop and `tasks`. `stop` cancels every task that is left."""

    def __init__(self) -> None:
        self.loop = uvloop.new_event_loop()
        self.failure: Error | None = None
        self.on_failure: list[Callable[[], None]] = []
        # After `fail`, their errors only repeat that one.
        self.tasks = BackgroundTasks(lambda error: None if self.failure else log_failure(error))
        self._waited_for = BackgroundTasks()
        self._thread = threading.Thread(target=self.loop.run_forever, name="drumline", daemon=True)
        self._thread.start()
        _threads.add(self)

    def run(self, work: Coroutine[Any, Any, T], despite_failure: bool = False) -> T:
        """Wait for a coroutine. Ctrl-C cancels it and waits for its cleanup; a second Ctrl-C does not."""
        if self.is_current:
            work.close()
            raise RuntimeError("a blocking call was made on Drumline's own thread")
        if self.failure and not despite_failure:
            work.close()
            raise self.fresh_failure()
        started: list[asyncio.Task[T]] = []
        done = threading.Event()

        def start() -> None:
            owner = self.tasks if despite_failure else self._waited_for
            started.append(task := owner.spawn(work, is_awaited=True))
            task.add_done_callback(lambda _: done.set())
            if self.failure and not despite_failure:
                task.cancel()

        try:
            self.loop.call_soon_threadsafe(start)
            while not done.wait(WAKE_INTERVAL_S):
                pass
        except BaseException:
            self.loop.call_soon_threadsafe(lambda: [task.cancel() for task in started])
            done.wait(CLEANUP_TIMEOUT_S)
            raise
        if self.failure and not despite_failure and (started[0].cancelled() or started[0].exception()):
            raise self.fresh_failure()
        return started[0].result()

    def call_soon(self, callback: Callable[..., object], *arguments: object) -> None:
        """Safe on any thread, and in a finaliser. Does nothing once the loop has ended."""
        with contextlib.suppress(RuntimeError):
            self.loop.call_soon_threadsafe(callback, *arguments)

    @property
    def is_current(self) -> bool:
        return threading.current_thread() is self._thread

    def fresh_failure(self) -> Error:
        assert self.failure
        return type(self.failure)(*self.failure.args)

    def fail(self, error: Error) -> None:
        """On the loop: make every `run`, now and later, raise this."""
        if self.failure is None:
            self.failure = error
            self._waited_for.cancel()
            for callback in self.on_failure:
                callback()

    def stop(self) -> None:
        self.run(self._cancel_the_rest(), despite_failure=True)
        self.loop.call_soon_threadsafe(self.loop.stop)
        self._thread.join()
        # A dial's address lookup cannot be cancelled, and complains if it ends while the loop closes.
        self.loop.set_exception_handler(lambda *_: None)
        self.loop.close()

    async def _cancel_the_rest(self) -> None:
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*tasks, return_exceptions=True), CLEANUP_TIMEOUT_S)


_threads: weakref.WeakSet[LoopThread] = weakref.WeakSet()


def _fail_inherited() -> None:
    """The child has none of these threads, so a wait for one would never end."""
    for thread in _threads:
        thread.failure = Error(FORKED)


os.register_at_fork(after_in_child=_fail_inherited)

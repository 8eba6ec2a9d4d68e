"""The owner of an object's asyncio tasks. The loop itself keeps only weak references to them."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from typing import Any, Self, TypeVar

log = logging.getLogger(__name__)
T = TypeVar("T")


def log_failure(error: BaseException) -> None:
    log.error("a background task failed", exc_info=error)


class BackgroundTasks:
    """Unlike in an `asyncio.TaskGroup`, tasks may outlive a block, and one's failure cancels no other."""

    def __init__(self, on_failure: Callable[[BaseException], object] = log_failure) -> None:
        self._on_failure = on_failure
        self._running: dict[asyncio.Task[Any], bool] = {}  # With whether it is awaited.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.cancel()

    def spawn(self, work: Coroutine[Any, Any, T], is_awaited: bool = False) -> asyncio.Task[T]:
        """A failure goes to `on_failure`, unless the task `is_awaited` by someone who deals with it."""
        self._running[task := asyncio.create_task(work)] = is_awaited
        task.add_done_callback(self._on_done)
        return task

    def cancel(self) -> None:
        for task in self._running:
            task.cancel()

    async def cancel_and_wait(self) -> None:
        self.cancel()
        if self._running:
            await asyncio.wait(self._running)

    def _on_done(self, task: asyncio.Task[Any]) -> None:
        is_awaited = self._running.pop(task)
        if not task.cancelled() and (error := task.exception()) and not is_awaited:
            self._on_failure(error)

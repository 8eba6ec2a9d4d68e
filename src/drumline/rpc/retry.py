"""Loops that retry or poll. Leave a loop of attempts on success, and raise after it."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import TypeVar

from drumline.rpc.frames import ResetError

T = TypeVar("T")

# Of one exchange, in a row. A proxy whose server has died takes connections and drops them for ever.
MOST_RESETS, RESET_PAUSE_S = 200, 0.05
FEW_RESETS = 5  # For a caller that can do without the answer.


def outlasting_resets(exchange: Callable[[], T]) -> T:
    """It must connect anew after a failure, and be safe to repeat."""
    for _ in range(MOST_RESETS):
        try:
            return exchange()
        except ResetError:
            time.sleep(RESET_PAUSE_S)
    return exchange()


async def outlasting_resets_async(exchange: Callable[[], Awaitable[T]], most: int = MOST_RESETS) -> T:
    for _ in range(most):
        try:
            return await exchange()
        except ResetError:
            await asyncio.sleep(RESET_PAUSE_S)
    return await exchange()


def attempts(timeout_s: float, pause_s: float) -> Iterator[None]:
    """Yield at once, and again after each pause until an attempt has ended past the timeout."""
    deadline = time.monotonic() + timeout_s
    yield
    while time.monotonic() <= deadline:
        time.sleep(pause_s)
        yield


async def attempts_async(
    timeout_s: float,
    pause_s: float,
    pausing: Callable[[], contextlib.AbstractContextManager[object]] = contextlib.nullcontext,
) -> AsyncIterator[None]:
    """Like `attempts`. Each pause is spent inside `pausing()`, which can show what is waited for.

    The time counts from the end of the first attempt, which may have waited out a controller's absence.
    """
    yield
    deadline = time.monotonic() + timeout_s
    while time.monotonic() <= deadline:
        with pausing():
            await asyncio.sleep(pause_s)
        yield


async def every(pause_s: float) -> AsyncIterator[None]:
    """Yield after each pause, for ever."""
    while True:
        await asyncio.sleep(pause_s)
        yield

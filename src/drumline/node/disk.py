"""The threads that keep a slow disk from delaying heartbeats."""

import asyncio
from collections.abc import Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

T = TypeVar("T")

_threads = ThreadPoolExecutor(max_workers=3, thread_name_prefix="disk")
_looks: dict[Hashable, asyncio.Future[Any]] = {}


def off_loop(work: Callable[..., T], *arguments: object) -> asyncio.Future[T]:
    return asyncio.get_running_loop().run_in_executor(_threads, work, *arguments)


def look_apart(look: Callable[[Any], T], path: Hashable) -> asyncio.Future[T]:
    """At a user's path. One that hangs costs one thread, however often it is asked for."""
    if (key := (look, path)) not in _looks:
        thread = ThreadPoolExecutor(1, "look")
        _looks[key] = asyncio.wrap_future(thread.submit(look, path))
        _looks[key].add_done_callback(lambda _: _looks.pop(key))
        thread.shutdown(wait=False)
    return asyncio.shield(_looks[key])


class CountedWork:
    """An `off_loop` that counts what has come back."""

    def __init__(self) -> None:
        self.done = 0

    async def __call__(self, work: Callable[..., T], *arguments: object) -> T:
        result = await off_loop(work, *arguments)
        self.done += 1
        return result

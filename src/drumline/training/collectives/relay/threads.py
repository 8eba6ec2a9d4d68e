"""A relay's threads for long vectors, on the cores of its waiting members. See journal/large-sums.md."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import Any

from drumline.system.cgroups import usable_cores

PART_BYTES = 2**18  # Less is done sooner than another thread wakes.
MOST_THREADS = 8
Job = tuple[Any, ...]  # A function that releases the GIL, and its arguments.


@cache
def pool() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(MOST_THREADS)


def parts_of(size: int) -> list[slice]:
    return [slice(at, at + PART_BYTES) for at in range(0, size, PART_BYTES)]


def share_out(jobs: Sequence[Job], size: int) -> None:
    """`size` is the bytes that they write. This thread works too, and awaits none that has not begun."""
    left = iter(jobs)

    def work() -> None:
        for call, *arguments in left:
            call(*arguments)

    others = [pool().submit(work) for _ in range(min(size // PART_BYTES // 2, _threads()) - 1)]
    work()
    for other in others:
        if not other.cancel():
            other.result()


def in_parts(call: Callable[..., object], *vectors: Any) -> None:
    """Calls it with the same stretch of each vector of bytes."""
    if (size := len(vectors[0])) <= PART_BYTES:
        call(*vectors)
    else:
        share_out([(call, *[each[part] for each in vectors]) for part in parts_of(size)], size)


@cache
def _threads() -> int:
    return min(int(usable_cores()), MOST_THREADS)

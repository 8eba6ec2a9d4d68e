"""A piece has one thread however many the member has, since a product's bits can depend on their number."""

import contextlib
import sys
from collections.abc import Iterator
from functools import lru_cache
from typing import Any

from threadpoolctl import ThreadpoolController


@contextlib.contextmanager
def one_thread() -> Iterator[None]:
    counts = [(each, each.get_num_threads()) for each in _libraries(len(sys.modules))]
    for library, _ in counts:
        library.set_num_threads(1)
    try:
        yield
    finally:
        for library, count in counts:
            library.set_num_threads(count)


@lru_cache(1)
def _libraries(modules: int) -> list[Any]:
    """The search is slow, so it is repeated only after an import."""
    torch = [sys.modules["torch"]] if "torch" in sys.modules else []  # It has an MKL of its own.
    return [*torch, *ThreadpoolController().lib_controllers]

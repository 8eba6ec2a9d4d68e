"""Streams of frames that hold none longer than it is needed.

A `for` loop's variable keeps its frame while later steps work, and while earlier ones make the next. In a
chain of steps those add up to most of an executor's memory, so steps use `transform` and `flat_map`.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import TypeVar

import polars as pl

from drumline.data.operators import codec
from drumline.data.operators.context import Frames

T = TypeVar("T")
U = TypeVar("U")


def transform(function: Callable[[T], U], items: Iterable[T]) -> Iterator[U]:
    """Like `map`, which would take a `StopIteration` from a user's expression for the end of the rows."""
    for item in items:
        made = [function(item)]
        del item
        yield made.pop()


def handed_over(items: list[T]) -> Iterator[T]:
    """Like `iter`, but it empties the list as it goes."""
    while items:
        yield items.pop(0)


def flat_map(function: Callable[[T], Iterable[U]], items: Iterable[T]) -> Iterator[U]:
    for item in items:
        parts = iter(function(item))
        del item
        yield from parts
        del parts


def batched(frames: Frames, limit_bytes: int) -> Iterator[list[pl.DataFrame]]:
    """Neighbouring frames of one schema that fit in the limit together."""
    held: list[pl.DataFrame] = []
    total = 0
    for frame in frames:
        size = codec.size_of(frame)
        if held and (total + size > limit_bytes or codec.codec_for(frame) is not codec.codec_for(held[0])):
            yield _emptied(held)
            total = 0
        held.append(frame)
        del frame
        total += size
    if held:
        yield _emptied(held)


def _emptied(held: list[pl.DataFrame]) -> list[pl.DataFrame]:
    taken = held.copy()
    held.clear()
    return taken


def rebatched(frames: Frames, limit_bytes: int) -> Frames:
    """The same rows, with large frames cut and small ones merged."""
    cut = flat_map(partial(codec.slices, limit_bytes=limit_bytes), frames)
    return transform(codec.merge, batched(cut, limit_bytes))

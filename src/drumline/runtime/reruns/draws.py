"""The random names that this attempt of a submitted program has drawn, through `uuid4` or `tempfile`."""

import functools
import os
import re
import tempfile
from collections.abc import Iterator

MOST_DRAWS = 100_000  # Any more are data.
_UUID_BYTES = 16
_HEX = re.compile(r"[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]{8,}")
_EIGHT_LETTERS = re.compile(r"(?=([a-z0-9_]{8}))")

_uuid_starts: set[str] = set()  # Programs often keep only the first eight digits.
_temporary_names: set[str] = set()


def record_draws() -> None:
    """It wraps what `uuid4` and `mkdtemp` call, since their own code is part of the digests of calls."""
    names = tempfile._RandomNameSequence  # type: ignore[attr-defined]
    draw_bytes, draw_name = os.urandom, names.__next__

    @functools.wraps(draw_bytes, assigned=["__name__", "__qualname__", "__doc__"])
    def urandom(size: int, /) -> bytes:
        drawn = draw_bytes(size)
        if size == _UUID_BYTES and len(_uuid_starts) < MOST_DRAWS:
            _uuid_starts.add(drawn[:4].hex())
        return drawn

    def next_name(sequence: object) -> str:
        name: str = draw_name(sequence)
        if len(_temporary_names) < MOST_DRAWS:
            _temporary_names.add(name)
        return name

    urandom.__module__ = "os"  # So that it is pickled by its name.
    os.urandom, names.__next__ = urandom, next_name


def drawn_in(text: str) -> Iterator[str]:
    yield from (each for each in _HEX.findall(text) if each[:8] in _uuid_starts)
    if _temporary_names:
        yield from _temporary_names.intersection(_EIGHT_LETTERS.findall(text))

"""The random names that this attempt of a submitted program has drawn, from the system or by `tempfile`."""

import base64
import functools
import os
import random
import re
import tempfile
from collections.abc import Iterable, Iterator

MOST_DRAWS = 100_000  # Any more are data.
_NAME_BYTES = range(4, 65)  # Fewer would be found in other texts by chance.
_HEX = re.compile(r"[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]{8,}")
_EIGHT_LETTERS = re.compile(r"(?=([\w-]{8}))")

_hex_starts: set[str] = set()  # Programs often keep only the first eight digits.
_words: dict[str, str] = {}  # From `tempfile` and `token_urlsafe`, by their first eight letters.
_scratch: set[str] = set()  # Those from `tempfile`.
kept: set[str] = set()  # The names and times in the results of `once`, which every attempt has.


def record_draws() -> None:
    """It wraps what `uuid4`, `secrets` and `mkdtemp` call, since their code is part of calls' digests."""
    record_scratch_names()
    draw_bytes = os.urandom

    @functools.wraps(draw_bytes, assigned=["__name__", "__qualname__", "__doc__"])
    def urandom(size: int, /) -> bytes:
        drawn = draw_bytes(size)
        if size in _NAME_BYTES and len(_hex_starts) < MOST_DRAWS:
            _hex_starts.add(drawn[:4].hex())
            _add_word(base64.urlsafe_b64encode(drawn).rstrip(b"=").decode())
        return drawn

    urandom.__module__ = "os"  # So that it is pickled by its name.
    os.urandom = urandom
    vars(random)["_urandom"] = urandom


def record_scratch_names() -> None:
    names = tempfile._RandomNameSequence  # type: ignore[attr-defined]
    draw_name = names.__next__

    def next_name(sequence: object) -> str:
        name: str = draw_name(sequence)
        inherit([name])
        return name

    names.__next__ = next_name


def inherit(names: Iterable[str]) -> None:
    """Count these as scratch names of this attempt."""
    for name in names:
        _add_word(name)
        _scratch.update([name] * (name[:8] in _words))


def scratch_names_in(text: str) -> list[str]:
    """In their order."""
    return sorted(_scratch.intersection(drawn_in(text)) - kept, key=text.index)


def without_scratch_names(text: str, mark: str = "") -> str:
    return functools.reduce(lambda rest, name: rest.replace(name, mark), scratch_names_in(text), text)


def drawn_in(text: str) -> Iterator[str]:
    yield from (each for each in _HEX.findall(text) if each[:8] in _hex_starts)
    for start in _EIGHT_LETTERS.findall(text) if _words else ():
        if start in _words and _words[start] in text:
            yield _words[start]


def _add_word(word: str) -> None:
    if len(_words) < 2 * MOST_DRAWS:
        _words[word[:8]] = word

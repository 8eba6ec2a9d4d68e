"""What the program knows of the files that its gangs' loops write. Members call these with `call_in_session`.

A checkpoint cannot know a file that was begun after it, and one rank may read what another wrote.
"""

import threading
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

MOST_NOTES = 4096


class Note(NamedTuple):
    """That a rank was about to write a file, for the first time since its last snapshot."""

    name: str
    rank: int
    step: int
    size: int | None  # None if there was no such file.
    is_log: bool


class Splice(NamedTuple):
    """A log should have `saved`, and then what its file has from `offset` on."""

    saved: bytes | int | None  # Only their number if they were too many, and None if they are unknown.
    offset: int


UNKNOWN = Splice(None, 0)


@dataclass
class _Run:
    notes: list[Note] = field(default_factory=list)
    generation: int = -1
    splices: dict[str, dict[int, Splice]] = field(default_factory=dict)  # Of that one, by name and rank.


_runs: defaultdict[str, _Run] = defaultdict(_Run)
_lock = threading.Lock()


def add_note(run: str, note: Note) -> None:
    with _lock:
        (notes := _runs[run].notes).append(note)
        del notes[:-MOST_NOTES]


def notes_since(run: str, step: int) -> list[Note]:
    with _lock:
        return [note for note in _runs[run].notes if note.step >= step]


def add_splices(run: str, generation: int, rank: int, splices: dict[str, Splice]) -> None:
    with _lock:
        for name, splice in splices.items():
            _splices(run, generation).setdefault(name, {})[rank] = splice


def names_to_splice(run: str, generation: int) -> set[str]:
    with _lock:
        return set(_splices(run, generation))


def splice_of(run: str, generation: int, name: str) -> Splice | None:
    """None if the file is right. Ranks that share a log save it at other moments, so they must agree."""
    with _lock:
        found = set(_splices(run, generation).get(name, {}).values())
    return UNKNOWN if len(found) > 1 else next(iter(found), None)


def drop_splice(run: str, generation: int, name: str) -> None:
    with _lock:
        _splices(run, generation).pop(name, None)


def _splices(run: str, generation: int) -> dict[str, dict[int, Splice]]:
    """An earlier generation's are empty, and are not kept."""
    if generation > (known := _runs[run]).generation:
        known.generation, known.splices = generation, {}
    return known.splices if generation == known.generation else {}

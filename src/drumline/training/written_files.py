"""What the program knows of the files that its gangs' loops write. Members call these with `call_in_session`.

A checkpoint cannot know a file that was begun after it, and one rank may read what another wrote.
"""

import math
import threading
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from time import monotonic, time_ns
from typing import NamedTuple

from drumline import linux

MOST_NOTES = 4096  # Of steps that are saved.
_ENDING_S = 1  # Members outlive their run by a moment.
Span = tuple[int, int]  # In nanoseconds since 1970.
Place = tuple[int, ...]  # An epoch, a part of its code, and a step.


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
    logs: dict[str, float] = field(default_factory=dict)  # When it began to write each.
    ended: float = math.inf
    saved_by: str = ""  # The run whose checkpoint it went on from.
    read_natively: dict[str, int] = field(default_factory=dict)  # The generation that first did, by log.
    began_ns: int | None = None
    lives: list[Span] = field(default_factory=list)  # Before this call of `train`.
    loops: dict[int, int] = field(default_factory=dict)  # When each rank of this generation ended set-up.
    lost: list[tuple[dict[int, int], int]] = field(default_factory=list)  # Earlier ones, with their ends.
    wrong: dict[str, tuple[int, int]] = field(
        default_factory=dict
    )  # Time of change and size, until repaired.
    mapped: dict[int, Sequence[object]] = field(default_factory=dict)  # By rank: its first sound contents.
    reached: Place = ()  # No member with a mapped file has come further.
    lost_at: Place = ()  # The same, of earlier generations.
    generation: int = -1
    splices: dict[str, dict[int, Splice]] = field(default_factory=dict)  # Of that one, by name and rank.


_runs: defaultdict[str, _Run] = defaultdict(_Run)
_lock = threading.Lock()


def add_note(run: str, note: Note) -> None:
    with _lock:
        _runs[run].notes.append(note)
        if note.is_log:
            _runs[run].logs.setdefault(note.name, monotonic())


def on_saved(run: str, step: int) -> None:
    with _lock:
        notes = _runs[run].notes
        notes[:-MOST_NOTES] = [note for note in notes[:-MOST_NOTES] if note.step >= step]


def begin(run: str, lives: Iterable[tuple[float, float | None]]) -> None:
    """A life with no known end was an earlier program's."""
    with _lock:
        _runs[run].began_ns = time_ns()
        _runs[run].lives = [
            (int(start * 1e9), int((end + _ENDING_S) * 1e9) if end else linux.process_began_ns())
            for start, end in lives
        ]


def begin_generation(run: str) -> None:
    with _lock:
        if (known := _runs[run]).loops:
            known.lost.append((known.loops, time_ns()))
            known.loops = {}
        known.lost_at = known.reached


def begin_loop(run: str, rank: int, at_ns: int) -> list[Span]:
    """Returns the times at which earlier generations' loops ran."""
    with _lock:
        (known := _runs[run]).loops.setdefault(rank, at_ns)
        return known.lives + [(loops.get(rank) or min(loops.values()), end) for loops, end in known.lost]


def mapped(run: str, rank: int) -> tuple[Sequence[object] | None, Place, list[Span]]:
    """What that rank first found, how far lost steps came, and when they may have run."""
    with _lock:
        known = _runs[run]
        own = [(known.began_ns or 0, time_ns())] if known.lost_at else []
        return known.mapped.get(rank), known.lost_at, known.lives + own


def begin_mapped(run: str, rank: int, contents: Sequence[object], lost_at: Place) -> None:
    reach(run, lost_at)
    with _lock:
        _runs[run].mapped.setdefault(rank, contents)


def reach(run: str, place: Place) -> None:
    with _lock:
        _runs[run].reached = max(_runs[run].reached, place)


def is_noted(run: str, name: str) -> bool:
    with _lock:
        known = _runs[run]
        return name in known.logs or any(note.name == name for note in known.notes)


def began_ns(run: str) -> int | None:
    with _lock:
        return _runs[run].began_ns


def end(run: str) -> None:
    with _lock:
        if known := _runs.get(run):
            known.ended, known.notes, known.splices, known.wrong = monotonic(), [], {}, {}
            known.loops, known.lost, known.mapped, known.reached = {}, [], {}, ()


def notes_since(run: str, step: int) -> list[Note]:
    with _lock:
        return [note for note in _runs[run].notes if note.step >= step]


def add_splices(
    run: str, generation: int, rank: int, splices: dict[str, Splice], logs: list[str], saved_by: str
) -> None:
    """`logs` names all that the checkpoint knows."""
    with _lock:
        _runs[run].saved_by = saved_by
        _runs[run].logs = dict.fromkeys(logs, monotonic()) | _runs[run].logs
        for name, splice in splices.items():
            _splices(run, generation).setdefault(name, {})[rank] = splice


def names_to_splice(run: str, generation: int) -> set[str]:
    with _lock:
        return set(_splices(run, generation))


def names_to_watch(run: str, generation: int) -> set[str]:
    """With the logs of ranks that have yet to restore."""
    with _lock:
        return {*_splices(run, generation), *_runs[run].logs}


def note_native_read(run: str, generation: int, name: str) -> bool:
    """Say whether a restart may help, which it has not if an earlier generation did the same."""
    with _lock:
        return _runs[run].read_natively.setdefault(name, generation) == generation


def note_wrong_version(run: str, generation: int, name: str, version: tuple[int, int]) -> None:
    with _lock:
        if name in _splices(run, generation):
            _runs[run].wrong[name] = version


def last_wrong_version(run: str, generation: int, name: str) -> tuple[int, int] | None:
    with _lock:
        return _runs[run].wrong.get(name) if generation == _runs[run].generation else None


def names_read_natively(run: str, generation: int) -> set[str]:
    with _lock:
        return {name for name, first in _runs[run].read_natively.items() if first < generation}


def splice_of(run: str, generation: int, name: str) -> Splice | None:
    """None if the file is right. Ranks that share a log save it at other moments, so they must agree."""
    with _lock:
        found = set(_splices(run, generation).get(name, {}).values())
        is_shared = _is_shared(run, name)
    splice = UNKNOWN if len(found) > 1 else next(iter(found), None)
    if is_shared and splice and isinstance(splice.saved, bytes):  # So that nothing is taken out of it.
        return Splice(len(splice.saved), splice.offset)
    return splice


def _is_shared(run: str, name: str) -> bool:
    """Say whether another run may have appended to that log since the checkpoint, as in a sweep."""
    own = run, _runs[run].saved_by
    since = _runs[own[1]].logs.get(name, -math.inf) if own[1] in _runs else -math.inf
    return any(name in each.logs and each.ended > since for key, each in _runs.items() if key not in own)


def drop_splice(run: str, generation: int, name: str) -> None:
    with _lock:
        _splices(run, generation).pop(name, None)


def _splices(run: str, generation: int) -> dict[str, dict[int, Splice]]:
    """An earlier generation's are empty, and are not kept."""
    if generation > (known := _runs[run]).generation:
        known.generation, known.splices, known.wrong = generation, {}, {}
    return known.splices if generation == known.generation else {}

"""What the program knows of the files that its gangs map. Members call these with `call_in_session`."""

import threading
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from time import time_ns

from drumline.system import linux

_ENDING_S = 1  # Members outlive their run by a moment.
Span = tuple[int, int]  # In nanoseconds since 1970.
Place = tuple[int, ...]  # An epoch, a part of its code, and a step.


@dataclass
class _Run:
    began_ns: int = 0
    lives: list[Span] = field(default_factory=list)  # Before this call of `train`.
    mapped: dict[int, Sequence[object]] = field(default_factory=dict)  # By rank: its first sound contents.
    reached: Place = ()  # No member with a mapped file has come further.
    lost_at: Place = ()  # The same, of earlier generations.


_runs: defaultdict[str, _Run] = defaultdict(_Run)
_lock = threading.Lock()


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
        _runs[run].lost_at = _runs[run].reached


def mapped(run: str, rank: int) -> tuple[Sequence[object] | None, Place, list[Span]]:
    """What that rank first found, how far lost steps came, and when they may have run."""
    with _lock:
        known = _runs[run]
        own = [(known.began_ns, time_ns())] if known.lost_at else []
        return known.mapped.get(rank), known.lost_at, known.lives + own


def begin_mapped(run: str, rank: int, contents: Sequence[object], lost_at: Place) -> None:
    reach(run, lost_at)
    with _lock:
        _runs[run].mapped.setdefault(rank, contents)


def reach(run: str, place: Place) -> None:
    with _lock:
        _runs[run].reached = max(_runs[run].reached, place)


def end(run: str) -> None:
    with _lock:
        _runs.pop(run, None)

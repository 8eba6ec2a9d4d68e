"""Executors tell a query which vocabularies its functions use, since those may load their own."""

import contextlib
import threading
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from weakref import WeakValueDictionary

from drumline.runtime.session.session_calls import call_in_session
from drumline.storage.artifact_client import digest_of


class Uses:
    """Of one query, in its session. A state is a vocabulary's JSON."""

    def __init__(self, is_in_plan: Callable[[str], bool]) -> None:
        self.states: frozenset[str] = frozenset()  # Only those that the plan does not show.
        self._check: Callable[[str], None] = lambda state: None
        self.notes: Callable[[frozenset[str]], Mapping[str, str]] = lambda states: {}
        self._is_in_plan, self._lock = is_in_plan, threading.Lock()
        self._is_loaded: dict[str, bool] = {}  # By digest.

    def add(self, digest: str, state: str | None) -> bool | None:
        """Whether a function loaded it. None asks for the state, which may be large."""
        with self._lock:
            if state is not None and digest not in self._is_loaded:
                if is_loaded := not self._is_in_plan(state):
                    self._check(state)
                    self.states |= {state}
                self._is_loaded[digest] = is_loaded
            return self._is_loaded.get(digest)

    def watch(self, check: Callable[[str], None]) -> frozenset[str]:
        """Returns the states so far. Any other must pass the check."""
        with self._lock:
            self._check = check
            return self.states


by_stage: WeakValueDictionary[str, Uses] = WeakValueDictionary()


def _add(group: str, digest: str, state: str | None) -> bool | None:
    return uses.add(digest, state) if (uses := by_stage.get(group)) else False


def _notes(group: str) -> Mapping[str, str]:
    return uses.notes(uses.states) if (uses := by_stage.get(group)) and uses.states else {}


# In an executor, which runs one call at a time. Polars calls functions in threads of its own.


@dataclass
class Watch:
    session: str
    group: str
    used: set[str] = field(default_factory=set)
    has_loaded: bool = False

    def report(self) -> None:
        while self.used:
            digest = digest_of((state := self.used.pop()).encode())
            if (is_loaded := call_in_session(self.session, _add, self.group, digest, None)) is None:
                is_loaded = call_in_session(self.session, _add, self.group, digest, state)
            self.has_loaded |= bool(is_loaded)


_watches: list[Watch] = []


@contextlib.contextmanager
def watching(session: str, group: str) -> Iterator[Watch]:
    _watches.append(watch := Watch(session, group))
    try:
        yield watch
        watch.report()
    finally:
        _watches.pop()


def note_use(state: str) -> None:
    for watch in _watches:
        watch.used.add(state)


def footer_notes() -> Mapping[str, str]:
    """For rows that this task has in hand, whichever stage coded them."""
    (watch := _watches[-1]).report()
    return call_in_session(watch.session, _notes, watch.group)

"""What a call's earlier runs, and the calls that they made, have noted for its later ones. No I/O."""

import functools
import hashlib
import hmac
import os
import zlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import NamedTuple

from drumline.protocol.types import NONCE_VARIABLE, Lease
from drumline.runtime.tasks.messages import TaskSpec

# Of the `once` calls that are under way, outermost first. Only calls under equal keys can be the same.
current_keys: ContextVar[tuple[str, ...]] = ContextVar("keys", default=())
keys_of_scope: dict[str, tuple[str, ...]] = {}
member_place: Callable[[], tuple[int, ...]] | None = None  # Set in a gang's member.
GivenUp = tuple[bytes, ...]  # The notes of equal calls that had failed with their workers.


def place_of(call: TaskSpec) -> tuple[int, ...]:
    """From a gang: the series, saved step, generation, copy, `run_digest`, rank and place in the code."""
    return member_place() if member_place else call.place


def run_digest(run: str) -> int:
    return zlib.crc32(run.encode())


def new_series(key: bytes, driver: str, run: str) -> int:
    """The same on all ranks. Another cluster's run may have the same id, and write to the same table."""
    return int.from_bytes(hmac.digest(key, f"series {driver} {run}".encode(), "sha256")[:7])


@functools.cache
def scope_of(keys: tuple[str, ...]) -> str:
    """The same in each attempt of a submitted program, and in no other job."""
    nonce = os.environ.get(NONCE_VARIABLE)
    if not nonce:
        return ""
    keys_of_scope[scope := hashlib.sha256(repr([nonce, *keys]).encode()).hexdigest()[:12]] = keys
    return scope


class Recalled(NamedTuple):
    """Notes are oldest first. A first run gets none, unless it asks for them alone."""

    earlier: list[bytes]
    present: list[bytes]
    had_finished: bool = False
    had_raised: bool = False
    runs: tuple[tuple[int, int], ...] = ()  # The call and its ancestors, each with the number of its run.
    given_up: GivenUp = ()


class Run(NamedTuple):
    """One run of a call. All that stem from the same call of the program share their `notes`."""

    call: int
    number: int
    is_rebuild: bool  # The call had finished, and its result was lost.
    follows_only_errors: bool  # No earlier run was lost.
    parent: "Run | None"
    notes: "Notes"
    given_up: GivenUp = ()

    def with_ancestors(self) -> Iterator["Run"]:
        run: Run | None = self
        while run:
            yield run
            run = run.parent

    def recall(self, even_if_first: bool = False) -> Recalled:
        runs = list(self.with_ancestors())
        found = Recalled(
            [],
            [],
            any(run.is_rebuild for run in runs),
            all(run.follows_only_errors for run in runs),
            tuple((run.call, run.number) for run in runs),
            tuple(note for run in runs for note in run.given_up),
        )
        repeated = {run.call: run.number for run in runs if run.number > 1}
        for author, note in self.notes if repeated or even_if_first else ():
            is_earlier = any(run.number < repeated.get(run.call, 0) for run in author.with_ancestors())
            (found.earlier if is_earlier else found.present).append(note)
        return found


Notes = list[tuple[Run, bytes]]


def _likeness(call: TaskSpec) -> object:
    """Not its actor, since the caller may build another. Large arguments get a new ref each time."""
    needs = call.needs[:-1] if call.arguments is None else call.needs
    return call.function, call.arguments and hashlib.sha1(call.arguments).digest(), needs


class JobNotes:
    """What outlives the records of single calls."""

    def __init__(self) -> None:
        self._of_gangs: dict[str, Notes] = {}
        self._given_up: dict[object, GivenUp] = {}

    def give_up(self, call: TaskSpec, notes: Notes | None) -> None:
        """The call has failed with its worker, so its caller may make it again."""
        own = [note for by, note in notes or () if any(run.call == call.id for run in by.with_ancestors())]
        if own:
            self._given_up[_likeness(call)] = (*self.given_up_like(call), *own)

    def given_up_like(self, call: TaskSpec) -> GivenUp:
        return self._given_up.get(_likeness(call), ()) if self._given_up else ()

    def generation_of(self, lease: Lease | None) -> Run | None:
        """A gang's generations count as runs of one call, from which its members' calls stem."""
        if not lease or lease.kind != "gang" or lease.in_group:
            return None
        return Run(-1, lease.generation + 1, False, True, None, self._of_gangs.setdefault(lease.pool, []))

"""What a call's earlier runs, and the calls that they made, have noted for its later ones. No I/O."""

import hashlib
import os
from collections.abc import Iterator
from typing import NamedTuple

from drumline.protocol.types import NONCE_VARIABLE

open_keys: list[str] = []  # Of the program's `once` calls that are under way, on any thread.


def present_scope() -> str:
    """The same in each attempt of a submitted program, under the same keys, and in no other job."""
    nonce = os.environ.get(NONCE_VARIABLE)
    return hashlib.sha256(repr([nonce, *sorted(open_keys)]).encode()).hexdigest()[:12] if nonce else ""


class Recalled(NamedTuple):
    """Notes are oldest first. A first run gets none."""

    had_finished: bool
    earlier: list[bytes]
    present: list[bytes]
    scope: str


class Run(NamedTuple):
    """One run of a call. All that stem from the same call of the program share their `notes`."""

    call: int
    number: int
    is_rebuild: bool  # The call had finished, and its result was lost.
    parent: "Run | None"
    notes: "Notes"

    def with_ancestors(self) -> Iterator["Run"]:
        run: Run | None = self
        while run:
            yield run
            run = run.parent

    def recall(self) -> Recalled:
        found = Recalled(any(run.is_rebuild for run in self.with_ancestors()), [], [], present_scope())
        repeated = {run.call: run.number for run in self.with_ancestors() if run.number > 1}
        for author, note in self.notes if repeated else ():
            is_earlier = any(run.number < repeated.get(run.call, 0) for run in author.with_ancestors())
            (found.earlier if is_earlier else found.present).append(note)
        return found


Notes = list[tuple[Run, bytes]]

"""The writes, runs and materialized rows that a job has begun, and what its log says of each."""

import contextlib
import math
import time
from collections.abc import Iterator
from contextvars import ContextVar
from typing import Any

from drumline.protocol.call_messages import LoggedCall
from drumline.runtime.context import is_submitted
from drumline.runtime.replay.job_log import Entry, job_log, unlogged_index

ENDINGS = "written", "trained", "materialized"
RAISED_BY = "_drumline_call"  # An error's attribute: the index of the run that raised it.
# Within `dl.later`, a write or a run adds itself to this list, and is not made.
put_off: ContextVar[list[Any] | None] = ContextVar("put_off", default=None)


class Deed:
    """One call's entries in the log. A process that has no log keeps nothing."""

    def __init__(self, entry: Entry | None = None) -> None:
        self.entry = entry
        self.index = entry.index if entry else unlogged_index()
        self.fields = entry.fields if entry else {}

    @classmethod
    def begin(cls, body: bytes = b"", **fields: Any) -> "Deed":
        return cls(job_log().add("deed", body, is_stored=bool(body), **fields) if is_submitted() else None)

    def add(self, kind: str, body: bytes = b"", **fields: Any) -> None:
        if self.entry:
            job_log().add(kind, body, call=self.index, **fields)

    def find(self, kind: str) -> list[Entry]:
        return job_log().find(kind, call=self.index) if self.entry else []

    @property
    def ending(self) -> Entry | None:
        return next((entry for kind in ENDINGS for entry in self.find(kind)), None)

    @property
    def is_void(self) -> bool:
        """Its step returned it, but was cut off before its process had ended."""
        assert self.entry
        counting = *job_log().clean_ends, job_log().caller.attempt
        return bool(self.fields.get("is_later")) and self.entry.attempt not in counting

    @property
    def run(self) -> LoggedCall | None:
        """The run that an earlier attempt has opened for it."""
        return (
            next((each for each in job_log().runs if each.index == self.index), None) if self.entry else None
        )

    def body(self) -> bytes:
        assert self.entry
        return job_log().body(self.entry)

    def free(self) -> None:
        if self.entry:
            job_log().free(self.entry)


def deeds_since(index: int) -> list[Deed]:
    return list(map(Deed, job_log().find("deed", index)))


def kept_prefixes() -> set[str]:
    """Of the groups in the stores that a later attempt of the job may still adopt."""
    keeping = (deed for deed in deeds_since(-1) if deed.fields.get("kept") and not deed.is_void)
    needed = (deed for deed in keeping if deed.fields.get("is_result") or not deed.ending)
    return {prefix for deed in needed for prefix in deed.fields["kept"]}


class Siblings:
    """Calls that are made side by side. A gang that waits while another of them works is not overdue."""

    def __init__(self) -> None:
        self._working: list[None] = []  # A count that threads can share.
        self._worked_at = -math.inf

    @property
    def idle_s(self) -> float:
        return 0.0 if self._working else time.monotonic() - self._worked_at

    @contextlib.contextmanager
    def working(self) -> Iterator[None]:
        self._working.append(None)
        try:
            yield
        finally:
            self._worked_at = time.monotonic()
            self._working.pop()

    @contextlib.contextmanager
    def waiting(self) -> Iterator[None]:
        """Within `working`."""
        self._working.pop()
        try:
            yield
        finally:
            self._working.append(None)

"""What a job has seen of a table or a kept name, so that no write undoes a commit that came after that.

No plan shows rows that went through `collect`, a task or an earlier step, so the job's reads are noted.
Those of a partition stand until the job has written it or been refused, and has then read it again.
See journal/seen-versions.md.
"""

import pickle
from collections.abc import Collection, Iterable
from contextlib import suppress
from functools import lru_cache
from typing import Any, NamedTuple

from drumline.data.files.hive import partition_of
from drumline.data.files.lost_partitions import table_of
from drumline.data.files.partition_choice import Window
from drumline.data.files.receipts import is_within
from drumline.runtime.replay import effects, facts
from drumline.runtime.variables.following import follower

WHOLE = ("",)  # As the folders of a read or a write. They are relative to the table.
_READ, _WROTE, _REFUSED = "read", "wrote", "refused"
_MOST_FOLDERS, _LONGEST_WINDOW_BYTES = 1000, 16 << 10  # Beyond these, it counts for the whole table.


class Read(NamedTuple):
    version: Any  # None if there was nothing to read.
    step: str
    folders: tuple[str, ...] = WHOLE


class Seen(NamedTuple):
    kind: str
    key: str
    nests: bool = False  # A read or a write of a folder around or within this one counts too.
    known: list[facts.Fact] | None = None  # If they have been fetched.

    def noted(self, with_redone: bool = False) -> list[facts.Fact]:
        if self.known is None:
            return facts.find(self.kind, self.key, with_redone, self.nests)
        return [each for each in self.known if with_redone or not each.is_redone]

    def read(self, version: object, folders: Collection[str] = WHOLE, window: Window | None = None) -> None:
        # An executor's rows come from a plan, and a worker's import repeats the program's.
        if not (effects.is_executor or follower.is_importing):
            pickled = pickle.dumps(window) if window and is_noted_exactly(folders, window) else b""
            self._note(_READ, version, folders, pickled)

    def wrote(self, version: object, folders: Collection[str] = WHOLE) -> None:
        self._note(_WROTE, version, folders)

    def refused(self) -> None:
        self._note(_REFUSED, None, WHOLE)

    def _note(self, deed: str, version: object, folders: Collection[str], window: bytes = b"") -> None:
        value = deed, version, tuple(sorted(folders)) if len(folders) <= _MOST_FOLDERS else WHOLE, window
        earlier = facts.find(self.kind, self.key, nests=self.nests, is_quick=True) if deed == _READ else []
        for fact in reversed(earlier):
            # The program may be redone without its steps.
            if (fact.key, fact.value) == (self.key, value) and fact.step != "program":
                return
            if fact.value[0] != _READ:
                break
        facts.note(self.kind, self.key, value, nests=self.nests)

    def versions(self) -> list[Any]:
        """All that the job has read."""
        return [fact.value[1] for fact in self.noted() if fact.value[0] == _READ]

    def reads(self, folders: Collection[str] = WHOLE) -> dict[str, list[Read]]:
        """For each of these partitions, those on which the job's next write of it may rest, oldest first."""
        reads, ended = {each: list[Read]() for each in folders}, set[str]()
        for fact in self.noted():
            deed, version, own, window = fact.value
            if deed != _READ:
                ended |= {each for each in folders if _is_within(each, own)}
                continue
            for each in _within_window([e for e in folders if _may_overlap(e, own)], window):
                reads[each] = [*(() if each in ended else reads[each]), Read(version, fact.step, own)]
                ended.discard(each)
        return {name: [e for e in found if e.version is not None] or found for name, found in reads.items()}

    def own(self, folder: str | None = None) -> list[Any]:
        """The job's own versions, which outlast a `--redo`. With a folder, those that replaced it."""
        noted = (fact.value for fact in self.noted(with_redone=True))
        written = ((version, own) for deed, version, own, _ in noted if deed == _WROTE)
        return [version for version, own in written if folder is None or _is_within(folder, own)]


def is_noted_exactly(folders: Collection[str], window: Window | None) -> bool:
    return len(folders) <= _MOST_FOLDERS and len(pickle.dumps(window)) <= _LONGEST_WINDOW_BYTES


def _is_within(folder: str, others: Iterable[str]) -> bool:
    return any(partition_of(each).items() <= partition_of(folder).items() for each in _around(folder, others))


def _may_overlap(folder: str, others: Iterable[str]) -> bool:
    own = partition_of(folder)
    return any(
        all(own.get(key, text) == text for key, text in partition_of(e).items())
        for e in _around(folder, others)
    )


def _around(folder: str, others: Iterable[str]) -> Iterable[str]:
    """Those whose tables have the folder."""
    return (each for each in others if is_within(f"/{folder}", _table_of(each)))


@lru_cache(maxsize=1 << 12)
def _table_of(folder: str) -> str:
    return table_of(f"/{folder}".rstrip("/"))


def _within_window(folders: list[str], window: bytes) -> Collection[str]:
    with suppress(Exception):  # It may be of another release of Polars.
        return pickle.loads(window).among(folders) if window else folders
    return folders


def advice(step: str, is_stored: bool) -> str:
    """For a write that was refused. `step` made the oldest read, if there was one."""
    if is_stored:
        return f"To read it anew, --redo {step or 'its step'}"
    return "Read it again, and repeat the write" + ("" if step in ("", "program") else f", or --redo {step}")

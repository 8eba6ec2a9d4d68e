"""The files that a write read, in a short form that shows later whether they are still there."""

import contextlib
import functools
import itertools
import os
from collections.abc import Iterable, Iterator, Sequence
from typing import Literal

import xxhash
from msgspec import Struct

from drumline.data.io.included import is_included
from drumline.data.io.receipts import is_within
from drumline.data.io.s3_client import SCHEME
from drumline.data.io.storage import File, Storage
from drumline.data.io.written_names import is_part
from drumline.errors import InputError
from drumline.runtime.reruns import draws, glances
from drumline.runtime.reruns.file_watcher import MOST_FILES
from drumline.runtime.reruns.files import changed_at, entries_of
from drumline.runtime.reruns.uses import is_sent

MOST_MARKS, _MOST_FOLDERS = 4096, 64  # So that a note stays small.
_SAMPLED_FOLDERS, _SAMPLED_FILES = 8, 16
_NAME_BYTES, _MARK_BYTES = 8, 14

Fate = Literal["there", "changed", "gone"]


class ReadFiles(Struct, frozen=True, array_like=True):
    folders: list[str]  # If they are many, one above them all, with a slash at its end.
    marks: bytes  # For each file a digest of its path, and one of its size and time. Empty if they are many.
    digest: str  # Of all the marks.
    newest_ns: int

    @classmethod
    def of(cls, files: Sequence[File]) -> "ReadFiles":
        """Included files are left out, since their originals stay with whoever sent them."""
        files = [each for each in files if not is_included(each)]
        folders = sorted(
            {os.path.dirname(each.path) for each in files if each.path.startswith(("/", SCHEME))}
        )
        if len(folders) > _MOST_FOLDERS:
            levels = zip(*(each.split("/") for each in folders), strict=False)
            top = "".join(f"{names[0]}/" for names in itertools.takewhile(lambda e: len(set(e)) == 1, levels))
            folders = [] if top in ("", "/", SCHEME) else [top]
        marks, newest_ns = _marks(files), max((each.modified_ns for each in files), default=0)
        return cls(folders, b"".join(sorted(marks)) * (len(marks) <= MOST_MARKS), _digest(marks), newest_ns)

    @classmethod
    def beside(cls, table: str) -> "ReadFiles":
        """Some files of the other folders that the program has listed. Rows in memory may come from them."""
        samples = (_sample(e, changed_at(e)) for e in glances.listed_folders() if not is_within(e, table))
        found = itertools.chain(*itertools.islice(filter(None, samples), _SAMPLED_FOLDERS))
        return cls.lasting([file for file in found if os.path.exists(file.path)])

    @classmethod
    def lasting(cls, files: Sequence[File]) -> "ReadFiles":
        """The first few thousand, without those that the job names anew each time that it makes them."""
        named = [each for each in files if not is_part(each.path)]
        return cls.of([each for each in named[:MOST_MARKS] if not any(draws.drawn_in(each.path))])

    def fate(self, listed: Sequence[File], s3: Storage | None = None) -> Fate:
        """A file that is not among the `listed`, and cannot be looked for, counts as gone."""
        if self.fate_among(listed) == "there":
            return "there"
        return self.fate_among([*listed, *self.present(s3)])

    def present(self, s3: Storage | None) -> list[File]:
        """All that its folders hold now."""
        return [*self._local(), *self._remote(s3)]

    def fate_among(self, files: Sequence[File]) -> Fate:
        if not self.marks:
            older = _marks(each for each in files if each.modified_ns <= self.newest_ns)
            return "there" if self.digest in (_digest(older), _digest(set())) else "gone"
        present = _marks(files)
        marks = {self.marks[at : at + _MARK_BYTES] for at in range(0, len(self.marks), _MARK_BYTES)}
        if marks <= present:
            return "there"
        old, new = ({mark[:_NAME_BYTES] for mark in each} for each in (marks, present))
        return "changed" if old <= new else "gone"

    def _remote(self, s3: Storage | None) -> Iterator[File]:
        for top in self.folders:
            if s3 and top.startswith(SCHEME):
                with contextlib.suppress(InputError):
                    for contents in s3.list(top.rstrip("/"), top.endswith("/")).values():
                        yield from contents.files

    def _local(self) -> Iterator[File]:
        for top in filter(os.path.isabs, self.folders):
            for folder, below, names in os.walk(top):
                below[:] = below if top.endswith("/") else []
                for path in (os.path.join(folder, name) for name in names):
                    with contextlib.suppress(OSError):
                        yield File(path, (status := os.stat(path)).st_size, status.st_mtime_ns)


@functools.lru_cache(maxsize=MOST_FILES)
def _sample(folder: str, version: float) -> list[File]:
    found, names = [], [] if is_sent(folder) else entries_of(folder)
    for name in {*names[:_SAMPLED_FILES], *names[-_SAMPLED_FILES:]}:
        with contextlib.suppress(OSError):
            status = os.stat(path := os.path.join(folder, name))
            if os.path.isfile(path) and not is_part(path):
                found.append(File(path, status.st_size, status.st_mtime_ns))
    return found


def _marks(files: Iterable[File]) -> set[bytes]:
    def mark(file: File) -> bytes:
        path, version = file.path, file.version if isinstance(file.version, str) else str(file.modified_ns)
        if path.startswith("<table>/"):  # A lake table's pin ends with its snapshot.
            path, _, version = path.rpartition("/")
        parts = os.fsencode(path), f"{file.size} {version}".encode()
        return b"".join(map(xxhash.xxh3_64_digest, parts))[:_MARK_BYTES]

    return set(map(mark, files))


def _digest(marks: set[bytes]) -> str:
    return xxhash.xxh3_128_hexdigest(b"".join(sorted(marks)))

"""A source's files as they were listed once, and a short form of that list by which to find them again."""

import copy
from collections.abc import Sequence
from typing import Any

import msgspec
import xxhash

from drumline.data.io.files import FileSource
from drumline.data.io.included import is_included
from drumline.data.io.listing import encode_pins
from drumline.data.io.storage import File, Inode
from drumline.errors import InputError

_MARK_BYTES = 4


class FixedFiles(FileSource):
    """A source that lists its files now, and reads those whatever lands beside them later."""

    def __init__(self, source: FileSource, paths: Sequence[str] | None = None) -> None:
        vars(self).update(vars(source))
        self._source = source
        self._listing = copy.copy(self._listing)
        self._listing.named = list(paths or source.named_paths)
        self._pinned = self._listing.pin()
        self.left_out: list[str] = []  # By `as_before`.

    def pin(self) -> bytes:
        return self._pinned

    def for_executors(self) -> Any:
        return self._source.for_executors()

    def files(self) -> list[File]:
        return self._listing.pinned_files(self._pinned)

    def versions(self) -> bytes:
        """These tell a file from a replacement of the same size and time."""
        found = (None if is_included(file) else file.version for file in self.files())
        return msgspec.msgpack.encode([each[:2] if isinstance(each, Inode) else each for each in found])

    @property
    def digest(self) -> str:
        return xxhash.xxh3_128_hexdigest(self._pinned)

    def marks(self) -> bytes:
        """A few bytes for each file, since a note has no room for 100,000 paths."""
        return b"".join(map(_mark, self.files()))

    @classmethod
    def as_before(
        cls, source: FileSource, paths: Sequence[str] | None, digest: str, marks: bytes
    ) -> "FixedFiles | None":
        """The source without the files that have come since. None if any of the others has changed."""
        try:
            fixed = cls(source, paths)
        except InputError:
            return None
        if fixed.digest != digest:
            wanted = {marks[at : at + _MARK_BYTES] for at in range(0, len(marks), _MARK_BYTES)}
            fixed.left_out = [file.path for file in fixed.files() if _mark(file) not in wanted]
            fixed._pinned = encode_pins([file for file in fixed.files() if _mark(file) in wanted])
        return fixed if fixed.digest == digest else None


def _mark(file: File) -> bytes:
    return xxhash.xxh3_64_digest(msgspec.msgpack.encode(file[:3]))[:_MARK_BYTES]

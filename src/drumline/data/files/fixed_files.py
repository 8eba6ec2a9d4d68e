"""A source's files as they were listed once."""

import copy
from typing import Any, SupportsIndex

import msgspec

from drumline.data.files.files import FileSource
from drumline.data.files.included import is_included
from drumline.data.files.partition_choice import Window
from drumline.places.storage import File, Inode
from drumline.runtime.code import stored


class FixedFiles(FileSource):
    """A source that lists its files now, and reads those whatever lands beside them later."""

    window: Window | None = None

    def __init__(self, source: FileSource, window: Window | None, pinned: bytes | None = None) -> None:
        vars(self).update(vars(source := unfixed(source)))
        self._source, self.window = source, window
        if pinned is None:
            self._listing = copy.copy(self._listing)
            pinned = self._listing.pin(window)
            if self._check_pin:
                self._check_pin(self._listing.pinned_files(pinned))
        self._pinned = pinned

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        return stored.reduced_once(self) or super().__reduce_ex__(protocol)

    def pin(self, window: Window | None = None) -> bytes:
        return self._pinned

    def for_executors(self) -> Any:
        return self._source.for_executors()

    def files(self) -> list[File]:
        return self._listing.pinned_files(self._pinned)

    def versions(self) -> bytes:
        """These tell a file from a replacement of the same size and time."""
        found = (None if is_included(file) else file.version for file in self.files())
        return msgspec.msgpack.encode([each[:2] if isinstance(each, Inode) else each for each in found])


def unfixed(source: FileSource) -> FileSource:
    return source._source if isinstance(source, FixedFiles) else source

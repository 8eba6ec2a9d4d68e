"""The versions of a Delta table that a job has read and made."""

import os
from collections.abc import Collection, Iterator, Mapping
from typing import Any

from drumline.data.files.partition_choice import Window
from drumline.data.seen import Read, Seen
from drumline.s3.client import SCHEME, S3Client


class SeenTable:
    """It goes by the table's place, since a copy has the same id. Before its first commit, that is empty."""

    def __init__(self, location: str, options: Mapping[str, Any]) -> None:
        is_remote = location.startswith(SCHEME)
        self.place = location if is_remote else os.path.realpath(location)
        self._store = S3Client(options).endpoint.url if is_remote else None
        self._seen = Seen("delta", self.place)
        self.refused = self._seen.refused

    def read(self, id: str, newest: int, window: Window | None = None) -> None:
        self._seen.read((id, newest, self._store) if id else None, window=window)

    def wrote(self, id: str, number: int, folders: Collection[str]) -> None:
        self._seen.wrote((id, number), folders)

    def own(self, id: str) -> set[int]:
        return {number for table, number in self._seen.own() if table == id}

    def reads(self, id: str, folders: Collection[str]) -> Iterator[Read]:
        """A read of no table, or of one that has been deleted since, is of version -1."""
        for version, step, _ in {read: 0 for each in self._seen.reads(folders).values() for read in each}:
            table, number, store = version or ("", -1, self._store)
            if table == id or store == self._store:  # Two stores may have buckets of one name.
                yield Read(number if table == id else -1, step)

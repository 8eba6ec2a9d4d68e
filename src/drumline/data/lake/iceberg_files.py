"""Gives `pyiceberg` a table's metadata through our own client for S3, in the place of its `FileIO`."""

import io
from typing import NamedTuple

from drumline.data.files.listing import absolute
from drumline.data.files.s3 import S3Storage


class S3Input(NamedTuple):
    location: str
    storage: S3Storage

    def exists(self) -> bool:
        return self.storage.find(self.location) is not None

    def open(self, seekable: bool = True) -> io.BytesIO:
        return io.BytesIO(self.storage.client.read(self.location)[0])


class S3Files(NamedTuple):
    storage: S3Storage

    def new_input(self, location: str) -> S3Input:
        return S3Input(absolute(location), self.storage)

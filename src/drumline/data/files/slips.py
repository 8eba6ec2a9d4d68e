"""The empty files by which a folder names its partitions, so that a reader misses one that has gone.

None lies beside a partition's rows, where other libraries' globs would meet it.
"""

import os
import re
from collections.abc import Iterator
from posixpath import basename, dirname
from typing import NamedTuple
from urllib.parse import quote, unquote

import xxhash

from drumline.data.files.written_names import WriteId
from drumline.places.leftovers import SLIPS_FOLDER, is_partition

SLIP = ".drumline-slip-"
_MAX_NAME_BYTES = 255
_NAME = re.compile(
    rf"(.*)/{re.escape(SLIP)}(\d+)-(\d+)-(\w+)(?:\.(\d+)-(\w+))?(?:\.in-(\w+))?(?:\.of-([^/]*))?", re.DOTALL
)


class Slip(NamedTuple):
    folder: str
    write: WriteId
    parts: int  # How many files the write put in that very folder of which it speaks.
    replaced: WriteId | None = None  # Only of 0.7.0 on S3: a write whose files it took out of `folder`.
    digest: str = ""  # The `digest_of` a partition that it does not name.
    name: str | None = None  # Of a partition in `folder`. Empty if that is unknown, or too long.

    @property
    def path(self) -> str:
        start = f"{SLIP}{self.parts}-{self.write.attempt}-{self.write.tag}"
        if len(whole := f"{start}.of-{quote(os.fsencode(self.name or ''), safe='')}") > _MAX_NAME_BYTES:
            whole = f"{start}.in-{digest_of(self.partition, self.folder)}.of-"
        return f"{self.folder}/{whole}"

    @property
    def partition(self) -> str:
        return f"{self.folder}/{self.name}"

    def is_of(self, partition: str) -> bool:
        return self.partition == partition if self.name else self.digest == digest_of(partition, self.folder)


def slip_at(path: str) -> Slip | None:
    if SLIP not in path or not (found := _NAME.fullmatch(path)):
        return None
    folder, write = found[1].removesuffix(f"/{SLIPS_FOLDER}"), WriteId(found[4], int(found[3]))
    replaced = WriteId(found[6], int(found[5])) if found[5] else None
    name = found[8] and unquote(found[8], errors="surrogateescape")
    return Slip(folder, write, int(found[2]), replaced, found[7] or "", name)


def digest_of(partition: str, table: str) -> str:
    return xxhash.xxh64_hexdigest(os.fsencode(partition[len(table) + 1 :]))


def slips_for(folder: str, write: WriteId, parts: int, top: str = "") -> Iterator[Slip]:
    """One for the folder and for each partition that it lies in, as far as those are below `top`."""
    while len(folder) > len(top) and "/" in folder and is_partition(basename(folder)):
        yield Slip(dirname(folder), write, parts, name=basename(folder))
        folder, parts = dirname(folder), 0

"""The empty file by which a write says what it put in one folder, and whose files it took out.

None lies beside a partition's rows, where other libraries' globs would meet it. On S3 it lies in a hidden
folder there, and goes with its partition. So it tells a lost file from a dropped partition, and a late copy
from a restore. On a disk the folder itself shows whether it was dropped, and the slip lies by the receipt.
"""

import contextlib
import os
import re
from collections.abc import Iterable, Mapping
from posixpath import basename, dirname
from typing import NamedTuple

import xxhash

from drumline.data.io.leftovers import is_partition
from drumline.data.io.written_names import WriteId, written_by

SLIP = ".drumline-slip-"
SLIPS_FOLDER = ".drumline"
_ATTRIBUTE = "user.drumline.written"
_NAME = re.compile(rf"(.*)/{re.escape(SLIP)}(\d+)-(\d+)-(\w+)(?:\.(\d+)-(\w+))?(?:\.in-(\w+))?", re.DOTALL)


class Slip(NamedTuple):
    folder: str
    write: WriteId
    parts: int
    replaced: WriteId | None = None  # Only on S3. A folder has a slip for each such write.
    partition: str = ""  # Only on a disk: the `digest_of` the folder below this one of which it speaks.

    def path_in(self, table: str) -> str:
        name = f"{SLIP}{self.parts}-{self.write.attempt}-{self.write.tag}"
        name += f".{self.replaced.attempt}-{self.replaced.tag}" if self.replaced else ""
        name += f".in-{self.partition}" if self.partition else ""
        return name if self.folder == table else f"{self.folder[len(table) + 1 :]}/{SLIPS_FOLDER}/{name}"


def slip_at(path: str) -> Slip | None:
    if SLIP not in path or not (found := _NAME.fullmatch(path)):
        return None
    folder, write = found[1].removesuffix(f"/{SLIPS_FOLDER}"), WriteId(found[4], int(found[3]))
    replaced = WriteId(found[6], int(found[5])) if found[5] else None
    return Slip(folder, write, int(found[2]), replaced, found[7] or "")


def digest_of(partition: str, table: str) -> str:
    return xxhash.xxh64_hexdigest(os.fsencode(partition[len(table) + 1 :]))


def mark(path: str, write: WriteId) -> None:
    """On a disk a slip knows only a name. Its folder may get another, and a later folder may get this one."""
    with contextlib.suppress(OSError):
        os.setxattr(path, _ATTRIBUTE, _mark_of(write))


def is_marked_by(folder: str, write: WriteId) -> bool:
    return _mark_on(folder) == _mark_of(write)


def is_later_folder(folder: str, receipt: str) -> bool:
    """The receipt's mark shows that the file system, and any copying of the table, has kept the marks."""
    return _mark_on(folder) is None and _mark_on(receipt) is not None


def _mark_on(path: str) -> bytes | None:
    with contextlib.suppress(OSError):
        return os.getxattr(path, _ATTRIBUTE)
    return None


def _mark_of(write: WriteId) -> bytes:
    return f"{write.attempt}-{write.tag}".encode()


def slips_on_disk(write: WriteId, parts: Mapping[str, int], table: str) -> list[Slip]:
    """For each partition. `parts` is by folder."""
    digests = {each: "" if each == table else digest_of(each, table) for each in parts}
    return [
        Slip(table, write, parts[each], None, digests[each]) for each in parts if is_partition(basename(each))
    ]


def slips_in_s3(write: WriteId, parts: Mapping[str, int], replaced: Iterable[str]) -> list[Slip]:
    """For each folder that gets parts, or loses one of these files."""
    gone = {(dirname(path), old) for path in replaced if (old := written_by(path))}
    others = parts.keys() - {folder for folder, _ in gone}
    wanted = [*sorted(gone), *((folder, None) for folder in sorted(others))]
    return [Slip(folder, write, parts.get(folder, 0), old) for folder, old in wanted]

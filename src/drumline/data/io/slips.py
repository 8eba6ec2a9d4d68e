"""The empty file by which a write says what it put in one folder, and whose files it took out.

A slip goes with its folder. So it tells a lost file from a dropped partition, and a late copy from a restore.
"""

import re
from collections.abc import Iterable, Mapping
from posixpath import dirname
from typing import NamedTuple

from drumline.data.io.written_names import WriteId, written_by

SLIP = ".drumline-slip-"
_NAME = re.compile(rf"(.*)/{re.escape(SLIP)}(\d+)-(\d+)-(\w+)(?:\.(\d+)-(\w+))?", re.DOTALL)


class Slip(NamedTuple):
    folder: str
    write: WriteId
    parts: int
    replaced: WriteId | None = None  # Only on S3. A folder has a slip for each such write.

    @property
    def path(self) -> str:
        path = f"{self.folder}/{SLIP}{self.parts}-{self.write.attempt}-{self.write.tag}"
        return f"{path}.{self.replaced.attempt}-{self.replaced.tag}" if self.replaced else path


def slip_at(path: str) -> Slip | None:
    if SLIP not in path or not (found := _NAME.fullmatch(path)):
        return None
    replaced = WriteId(found[6], int(found[5])) if found[5] else None
    return Slip(found[1], WriteId(found[4], int(found[3])), int(found[2]), replaced)


def slips_of(
    write: WriteId, parts: Mapping[str, int], partitions: Iterable[str], replaced: Iterable[str]
) -> list[Slip]:
    """For these partitions and the folders of these replaced files. `parts` is by folder."""
    gone = {(dirname(path), old) for path in replaced if (old := written_by(path))}
    others = set(partitions) - {folder for folder, _ in gone}
    wanted = [*sorted(gone), *((folder, None) for folder in sorted(others))]
    return [Slip(folder, write, parts.get(folder, 0), old) for folder, old in wanted]

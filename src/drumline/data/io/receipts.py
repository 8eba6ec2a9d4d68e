"""The empty file that each write leaves in its folder, which proves that the write was made.

It says everything in its name, since Polars reads any file in a folder that has bytes.
"""

import os
import re
from typing import NamedTuple

import xxhash

from drumline.data.io.written_names import WriteId

RECEIPT = ".drumline-receipt-"
KEPT_RECEIPTS = 32  # The newest of a folder. A job also keeps all its own while it writes there.
_NAME = re.compile(rf"(.*)/{re.escape(RECEIPT)}(\d+)-(\d+)-(\d+)-(\w+)(?:-(\d+)-(\w+))?(?:\.(\d+)\.(\w+))?")


class GangMark(NamedTuple):
    """Which call of a gang's loop made a write, for a job that resumes the run."""

    call: str = ""  # Digests, joined by "_": of its run, rank and step, of its expressions, and its `proof`.
    step: int = 0  # From 1, if the write has built on the folder's rows.

    @property
    def moment(self) -> str:
        return self.call.partition("_")[0]

    @property
    def place(self) -> list[str]:
        return self.call.split("_")[:2]

    @property
    def proof(self) -> str:
        """A digest of the rows that it built on, or without `step` of those that it brought."""
        return "".join(self.call.split("_")[2:])


class Spread(NamedTuple):
    """Of a write with several partitions."""

    partitions: int = 0
    home: str = ""  # See `home_of`.


class Receipt(NamedTuple):
    number: int  # Higher than that of each earlier write to the folder, to its table and to its partitions.
    folder: str
    size: int  # Of the write's files together.
    write: WriteId
    mark: GangMark = GangMark()
    spread: Spread = Spread()

    @property
    def name(self) -> str:
        name = f"{RECEIPT}{self.number:06}-{self.size}-{self.write.attempt}-{self.write.tag}"
        name = f"{name}-{self.mark.step}-{self.mark.call}" if self.mark.call else name
        return f"{name}.{self.spread.partitions}.{self.spread.home}" if self.spread.partitions > 1 else name


def receipt_at(path: str) -> Receipt | None:
    if not (found := _NAME.fullmatch(path)):
        return None
    mark = GangMark(found[7] or "", int(found[6] or 0))
    spread = Spread(int(found[8] or 0), found[9] or "")
    return Receipt(int(found[2]), found[1], int(found[3]), WriteId(found[5], int(found[4])), mark, spread)


def home_of(place: int | str) -> str:
    """Tells a receipt from its copies. `place` is its inode's number, or on S3 its folder's URL."""
    return xxhash.xxh32_hexdigest(os.fsencode(str(place)))


def is_within(path: str, folder: str) -> bool:
    return f"{path}/".startswith(f"{folder}/")

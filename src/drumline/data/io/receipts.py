"""The empty file that each write leaves in its folder, which proves that the write was made.

It says everything in its name, since Polars reads any file in a folder that has bytes.
"""

import re
from typing import NamedTuple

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


# What a write replaced. Releases up to 0.7.0 did not say, and left no slips that name their partitions.
WHOLE, NAMED = "whole", "named"


class Receipt(NamedTuple):
    number: int  # Higher than that of each earlier write to the folder, to its table and to its partitions.
    folder: str
    size: int  # Of the write's files together.
    write: WriteId
    mark: GangMark = GangMark()
    partitions: int = 0  # Of a write of 0.6.0 or 0.7.0 that had several.
    kind: str = ""  # Or beside `partitions` a digest that is no longer used.

    @property
    def names_partitions(self) -> bool:
        return self.kind in (WHOLE, NAMED)

    @property
    def name(self) -> str:
        name = f"{RECEIPT}{self.number:06}-{self.size}-{self.write.attempt}-{self.write.tag}"
        name = f"{name}-{self.mark.step}-{self.mark.call}" if self.mark.call else name
        return f"{name}.{self.partitions}.{self.kind}" if self.kind else name


def receipt_at(path: str) -> Receipt | None:
    if not (found := _NAME.fullmatch(path)):
        return None
    mark = GangMark(found[7] or "", int(found[6] or 0))
    write = WriteId(found[5], int(found[4]))
    return Receipt(int(found[2]), found[1], int(found[3]), write, mark, int(found[8] or 0), found[9] or "")


def is_within(path: str, folder: str) -> bool:
    return f"{path}/".startswith(f"{folder}/")

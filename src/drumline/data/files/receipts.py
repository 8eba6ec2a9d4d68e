"""The empty file that each write leaves in its folder, which proves that the write was made.

It says everything in its name, since Polars reads any file in a folder that has bytes.
"""

import re
from typing import NamedTuple

from drumline.data.files.written_names import WriteId

RECEIPT = ".drumline-receipt-"
KEPT_RECEIPTS = 32  # The newest of a folder.
_NAME = re.compile(rf"(.*)/{re.escape(RECEIPT)}(\d+)-(\d+)-(\d+)-(\w+)(-\d+-\w+)?(?:\.(\d+)\.(\w+))?")


# What a write replaced. Releases up to 0.7.0 did not say, and left no slips that name their partitions.
WHOLE, NAMED = "whole", "named"


class Receipt(NamedTuple):
    number: int  # Higher than that of each earlier write to the folder, to its table and to its partitions.
    folder: str
    size: int  # Of the write's files together.
    write: WriteId
    mark: str = ""  # Up to 0.7.0, a gang's write had this after its tag.
    partitions: int = 0  # Of a write of 0.6.0 or 0.7.0 that had several.
    kind: str = ""  # Or beside `partitions` a digest that is no longer used.

    @property
    def names_partitions(self) -> bool:
        return self.kind in (WHOLE, NAMED)

    @property
    def name(self) -> str:
        name = f"{RECEIPT}{self.number:06}-{self.size}-{self.write.attempt}-{self.write.tag}{self.mark}"
        return f"{name}.{self.partitions}.{self.kind}" if self.kind else name


def receipt_at(path: str) -> Receipt | None:
    if not (found := _NAME.fullmatch(path)):
        return None
    write, mark = WriteId(found[5], int(found[4])), found[6] or ""
    return Receipt(int(found[2]), found[1], int(found[3]), write, mark, int(found[7] or 0), found[8] or "")


def is_within(path: str, folder: str) -> bool:
    return f"{path}/".startswith(f"{folder}/")

"""The empty file that each write leaves in its folder, which proves that the write was made.

It says everything in its name, since Polars reads any file in a folder that has bytes.
"""

import os
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from posixpath import dirname
from typing import NamedTuple

import xxhash

from drumline.data.io.storage import File, Inode
from drumline.data.io.written_names import WriteId, marked_by, written_by

RECEIPT = ".drumline-receipt-"
KEPT_RECEIPTS = 32  # The newest of a folder. A job also keeps all its own while it writes there.
LATEST_LANDING_NS = 3600 * 10**9  # A file that comes later than this was put there on purpose.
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


def broken_copies(files: Collection[File], receipts: Iterable[File]) -> Iterator[str]:
    """Says of each copy of a table that has too few partitions how many. The original's may be dropped."""
    for file in sorted(receipts):
        if not (receipt := receipt_at(file.path)) or not (wanted := receipt.spread.partitions):
            continue
        table = receipt.folder
        if receipt.spread.home != home_of(file.version.number if isinstance(file.version, Inode) else table):
            present = {dirname(each.path) for each in files if is_within(each.path, table)}
            if len(present) < wanted:
                yield (
                    f"{table} is a copy that has {len(present):,} of the table's {wanted:,} partitions. Copy "
                    f"it again. If the others were dropped on purpose, read {table}/* instead."
                )


def is_within(path: str, folder: str) -> bool:
    return f"{path}/".startswith(f"{folder}/")


def strays(files: Iterable[File], receipts: Collection[File]) -> set[str]:
    """What S3 has copied after its write was over: a marker, or a part that a later write has replaced.

    A client that hears nothing repeats its request, and nothing cancels the first.
    """
    known = {each.write: (each, file.modified_ns) for file in receipts if (each := receipt_at(file.path))}
    newest = defaultdict[str, int](int)
    for each, _ in known.values():
        newest[each.folder] = max(newest[each.folder], each.number)

    def is_stray(file: File) -> bool:
        if (write := marked_by(file.path) or written_by(file.path)) not in known:
            return False
        assert write
        (own, made_ns), folder = known[write], dirname(file.path)
        if marked_by(file.path):
            return True
        while "/" in folder and newest.get(folder, 0) <= own.number:
            folder = dirname(folder)
        return "/" in folder and file.modified_ns < made_ns + LATEST_LANDING_NS

    return {file.path for file in files if is_stray(file)} if known else set()

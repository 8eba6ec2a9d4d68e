"""The partitions that `write_parquet` has put in a table, and that are no longer there."""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from posixpath import dirname
from typing import NamedTuple

from drumline.data.files.enclosing import upwards
from drumline.data.files.receipts import Receipt, is_within
from drumline.data.files.slips import Slip, digest_of
from drumline.data.files.written_names import WriteId, counted_as_a_whole, written_by
from drumline.places.leftovers import is_partition
from drumline.s3.client import SCHEME


class Loss(NamedTuple):
    """A folder that has none of its rows, or unless `is_named` one that lacks some, at an unknown place."""

    folder: str
    is_named: bool = True

    @property
    def complaint(self) -> str:
        what = "has none of the files" if self.is_named else "lacks some of the partitions or files"
        return (
            f"{self.folder} {what} that write_parquet put there, so the query would lack rows. Restore them. "
            f"If they were dropped on purpose, call dl.drop_partitions({table_of(self.folder)!r}, 'missing')."
        )


def table_of(folder: str) -> str:
    return next(each for each in upwards(folder) if not is_partition(each.rpartition("/")[2]))


def losses(
    files: Collection[str],
    slips: Collection[Slip],
    receipts: Iterable[Receipt],
    empty: Iterable[str] = (),
    on_s3: bool = False,
) -> set[Loss]:
    """If `files` were all there are. `empty` has partitions' folders that are known to have none.

    A writer's paths lack the scheme, so it says whether they are `on_s3`.
    """
    folders = set(map(dirname, files))
    present = {each for folder in folders for each in upwards(folder)}
    found = {Loss(slip.partition) for slip in slips if slip.name and slip.partition not in present}
    for slip in (slip for slip in slips if slip.name == ""):
        if not any(slip.is_of(each) for each in present if dirname(each) == slip.folder):
            found.add(Loss(slip.folder, is_named=False))
    counts = Counter((dirname(path), written_by(path)) for path in files)
    short = (slip for slip in slips if slip.name and 0 < counts[slip.partition, slip.write] < slip.parts)
    found |= {Loss(slip.partition, is_named=False) for slip in short}
    old_slips = [slip for slip in slips if slip.name is None]
    found |= _OldWrites(counts, old_slips, receipts, on_s3).losses(files, folders, set(empty))
    # What is named inside a partition says all that is known of it.
    return found - {Loss(each) for loss in found for each in upwards(dirname(loss.folder))}


class _OldWrites:
    """Those of 0.7.0 and before, which counted their partitions or files, and named none."""

    def __init__(
        self,
        counts: Iterable[tuple[str, WriteId | None]],
        slips: list[Slip],
        receipts: Iterable[Receipt],
        on_s3: bool,
    ) -> None:
        self._on_s3 = on_s3
        self._slips, self._newest = slips, {each.folder: each for each in sorted(receipts)}
        self._folders_of = defaultdict[WriteId | None, list[str]](list)
        for folder, write in counts:
            self._folders_of[write].append(folder)

    def losses(self, files: Collection[str], folders: set[str], empty: set[str]) -> set[Loss]:
        found = set(map(Loss, self._emptied(empty)))
        noted = {slip.write for slip in self._slips if slip.digest}  # A receipt counts only two or more.
        for table, receipt in self._newest.items():
            if (receipt.partitions or receipt.write in noted) and self._is_last(receipt):
                # A later write to one partition may have emptied those inside it.
                emptied = {each for each in empty if max(self._above(each), default=receipt) > receipt}
                known = folders | emptied | {loss.folder for loss in found}
                if self._lacks_partitions(receipt, {each for each in known if is_within(each, table)}):
                    found.add(Loss(table, is_named=False))
        for write in counted_as_a_whole(files):
            own = [each for each in self._folders_of[write] if is_partition(each.rpartition("/")[2])]
            if own and not (self._is_mixed(own) or any(e.names_partitions for e in self._above(own[0]))):
                found.add(Loss(table_of(own[0]), is_named=False))
        return found

    def _is_mixed(self, own: list[str]) -> bool:
        """Another write has a partition to itself. It may have replaced files, and has not said how many."""
        others = {each for write, folders in self._folders_of.items() if write for each in folders} - {*own}
        return table_of(own[0]) in (table_of(each) for each in others if each != table_of(each))

    def _above(self, folder: str) -> list[Receipt]:
        """The newest receipt of the folder, and of each one above it."""
        return [self._newest[each] for each in upwards(folder) if each in self._newest]

    def _is_last(self, receipt: Receipt) -> bool:
        """A later write further out has replaced it, or has named its partitions."""
        return max(self._above(receipt.folder)) == receipt

    def _emptied(self, empty: set[str]) -> Iterator[str]:
        replaced = {(slip.folder, slip.replaced) for slip in self._slips}
        own = (slip for slip in self._slips if slip.parts and not slip.digest and slip[:2] not in replaced)
        filled, noted = {slip.folder for slip in own}, {(slip.write, slip.digest) for slip in self._slips}
        for folder in empty:
            last = max(self._above(folder), default=None)
            if last and last.names_partitions:
                continue
            is_noted = last and (last.write, digest_of(folder, last.folder)) in noted
            if folder in filled or is_noted or (last and last.folder == folder):
                yield folder

    def _lacks_partitions(self, receipt: Receipt, known: set[str]) -> bool:
        if digests := {slip.digest for slip in self._slips if slip.write == receipt.write and slip.digest}:
            return not digests <= {digest_of(each, receipt.folder) for own in known for each in upwards(own)}
        return len(known) < receipt.partitions and not self._may_have_replaced_some(receipt)

    def _may_have_replaced_some(self, receipt: Receipt) -> bool:
        """A later write to an outer partition. On S3, those that it emptied have left no folder."""
        depth = max((each.count("/") for each in self._folders_of[receipt.write]), default=math.inf)
        later = (each.folder for each in self._newest.values() if each > receipt)
        outer = (each for each in later if is_within(each, receipt.folder) and each.count("/") < depth)
        return (self._on_s3 or receipt.folder.startswith(SCHEME)) and any(outer)

"""Tells the partitions that a table has lost from those that its user has dropped, folder and all."""

import contextlib
import os
from collections.abc import Collection, Iterator
from itertools import accumulate
from posixpath import dirname

from drumline.data.io.enclosing import upwards
from drumline.data.io.folders import FolderSearch
from drumline.data.io.receipts import home_of, is_within, receipt_at
from drumline.data.io.slips import digest_of, is_later_folder, is_marked_by
from drumline.data.io.storage import File, Inode
from drumline.data.io.written_names import written_by

_LONGEST_COMMIT_NS = 60 * 10**9  # On a disk, from staging the receipt to taking the last marker out.
_ADVICE = (
    "so the table lacks rows. Restore it or write it again. To drop a partition, delete its whole folder."
)


def lost_partitions(search: FolderSearch, files: Collection[File], named: Collection[str]) -> Iterator[str]:
    """A complaint for each loss. `named` has the folders that are read whole, and not by a glob."""
    empty, slips = search.empty_partitions(), search.slips()
    found = sorted((receipt, file) for file in search.receipts if (receipt := receipt_at(file.path)))
    newest = {receipt.folder: (receipt, file) for receipt, file in found}
    replaced = {(slip.folder, slip.replaced) for slip in slips}
    filled = {slip.folder for slip in slips if slip.parts and not slip.partition and slip[:2] not in replaced}
    noted = {(slip.write, slip.partition) for slip in slips}
    with_slips, emptied = {slip.write for slip in slips}, {slip.folder for slip in slips if not slip.parts}
    for folder in empty:
        # Each has replaced those before it, which lie further in.
        writes = list(accumulate((newest[each][0] for each in upwards(folder) if each in newest), max))
        noting = [each for each in writes if (each.write, digest_of(folder, each.folder)) in noted]
        if (
            folder in filled
            or any(not is_later_folder(folder, newest[each.folder][1].path) for each in noting)
            or any(is_marked_by(folder, each.write) for each in writes[-1:] if each.write in with_slips)
            or (writes and writes[-1].folder == folder)
        ):
            yield f"{folder} has none of the files that write_parquet put there, {_ADVICE}"
    for table, (receipt, file) in newest.items():
        if not (wanted := receipt.spread.partitions) or not any(is_within(table, each) for each in named):
            continue
        if len(present := {dirname(each.path) for each in files if is_within(each.path, table)}) >= wanted:
            continue
        is_covered = present or any(each in newest for each in upwards(dirname(table)))
        if is_covered and all(
            written_by(each.path) != receipt.write for each in files if is_within(each.path, table)
        ):
            continue  # A write further out has replaced it.
        share = f"{len(present):,} of the table's {wanted:,} partitions"
        if receipt.spread.home != home_of(file.version.number if isinstance(file.version, Inode) else table):
            yield (
                f"{table} is a copy that has {share}. Copy it again. If the others were dropped on purpose, "
                f"read {table}/* instead."
            )
        elif receipt.write not in with_slips:  # Release 0.6.0 did not say which folders it had filled.
            inside = [folder for folder in empty if is_within(folder, table) and folder not in emptied]
            inside = _emptied_since(file, inside, present) if inside and table.startswith("/") else inside
            yield from (f"{table} has {share}, and {folder} is empty, {_ADVICE}" for folder in inside)


def _emptied_since(receipt: File, empty: list[str], present: set[str]) -> list[str]:
    """Without those that were empty when the write ended, if a folder may have been dropped after that."""
    above = {each for folder in (*empty, *present) for each in upwards(dirname(folder))}
    with contextlib.suppress(OSError):
        dropped_ns = max(
            os.stat(each).st_mtime_ns for each in above if is_within(each, dirname(receipt.path))
        )
        latest_ns = min(dropped_ns, receipt.modified_ns + _LONGEST_COMMIT_NS)
        return [folder for folder in empty if os.stat(folder).st_mtime_ns > latest_ns]
    return empty

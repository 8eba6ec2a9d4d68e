"""Tells the partitions that a table has lost from those that its user has dropped, folder and all."""

from collections.abc import Collection, Iterator
from posixpath import dirname

from drumline.data.io.enclosing import upwards
from drumline.data.io.folders import FolderSearch
from drumline.data.io.receipts import home_of, is_within, receipt_at
from drumline.data.io.storage import File, Inode

_ADVICE = (
    "so the table lacks rows. Restore it or write it again. To drop a partition, delete its whole folder."
)


def lost_partitions(search: FolderSearch, files: Collection[File], named: Collection[str]) -> Iterator[str]:
    """A complaint for each loss. `named` has the folders that are read whole, and not by a glob."""
    empty = search.empty_partitions()
    found = sorted((receipt, file) for file in search.receipts if (receipt := receipt_at(file.path)))
    newest = {receipt.folder: (receipt, file) for receipt, file in found}
    replaced = {(slip.folder, slip.replaced) for slip in search.slips}
    filled = {slip.folder for slip in search.slips if slip.parts and slip[:2] not in replaced}
    for folder in empty:
        last = max((newest[each][0] for each in upwards(folder) if each in newest), default=None)
        if folder in filled or (last and last.folder == folder):
            yield f"{folder} has none of the files that write_parquet put there, {_ADVICE}"
    with_slips = {slip.write for slip in search.slips}
    for table, (receipt, file) in newest.items():
        if not (wanted := receipt.spread.partitions) or not any(is_within(table, each) for each in named):
            continue
        if (present := len({dirname(each.path) for each in files if is_within(each.path, table)})) >= wanted:
            continue
        share = f"{present:,} of the table's {wanted:,} partitions"
        if receipt.spread.home != home_of(file.version.number if isinstance(file.version, Inode) else table):
            yield (
                f"{table} is a copy that has {share}. Copy it again. If the others were dropped on purpose, "
                f"read {table}/* instead."
            )
        elif receipt.write not in with_slips:  # Release 0.6.0 did not say which folders it had filled.
            inside = (folder for folder in empty if is_within(folder, table))
            yield from (f"{table} has {share}, and {folder} is empty, {_ADVICE}" for folder in inside)

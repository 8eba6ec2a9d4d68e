"""What a reader's search would have found, if its tables were as their writes left them."""

import re
from contextlib import suppress
from posixpath import dirname

from drumline.data.files.folders import FolderSearch
from drumline.data.files.lost_partitions import Loss, losses, table_of
from drumline.data.files.receipts import is_within, receipt_at
from drumline.data.files.written_names import WriteId, counted_as_a_whole, is_old_part, written_by
from drumline.places.storage import DeniedError, File


def losses_met(search: FolderSearch, files: list[File], unfinished: WriteId | None = None) -> list[Loss]:
    empty, paths = search.empty_partitions(), {file.path for file in files}
    slips = [slip for slip in search.slips() if slip.write != unfinished]
    parts = search.parts
    if not (files or slips or search.receipts):  # Up to 0.5.0, only other partitions' files tell of a loss.
        with suppress(DeniedError):
            parts = parts.union(next(filter(None, map(search.aside().below, sorted(search.pruned))), ()))
    if not (slips or search.receipts or parts):  # Only Drumline's own writes can be missed.
        return []
    if search.choice is not None:
        wanted = search.choice.among({slip.partition for slip in slips if slip.name})
        slips = [slip for slip in slips if not slip.name or slip.partition in wanted]
        paths |= {f"{folder}/" for folder in search.pruned}
    receipts = [receipt for file in search.receipts if (receipt := receipt_at(file.path))]
    # A glob may have left out some files of a folder.
    paths |= {part.path for part in parts if written_by(part.path) != unfinished}
    short = set(counted_as_a_whole(paths))
    # The partitions that a filter has kept may have the first numbers, with no gap.
    old = filter(is_old_part, paths) if short or search.pruned else ()
    for table in {table_of(dirname(path)) for path in old if search.pruned or written_by(path) in short}:
        with suppress(DeniedError):  # Release 0.5.0's files can be counted only in the whole table.
            paths |= {file.path for file in search.aside().below(table)}
    folders = set(map(dirname, paths))

    def is_met(loss: Loss) -> bool:
        if loss.is_named:
            return search.has_searched(loss.folder) and not search.has_rows_in(loss.folder)
        inside = [each for each in folders if is_within(each, loss.folder)]
        if short and any(
            written_by(file.path) in short for file in files if is_within(file.path, loss.folder)
        ):
            return True
        # It may be any partition, so only a search for all of them would certainly have met it.
        others = (loss.folder + re.sub("=[^/]*", "=\0", each[len(loss.folder) :]) for each in inside)
        return any(map(search.has_searched, others))

    return sorted(filter(is_met, losses(paths, slips, receipts, empty)))


def unannounced_writes(search: FolderSearch) -> set[WriteId | None]:
    """Those with files and with no receipt or slip. They may have committed since the search began."""
    receipts = (receipt.write for file in search.receipts if (receipt := receipt_at(file.path)))
    known = {*receipts, *(slip.write for slip in search.slips())}
    return {written_by(part.path) for part in search.parts} - known

"""A version of a Parquet table is a digest of the files' names in each folder that a read has met."""

import os
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from posixpath import basename, dirname

import xxhash

from drumline.data.files.lost_partitions import table_of
from drumline.data.files.partition_choice import Window, by_numbers
from drumline.data.files.receipts import is_within
from drumline.data.files.written_names import marked_by, tag_in
from drumline.data.seen import WHOLE, Read, Seen, is_noted_exactly
from drumline.places.leftovers import is_leftover

# So that a job's log does not grow with its input. The last folders of a table are the likeliest to change.
_MOST_FOLDERS, _MOST_TABLES = 2000, 16


def seen_of(table: str) -> Seen:
    return Seen("parquet", os.path.realpath(table) if table.startswith("/") else table)


def note_missing(folder: str) -> None:
    seen_of(table := table_of(folder)).read(None, [folder[len(table) + 1 :]])


def note_read(paths: Collection[str], whole: Collection[str], window: Window | None) -> None:
    """`whole` has the folders of which all was asked for. Elsewhere, only the files' own folders count."""
    if paths and not (paths := [path for path in paths if path.endswith(".parquet")]):
        return
    if len(tables := {table_of(each) for each in whole or map(dirname, paths)}) > _MOST_TABLES:
        return
    for table in tables:
        names = _by_folder(path[len(table) + 1 :] for path in paths if path.startswith(f"{table}/"))
        digests = {each: _digest(names[each]) for each in sorted(names, key=by_numbers)[-_MOST_FOLDERS:]}
        folders = [each[len(table) + 1 :] for each in whole if table_of(each) == table]
        is_whole = bool(folders) and len(digests) == len(names) and is_noted_exactly(folders, window)
        seen_of(table).read((digests, is_whole), folders or WHOLE, window)


def unseen_change(
    seen: Seen, paths: Iterable[str], replaced: Callable[[set[str]], Iterable[str]]
) -> tuple[str, Read] | None:
    """A folder that a write replaces and that another job has changed, with the read that has missed that."""
    if not (versions := seen.versions()):
        return None
    now, own = _by_folder(paths), set(seen.own())
    folders = replaced({*now, *(each for version in filter(None, versions) for each in version[0])})
    others = [each for each in folders if not (now[each] and own.issuperset(map(tag_in, now[each])))]
    for folder, reads in sorted(seen.reads(others).items()):
        for read in reads:
            digests, is_whole = read.version or (dict[str, int](), True)
            was_met = folder in digests or (
                is_whole and any(is_within(f"/{folder}", f"/{e}".rstrip("/")) for e in read.folders)
            )
            has_changed = was_met and digests.get(folder, 0) != _digest(now[folder])
            if has_changed and (now[folder] or not seen.own(folder)):
                return folder, read
    return None


def _by_folder(paths: Iterable[str]) -> defaultdict[str, list[str]]:
    """The names of the Parquet files that any reader takes."""
    names = defaultdict[str, list[str]](list)
    for path in paths:
        names[dirname(path)].append(basename(path))
    for folder in list(names):
        is_read = not any(map(is_leftover, folder.split("/")))
        own = (name for name in names.pop(folder) if name.endswith(".parquet") and not is_leftover(name))
        if is_read and (kept := [name for name in own if not marked_by(f"/{name}")]):
            names[folder] = kept
    return names


def _digest(names: Collection[str]) -> int:
    return xxhash.xxh3_64_intdigest(os.fsencode("/".join(sorted(set(names))))) if names else 0

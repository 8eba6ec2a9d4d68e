"""A version of a Parquet table is a digest of the files' names in each folder that a read has met.

A read of single files has the tag of their write instead, since it lists no folder.
"""

import os
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from posixpath import basename, commonprefix, dirname
from typing import Any

import xxhash

from drumline.data.files.lost_partitions import table_of
from drumline.data.files.partition_choice import Window, by_numbers
from drumline.data.files.receipts import is_within
from drumline.data.files.written_names import marked_by, tag_in, written_by
from drumline.data.seen import WHOLE, Read, Seen, is_noted_exactly
from drumline.places.leftovers import is_leftover
from drumline.runtime.replay.facts import Fact
from drumline.s3.client import S3Client

# So that a job's log does not grow with its input. The last folders of a table are the likeliest to change.
_MOST_FOLDERS = 2000
_MOST_TABLES = 16  # More are noted as one, under the folder that has them all.
_named: ContextVar[dict[str, tuple[list[str], S3Client | None]] | None] = ContextVar("named", default=None)


def seen_of(table: str, s3: S3Client | None) -> Seen:
    if s3:  # Two stores may have buckets of one name.
        return Seen(f"parquet {s3.endpoint.url or ''}".rstrip(), table, nests=True)
    return Seen("parquet", table and os.path.realpath(table), nests=True)


def note_missing(folder: str, s3: S3Client | None) -> None:
    seen_of(table := table_of(folder), s3).read(None, [folder[len(table) + 1 :]])


@contextmanager
def as_one_read() -> Iterator[None]:
    """Notes all single files that a query's sources name together, since each note is a durable write."""
    named: dict[str, tuple[list[str], S3Client | None]] = {}
    token = _named.set(named)
    try:
        yield
    finally:
        _named.reset(token)
        for paths, s3 in named.values():
            note_read(paths, None, None, s3)


def note_read(
    paths: Collection[str], whole: Collection[str] | None, window: Window | None, s3: S3Client | None
) -> None:
    """`whole` has the folders of which all was asked for. Elsewhere, only the files' own folders count.

    It is None if those may have other files too.
    """
    if paths and not (paths := [path for path in paths if path.endswith(".parquet")]):
        return
    if whole is None and not window and (named := _named.get()) is not None:
        return named.setdefault(seen_of("", s3).kind, ([], s3))[0].extend(paths)
    tables = {table_of(each) for each in whole or set(map(dirname, paths))}
    if len(tables) > _MOST_TABLES:
        tables = {commonprefix([f"{each}/" for each in tables]).rpartition("/")[0]}
    for table in tables:
        names = _by_folder(path[len(table) + 1 :] for path in paths if path.startswith(f"{table}/"))
        met = sorted(names, key=by_numbers)[-_MOST_FOLDERS:]
        marks = {e: _writer_of(max(names[e])) if whole is None else _digest(names[e]) for e in met}
        folders = [each[len(table) + 1 :] for each in whole or () if is_within(each, table)]
        is_whole = bool(folders) and len(marks) == len(names) and is_noted_exactly(folders, window)
        seen_of(table, s3).read((marks, is_whole), folders or (met if whole is None else WHOLE), window)


def unseen_change(
    seen: Seen,
    paths: Iterable[str],
    replaced: Callable[[set[str]], Iterable[str]],
    droppers: Callable[[str], Iterable[str]],
) -> tuple[str, Read] | None:
    """A folder that a write replaces and that another job has changed, with the read that has missed that.

    `droppers` gives the tags of the commits that may have emptied a folder.
    """
    noted = [each for each in seen.noted(with_redone=True) if not _has_passed_by(each, seen.key)]
    top = min([seen.key, *(fact.key for fact in noted)], key=len)
    inner, seen = seen.key[len(top) + 1 :], seen._replace(known=[_named_from(top, each) for each in noted])
    if not (versions := seen.versions()):
        return None
    now, own = _by_folder(paths), set(seen.own())
    met = {each for version in filter(None, versions) for each in version[0]}
    met = {each[len(inner) :].lstrip("/") for each in met if not inner or is_within(each, inner)}
    others = {
        _joined(inner, each): each
        for each in replaced({*now, *met})
        if not own.issuperset(map(tag_in, now[each]) if now[each] else droppers(each))
    }
    for folder, reads in sorted(seen.reads(others).items()):
        names = now[others[folder]]
        if names or not seen.own(folder):
            for read in (each for each in reads if _has_missed(each, folder, names)):
                return others[folder], read
    return None


def _has_passed_by(fact: Fact, table: str) -> bool:
    """Whether it is a read of other files in a folder around the table, which has not looked into that."""
    if len(fact.key) >= len(table) or not isinstance(version := fact.value[1], tuple):
        return False
    return not (version[1] or any(is_within(f"{fact.key}/{each}", table) for each in version[0]))


def _has_missed(read: Read, folder: str, names: list[str]) -> bool:
    marks, is_whole = read.version or (dict[str, Any](), True)
    if (mark := marks.get(folder)) is None:
        was_met = is_whole and any(is_within(f"/{folder}", f"/{e}".rstrip("/")) for e in read.folders)
        return bool(was_met and names)
    return mark not in map(_writer_of, names) if isinstance(mark, str) else bool(mark != _digest(names))


def _named_from(top: str, fact: Fact) -> Fact:
    if not (inner := fact.key[len(top) + 1 :]):
        return fact
    deed, version, folders, window = fact.value
    if isinstance(version, tuple):
        version = {_joined(inner, each): mark for each, mark in version[0].items()}, version[1]
    return fact._replace(value=(deed, version, tuple(_joined(inner, each) for each in folders), window))


def _joined(above: str, below: str) -> str:
    return f"{above}/{below}".strip("/")


def _writer_of(name: str) -> str:
    """Empty for another library. A commit replaces all files of a folder, so one of them tells."""
    return write.tag if (write := written_by(f"/{name}")) else ""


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

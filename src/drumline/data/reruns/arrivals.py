"""What a write brings into its folder, so that a repeat that brings more is not passed over."""

import contextlib
import ctypes
import functools
import os
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import xxhash

from drumline.data.io.receipts import is_within
from drumline.data.io.storage import File
from drumline.data.io.written_names import is_part, tag_in
from drumline.data.reruns.callers import as_noted, quick_digest
from drumline.errors import ResumeError
from drumline.runtime.reruns import draws, fresh, native_listings

_MOST_FILES, _MOST_BYTES = 64, 1 << 20  # So many, of that size each, are known by their bytes.
_MOST_FETCHED_BYTES = 256 << 20  # So are an attempt's new files, up to this much in all.
# ext4, XFS, Btrfs, tmpfs and ZFS. A network's file system does not hear of reads from a host's cache.
_LOCAL_KINDS = 0xEF53, 0x58465342, 0x9123683E, 0x01021994, 0x2FC12FC1

_left_out: set[str] = set()  # Without links.


def file_forms(files: Iterable[File]) -> dict[str, set[str]]:
    """By the tag of the write that left them."""
    return {tag: set(_forms(own)) for tag, own in _by_tag(files).items()}


def among(files: Iterable[File], forms: set[str]) -> Iterator[File]:
    for own in _by_tag(files).values():
        yield from (file for file, form in zip(own, _forms(own), strict=True) if form in forms)


def _by_tag(files: Iterable[File]) -> dict[str, list[File]]:
    groups = defaultdict[str, list[File]](list)
    for file in files:
        groups[tag_in(file.path) if is_part(file.path) else ""].append(file)
    return groups


def before_growth(files: list[File], forms: set[str], newest_ns: int) -> list[File]:
    """The files that had these forms, if all are as they were and others have come."""
    for old in list(among(files, forms)), [file for file in files if file.modified_ns <= newest_ns]:
        if len(old) < len(files) and set().union(*file_forms(old).values()) == forms:
            return old
    return []


def made_by_hand(files: Iterable[File]) -> list[str]:
    return _forms(_fetched(files))


def _forms(files: Sequence[File]) -> list[str]:
    """Many files share one, so that a note has room. A file's time stands for bytes that are not read."""
    fetched, are_few = _fetched(files), len(files) <= _MOST_FILES
    read = {file.path for file in fetched} if sum(e.size for e in fetched) <= _MOST_FETCHED_BYTES else set()
    read |= {file.path for file in files if are_few and file.size <= _MOST_BYTES}
    contents = ((each.path, each.size, _content(each, each.path in read)) for each in as_noted(files))
    if are_few:
        return [quick_digest([draws.without_scratch_names(path), *rest]) for path, *rest in contents]
    folder_of = functools.cache(draws.without_scratch_names)
    places = ((*os.path.split(path), rest) for path, *rest in contents)
    return [quick_digest([(folder_of(folder), name, rest) for folder, name, rest in places])] * len(files)


def _content(file: File, is_read: bool) -> str:
    if not os.path.isabs(file.path):
        return str(file.version or file.modified_ns)
    with contextlib.suppress(OSError):  # The query says what is wrong with it.
        if is_read:
            return xxhash.xxh3_64_hexdigest(Path(file.path).read_bytes())
    return str(file.modified_ns)


def _fetched(files: Iterable[File]) -> list[File]:
    """Those that this attempt may have put there, other than with `write_parquet`."""
    began_ns = fresh.began_at() * 1e9
    return [file for file in files if file.modified_ns >= began_ns and not is_part(file.path)]


def seen_by_program(left_out: Iterable[str], read: Iterable[str]) -> str:
    """One of the files that are `left_out` of an input, if a listing may have shown it or its new folder."""
    known = {above for folder in set(map(os.path.dirname, read)) for above in Path(folder, "_").parents}
    for folder, path in {os.path.dirname(each): each for each in left_out if os.path.isabs(each)}.items():
        for above in Path(folder, "_").parents:
            if native_listings.has_listed(str(above)):
                return path
            if above in known:
                break
    return ""


def listed_error(path: str) -> ResumeError:
    return ResumeError(
        f"the program was started again, and its unfinished run began before {path} came. The program has "
        "now listed that file, and might mark it as done. Nothing was written. List the input as in files = "
        'dl.once("input", lambda: sorted(glob.glob(...))), and read only those. To go on from the checkpoint '
        "now, move the new files away until a retry has ended"
    )


def were_never_read(paths: Iterable[str]) -> bool:
    """By their times of access. Reading each shows whether its file system keeps those."""
    with contextlib.suppress(OSError):
        for path in (each for each in paths if each.endswith(".parquet")):
            with open(path, "rb") as file:
                if not _is_on_local_disk(file.fileno()):
                    return False
                before = os.fstat(file.fileno())
                file.read(1)
                written_ns = min(before.st_mtime_ns, before.st_ctime_ns)
                if not before.st_atime_ns <= written_ns < os.fstat(file.fileno()).st_atime_ns:
                    return False
        return True
    return False


def _is_on_local_disk(fd: int) -> bool:
    status = (ctypes.c_ulong * 32)()  # A `struct statfs` begins with the kind.
    return ctypes.CDLL(None).fstatfs(fd, status) == 0 and status[0] in _LOCAL_KINDS


def keep_unread(listed: Iterable[File], paths: set[str]) -> list[str]:
    """The program can no longer delete or move those that a write leaves out, until another reads them."""
    if _left_out:
        _left_out.difference_update(map(_real, paths))
    if unread := [file.path for file in listed if file.path not in paths]:
        _left_out.update(map(_real, unread))
        _watch_removals()
    return unread


def _real(path: str) -> str:
    folder, name = os.path.split(os.path.abspath(path))
    return os.path.join(os.path.realpath(folder), name)


@functools.cache
def _watch_removals() -> None:
    sys.addaudithook(_on_event)


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event in ("os.remove", "os.rename", "shutil.rmtree") and _left_out:
        gone = _real(os.fsdecode(arguments[0]))
        if path := next((each for each in tuple(_left_out) if is_within(each, gone)), None):
            raise ResumeError(
                f"the program was started again, and is about to delete or move {path}. Its write_parquet "
                "had been made with other files, so these rows may not be written. It was left in "
                "place. Choose the input in dl.once, and mark only those files as done"
            )

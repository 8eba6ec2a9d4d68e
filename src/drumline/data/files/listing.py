"""From the paths that a user names to a pinned list of files, and from that to splits."""

import contextlib
import os
import re
import sys
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple, get_args

import msgspec
import polars as pl
import xxhash

from drumline.data.files.folders import WILDCARD, FolderSearch, Leftovers, TableError
from drumline.data.files.hive import folder_of, partition_of
from drumline.data.files.included import as_found, as_pinned, may_name_included
from drumline.data.files.local import LocalStorage
from drumline.data.files.lost_partitions import Loss
from drumline.data.files.missed import losses_met, unannounced_writes
from drumline.data.files.partition_choice import Choice, Spread, Window
from drumline.data.files.program_files import check_names
from drumline.data.files.s3 import S3Storage
from drumline.data.files.seen_files import note_missing, note_read
from drumline.data.files.written_names import WriteId, incomplete_writes, marked_by, shortfalls, written_by
from drumline.data.formats.parquet.keys import NOTE as KEYS_NOTE
from drumline.data.sources.source import Split
from drumline.data.write.destination import Destination
from drumline.data.write.staging import (
    finish_committed,
    finish_marked,
    is_long_under_way,
    is_uncommitted,
    markers_where,
)
from drumline.errors import InputError, PlanError, ResumeError
from drumline.places.leftovers import is_partition
from drumline.places.storage import File, Storage, absolute_path
from drumline.runtime.context import in_worker
from drumline.s3.client import SCHEME, S3Client
from drumline.system.garbage import making_lasting_objects

Paths = str | os.PathLike[str] | Sequence[str | os.PathLike[str]]
Filters = Callable[[], Sequence[pl.Expr | None]]  # Of a plan's scans of one source.

_PIN_FORMAT = 1
_ALL_FILES = "*", "**", "*.parquet"
_LOOKS = 8
_COMPRESSED = (".gz", ".gzip", ".zst", ".zstd", ".bz2", ".xz", ".zip")
_EXPANSION = 5  # A guess, which only sizes tasks.
_OPENING_BYTES = 16 << 10  # Opening a file takes about as long as parsing this much.


class Portion(NamedTuple):
    """The records or row groups of a file that begin in this range of bytes."""

    file: File
    start: int
    stop: int


class Survey(NamedTuple):
    """What a reader's types are taken from."""

    files: list[File]
    roots: set[str]
    others: Collection[str] = ()  # Partitions whose files were not listed, one of each name.


class _NoFilesError(InputError):
    pass


class Listing:
    _losses: Mapping[int, Sequence[Loss]] = {}  # By the digest of a pin that has some.
    _earlier: Mapping[File, File] = {}  # As pinned and as listed: the files of other windows than the last.
    _large: set[str] | None = None

    def __init__(
        self,
        paths: Paths,
        glob: bool,
        storage_options: Mapping[str, Any] | None,
        leftovers: Leftovers = "auto",
    ) -> None:
        if leftovers not in get_args(Leftovers):
            raise PlanError(f"leftovers must be one of {get_args(Leftovers)}, not {leftovers!r}.")
        listed = [paths] if isinstance(paths, str | os.PathLike) else paths
        if not isinstance(listed, list | tuple) or not all(isinstance(p, str | os.PathLike) for p in listed):
            raise PlanError(
                "The source must be a path, a folder, a glob or a list of those, "
                f"not {type(paths).__name__}. "
                "For data in memory, use dl.from_polars."
            )
        self.named = [absolute(os.fspath(path)) for path in listed]
        self._slashed = {
            name for name, path in zip(self.named, listed, strict=True) if str(path).endswith("/")
        }
        if not self.named:
            raise InputError("The list of input files is empty.")
        if len({path.startswith(SCHEME) for path in self.named}) > 1:
            raise PlanError("Read local and s3:// paths apart, and combine them with dl.concat.")
        is_remote = self.named[0].startswith(SCHEME)
        self.storage: Storage = (
            S3Storage(storage_options or {}) if is_remote else LocalStorage(is_programs=not in_worker())
        )
        self._glob, self._leftovers, self._large = glob, leftovers, set()
        self._latest: tuple[bytes, list[File]] | None = None  # The last pin, and its files.

    def __getstate__(self) -> dict[str, Any]:
        return {**self.__dict__, "_latest": None, "_earlier": {}}

    @making_lasting_objects()
    def files(self, window: Window | None = None) -> tuple[list[File], set[str]]:
        """The files in reading order, and the folders in which they were searched for."""
        files, roots, _ = self._look(window)
        return window.files_among(files) if window else files, roots

    @making_lasting_objects()
    def survey(self, count: int | None) -> Survey:
        """Enters about so many of a table's partitions. What is wrong in one is left to its queries."""
        searches: list[FolderSearch] = []
        try:
            files, roots, _ = self._look(Spread(count or sys.maxsize), searches)
        except InputError as error:
            if isinstance(error, TableError) or not searches[-1].has_met_partitions:
                raise
            searches.append(search := searches[-1].aside(Spread(count or sys.maxsize)))
            search.skips_denied = True
            try:
                files, roots = self._search(search, is_checked=False)
            except InputError:
                raise error from None
            files = [file for file in files if not marked_by(file.path)] or files
        if not searches[-1].pruned:
            return Survey(files, roots)
        if not any(file.size for file in files):
            return self.survey(None)
        partitions = [partition_of(folder) for folder in {folder_of(file.path) for file in files}]
        keys = {key for each in partitions for key in each}
        others = searches[-1].names_left_out(max(map(len, partitions)))
        return Survey(files, roots, [each for each in others if keys >= partition_of(each).keys()])

    def _look(
        self,
        choice: Choice | None = None,
        searches: list[FolderSearch] | None = None,
        late: set[str] | None = None,
    ) -> tuple[list[File], set[str], list[Loss]]:
        """A survey gets the `searches` that were made, and need not know what a table lacks.

        `late` gets the late copies that are left out.
        """
        last: object = None
        markers: list[str] = []

        def losses(files: list[File], unfinished: WriteId | None = None) -> list[Loss]:
            lost = losses_met(search, files, unfinished) if searches is None else []
            if search.pruned and not all(each.is_named for each in lost):
                return self._look()[2]  # Old writes only counted their partitions, so all must be seen.
            return lost

        for _ in range(_LOOKS):
            search = FolderSearch(self.storage, choice, self._large)
            if searches is not None:
                searches.append(search)
            try:
                files, roots = self._search(search)
            except _NoFilesError as error:  # The folder's first write may have committed.
                if any(self._finish_write(finish_committed, path) for path in search.stagings):
                    continue
                if len(self.named) == 1 and not (self._glob and WILDCARD.search(self.named[0])):
                    note_missing(self.named[0], self._s3)  # That there are no rows is something to build on.
                raise InputError(*error.args) from None
            strays, doubtful = search.late_copies()
            if late is not None:
                late |= strays
            void = strays | self._early_markers(set(search.markers) - strays, search.parts)
            files = [file for file in files if file.path not in void or file.path in self.named]
            doubts: object = (markers := [path for path in search.markers if path not in void])
            if markers:
                old = _without_write_of(markers, files)
                if old and self._finish_write(is_long_under_way, markers[0]):
                    return old, roots, losses(old, marked_by(markers[0]))
                if doubts == last:
                    break
                self._finish_write(finish_marked, markers[0])
            elif not any(self._finish_write(finish_committed, path) for path in search.stagings):
                if searches is not None and search.pruned:
                    return files, roots, []
                # Part of a write's files may be what was asked for, or what a commit had moved in by then.
                # So may a folder whose marker was listed before its write's receipt.
                parts = incomplete_writes(file.path for file in files if roots)
                lost = losses(files) if roots else []
                complaint = _on_doubtful(doubtful - set(self.named), files)
                # No slip speaks for other writers' files, so they must be the same in two looks.
                is_overtaken = searches is None and search.is_overtaken(files)
                others = {file for file in files if not written_by(file.path)} if is_overtaken else None
                signs = parts, strays, complaint, lost, unannounced_writes(search)
                if not (doubts := (any(signs) or is_overtaken or not files) and (signs, others)):
                    return files, roots, lost
                if doubts == last:
                    odd = strays | doubtful
                    self._refuse_shortfalls({e.path: e for e in search.parts if e.path not in odd})
                    if complaint:
                        raise InputError(complaint)
                    if not (files or search.pruned):
                        raise InputError(f"{self.named[0]}: no such file.")
                    return files, roots, lost
            last = doubts
        if markers:
            raise _unfinished(markers[0], "Write the folder again, with overwrite=True")
        raise InputError(f"{self.named[0]} keeps changing while it is listed.")

    def _early_markers(self, markers: set[str], parts: set[File]) -> set[str]:
        """Those of writes that have not committed, and may never."""
        begun = {written_by(part.path) for part in parts} if markers else ()
        alone = (path for path in markers if marked_by(path) not in begun)
        return markers_where(partial(self._finish_write, is_uncommitted), alone)

    def _refuse_shortfalls(self, parts: dict[str, File]) -> None:
        def has_keys(path: str) -> bool:
            """A partition may have been copied, or be reached by a link, under any name."""
            if is_partition(os.path.basename(os.path.dirname(path))):
                return True
            with self.storage.open(parts[path]) as file, contextlib.suppress(pl.exceptions.PolarsError):
                return KEYS_NOTE in pl.read_parquet_metadata(file)
            return False

        if lacking := next(shortfalls(parts, has_keys), None):
            raise InputError(
                f"{lacking}, so it lacks rows. Copy or write the table again. To read only the files "
                "that are left, pass a list of them."
            )

    @property
    def _s3(self) -> S3Client | None:
        return self.storage.client if isinstance(self.storage, S3Storage) else None

    def _finish_write(self, finish: Callable[[Destination, str], bool | None], path: str) -> bool | None:
        destination = Destination(self._s3)
        try:
            return finish(destination, path.removeprefix(SCHEME))
        except OSError as error:
            advice = f"Read it once as a user who may write there, which completes it ({error})"
            raise _unfinished(path, advice) from None

    def _search(self, search: FolderSearch, is_checked: bool = True) -> tuple[list[File], set[str]]:
        files, roots = [], set()
        leftovers = "skip" if self._leftovers == "auto" and not is_checked else self._leftovers
        for path in self.named:
            is_pattern = self._glob and WILDCARD.search(path) is not None
            may_be_name = not (is_pattern and isinstance(self.storage, S3Storage)) or self.storage.shows(path)
            file = self.storage.find(path) if may_be_name else None
            may_be_folder = file and not self.storage.is_local and (not file.size or path in self._slashed)
            if file and not (may_be_folder and search.is_folder(path)):
                files.append(file)
                continue
            root, found = path, search.find(path, [], leftovers) if may_be_name else []
            if not (found or search.pruned_in(root)) and is_pattern:
                root = WILDCARD.split(path)[0].rpartition("/")[0]
                found = search.find(root, path[len(root) + 1 :].split("/"), leftovers)
            if not (found or search.pruned_in(root)):
                search.note_writes_to(root)
                raise _NoFilesError(f"{path}: no file matches." if is_pattern else f"{path}: no such file.")
            if is_checked:
                search.refuse_tables(found, root, self._leftovers)
            files += sorted(found, key=lambda file: file.path)
            roots.add(root)
        return files, roots

    @making_lasting_objects()
    def pin(self, window: Window | None = None) -> bytes:
        """Versions are left out: a run must resume from another host's copy, or from a restored one."""
        files, roots, lost = self._look(window, late=(late := set[str]()))
        pinned = encode_pins(files := window.files_among(files) if window else files)
        has_all = all(each in roots or os.path.basename(each) in _ALL_FILES for each in self.named)
        whole = (roots if roots == {*self.named} else ()) if has_all else None
        note_read([*(file.path for file in files), *late], whole, window, self._s3)
        self._earlier = self._known() if window else {}
        self._latest = pinned, files
        if lost or self.losses_at(pinned):
            self._losses = {**self._losses, xxhash.xxh3_128_intdigest(pinned): lost}
        return pinned

    def losses_at(self, pinned: bytes) -> Sequence[Loss]:
        """What the tables lacked when these files were listed."""
        return self._losses.get(xxhash.xxh3_128_intdigest(pinned), ()) if self._losses else ()

    def check_in_worker(self, pinned: bytes, window: Window | None) -> None:
        if isinstance(self.storage, LocalStorage):
            check_names(partial(self.files, window), decode_pins(pinned), self.storage.is_programs)

    def scanned_for(self, predicate: pl.Expr | None) -> "Listing":
        """Without files that are known to have no row for the filter. Only a table's log can know."""
        return self

    def latest_files(self, filters: Filters) -> list[File] | None:
        """Those of this process's last pin, and of its pins of other windows. A log goes by the `filters`."""
        return list(self._known()) or None

    def _known(self) -> dict[File, File]:
        latest = dict(zip(decode_pins(self._latest[0]), self._latest[1], strict=True)) if self._latest else {}
        paths = {file.path for file in latest} if self._earlier else ()
        return {file: listed for file, listed in self._earlier.items() if file.path not in paths} | latest

    @making_lasting_objects()
    def pinned_files(self, pinned: bytes) -> list[File]:
        """With the versions that this process last listed, also for pins that an earlier one saved."""
        if self._latest and self._latest[0] == pinned and not may_name_included(pinned):
            return self._latest[1].copy()
        known = self._known()
        return [File(*file[:3], known.get(file, file).version) for file in decode_pins(pinned)]


def _without_write_of(markers: list[str], files: list[File]) -> list[File] | None:
    """The files as they were before the write that left these markers. None if several writes did."""
    if len(writes := set(map(marked_by, markers))) > 1:
        return None
    return [file for file in files if (marked_by(file.path) or written_by(file.path)) not in writes]


def _on_doubtful(doubtful: set[str], files: list[File]) -> str:
    path = min((file.path for file in files if file.path in doubtful), default="")
    return path and (
        f"{path} seems to be of a write that has since been replaced. S3 may have stored it late, and then "
        "you should delete it. If it is there on purpose, rename it, for example to restored.parquet."
    )


def _unfinished(marker: str, advice: str) -> InputError:
    return InputError(
        f"{marker} shows that write_parquet has not finished there, so the folder may lack rows or repeat "
        f"them. {advice}."
    )


def encode_pins(files: list[File]) -> bytes:
    stored = [(file.path, file.size, file.modified_ns) for file in as_pinned(files)]
    return bytes([_PIN_FORMAT]) + msgspec.msgpack.encode(stored)


def decode_pins(pinned: bytes) -> list[File]:
    if pinned[0] != _PIN_FORMAT:
        raise ResumeError(
            f"The saved list of input files has format {pinned[0]}, which this version cannot read."
        )
    return as_found(msgspec.msgpack.decode(memoryview(pinned)[1:], type=list[File]))


def cut(files: list[File], target_bytes: int) -> list[Split]:
    return cut_portions((Portion(file, 0, file.size) for file in files), target_bytes)


def cut_portions(portions: Iterable[Portion], target_bytes: int) -> list[Split]:
    """Large ones in even parts, and runs of small ones together."""
    splits: list[Split] = []
    run: list[Portion] = []
    run_bytes = 0
    for portion in portions:
        file, size = portion.file, portion.stop - portion.start
        is_compressed = file.path.lower().endswith(_COMPRESSED)
        weight = max(size * _EXPANSION if is_compressed else size, _OPENING_BYTES)
        if run and run_bytes + weight > target_bytes:
            splits.append(Split(run_bytes, run))
            run, run_bytes = [], 0
        if is_compressed or size <= target_bytes:
            run.append(portion)
            run_bytes += weight
            continue
        parts = -(-size // target_bytes)
        for part in range(parts):
            start, stop = portion.start + size * part // parts, portion.start + size * (part + 1) // parts
            splits.append(Split(stop - start, [Portion(file, start, stop)]))
    return [*splits, Split(run_bytes, run)] if run else splits


def absolute(path: str) -> str:
    """Executors have working folders of their own."""
    scheme, is_url, rest = path.partition("://")
    if is_url and scheme in ("s3", "s3a"):
        return SCHEME + rest.rstrip("/")
    if is_url and scheme.isalnum() and scheme != "file":
        raise PlanError(f"{path}: only local paths and s3:// URLs can be read.")
    return absolute_path(re.sub("^file:(//|(?=/))", "", path))  # Hadoop writes one slash.

"""The folder that `write_parquet` writes to: what is in it, what may go, and who else is writing there."""

import contextlib
import functools
import os
from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import product
from typing import Any

import polars as pl
import xxhash

from drumline.data.files.enclosing import Enclosing, table_with_log, upwards
from drumline.data.files.hive import partition_of, partition_schema, same_partitions, unclear_date
from drumline.data.files.lost_partitions import Loss, table_of
from drumline.data.files.named_partitions import NamedPartitions, example_of
from drumline.data.files.receipts import KEPT_RECEIPTS, Receipt, is_within, receipt_at
from drumline.data.files.seen_files import seen_of, unseen_change
from drumline.data.files.slips import SLIP, Slip, slip_at, slips_for
from drumline.data.files.written_names import STAGING, STOPPED, WriteId, marked_by, written_by
from drumline.data.seen import advice
from drumline.data.write.destination import Destination, Entry
from drumline.data.write.staging import (
    CLOSING,
    OPEN,
    Staging,
    finish_marked,
    is_uncommitted,
    markers_where,
    stamp_of,
)
from drumline.data.write.stored_types import column_types
from drumline.errors import Error, PlanError
from drumline.places.leftovers import is_leftover, is_partition
from drumline.places.storage import absolute_path
from drumline.runtime.context import goes_with_the_job
from drumline.s3.client import SCHEME, S3Client
from drumline.s3.errors import BadKeysError

RIVAL_WAIT_S = 5.0  # For a writer that is about to commit. A dead one is stopped after that.
_LARGEST_EMPTY_FILE_BYTES = 8 << 20


class Folder:
    """`before` is what it held when the call began, which was before the call listed its input."""

    def __init__(
        self,
        name: str,
        options: Mapping[str, Any],
        partition_by: tuple[str, ...] = (),
        named: NamedPartitions | None = None,
        operator: str = "write_parquet",
    ) -> None:
        self.name, self.partition_by, self.named, self._operator = name, partition_by, named, operator
        if name.startswith(SCHEME):
            self.destination, self.url = Destination(S3Client(options)), name.rstrip("/")
        elif "://" in name or not name:
            raise PlanError(f"{operator}: {name!r} is neither a path nor an {SCHEME} URL.")
        else:
            self.destination, self.url = Destination(None), absolute_path(name)
            if goes_with_the_job(self.url):
                raise PlanError(
                    f"{operator}: {name} would be in {self.url}, which is deleted when the job ends. The "
                    "node cannot enter the folder that the job was submitted from. Give an absolute path "
                    f"that all nodes share, or an {SCHEME} URL."
                )
        self.path = self.url.removeprefix(SCHEME)
        with self.naming_errors():
            if self.destination.is_file(self.path):
                raise PlanError(f"{operator}: {name} is a file. It needs a folder.")
        self._real = functools.cache(os.path.realpath)
        self._is_named = functools.cache(lambda below: not named or bool(named.among([below])))
        self.before: list[Entry] = []
        self.slips: list[Entry] = []
        self.receipts: list[Receipt] = []  # Oldest first, with those of its table and its partitions.
        self.others: list[Staging] = []  # The other writes to this very folder, when the call began.
        self.settled: list[Staging] = []  # The commits that the call has finished or stopped.

    @property
    def real_url(self) -> str:
        return self.url if self.destination.s3 else self._real(self.url)

    def entries(self) -> list[Entry]:
        return [entry for entry in self._with_receipts() if not _is_record(entry)]

    def _with_receipts(self) -> list[Entry]:
        entries = self.destination.entries(self.path, recursive=True)
        return [entry for entry in entries if f"/{STAGING}" not in entry.path[len(self.path) :]]

    def look(self) -> None:
        """A marker may be that of a write to a folder above, which the user may not list."""
        entries = self._with_receipts()
        markers = {write: entry.path for entry in entries if (write := marked_by(entry.path))}
        for marker in markers.values():
            try:
                finish_marked(self.destination, marker)
            except OSError as error:
                raise OSError(f"the write that left {marker} must be completed first: {error}") from None
        entries = self._with_receipts() if markers else entries
        early = markers_where(functools.partial(is_uncommitted, self.destination), (e.path for e in entries))
        self.before = [entry for entry in entries if not _is_record(entry) and entry.path not in early]
        self.slips = [entry for entry in entries if slip_at(entry.path)]
        found = (receipt_at(entry.path) for entry in [*entries, *self._above()])
        self.receipts = sorted({each.write: each for each in found if each}.values())

    def look_at_other_partitions(self) -> None:
        """Again, since other writes may have changed them. The named ones must stay as they were found."""
        first = self.before
        self.look()
        folders = (os.path.dirname(entry.path) for entry in [*first, *self.before])
        own = self.within_named(folders) if self.named else set()
        self.before = [entry for entry in self.before if os.path.dirname(entry.path) not in own]
        self.before += [entry for entry in first if os.path.dirname(entry.path) in own]

    def note_own(self, tag: str) -> None:
        if (seen := seen_of(table := table_of(self.url), self.destination.s3)).versions():
            own, names = self.url[len(table) + 1 :], self.named.names.values() if self.named else ()
            seen.wrote(tag, ["/".join((own, *each)) for each in product(*names)])

    def check_has_seen(self, is_stored: bool) -> None:
        """Refuses to undo what another job has committed since this one read it."""
        seen, table = seen_of(table_of(self.url), self.destination.s3), table_of(self.path)

        def replaced(folders: set[str]) -> Iterator[str]:
            whole = (f"{table}/{each}".rstrip("/") for each in folders)
            return (
                e[len(table) + 1 :] for e in self.within_named(f for f in whole if is_within(f, self.path))
            )

        @functools.cache
        def with_slips() -> set[str]:
            slips = *(slip_at(entry.path) for entry in self.slips), *self.slips_of_empty()
            return {each.partition for each in slips if each}

        def droppers(folder: str) -> Iterable[str]:
            """A commit leaves a receipt, and takes the slip out. A deletion by hand does neither."""
            is_lost = f"{table}/{folder}" in with_slips()
            return () if is_lost else (each.write.tag for each in self.receipts)

        paths = (entry.path[len(table) + 1 :] for entry in self.before)
        if found := unseen_change(seen, paths, replaced, droppers):
            seen.refused()
            raise Error(
                f"write_parquet: {table_of(self.url)}/{found[0]} has changed since this job read it, and the "
                f"write would undo that change. Nothing was written. {advice(found[1].step, is_stored)}"
            )

    def has_receipt(self) -> bool:
        return any(each.folder == self.path for each in self.receipts)

    def version(self, overwrite: bool) -> str:
        """Of the files that the write is to delete. It raises what the write would."""
        stamps = sorted((entry.path, stamp_of(entry)) for entry in self.replaced(overwrite))
        return xxhash.xxh3_128_hexdigest(ascii(stamps).encode())

    def needless_receipts(self) -> list[str]:
        """Their names, of those in this very folder."""
        here = [each for each in self.receipts if each.folder == self.path]
        return [each.name for each in here[: 1 - KEPT_RECEIPTS]]

    def replaces(self, path: str) -> bool:
        """Whether the write deletes a reader's file, by whichever link that came to the folder."""
        if not path.endswith(".parquet") or path.startswith(SCHEME) != bool(self.destination.s3):
            return False
        folder = os.path.dirname(path) if self.destination.s3 else self._real(os.path.dirname(path))
        return is_within(folder, self.real_url) and self._is_named(folder[len(self.real_url) + 1 :])

    def within_named(self, folders: Iterable[str]) -> set[str]:
        """Those of these folders whose rows the write replaces."""
        below = {folder[len(self.path) + 1 :]: folder for folder in folders}
        return {below[each] for each in (self.named.among(below) if self.named else below)}

    def empty_partitions(self) -> set[str]:
        """Those whose folders are there, with no file that is read."""
        folders = {slip.folder for entry in self.slips if (slip := slip_at(entry.path))}
        if not self.destination.s3:
            folders = {folder for folder, _, _ in os.walk(self.path)}
        full = {each for path in self.files_that_are_read() for each in upwards(os.path.dirname(path))}
        return {each for each in folders - full if is_partition(os.path.basename(each))}

    def files_that_are_read(self) -> list[str]:
        return [entry.path for entry in self.before if self._is_read(entry)]

    def stagings(self) -> list[Staging]:
        """Of the writes to this folder, and to those below and above it."""
        found = {
            entry.path[: entry.path.find("/", at + 1)]
            for entry in self.destination.entries(self.path, recursive=True)
            if (at := entry.path.find(f"/{STAGING}", len(self.path))) >= 0 and "/" in entry.path[at + 1 :]
        }
        found |= Enclosing(self.destination.s3).stagings_above(self.path)
        return [Staging(self.destination, path) for path in sorted(found)]

    def rivals(self, stagings: list[Staging], own: Staging | None = None) -> list[Staging]:
        """Those that are committing. Of two that meet only one waits, or each might stop the other."""
        rivals = [each for each in stagings if each != own and {OPEN, CLOSING} <= each.names()]
        for rival in (each for each in rivals if not own or each.path < own.path):
            rival.wait_for_verdict(RIVAL_WAIT_S)
        return rivals

    def settle(self, rivals: list[Staging]) -> None:
        for rival in rivals:
            rival.settle()
        self.settled += rivals

    def replaced(self, overwrite: bool) -> list[Entry]:
        """The files that the write is to delete."""
        self._refuse_table_formats(self.before)
        if self.named:
            return self._replaced_in_named(self.named)
        old = _parquet_files(self.before)
        if self.before and not overwrite:
            raise PlanError(f"write_parquet: {self.name} already has files. {self._how_to_replace(old)}")
        self._refuse_rows_that_stay(self.before)
        for other in () if old else sorted(self._spellings(self.path) - {self.path}):
            if _parquet_files(self.destination.entries(other, recursive=True)):
                raise PlanError(
                    f"write_parquet: {self.name} is the same partition as {other}, whose rows would be read "
                    "with the new ones. Nothing was written. Write to that folder."
                )
        return old

    def slips_of_empty(self, gone: Collection[str] = ()) -> Iterator[Slip]:
        """Those that name this folder or a partition around it, if that has no files but the `gone`."""
        for own in slips_for(self.path, WriteId("", 0), 0):
            with contextlib.suppress(PermissionError, BadKeysError):
                if self._has_rows(own.partition, gone):
                    return
                slips = filter(None, map(slip_at, self.destination.paths_starting(own.folder, SLIP)))
                yield from (each for each in slips if each.name and each.partition == own.partition)

    def _has_rows(self, folder: str, gone: Collection[str]) -> bool:
        entries = (each for each in self.destination.entries(folder) if each.path not in gone)
        read = (e for e in entries if is_partition(name := os.path.basename(e.path)) or not is_leftover(name))
        return any(not each.is_folder or self._has_rows(each.path, gone) for each in read)

    def refuse_if_inside_a_loss(self) -> None:
        """The slips within a deleted partition went with it, so new rows there would pass for all of it."""
        if not self.files_that_are_read():
            for slip in self.slips_of_empty():
                inner = map(slip_at, self.destination.paths_starting(slip.partition, SLIP))
                if (self.named or slip.partition != self.path) and not any(inner):
                    loss = Loss(self.url.removesuffix(self.path) + slip.partition)
                    raise PlanError(f"write_parquet: nothing was written to {self.name}. {loss.complaint}")

    def _how_to_replace(self, old: list[Entry]) -> str:
        keys = self.partition_by or next(filter(None, map(self._keys_of, old)), ())
        if not keys:
            return "Pass overwrite=True to replace them."
        return (
            f"To add or replace some partitions and keep the others, name them with "
            f"{example_of(keys)}. With overwrite=True alone, all old partitions are deleted."
        )

    def _keys_of(self, entry: Entry) -> tuple[str, ...]:
        return tuple(partition_of(os.path.dirname(entry.path[len(self.path) + 1 :])))

    def stored_types(self) -> dict[str, pl.DataType]:
        """Those of one file, with any keys that its footer has."""
        files = [entry for entry in _parquet_files(self.before) if entry.size and self._is_read(entry)]
        return column_types(self.destination, max(files)) if files else {}

    def guessed_types(self) -> dict[str, pl.DataType]:
        """Those that a reader gives to the keys of the folders which other libraries have filled."""
        others = (path for path in self.files_that_are_read() if not (written_by(path) or marked_by(path)))
        folders = {os.path.dirname(path[len(self.path) + 1 :]) for path in others}
        return {k: e for k, e in partition_schema(folders, None).items() if not unclear_date(folders, k)}

    def _replaced_in_named(self, partitions: NamedPartitions) -> list[Entry]:
        files = (entry for entry in _parquet_files(self.before) if self._is_read(entry))
        by_folder = {os.path.dirname(entry.path[len(self.path) + 1 :]): entry for entry in files}
        guessed = functools.cache(self.guessed_types)
        partitions.check_types(
            self.stored_types(), by_folder, lambda e: guessed() | column_types(self.destination, by_folder[e])
        )
        named = self.within_named(os.path.dirname(entry.path) for entry in self.before)
        inside = [entry for entry in self.before if os.path.dirname(entry.path) in named]
        self._refuse_rows_that_stay([*inside, *filter(self.destination.is_link_to_folder, self.before)])
        old, keys = _parquet_files(inside), self.partition_by
        others = (e for e in _parquet_files(self.before) if os.path.dirname(e.path) not in named)
        for entry in filter(self._is_read, others if keys else ()):
            if self._keys_of(entry) == keys:
                continue
            if not self._has_no_rows(entry):
                raise PlanError(
                    f"write_parquet: {entry.path} is not in a partition by {list(keys)}, so its rows may be "
                    "among those to replace. Nothing was written. Pass the table's own keys as partition_by."
                )
            old.append(entry)
        return old

    def _has_no_rows(self, entry: Entry) -> bool:
        """A write of none leaves a file with the columns, outside any partition."""
        is_small = written_by(entry.path) and entry.size < _LARGEST_EMPTY_FILE_BYTES
        data = self.destination.read(entry.path) if is_small else None
        with contextlib.suppress(pl.exceptions.PolarsError):
            return bool(data and pl.read_parquet(data).is_empty())
        return False

    def _spellings(self, folder: str) -> set[str]:
        """The folders that have this one's keys and values."""
        above, name = os.path.split(folder)
        if not above or not is_partition(name):
            return {folder}
        found = set[str]()
        for parent in self._spellings(above):
            with contextlib.suppress(PermissionError, BadKeysError):
                names = self.destination.folders_in(parent)
                found |= {os.path.join(parent, each) for each in same_partitions(name, names)}
        return found

    def _refuse_table_formats(self, entries: Iterable[Entry]) -> None:
        """Their logs would name deleted files, and none of the new ones."""
        folders = {os.path.dirname(entry.path) for entry in entries}
        logs = {each for folder in folders for each in self._up_to_this(folder)}
        inside = filter(None, (table_with_log(log, self._paths_in) for log in sorted(logs)))
        if table := next(inside, None) or Enclosing(self.destination.s3).table(self.path):
            raise PlanError(
                f"write_parquet: {table.folder} is {table.kind}, as {table.log} shows, and a write to "
                f"{self.name} would damage it. Nothing was written. Write to another folder, and load "
                "that with the table's own library."
            )

    def _up_to_this(self, folder: str) -> Iterator[str]:
        while len(folder) > len(self.path):
            yield folder
            folder = os.path.dirname(folder)

    def _paths_in(self, folder: str) -> list[str]:
        return [entry.path for entry in self.destination.entries(folder)]

    def _above(self) -> Iterator[Entry]:
        """What lies in the tables of which this is a partition, by a link too, if the user may list them."""
        for folder in dict.fromkeys([self.path, self.path if self.destination.s3 else self._real(self.path)]):
            with contextlib.suppress(PermissionError, BadKeysError):
                while is_partition(os.path.basename(folder)) and "/" in folder:
                    yield from self.destination.entries(folder := os.path.dirname(folder))

    def _refuse_rows_that_stay(self, entries: Iterable[Entry]) -> None:
        for entry in filter(self._is_read, entries):
            if self.destination.is_link_to_folder(entry):
                raise PlanError(
                    f"write_parquet: {entry.path} is a link to a folder. Readers follow it, and "
                    "overwrite=True deletes nothing through a link. Remove the link, or write to its target."
                )
            if not entry.path.endswith(".parquet") and self.destination.read(entry.path, 4) == b"PAR1":
                raise PlanError(
                    f"write_parquet: {entry.path} is a Parquet file that would be read with the new rows, "
                    "since overwrite=True deletes only files that end in .parquet. Remove it, or rename it."
                )

    def check_unchanged(self) -> None:
        before, now = set(self.before), set(self.entries())
        # A rival takes out the markers that were on their way when it was stopped.
        stopped = {os.path.basename(each.path) for each in self.settled}
        before -= {each for each in before - now if marked_by(each.path)}
        now -= {each for each in now - before if (write := marked_by(each.path)) and write.staging in stopped}
        # S3 may be late with a copy for a write that is over, which readers leave out.
        over = {each.write for each in self.receipts if self.destination.s3}
        now -= {each for each in now - before if (marked_by(each.path) or written_by(each.path)) in over}
        if changed := sorted(entry.path for entry in _parquet_files(before ^ now)):
            raise Error(
                f"write_parquet: {self.name} has changed since this write began, as {changed[0]} shows. "
                "Another program may be writing there. Nothing was written."
            )
        self._refuse_table_formats(now - before)
        self._refuse_rows_that_stay(now - before)

    def _is_read(self, entry: Entry) -> bool:
        *folders, name = entry.path[len(self.path) + 1 :].split("/")
        return not is_leftover(name) and all(is_partition(each) or not is_leftover(each) for each in folders)

    @contextlib.contextmanager
    def naming_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if isinstance(error, Error):
                raise
            raise Error(f"{self._operator}: {self.name}: {error}") from None


def _is_record(entry: Entry) -> bool:
    return bool(receipt_at(entry.path) or slip_at(entry.path) or f"/{STOPPED}" in entry.path)


def _parquet_files(entries: Iterable[Entry]) -> list[Entry]:
    return [entry for entry in entries if entry.path.endswith(".parquet")]

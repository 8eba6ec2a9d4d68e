"""One snapshot of a table, in the place of a folder's listing."""

import copy
import re
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import compress

import polars as pl

from drumline.data.files.files import NOTED_FOOTERS, FileSource, SchemaOptions
from drumline.data.files.listing import Filters, Listing, Survey, decode_pins, encode_pins
from drumline.data.files.partition_choice import Window
from drumline.data.lake.delta import DeltaTable
from drumline.data.lake.delta_reads import SeenTable
from drumline.data.lake.format import TableFile, TableFormat
from drumline.data.lake.pruning import may_pass
from drumline.data.lake.snapshot import Snapshot, Table
from drumline.data.sources.source import Source
from drumline.errors import Error, InputError, ResumeError
from drumline.places.storage import File
from drumline.system.garbage import making_lasting_objects

FILES = "drumline-"  # It begins the name of each write's folder.
_OWN_WRITE = re.compile(rf"/{FILES}\d{{10}}-\w+/")

queried: set[tuple[str, str]] = set()  # The ids and states of the tables that this process has scanned.


class TableListing(Listing):
    """Its pin is a single made-up file, which names the table and the state. The log has the rest."""

    def __init__(self, table: Table, state: str, is_stated: bool, snapshot: Snapshot | None = None) -> None:
        super().__init__(table.location, False, table.storage_options)
        self.table, self.state, self.is_stated = table, state, is_stated
        with library_errors(table.location), making_lasting_objects():
            self.snapshot: Snapshot = snapshot or table.load(state)
        self._predicate: pl.Expr | None = None
        self._files: list[File] | None = None

    def __getstate__(self) -> dict[str, object]:
        return super().__getstate__() | {"_files": None}  # Another host's copies have other inodes.

    @making_lasting_objects()
    def files(self, window: Window | None = None) -> tuple[list[File], set[str]]:
        if self._files is None:
            files: list[File] = []
            for entry in self.snapshot.entries:
                files.append(file := TableFile(*self._found(File(entry.path, entry.size, 0))))
                file.entry = entry._replace(delete_files=tuple(map(self._found, entry.delete_files)))
            self._files = files
        return self._files, set()

    def survey(self, count: int | None) -> Survey:
        return Survey(*self.files())

    def _found(self, logged: File) -> File:
        """With the size that the log gives. A file that is gone or has another fails when it is read."""
        if logged.path.startswith("/") != self.storage.is_local:
            raise InputError(f"{logged.path}: a table's files must be all local or all in S3.")
        found = self.storage.find(logged.path) if self.storage.is_local else None
        return found._replace(size=logged.size) if found else logged

    def pin(self, window: Window | None = None) -> bytes:
        return encode_pins([File(f"<table>/{self.table.id}/{self.state}", 0, 0)])

    def state_in(self, pinned: bytes) -> str | None:
        """None if the pin is not of this table."""
        table, _, state = "".join(file.path for file in decode_pins(pinned)[:1]).rpartition("/")
        return state if table == f"<table>/{self.table.id}" else None

    def pinned_files(self, pinned: bytes) -> list[File]:
        own = self
        if (state := self.state_in(pinned)) != self.state:
            own = TableListing(self.table, state, False) if state and not self.is_stated else self
            was, now = own.snapshot, self.snapshot
            if own is self or (was.schema, was.columns) != (now.schema, now.columns):
                began = described(self.table, state) if state else "another table"
                raise ResumeError(f"the run began with {began}, not {described(self.table, self.state)}")
        if self._predicate is None:
            return own.files()[0]
        return list(compress(own.files()[0], may_pass(own.snapshot, self._predicate)))

    def scanned_for(self, predicate: pl.Expr | None) -> Listing:
        queried.add((self.table.id, self.state))
        self.files()
        narrowed = copy.copy(self)
        narrowed._predicate = predicate
        return narrowed

    def note_query(self, filters: Filters) -> None:
        if isinstance(table := self.table, DeltaTable):
            keys = self.snapshot.entries[0].partition.keys() if self.snapshot.entries else ()
            window = Window.of(keys, self.snapshot.schema, filters()) if keys else None
            SeenTable(table.location, table.storage_options).read(table.id, self.newest_seen, window)

    @property
    def newest_seen(self) -> int:
        """Of a Delta table. Whoever states an old version has chosen it over that one."""
        newest = getattr(self.table, "newest", None) if self.is_stated else None
        return int(self.state) if newest is None else newest

    def latest_files(self, filters: Filters) -> list[File]:
        """One of each `write_delta`. No other writer's files have our notes."""
        writes = [_OWN_WRITE.search(entry.path) for entry in self.snapshot.entries]
        tests = filters() if any(writes) else ()
        passes = (may_pass(self.snapshot, pl.lit(True) if each is None else each) for each in tests)
        wanted = (
            each for kept in passes for each in compress(zip(writes, self.files()[0], strict=True), kept)
        )
        return list({write[0]: File(*file) for write, file in wanted if write}.values())

    def __copy__(self) -> "TableListing":
        vars(other := object.__new__(TableListing)).update(vars(self))
        return other

    def check_in_worker(self, pinned: bytes, window: Window | None) -> None:
        """The log names the files, and each is compared with the program's when it is read."""


def source_of(table: Table, state: str, is_stated: bool) -> FileSource:
    return source_over(TableListing(table, state, is_stated))


def source_over(listing: TableListing, path_column: str | None = None) -> FileSource:
    table, state = listing.table, listing.state
    format = TableFormat(table.operator, listing.snapshot.columns, described(table, state))
    options = SchemaOptions(listing.snapshot.schema, None, NOTED_FOOTERS, False, None, path_column)
    source = FileSource(listing, format, options)
    source.stated_options = {"state": state.encode()}  # As a text, it might pass for a reading of the clock.
    return source


def listing_of(source: Source) -> TableListing | None:
    listing = source.listing if isinstance(source, FileSource) else None
    return listing if isinstance(listing, TableListing) else None


def described(table: Table, state: str) -> str:
    return f"{table.option}={state.partition(':')[0] or None} of {table.location}"


@contextmanager
def library_errors(name: object) -> Iterator[None]:
    try:
        yield
    except Error:
        raise
    except Exception as error:  # The libraries' own have no common class.
        raise InputError(f"{name}: the table cannot be read: {error}") from error

"""The source that reads files. What is particular to CSV, NDJSON or Parquet is in a `Format`."""

import copy
from collections.abc import Callable, Collection, Generator, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain, groupby, islice, product
from typing import Any, Self

import msgspec
import polars as pl
import polars.selectors as cs

from drumline.data.files.hive import (
    check_dates,
    contested_keys,
    contradiction,
    folder_of,
    has_short_years,
    partition_of,
    partition_schema,
    partition_values,
    repeated_keys,
)
from drumline.data.files.listing import Filters, Listing, Portion, Survey, cut
from drumline.data.files.named_partitions import last_partitions
from drumline.data.files.open_writers import OpenWriters
from drumline.data.files.partition_choice import Window, by_numbers
from drumline.data.files.ranges import WHOLE_BYTES
from drumline.data.files.samples import PinCheck, agreeing, spread_over
from drumline.data.files.written_names import written_by
from drumline.data.formats.drift import OnlyNulls, folded, says_nothing, spelled_as
from drumline.data.formats.interface import Format, ReadRequest, constant
from drumline.data.formats.times import SHORT_YEARS
from drumline.data.logical.expressions import has_function, tests_of_keys
from drumline.data.sources.source import FRAME_BYTES, PLAIN_SCAN, ScanOptions, Split, Tally
from drumline.errors import DataLostError, InputError, PlanError
from drumline.places.storage import File, Storage
from drumline.runtime.context import in_worker
from drumline.s3.client import REQUESTS_AT_ONCE

SAMPLING_THREADS = 5
SEARCHED_FOOTERS = 1000  # For the type of a column that is null in all sampled files.
NOTED_FOOTERS = 10  # Are read for what Drumline noted about the rows.
_SURVEYS = 20
_SKIPS_UNUSED = ScanOptions(skips_unused=True)

_Found = tuple[dict[str, Any], dict[str, Any]]


@dataclass(frozen=True)
class SchemaOptions:
    schema: Mapping[str, Any] | None
    overrides: Mapping[str, Any] | Sequence[Any] | None
    sampled_files: int | None  # None is all.
    hive_partitioning: bool | None
    hive_schema: Mapping[str, Any] | None
    path_column: str | None


class FileSource:
    """Owns the listing and the schema of one reader call. Every file is read with that schema, or refused."""

    fixed_blocks = False
    _conflicts: dict[str, str] = {}  # By column, the error for a query that uses it.
    _disputing: Collection[str] | None = None  # The samples that `_conflicts` are about. None is all files.
    window_keys: Sequence[str] = ()  # The columns that a folder's name gives for all rows below it.
    _ruling_keys: Collection[str] = ()  # Those too, and any of which a sample casts doubt on that.
    _window: Window | None = None  # Of one scan.
    _check_pin: PinCheck | None = None

    def __init__(
        self,
        listing: Listing,
        format: Format,
        options: SchemaOptions,
        refuses_open: bool = False,
        survey: Survey | None = None,
    ) -> None:
        self._refuses_open, self._arguments = refuses_open and listing.storage.is_local, (format, options)
        self._listing, self.storage, self.format = listing, listing.storage, format
        self.operator = self.identity = format.operator
        self._path_column, self.is_columnar = options.path_column, format.is_columnar
        if options.schema is not None and options.overrides is not None:
            raise PlanError(f"{format.operator}: pass schema= or schema_overrides=, not both.")
        if options.sampled_files is not None and options.sampled_files < 1:
            raise PlanError(f"{format.operator}: infer_schema_files must be at least 1.")
        files, roots, others = survey or listing.survey(options.sampled_files)
        self._roots, self._is_partial = roots, bool(others)
        hive: dict[str, Any] = {}
        folders = []
        if options.hive_partitioning is not False:
            folders = sorted({_folder(file) for file in files}.union(others))
            hive = partition_schema(folders, None if options.hive_partitioning else roots)
        declared = None if options.schema is None else dict(pl.Schema(options.schema))
        self.sampled_files: list[File] = []
        self.short_years: set[str] = set()  # The guessed texts that release 0.4.0 misread as dates.
        self._reads_folders = options.hive_partitioning is not False
        # Whoever wrote a partition, its folder says what its rows have for a key that other files hold.
        own = {name for each in folders if self.is_columnar for name in last_partitions(each)}
        named = {*hive, *(key for name in own for key in partition_of(name))}
        find = partial(self._find_columns, declared=declared, hive=hive, named=named, options=options)
        most, set_aside = options.sampled_files or len(files), dict[File, str]()
        sampled, found = self._agreed_columns(find, files, most, set_aside) if named else find(files)
        self._stored = {name: dtype for name, dtype in found.items() if dtype is not None}
        chosen = {**(options.overrides if isinstance(options.overrides, Mapping) else {}), **(declared or {})}
        chosen |= options.hive_schema or {}
        self._folder_keys = named & self._stored.keys()
        asked = {
            key: each
            for key, each in pl.Schema(options.hive_schema or {}).items()
            if key in self._folder_keys
        }
        # A column that the files really hold keeps its type and its values, whatever their folders say.
        spread = islice(spread_over(files, most), most if self._folder_keys else 0)
        noted, held = self.format.keys_of(self.storage, [*spread])
        retyped = {key: dtype for key, dtype in asked.items() if key in noted}
        sampled, found, self._stored = sampled | retyped, found | retyped, self._stored | retyped
        check_dates(
            folders, {key: hive[key] for key in hive if key not in chosen and key not in self._stored}
        )
        # The columns that come from the folders' names.
        self.hive = {name: chosen.get(name, hive[name]) for name in hive if name not in self._stored}
        # Release 0.4.0 left a time's fraction of a second out of the name.
        named_only = {key for key in self._folder_keys & noted if folded(key) not in held}
        keys = {*self.hive, *(key for key in named_only if self._stored[key] != pl.Time)}
        self.window_keys = sorted(keys - repeated_keys(folders))
        below = {key for key in hive if self._stored.get(key) != pl.Time}
        self._ruling_keys = sorted((keys | below) - self._own_keys(files, keys))
        guessed = {name: dtype for name, dtype in self.hive.items() if name not in chosen}
        search_roots = None if options.hive_partitioning else roots
        if others or set_aside:
            self._check_pin = PinCheck(set_aside, folders if others else [], search_roots, guessed, {*named})
        texts = (name for name, dtype in self.hive.items() if dtype == pl.String and name not in chosen)
        self.short_years |= {name for name in texts if has_short_years(folders, name)}
        by_place = 0 if isinstance(options.overrides, Mapping) else len(options.overrides or ())
        self.guessed = [name for name in list(self._stored)[by_place:] if name not in chosen]
        columns = found | self.hive
        if unknown := [name for name in chosen if name not in columns]:
            raise PlanError(f"{format.operator}: there is no column {unknown[0]!r} among {list(columns)}.")
        if self._path_column in columns:
            raise PlanError(f"{format.operator}: there is already a column {self._path_column!r}.")
        self.schema = pl.Schema(columns | ({self._path_column: pl.String} if self._path_column else {}))
        # For fingerprints, which so stay those of runs that began before further files were searched.
        self.sampled_schema = pl.Schema({n: sampled.get(n) or dtype for n, dtype in self.schema.items()})
        more = f" and {len(listing.named) - 1} more" if len(listing.named) > 1 else ""
        self.label = f"{format.operator}({_tail(listing.named[0])}{more})"
        self.stated_options: Mapping[str, Any] = {}  # The reader's keyword arguments, as they were passed.

    @classmethod
    def of(cls, listing: Listing, format: Format, options: SchemaOptions, refuses_open: bool = False) -> Self:
        """A sampled file may be replaced before it is opened, and be of a day that no query wants."""
        for _ in range(_SURVEYS - 1):
            with suppress(DataLostError):
                return cls(listing, format, options, refuses_open)
        return cls(listing, format, options, refuses_open)

    @property
    def listing(self) -> Listing:
        return self._listing

    @property
    def has_keys(self) -> bool:
        return bool(self.hive or self._folder_keys)

    def versions_in(self, pinned: bytes) -> bytes:
        """The inodes or ETags of those files, as this process last listed them."""
        return msgspec.msgpack.encode([file.version for file in self._listing.pinned_files(pinned)])

    def _own_keys(self, files: list[File], unheld: set[str]) -> set[str]:
        """Those that the table's first file holds, or that its path names twice. No other file has a say."""
        own = set[str]()
        for file in sorted((each for each in files if each.size), key=lambda f: by_numbers(f.path))[:1]:
            own = repeated_keys([_folder(file)])
            doubted = {key: self._stored[key] for key in self._folder_keys - unheld}
            with suppress(InputError):  # It is reported if it is read.
                if doubted and self.is_columnar:
                    held = self.format.keys_of(self.storage, [file])[1]
                else:
                    held = {*map(folded, self.format.sample(self.storage, file, doubted) if doubted else ())}
                own |= {key for key in doubted if folded(key) in held}
        return own

    def _agreed_columns(
        self, find: Callable[[list[File]], _Found], files: list[File], most: int, set_aside: dict[File, str]
    ) -> _Found:
        """For a partitioned table, whose odd or damaged files must stop only the queries that read them."""

        def find_strictly(some: list[File]) -> _Found:
            found = find(some)
            for complaint in self._conflicts.values():
                raise InputError(complaint)
            return found

        try:
            sampled, found = find(files)
        except InputError:
            if not (files := agreeing(files, most, find, set_aside)):
                raise
            sampled, found = find(files)
        if self._conflicts:
            kept = agreeing(files, most, find_strictly, disputing := dict[File, str]())
            types = find(kept)[1] if kept else {}
            find(files)  # For the conflicts and the format of all samples.
            settled = {name: types[name] for name in self._conflicts if name in types}
            sampled, found, self._disputing = sampled | settled, found | settled, {e.path for e in disputing}
        return sampled, found

    def _find_columns(
        self,
        files: list[File],
        declared: dict[str, Any] | None,
        hive: Mapping[str, Any],
        named: Collection[str],
        options: SchemaOptions,
    ) -> _Found:
        """The files' columns, by the samples and after any search for the types that those lack.

        A declared one that comes from the folder names has None for a type.
        """
        self.format, self.sampled_files = self._arguments[0], []
        self._conflicts = {}
        in_files = declared and {name: dtype for name, dtype in declared.items() if name not in hive}
        most = options.sampled_files or len(files)
        count, others = 1 if declared else most, spread_over(files, most)
        spread = list(islice(others, most))
        self.format = self.format.suited_to(self.storage, spread, in_files or ())
        samples = self._samples(chain(spread, others), count, in_files)
        first = next(iter(samples.values()), {})
        if declared:
            found = {
                name: None if name in hive and name not in first else declared[name] for name in declared
            }
            return found, found
        if not samples:
            raise InputError(
                f"{files[0].path}: the input is empty, so its columns are unknown. Pass schema=."
            )
        overrides = options.overrides or {}
        if not isinstance(overrides, Mapping):
            overrides = dict(zip(first, overrides, strict=False))
        chosen = pl.Schema(overrides)
        samples = {
            path: dict(zip(spelled_as(own, chosen), own.values(), strict=True))
            for path, own in samples.items()
        }
        samples = {path: {name: chosen.get(name, own[name]) for name in own} for path, own in samples.items()}
        evidence = (
            each for own in samples.values() for each in own.items() if isinstance(each[1], frozenset)
        )
        self.short_years = {name for name, kinds in evidence if SHORT_YEARS in kinds}
        merged = self.format.rules.merge(_with_folder_keys(samples, named), self._conflicts)
        searched = {}
        for name in merged if self.is_columnar else ():
            by_path = {path: own[name] for path, own in samples.items() if name in own}
            if name not in chosen and all(map(says_nothing, by_path.values())):
                searched[name] = by_path
        merged = {
            name: self.format.unknown_type if dtype == pl.Null else dtype for name, dtype in merged.items()
        }
        if self.format.rules.missing == "insert":
            merged |= {name: dtype for name, dtype in chosen.items() if name not in hive}
        if not searched:
            return merged, merged
        files = self._listing.survey(None).files if self._is_partial else files
        further = islice(spread_over(files, SEARCHED_FOOTERS), SEARCHED_FOOTERS)
        return merged, merged | self._search_types(searched, (f for f in further if f.path not in samples))

    def _search_types(self, unknown: dict[str, dict[str, Any]], files: Iterator[File]) -> dict[str, Any]:
        """Adds to each column's samples the files that store it as another type, until one has values."""
        pending = dict(unknown)

        def types_in(file: File, declared: Mapping[str, Any] | None = unknown) -> dict[str, Any]:
            with suppress(InputError):  # It is reported if it is read.
                own = self.format.sample(self.storage, file, declared)
                return dict(zip(spelled_as(own, unknown), own.values(), strict=True))
            return {}

        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:
            each: Any = map if self.storage.is_local else pool.map
            while pending and (taken := list(islice(files, REQUESTS_AT_ONCE))):
                for file, stored in zip(taken, each(types_in, taken), strict=True):
                    for name in pending.keys() & stored.keys():
                        if stored[name] in [
                            e.dtype if isinstance(e, OnlyNulls) else e for e in pending[name].values()
                        ]:
                            continue
                        sampled = pending[name][file.path] = types_in(file, None).get(name, pl.Null())
                        if not isinstance(sampled, OnlyNulls) and not says_nothing(sampled):
                            del pending[name]
        rules = self.format.rules
        return {name: rules.common_type(name, by_path, self._conflicts) for name, by_path in unknown.items()}

    def _samples(
        self, files: Iterator[File], count: int, declared: Mapping[str, Any] | None
    ) -> dict[str, dict[str, Any]]:
        """By path, of the first so many files that are not empty."""
        samples: dict[str, dict[str, Any]] = {}
        sample = partial(self.format.sample, self.storage, declared=declared)
        with ThreadPoolExecutor(SAMPLING_THREADS) as pool:
            # Footers take too little time to gain from threads.
            each: Any = map if self.is_columnar else pool.map
            while taken := list(islice(files, count - len(samples))):
                found = zip(taken, each(sample, taken), strict=True)
                self.sampled_files += taken
                samples |= {file.path: columns for file, columns in found if columns}
        return samples

    def for_executors(self) -> Self:
        reader = copy.copy(self)
        del reader._listing  # It may name 100,000 paths.
        reader.sampled_files, reader._check_pin, reader._roots = [], None, set()
        return reader

    def pin(self, window: Window | None = None) -> bytes:
        pinned = self._listing.pin(window)
        if self._check_pin:
            self._check_pin(self._listing.pinned_files(pinned))
        if in_worker():
            self._listing.check_in_worker(pinned, window)
        return pinned

    def types(self) -> bytes:
        """What the files outside a query's window may have had a say in."""
        parts = self.schema, self.sampled_schema, self._stored, self.hive
        schemas = [pl.DataFrame(schema=dict(each)).write_ipc_stream(None).getvalue() for each in parts]
        keys = self.window_keys, sorted(self._folder_keys), self._ruling_keys
        return msgspec.msgpack.encode([schemas, self.guessed, *keys])

    def with_types(self, saved: bytes) -> Self:
        """Each file that is read must still fit them."""
        other = copy.copy(self)
        schemas, other.guessed, other.window_keys, keys, other._ruling_keys = msgspec.msgpack.decode(saved)
        other.schema, other.sampled_schema, stored, hive = (pl.read_ipc_stream(e).schema for e in schemas)
        other._stored, other.hive = dict(stored), dict(hive)
        other._folder_keys, other._check_pin = set(keys), None
        return other

    def as_of_0_7(self, pinned: bytes) -> "FileSource":
        """As that release made it from all of these files, of which it opened each that could hold a key."""
        with suppress(InputError):  # A file that is gone fails only if it is needed.
            self._listing.pin()
        survey = Survey(self._listing.pinned_files(pinned), self._roots)
        other = FileSource(self._listing, *self._arguments, self._refuses_open, survey)
        other.stated_options = self.stated_options
        other.window_keys = [key for key in other.window_keys if key in other.hive]
        return other

    def latest_files(self, filters: Filters) -> tuple[list[File], list[File]]:
        """Of the last query's files: one of each write, and in case of other names a few and the newest.

        Then those for which none of these speaks, since their names do not tell their write.
        """
        if not (files := self._listing.latest_files(filters)):
            return self.sampled_files if files is None else [], []
        newest = max(files, key=lambda file: file.modified_ns)
        by_write = {written_by(file.path): file for file in files}
        spread = islice(spread_over(files, NOTED_FOOTERS), NOTED_FOOTERS)
        some = dict.fromkeys([*spread, newest, *by_write.values()])
        return list(some), [file for file in files if not written_by(file.path) and file not in some]

    def splits(self, pinned: bytes, target_bytes: int) -> list[Split]:
        files = self._listing.pinned_files(pinned)
        return cut(self._window.files_among(files) if self._window else files, target_bytes) or [Split(0, [])]

    def refuse_losses(self, pinned: bytes, predicate: pl.Expr | None) -> None:
        """Raises if a scan with this filter would have read a partition that is gone."""
        for loss in self._listing.losses_at(pinned) if self.is_columnar else ():
            own = partition_of("/".join(last_partitions(loss.folder)))
            keys = {key: self.schema[key] for key in own if key in self.schema and self._reads_folders}
            with suppress(InputError, pl.exceptions.PolarsError):
                values = pl.DataFrame(partition_values(loss.folder, keys))
                if (tests := tests_of_keys(predicate, keys)) and values.filter(tests).is_empty():
                    continue
            raise InputError(loss.complaint)

    def scanned_for(self, predicate: pl.Expr | None, cuts_all: bool = False) -> Self:
        """Release 0.7.0 `cuts_all` folders into splits, and left it to the tasks to skip them."""
        other = copy.copy(self)
        other._listing = self._listing.scanned_for(predicate)
        other._window = None if cuts_all else Window.of(self.window_keys, self.schema, [predicate])
        return other

    def read(
        self,
        splits: Sequence[Split],
        columns: Sequence[str] | None,
        predicate: pl.Expr | None,
        tally: Tally,
        options: ScanOptions = PLAIN_SCAN,
    ) -> Generator[pl.DataFrame, None, None]:
        names = list(self.schema if columns is None else columns)
        portions = [portion for split in splits for portion in split.place]
        is_empty = True
        for frame in _coalesce(self._read(portions, names, predicate, tally, options)):
            is_empty = False
            yield frame
        if is_empty:
            yield pl.DataFrame(schema={name: self.schema[name] for name in names})

    def portions_to_fetch(
        self, splits: Sequence[Split], predicate: pl.Expr | None, options: ScanOptions
    ) -> list[Portion]:
        """Those of which `read` will want every byte."""
        portions: list[Portion] = [portion for split in splits for portion in split.place]
        if self.is_columnar:
            portions = [portion for portion in portions if portion.file.size <= WHOLE_BYTES]
        if tests := self._folder_tests(predicate, options):
            folders = dict.fromkeys(_folder(portion.file) for portion in portions)
            wanted = {
                each
                for each in folders
                if pl.DataFrame(partition_values(each, self.hive)).filter(tests).height
            }
            portions = [portion for portion in portions if _folder(portion.file) in wanted]
        return portions

    def through(self, storage: Storage) -> Self:
        other = copy.copy(self)
        other.storage = storage
        return other

    def _folder_tests(self, predicate: pl.Expr | None, options: ScanOptions) -> list[pl.Expr]:
        return tests_of_keys(predicate, self.hive) + [
            cs.by_name(keys.column).to_physical().is_between(keys.low, keys.high)
            for keys in options.key_ranges
            if keys.column in self.hive
        ]

    def _read(
        self,
        portions: list[Portion],
        columns: list[str],
        predicate: pl.Expr | None,
        tally: Tally,
        options: ScanOptions,
    ) -> Iterator[pl.DataFrame]:
        used = {*columns, *(() if predicate is None else predicate.meta.root_names())}
        needed = [name for name in self._stored if name in used] or list(self._stored)[:1]
        is_disputed = self._disputing is None or any(e.file.path in self._disputing for e in portions)
        for name in needed if is_disputed and not self.is_columnar else ():  # Others show their own types.
            if name in self._conflicts:
                raise InputError(self._conflicts[name])
        if self._ruling_keys and options.skips_unused:  # A run of 0.7.0 goes on by that release's rules.
            for folder in dict.fromkeys(_folder(each.file) for each in portions):
                for key in contested_keys(folder).intersection(self._ruling_keys):
                    raise InputError(f"{folder} gives {key!r} two values. Move that folder up.")
            self._check_held_keys(portions, needed)
        tests = self._folder_tests(predicate, options)
        calls_function = predicate is not None and has_function(predicate)
        writers = OpenWriters()

        def origin(portion: Portion) -> tuple[str, str]:
            folder = _folder(portion.file) if self.hive else ""
            return folder, portion.file.path if self._path_column in used else ""

        for (folder, path), run in groupby(portions, origin):
            partition = partition_values(folder, self.hive)
            if tests and pl.DataFrame(partition).filter(tests).is_empty():
                continue
            constants = [constant(value) for value in partition if value.name in used]
            if path and self._path_column:
                constants.append(pl.lit(path).alias(self._path_column))
            request = ReadRequest(
                self.storage,
                self._stored,
                needed,
                constants,
                predicate,
                columns,
                tally,
                self.guessed,
                options,
                self._folder_keys,
                self._reads_folders,
                calls_function,
                self._conflicts,
                self._folder_keys.intersection(self.window_keys),
            )
            wanted = list(run)
            if self._refuses_open:
                for each in dict.fromkeys(portion.file.path for portion in wanted):
                    writers.check(each)
            yield from self.format.read(wanted, request)

    def _check_held_keys(self, portions: list[Portion], needed: list[str]) -> None:
        """A sample that holds a key may stop the pruning. It must not change which value the rows have."""
        keys = self._folder_keys.intersection(self._ruling_keys, needed).difference(self.window_keys)
        for portion, key in product(portions, keys):
            if key in partition_of(folder := _folder(portion.file)):
                [value] = partition_values(folder, {key: self._stored[key]})
                own = ReadRequest(self.storage, self._stored, [key], (), None, [key], Tally(), self.guessed)
                own = replace(own, options=_SKIPS_UNUSED, folder_keys=self._folder_keys, reads_folders=True)
                if any(frame[key].ne_missing(value).any() for frame in self.format.read([portion], own)):
                    raise contradiction(portion.file.path, key)


def _folder(file: File) -> str:
    return folder_of(file.path)


def _with_folder_keys(
    samples: dict[str, dict[str, Any]], named: Collection[str]
) -> dict[str, dict[str, Any]]:
    """A file does not lack a column that other files hold, if its folder names it."""
    held = {key: columns[key] for columns in samples.values() for key in named if key in columns}
    if not held:
        return samples
    return {
        path: columns
        | {key: held[key] for key in partition_of(folder_of(path)) if key in held and key not in columns}
        for path, columns in samples.items()
    }


def _coalesce(frames: Iterable[pl.DataFrame]) -> Iterator[pl.DataFrame]:
    """Joins the small frames that tiny files give."""
    held: list[pl.DataFrame] = []
    size = 0.0
    for frame in frames:
        if frame.height:
            held.append(frame)
            size += frame.estimated_size() + (4 << 10)
        if size >= FRAME_BYTES // 8:
            yield pl.concat(held, rechunk=len(held) > 1)
            held, size = [], 0
    if held:
        yield pl.concat(held, rechunk=len(held) > 1)


def _tail(path: str) -> str:
    """Enough of a path to tell a program's inputs apart, in a narrow column."""
    parts = path.rstrip("/").split("/")
    return path if len(parts) <= 4 else "/".join(["...", *parts[-2:]])

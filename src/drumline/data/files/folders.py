"""Which files a folder or a glob stands for: not writers' leftovers, and not the files of a table format."""

import contextlib
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatchcase, translate
from itertools import product
from posixpath import basename, splitext
from typing import Literal

from drumline.data.files import late_copies
from drumline.data.files.enclosing import Enclosing, LoggedTable, table_with_log, upwards
from drumline.data.files.hive import partition_of
from drumline.data.files.late_copies import LateCopies
from drumline.data.files.lost_partitions import table_of
from drumline.data.files.partition_choice import Choice
from drumline.data.files.receipts import RECEIPT, is_within
from drumline.data.files.s3 import S3Storage, blamed
from drumline.data.files.slips import Slip, slip_at
from drumline.data.files.written_names import MARKER, PART, STAGING, is_part, marked_by
from drumline.errors import InputError
from drumline.places.leftovers import SLIPS_FOLDER, is_doubtful_name, is_left_out, is_leftover, is_partition
from drumline.places.storage import Contents, DeniedError, File, Storage
from drumline.s3.client import REQUESTS_AT_ONCE
from drumline.system.unwatched import names_in

Leftovers = Literal["auto", "skip", "read"]  # What to do with data files under doubtful names.

WILDCARD = re.compile(r"[*?\[]")
_NAME_LISTINGS = {True: 512, False: 32}  # On a disk, and on S3.
_SIGNS = ".", "_", "metadata", MARKER  # How the names begin that say what state a folder is in.


class TableError(InputError):
    """The folder is of a table format that keeps a log."""


class FolderSearch:
    """One look at a storage, in which no folder is listed twice, nor one that `choice` leaves out."""

    def __init__(self, storage: Storage, choice: Choice | None = None, large: set[str] | None = None) -> None:
        self._storage, self.choice = storage, choice
        self._large = set() if large is None else large  # Tables that are listed folder by folder.
        self.pruned: set[str] = set()
        self.has_met_partitions = self.skips_denied = False
        self._listed: dict[str, Contents] = {}
        self._narrowed: dict[str, dict[str, Contents]] = defaultdict(dict)  # By how the names begin.
        self.parts: set[File] = set()  # Of `write_parquet`, in the folders that `refuse_tables` has seen.
        self.receipts: set[File] = set()  # Likewise.
        self._slips: set[Slip] = set()  # Likewise.
        self._slips_folders: set[str] = set()  # Likewise.
        self.markers: list[str] = []  # Of unfinished writes, likewise.
        self.stagings: list[str] = []  # Likewise.
        self._searched: set[str] = set()  # The folders whose own files were asked for.
        self._asked: list[tuple[str, list[str]]] = []  # The folders and patterns of `find`.
        self._enclosing = Enclosing(storage.client if isinstance(storage, S3Storage) else None)
        self._takes_doubtful = self._met_doubtful = False

    def find(self, folder: str, pattern: list[str], leftovers: Leftovers) -> list[File]:
        """The files below the folder that match. One that looks like them is not left out on a guess."""
        self._takes_doubtful = self._met_doubtful = False
        self._asked.append((folder, pattern))
        found = set(self.matching(folder, pattern))
        if leftovers == "skip" or not self._met_doubtful:
            return list(found)
        self._takes_doubtful, endings = True, {splitext(file.path)[1] for file in found}
        searched = set(self._searched)
        others = [file for file in set(self.matching(folder, pattern)) - found if file.size]
        if leftovers == "auto":  # Those folders stay out, so their empty partitions are not the table's.
            self._searched = searched
        others = [file for file in others if not found or splitext(file.path)[1] in endings]
        if others and leftovers == "auto":
            raise InputError(
                f"{min(others).path} may be data, or by its name what a writer has left behind or not yet "
                "finished. Pass leftovers='read' to read such files, or leftovers='skip' to leave them out."
            )
        return [*found, *others]

    def has_searched(self, folder: str) -> bool:
        """Whether it has asked for the rows of this folder, or would have if the folder were there."""
        return any(
            is_within(folder, root) and _may_match(folder[len(root) :], rest) for root, rest in self._asked
        )

    def has_rows_in(self, folder: str) -> bool:
        """Also where a pattern has left them out."""
        return bool(self.aside().below(folder))

    def aside(self, choice: Choice | None = None) -> "FolderSearch":
        """Another search, which lists only the folders that this one has not."""
        other = FolderSearch(self._storage, choice, self._large)
        other._listed = self._listed
        return other

    def is_folder(self, path: str) -> bool:
        """Some tools mark an S3 folder with an empty object of the same name."""
        return any(self._list_if_allowed(path))

    def _takes(self, path: str, siblings: Collection[str] | None = None) -> bool:
        """Whether the search takes this file, or with `siblings` this folder."""
        if not (is_leftover(basename(path)) if siblings is None else is_left_out(path, siblings)):
            return True
        is_doubtful = is_doubtful_name(basename(path), is_folder=siblings is not None)
        self._met_doubtful |= is_doubtful
        if is_doubtful and self._takes_doubtful:
            return siblings is None or self.is_folder(path)  # One that may not be listed stays out.
        return False

    def below(self, folder: str) -> list[File]:
        files, pending = [], [folder]
        while pending:
            self._searched.update(pending)
            found, pending = self.for_each(self._list_tree, pending), []
            for each in found:
                files += [file for file in each.files if self._takes(file.path)]
                pending += [path for path in self._chosen(each.folders) if self._takes(path, each.folders)]
        return files

    def for_each(self, look: Callable[[str], Contents], folders: Collection[str]) -> list[Contents]:
        if self._storage.is_local or sum(each not in self._listed for each in folders) < 2:
            return list(map(look, folders))
        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as threads:
            return list(threads.map(look, folders))

    def _chosen(self, folders: list[str]) -> list[str]:
        if self.choice is None or not (partitions := {e for e in folders if is_partition(basename(e))}):
            return folders
        self.has_met_partitions = True
        self.pruned |= (others := partitions.difference(self.choice.among(partitions)))
        return [each for each in folders if each not in others]

    def pruned_in(self, root: str) -> list[str]:
        return [each for each in self.pruned if is_within(each, root)]

    def names_left_out(self, depth: int) -> list[str]:
        """One of each name: the pruned partitions and, if that takes few listings, those inside them."""
        found = {basename(each): each for each in sorted(self.pruned)}
        depths = {each: len(partition_of(each)) for each in self.pruned}
        while level := sorted(each for each in depths if depths[each] < depth):
            if len(set(level) - self._listed.keys()) > _NAME_LISTINGS[self._storage.is_local]:
                break
            for folder, contents in zip(level, self.for_each(self._list_if_allowed, level), strict=True):
                inner = depths.pop(folder) + 1
                for each in contents.folders:
                    is_new = (name := each[len(folder) + 1 :]) not in found or inner < depth
                    if is_new and is_partition(name) and not is_leftover(name) and self.has_searched(each):
                        found[name], depths[each] = each, inner
        return sorted(found.values())

    def matching(self, folder: str, pattern: list[str]) -> list[File]:
        """A folder that matches the whole pattern is read whole. As in a shell, `_*` asks for leftovers."""
        if not pattern or pattern == ["**"]:
            return self.below(folder)
        part, rest = pattern[0], pattern[1:]
        if rest and not WILDCARD.search(part):
            return self.matching(f"{folder}/{part}", rest)
        fits, wants_leftovers = re.compile(translate(part)).match, is_leftover(part)

        def matches(path: str) -> bool:
            return fits(basename(path)) is not None and (wants_leftovers or self._takes(path))

        if not rest:
            self._searched.add(folder)
        start = WILDCARD.split(part)[0]
        # A write's files are counted, so all or none of them are listed.
        start = PART if start.startswith(PART) else start
        lister = self._list_tree if part == "**" else self._list
        files, folders = self._list_starting(folder, start) if start else lister(folder)
        if part == "**":
            found, rest = self.matching(folder, rest), pattern
        else:
            found = [] if rest else [file for file in files if matches(file.path)]
        for below in self._chosen([each for each in folders if fits(basename(each))]):
            if wants_leftovers or self._takes(below, folders):
                found += self.matching(below, rest)
        return found

    def refuse_tables(self, files: Iterable[File], root: str, leftovers: Leftovers) -> None:
        """A table's folder keeps replaced and uncommitted files, which only its log tells from live ones."""
        checked: set[str] = set()
        folders = sorted({_parent(file.path) for file in files}.union(map(_parent, self.pruned_in(root))))
        for folder in folders if self._storage.is_local else [root]:  # Any local one may be a link.
            with blamed(folder):
                table = self._enclosing.table(folder, self._listed)
            if table and not is_within(folder, table.log):
                _refuse_table(table)
        for folder in folders:
            while folder not in checked and (is_partition(name := basename(folder)) or not is_leftover(name)):
                checked.add(folder)
                self._note_writes(signs := self._signs_in(folder))
                for log in signs.folders:
                    _refuse_table(table_with_log(log, self._paths_in))
                if leftovers != "skip":
                    self._refuse_unfinished_job(folder, signs)
                # The search may have begun inside the table.
                if len(folder) <= len(root) and "=" not in name:
                    break
                if (folder := _parent(folder)).endswith(":/"):  # It was a bucket.
                    break

    def slips(self) -> set[Slip]:
        self.for_each(self._list_if_allowed, self._slips_folders)
        paths = (path for folder in self._slips_folders for path in self._paths_in(folder))
        return self._slips | set(filter(None, map(slip_at, paths)))

    def is_overtaken(self, files: Iterable[File]) -> bool:
        """Whether a commit to one of these files' partitioned tables has begun since the search listed it."""
        folders = {_parent(file.path) for file in files if file.path.endswith(".parquet")} | self.pruned
        tables = {table_of(each) for each in folders if is_partition(basename(each))} & self._listed.keys()
        known = {*self.markers, *(file.path for file in self.receipts)}
        for table, start in product(tables, (MARKER, RECEIPT)):  # A marker goes after its receipt has come.
            if isinstance(self._storage, S3Storage):
                names = [basename(file.path) for file in self._storage.list_starting(table, [start]).files]
            else:
                names = [name for name in names_in(table) if name.startswith(start)]
            if not known.issuperset(f"{table}/{name}" for name in names):
                return True
        return False

    def late_copies(self) -> LateCopies:
        if self._storage.is_local:
            return LateCopies(set(), set())
        return late_copies.find(self.parts, self.markers, self.receipts, self.slips())

    def empty_partitions(self) -> list[str]:
        """Those that were searched, and hold at most leftovers. Their slips and receipts are noted."""
        partitions = sorted(each for each in self._searched if is_partition(basename(each)))
        bare = (each for each in partitions if _is_empty(self._signs_in(each)))
        empty = [each for each in bare if _is_empty(self._list_if_allowed(each))]
        for folder in empty:
            self._note_writes(self._signs_in(folder))
        # One that was written by itself may have been emptied by a write to any folder above.
        written = {_parent(file.path) for file in self.receipts}.intersection(empty)
        for above in {each for folder in written for each in upwards(folder) if each}:
            self._note_receipts(self._signs_in(above))
        return empty

    def note_writes_to(self, folder: str) -> None:
        """Or to a table of which it is a partition. The search has found no file there."""
        self._note_writes(self._signs_in(folder))
        if is_partition(basename(folder)):
            self.note_writes_to(_parent(folder))

    def _note_receipts(self, contents: Contents) -> None:
        self.receipts |= {file for file in contents.files if basename(file.path).startswith(RECEIPT)}

    def _note_writes(self, contents: Contents) -> None:
        self.parts |= {file for file in contents.files if is_part(file.path)}
        self._note_receipts(contents)
        self._slips |= {slip for file in contents.files if (slip := slip_at(file.path))}
        self._slips_folders |= {path for path in contents.folders if basename(path) == SLIPS_FOLDER}
        self.markers += [file.path for file in contents.files if marked_by(file.path)]
        self.stagings += [path for path in contents.folders if basename(path).startswith(STAGING)]

    def _refuse_unfinished_job(self, folder: str, signs: Contents) -> None:
        """Spark and Hadoop move a job's files out of `_temporary`, and then write `_SUCCESS`."""
        if (staged := f"{folder}/_temporary") not in signs.folders:
            return
        ends = (file.modified_ns for file in signs.files if basename(file.path) == "_SUCCESS")
        ended_ns, pending = max(ends, default=-1), [staged]
        while pending:
            found = self._list_if_allowed(pending.pop())
            pending += found.folders
            if late := [file.path for file in found.files if file.modified_ns > ended_ns]:
                raise InputError(
                    f"{folder} may lack rows: a Spark or Hadoop job is still writing there, or has failed, "
                    f"as {late[0]} shows. Wait for the job, or run it again. To read the other files as they "
                    "are, pass leftovers='skip'."
                )

    def _paths_in(self, folder: str) -> list[str]:
        return [file.path for file in self._list_if_allowed(folder).files]

    def _signs_in(self, folder: str) -> Contents:
        """At least the names that begin with one of `_SIGNS`, and any that the search has listed there."""
        if folder in self._listed:
            return self._listed[folder]
        with contextlib.suppress(DeniedError):
            return self._list_starting(folder, next(iter(self._narrowed[folder]), MARKER))
        return Contents([], [])

    def _list_starting(self, folder: str, start: str) -> Contents:
        """An S3 folder may hold years of files, which come a thousand at a time."""
        if folder in self._listed or not isinstance(self._storage, S3Storage):
            return self._list(folder)
        if start not in (known := self._narrowed[folder]):
            known[start] = self._storage.list_starting(folder, {start, *_SIGNS})
        return known[start]

    def _list_if_allowed(self, folder: str) -> Contents:
        """A user may have no rights to the folders above the input."""
        with contextlib.suppress(DeniedError):
            return self._list(folder)
        return Contents([], [])

    def _list(self, folder: str) -> Contents:
        if folder not in self._listed:
            self._listed |= self._storage.list(folder, False)
        return self._listed[folder]

    def _list_tree(self, folder: str) -> Contents:
        """On S3 the folders below come too, unless they are of a large table, of which few may be wanted."""
        with contextlib.suppress(*[DeniedError] * (self.skips_denied and is_partition(basename(folder)))):
            if folder not in self._listed and isinstance(self._storage, S3Storage):
                if self.choice is None or folder not in self._large:
                    self._listed |= self._storage.list(
                        folder, True, self.choice.may_leave_out if self.choice else None
                    )
                if folder not in self._listed:
                    self._large.add(folder)
            return self._list(folder)
        return Contents([], [])


def _refuse_table(table: LoggedTable | None) -> None:
    if table:
        raise TableError(
            f"{table.folder} is {table.kind}, as its folder {basename(table.log)} shows. Not all of its "
            f"files hold live rows. {table.advice}."
        )


def _may_match(below: str, pattern: list[str]) -> bool:
    """`below` is the end of a folder's path, from its first slash."""
    for name, part in zip(below.split("/")[1:], pattern, strict=False):
        if part == "**" or not fnmatchcase(name, part):
            return part == "**"
    return True


def _is_empty(contents: Contents) -> bool:
    has_folders = any(basename(each) != SLIPS_FOLDER for each in contents.folders)
    return not has_folders and all(is_leftover(basename(file.path)) for file in contents.files)


def _parent(path: str) -> str:
    return path.rpartition("/")[0]

"""Which files a folder or a glob stands for: not writers' leftovers, and not the files of a table format."""

import contextlib
import re
from collections.abc import Collection, Iterable
from fnmatch import translate
from posixpath import basename

from drumline.data.io.storage import Contents, DeniedError, File, Storage
from drumline.data.io.written_names import marked_by
from drumline.errors import InputError

WILDCARD = re.compile(r"[*?\[]")
_LEFTOVER = re.compile(
    r"""
      ^\. | ^_[^=]*$                                   # As Spark, which keeps partitions such as `_id=3`.
    | (\._COPYING_ | \.tmp | \.inprogress)$            # Hadoop, Flume and HBase, still writing.
    | (\.\w+\.part | \.partial | \.filepart | \.crdownload)$  # Downloads and rclone, still writing.
    | _\$folder\$$                                     # EMR's marker of a folder.
    | ^~\$ | ~$ | ^(Thumbs\.db | desktop\.ini)$        # Office's locks, editors' backups, and Windows.
    """,
    re.VERBOSE | re.IGNORECASE,
)
_NUMBER_OR_DATE = re.compile("[0-9-]+|__HIVE_DEFAULT_PARTITION__")
# By the folder that holds a table's log: what it is, and how to get at its rows.
_TABLES = {
    "_delta_log": ("a Delta Lake table", "pl.scan_delta(path).sink_parquet(...)"),
    ".hoodie": ("a Hudi table", "Spark or the hudi package"),
    "_spark_metadata": ("the output of a Spark stream", "Spark"),
    "metadata": ("an Iceberg table", "pl.scan_iceberg(table).sink_parquet(...)"),
}


def is_leftover(name: str) -> bool:
    """What writers keep beside their data, such as `_SUCCESS`, and what they have not finished."""
    return _LEFTOVER.search(name) is not None


def _is_left_out(folder: str, siblings: Collection[str]) -> bool:
    """A partition's value may end in anything, as `state=upload.partial` does."""
    if not is_leftover(name := basename(folder)):
        return False
    if not is_partition(name):
        return True
    stem = folder[: -len(name)] + _LEFTOVER.sub("", name)
    key, _, value = basename(stem).partition("=")
    if is_number := _NUMBER_OR_DATE.fullmatch(value):
        names = (each for each in map(basename, siblings) if each.startswith(f"{key}="))
        finished = [each.partition("=")[2] for each in names if not is_leftover(each)]
        if finished and all(map(_NUMBER_OR_DATE.fullmatch, finished)):
            return True  # The key has numbers or dates, and this is none.
    if is_number or stem in siblings:
        raise InputError(
            f"{folder} may be a partition, or what a writer has not finished of {basename(stem)}. Pass a "
            "list of the folders to read, with hive_partitioning=True."
        )
    return False


def is_partition(name: str) -> bool:
    return "=" in name[1:] and not name.startswith(".")


class FolderSearch:
    """One look at a storage, in which no folder is listed twice."""

    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._listed: dict[str, Contents] = {}
        self.markers: list[str] = []  # Of unfinished writes, in the folders that `refuse_tables` has seen.

    def below(self, folder: str) -> list[File]:
        files, pending = [], [folder]
        while pending:
            found = self._list(pending.pop(), is_tree_wanted=True)
            files += [file for file in found.files if not is_leftover(basename(file.path))]
            pending += [path for path in found.folders if not _is_left_out(path, found.folders)]
        return files

    def matching(self, folder: str, pattern: list[str]) -> list[File]:
        """A folder that matches the whole pattern is read whole. As in a shell, `_*` asks for leftovers."""
        if not pattern or pattern == ["**"]:
            return self.below(folder)
        part, rest = pattern[0], pattern[1:]
        if rest and not WILDCARD.search(part):
            return self.matching(f"{folder}/{part}", rest)
        fits, wants_leftovers = re.compile(translate(part)).match, is_leftover(part)

        def matches(name: str) -> bool:
            return fits(name) is not None and (wants_leftovers or not is_leftover(name))

        files, folders = self._list(folder, is_tree_wanted=part == "**")
        if part == "**":
            found, rest = self.matching(folder, rest), pattern
        else:
            found = [] if rest else [file for file in files if matches(basename(file.path))]
        for below in folders:
            if fits(basename(below)) and (wants_leftovers or not _is_left_out(below, folders)):
                found += self.matching(below, rest)
        return found

    def refuse_tables(self, files: Iterable[File], root: str) -> None:
        """A table's folder keeps replaced and uncommitted files, which only its log tells from live ones."""
        checked: set[str] = set()
        for folder in sorted({_parent(file.path) for file in files}):
            while folder not in checked and (is_partition(name := basename(folder)) or not is_leftover(name)):
                checked.add(folder)
                self._refuse_table(folder)
                # The search may have begun inside the table: in a partition, or in Iceberg's `data`.
                if len(folder) <= len(root) and "=" not in name and name != "data":
                    break
                if (folder := _parent(folder)).endswith(":/"):  # It was a bucket.
                    break

    def _refuse_table(self, folder: str) -> None:
        contents = self._list_if_allowed(folder)
        self.markers += [file.path for file in contents.files if marked_by(file.path)]
        for log in contents.folders:
            if (name := basename(log)) not in _TABLES:
                continue
            if name != "metadata" or any(
                ".metadata.json" in f.path for f in self._list_if_allowed(log).files
            ):
                kind, tool = _TABLES[name]
                raise InputError(
                    f"{folder} is {kind}, as its folder {name} shows. Not all of its files hold live rows. "
                    f"Export the table with {tool}, or pass a list of the files to read."
                )

    def _list_if_allowed(self, folder: str) -> Contents:
        """A user may have no rights to the folders above the input."""
        with contextlib.suppress(DeniedError):
            return self._list(folder, is_tree_wanted=False)
        return Contents([], [])

    def _list(self, folder: str, is_tree_wanted: bool) -> Contents:
        if folder not in self._listed:
            self._listed |= self._storage.list(folder, is_tree_wanted)
        return self._listed[folder]


def _parent(path: str) -> str:
    return path.rpartition("/")[0]

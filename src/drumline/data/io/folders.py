"""Which files a folder or a glob stands for: not writers' leftovers, and not the files of a table format."""

import contextlib
import re
from collections.abc import Collection, Iterable
from fnmatch import translate
from posixpath import basename, splitext
from typing import Literal

from drumline.data.io.storage import Contents, DeniedError, File, Storage
from drumline.data.io.written_names import STAGING, marked_by
from drumline.errors import InputError

Leftovers = Literal["auto", "skip", "read"]  # What to do with data files under doubtful names.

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
# The names with an underscore that writers are known to use. Any other may be a user's own.
_WRITERS_OWN = re.compile(
    r"""_(
      SUCCESS.* | temporary | (temp|tmp|staging|scratch|started|committed)([-_.].*|[0-9.].*)? | task_tmp.*
    | (common_|spark_)?metadata(\..*)? | manifest.* | symlink_format_manifest | delta_log | change_data | logs
    | impala_insert_staging | copy_temp | _MACOSX | _pycache__ | _magic.*
    )""",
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


def _is_doubtful(name: str, is_folder: bool) -> bool:
    """Whether a leftover's name may as well be one that a user chose, as `_2027.csv` or `sales.tmp/` may."""
    if name.startswith((".", "~$")) or _WRITERS_OWN.fullmatch(name):
        return False
    return not is_partition(name) if is_folder else not is_leftover(name.lstrip("_"))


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
        self.stagings: list[str] = []  # Likewise.
        self._takes_doubtful = self._met_doubtful = False

    def find(self, folder: str, pattern: list[str], leftovers: Leftovers) -> list[File]:
        """The files below the folder that match. One that looks like them is not left out on a guess."""
        self._takes_doubtful = self._met_doubtful = False
        found = set(self.matching(folder, pattern))
        if leftovers == "skip" or not self._met_doubtful:
            return list(found)
        self._takes_doubtful, endings = True, {splitext(file.path)[1] for file in found}
        others = [file for file in set(self.matching(folder, pattern)) - found if file.size]
        others = [file for file in others if not found or splitext(file.path)[1] in endings]
        if others and leftovers == "auto":
            raise InputError(
                f"{min(others).path} may be data, or by its name what a writer has left behind or not yet "
                "finished. Pass leftovers='read' to read such files, or leftovers='skip' to leave them out."
            )
        return [*found, *others]

    def is_folder(self, path: str) -> bool:
        """Some tools mark an S3 folder with an empty object of the same name."""
        return any(self._list_if_allowed(path))

    def _takes(self, path: str, siblings: Collection[str] | None = None) -> bool:
        """Whether the search takes this file, or with `siblings` this folder."""
        if not (is_leftover(basename(path)) if siblings is None else _is_left_out(path, siblings)):
            return True
        is_doubtful = _is_doubtful(basename(path), is_folder=siblings is not None)
        self._met_doubtful |= is_doubtful
        if is_doubtful and self._takes_doubtful:
            return siblings is None or self.is_folder(path)  # One that may not be listed stays out.
        return False

    def below(self, folder: str) -> list[File]:
        files, pending = [], [folder]
        while pending:
            found = self._list(pending.pop(), is_tree_wanted=True)
            files += [file for file in found.files if self._takes(file.path)]
            pending += [path for path in found.folders if self._takes(path, found.folders)]
        return files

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

        files, folders = self._list(folder, is_tree_wanted=part == "**")
        if part == "**":
            found, rest = self.matching(folder, rest), pattern
        else:
            found = [] if rest else [file for file in files if matches(file.path)]
        for below in folders:
            if fits(basename(below)) and (wants_leftovers or self._takes(below, folders)):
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

    def note_writes_to(self, folder: str) -> None:
        """Or to a table of which it is a partition. The search has found no file there."""
        self._note_writes(self._list_if_allowed(folder))
        if is_partition(basename(folder)):
            self.note_writes_to(_parent(folder))

    def _note_writes(self, contents: Contents) -> None:
        self.markers += [file.path for file in contents.files if marked_by(file.path)]
        self.stagings += [path for path in contents.folders if basename(path).startswith(STAGING)]

    def _refuse_table(self, folder: str) -> None:
        self._note_writes(contents := self._list_if_allowed(folder))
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

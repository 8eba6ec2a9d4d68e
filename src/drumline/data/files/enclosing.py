"""The folders that enclose a folder, the writes to them, and the tables of other formats among them."""

import contextlib
import os
import re
import stat
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from itertools import chain, takewhile
from posixpath import basename, dirname
from typing import NamedTuple, TypeVar

from drumline.data.files.written_names import STAGING
from drumline.places.leftovers import is_partition
from drumline.places.storage import Contents
from drumline.s3.client import REQUESTS_AT_ONCE, SCHEME, S3Client
from drumline.s3.errors import BadKeysError
from drumline.system import unwatched

T = TypeVar("T")

# By the folder that holds a table's log: what it is, and how to get at its rows.
_TABLES = {
    "_delta_log": ("a Delta Lake table", "Read it with dl.read_delta"),
    ".hoodie": ("a Hudi table", "Export it with Spark or the hudi package"),
    "_spark_metadata": ("the output of a Spark stream", "Export it with Spark"),
    "metadata": ("an Iceberg table", "Read it with dl.read_iceberg"),
}
_ICEBERG_FILE = re.compile(r"(v?\d+|[0-9a-f]{8})[-.](.*\.)?metadata\.json")  # By version, or by UUID.


class LoggedTable(NamedTuple):
    log: str
    kind: str
    advice: str

    @property
    def folder(self) -> str:
        return dirname(self.log)


def table_with_log(log: str, names_in: Callable[[str], Iterable[str]]) -> LoggedTable | None:
    """The table that keeps its log in this folder, which exists."""
    if (name := basename(log)) not in _TABLES:
        return None
    if name == "metadata" and not any(_ICEBERG_FILE.match(basename(each)) for each in names_in(log)):
        return None
    return LoggedTable(log, *_TABLES[name])


def upwards(folder: str) -> Iterator[str]:
    """The folder and each one above it, as far as its bucket. A disk's root is the empty text."""
    while True:
        yield folder
        folder, has_parent, _ = folder.rpartition("/")
        if not has_parent or folder.endswith(":/"):
            return


class Enclosing:
    """One look, as far as the user has the right. Logs are asked for by name, since a folder may be huge."""

    def __init__(self, s3: S3Client | None) -> None:
        self._s3, self._plain = s3, set[str]()
        self._real = cache(os.path.realpath)  # Of parents, which a table's partitions share.

    def folders(self, folder: str) -> list[str]:
        """With the folder itself. A link may lead into a table, or out of one."""
        return list(dict.fromkeys([*upwards(folder), *upwards(self._resolved(folder))]))

    def _resolved(self, folder: str) -> str:
        above, _, name = folder.rpartition("/")
        if self._s3:
            return folder
        is_own = is_partition(name) and not os.path.islink(folder)
        return os.path.join(self._real(above or "/"), name) if is_own else os.path.realpath(folder or "/")

    def table(self, folder: str, listed: Mapping[str, Contents] | None = None) -> LoggedTable | None:
        """No request asks for a log that the `listed` folders are known to lack."""
        both = dict.fromkeys([folder, self._resolved(folder)])
        chains = (takewhile(lambda e: e not in self._plain, upwards(f)) for f in both)
        unseen = list(dict.fromkeys(chain.from_iterable(chains)))
        logs = [
            f"{each}/{name}"
            for each in unseen
            for name in _TABLES
            if not listed or each not in listed or f"{each}/{name}" in listed[each].folders
        ]
        table = next(filter(None, self._for_each(self._table_at, logs)), None)
        self._plain.update(() if table else unseen)
        return table

    def stagings_above(self, folder: str) -> set[str]:
        """Those of the writes to the folders that enclose this one."""
        above = self.folders(folder)
        if not self._s3:
            above, folder = [os.path.realpath(each or "/") for each in above], os.path.realpath(folder)
        return set(chain.from_iterable(self._for_each(self._stagings_in, set(above) - {folder})))

    def _for_each(self, look: Callable[[str], T], paths: Iterable[str]) -> Iterable[T]:
        if not self._s3:
            return map(look, paths)
        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as threads:
            return threads.map(look, paths)

    def _stagings_in(self, folder: str) -> list[str]:
        with contextlib.suppress(PermissionError, FileNotFoundError, BadKeysError):
            if self._s3:
                found = self._s3.list(folder, False, STAGING)
                return [each.removeprefix(SCHEME) for each in found if isinstance(each, str)]
            if not os.stat(folder).st_mode & stat.S_ISVTX:  # Anyone could leave a plan in `/tmp`.
                names = unwatched.names_in(folder)
                paths = (os.path.join(folder, name) for name in names if name.startswith(STAGING))
                return [path for path in paths if os.access(path, os.R_OK | os.W_OK)]
        return []

    def _table_at(self, log: str) -> LoggedTable | None:
        with contextlib.suppress(PermissionError, BadKeysError):
            if any(self._names_in(log)) if self._s3 else os.path.isdir(log):
                return table_with_log(log, self._names_in)
        return None

    def _names_in(self, folder: str) -> Iterable[str]:
        if not self._s3:
            return os.listdir(folder)
        return (each if isinstance(each, str) else each.path for each in self._s3.list(folder, False))

"""The folders that enclose a folder, the writes to them, and the tables of other formats among them."""

import contextlib
import os
import re
import stat
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from posixpath import basename, dirname
from typing import NamedTuple

from drumline.data.files.written_names import STAGING
from drumline.places.storage import Contents
from drumline.s3.client import REQUESTS_AT_ONCE, SCHEME, S3Client
from drumline.s3.errors import BadKeysError
from drumline.system import unwatched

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

    def folders(self, folder: str) -> list[str]:
        """With the folder itself. A link may lead into a table, or out of one."""
        real = folder if self._s3 else os.path.realpath(folder or "/")
        return list(dict.fromkeys([*upwards(folder), *upwards(real)]))

    def table(self, folder: str, listed: Mapping[str, Contents] | None = None) -> LoggedTable | None:
        """No request asks for a log that the `listed` folders are known to lack."""
        unseen = [each for each in self.folders(folder) if each not in self._plain]
        logs = [f"{each}/{name}" for each in unseen for name in _TABLES]
        if self._s3 and listed:
            logs = [log for log in logs if dirname(log) not in listed or log in listed[dirname(log)].folders]
        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as threads:
            table = next(filter(None, (threads.map if self._s3 else map)(self._table_at, logs)), None)
        self._plain.update(() if table else unseen)
        return table

    def stagings_above(self, folder: str) -> set[str]:
        """Those of the writes to the folders that enclose this one."""
        above = self.folders(folder)
        if not self._s3:
            above, folder = [os.path.realpath(each or "/") for each in above], os.path.realpath(folder)
        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as threads:
            found = (threads.map if self._s3 else map)(self._stagings_in, set(above) - {folder})
            return set(chain.from_iterable(found))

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

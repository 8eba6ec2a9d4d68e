"""After a loss: the ways in which a loop can learn of lost steps' work without reading a file."""

import os
import sys
from collections.abc import Callable, Iterator
from functools import wraps
from types import FrameType
from typing import Any, Self


def hide_files(is_hidden: Callable[[str], bool]) -> None:
    """From Python's tests of a path and its listings, but not from Drumline's own."""

    def hides(*parts: Any) -> bool:
        is_named = not isinstance(parts[0], int)
        return is_named and not _is_asked_by_drumline() and is_hidden(os.path.join(*map(os.fsdecode, parts)))

    def status(found: Any, path: Any) -> Any:
        if hides(path):
            raise FileNotFoundError(2, os.strerror(2), os.fspath(path))
        return found

    _follow("stat", status)
    _follow("lstat", status)
    _follow("access", lambda found, path: found and not hides(path))
    _follow("listdir", lambda found, path: [name for name in found if not hides(path, name)])
    _follow("scandir", lambda found, path: _Entries(found, lambda entry: not hides(path, entry.name)))


def watch_databases(sqlite: Any, on_connect: Callable[[str, FrameType], Callable[[], None] | None]) -> None:
    """`on_connect` gets the path and the caller. It may return what to call before a table is read."""

    @wraps(connect := sqlite.connect)
    def watched(database: Any, *arguments: Any, **options: Any) -> Any:
        before_read = on_connect(os.fsdecode(database), sys._getframe(1))
        if before_read and len(arguments) < 6:  # A statement that set-up has cached would not be asked about.
            options["cached_statements"] = 0
        connection = connect(database, *arguments, **options)

        def authorise(action: int, table: str, *_: object) -> Any:
            if before_read and action == sqlite.SQLITE_READ and not table.startswith("sqlite_"):
                before_read()
            return sqlite.SQLITE_OK

        if before_read:
            connection.set_authorizer(authorise)
        return connection

    sqlite.connect = watched


def _follow(name: str, amend: Callable[[Any, Any], Any]) -> None:
    @wraps(call := getattr(os, name))
    def amended(path: Any = ".", *arguments: Any, **options: Any) -> Any:
        found = call(path, *arguments, **options)
        return amend(found, "." if path is None else path) if options.get("dir_fd") is None else found

    for calls in os.supports_dir_fd, os.supports_effective_ids, os.supports_fd, os.supports_follow_symlinks:
        calls.update([amended] if call in calls else [])
    setattr(os, name, amended)


class _Entries:
    def __init__(self, entries: Any, is_shown: Callable[[Any], bool]) -> None:
        self.close = entries.close
        self._shown: Iterator[Any] = filter(is_shown, entries)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Any:
        return next(self._shown)

    __enter__ = __iter__

    def __exit__(self, *_: object) -> None:
        self.close()


def _is_asked_by_drumline() -> bool:
    frame: FrameType | None = sys._getframe(1)
    while frame:
        package = (module := str(frame.f_globals.get("__name__"))).partition(".")[0]
        if module != __name__ and package not in sys.stdlib_module_names:
            return package == "drumline"
        frame = frame.f_back
    return False

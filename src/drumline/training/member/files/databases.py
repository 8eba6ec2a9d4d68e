"""SQLite opens its file to read and write alike, so only SQLite can say that a table is read."""

import os
import re
import sys
from collections.abc import Callable
from functools import wraps
from types import FrameType
from typing import Any
from urllib.parse import unquote, urlsplit

from drumline.runtime.ownership import is_users

BeforeRead = Callable[[], None]


def watch_databases(
    sqlite: Any, on_connect: Callable[[str, FrameType], BeforeRead | None], unwatched: set[BeforeRead]
) -> None:
    """`on_connect` gets the path and the caller. It may return what to call before a table is read.

    That goes to `unwatched` for a connection that did not come from `connect`. The interpreter tells of those
    too, but before they can take an authoriser.
    """

    connect = sqlite.connect

    def watched(database: Any, *arguments: Any, **options: Any) -> Any:
        before_read = on_connect(_path_in(database), sys._getframe(1))
        if before_read and len(arguments) < 6:  # A statement that set-up has cached would not be asked about.
            options["cached_statements"] = 0
        if before_read and len(arguments) < 5:
            options.setdefault("factory", _counting_class(sqlite, before_read))
        connection = connect(database, *arguments, **options)
        if before_read:
            _watch_statements(sqlite, connection, before_read)
        return connection

    def on_event(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "sqlite3.connect" and not _is_inside(watched.__code__, caller := sys._getframe(1)):
            unwatched.update(filter(None, [on_connect(_path_in(arguments[0]), caller)]))

    wraps(connect)(watched)
    for module in filter(None, [sqlite, *map(sys.modules.get, ("sqlite3", "sqlite3.dbapi2"))]):
        vars(module)["connect"] = watched
    sys.addaudithook(on_event)


def _watch_statements(sqlite: Any, connection: Any, before_read: BeforeRead) -> None:
    """What a write reads reaches the loop through `RETURNING`. A library uses that for its own ids."""
    kinds = sqlite.SQLITE_SELECT, sqlite.SQLITE_INSERT, sqlite.SQLITE_UPDATE, sqlite.SQLITE_DELETE
    kind = 0  # Of the statement.

    def authorise(action: int, table: str, *_: object) -> Any:
        nonlocal kind
        kind = action if action in kinds else kind
        is_query = (kind, action) == (sqlite.SQLITE_SELECT, sqlite.SQLITE_READ)
        if is_query and not table.startswith("sqlite_"):
            before_read()
        return sqlite.SQLITE_OK

    def before_statement(text: str) -> None:
        if re.search(r"\breturning\b", re.sub("'[^']*'", "", text), re.IGNORECASE) and _is_by_user():
            before_read()

    connection.set_authorizer(authorise)
    connection.set_trace_callback(before_statement)


def _counting_class(sqlite: Any, before_read: BeforeRead) -> type:
    """Of a connection for which the user's look at `rowcount` is a read."""

    def rowcount(cursor: Any) -> Any:
        if _is_by_user():
            before_read()
        return sqlite.Cursor.rowcount.__get__(cursor)

    counting = type("Cursor", (sqlite.Cursor,), {"rowcount": property(rowcount), "__module__": "sqlite3"})
    methods = {
        "__module__": "sqlite3",
        "cursor": lambda self, factory=counting: sqlite.Connection.cursor(self, factory),
        "execute": lambda self, *arguments: self.cursor().execute(*arguments),
        "executemany": lambda self, *arguments: self.cursor().executemany(*arguments),
    }
    return type("Connection", (sqlite.Connection,), methods)


def _is_by_user() -> bool:
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_globals is globals():
        frame = frame.f_back
    return bool(frame and is_users(frame.f_globals.get("__name__")))


def _is_inside(code: object, frame: FrameType | None) -> bool:
    while frame and frame.f_code is not code:
        frame = frame.f_back
    return bool(frame)


def _path_in(database: Any) -> str:
    name = os.fsdecode(database)
    return unquote(urlsplit(name).path) if name.startswith("file:") else name

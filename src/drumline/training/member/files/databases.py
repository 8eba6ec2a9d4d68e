"""SQLite opens its file to read and write alike, so only SQLite can say that a table is read."""

import os
import sys
from collections.abc import Callable
from functools import wraps
from types import FrameType
from typing import Any


def watch_databases(sqlite: Any, on_connect: Callable[[str, FrameType], Callable[[], None] | None]) -> None:
    """`on_connect` gets the path and the caller. It may return what to call before a table is read."""

    @wraps(connect := sqlite.connect)
    def watched(database: Any, *arguments: Any, **options: Any) -> Any:
        before_read = on_connect(os.fsdecode(database), sys._getframe(1))
        if before_read and len(arguments) < 6:  # A statement that set-up has cached would not be asked about.
            options["cached_statements"] = 0
        connection = connect(database, *arguments, **options)
        kinds = sqlite.SQLITE_SELECT, sqlite.SQLITE_INSERT, sqlite.SQLITE_UPDATE, sqlite.SQLITE_DELETE
        kind = 0  # Of the statement. What an update reads does not reach the loop.

        def authorise(action: int, table: str, *_: object) -> Any:
            nonlocal kind
            kind = action if action in kinds else kind
            is_query = (kind, action) == (sqlite.SQLITE_SELECT, sqlite.SQLITE_READ)
            if before_read and is_query and not table.startswith("sqlite_"):
                before_read()
            return sqlite.SQLITE_OK

        if before_read:
            connection.set_authorizer(authorise)
        return connection

    sqlite.connect = watched

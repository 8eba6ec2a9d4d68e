"""Stops a repeated set-up before it destroys a file, which may by now hold other work's output."""

import contextlib
import functools
import os
import sys
from collections.abc import Iterator
from contextvars import ContextVar
from pathlib import Path
from typing import Any

from drumline.errors import Error

# By audit event, the places of each path and of the descriptor of that path's folder.
_PATHS: dict[str, list[tuple[int, int | None]]] = {
    "open": [(0, None)],
    "os.mkdir": [(0, 2)],
    "os.remove": [(0, 1)],
    "os.rename": [(0, 2), (1, 3)],
    "os.truncate": [(0, None)],
    "shutil.rmtree": [(0, 1)],
}


class WouldDestroyError(Error):
    pass


class _Stop(BaseException):
    """The set-up's own `except Exception` must not take it for a failure."""


_new: ContextVar[set[Path] | None] = ContextVar("the files that the set-up has made", default=None)


@contextlib.contextmanager
def files_spared(advice: str) -> Iterator[None]:
    _listen()
    token = _new.set(set())
    try:
        yield
    except _Stop as stop:
        raise WouldDestroyError(f"repeating a set-up would delete or overwrite {stop}. {advice}") from None
    finally:
        _new.reset(token)


@functools.cache
def _listen() -> None:
    sys.addaudithook(_on_event)


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in _PATHS or (new := _new.get()) is None:
        return
    for at, folder_at in _PATHS[event]:
        if isinstance(arguments[at], int):
            continue
        folder = arguments[folder_at] if folder_at else None
        above = "" if folder is None or folder < 0 else f"/proc/self/fd/{folder}"
        path = Path(above, os.fsdecode(arguments[at])).resolve()
        if ".pyc" in path.suffixes:
            continue
        if not path.exists():
            new.add(path)
        elif event != "os.mkdir" and (event != "open" or arguments[2] & os.O_TRUNC):
            is_its_own = not new.isdisjoint((path, *path.parents))
            if not is_its_own and (path.is_dir() or (path.is_file() and path.stat().st_size)):
                raise _Stop(path)  # An empty file may go, as a lock's does.

"""Paths that the user's code only tests for or lists, by which it may choose what to do.

Only Python knows whom its own tests serve. Those of other code reach the watcher through `libc_shim`.
"""

import contextlib
import functools
import os
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

from drumline.runtime.ownership import PYTHONS_FOLDERS, is_users
from drumline.runtime.reruns import clock, files, fresh
from drumline.runtime.reruns.file_watcher import MOST_FILES

# What a tracker keeps in local files is its server's, which no watch sees either.
TRACKERS = frozenset(
    {"aim", "clearml", "comet_ml", "mlflow", "neptune", "tensorboard", "tensorboardX", "wandb"}
)
_NOT_FOR_THE_USER = TRACKERS | {"drumline", "importlib", "_frozen_importlib_external", "inspect", "linecache"}
_NO_DATA = *PYTHONS_FOLDERS, "/proc/", "/sys/", "/dev/", os.path.expanduser("~/.cache/")
_MOST_SOURCES = 32

# What the program itself has looked at so far.
_listed: set[str] = set()
_read: set[str] = set()  # Through Python.
_queried: set[str] = set()  # A file of each source that it has found in place.

_listeners: list[Callable[[str], None]] = []  # A wrapper for each would hide the caller from the others.


def watch_tests(tell: Callable[[str], None]) -> None:
    """From now on, `tell` hears of each path whose status is asked for the user's code."""

    def wrap(name: str) -> None:
        test = getattr(os, name)

        @functools.wraps(test)
        def watched(path: Any, *arguments: Any, **options: Any) -> Any:
            if options.get("dir_fd") is None and (found := users_path(path, sys._getframe().f_back)):
                for listener in _listeners:
                    listener(found)
            return test(path, *arguments, **options)

        watched.__module__ = "os"  # So that it is pickled by its name.
        for able in (
            os.supports_fd,
            os.supports_dir_fd,
            os.supports_follow_symlinks,
            os.supports_effective_ids,
        ):
            able.update([watched] * (test in able))
        setattr(os, name, watched)

    for name in () if _listeners else ("stat", "lstat", "access", "readlink"):
        wrap(name)
    _listeners.append(tell)


def watch_program() -> None:
    """Call it before the program runs."""

    def on_event(event: str, arguments: tuple[Any, ...]) -> None:
        is_listing = event in ("os.listdir", "os.scandir")
        if is_listing and (path := users_path(arguments[0] or ".", sys._getframe().f_back)):
            _listed.add(os.path.realpath(path))
        elif event == "open" and not arguments[2] & (os.O_WRONLY | os.O_TRUNC) and len(_read) < MOST_FILES:
            _add(_read, users_path(arguments[0], sys._getframe().f_back))

    sys.addaudithook(on_event)


def note_source(first_file: str) -> None:
    if files.changed_at(first_file) < clock.of_host(fresh.began_at()):
        _add(_queried, files.name_of(first_file))


def sources() -> list[str]:
    """A program may mark its input as done by moving it away."""
    return sorted(_queried.copy())[:_MOST_SOURCES]


def read_files() -> list[str]:
    return sorted(map(files.name_of, filter(os.path.isfile, _read.copy())))


def listed_folders() -> list[str]:
    return sorted(_listed.copy())


def has_listed(folder: str) -> bool:
    """Whether the program itself has, by whichever link."""
    return os.path.realpath(folder) in _listed


def _add(paths: set[str], path: str) -> None:
    if len(paths) < MOST_FILES:
        paths.add(path)


def is_for_user(frame: FrameType | None) -> bool:
    while frame:
        module = frame.f_globals.get("__name__") or "__main__"
        if (package := module.partition(".")[0]) in _NOT_FOR_THE_USER:
            return False
        if package not in sys.stdlib_module_names and is_users(module):
            break
        frame = frame.f_back
    return True


def users_path(name: object, frame: FrameType | None) -> str:
    """Empty unless it may be data, and that frame works for the user's code."""
    if not (isinstance(name, str | bytes | os.PathLike) and is_for_user(frame)):
        return ""
    with contextlib.suppress(OSError, UnicodeError):  # The working folder is gone, or the name is no text.
        path = os.path.abspath(os.fsdecode(name))
        return "" if path.startswith(_NO_DATA) or b"\0" in path.encode() or len(path) > 4096 else path
    return ""

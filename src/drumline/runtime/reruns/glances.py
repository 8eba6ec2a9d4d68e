"""Paths that the user's code only tests for or lists, by which it may choose what to do.

The kernel is not asked about `stat`: a signal can fail a call that waits, and `exists` would then say no.
"""

import contextlib
import functools
import hashlib
import os
import sys
from collections.abc import Callable, Iterable
from types import FrameType
from typing import Any

from drumline.runtime.ownership import PYTHONS_FOLDERS, is_users
from drumline.runtime.reruns import files, fresh
from drumline.runtime.reruns.file_watcher import MOST_FILES, Stamp, stamp_of
from drumline.runtime.reruns.retries import last_end

# What a tracker keeps in local files is its server's, which no watch sees either.
TRACKERS = frozenset(
    {"aim", "clearml", "comet_ml", "mlflow", "neptune", "tensorboard", "tensorboardX", "wandb"}
)
_NOT_FOR_THE_USER = TRACKERS | {"drumline", "importlib", "_frozen_importlib_external", "inspect", "linecache"}
# SQLite may keep a commit in another file than the one that is named.
_ASKING_OTHERS = "os.system", "os.posix_spawn", "subprocess.Popen", "socket.connect", "sqlite3.connect"
_NO_DATA = *PYTHONS_FOLDERS, "/proc/", "/sys/", "/dev/", os.path.expanduser("~/.cache/")
_MOST_SOURCES = 32

# What the program itself has looked at so far.
_read: dict[str, Stamp] = {}
_tested: set[str] = set()
_listed: set[str] = set()
_others: set[str] = set()  # The ways in which it has asked a child or a server.
_queried: set[str] = set()  # A file of each source that it has found in place.
_queried_at = 0.0  # The newest time, before the last try's end, of a file that its queries have read.


def watch_tests(tell: Callable[[str], None]) -> None:
    """From now on, `tell` hears of each path whose status is asked for the user's code."""

    def wrap(name: str) -> None:
        test = getattr(os, name)

        @functools.wraps(test)
        def watched(path: Any, *arguments: Any, **options: Any) -> Any:
            if options.get("dir_fd") is None and (found := _users_path(path, sys._getframe().f_back)):
                tell(found)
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

    for name in "stat", "lstat", "access":
        wrap(name)


def watch_program() -> None:
    """Call it before the program runs. One of the paths that it looks at may be its mark of work done."""

    def on_event(event: str, arguments: tuple[Any, ...]) -> None:
        if event in _ASKING_OTHERS and _is_for_user(sys._getframe().f_back):
            _others.add(event)
        elif event in ("open", "os.listdir", "os.scandir"):
            is_write = event == "open" and arguments[2] & (os.O_WRONLY | os.O_TRUNC)
            if is_write or not (path := _users_path(arguments[0] or ".", sys._getframe().f_back)):
                return
            if event.startswith("os."):
                _add(_listed, path)
            elif path not in _read and len(_read) < MOST_FILES:
                _read[path] = stamp_of(path)

    sys.addaudithook(on_event)
    watch_tests(functools.partial(_add, _tested))


def marks() -> dict[str, str]:
    """Short digests of each path that the program has looked at, and of what is there."""
    found: dict[str, object] = {f"read {path}": stamp for path, stamp in _read.copy().items()}
    found |= {f"test {path}": os.path.lexists(path) for path in _tested.copy()}
    found |= {f"list {path}": files.entries_of(path) for path in _listed.copy()}
    return {_short(key): _short(value) for key, value in found.items()}


def may_have_other_mark(old: dict[str, str], run_ended: float) -> bool:
    """In a retry. A file that was written since the last try is no mark of that try's."""
    newer = (path for path, stamp in _read.copy().items() if stamp and stamp[1] > last_end() * 1e9)
    edited = {_short(f"read {path}") for path in newer}
    now = {key: value for key, value in marks().items() if key not in edited}
    is_queried = _queried_at >= run_ended - files.TICK_S
    return bool(_others) or is_queried or any(old.get(key, value) != value for key, value in now.items())


def note_source(first_file: str, times_ns: Iterable[int]) -> None:
    global _queried_at
    if files.changed_at(first_file) < fresh.began_at():
        _add(_queried, files.name_of(first_file))
    if ended := last_end():
        _queried_at = max([_queried_at, *(each / 1e9 for each in times_ns if each / 1e9 <= ended)])


def sources() -> list[str]:
    """A program may mark its input as done by moving it away."""
    return sorted(_queried.copy())[:_MOST_SOURCES]


def listed() -> set[str]:
    """The folders that the program itself has listed, without links."""
    return {os.path.realpath(each) for each in _listed.copy()}


def _add(paths: set[str], path: str) -> None:
    if len(paths) < MOST_FILES:
        paths.add(path)


def _short(value: object) -> str:
    return hashlib.sha1(ascii(value).encode()).hexdigest()[:10]


def _is_for_user(frame: FrameType | None) -> bool:
    while frame:
        module = frame.f_globals.get("__name__") or "__main__"
        if (package := module.partition(".")[0]) in _NOT_FOR_THE_USER:
            return False
        if package not in sys.stdlib_module_names and is_users(module):
            break
        frame = frame.f_back
    return True


def _users_path(name: object, frame: FrameType | None) -> str:
    """Empty unless it may be data, and that frame works for the user's code."""
    if not (isinstance(name, str | bytes | os.PathLike) and _is_for_user(frame)):
        return ""
    with contextlib.suppress(OSError, UnicodeError):  # The working folder is gone, or the name is no text.
        path = os.path.abspath(os.fsdecode(name))
        return "" if path.startswith(_NO_DATA) or b"\0" in path.encode() or len(path) > 4096 else path
    return ""

"""Before a restart's set-up: makes the names in the loop's folders what they were at the checkpoint."""

import contextlib
import functools
import itertools
import os
import re
import sys
from collections.abc import Callable, Iterable
from types import FrameType
from typing import Any

from drumline.runtime.ownership import is_users

_SET_ASIDE = re.compile(r"\..*\.lost(-\d+)?")


def set_aside(created: Iterable[tuple[str, str]]) -> None:
    """Takes each path that lost steps created, and any that they renamed to it. All ranks do this at once."""
    for path, source in sorted(created, reverse=True):
        with contextlib.suppress(FileNotFoundError):
            if source:  # It holds what saved steps wrote.
                if os.path.lexists(path) and not os.path.lexists(source):
                    os.makedirs(os.path.dirname(source), exist_ok=True)
                    os.rename(path, source)
            elif not _holds_others_files(path):
                os.rename(path, _free_name_for(path))


def _holds_others_files(path: str) -> bool:
    is_folder = os.path.isdir(path) and not os.path.islink(path)
    return is_folder and not all(map(_SET_ASIDE.fullmatch, os.listdir(path)))


def _free_name_for(path: str) -> str:
    folder, name = os.path.split(path)
    stem = os.fsdecode(os.fsencode(name)[:240])
    names = (f"{folder}/.{stem}.lost{f'-{number}' * (number > 1)}" for number in itertools.count(1))
    return next(itertools.filterfalse(os.path.lexists, names))


def watch_failed_tests(tell: Callable[[str], None]) -> None:
    """From now on, `tell` hears of each path that the user's code tests for in vain."""

    def wrap(name: str) -> None:
        test = getattr(os, name)

        @functools.wraps(test)
        def watched(path: Any, *arguments: Any, **options: Any) -> Any:
            found = False
            try:
                return (found := test(path, *arguments, **options))
            finally:
                if found is False and not isinstance(path, int) and _is_users_own(sys._getframe().f_back):
                    tell(os.fsdecode(path))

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


def _is_users_own(frame: FrameType | None) -> bool:
    """Libraries test for a file before they write it."""
    while frame and str(frame.f_globals.get("__name__")).startswith(("genericpath", "pathlib", "glob")):
        frame = frame.f_back
    return bool(frame and is_users(frame.f_globals.get("__name__")))

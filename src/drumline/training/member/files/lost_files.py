"""Before a restart's set-up: makes the names in the loop's folders what they were at the checkpoint."""

import contextlib
import itertools
import os
import re
from collections.abc import Iterable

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

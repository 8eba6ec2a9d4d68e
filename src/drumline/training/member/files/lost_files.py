"""Before a restart's set-up: makes the names in the loop's folders what they were at the checkpoint."""

import contextlib
import errno
import itertools
import os
import re
import stat
import time
import zlib
from collections.abc import Iterable
from pathlib import Path

_SET_ASIDE = re.compile(r"\..*\.lost(-\d+)?")
_REMOVED_AT = "user.drumline.removed_at"  # An extended attribute of a folder.
_MOST_NOTES = 16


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


def note_removal(path: str) -> None:
    """On the folder itself, since the cluster's notes may be lost, and an absent file has no time."""
    with contextlib.suppress(OSError):
        os.setxattr(os.path.dirname(path), _REMOVED_AT, str(time.time()).encode())
        if os.path.isdir(path):  # Its own note goes with it, and it may be made anew.
            os.setxattr(*_note_above(path), str(time.time()).encode())


def _note_above(folder: str) -> tuple[str, str]:
    """A folder has little room for attributes, so once it has many, further names share one."""
    above, name = os.path.split(folder)
    own, notes = f"{_REMOVED_AT}.{zlib.crc32(os.fsencode(name)):x}", os.listxattr(above)
    return above, own if own in notes or len(notes) < _MOST_NOTES else f"{_REMOVED_AT}.others"


def may_have_changed(path: str, since: float) -> bool:
    """Whether steps that ran after that time may have made, changed or removed it."""
    if not os.path.isabs(found := path):  # A pipe or a socket.
        return False
    while not os.path.lexists(found):
        found = os.path.dirname(found)
    if (status := os.lstat(found)).st_ctime < since or found == path:
        return status.st_ctime >= since
    for folder in found, *map(str, Path(found).parents):
        with contextlib.suppress(OSError):
            if os.lstat(folder).st_ctime >= since and float(os.getxattr(*_note_above(folder))) >= since:
                return True
    try:
        return float(os.getxattr(found, _REMOVED_AT)) >= since
    except OSError as error:
        is_anothers = status.st_mode & stat.S_ISVTX and os.geteuid() not in (0, status.st_uid)
        takes_notes = error.errno == errno.ENODATA and not is_anothers
        return not takes_notes and os.access(found, os.W_OK)


def _holds_others_files(path: str) -> bool:
    is_folder = os.path.isdir(path) and not os.path.islink(path)
    return is_folder and not all(map(_SET_ASIDE.fullmatch, os.listdir(path)))


def _free_name_for(path: str) -> str:
    folder, name = os.path.split(path)
    stem = os.fsdecode(os.fsencode(name)[:240])
    names = (f"{folder}/.{stem}.lost{f'-{number}' * (number > 1)}" for number in itertools.count(1))
    return next(itertools.filterfalse(os.path.lexists, names))

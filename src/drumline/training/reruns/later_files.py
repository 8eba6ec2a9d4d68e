"""Keeps what later steps put beside a finished run's files, since a trial's set-up may clear that folder."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterable, Iterator

from drumline.errors import ResumeError
from drumline.runtime.reruns import advice, files

MOST_COPIED_BYTES = 256 << 20


@contextlib.contextmanager
def keeping_later_files(outputs: Iterable[str], ended_at: float) -> Iterator[None]:
    """They come back only where a file of the run has gone too, since others may delete files meanwhile."""
    own = {path for path in map(files.path_of, outputs) if os.path.isfile(path)}
    folders, since = set(map(os.path.dirname, own)), ended_at - files.TICK_S
    sizes = {path: size for each in folders for path, size in _changed_in(each, since) if path not in own}
    with tempfile.TemporaryDirectory(prefix="drumline-") as scratch:
        copies, room = dict[str, str](), MOST_COPIED_BYTES
        for path in sorted(sizes, key=sizes.__getitem__):
            if (room := room - sizes[path]) >= 0:
                with contextlib.suppress(OSError):
                    copies[path] = shutil.copy2(path, os.path.join(scratch, str(len(copies))))
        try:
            yield
        finally:
            cleared = tuple(os.path.join(os.path.dirname(e), "") for e in own if not os.path.exists(e))
            _put_back([e for e in sizes if e.startswith(cleared) and not os.path.exists(e)], copies)


def _put_back(gone: list[str], copies: dict[str, str]) -> None:
    for path in filter(copies.__contains__, gone):
        os.makedirs(os.path.dirname(path), exist_ok=True)
        shutil.move(copies[path], path)
    if lost := [path for path in gone if path not in copies]:
        raise ResumeError(
            "the program was started again, and a finished run's set-up, which ran again for a new time or "
            f"id, has deleted {lost[0]}. {advice.keep_values()}. Submit it with a new key to make that file"
        )


def _changed_in(folder: str, since: float) -> Iterator[tuple[str, int]]:
    """With their sizes. Older folders are not searched, since they may hold huge input."""
    with contextlib.suppress(OSError), os.scandir(folder) as entries:
        for entry in entries:
            with contextlib.suppress(OSError):
                if (status := entry.stat(follow_symlinks=False)).st_ctime < since:
                    continue
                if entry.is_dir(follow_symlinks=False):
                    yield from _changed_in(entry.path, since)
                elif entry.is_file(follow_symlinks=False):
                    yield entry.path, status.st_size

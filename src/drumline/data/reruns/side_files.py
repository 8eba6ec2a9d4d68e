"""The files that the user's functions read by themselves, which are as much a call's as its datasets'."""

import contextlib
import glob
import hashlib
import math
import os
import stat
import sys
from collections.abc import Iterable, Mapping, Set
from pathlib import PurePath

MOST_FILES = 256  # Settings are read first. Any more are data.
LARGEST_DIGESTED_BYTES = 16 << 20  # A larger file counts by its size and time.
CLOCK_LAG_S = 1.0  # Files get their times from a coarse clock, so a change may seem to be this much earlier.
_MOST_TEXTS = 4096  # As with files, any more are data.
_MOST_FOLDERS = 16
_ANY_CONTENT = "any"


def named_by(texts: Set[str]) -> set[str]:
    """The files, globs and Parquet folders that a text names, alone or below a folder that another names.

    Native code, such as Polars, opens files unseen. A file that is wrongly taken for read only repeats work.
    """
    names = sorted((text for text in texts if text.isprintable()), key=len)[:_MOST_TEXTS]
    folders = [name for name in names if name.strip("/.") and os.path.isdir(name)][:_MOST_FOLDERS]
    paths = [*names, *(os.path.join(folder, name.lstrip("/")) for folder in folders for name in names)]
    patterns = [path for path in paths if "*." in path]
    patterns += [
        f"{glob.escape(path)}/*.parquet" for path in paths if path.strip("/.") and os.path.isdir(path)
    ]
    matched = (path for pattern in patterns for path in sorted(glob.glob(pattern))[:MOST_FILES])
    return set(filter(os.path.isfile, [*paths, *matched]))


def digests_of(paths: Iterable[str], unchanged_since: float) -> dict[str, str]:
    """When a call has ended. What changed while it ran is its output, and the program's folder its code."""
    program = os.path.join(os.path.dirname(sys.modules["__main__"].__file__ or ""), "")
    outside = (path for path in paths if not path.startswith(program))
    inputs = [path for path in outside if _changed_at(path) < unchanged_since]
    return {path: _digest(path) for path in sorted(inputs, key=len)[:MOST_FILES]}


def outputs_of(texts: Set[str], written: Set[str], named: Set[str], since: float) -> dict[str, str]:
    """Digests of the written files at or below a named place. Those elsewhere are libraries' caches.

    A named file that has changed unseen may be a model from native code, or a log. It need only be there.
    """
    places = {PurePath(text) for text in texts if text.strip("/.")}
    below = (path for path in written if places.intersection((PurePath(path), *PurePath(path).parents)))
    unseen = sorted(path for path in named if _changed_at(path) >= since)[:MOST_FILES]
    return dict.fromkeys(unseen, _ANY_CONTENT) | digests_of(filter(os.path.isfile, below), math.inf)


def missing_outputs(digests: Mapping[str, str], written_since: float) -> list[str]:
    """A large file has no digest, so it counts as written again if it is new and has its size."""
    return [
        path
        for path, changed_at in changes(digests).items()
        if changed_at < written_since or _digest(path).split()[0] != digests[path].split()[0]
    ]


def changes(digests: Mapping[str, str]) -> dict[str, float]:
    """The files that now have other contents, each with the time of its change, or 0 if it is gone."""
    return {path: _changed_at(path) for path, digest in digests.items() if not _holds(path, digest)}


def _holds(path: str, digest: str) -> bool:
    return os.path.isfile(path) if digest == _ANY_CONTENT else _digest(path) == digest


def _changed_at(path: str) -> float:
    with contextlib.suppress(OSError):
        return max(os.stat(path).st_ctime, os.lstat(path).st_ctime)
    return 0


def _digest(path: str) -> str:
    with contextlib.suppress(OSError):
        if not stat.S_ISREG((status := os.stat(path)).st_mode):
            return "no file"
        if status.st_size > LARGEST_DIGESTED_BYTES:
            return f"{status.st_size} {status.st_mtime_ns}"
        with open(path, "rb") as file:
            return hashlib.file_digest(file, "sha1").hexdigest()
    return "no file"

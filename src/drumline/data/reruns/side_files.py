"""The files that the user's functions read by themselves, which are as much a call's as its datasets'."""

import contextlib
import glob
import hashlib
import math
import os
import stat
import sys
from collections.abc import Iterable, Mapping, Set
from pathlib import Path

from drumline.runtime.reruns.retries import variable_digests

MOST_FILES = 256  # Settings are read first. Any more are data.
LARGEST_DIGESTED_BYTES = 16 << 20  # A larger file counts by its size and time.
CLOCK_LAG_S = 1.0  # Files get their times from a coarse clock, so a change may seem to be this much earlier.
_MOST_TEXTS = 4096  # As with files, any more are data.
_MOST_FOLDERS = 16
ANY_CONTENT = "any"
_PROGRAM = "<program>/"  # Stands for its folder, which is another in each attempt.
UNSEEN = "unseen://"  # Stands for reads that cannot be checked later, as those of a URL cannot.
VARIABLE = "$"  # With a name, it stands for a variable from `submit --env`. Alone, it stands for their names.


def named_by(texts: Set[str]) -> set[str]:
    """The files, globs and Parquet folders that a text names, alone or below a folder that another names.

    Most native code opens files unseen. A file that is wrongly taken for read only repeats work.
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
    """What has changed since a call began is its output. The script counts by what the call uses of it."""
    inputs = names_of(path for path in paths if _changed_at(path) < unchanged_since) - names_of([_script()])
    return {path: _digest(path) for path in sorted(inputs, key=len)[:MOST_FILES]}


def have_changed(paths: Iterable[str], since: float) -> bool:
    return any(_changed_at(path) >= since for path in paths)


def was_written(path: str, times: Iterable[tuple[float, float]]) -> bool:
    """Whether a file was last written within one of those spans."""
    with contextlib.suppress(OSError):
        status = os.stat(path)
        return stat.S_ISREG(status.st_mode) and any(first <= status.st_mtime <= last for first, last in times)
    return False


def names_of(paths: Iterable[str]) -> set[str]:
    """As digests are listed under them."""
    return set(map(_name_of, paths))


def is_unseen(path: str) -> bool:
    return "://" in path


def _script() -> str:
    return sys.modules["__main__"].__file__ or ""


def _name_of(path: str) -> str:
    program, absolute = os.path.join(os.path.dirname(_script()), ""), os.path.abspath(path)
    is_inside = (
        absolute.startswith(program) and not is_unseen(path) and not path.startswith((_PROGRAM, VARIABLE))
    )
    return _PROGRAM + absolute.removeprefix(program) if is_inside else path


def _paths_of(name: str) -> list[str]:
    """The file of that name, or what it matches as a glob."""
    if name.startswith(_PROGRAM):
        name = os.path.join(os.path.dirname(_script()), name.removeprefix(_PROGRAM))
    is_glob = glob.has_magic(name) and not os.path.lexists(name)
    return sorted(glob.glob(name, recursive=True)) if is_glob else [name]


def outputs_of(texts: Set[str], written: Set[str], named: Set[str], since: float) -> dict[str, str]:
    """Digests of the written files at or below a named place. Those elsewhere are libraries' caches.

    A named file that has changed unseen may be a model from native code, or a log. It need only be there.
    So need one in the working folder that is named by its absolute path, as in release 0.4.0.
    """
    below, places = list(filter(os.path.isfile, at_named_places(texts, written))), set(map(Path, texts))
    places -= {Path("."), Path("/")}
    exact = [path for path in below if places.intersection(Path(path, "below").parents)]
    unseen = sorted(path for path in named if _changed_at(path) >= since)[:MOST_FILES]
    present = [*unseen, *sorted(names_of(below))[:MOST_FILES]]
    return dict.fromkeys(present, ANY_CONTENT) | digests_of(exact, math.inf)


def at_named_places(texts: Set[str], paths: Iterable[str]) -> list[str]:
    places = {Path(text).absolute() for text in texts if text.strip("/.")}
    return [path for path in paths if places.intersection(Path(path, "below").absolute().parents)]


def was_cleared(path: str, since: float) -> bool:
    """Whether a file has gone since then, with all of its kind. A loop that keeps its newest leaves one."""
    folder = next(each for each in Path(path).absolute().parents if os.path.isdir(each))
    if os.path.exists(path) or _changed_at(str(folder)) < since - CLOCK_LAG_S:
        return False
    alike = filter(os.path.isfile, Path(path).parent.glob(f"*{glob.escape(Path(path).suffix)}"))
    return all(_changed_at(str(each)) >= since for each in alike)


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
    return os.path.isfile(path) if digest == ANY_CONTENT else _digest(path) == digest


def _changed_at(name: str) -> float:
    times = [0.0]
    for path in _paths_of(name):
        with contextlib.suppress(OSError):
            times += os.stat(path).st_ctime, os.lstat(path).st_ctime
    return max(times)


def _digest(name: str) -> str:
    if name.startswith(VARIABLE) and not os.path.lexists(name):
        sent = variable_digests()
        return sent.get(name[1:], "unset") if name[1:] else ascii(sorted(sent))
    if len(paths := _paths_of(name)) == 1:
        return _file_digest(paths[0], LARGEST_DIGESTED_BYTES)
    largest = LARGEST_DIGESTED_BYTES // max(1, len(paths))
    files = [(os.path.basename(path), _file_digest(path, largest)) for path in paths]
    return hashlib.sha1(ascii(files).encode()).hexdigest()


def _file_digest(path: str, largest_bytes: int) -> str:
    with contextlib.suppress(OSError):
        if not stat.S_ISREG((status := os.stat(path)).st_mode):
            return "no file"
        if status.st_size > largest_bytes:
            return f"{status.st_size} {status.st_mtime_ns}"
        with open(path, "rb") as file:
            return hashlib.file_digest(file, "sha1").hexdigest()
    return "no file"

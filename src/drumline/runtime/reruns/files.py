"""The files that the user's functions open by themselves, under names that hold in every attempt."""

import contextlib
import glob
import hashlib
import os
import stat
import sys
from collections.abc import Container, Mapping
from pathlib import PurePath

LARGEST_DIGESTED_BYTES = 16 << 20  # A larger file counts by its size and time.
CLOCK_LAG_S = 1.0  # Files get their times from a coarse clock, so a change may seem to be this much earlier.
TICK_S = 0.01  # By which the times of files lag on the program's own host.
MISSING = "no file"
_PROGRAM = "<program>/"  # Stands for its folder, which is another in each attempt.


def script() -> str:
    return getattr(sys.modules["__main__"], "__file__", None) or ""


def name_of(path: str) -> str:
    """Of an absolute path. It is relative if the file lies in the working folder."""
    if path.startswith(program := os.path.join(os.path.dirname(script()), "")):
        return _PROGRAM + path.removeprefix(program)
    return path.removeprefix(os.path.join(os.getcwd(), ""))


def path_of(name: str) -> str:
    if name.startswith(_PROGRAM):
        return os.path.join(os.path.dirname(script()), name.removeprefix(_PROGRAM))
    return os.path.abspath(name)


def listing_of(name: str) -> str:
    """The name that stands for which files of this one's kind its folder has."""
    return os.path.join(os.path.dirname(name), "*" + os.path.splitext(name)[1])


def beside(name: str, label: str) -> str:
    """The path of a hidden file in the same folder."""
    folder, base = os.path.split(path_of(name))
    return os.path.join(folder, f".{base}.{label}")


def digest(name: str) -> str:
    folder, base = os.path.split(path := path_of(name))
    if base.startswith("*"):
        return hashlib.sha1(ascii(sorted(glob.glob(base, root_dir=folder))).encode()).hexdigest()
    with contextlib.suppress(OSError):
        if not stat.S_ISREG((status := os.stat(path)).st_mode):
            return MISSING
        if status.st_size > LARGEST_DIGESTED_BYTES:
            return f"{status.st_size} {status.st_mtime_ns}"
        with open(path, "rb") as file:
            return hashlib.file_digest(file, "sha1").hexdigest()
    return MISSING


def digest_of(content: bytes) -> str:
    return hashlib.sha1(content).hexdigest()


def changed_at(name: str) -> float:
    """Or 0 if it is gone."""
    path = path_of(name)
    with contextlib.suppress(OSError):
        path = os.path.dirname(path) if os.path.basename(path).startswith("*") else path
        return max(os.stat(path).st_ctime, os.lstat(path).st_ctime)
    return 0


def entries_of(folder: str) -> list[str]:
    """Without the hidden ones, among which are Drumline's."""
    with contextlib.suppress(OSError):
        return sorted(each for each in os.listdir(folder) if each[0] != "." and each != "__pycache__")
    return []


def glance(name: str, own: Container[str]) -> str:
    """What a test shows of it, or if it ends with a slash, a listing without the `own` names."""
    path = path_of(name)
    if name.endswith("/"):
        others = [each for each in entries_of(path) if name_of(os.path.join(path, each)) not in own]
        return digest_of(ascii(others).encode())
    shown = MISSING
    with contextlib.suppress(OSError):
        status = os.stat(path)
        shown = f"{status.st_size} {status.st_mtime_ns}" if stat.S_ISREG(status.st_mode) else "there"
    with contextlib.suppress(OSError):  # A link such as `latest` may name a version.
        shown += f" {digest_of(os.fsencode(os.readlink(path)))}"
    return shown


def changed_or_gone_at(name: str) -> float:
    """For one that is gone, the latest time at which it can have gone."""
    path = PurePath(path_of(name))
    return next(filter(None, (changed_at(str(each)) for each in (path, *path.parents))), 0)


def changed(digests: Mapping[str, str]) -> list[str]:
    return [name for name, old in digests.items() if digest(name) != old]

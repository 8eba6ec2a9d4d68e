"""The files that the user's functions open by themselves, under names that hold in every attempt."""

import contextlib
import functools
import glob
import hashlib
import os
import stat
import sys
import time
from collections.abc import Container, Mapping
from pathlib import PurePath

import xxhash

from drumline.runtime.reruns import clock

SMALL_BYTES = 16 << 20  # A larger file gets a faster digest, which is remembered.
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


def is_small(name: str) -> bool:
    return os.path.isfile(path := path_of(name)) and os.path.getsize(path) <= SMALL_BYTES


def digest(name: str) -> str:
    folder, base = os.path.split(path := path_of(name))
    if base.startswith("*"):
        return hashlib.sha1(ascii(sorted(glob.glob(base, root_dir=folder))).encode()).hexdigest()
    with contextlib.suppress(OSError):
        if not stat.S_ISREG((status := os.stat(path)).st_mode):
            return MISSING
        if status.st_size > SMALL_BYTES:
            # A file that has just changed may change again within the same tick of its clock.
            is_settled = abs(time.time() - status.st_ctime) > CLOCK_LAG_S
            read = _large_digest if is_settled else _large_digest.__wrapped__
            return read(path, status.st_dev, _stamp(status))
        with open(path, "rb") as file:
            return hashlib.file_digest(file, "sha1").hexdigest()
    return MISSING


@functools.lru_cache(maxsize=2**12)
def _large_digest(path: str, *_version: object) -> str:
    found = xxhash.xxh3_128()
    with open(path, "rb") as file:
        while chunk := file.read(1 << 20):
            found.update(chunk)
    return found.hexdigest()


def _stamp(status: os.stat_result) -> str:
    """Every change moves it, since no program can set a ctime. But an equal copy has another."""
    # Mounted object stores give the mtime as the ctime, and may number their inodes anew at any time.
    inode = status.st_ino if status.st_ctime_ns != status.st_mtime_ns else 0
    return f"{status.st_size} {status.st_mtime_ns} {status.st_ctime_ns} {inode}"


def mark(name: str, room_bytes: int) -> tuple[str, int]:
    """Its digest, or its stamp if it is large and has no room. Also returns the room that is left."""
    with contextlib.suppress(OSError):
        if (status := os.stat(path_of(name))).st_size > max(room_bytes, SMALL_BYTES):
            return _stamp(status), room_bytes
        room_bytes -= status.st_size
    return digest(name), room_bytes


def has(name: str, old: str | None) -> bool:
    """Whether it has that digest or stamp. Before 0.6.0, a stamp had only the first two numbers."""
    if not old or old == MISSING or " " not in old:
        return bool(old) and digest(name) == old
    with contextlib.suppress(OSError):
        return f"{_stamp(os.stat(path_of(name)))} ".startswith(f"{old} ")
    return False


def digest_of(content: bytes) -> str:
    return hashlib.sha1(content).hexdigest()


def changed_at(name: str) -> float:
    """By the job's clock, or 0 if it is gone."""
    path = path_of(name)
    with contextlib.suppress(OSError):
        path = os.path.dirname(path) if os.path.basename(path).startswith("*") else path
        return max(os.stat(path).st_ctime, os.lstat(path).st_ctime) + clock.lag_of_file_s(path)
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
    return [name for name, old in digests.items() if not has(name, old)]

"""Holds a query that a task or an actor runs to the program's files, though it lists its own host's.

The program has no say about a path at which it has nothing. If the task itself made the reader, it has none
either about a file that its process has written since the program began. See journal/input-digests.md.
"""

import contextlib
import functools
import os
import stat
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from drumline.data.files import ledger
from drumline.data.files.ledger import Reading
from drumline.data.files.watched import described
from drumline.errors import DataLostError, InputError
from drumline.places.storage import File
from drumline.runtime.context import current_worker, in_worker
from drumline.runtime.session.session_calls import call_in_session
from drumline.runtime.tasks import own_writes
from drumline.system.linux import birth_ns, boot_s, stat_of

Search = Callable[[], tuple[list[File], object]]


def first_wrong(readings: Sequence[Reading], is_programs: bool) -> File | None:
    """As `ledger.first_wrong`. In a worker, it raises if this host's own file is a stale copy."""
    if (wrong := ledger.first_wrong(readings)) is None and in_worker():
        paths, age_ns = call_in_session(None, _with_other_bytes, readings)
        for path in filter(_test_for_copies(is_programs, age_ns), paths):
            raise stale(path, current_worker().node.id)
    return wrong


def check_names(search: Search, files: Sequence[File], is_programs: bool) -> None:
    """In a worker. Raises if the program's host finds other files than these, which this host found."""
    own = {file.path for file in files}
    lacking, extra, age_ns = call_in_session(None, _other_names, search, own)
    is_copy = _test_for_copies(is_programs, age_ns)
    odd = [path for path in extra if is_copy(path) and _exists(path)]
    if lacking and any(map(is_copy, own)):
        # On a shared disk, another writer's file may have come and gone between the two looks.
        odd += call_in_session(None, _existing, [path for path in lacking if not _exists(path)])
    if odd:
        folder, name = os.path.split(odd[0])
        raise stale(folder, current_worker().node.id, f": only one of them has {name}")


def stale(path: str, node: str, detail: str = "") -> DataLostError:
    return DataLostError(
        f"The copy of {path} on node {node} differs from the program's{detail}. "
        "Every host must have the same input: copy it again, with `rsync -a --checksum`. "
        "Give a file that is meant to differ a path for each host."
    )


def _exists(path: str) -> bool:
    with contextlib.suppress(OSError):  # Opening the folder renews what NFS has cached of its names.
        os.close(os.open(os.path.dirname(path), os.O_RDONLY))
    return os.path.lexists(path)


def _test_for_copies(is_programs: bool, age_ns: int) -> Callable[[str], bool]:
    began_ns, written = time.time_ns() - age_ns, functools.cache(own_writes.paths)

    def is_copy(path: str) -> bool:
        if is_programs or not _was_written(path, began_ns):
            return True
        real = Path(os.path.realpath(path))
        return os.path.exists(real) and written().isdisjoint(map(str, (real, *real.parents)))

    return is_copy


def _was_written(path: str, since_ns: int) -> bool:
    """A ctime also moves with `chmod` or a link, and `tar` gives a new file any time of modification."""
    try:
        handle = os.open(path, os.O_RDONLY)  # Unlike `stat`, this passes NFS's cache.
    except OSError:
        return True
    try:
        status = os.fstat(handle)
        return min(status.st_ctime_ns, max(status.st_mtime_ns, birth_ns(handle))) >= since_ns
    finally:
        os.close(handle)


# In the program. Hosts' clocks may differ, so it tells its age and not a time.


def _with_other_bytes(readings: Sequence[Reading]) -> tuple[list[str], int]:
    return [each.listed.path for each in readings if _differs(each)], _age_ns()


def _differs(reading: Reading) -> bool:
    try:
        if not stat.S_ISREG((status := os.stat(reading.listed.path)).st_mode):
            return False
        own = described(reading.listed.path, status)
        return own.size != reading.source.size or bool(ledger.first_wrong([reading._replace(listed=own)]))
    except DataLostError:  # It is being written.
        return True
    except (OSError, InputError):
        return False


def _other_names(search: Search, paths: set[str]) -> tuple[list[str], list[str], int]:
    own = paths
    with contextlib.suppress(InputError):
        own = {file.path for file in search()[0]}
    return sorted(own - paths), sorted(each for each in paths - own if not os.path.lexists(each)), _age_ns()


def _existing(paths: list[str]) -> list[str]:
    return list(filter(_exists, paths))


def _age_ns() -> int:
    """Never too high, though the kernel rounds the start down to a tick."""
    return int((boot_s() - (stat_of("self").started_ticks + 1) / os.sysconf("SC_CLK_TCK")) * 1e9)

"""Holds a query that a task or an actor runs to the program's files, though it lists its own host's.

The program has no say about a path at which it has nothing, or about what has changed on this host since
the program began, since a task may have written that. See journal/input-digests.md.
"""

import contextlib
import os
import stat
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from drumline.data.io import ledger
from drumline.data.io.ledger import Reading
from drumline.data.io.storage import File
from drumline.data.io.watched import described
from drumline.errors import DataLostError, InputError
from drumline.linux import boot_s, stat_of
from drumline.runtime.context import current_worker, in_worker
from drumline.runtime.session_calls import call_in_session

Search = Callable[[], tuple[list[File], object]]


def first_wrong(readings: Sequence[Reading]) -> File | None:
    """As `ledger.first_wrong`. In a worker, it raises if this host's own file is a stale copy."""
    if (wrong := ledger.first_wrong(readings)) is None and in_worker():
        paths, age_ns = call_in_session(None, _with_other_bytes, readings)
        began_ns = time.time_ns() - age_ns
        for path in paths:
            if not _has_changed(path, began_ns):
                raise stale(path, current_worker().node.id)
    return wrong


def check_names(search: Search, files: Sequence[File]) -> None:
    """In a worker. Raises if the program's host finds other files than these, which this host found."""
    own = {file.path for file in files}
    lacking, extra, age_ns = call_in_session(None, _other_names, search, own)
    began_ns = time.time_ns() - age_ns
    for path in [*(each for each in lacking if not os.path.lexists(each)), *extra]:
        if not _has_changed(next(filter(os.path.isdir, Path(path).parents)), began_ns):
            folder, name = os.path.split(path)
            raise stale(folder, current_worker().node.id, f": only one of them has {name}")


def stale(path: str, node: str, detail: str = "") -> DataLostError:
    return DataLostError(
        f"The copy of {path} on node {node} differs from the program's{detail}. "
        "Every host must have the same input: copy it again, with `rsync -a --checksum`."
    )


def _has_changed(path: str | Path, since_ns: int) -> bool:
    try:
        handle = os.open(path, os.O_RDONLY)  # Unlike `stat`, this passes NFS's cache.
    except OSError:
        return True
    try:
        return os.fstat(handle).st_ctime_ns >= since_ns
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


def _age_ns() -> int:
    """Never too high, though the kernel rounds the start down to a tick."""
    return int((boot_s() - (stat_of("self").started_ticks + 1) / os.sysconf("SC_CLK_TCK")) * 1e9)

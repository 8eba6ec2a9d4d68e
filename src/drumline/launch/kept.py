"""The folders of the clusters that `connect()` starts. One stays if a named run was begun in it.

Each serves one program at a time, so programs that run side by side have a folder each.
"""

import contextlib
import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

import xxhash

from drumline.launch.failures import LaunchError
from drumline.launch.folder import DEFAULT_DIR, ClusterFolder
from drumline.system.durable import make_folder, replace_file, sync

NAMES = "names"  # A file for each name, with the rank at which a call to train with it last began or ended.
PROGRAM_LOCK, SWEEPER_LOCK = "program.lock", "sweeper.lock"


class Claim:
    """One program's sole use of a folder. Raises `OSError` if the folder is in use, or has gone.

    The cluster's sweeper inherits `sweeper_fd`, so the next program waits until a killed one's
    processes have ended.
    """

    def __init__(self, dir: Path) -> None:
        self.dir = dir
        with contextlib.ExitStack() as locks:
            self._lock(locks, PROGRAM_LOCK, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self.sweeper_fd = self._lock(locks, SWEEPER_LOCK, fcntl.LOCK_EX)
            os.utime(dir / PROGRAM_LOCK)  # Fails if the last user has removed the folder meanwhile.
            self.close = locks.pop_all().close

    def _lock(self, locks: contextlib.ExitStack, name: str, operation: int) -> int:
        file = locks.enter_context((self.dir / name).open("a"))
        fcntl.flock(file, operation)
        return file.fileno()


def claims(nodes: int) -> Iterator[Claim]:
    """Claim in turn each free folder that has at most this many nodes, and at last a new one.

    Those of just that size come first, and among them the most recently used.
    """
    dirs = [lock.parent for lock in _newest_first(_root().glob(f"*/{PROGRAM_LOCK}"))]
    for dir in sorted(dirs, key=lambda dir: _nodes_in(dir) != nodes):
        if _nodes_in(dir) <= nodes:
            with contextlib.suppress(OSError):
                yield Claim(dir)
    make_folder(_root())
    while True:
        with contextlib.suppress(BlockingIOError):  # Another program took it first.
            yield Claim(Path(tempfile.mkdtemp(prefix="cluster-", dir=_root())))
            return


def note_name(dir: Path, name: str, rank: float) -> None:
    """Call it before the run begins, and after its end. From then on the folder stays."""
    make_folder(dir / NAMES)
    sync(dir.parent)
    replace_file(dir / NAMES / _file_name(name), repr(rank).encode())


def has_names(dir: Path) -> bool:
    return (dir / NAMES).exists()


def clear_away(dir: Path) -> None:
    if not has_names(dir):
        shutil.rmtree(dir, ignore_errors=True)


def folders_of(name: str) -> dict[Path, float]:
    """Those in which this name was used, each with its rank, the highest first. 0.6.0 wrote no rank."""
    notes = _newest_first(_root().glob(f"*/{NAMES}/{_file_name(name)}"))
    ranks = {note.parents[1]: float(note.read_bytes() or written_at) for note, written_at in notes.items()}
    return _highest_first(ranks)


def folder_called(name: str) -> Path | None:
    return _root() / name if has_names(_root() / name) else None


def _nodes_in(dir: Path) -> int:
    with contextlib.suppress(OSError, LaunchError):  # Starting such a folder says what is wrong with it.
        if shape := ClusterFolder(dir).read_shape():
            return shape.nodes
    return 0


def _root() -> Path:
    return Path(DEFAULT_DIR).expanduser() / "private"


def _file_name(name: str) -> str:
    return xxhash.xxh3_128_hexdigest(name.encode(errors="surrogatepass"))


def _newest_first(paths: Iterable[Path]) -> dict[Path, float]:
    times = {}
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            times[path] = path.stat().st_mtime
    return _highest_first(times)


def _highest_first(numbers: dict[Path, float]) -> dict[Path, float]:
    return dict(sorted(numbers.items(), key=lambda each: each[1], reverse=True))

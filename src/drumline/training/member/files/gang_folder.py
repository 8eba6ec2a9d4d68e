"""`gang.folder`: a rank's own files, which are saved and restored like its variables."""

import fcntl
import os
import shutil
import stat
from pathlib import Path
from typing import Any

import numpy as np

from drumline.errors import GangFailedError
from drumline.runtime.context import current_worker
from drumline.training.member.files.judge import FOLDER_NAME
from drumline.training.member.files.open_files import Buffers, OpenFile

# Variables keep paths in it, so its path must be the same in every process, even in two on one host.
_DESCRIPTOR = 1000
_PATH = Path(f"/proc/self/fd/{_DESCRIPTOR}")
# By name, each folder before its contents: the mode, the time of change, a file's bytes or a link's text, and
# then the position of each of its writers.
Contents = dict[str, tuple[Any, ...]]


class GangFolder:
    """It is made at its first use."""

    def __init__(self) -> None:
        self.name = FOLDER_NAME + os.urandom(8).hex()
        self._real: Path | None = None
        self._buffers = Buffers()

    @property
    def path(self) -> Path:
        if not self._real:
            (real := current_worker().scratch / self.name).mkdir(0o700)
            number = fcntl.fcntl(fd := os.open(real, os.O_PATH), fcntl.F_DUPFD_CLOEXEC, _DESCRIPTOR)
            os.close(fd)
            if number != _DESCRIPTOR:
                raise GangFailedError(f"gang.folder must first be used before {_DESCRIPTOR} files are open")
            self._real = real
        return _PATH

    def capture(self) -> Contents:
        if not self._real:
            return {}
        written = self._buffers.flush(self._holds)
        contents: Contents = {}
        for path in sorted(_PATH.rglob("*")):
            found = path.lstat()
            data: Any = None
            if stat.S_ISREG(found.st_mode):
                data = np.fromfile(path, np.uint8)
            elif stat.S_ISLNK(found.st_mode):
                data = os.readlink(path)
            elif not stat.S_ISDIR(found.st_mode):  # A pipe or a socket holds nothing.
                continue
            name = str(path.relative_to(_PATH))
            positions = [os.lseek(fd, 0, os.SEEK_CUR) for fd in self._writers_of(name, written)]
            contents[name] = found.st_mode, found.st_mtime_ns, data, *positions
        return contents

    def obstacle(self) -> str | None:
        """Call after `capture`."""
        return self._buffers.obstacle()

    def restore(self, contents: Contents) -> None:
        """A file keeps its inode, since set-up may have opened it, and its writers get their positions."""
        if not (contents or self._real):
            return
        top, written = self.path, self._buffers.flush(self._holds)
        for path in sorted(top.rglob("*"), reverse=True):
            kind, saved = stat.S_IFMT(path.lstat().st_mode), contents.get(str(path.relative_to(top)), (0,))
            if kind == stat.S_IFLNK or (kind == stat.S_IFREG and not stat.S_ISREG(saved[0])):
                path.unlink()
            elif kind == stat.S_IFDIR and not stat.S_ISDIR(saved[0]):
                shutil.rmtree(path)
            elif kind in (stat.S_IFREG, stat.S_IFDIR):
                path.chmod(0o700)
        for name, (mode, _, data, *_) in contents.items():
            if stat.S_ISDIR(mode):
                (top / name).mkdir(exist_ok=True)
            elif stat.S_ISLNK(mode):
                (top / name).symlink_to(data)
            else:
                (top / name).write_bytes(data)
        for name, (mode, changed_ns, *_) in reversed(contents.items()):
            if not stat.S_ISLNK(mode):
                (top / name).chmod(stat.S_IMODE(mode))
            os.utime(top / name, ns=(changed_ns, changed_ns), follow_symlinks=False)
        positions = {each.fd: os.fstat(each.fd).st_size for each in written}
        for name, (_, _, _, *first) in contents.items():
            positions |= zip(self._writers_of(name, written), first, strict=False)
        self._buffers.move(positions)

    def remove(self) -> None:
        if self._real:
            shutil.rmtree(self._real, ignore_errors=True)

    def _writers_of(self, name: str, written: list[OpenFile]) -> list[int]:
        return sorted(each.fd for each in written if each.path.endswith(f"/{self.name}/{name}"))

    def _holds(self, path: str) -> bool:
        return f"/{self.name}/" in path


def files_in(contents: Contents) -> dict[str, bytes]:
    return {name: bytes(data) for name, (mode, _, data, *_) in contents.items() if stat.S_ISREG(mode)}

"""`gang.folder`: a rank's own files, which are saved and restored like its variables."""

import contextlib
import fcntl
import os
import posixpath
import shutil
import stat
import time
from pathlib import Path
from typing import Any

import numpy as np

from drumline.errors import GangFailedError
from drumline.runtime.context import current_worker
from drumline.training.member.files.judge import FOLDER_NAME
from drumline.training.member.files.open_files import Buffers, OpenFile, open_files

# Variables keep paths in it, so its path must be the same in every process, even in two on one host.
_DESCRIPTOR = 1000
_PATH = Path(f"/proc/self/fd/{_DESCRIPTOR}")
_ASIDE = _PATH / ".drumline-restoring"
_TICK_S, _MOST_TICKS, _MOST_LINKS = 0.001, 12, 40
# By name, oldest first: the mode, the time of change, a file's bytes or a link's text, and then the position
# of each of its writers.
Contents = dict[str, tuple[Any, ...]]
# By name, which file it is: the loop at whose beginning it was open, if any, and its first name then.
Origins = dict[str, tuple[str, str]]


class GangFolder:
    """It is made at its first use."""

    def __init__(self) -> None:
        self.name = FOLDER_NAME + os.urandom(8).hex()
        self._real: Path | None = None
        self.buffers = Buffers()
        self._origins: dict[int, tuple[str, str]] = {}  # By inode.
        self._pins: dict[int, int] = {}  # A descriptor for each, so that no other file gets its number.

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

    def lasting(self, path: str) -> str:
        """Undoes what `realpath` makes of a path in it."""
        _, name, rest = path.partition(f"/{self.name}")
        return f"{_PATH}{rest}" if name else path

    def note_origins(self, loop: str) -> None:
        """Call where a loop begins. The code above it runs again, and opens or maps these files again."""
        for inode in [inode for inode, each in self._origins.items() if each[0] == loop]:
            del self._origins[inode]
            os.close(self._pins.pop(inode))
        if not self._real:
            return
        maps = Path("/proc/self/maps").read_text(errors="replace").splitlines()
        held = {int(line.split()[4]) for line in maps if self._holds(line)}
        held |= {each.inode for each in open_files() if self._holds(each.path)}
        for name, found in self._files().items():
            if (inode := found.st_ino) in held and inode not in self._origins:
                self._origins[inode], self._pins[inode] = (loop, name), os.open(_PATH / name, os.O_PATH)

    def capture(self) -> tuple[Contents, Origins]:
        if not self._real:
            return {}, {}
        written, entries = self.buffers.flush(self._holds), self._entries()
        contents: Contents = {}
        for name, found in sorted(entries.items(), key=lambda entry: entry[1].st_ctime_ns):
            data: Any = None
            if stat.S_ISREG(found.st_mode):
                data = np.fromfile(_PATH / name, np.uint8)
            elif stat.S_ISLNK(found.st_mode):
                data = os.readlink(_PATH / name)
            elif not stat.S_ISDIR(found.st_mode):  # A pipe or a socket holds nothing.
                continue
            positions = [os.lseek(fd, 0, os.SEEK_CUR) for fd in _writers_of(found, written)]
            contents[name] = found.st_mode, found.st_mtime_ns, data, *positions
        known, files = (
            dict(self._origins),
            (each for each in entries.items() if stat.S_ISREG(each[1].st_mode)),
        )
        return contents, {name: known.setdefault(found.st_ino, ("", name)) for name, found in files}

    def restore(self, contents: Contents, origins: Origins) -> None:
        """A file that code above the loop made keeps its inode, and its writers get their positions."""
        if not (contents or self._real):
            return
        top, written = self.path, self.buffers.flush(self._holds)
        for name, found in self._entries().items():
            if stat.S_IFMT(found.st_mode) in (stat.S_IFREG, stat.S_IFDIR):
                (top / name).chmod(0o700)
        files = self._files()
        # Format 7 has no origins, so there a name keeps its file.
        has = {name: self._origins.get(each.st_ino) if origins else name for name, each in files.items()}
        wanted = {name: origins.get(name, name) for name, each in contents.items() if stat.S_ISREG(each[0])}
        sources: dict[object, Path] = {
            origin: top / name for name, origin in has.items() if wanted.get(name, 0) == origin
        }
        entries = self._entries()
        _ASIDE.mkdir()
        for at, (name, found) in enumerate(reversed(entries.items())):
            if name in has and wanted.get(name, 0) != has[name]:
                sources.setdefault(has[name], (top / name).rename(_ASIDE / str(at)))
            elif stat.S_ISLNK(found.st_mode):
                (top / name).unlink()
            elif stat.S_ISDIR(found.st_mode) and not stat.S_ISDIR(contents.get(name, (0,))[0]):
                shutil.rmtree(top / name)
        for name, (mode, _, data, *_) in sorted(contents.items()):
            if stat.S_ISDIR(mode):
                (top / name).mkdir(exist_ok=True)
            elif stat.S_ISLNK(mode):
                (top / name).symlink_to(data)
            else:
                source = sources.setdefault(wanted[name], top / name)
                if source != top / name and not (top / name).exists():
                    source.rename(top / name) if source.parent == _ASIDE else os.link(source, top / name)
                sources[wanted[name]] = top / name
                (top / name).write_bytes(data)
        shutil.rmtree(_ASIDE)
        _set_modes_and_times(contents)
        written = _follow_names(written, {each.st_ino: name for name, each in files.items()}, contents)
        positions = {each.fd: os.fstat(each.fd).st_size for each in written}
        for name, (_, _, _, *first) in contents.items():
            positions |= zip(_writers_of((top / name).lstat(), written), first, strict=False)
        self.buffers.move(positions)

    def remove(self) -> None:
        if self._real:
            shutil.rmtree(self._real, ignore_errors=True)

    def _entries(self) -> dict[str, os.stat_result]:
        """Each folder before its contents."""
        paths = sorted(_PATH.rglob("*")) if self._real else []
        return {str(path.relative_to(_PATH)): path.lstat() for path in paths}

    def _files(self) -> dict[str, os.stat_result]:
        return {name: found for name, found in self._entries().items() if stat.S_ISREG(found.st_mode)}

    def _holds(self, path: str) -> bool:
        return f"/{self.name}/" in path


def _writers_of(file: os.stat_result, written: list[OpenFile]) -> list[int]:
    return sorted(each.fd for each in written if each.inode == file.st_ino)


def _follow_names(written: list[OpenFile], names: dict[int, str], contents: Contents) -> list[OpenFile]:
    """A writer that the loop had closed, such as a rotating logger's, gets the file that now has its name."""
    files = {name: (_PATH / name).stat().st_ino for name, each in contents.items() if stat.S_ISREG(each[0])}
    still_open = {inode for name, inode in files.items() if contents[name][3:]}
    followed = []
    for each in written:
        name = names.get(each.inode, "")
        if each.inode not in still_open and (inode := files.get(name, each.inode)) != each.inode:
            os.dup2(fd := os.open(_PATH / name, each.flags), each.fd, inheritable=False)
            os.close(fd)
            each = each._replace(inode=inode)
        followed.append(each)
    return followed


def _set_modes_and_times(contents: Contents) -> None:
    """A file's `ctime` cannot be set, so each is touched in a later tick of the clock than the one before."""
    last = last_changed_ns = 0
    for name, (mode, changed_ns, *_) in contents.items():
        if not stat.S_ISLNK(mode):
            (_PATH / name).chmod(stat.S_IMODE(mode))
        for _ in range(_MOST_TICKS):
            os.utime(_PATH / name, ns=(changed_ns, changed_ns), follow_symlinks=False)
            if (now := (_PATH / name).lstat().st_ctime_ns) > last or changed_ns == last_changed_ns:
                break
            time.sleep(_TICK_S)
        last, last_changed_ns = now, changed_ns


def files_in(contents: Contents) -> dict[str, bytes]:
    """With the links that lead to a file inside the folder."""
    files = {}
    for name in sorted(contents):
        target = name
        with contextlib.suppress(KeyError):
            for _ in range(_MOST_LINKS):
                mode, _, data, *_ = contents[target]
                if not stat.S_ISLNK(mode):
                    break
                target = posixpath.normpath(posixpath.join(posixpath.dirname(target), data))
                target = target.removeprefix(f"{_PATH}/")
            if stat.S_ISREG(mode):
                files[name] = bytes(data)
    return files

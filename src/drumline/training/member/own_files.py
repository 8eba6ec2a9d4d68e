"""The files that the loop writes, such as the best model so far. A restart does not rewind them."""

import fcntl
import os
import signal
import stat
import sys
from collections.abc import Callable, Mapping
from functools import wraps
from types import FrameType
from typing import Any

from xxhash import xxh3_64

from drumline.data.reruns.side_files import MOST_FILES
from drumline.errors import GangFailedError
from drumline.runtime.on_import import on_import
from drumline.runtime.ownership import is_users

WRITTEN_EARLIER = "drumline.written_earlier"  # An audit event for each file that a checkpoint knew.
SET_UP_ENDS = "drumline.set_up_ends"  # Another, once the tracked state can be looked at.
MOST_SETTINGS_BYTES = 2**20  # Of a larger file that set-up reads, only the size is compared.
MOST_REPEATED_BYTES = 2**26
_EVENTS = frozenset({"open", "os.rename", "os.remove"})
_Version = tuple[int, int, int] | None  # None if there is no such file.


class OwnFiles:
    """A checkpoint has a digest of each. Reading one that differs from it after a restore stops the run."""

    def __init__(self) -> None:
        self.is_in_loop = False  # Set-up writes its files again.
        self._folder = os.path.join(os.getcwd(), "")  # The program's folder is another on each node.
        # By name, the oldest first: the version that was last seen, and the digest that it should have.
        self._files: dict[str, tuple[_Version, int | None]] = {}
        self._unchecked: set[str] = set()
        self.writes = 0
        self._read_in_set_up: set[str] = set()
        self.of_set_up = ""  # One digest of the files that set-up has read, once it is over.
        self.checks_logs = True  # Not below the loop, where a run that is fully trained may plot its log.
        # The files that the loop appends to, and whether each has other lines than a run with no restart.
        self._logs: dict[str, bool] = {}
        self.cuts_logs = False  # Only one rank may, or each would cut the same lines.
        self._lost: dict[str, range] = {}  # The bytes that lost steps added to each, until they come again.
        self._cutting: str | None = None

    def watch(self, halt_for: Callable[[GangFailedError], object]) -> None:
        def hook(event: str, arguments: tuple[Any, ...]) -> None:
            if event in _EVENTS and self.is_in_loop and not isinstance(arguments[0], int):
                try:
                    self._on_event(event, arguments, sys._getframe().f_back)
                except GangFailedError as error:
                    halt_for(error)
            elif event == "open" and not (self.is_in_loop or self.of_set_up or isinstance(arguments[0], int)):
                self._on_set_up_open(os.fsdecode(arguments[0]), arguments[2], sys._getframe().f_back)

        sys.addaudithook(hook)
        on_import("torch", self._watch_torch)

    def end_set_up(self) -> None:
        self.of_set_up, digest = "being read", xxh3_64()
        for path in sorted(self._read_in_set_up):
            size = (_version_of(path) or (0, 0))[1]
            digest.update(f"{_digest_of(path) if size <= MOST_SETTINGS_BYTES else size} ".encode())
        self.of_set_up = digest.hexdigest()

    def _on_set_up_open(self, path: str, flags: int, caller: FrameType | None) -> None:
        is_input = flags & os.O_ACCMODE == os.O_RDONLY and not path.startswith(("/proc/", "/sys/", "/dev/"))
        if is_input and len(self._read_in_set_up) < MOST_FILES and _is_named_by_user(path, caller):
            self._read_in_set_up.add(os.path.abspath(path))

    def digests(self) -> dict[str, int]:
        """A file is read only once for each time that it is written."""
        for name, (seen, _) in list(self._files.items()):
            if (version := _version_of(path := os.path.join(self._folder, name))) != seen:
                self._unchecked.discard(name)
                self._files[name] = version, _digest_of(path)
        return {name: digest for name, (_, digest) in list(self._files.items()) if digest is not None}

    def log_sizes(self) -> dict[str, int | None]:
        """None for one that has lines twice, or lacks some."""
        for name in list(self._lost):
            self._drop_repeat(name)
        return {
            name: None if is_spoilt else self._size_of(name) for name, is_spoilt in list(self._logs.items())
        }

    def restore_logs(self, sizes: Mapping[str, int | None], has_lost_steps: bool) -> None:
        for name, size in sizes.items():
            has_changed = has_lost_steps and size != self._size_of(name)
            self._logs[name] = size is None or has_changed
            lost = range(0) if size is None or not has_changed else range(size, self._size_of(name))
            self._lost.pop(name, None)
            if self.cuts_logs and 0 < len(lost) <= MOST_REPEATED_BYTES:
                self._lost[name] = lost

    def _drop_repeat(self, name: str) -> None:
        """Once the repeated steps have added just what the lost ones did, take their copy off again."""
        if not (lost := self._lost.get(name)) or self._size_of(name) < lost.stop + len(lost):
            return
        self._lost.pop(name, None)
        self._cutting = path = os.path.join(self._folder, name)
        try:
            if name in self._logs and _cut_repeat(path, lost):
                self._logs[name] = False
        finally:
            self._cutting = None

    def _size_of(self, name: str) -> int:
        return version[1] if (version := _version_of(os.path.join(self._folder, name))) else 0

    def restore(self, digests: Mapping[str, int]) -> None:
        self._files = {
            name: (_version_of(os.path.join(self._folder, name)), digest) for name, digest in digests.items()
        }
        self._unchecked = set(digests)
        for name in digests:
            sys.audit(WRITTEN_EARLIER, name)

    def _on_event(self, event: str, arguments: tuple[Any, ...], caller: FrameType | None) -> None:
        if (path := arguments[0]) is self._cutting:
            return
        if self._lost:
            self._drop_repeat(self._name_of(path))
        if event == "os.rename":
            self._check(path)
            self._forget(path)
            self._on_write(arguments[1], caller)
        elif event == "os.remove":
            self._forget(path)
        elif (flags := arguments[2]) & os.O_APPEND:  # That makes it a log.
            is_spoilt = self._logs.get(name := self._name_of(path), False)
            self._forget(path)
            if len(self._logs) < MOST_FILES and (is_spoilt or _is_named_by_user(os.fsdecode(path), caller)):
                self._logs[name] = is_spoilt
        else:
            if flags & os.O_ACCMODE != os.O_WRONLY and not flags & os.O_TRUNC:
                self._check(path)
                self._check_log(path)
            if flags & os.O_ACCMODE != os.O_RDONLY:
                self._on_write(path, caller)

    def _on_write(self, path: Any, caller: FrameType | None) -> None:
        self._forget(path)
        if _is_named_by_user(os.fsdecode(path), caller):
            self._files[self._name_of(path)], self.writes = (None, None), self.writes + 1
            if len(self._files) > MOST_FILES:
                self._forget(os.path.join(self._folder, next(iter(self._files))))

    def _forget(self, path: Any) -> None:
        self._unchecked.discard(name := self._name_of(path))
        self._files.pop(name, None)
        self._logs.pop(name, None)

    def _check_log(self, path: Any) -> None:
        if not (self._logs and self._logs.get(name := self._name_of(path))):
            return
        problem = (
            f"the training function reads back {name}, to which its loop appends, but since a restart that "
            "file has the lines of lost steps too, or lacks some. Keep what you read in a variable"
        )
        if self.checks_logs:
            raise GangFailedError(f"{problem}. To go on regardless, resume with deterministic=False")
        print(f"drumline: {problem}", file=sys.stderr)

    def _check(self, path: Any) -> None:
        if not self._unchecked or (name := self._name_of(path)) not in self._unchecked:
            return
        self._unchecked.discard(name)
        seen, digest = self._files[name]
        # With another version, native code or another rank has written it since the restore.
        if _version_of(path) == seen and _digest_of(path) != digest:
            cause = (
                "it has been written since, as by steps that were lost" if seen else "this machine lacks it"
            )
            raise GangFailedError(
                f"the training function reads back {name}, which its loop wrote, but that is not the file "
                f"that the checkpoint knew: {cause}. No checkpoint holds a file, so keep the contents in a "
                "variable, such as a copy of the best state_dict. To go on regardless, resume with "
                "deterministic=False"
            )

    def _name_of(self, path: Any) -> str:
        return os.path.abspath(os.fsdecode(path)).removeprefix(self._folder)

    def _watch_torch(self, torch: Any) -> None:
        """`torch.save` opens its file in native code."""

        @wraps(open_writer := torch.serialization._open_zipfile_writer)
        def watched(file: Any) -> Any:
            if self.is_in_loop and isinstance(file, str | os.PathLike):
                self._on_write(file, sys._getframe(1))
            return open_writer(file)

        torch.serialization._open_zipfile_writer = watched


def _cut_repeat(path: str, lost: range) -> bool:
    """Cut off the file's end if that is a second copy of those bytes. Returns whether it did."""
    try:
        with open(path, "r+b") as file:
            # A lease is granted only if nothing else has the file open, and makes others wait to open it.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # The usual signal would end this process.
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            file.seek(lost.start)
            if file.read(len(lost)) != file.read(len(lost) + 1):
                return False
            file.truncate(lost.stop)
    except OSError:
        return False
    return True


def _is_named_by_user(path: str, frame: FrameType | None) -> bool:
    """Say whether the user's code opens it or passed it to a library, which may also have caches."""
    called = None
    while frame and not is_users(frame.f_globals.get("__name__")):
        called, frame = frame, frame.f_back
    if not (frame and called):
        return bool(frame)
    code, variables = called.f_code, called.f_locals
    given = (variables.get(name) for name in code.co_varnames[: code.co_argcount + code.co_kwonlyargcount])
    names = [os.fsdecode(each) for each in given if isinstance(each, str | os.PathLike)]
    return path in names or os.path.splitext(path)[0] in names  # NumPy adds a suffix.


def _version_of(path: Any) -> _Version:
    try:
        found = os.stat(path)
    except OSError:
        return None
    return (found.st_ino, found.st_size, found.st_mtime_ns) if stat.S_ISREG(found.st_mode) else None


def _digest_of(path: Any) -> int | None:
    if not _version_of(path):  # Reading a pipe would empty it.
        return None
    digest = xxh3_64()
    try:
        with open(path, "rb") as file:
            while data := file.read(2**20):
                digest.update(data)
    except OSError:
        return None
    return digest.intdigest()

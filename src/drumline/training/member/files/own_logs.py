"""The files to which the loop appends. If it reads one back, that has the lines of a run with no restart.

Others may append to a log too, so a restart leaves it alone until it is read.
"""

import contextlib
import fcntl
import gc
import io
import os
import signal
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, TypeVar
from weakref import WeakSet

from drumline.errors import GangFailedError
from drumline.runtime.session_calls import call_in_session
from drumline.training import stamps, written_files
from drumline.training.member.files.native_reads import NativeReads
from drumline.training.member.files.trail import Opening, Trail
from drumline.training.messages import Sender
from drumline.training.written_files import Splice

T = TypeVar("T")
Saved = bytes | int | None  # As in a `Splice`.

MOST_SAVED_BYTES = 4 << 20  # Of all of a rank's logs.
MOST_REPEATED_BYTES = 64 << 20
_BUFFERS = io.BufferedWriter, io.BufferedRandom


class StaleReadError(Exception):
    """Native code has read a log before it was put right. The next generation does that first."""


class OwnLogs:
    def __init__(self, folder: str, sender: Sender, saved_by: str, writer: str, trail: Trail) -> None:
        """`saved_by` is the run whose checkpoint this generation goes on from. Resumes keep `writer`."""
        self.writer, self.native_reads = writer, NativeReads(folder, trail)
        self.emptied: set[str] = set()  # By this process, so they have no earlier lines of others.
        self._folder, self._sender, self._saved_by = folder, sender, saved_by
        self.names: dict[str, None] = {}
        self._spliced: dict[str, Splice] = {}  # This rank's, until the program says that the file is right.
        self._apart: set[str] = set()  # Of those, a replica's own files. Its twin's have the same names.
        self._all_spliced: set[str] | None = None  # Any rank's, as of the first read in this part of the run.
        self._repairs: dict[str, int] = {}  # Of each, as it was restored.
        self._streams: WeakSet[io.IOBase] = WeakSet()
        self._searched: set[tuple[int, str]] = set()
        self._encoded: set[str] = set()  # Held open, and not as text. An encoder's state may go with them.
        self._own_work = threading.local()

    @property
    def is_at_work(self) -> bool:
        """Whether this thread is opening files for this class."""
        return getattr(self._own_work, "depth", 0) > 0

    def held_open(self, names: Iterable[str]) -> list[str]:
        """Those that this process has open for writing, with their buffers flushed."""
        by_path = {os.path.realpath(self._path(name)): name for name in names}
        found = {(fd, path) for fd, path in _written_descriptors() if path in by_path} if by_path else set()
        known = {each.fileno() for each in self._open_streams()}
        # Only the collector can say which object has a descriptor. That is slow, so it is asked once.
        if new := {fd for fd, _ in found - self._searched} - known:
            kinds = io.TextIOWrapper, io.BufferedWriter
            for each in (each for each in gc.get_objects() if type(each) in kinds):
                with contextlib.suppress(ValueError):  # It is closed, or has no descriptor.
                    is_direct = type(getattr(each, "buffer", each)) in _BUFFERS  # Not through gzip, say.
                    self._streams.update([each] if is_direct and each.fileno() in new else [])
        self._searched = found
        for each in self._open_streams():
            with contextlib.suppress(ValueError, OSError):  # Its owner meets the error again.
                each.flush()
        texts = {each.fileno() for each in self._open_streams() if type(each) is io.TextIOWrapper}
        # Bytes that can be read through the same descriptor are a database or a mapped array, not a log.
        held = {fd: by_path[path] for fd, path in found if fd in texts or _access_of(fd) == os.O_WRONLY}
        self._encoded = set(held.values()) - {name for fd, name in held.items() if fd in texts}
        return list(held.values())

    def _open_streams(self) -> Iterator[Any]:
        for each in list(self._streams):
            with contextlib.suppress(ValueError):  # It has been detached.
                yield from () if each.closed else [each]

    def capture(self) -> dict[str, Saved]:
        saved, room = {}, MOST_SAVED_BYTES
        for name in list(self.names):
            self.cut_repeat(name)
            may_lag = self._sender.replica and name not in self._apart  # Behind its twin's lines.
            saved[name] = now = (
                None if name in self._encoded else self._contents(name, 0 if may_lag else room)
            )
            room -= len(now) if isinstance(now, bytes) else 0
        return saved

    def _contents(self, name: str, most_bytes: int) -> Saved:
        with self._locked(name, "rb") if name in self._spliced else contextlib.nullcontext():
            # A snapshot must not wait for the program, so that is asked only after another rank's repair.
            if name in self._spliced and self._repairs_of(name) != self._repairs.get(name):
                self._splice_of(name)
            before, offset = self._spliced.get(name, Splice(b"", 0))
            added = self._size_of(name) - offset
            if before is None or added < 0:
                return None
            if isinstance(before, int):
                return before + added if before == offset else None
            if len(before) + added > most_bytes:
                return len(before) + added if len(before) == offset else None
            return before + self._read(name, offset, added)

    def begun_later(self, name: str, size: int) -> Saved:
        """What a log had when lost steps first wrote to it."""
        if size > self._size_of(name):
            return None
        return self._read(name, 0, size) if size <= MOST_SAVED_BYTES else size

    def restore(self, saved: Mapping[str, Saved], has_lost_steps: bool) -> None:
        self.names |= dict.fromkeys(saved)
        self.held_open(saved)
        paths = {name: self._path(name) for name in saved}
        pipes = {name for name, path in paths.items() if os.path.exists(path) and not os.path.isfile(path)}
        splices = {name: Splice(saved[name], self._size_of(name)) for name in saved.keys() - pipes}
        self._repairs |= {name: self._repairs_of(name) for name in splices}
        new = {
            name: each for name, each in splices.items() if has_lost_steps or self._lacks_lines(name, each)
        }
        for name, (before, offset) in new.items():
            if isinstance(before, bytes) and self._has_others_lines(name, before, offset):
                # So that nothing is taken out of it.
                new[name] = Splice(len(before) if len(before) < offset else None, offset)
        self._spliced |= new
        if self._sender.replica:
            self._apart |= self._spliced.keys()
        elif saved:
            self._ask(written_files.add_splices, self._sender.rank, new, [*saved], self._saved_by)
            for name in self._ask(written_files.names_read_natively) & new.keys():
                stamp = stamps.stamp_of(self._path(name), stamps.Lines)
                if not stamp or stamps.is_by(stamp, self.writer):
                    self.before_read(name)
        self.look_again()

    def _has_others_lines(self, name: str, saved: bytes, size: int) -> bool:
        """Among those that putting it right would take out. Lines with no stamp may be anyone's."""
        if name in self.emptied or not size:
            return False
        stamp = stamps.stamp_of(self._path(name), stamps.Lines)
        own_from = stamp.start if stamp and stamps.is_by(stamp, self.writer) and stamp.reaches(size) else size
        return own_from > len(saved) or not saved.startswith(self._read(name, 0, own_from))

    def _lacks_lines(self, name: str, splice: Splice) -> bool:
        """As on a replica's machine, or when a finished run goes on and its set-up has begun the log anew."""
        saved, size = splice
        if saved is None:
            return True
        return size < saved if isinstance(saved, int) else self._read(name, 0, len(saved)) != saved

    def look_again(self) -> None:
        self._all_spliced = None
        others = self._ask(written_files.names_to_watch) if self._may_follow_a_loss else ()
        for name in {*self._spliced, *others}:
            if not self.native_reads.watch(name, self._path(name)):
                self.before_unseen_reads([name])

    def before_unseen_reads(self, names: Iterable[str]) -> None:
        """Puts right those that are sure to be this rank's alone. It refuses none, as none may be read."""
        for name in self._spliced.keys() & names if not self._sender.replica else ():
            stamp = stamps.stamp_of(self._path(name), stamps.Lines)
            if stamp and stamps.is_by(stamp, self.writer) and stamp.reaches(self._size_of(name)):
                with self._locked(name, "a+b") as file, contextlib.suppress(GangFailedError):
                    if (splice := self._splice_of(name)) and stamp.start <= splice.offset:
                        self._put_right(name, file, splice)

    @property
    def _may_follow_a_loss(self) -> bool:
        return not self._sender.replica and (
            self._sender.generation > 0 or self._saved_by != self._sender.run
        )

    def after_native_read(self, name: str) -> None:
        """Raises unless the log had the right lines."""
        if not (splice := self._splice_of(name)) or splice.saved == splice.offset:
            return
        if not isinstance(splice.saved, bytes):
            raise _refusal(name)
        if len(splice.saved) != splice.offset or self._lacks_lines(name, splice):
            raise self._stale_read(name)

    def after_open(self, name: str, opening: Opening) -> None:
        """The same, although another rank may have put it right since."""
        self.after_native_read(name)
        wrong = self._ask(written_files.last_wrong_version, name)
        if wrong and (opening.changed_ns < wrong[0] or (opening.changed_ns, opening.size) == wrong):
            raise self._stale_read(name)

    def _stale_read(self, name: str) -> Exception:
        if self._ask(written_files.note_native_read, name):
            return StaleReadError(f"native code read {name} before it was put right")
        return _refusal(name)

    def _before_repair(self, name: str, file: Any) -> None:
        if name not in self._apart:
            found = os.fstat(file.fileno())
            self._ask(written_files.note_wrong_version, name, (found.st_ctime_ns, found.st_size))

    def before_append(self, name: str) -> None:
        """A log that this machine lacks can be watched only once it is there."""
        if name in self._spliced and not os.path.lexists(path := self._path(name)):
            with self._locked(name, "ab"):
                self.native_reads.watch(name, path)

    def forget(self, name: str) -> None:
        """It is begun anew, or removed."""
        self.names.pop(name, None)
        if name in self._spliced or name in (self._all_spliced or ()):
            self._settle(name)

    def before_read(self, name: str) -> None:
        if self._all_spliced is None:
            self._all_spliced = self._ask(written_files.names_to_splice)
        if name in self._all_spliced or name in self._spliced:
            with self._locked(name, "a+b") as file:
                if splice := self._splice_of(name):
                    self._put_right(name, file, splice)
            self._all_spliced.discard(name)

    def _put_right(self, name: str, file: Any, splice: Splice) -> None:
        self.held_open([name])
        saved, offset = splice
        if saved is None or (isinstance(saved, int) and saved != offset) or file is None:
            raise _refusal(name)
        if isinstance(saved, bytes) and (displaced := self._read(name, 0, offset)) != saved:
            self._before_repair(name, file)
            with open(_lost_path(self._path(name)), "ab") as kept:  # Some may be another program's lines.
                kept.write(displaced[len(saved) :] if displaced.startswith(saved) else displaced)
                kept.write(b"\n")  # So that it always grows.
            added = self._read(name, offset, -1)
            with _keeping_stamp(file.fileno(), offset):
                file.truncate(0)
                file.write(saved + added)
                file.flush()
            for fd, path in _written_descriptors():
                if path == os.path.realpath(self._path(name)):
                    os.lseek(fd, 0, os.SEEK_END)
        self._settle(name)

    def cut_repeat(self, name: str) -> None:
        """Once the repeated steps have added just what the lost ones did, take their copy off again."""
        if not (splice := self._spliced.get(name)) or splice.saved is None:
            return
        start = splice.saved if isinstance(splice.saved, int) else len(splice.saved)
        lost = splice.offset - start
        if not (0 < lost <= MOST_REPEATED_BYTES and self._size_of(name) == splice.offset + lost):
            return
        with self.working(name), contextlib.suppress(OSError), open(self._path(name), "r+b") as file:
            # A lease is granted only if nothing else has the file open, and makes others wait to open it.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # The usual signal would end this process.
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            is_intact = isinstance(splice.saved, int) or file.read(start) == splice.saved
            file.seek(start)
            is_repeat = is_intact and file.read(lost) == file.read(lost + 1)
            if is_repeat and self._splice_of(name) in (splice, Splice(start, splice.offset)):
                self._before_repair(name, file)
                with _keeping_stamp(file.fileno(), start):
                    file.truncate(splice.offset)
                self._settle(name)

    def _splice_of(self, name: str) -> Splice | None:
        if name in self._apart:
            return self._spliced.get(name)
        if (splice := self._ask(written_files.splice_of, name)) is None:
            self._spliced.pop(name, None)
        return splice

    def _repairs_of(self, name: str) -> int:
        """A number that changes whenever a rank puts the log right."""
        return self._size_of(_lost_path(name))

    def _settle(self, name: str) -> None:
        if name not in self._apart:
            self._ask(written_files.drop_splice, name)
        self._spliced.pop(name, None)

    def _ask(self, function: Callable[..., T], *arguments: object) -> T:
        return call_in_session(None, function, self._sender.run, self._sender.generation, *arguments)

    @contextlib.contextmanager
    def working(self, name: str) -> Iterator[None]:
        """Meanwhile, reads of that file are not the loop's."""
        self.native_reads.collect(name if self.is_at_work else None)
        self._own_work.depth = getattr(self._own_work, "depth", 0) + 1
        try:
            yield
        finally:
            self._own_work.depth -= 1
            self.native_reads.collect(name)

    @contextlib.contextmanager
    def _locked(self, name: str, mode: str) -> Iterator[Any]:
        """Keeps other ranks from putting the file right meanwhile. Gives None if it cannot be opened."""
        with self.working(name), contextlib.ExitStack() as stack:
            file = None
            with contextlib.suppress(OSError):
                fcntl.flock(file := stack.enter_context(open(self._path(name), mode)), fcntl.LOCK_EX)
            yield file

    def _read(self, name: str, start: int, count: int) -> bytes:
        if count:  # Opening a pipe would wait.
            with self.working(name), contextlib.suppress(OSError), open(self._path(name), "rb") as file:
                file.seek(start)
                return file.read(count)
        return b""

    def _size_of(self, name: str) -> int:
        return os.path.getsize(path) if os.path.isfile(path := self._path(name)) else 0

    def _path(self, name: str) -> str:
        return os.path.join(self._folder, name)


def _refusal(name: str) -> GangFailedError:
    return GangFailedError(
        f"the training function reads back {name}, to which its loop appends, but since a restart "
        "that file has the lines of lost steps too, or lacks some. A log is put right only if it has "
        f"under {MOST_SAVED_BYTES >> 20} MiB, one rank of one run writes it through Python's files, and it "
        "is not held open in a binary or compressed form. Keep what you read in a variable. To go on "
        "regardless, resume with deterministic=False"
    )


@contextlib.contextmanager
def _keeping_stamp(fd: int, own_from: int) -> Iterator[None]:
    """While lines are taken out. If one writer wrote all from `own_from` on, that is still known."""
    stamp, size = stamps.stamp_of(fd, stamps.Lines), os.fstat(fd).st_size
    yield
    if stamp:
        end = os.fstat(fd).st_size
        start = 0 if stamp.reaches(size) and stamp.start <= own_from else end
        stamps.put(fd, stamps.Lines(stamp.writer, start, end, end))


def _lost_path(path: str) -> str:
    """Where what lost steps wrote to this file is kept."""
    folder, name = os.path.split(path)
    return os.path.join(folder, f".{name}.lost")


def _written_descriptors() -> list[tuple[int, str]]:
    found = []
    for fd in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if _access_of(fd) != os.O_RDONLY:
                found.append((fd, os.readlink(f"/proc/self/fd/{fd}")))
    return found


def _access_of(fd: int) -> int:
    try:
        return fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE
    except OSError:  # Another thread has closed it.
        return os.O_RDONLY

"""The process that hears from the kernel which files a worker opens. It imports only the standard library.

It never waits for the worker, whose native code may hold the GIL while it waits for an answer from here.
"""

import contextlib
import errno
import fcntl
import itertools
import marshal
import os
import re
import select
import socket
import stat
import struct
import time
import zlib

from drumline import libc_shim, seccomp

CALLS = "open openat openat2 creat truncate rename renameat renameat2 unlink unlinkat".split()  # noqa: SIM905
CALLS += [*seccomp.TESTS, "io_uring_setup"]
MOST_FILES = 1024  # Any more are data.
MOST_KEPT_BYTES = 64 << 10  # Of a file's content before its first write.
MESSAGE_BYTES, _ORDER_BYTES = 1 << 17, 1 << 18
READ, LISTED, WRITTEN, CREATED, REMOVED, APPENDED, PARTIAL, SET_ASIDE, BARRED, TESTED, CHILD = range(11)
EFFECT = 11  # A query's function has written a file, or used a cache, a server, an actor or a child.
SPARED = 12  # A trial has tried to delete or move a file that must stay.
CONNECTED = 13  # To a server, through Python.
FOLDER_REMOVED = 14  # Or renamed.
_NOTICE = struct.Struct("<IId")  # Of a write: the ids of its job and path, and its time.
_NOTICE_LISTS, _MOST_NOTICES = 8, 4  # A folder has little room for attributes.
_TICK = "user.drumline.tick"
_COMPILED = re.compile(r"/__pycache__/([^/.]+)\.[^/]+\.pyc$")
_UNWATCHED_DATA = re.compile(r"(/dev/shm|/run|/var/cache|.*/\.cache)/(?!.*/lib/python)")
_NO_TEXT = re.compile("[\ud800-\udfff]")  # What bytes become that are not UTF-8.

Stamp = tuple[int, int] | None  # Size and time of change, or None if there is no such file.
# A written file comes with its earlier content, if that is small, and one that is read with its `version_of`.
Event = tuple[int, str, bytes | None]
# A file that a replaced run has left: its stamp, what it held before, and else where to move it, if anywhere.
# Last come the stamp that the program sees, and the times between which a file with another is that run's.
Leftover = tuple[Stamp, bytes | None, str, tuple[Stamp, float, float] | None]
ANY_FILE = "?"  # With a run's id, in a leftover's path: any that the run wrote too late to report.
LATER_FILE = "!"  # As a leftover's path: any that changed between its times, whoever wrote it.
SPARED_FILE = "#"  # Likewise, any that may not be removed. Before a real path, it exempts that one.


def stamp_of(path: str) -> Stamp:
    try:
        found = os.stat(path)
    except OSError:
        return None
    return (found.st_size, found.st_mtime_ns) if stat.S_ISREG(found.st_mode) else None


def version_of(path: str) -> bytes | None:
    """Equal on two hosts only if they share the file, since no copy keeps this time."""
    with contextlib.suppress(OSError):
        if stat.S_ISREG((found := os.stat(path)).st_mode):
            return b"%d" % found.st_ctime_ns
    return None


def short_id(text: str) -> int:
    return zlib.crc32(os.fsencode(text))


def _may_have_written(job: int, path: str, began: float, until: float) -> bool:
    """Whether the file last changed between those times, and nothing shows that the job left it alone."""
    folder, attribute = _list_for(path)
    if not began <= int(version_of(path) or 0) / 1e9 < until:
        return False
    writers = [writer for *writer, at in _notices_for(path) if at >= began]
    if [job, short_id(path)] in writers or len(writers) == _MOST_NOTICES:  # Others may have pushed it out.
        return True
    try:
        os.setxattr(folder, f"{attribute}.test", b"")
    except OSError:  # No notice could be left.
        return os.access(path, os.W_OK) or os.access(folder, os.W_OK)
    with contextlib.suppress(OSError):  # Another rank has done so.
        os.removexattr(folder, f"{attribute}.test")
    return False


def _announce(path: str, job: int) -> None:
    """Before a first write, since its report may never get out."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        stack.callback(os.close, folder := os.open(os.path.dirname(path), os.O_RDONLY | os.O_DIRECTORY))
        _lock(folder, tries=20)
        os.setxattr(folder, _TICK, os.urandom(4))  # Its time is then a reading of the disk's clock.
        notices = [(job, short_id(path), os.fstat(folder).st_ctime)]
        notices += [each for each in _notices_for(path) if each[:2] != notices[0][:2]]
        os.setxattr(*_list_for(path), b"".join(_NOTICE.pack(*each) for each in notices[:_MOST_NOTICES]))


def _notices_for(path: str) -> list[tuple[int, int, float]]:
    with contextlib.suppress(OSError, struct.error):
        return list(_NOTICE.iter_unpack(os.getxattr(*_list_for(path))))
    return []


def _list_for(path: str) -> tuple[str, str]:
    """An attribute of the folder, since the file may be new or be replaced."""
    return os.path.dirname(path), f"user.drumline.writes.{short_id(path) % _NOTICE_LISTS}"


class Files:
    """Turns opens into events, each path once. A file counts as written only once it has changed."""

    def __init__(
        self,
        outside: str,
        leftovers: dict[str, Leftover],
        only_reads: bool,
        job: int = 0,
        libc: tuple[int, int] = (0, 1 << 64),
    ) -> None:
        self._libc = range(*libc)  # The worker's.
        self.events: list[Event] = []
        self.unchanged: dict[str, tuple[Stamp, bytes | None]] = {}  # Opened for writing.
        self._outside, self._only_reads, self._job = re.compile(outside), only_reads, job
        self._ignored: set[str] = set()
        self._trail: tuple[int, int] | None = None
        self.trailed: set[str] = set()
        self._awaits_effect = only_reads
        self._has_ring = False
        self.begin_again(leftovers)

    def begin_again(self, leftovers: dict[str, Leftover]) -> None:
        self._leftovers, self._read, self._written = dict(leftovers), set[str](), set[str]()
        self._lives = [each[3][1:] for path, each in leftovers.items() if path[0] == ANY_FILE and each[3]]
        self._later = [each[3][1:] for path, each in leftovers.items() if path == LATER_FILE and each[3]]
        self._spared = leftovers[SPARED_FILE][3] if SPARED_FILE in leftovers else None
        self._has_child = False
        self._tested: set[str] = set()
        if self._has_ring:
            self._on_child()

    def ignore(self, path: str) -> None:
        """With all that is below it."""
        self._ignored.add(os.path.normpath(path))

    def leave_trail(self, file: str, since_ns: int) -> None:
        """Of each write, and each read of a file that is in `trailed` or has changed since then."""
        self._trail = os.open(file, os.O_WRONLY | os.O_APPEND), since_ns

    def _add_to_trail(self, path: str, flags: int, trail: int, since_ns: int) -> None:
        changed_ns, size = int(version_of(path) or 0), (stamp_of(path) or (0,))[0]
        if changed_ns >= since_ns or path in self.trailed or flags & os.O_ACCMODE != os.O_RDONLY:
            os.write(trail, b"%d %d %d %b\0" % (flags, changed_ns, size, os.fsencode(path)))

    def on_question(self, question: seccomp.Question) -> int:
        """Returns the error with which the call is to fail, or 0."""
        if question.call == "io_uring_setup":
            self.on_ring()
            return 0
        if question.call in seccomp.TESTS:
            return self._on_test(_take_path(question), is_listing=False, is_child=False)
        path = _take_path(question)
        is_child = question.address not in self._libc
        if question.call == "openat" and question.arguments[0] & os.O_TMPFILE == libc_shim.TELLING:
            return self._on_test(path, bool(question.arguments[0] & libc_shim.OF_LISTING), is_child)
        # A library's child counts once it uses the user's files, other than hidden ones such as Git's.
        if is_child and not self._has_child:
            is_users = "/." not in os.path.normpath(path) and self.path_of(path) and stamp_of(path)
            if is_users or seccomp.bypasses_libc(question.pid, question.address):
                self._on_child()
        if question.call.startswith("unlink"):
            return self._on_removal(path)
        if question.call.startswith("rename"):
            return self._on_removal(path) or self._on_move(path, _take_path(question))
        if question.call == "openat2":
            return self.on_open(path, *struct.unpack("Q", question.read(question.arguments[0], 8)))
        return self.on_open(path, question.arguments[0] if "open" in question.call else os.O_WRONLY)

    def _on_move(self, old: str, new: str) -> int:
        """A folder's files count as written under their new names."""
        tree = os.walk(old) if self.path_of(new) and not os.path.islink(old) else ()
        below = (os.path.join(folder, each) for folder, _, names in tree for each in names)
        for path in itertools.islice(below, MOST_FILES):
            self.on_open(os.path.join(new, os.path.relpath(path, old)), os.O_WRONLY)
        return self.on_open(new, os.O_WRONLY)

    def on_ring(self) -> None:
        """Nobody sees which paths an `io_uring` is asked about."""
        self._has_ring = True
        self._on_child()

    def _on_child(self) -> None:
        self.events += [(CHILD, "", None)] * (not self._has_child)
        self._has_child = True

    def _on_effect(self) -> None:
        self.events += [(EFFECT, "", None)] * self._awaits_effect
        self._awaits_effect = False

    def _on_test(self, name: str, is_listing: bool, is_child: bool) -> int:
        """`ENOSPC` says that the caller need not tell of any more."""
        path = self.path_of(name)
        if path and path not in self._written and path not in self.unchanged and "/.git/" not in f"{path}/":
            if is_listing and re.search(r"[*?\[]", path):  # A pattern, which may reach any folder.
                self._on_child()
            elif is_listing and os.path.isdir(path):
                self._add(self._read, LISTED, path)
            elif path not in self._tested:
                self._add(self._tested, TESTED, path, version_of(path))
        return errno.ENOSPC if is_child and (self._has_child or len(self._tested) > MOST_FILES) else 0

    def on_open(self, name: str, flags: int) -> int:
        if flags & os.O_ACCMODE == os.O_RDONLY:  # An import reads that in its source's place.
            name = _COMPILED.sub(r"/\1.py", name)
        if self._awaits_effect and _UNWATCHED_DATA.match(name):
            self._on_effect()
        if not (path := self.path_of(name)) or flags & os.O_PATH:
            return 0
        if flags & os.O_ACCMODE != os.O_RDONLY:
            self._on_effect()
        if self._trail:
            self._add_to_trail(path, flags, *self._trail)
        if flags & os.O_APPEND:
            if flags & os.O_ACCMODE != os.O_WRONLY and path not in self._written:
                self._add(self._read, READ, path)
            self._add(self._written, APPENDED, path)
            return 0
        if path in self.unchanged:  # It may be reading what it has just written.
            self._look_at(path)
        mode = flags & os.O_ACCMODE
        if mode != os.O_WRONLY and not flags & os.O_TRUNC and path not in self._written:
            if self._is_barred(path):
                return errno.EACCES
            self._add(self._read, LISTED if os.path.isdir(path) else READ, path, version_of(path))
        if mode != os.O_RDONLY and path not in self._written and path not in self.unchanged:
            if self._only_reads and mode == os.O_WRONLY:
                self._add(self._written, APPENDED, path) if path in self._read else self.ignore(path)
            elif len(self.unchanged) < MOST_FILES:
                self.unchanged[path] = (stamp := stamp_of(path)), _content_of(path, stamp)
                if self._job:
                    _announce(path, self._job)
        return 0

    def look(self) -> None:
        for path in list(self.unchanged):
            self._look_at(path)

    def _look_at(self, path: str) -> None:
        stamp, content = self.unchanged[path]
        if stamp_of(path) != stamp:
            del self.unchanged[path]
            self._add(self._written, WRITTEN if stamp else CREATED, path, content)

    def spares(self, name: str) -> bool:
        """Whether that file or folder must stay where it is."""
        if not self._spared or not (top := self.path_of(name)) or os.path.islink(top):
            return False
        _, since, until = self._spared
        below = (os.path.join(folder, each) for folder, _, names in os.walk(top) for each in names)
        for path in itertools.chain([top], below):
            is_own = path in self._written or path in self.unchanged
            is_exempt = is_own or SPARED_FILE + os.path.realpath(path) in self._leftovers
            if not is_exempt and max(0, since) < int(version_of(path) or 0) / 1e9 < until:
                self.events.append((SPARED, path, None))
                return True
        return False

    def _on_removal(self, name: str) -> int:
        if self.spares(name):
            return errno.EACCES
        if path := self.path_of(name):
            self._on_effect()
            self.unchanged.pop(path, None)
            if stamp_of(path) and not self._only_reads:
                self._written.discard(path)
                self.events.append((REMOVED, path, None))
            elif os.path.isdir(path) and not self._only_reads:
                self._written -= {each for each in self._written if each.startswith(f"{path}/")}
                self.events.append((FOLDER_REMOVED, path, None))
        return 0

    def _is_barred(self, path: str) -> bool:
        """Gives the run the file that its forerunner had found, if it can."""
        if path not in self._leftovers:
            lives = [] if path in self._read else self._lives
            is_barred = any(_may_have_written(self._job, path, *life) for life in lives)
            if path not in self._read:
                is_barred |= any(
                    start <= int(version_of(path) or 0) / 1e9 < end for start, end in self._later
                )
            self.events += [(BARRED, path, None)] * is_barred
            return is_barred
        stamp, content, aside, elsewhere = self._leftovers[path]
        if elsewhere and (own := stamp_of(path)) != elsewhere[0]:  # This host has a file of its own.
            stamp = own if elsewhere[1] <= int(version_of(path) or 0) / 1e9 < elsewhere[2] else None
        if stamp and stamp_of(path) == stamp and not (aside and _undo(path, stamp, content, aside)):
            self.events.append((BARRED, path, None))
            return True
        del self._leftovers[path]
        if not stamp_of(path):
            self.events.append((SET_ASIDE, path, None))
        return False

    def _add(self, paths: set[str], kind: int, path: str, content: bytes | None = None) -> None:
        if path not in paths and len(paths) <= MOST_FILES:
            paths.add(path)
            self.events.append((kind if len(paths) <= MOST_FILES else PARTIAL, path, content))

    def path_of(self, name: str) -> str:
        """Empty unless it may be the user's data."""
        above = path = os.path.normpath(name)
        if self._outside.match(path + "/") or "__pycache__" in path:
            return ""
        if _NO_TEXT.search(path):
            self._add(self._read, PARTIAL, "")
            return ""
        while above and above not in self._ignored:
            above = above.rpartition("/")[0]
        return "" if above else path


def _take_path(question: seccomp.Question) -> str:
    """With the folder that a relative one starts from."""
    path = question.take_path()
    start = re.match(rf"/proc/{question.pid}/(cwd|fd/\d+)/", path)
    return os.path.join(os.readlink(start[0][:-1]), path[start.end() :]) if start else path


def _holds_ring(pid: int) -> bool:
    with contextlib.suppress(OSError):
        for number in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):  # It has just been closed.
                if os.readlink(f"/proc/{pid}/fd/{number}") == "anon_inode:[io_uring]":
                    return True
    return False


def _content_of(path: str, stamp: Stamp) -> bytes | None:
    with contextlib.suppress(OSError):
        if stamp and stamp[0] <= MOST_KEPT_BYTES:
            with open(path, "rb") as file:
                return file.read()
    return None


def _undo(path: str, stamp: Stamp, content: bytes | None, aside: str) -> bool:
    """Moves the file aside, and puts any earlier content in its place. False if it is still as it was."""
    with contextlib.suppress(OSError), open(path, "r+b" if os.access(path, os.W_OK) else "rb") as file:
        _lock(file.fileno())
        if stamp_of(path) == stamp:
            names = (aside if number == 1 else f"{aside}-{number}" for number in itertools.count(1))
            aside = next(name for name in names if stamp_of(name) in (None, stamp))
            os.rename(path, aside) if content is None else _replace(os.path.realpath(path), content, aside)
    return stamp_of(path) != stamp


def _lock(file: int, tries: int = 200) -> None:
    """Every rank may come here at once. The wait is short, since the worker itself may hold the lock."""
    for _ in range(tries):
        try:
            return fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            time.sleep(0.01)
        except OSError:  # This file system has no locks.
            return


def _replace(path: str, content: bytes, aside: str) -> None:
    """Other ranks may be reading it, so it is never missing or half written."""
    import shutil  # Few watchers need it, and each worker waits for its own to start.

    folder, name = os.path.split(path)
    if not stamp_of(aside):
        shutil.copy2(path, aside)  # Not every file system has links.
    with open(temporary := os.path.join(folder, f".{name}.{os.urandom(4).hex()}"), "wb") as file:
        file.write(content)
    shutil.copymode(path, temporary)
    os.replace(temporary, path)


def main() -> None:
    """Answers the kernel until the last process with the filter has ended. Its output rings for news."""
    worker = socket.socket(fileno=0)
    settings, received, *_ = socket.recv_fds(worker, _ORDER_BYTES, 1)
    if not received:
        return
    listener, files, has_rung = received[0], Files(*marshal.loads(settings)), False
    if _holds_ring(os.getppid()):  # From before the filter.
        files.on_ring()
    sources = select.poll()
    sources.register(listener, select.POLLIN)
    sources.register(worker, select.POLLIN)
    wait_ms = None
    while not (ready := dict(sources.poll(wait_ms))).get(listener, 0) & select.POLLHUP:
        with contextlib.suppress(OSError):  # The caller was interrupted, or has ended.
            if ready.get(0, 0) & select.POLLHUP:
                sources.unregister(worker)
            elif 0 in ready and (message := worker.recv(_ORDER_BYTES)).startswith(b"/"):
                files.ignore(os.fsdecode(message))
            elif 0 in ready and message.startswith(b"+"):
                files.begin_again(marshal.loads(message[1:]))
            elif 0 in ready and message.startswith(b">"):
                files.leave_trail(*marshal.loads(message[1:]))
            elif 0 in ready and message.startswith(b"<"):
                files.trailed.add(os.fsdecode(message[1:]))
            elif 0 in ready:
                files.look()
                worker.send(marshal.dumps(files.events.pop(0) if files.events else None))
                has_rung = bool(files.events)
            elif listener in ready:
                question, error = seccomp.receive(listener), 0
                try:
                    error = files.on_question(question)
                except PermissionError:  # As for the memory of a child, where tracing is restricted.
                    files.events += [(PARTIAL, "", None)] * (not files.events)
                finally:
                    seccomp.answer(listener, question.id, error)
            else:
                files.look()
            if files.events and not has_rung:
                has_rung = bool(os.write(1, b"."))
        wait_ms = (5 if ready else 200) if files.unchanged else None

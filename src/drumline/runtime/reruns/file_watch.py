"""In a worker of a submitted job: tells the program which files and variables the user's code uses."""

import contextlib
import errno
import marshal
import os
import pickle
import re
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from types import FrameType
from typing import Any

import drumline
from drumline import libc_shim, linux, seccomp
from drumline.errors import Error
from drumline.protocol.types import NONCE_VARIABLE
from drumline.rpc.sockets import on_new_socket
from drumline.runtime.connecting import sessions
from drumline.runtime.context import current_worker
from drumline.runtime.ownership import PYTHONS_FOLDERS, is_users
from drumline.runtime.reruns import file_watcher, glances, uses
from drumline.runtime.reruns.file_watcher import Event, Leftover
from drumline.runtime.session_calls import call_in_session
from drumline.runtime.tasks import runner
from drumline.runtime.tasks.remote import before_users_call
from drumline.runtime.variables.api import capture

_SYSTEM = "/proc /sys /dev /etc /run /var/cache ~/.cache"
# A container often has the user's files in /usr/src or /usr/local.
_INSTALLED = r"(/usr(/local)?)?/(s?bin|lib(32|64|exec)?|share|include|etc|cuda[^/]*)/"
_BY_VALUE = b"_make_function"  # In a pickle, how cloudpickle builds a function of the script.
_LIBC_TESTS = "(l?stat|fstatat)(64)?|statx|access|faccessat"
_PACKAGE = Path(drumline.__file__).parent
_ENVIRONMENT_MODULES = "os", "posixpath", "collections.abc"
_OPENING_MODULES = "codecs", "configparser", "pathlib", "pathlib._abc", "pathlib._local"

current: "FileWatch | None" = None
is_executor = False
_watcher: subprocess.Popen[bytes]


class FileWatch:
    """A process has one, for good. `call` is the index of the run that it works for, or None for a query."""

    def __init__(self, call: int | None, leftovers: dict[str, Leftover], asks_kernel: bool = True) -> None:
        global current
        current, self.call, self.last_call = self, call, call
        self.set_aside = ""  # A replaced run's file, which this process has tried to read.
        self._lock, self._pid = threading.RLock(), os.getpid()
        self._cache = os.path.expanduser("~/.cache/")
        self._variables: list[str] = []
        self._tested: set[str] = set()
        self._own: list[Event] = []  # Tests, and reads in /etc, where only those of the user's code count.
        self._socket: socket.socket | None = None
        job = file_watcher.short_id(current_worker().environment.variables.get(NONCE_VARIABLE, ""))
        settings = outside(), leftovers, call is None, 0 if call is None else job, seccomp.libc_span()
        self._files = file_watcher.Files(*settings)  # Without a filter, Python's own opens feed it.
        self._is_judging = self._has_child = False
        bell, self._rope = os.pipe()
        if asks_kernel:
            with contextlib.suppress(OSError):
                self._socket = _start_watcher(marshal.dumps(settings), self._rope)
            if not (self._socket and libc_shim.is_loaded):
                self._own.append((file_watcher.PARTIAL, "", None))
        sys.addaudithook(self._on_event)
        self._watch_variables()
        glances.watch_tests(self._on_test)
        threading.Thread(target=self._report_news, args=[bell], name="drumline", daemon=True).start()

    def ignore(self, path: str) -> None:
        """It is no file of the user's code, nor is any below it."""
        if self._socket:
            self._socket.send(os.fsencode(os.path.abspath(path)))
        self._files.ignore(os.path.abspath(path))

    def begin_again(self, leftovers: dict[str, Leftover]) -> None:
        """For another run, which has yet to hear of any file."""
        self._seen.clear()
        self._tested.clear()
        self._has_child = False
        if self._socket:
            self._socket.send(b"+" + marshal.dumps(leftovers))
        self._files.begin_again(leftovers)

    def report(self, is_last: bool = False) -> str:
        """Returns once the program knows of all that was used so far, with any file that was barred."""
        with self._lock:
            events, variables, self._variables = list(self._events()), self._variables, []
            for kind, path, _ in events:
                self.set_aside = path if kind == file_watcher.SET_ASIDE else self.set_aside
            if events or variables or is_last:
                return call_in_session(None, uses.note_for_worker, self.call, events, variables)
            return ""

    def _events(self) -> Iterator[Event]:
        while self._own:
            yield self._own.pop()
        if not self._socket:
            self._files.look()
            while self._files.events:
                yield self._files.events.pop(0)
        while self._socket and self._socket.send(b"."):
            if not (event := marshal.loads(self._socket.recv(file_watcher.MESSAGE_BYTES))):
                return
            yield event

    def _report_news(self, bell: int) -> None:
        with contextlib.suppress(Error, OSError, EOFError):  # The attempt is over.
            while os.read(bell, 4096):
                self.report()

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in ("os.remove", "os.rename") and not self._socket:
            self._judge_removal(os.fsdecode(arguments[0]), arguments[1 + (event == "os.rename")])
        if event in ("tempfile.mkdtemp", "tempfile.mkstemp"):
            self.ignore(os.fsdecode(arguments[0]))
        elif event in ("os.system", "os.posix_spawn", "subprocess.Popen"):
            if _is_asked_by_user(sys._getframe().f_back, ("os", "subprocess")):
                self._on_variable(uses.ALL_VARIABLES)
                self._on_child()
            elif re.search(
                "[/*]", str(arguments[0] if event == "os.system" else arguments[1][1:])
            ) and glances.is_for_user(sys._getframe().f_back):
                self._on_child()  # A library's, which is given a path.
        elif event == "socket.connect":
            if arguments[0].family != socket.AF_UNIX and glances.is_for_user(sys._getframe().f_back):
                self._tell_once(file_watcher.CONNECTED, "")
        elif event == "ctypes.dlsym" and re.fullmatch(_LIBC_TESTS, str(arguments[1])):
            if glances.is_for_user(sys._getframe().f_back):
                self._on_child()  # Its tests may go past `libc_shim`, so they may be of any path.
        elif event in ("open", "os.rename", "sqlite3.connect") and not isinstance(arguments[0], int):
            path = os.fsdecode(arguments[event == "os.rename"])
            if not glances.TRACKERS.isdisjoint(sys.modules) and is_in_tracker(sys._getframe()):
                self.ignore(path.removeprefix("file:").partition("?")[0])
            elif path.startswith("/etc/") and _is_asked_by_user(sys._getframe().f_back, _OPENING_MODULES):
                self._tell_once(file_watcher.READ, path)
            elif event == "open" and path.startswith(self._cache):
                # As a test, which counts only in a retry, since each host has its own and libraries fill it.
                if arguments[2] & os.O_ACCMODE == os.O_RDONLY and glances.is_for_user(sys._getframe().f_back):
                    self._tell_once(file_watcher.TESTED, path)
            elif not (self._socket or self._is_judging):
                self._judge(path, {"open": arguments[-1], "os.rename": os.O_WRONLY}.get(event, os.O_RDWR))

    def _tell_once(self, kind: int, path: str) -> None:
        if (
            path not in self._tested
            and len(self._tested) <= file_watcher.MOST_FILES
            and os.getpid() == self._pid
        ):
            self._tested.add(path)
            self._own.append((kind, path, file_watcher.version_of(path)))
            os.write(self._rope, b".")

    def _judge(self, path: str, flags: int) -> None:
        self._is_judging = True
        try:
            if error := self._files.on_open(os.path.abspath(path), flags):
                raise OSError(error, os.strerror(error), path)
        finally:
            self._is_judging = False
        if self._files.events or self._files.unchanged:
            os.write(self._rope, b".")

    def _judge_removal(self, name: str, folder: int) -> None:
        above = os.readlink(f"/proc/self/fd/{folder}") if folder >= 0 else ""
        if self._files.spares(os.path.abspath(os.path.join(above, name))):
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), name)

    def _on_test(self, path: str) -> None:
        tested = self._tested
        if path in tested or len(tested) > file_watcher.MOST_FILES or not self._files.path_of(path):
            return
        tested.add(path)
        if os.getpid() != self._pid:
            libc_shim.tell_of_test(path)
        else:
            self._own.append((file_watcher.TESTED, path, file_watcher.version_of(path)))
            os.write(self._rope, b".")

    def _on_child(self) -> None:
        if not self._has_child and os.getpid() == self._pid:
            self._has_child = True
            self._own.append((file_watcher.CHILD, "", None))
            os.write(self._rope, b".")

    def _on_variable(self, name: str) -> None:
        if name not in self._seen and os.getpid() == self._pid and len(self._seen) < file_watcher.MOST_FILES:
            self._seen.add(name)
            self._variables.append(name)
            os.write(self._rope, b".")

    def _watch_variables(self) -> None:
        """One that is not set may be sent with a retry. Libraries go through all of them for their own."""
        kind: Any = type(os.environ)
        get, iterate, self._seen = kind.__getitem__, kind.__iter__, set[str]()

        def note(key: str | bytes) -> None:
            name = os.fsdecode(key)
            if name not in self._seen and _is_asked_by_user(sys._getframe(1).f_back, _ENVIRONMENT_MODULES):
                self._on_variable(name)

        def get_watched(environment: object, name: Any) -> Any:
            note(name)
            return get(environment, name)

        def iterate_watched(environment: object) -> Any:
            note(uses.ALL_VARIABLES)
            return iterate(environment)

        vars(note)["_dynamo_marked_constant"] = True  # `torch.compile` then calls it, and does not trace it.
        kind.__getitem__, kind.__iter__ = get_watched, iterate_watched


class _QueryWatch(FileWatch):
    """It also tells of the first connection, call or child process that is not Drumline's own."""

    def __init__(self) -> None:
        self._has_effect = False
        super().__init__(None, {})
        sys.addaudithook(self._on_contact)
        before_users_call.append(self._on_effect)

    def _events(self) -> Iterator[Event]:
        if libc_shim.take_connected() or sessions:
            self._on_effect()
        return super()._events()

    def _on_contact(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in ("os.system", "os.posix_spawn", "os.fork", "subprocess.Popen"):
            self._on_effect()

    def _on_effect(self) -> None:
        self._own += [(file_watcher.EFFECT, "", None)] * (not self._has_effect)
        self._has_effect = True


def any_watcher() -> socket.socket | None:
    """The link to this process's watcher. One that is started for this reports nothing. Raises `OSError`."""
    if current:
        return current._socket
    return _start_watcher(marshal.dumps((outside(), {}, True)), subprocess.DEVNULL)


def _start_watcher(settings: bytes, rope: int) -> socket.socket:
    global _watcher
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    lifeline, their_end = os.pipe()
    with theirs, open(their_end, "wb"):
        command = seccomp.command(file_watcher.__name__)
        _watcher = subprocess.Popen(command, stdin=theirs.fileno(), stdout=rope, pass_fds=[their_end])
    try:
        # It stays open, or calls would fail once the watcher ends, and the user's code might see that.
        listener = seccomp.install(_watcher.pid, dict.fromkeys(file_watcher.CALLS))
    except OSError:
        ours.close()
        raise
    socket.send_fds(ours, [settings], [listener])
    linux.kill_when_closed(lifeline, os.getpid())
    return ours


def enter_executor() -> None:
    global is_executor
    is_executor = True
    on_new_socket.append(lambda _: libc_shim.expect_own_connection())
    libc_shim.take_connected()


def watch_stage(program: bytes) -> None:
    """In an executor, before it loads this pickle. A watch slows each open, so only user code gets one."""
    if current or NONCE_VARIABLE not in current_worker().environment.variables:
        return
    if has_users_code(program):
        _QueryWatch()


def has_users_code(pickled: bytes) -> bool:
    return _BY_VALUE in pickled or any(name.encode() in pickled for name in capture().modules)


def watch_calls_for(call: int, leftovers: dict[str, Leftover]) -> None:
    """In a member: the tasks and actors that it calls, and theirs, report their files for its run."""
    if runner.running:
        runner.running.watch = pickle.dumps(partial(_watch_task, call, leftovers))


def _watch_task(call: int, leftovers: dict[str, Leftover]) -> Callable[[], None]:
    """Its worker may serve other callers too."""
    watch = current or FileWatch(call, leftovers)
    if watch.last_call != call:
        watch.report()
        watch.begin_again(leftovers)
    watch.call = watch.last_call = call

    def end() -> None:
        watch.report()
        watch.call = uses.NO_CALL

    return end


def outside() -> str:
    """A pattern for the folders that hold no data of the user's. The node's has only the program's files."""
    folders = [
        *_SYSTEM.split(),
        *PYTHONS_FOLDERS,
        str(_PACKAGE),
        f"{sys.prefix}/lib",
        f"{sys.base_prefix}/lib",
    ]
    patterns = [re.escape(os.path.join(os.path.expanduser(each), "")) for each in folders]
    node = re.escape(str(Path(current_worker().scratch_dir).parents[1]))
    return "|".join([*patterns, _INSTALLED, rf"{node}/(?!scratch/[^/]+/program\.)"])


def is_in_tracker(frame: FrameType | None) -> bool:
    """And not in the user's code that a tracker has called, as its patches of `fit` do."""
    while frame and not is_users(module := frame.f_globals.get("__name__") or "drumline"):
        if module.partition(".")[0] in glances.TRACKERS or module.startswith("torch.utils.tensorboard"):
            return True
        frame = frame.f_back
    return False


def _is_asked_by_user(frame: FrameType | None, through: tuple[str, ...]) -> bool:
    while frame and frame.f_globals.get("__name__") in through:
        frame = frame.f_back
    return bool(frame and is_users(frame.f_globals.get("__name__")))

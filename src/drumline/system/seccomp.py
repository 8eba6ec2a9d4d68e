"""Has the kernel ask a supervisor about system calls, whether Python, native code or a child makes them.

A supervisor is a process, since native code may wait with the GIL held. It starts without libraries.
"""

import contextlib
import ctypes
import fcntl
import functools
import os
import re
import signal
import socket
import struct
import sys
from collections.abc import Callable, Mapping
from errno import EPERM
from typing import Any, NamedTuple

import drumline
from drumline.system import linux
from drumline.system.ties import Ties

# By call: its numbers on x86-64 and on 64-bit Arm, which lacks the older ones.
_NUMBERS = {
    "open": (2, None),
    "creat": (85, None),
    "openat": (257, 56),
    "openat2": (437, 437),
    "truncate": (76, 45),
    "ftruncate": (77, 46),
    "rename": (82, None),
    "renameat": (264, 38),
    "renameat2": (316, 276),
    "mkdir": (83, None),
    "mkdirat": (258, 34),
    "rmdir": (84, None),
    "unlink": (87, None),
    "unlinkat": (263, 35),
    "link": (86, None),
    "linkat": (265, 37),
    "symlink": (88, None),
    "symlinkat": (266, 36),
    "stat": (4, None),
    "lstat": (6, None),
    "fstat": (5, 80),
    "lseek": (8, 62),
    "newfstatat": (262, 79),
    "statx": (332, 291),
    "access": (21, None),
    "faccessat": (269, 48),
    "faccessat2": (439, 439),
    "prctl": (157, 167),
    "io_uring_setup": (425, 425),
    "connect": (42, 203),
    "sendto": (44, 206),
    "sendmsg": (46, 211),
    "sendmmsg": (307, 269),
    "kill": (62, 129),
    "tkill": (200, 130),
    "tgkill": (234, 131),
    "rt_sigqueueinfo": (129, 138),
    "rt_tgsigqueueinfo": (297, 240),
    "pidfd_send_signal": (424, 424),
}
_X86_CALLS = {call: x86 for call, (x86, _) in _NUMBERS.items()}
_ARM_CALLS = {call: arm for call, (_, arm) in _NUMBERS.items() if arm}
# By machine: its number in seccomp, that of the call `seccomp`, and those of the calls to ask about.
_MACHINES = {"x86_64": (0xC000003E, 317, _X86_CALLS), "aarch64": (0xC00000B7, 277, _ARM_CALLS)}
# The calls by which a process gets out of reach of the signal to its node's group.
_ESCAPES = {
    "x86_64": {13: "sigaction", 109: "setpgid", 112: "setsid"},
    "aarch64": {134: "sigaction", 154: "setpgid", 157: "setsid"},
}.get(os.uname().machine, {})

# From the kernel's seccomp.h, filter.h and prctl.h.
_LOAD, _JUMP_IF_EQUAL, _JUMP_IF_ANY, _RETURN = 0x20, 0x15, 0x45, 0x06
_SUBTRACT, _JUMP_IF_AT_LEAST = 0x14, 0x35
_NUMBER_AT, _MACHINE_AT, _ADDRESS_AT, _ARGUMENTS_AT = 0, 4, 8, 16
_ALLOW, _ASK, _TRAP = 0x7FFF0000, 0x7FC00000, 0x00030000
_SET_MODE_FILTER, _FILTER_FLAGS = 1, 0b11101  # TSYNC, SPEC_ALLOW, NEW_LISTENER and TSYNC_ESRCH.
_FLAGS_WITHOUT_LISTENER = 0b10101
_RECEIVE, _SEND, _CONTINUE = 0xC0502100, 0xC0182101, 1
_QUESTION, _ANSWER = struct.Struct("QI4xi4xQ6Q"), struct.Struct("QqiI")
_PR_SET_NO_NEW_PRIVS, _PR_SET_PTRACER = 38, 0x59616D61
_WHO_SUPERVISES = 0x80000000  # No option of `prctl` has this bit. The shim says why it asks.
_AT_FDCWD, _PATH_MAX, _SA_RESTART = -100, 4096, 0x10000000
_ROUTINE_SIGNALS = signal.SIGCHLD, signal.SIGPROF, signal.SIGVTALRM, signal.SIGWINCH
_GO_NOTE = b"\4\0\0\0Go\0\0"
_UNREACHABLE = (
    "Drumline ended {}. It is statically linked and handles signals, which could fail its opens unnoticed. "
    "Use a dynamically linked build, or set kernel.yama.ptrace_scope to 0."
)
SUCCEED = -1  # As an answer: the call is not made, and returns 0.
RETURN_ZERO = -16  # Likewise. Subtract a number from it, and the call returns that.
_libc = ctypes.CDLL(None, use_errno=True)

_Rules = list[tuple[int, int, int, int]]
_warden: socket.socket | None = None  # While that is this process's supervisor.
_wards_groups: set[int] = set()  # Those that a process has left, and may go back to.
_escaped = Ties()  # In a supervisor.


class Question(NamedTuple):
    """A system call that waits for its answer."""

    id: int
    pid: int
    call: str
    arguments: list[int]  # Those that have not been taken yet.
    address: int = 0  # Of the code that makes it.

    def take_name(self) -> tuple[str, str]:
        """The next path among the arguments, as it was given, after the folder that it may start from."""
        has_folder = self.call not in ("creat", "stat", "lstat") and self.call.endswith(("at", "at2", "atx"))
        folder = ctypes.c_int(self.arguments.pop(0)).value if has_folder else _AT_FDCWD
        name = os.fsdecode(self.read(self.arguments.pop(0), _PATH_MAX).partition(b"\0")[0])
        return f"/proc/{self.pid}/{'cwd' if folder == _AT_FDCWD else f'fd/{folder}'}", name

    def take_path(self) -> str:
        """The same as one path, by which the supervisor reaches that file."""
        return re.sub("^/proc/self/", f"/proc/{self.pid}/", os.path.join(*self.take_name()))

    def read(self, address: int, size: int) -> bytes:
        with open(f"/proc/{self.pid}/mem", "rb", buffering=0) as memory:
            return os.pread(memory.fileno(), size, address)

    def write(self, address: int, data: bytes) -> None:
        with open(f"/proc/{self.pid}/mem", "r+b", buffering=0) as memory:
            os.pwrite(memory.fileno(), data, address)

    @property
    def is_the_loaders(self) -> bool:
        """The dynamic loader opens only libraries, and does so before the shim can run."""
        return bool(re.search(rb"/ld-[^/]*$", _mapping_at(self.pid, self.address)))


def install(supervisor: int, calls: Mapping[str, tuple[int, int] | None], link: int = -1) -> int:
    """Filter this process and its children for good, and return the descriptor that the supervisor needs.

    A call with a pair is asked about only if the argument at that position has one of those bits.
    A `sendmsg` on `link` passes, since that is how the supervisor gets the descriptor.
    Raises `OSError` if the kernel gives no filter, as when the process has one with a supervisor already.
    """
    numbers = _machine()[2]
    ask, allow = (_RETURN, 0, 0, _ASK), (_RETURN, 0, 0, _ALLOW)
    code = _asking_about_childrens_handlers() + _take_over_escapes(supervisor)
    calls = {"prctl": (0, _WHO_SUPERVISES), **calls}
    for call in calls.keys() & numbers.keys():
        verdict = [ask]
        if condition := calls[call]:
            load = _LOAD, 0, 0, _ARGUMENTS_AT + 8 * condition[0]
            verdict = [load, (_JUMP_IF_ANY, 0, 1, condition[1]), ask, allow]
        if call == "sendmsg" and link >= 0:
            verdict = [(_LOAD, 0, 0, _ARGUMENTS_AT), (_JUMP_IF_EQUAL, 0, 1, link), allow, *verdict]
        code += [(_JUMP_IF_EQUAL, 0, len(verdict), numbers[call]), *verdict]
    # The supervisor reads paths from this process's memory.
    _libc.prctl(_PR_SET_PTRACER, *map(ctypes.c_ulong, (supervisor, 0, 0, 0)))
    listener = _load(code)
    _restart_calls_after_signals()
    _hold_signals_while_loading()
    return listener


def allow_only(calls: Mapping[str, tuple[int, int]], only_with: Mapping[str, tuple[int, list[int]]]) -> None:
    """For good, any other call raises SIGSYS instead. `calls` has the numbers on x86-64 and on Arm.

    One in `only_with` also needs the argument at that position to have one of those values.
    """
    trap, allow, code = (_RETURN, 0, 0, _TRAP), (_RETURN, 0, 0, _ALLOW), _Rules()
    for name, numbers in calls.items():
        verdict = [allow]
        if name in only_with:
            position, values = only_with[name]
            tests = (rule for each in values for rule in ((_JUMP_IF_EQUAL, 0, 1, each), allow))
            verdict = [(_LOAD, 0, 0, _ARGUMENTS_AT + 8 * position), *tests, trap]
        code += [(_JUMP_IF_EQUAL, 0, len(verdict), numbers[os.uname().machine != "x86_64"]), *verdict]
    _load(code, _TRAP, _FLAGS_WITHOUT_LISTENER)


def _machine() -> tuple[int, int, dict[str, int]]:
    if (name := os.uname().machine) not in _MACHINES:
        raise OSError(f"the system calls of {name} are not known")
    return _MACHINES[name]


def call(name: str, *arguments: object) -> None:
    if _libc.syscall(_machine()[2][name], *arguments) < 0:
        raise OSError(ctypes.get_errno(), name)


def _load(rules: _Rules, otherwise: int = _ALLOW, flags: int = _FILTER_FLAGS) -> int:
    """The rules begin with the call's number loaded. Returns the listener."""
    (machine, seccomp, _), end = _machine(), (_RETURN, 0, 0, otherwise)
    code = [(_LOAD, 0, 0, _MACHINE_AT), (_JUMP_IF_EQUAL, 1, 0, machine), end, (_LOAD, 0, 0, _NUMBER_AT)]
    code += [*rules, end]
    packed = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in code))
    program = struct.pack("HP", len(code), ctypes.addressof(packed))
    _libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    listener: int = _libc.syscall(*map(ctypes.c_long, (seccomp, _SET_MODE_FILTER, flags)), program)
    if listener < 0:
        raise OSError(f"seccomp: {os.strerror(ctypes.get_errno())}")
    return listener


def hold_escapes(warden: socket.socket) -> None:
    """Lead a group that ends with the warden. No descendant can leave it for one that does not."""
    global _warden
    tie = linux.end_group_with_this_process()
    try:  # The link holds the tie until the warden takes it, so the group also ends if the node does first.
        socket.send_fds(warden, [b"%d" % -os.getpid()], tie)
    finally:
        for end in tie:
            os.close(end)
    listener = _load(_asking_about_escapes())
    socket.send_fds(warden, [b"."], [listener])
    os.close(listener)
    _warden = warden
    os.register_at_fork(after_in_child=warden.close)


def obstacle() -> str:
    """Why no process here can have a supervisor, or nothing. A filter is for good, so a fork tries one."""
    ours, theirs = os.pipe()
    if not (child := os.fork()):
        try:
            _load([])
        except OSError as error:
            os.write(theirs, str(error).encode())
        finally:
            os._exit(0)
    os.close(theirs)
    os.waitpid(child, 0)
    with open(ours) as answer:
        return answer.read()


def _asking_about_escapes() -> _Rules:
    numbers = [number for number, call in _ESCAPES.items() if call != "sigaction"]
    return [rule for number in numbers for rule in [(_JUMP_IF_EQUAL, 0, 1, number), (_RETURN, 0, 0, _ASK)]]


def _take_over_escapes(supervisor: int) -> _Rules:
    """A process can have only one supervisor, so the new one does the warden's part, and ends with it."""
    if not _warden or _warden.fileno() < 0:
        return []
    with _warden:
        _warden.send(b"%d" % supervisor)
        _warden.recv(1)
    return _asking_about_escapes()


def _tie_escaping(question: Question) -> None:
    """With the group that it is about to lead, which will have the children that it starts."""
    pid = _status_of(question.pid, b"Tgid")
    if question.call == "setpgid" and (named := ctypes.c_int(question.arguments[0]).value) not in (0, pid):
        if _status_of(named, b"PPid") != pid:  # The call will fail, or is in a namespace that ends as one.
            return
        pid = named
    _escaped.release_ended()
    if question.call == "setpgid":
        _check_move(pid, ctypes.c_int(question.arguments[1]).value)
    _escaped.add(pid)
    _escaped.add(-pid)


def _check_move(pid: int, group: int) -> None:
    """Refuses a move into a group that is not tied, such as the node's, since forks would be born there."""
    if -(present := os.getpgid(pid)) not in _escaped.pids:
        _wards_groups.add(present)
    is_tied = group <= 0 or group == pid or group in _wards_groups or -group in _escaped.pids
    if not is_tied and len(_numbers_of(pid, b"NSpid")) < 2:  # An inner pid namespace can name only its own.
        raise PermissionError(EPERM, "that group would outlive the warden")


def _status_of(pid: int, field: bytes) -> int:
    return _numbers_of(pid, field)[0]


def _numbers_of(pid: int, field: bytes) -> list[int]:
    with open(f"/proc/{pid}/status", "rb") as status:
        return [*map(int, status.read().partition(b"\n%b:" % field)[2].partition(b"\n")[0].split())]


def _libc_span() -> tuple[int, int]:
    """The addresses from which this process and its forks make calls. Another program gets others."""
    address = ctypes.cast(_libc["getppid"], ctypes.c_void_p).value or 0
    with open("/proc/self/maps", "rb") as maps:
        spans = ([int(each, 16) for each in line.split()[0].split(b"-")] for line in maps)
        return next((start, end) for start, end in spans if start <= address < end)


def _asking_about_childrens_handlers() -> _Rules:
    number = next(number for number, call in _ESCAPES.items() if call == "sigaction")
    asking = _if_outside(_libc_span(), [(_RETURN, 0, 0, _ASK)])
    return [(_JUMP_IF_EQUAL, 0, len(asking), number), *asking, (_LOAD, 0, 0, _NUMBER_AT)]


def _if_outside(span: tuple[int, int], rules: _Rules) -> _Rules:
    start, end = span
    return [
        (_LOAD, 0, 0, _ADDRESS_AT + 4),
        (_JUMP_IF_EQUAL, 1, 0, start >> 32),
        (_JUMP_IF_EQUAL, 0, 3, end >> 32),
        (_LOAD, 0, 0, _ADDRESS_AT),
        (_SUBTRACT, 0, 0, start & 0xFFFFFFFF),
        (_JUMP_IF_AT_LEAST, 0, len(rules), end - start),
        *rules,
    ]


@functools.lru_cache(256)
def _bypasses_libc(pid: int, address: int) -> bool:
    """As static programs and Go's do, out of reach of `libc_shim`. Imports run `ldconfig`."""
    line = _mapping_at(pid, address)
    return bool(line) and not re.search(rb"/(libc[.-]|ld-|ldconfig)[^/]*$", line)


def _mapping_at(pid: int, address: int) -> bytes:
    with open(f"/proc/{pid}/maps", "rb") as maps:
        return next((each for each in maps if address < int(re.split(b"[- ]", each)[1], 16)), b"")


def _make_handler_restart(pid: int, action: int) -> None:
    """Then the kernel repeats its calls. A program begins with no handler, so none can fail this call."""
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        handler, flags = struct.unpack("QQ", os.pread(memory.fileno(), 16, action))
        if handler > signal.SIG_IGN and not flags & _SA_RESTART:
            os.pwrite(memory.fileno(), struct.pack("Q", flags | _SA_RESTART), action + 8)


def _protect_or_end(pid: int, action: int) -> None:
    try:
        _make_handler_restart(pid, action)
    except PermissionError:  # Yama keeps all but its ancestors out of its memory.
        with open(f"/proc/{pid}/exe", "rb") as program:
            if _GO_NOTE in program.read(1 << 16):  # Its handlers always restart calls.
                return
        try:
            with open(f"/proc/{pid}/fd/2", "a") as errors:
                print(_UNREACHABLE.format(os.readlink(f"/proc/{pid}/exe")), file=errors)
        finally:
            os.kill(pid, signal.SIGKILL)


def _restart_calls_after_signals() -> None:
    """A call that waits for its answer fails if a handler runs, and `libc_shim` cannot repeat them all.

    PyTorch's loader has a handler for its children's ends. Other signals are meant to cut a wait short.
    """
    native: Any = sys.modules["_signal"]
    set_handler = native.signal

    def set_restarting(number: int, handler: object) -> object:
        before = set_handler(number, handler)
        if number in _ROUTINE_SIGNALS:
            signal.siginterrupt(number, False)
        return before

    native.signal = set_restarting
    for each in _ROUTINE_SIGNALS:
        signal.siginterrupt(each, False)


def _hold_signals_while_loading() -> None:
    """The loader's opens go past `libc_shim`, and a wrapper of `dlopen` would change where it searches."""

    def undisturbed(load: Callable[..., object], *arguments: object) -> object:
        # Threads that a library starts keep the mask, so an interrupt, which ends the import anyway, passes.
        others = signal.valid_signals() - {signal.SIGINT}
        handled = [each for each in others if callable(signal.getsignal(each))]
        before = signal.pthread_sigmask(signal.SIG_BLOCK, [])
        try:
            signal.pthread_sigmask(signal.SIG_BLOCK, handled)
            return load(*arguments)
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, before)

    for module, name in (sys.modules["_imp"], "create_dynamic"), (ctypes, "_dlopen"):
        setattr(module, name, functools.partial(undisturbed, getattr(module, name)))


def command(module: str) -> list[str]:
    """That runs a supervisor's `main`, without the time and memory that installed packages would cost."""
    code = f"import sys; sys.path.append(sys.argv[1]); import {module}; {module}.main()"
    return [sys.executable, "-I", "-S", "-c", code, os.path.dirname(drumline.__path__[0])]


def receive(listener: int) -> Question:
    """Raises `OSError` if the caller was interrupted or has ended, or if it has had its answer here."""
    fcntl.ioctl(listener, _RECEIVE, packed := bytearray(_QUESTION.size))
    id, pid, number, address, *arguments = _QUESTION.unpack(packed)
    if _ESCAPES.get(number) == "sigaction":
        with contextlib.suppress(OSError, OverflowError, struct.error):
            if arguments[1] and arguments[3] and _bypasses_libc(pid, address):
                _protect_or_end(pid, arguments[1])
        answer(listener, id)
        raise InterruptedError
    if number in _ESCAPES:
        error = 0
        try:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has just ended.
                _tie_escaping(Question(id, pid, _ESCAPES[number], arguments))
        except OSError as failure:
            error = failure.errno or 1
        answer(listener, id, error)
        raise InterruptedError
    call = next(name for name, each in _MACHINES[os.uname().machine][2].items() if each == number)
    if call == "prctl" and arguments[0] & _WHO_SUPERVISES:
        fcntl.ioctl(listener, _SEND, _ANSWER.pack(id, os.getpid(), 0, 0))
        raise InterruptedError
    return Question(id, pid, call, arguments, address)


def answer(listener: int, id: int, errno: int = 0) -> None:
    """Let the call go on, fail it with that error, or `SUCCEED`."""
    value = max(RETURN_ZERO - errno, 0)
    with contextlib.suppress(OSError):
        fcntl.ioctl(listener, _SEND, _ANSWER.pack(id, value, -max(errno, 0), 0 if errno else _CONTINUE))

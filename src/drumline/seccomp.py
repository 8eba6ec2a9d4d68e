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

from drumline import libc_shim, linux
from drumline.ties import Ties

_X86_CALLS = {
    "open": 2,
    "connect": 42,
    "sendto": 44,
    "truncate": 76,
    "ftruncate": 77,
    "rename": 82,
    "mkdir": 83,
}
_X86_CALLS |= {"rmdir": 84, "creat": 85, "link": 86, "unlink": 87, "openat": 257, "mkdirat": 258}
_X86_CALLS |= {"unlinkat": 263, "renameat": 264, "linkat": 265, "renameat2": 316, "openat2": 437}
_ARM_CALLS = {"mkdirat": 34, "unlinkat": 35, "linkat": 37, "renameat": 38, "truncate": 45, "ftruncate": 46}
_ARM_CALLS |= {"openat": 56, "connect": 203, "sendto": 206, "renameat2": 276, "openat2": 437}
CALLS = tuple(_X86_CALLS)
_X86_CALLS |= {"stat": 4, "lstat": 6, "access": 21, "readlink": 89, "newfstatat": 262, "readlinkat": 267}
_X86_CALLS |= {"faccessat": 269, "statx": 332, "faccessat2": 439}
TESTS = tuple(_X86_CALLS)[len(CALLS) :]  # Asked about only if they go past `libc_shim`.
_X86_CALLS |= {"io_uring_setup": 425, "kill": 62, "tkill": 200, "tgkill": 234}
_X86_CALLS |= {"rt_sigqueueinfo": 129, "rt_tgsigqueueinfo": 297, "pidfd_send_signal": 424}
_ARM_CALLS |= {"faccessat": 48, "readlinkat": 78, "newfstatat": 79, "statx": 291, "faccessat2": 439}
_ARM_CALLS |= {"io_uring_setup": 425, "kill": 129, "tkill": 130, "tgkill": 131}
_ARM_CALLS |= {"rt_sigqueueinfo": 138, "rt_tgsigqueueinfo": 240, "pidfd_send_signal": 424}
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
_FLAGS_AT = {"open": _ARGUMENTS_AT + 8, "openat": _ARGUMENTS_AT + 16}
_ALLOW, _ASK = 0x7FFF0000, 0x7FC00000
_SET_MODE_FILTER, _FILTER_FLAGS = 1, 0b11101  # TSYNC, SPEC_ALLOW, NEW_LISTENER and TSYNC_ESRCH.
_RECEIVE, _SEND, _CONTINUE = 0xC0502100, 0xC0182101, 1
_QUESTION, _ANSWER = struct.Struct("QI4xi4xQ6Q"), struct.Struct("QqiI")
_PR_SET_NO_NEW_PRIVS, _PR_SET_PTRACER = 38, 0x59616D61
_AT_FDCWD, _AT_EMPTY_PATH, _PATH_MAX, _SA_RESTART = -100, 0x1000, 4096, 0x10000000
_ROUTINE_SIGNALS = signal.SIGCHLD, signal.SIGPROF, signal.SIGVTALRM, signal.SIGWINCH
_GO_NOTE = b"\4\0\0\0Go\0\0"
_UNREACHABLE = (
    "Drumline ended {}. It is statically linked and handles signals, which could fail its opens unnoticed. "
    "Use a dynamically linked build, or set kernel.yama.ptrace_scope to 0."
)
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
    address: int = 0  # Of the instruction that made the call.

    def take_path(self) -> str:
        """The next path among the arguments, by which the supervisor reaches the same file."""
        has_folder = self.call not in ("creat", "stat", "lstat") and self.call.endswith(("at", "at2", "atx"))
        folder = ctypes.c_int(self.arguments.pop(0)).value if has_folder else _AT_FDCWD
        name = os.fsdecode(self.read(self.arguments.pop(0), _PATH_MAX).partition(b"\0")[0])
        return os.path.join(f"/proc/{self.pid}", "cwd" if folder == _AT_FDCWD else f"fd/{folder}", name)

    def read(self, address: int, size: int) -> bytes:
        with open(f"/proc/{self.pid}/mem", "rb", buffering=0) as memory:
            return os.pread(memory.fileno(), size, address)


def install(supervisor: int, calls: Mapping[str, tuple[int, int] | None]) -> int:
    """Filter this process and its children for good, and return the descriptor that the supervisor needs.

    A call with a pair is asked about only if the argument at that position has one of those bits.
    Raises `OSError` if the kernel gives no filter, as when the process has one with a supervisor already.
    """
    numbers = _machine()[2]
    libc_shim.leave_out_pythons_tests()
    ask, allow = (_RETURN, 0, 0, _ASK), (_RETURN, 0, 0, _ALLOW)
    code = _asking_about_childrens_handlers() + _take_over_escapes(supervisor)
    for call in calls.keys() & numbers.keys():
        verdict = [ask]
        if condition := calls[call]:
            load = _LOAD, 0, 0, _ARGUMENTS_AT + 8 * condition[0]
            verdict = [load, (_JUMP_IF_ANY, 0, 1, condition[1]), ask, allow]
        if call in _FLAGS_AT:
            verdict = [*_passing_childrens_listings(_FLAGS_AT[call]), *verdict]
        if call in TESTS:
            verdict = _asking_about_bare_tests(call)
        code += [(_JUMP_IF_EQUAL, 0, len(verdict), numbers[call]), *verdict]
    # The supervisor reads paths from this process's memory.
    _libc.prctl(_PR_SET_PTRACER, *map(ctypes.c_ulong, (supervisor, 0, 0, 0)))
    listener = _load(code)
    _restart_calls_after_signals()
    _hold_signals_while_loading()
    return listener


def _machine() -> tuple[int, int, dict[str, int]]:
    if (name := os.uname().machine) not in _MACHINES:
        raise OSError(f"the system calls of {name} are not known")
    return _MACHINES[name]


def _load(rules: _Rules) -> int:
    """The rules begin with the call's number loaded. Returns the listener."""
    (machine, seccomp, _), allow = _machine(), (_RETURN, 0, 0, _ALLOW)
    code = [(_LOAD, 0, 0, _MACHINE_AT), (_JUMP_IF_EQUAL, 1, 0, machine), allow, (_LOAD, 0, 0, _NUMBER_AT)]
    code += [*rules, allow]
    packed = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in code))
    program = struct.pack("HP", len(code), ctypes.addressof(packed))
    _libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    listener: int = _libc.syscall(*map(ctypes.c_long, (seccomp, _SET_MODE_FILTER, _FILTER_FLAGS)), program)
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


def libc_span() -> tuple[int, int]:
    """The addresses from which this process and its forks make calls. Another program gets others."""
    return libc_shim.span_of("getppid")


def _passing_childrens_listings(flags_at: int) -> list[tuple[int, int, int, int]]:
    """A child's signal can fail a call that waits, and a shell takes a failed listing for an empty one."""
    passing = _if_outside(libc_span(), [(_RETURN, 0, 0, _ALLOW)])
    return [(_LOAD, 0, 0, flags_at), (_JUMP_IF_ANY, 0, len(passing), os.O_DIRECTORY), *passing]


def _asking_about_childrens_handlers() -> _Rules:
    number = next(number for number, call in _ESCAPES.items() if call == "sigaction")
    asking = _if_outside(libc_span(), [(_RETURN, 0, 0, _ASK)])
    return [(_JUMP_IF_EQUAL, 0, len(asking), number), *asking, (_LOAD, 0, 0, _NUMBER_AT)]


def _asking_about_bare_tests(call: str) -> _Rules:
    ask, allow = (_RETURN, 0, 0, _ASK), (_RETURN, 0, 0, _ALLOW)
    rules = [(_LOAD, 0, 0, _ARGUMENTS_AT + 40), (_JUMP_IF_EQUAL, 0, 1, libc_shim.TOLD), allow]
    if flags := {"newfstatat": 3, "statx": 2}.get(call):  # These also serve as `fstat`.
        rules += [(_LOAD, 0, 0, _ARGUMENTS_AT + 8 * flags), (_JUMP_IF_ANY, 0, 1, _AT_EMPTY_PATH), allow]
    rules += _if_outside(libc_span(), _if_outside(libc_shim.span_of("__tls_get_addr"), [ask]))  # The loader.
    return [*rules, *_if_outside(libc_shim.span_of_bare_call(), [allow]), ask]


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
def bypasses_libc(pid: int, address: int) -> bool:
    """As static programs and Go's do, out of reach of `libc_shim`. Imports run `ldconfig`."""
    with open(f"/proc/{pid}/maps", "rb") as maps:
        line = next((each for each in maps if address < int(re.split(b"[- ]", each)[1], 16)), b"")
    return bool(line) and not re.search(rb"/(libc[.-]|ld-|ldconfig)[^/]*$", line)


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
    return [sys.executable, "-I", "-S", "-c", code, os.path.dirname(os.path.dirname(__file__))]


def receive(listener: int) -> Question:
    """Raises `OSError` if the caller was interrupted or has ended, or if it has had its answer here."""
    fcntl.ioctl(listener, _RECEIVE, packed := bytearray(_QUESTION.size))
    id, pid, number, address, *arguments = _QUESTION.unpack(packed)
    if _ESCAPES.get(number) == "sigaction":
        with contextlib.suppress(OSError, OverflowError, struct.error):
            if arguments[1] and arguments[3] and bypasses_libc(pid, address):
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
    return Question(id, pid, call, arguments, address)


def answer(listener: int, id: int, errno: int = 0) -> None:
    """Let the call go on, or fail it with that error."""
    with contextlib.suppress(OSError):
        fcntl.ioctl(listener, _SEND, _ANSWER.pack(id, 0, -errno, 0 if errno else _CONTINUE))

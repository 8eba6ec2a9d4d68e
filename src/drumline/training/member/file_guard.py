"""Keeps a copy of a member that does not lead away from the files and servers that its twin uses.

A seccomp filter has the kernel ask a supervisor about each system call that could, whether Python, native
code or a child process makes it. The supervisor is a process, since native code may wait with the GIL held.
It runs this file as a script, with only the standard library.
"""

import contextlib
import ctypes
import fcntl
import os
import select
import socket
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

_X86_CALLS = {2: "open", 76: "truncate", 77: "ftruncate", 82: "rename", 83: "mkdir", 84: "rmdir"}
_X86_CALLS |= {85: "creat", 87: "unlink", 257: "openat", 258: "mkdirat", 263: "unlinkat", 264: "renameat"}
_X86_CALLS |= {86: "link", 265: "linkat", 42: "connect", 44: "sendto"}
_ARM_CALLS = {34: "mkdirat", 35: "unlinkat", 38: "renameat", 45: "truncate", 46: "ftruncate", 56: "openat"}
_ARM_CALLS |= {203: "connect", 206: "sendto"}
# By machine: its number in seccomp, that of the call `seccomp`, and those of the calls that are asked about.
_MACHINES = {
    "x86_64": (0xC000003E, 317, _X86_CALLS | {316: "renameat2", 437: "openat2"}),
    "aarch64": (0xC00000B7, 277, _ARM_CALLS | {37: "linkat", 276: "renameat2", 437: "openat2"}),
}
_WRITES = os.O_WRONLY | os.O_RDWR | os.O_TRUNC
# These are asked about only if that argument has any of those bits. For `sendto`, it is an address's length.
_ASKED_IF = {"open": (1, _WRITES), "openat": (2, _WRITES), "sendto": (5, 0xFFFF)}
# Looking up a host or a user changes nothing.
_NAME_PORT, _NAME_SERVICES = (
    53,
    ("/run/nscd/", "/run/systemd/resolve/", "/run/systemd/userdb/", "/var/lib/sss/"),
)

# From the kernel's seccomp.h, filter.h and prctl.h.
_LOAD, _JUMP_IF_EQUAL, _JUMP_IF_ANY, _RETURN = 0x20, 0x15, 0x45, 0x06
_NUMBER_AT, _MACHINE_AT, _ARGUMENTS_AT = 0, 4, 16
_ALLOW, _ASK = 0x7FFF0000, 0x7FC00000
_SET_MODE_FILTER, _FILTER_FLAGS = 1, 0b11101  # TSYNC, SPEC_ALLOW, NEW_LISTENER and TSYNC_ESRCH.
_RECEIVE, _SEND, _CONTINUE = 0xC0502100, 0xC0182101, 1
_QUESTION, _ANSWER = struct.Struct("QI4xi12x6Q"), struct.Struct("QqiI")
_PR_SET_NO_NEW_PRIVS, _PR_SET_PTRACER = 38, 0x59616D61
_AT_FDCWD, _PATH_MAX = -100, 4096


class FileGuard:
    """Holds each call that would overwrite, append to, remove or rename what this process did not make.

    So it does each call that would reach a server, since a read cannot be told from a write there.

    It says so on `overseer`, and any byte from there lifts the guard, which lets the held calls go on. So
    neither needs this process to run. A filter cannot be removed, so only new copies get one. Raises
    `OSError` if the kernel gives none. If the supervisor ends, this process is killed, as a lost member.
    """

    def __init__(self, overseer: socket.socket, may_append: bool = False) -> None:
        from drumline.linux import kill_when_closed  # The supervisor cannot import this.

        self._is_lifted = False
        self._socket, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        temporary = os.fsencode(tempfile.gettempdir())  # It tries a write, so this comes before the filter.
        lifeline, their_end = os.pipe()
        with theirs, open(their_end, "wb") as unused_output:
            command = [sys.executable, "-I", "-S", __file__, *["--may-append"] * may_append]
            self._supervisor = subprocess.Popen(command, stdin=theirs.fileno(), stdout=unused_output)
        # It stays open. Otherwise calls would fail once the supervisor ends, and the function might see that.
        listener = _install_filter(self._supervisor.pid)
        kill_when_closed(lifeline, os.getpid())
        try:
            socket.send_fds(self._socket, [temporary], [listener, overseer.fileno()])
        except OSError:  # The supervisor has already ended.
            os.close(listener)
            raise

    def keep_pace(self) -> None:
        """From now on the twin may be about to make the same file, so only temporary ones may be made."""
        self._socket.send(b"pace")
        self._socket.recv(1)

    def allow(self, sock: socket.socket) -> None:
        """Let it connect, as one of Drumline's own."""
        if not self._is_lifted:
            self._socket.send(b"allow %d" % os.fstat(sock.fileno()).st_ino)

    def await_lift(self, harm: str = "") -> None:
        """With `harm`, it counts as a held call."""
        if not self._is_lifted:
            self._socket.send(b"wait " + harm.encode())
            self._socket.recv(1)
            self._is_lifted = True


def _install_filter(supervisor: int) -> int:
    if (name := os.uname().machine) not in _MACHINES:
        raise OSError(f"the system calls of {name} are not known")
    machine, seccomp, calls = _MACHINES[name]
    ask, allow = (_RETURN, 0, 0, _ASK), (_RETURN, 0, 0, _ALLOW)
    code = [(_LOAD, 0, 0, _MACHINE_AT), (_JUMP_IF_EQUAL, 1, 0, machine), allow, (_LOAD, 0, 0, _NUMBER_AT)]
    for number, call in calls.items():
        verdict = [ask]
        if call in _ASKED_IF:
            argument, bits = _ASKED_IF[call]
            verdict = [(_LOAD, 0, 0, _ARGUMENTS_AT + 8 * argument), (_JUMP_IF_ANY, 0, 1, bits), ask, allow]
        code += [(_JUMP_IF_EQUAL, 0, len(verdict), number), *verdict]
    code.append(allow)
    packed = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in code))
    program = struct.pack("HP", len(code), ctypes.addressof(packed))
    libc = ctypes.CDLL(None, use_errno=True)
    # The supervisor reads paths from this process's memory.
    for option, value in (_PR_SET_PTRACER, supervisor), (_PR_SET_NO_NEW_PRIVS, 1):
        libc.prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0)))
    listener: int = libc.syscall(*map(ctypes.c_long, (seccomp, _SET_MODE_FILTER, _FILTER_FLAGS)), program)
    if listener < 0:
        raise OSError(f"seccomp: {os.strerror(ctypes.get_errno())}")
    return listener


class _Judge:
    """Says what harm a system call would do. It remembers what the guarded processes have made."""

    def __init__(self, temporary: str, may_append: bool) -> None:
        self._made: set[Path] = set()
        self._made_in_set_up: set[Path] = set()  # The twin has run set-up too, so it uses other files.
        self._may_append = may_append
        self._temporary = {Path(os.path.realpath(each)) for each in (temporary, "/dev/shm")}
        self._keeps_pace = False
        self.allowed: set[int] = set()  # The inodes of Drumline's sockets, until they connect.

    def keep_pace(self) -> None:
        self._keeps_pace, self._made_in_set_up = True, self._made
        self._made = {path for path in self._made if path.parent in self._temporary}

    def harm_of(self, pid: int, call: str, arguments: list[int]) -> str:
        def next_path() -> str:
            folder = ctypes.c_int(arguments.pop(0)).value if has_folders else _AT_FDCWD
            name = _read_memory(pid, arguments.pop(0), _PATH_MAX).partition(b"\0")[0]
            base = "cwd" if folder == _AT_FDCWD else f"fd/{folder}"
            return os.path.join(f"/proc/{pid}", base, os.fsdecode(name))

        has_folders = call != "creat" and call.endswith(("at", "at2"))
        match call:
            case "connect" | "sendto":
                at, length = arguments[1:3] if call == "connect" else arguments[4:6]
                if (
                    inode := os.stat(f"/proc/{pid}/fd/{ctypes.c_int(arguments[0]).value}").st_ino
                ) in self.allowed:
                    self.allowed.remove(inode)
                    return ""
                return self._contacting(pid, _read_memory(pid, at, length & 0xFF))
            case "open" | "openat":
                return self._opening(next_path(), arguments[0])
            case "openat2":
                return self._opening(next_path(), *struct.unpack("Q", _read_memory(pid, arguments[0], 8)))
            case "creat" | "truncate":
                return self._opening(next_path(), os.O_TRUNC)
            case "ftruncate":
                return self._opening(f"/proc/{pid}/fd/{arguments[0]}", os.O_TRUNC)
            case "mkdir" | "mkdirat":
                folder = _entry(next_path())
                return self._making(folder, is_unique=arguments[0] == 0o700)
            case "link" | "linkat":  # As `sem_open` does. A link to another's file must stay guarded.
                source, target = Path(os.path.realpath(next_path())), _entry(next_path())
                return self._making(target, is_unique=True) if source in self._made else ""
            case "rename" | "renameat" | "renameat2":
                source, target = _entry(next_path()), _entry(next_path())
                harm = self._changing("rename", source) or self._changing("overwrite", target)
                return harm or self._making(target, is_unique=False)
        return self._changing("remove", _entry(next_path()))

    def _contacting(self, pid: int, address: bytes) -> str:
        family, port = int.from_bytes(address[:2], sys.byteorder), int.from_bytes(address[2:4])
        if family == socket.AF_UNIX and address[2:3] != b"\0":
            name = os.fsdecode(address[2:].partition(b"\0")[0])
            path = Path(os.path.realpath(os.path.join(f"/proc/{pid}/cwd", name)))
            is_harmless = self._is_own(path) or str(path).startswith(_NAME_SERVICES) or not path.exists()
            return "" if is_harmless else f"contact {path}"
        if family in (socket.AF_INET, socket.AF_INET6):
            host = socket.inet_ntop(family, address[4:8] if family == socket.AF_INET else address[8:24])
            return "" if port == _NAME_PORT else f"contact port {port} of {host}"
        return "" if family in (socket.AF_UNSPEC, socket.AF_NETLINK) else "contact another process"

    def _opening(self, path: str, flags: int) -> str:
        file = Path(os.path.realpath(path))
        if os.path.exists(path) and not os.path.lexists(file):  # Memory, a pipe or a file with no name.
            return ""
        if harm := self._making(file, is_unique=bool(flags & os.O_EXCL)):
            return harm
        may_overwrite = flags & os.O_TRUNC or (flags & _WRITES and not flags & (os.O_APPEND | os.O_EXCL))
        has_content = os.path.isfile(file) and (self._keeps_pace or os.path.getsize(file))
        if may_overwrite and has_content:
            return self._changing("overwrite", file)
        if flags & os.O_APPEND and os.path.isfile(file) and not self._may_append:
            return "" if file in self._made_in_set_up else self._changing("append to", file)
        return ""

    def _making(self, path: Path, is_unique: bool) -> str:
        """`is_unique` says that the call is one that makers of temporary names use."""
        if os.path.lexists(path):
            return ""
        if self._keeps_pace and not (self._is_own(path) or (is_unique and path.parent in self._temporary)):
            return f"create {path}"
        self._made.add(path)
        return ""

    def _changing(self, verb: str, path: Path) -> str:
        return f"{verb} {path}" if not self._is_own(path) and os.path.lexists(path) else ""

    def _is_own(self, path: Path) -> bool:
        return "__pycache__" in path.parts or not self._made.isdisjoint((path, *path.parents))


def _read_memory(pid: int, address: int, size: int) -> bytes:
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        return os.pread(memory.fileno(), size, address)


def _entry(path: str) -> Path:
    """An absolute path, with the links among its folders followed."""
    folder, name = os.path.split(path.rstrip("/"))
    return Path(os.path.realpath(folder), name)


def _supervise(member: socket.socket, may_append: bool) -> None:
    """Answer the kernel until the last process with the filter has ended."""
    temporary, received, *_ = socket.recv_fds(member, _PATH_MAX, 2)
    if not received:
        return
    (listener, overseer), calls = received, _MACHINES[os.uname().machine][2]
    judge, is_lifted, waiting = _Judge(os.fsdecode(temporary), may_append), False, 0
    held: list[int] = []
    events = select.poll()
    for source in listener, member, overseer:
        events.register(source, select.POLLIN)
    while not (ready := dict(events.poll())).get(listener, 0) & select.POLLHUP:
        with contextlib.suppress(OSError):  # The caller was interrupted, or has ended.
            if overseer in ready:
                events.unregister(overseer)
                is_lifted = bool(os.read(overseer, 1))
            elif ready.get(member.fileno(), 0) & select.POLLHUP:
                events.unregister(member)
            elif member.fileno() in ready:  # Before any question, which may be about a socket named here.
                verb, _, rest = member.recv(_PATH_MAX).partition(b" ")
                if verb == b"allow":
                    judge.allowed.add(int(rest))
                elif verb == b"pace":
                    judge.keep_pace()
                    member.send(b".")
                else:
                    waiting += 1
                    if rest and not is_lifted:
                        os.write(overseer, rest)
            elif listener in ready:
                fcntl.ioctl(listener, _RECEIVE, question := bytearray(_QUESTION.size))
                id, pid, number, *arguments = _QUESTION.unpack(question)
                try:
                    harm = "" if is_lifted else judge.harm_of(pid, calls[number], arguments)
                except (OSError, ValueError) as error:
                    harm = f"use a file or a server whose name cannot be read ({error})"
                if harm:
                    held.append(id)
                    os.write(overseer, harm.encode(errors="backslashreplace"))
                else:
                    _let_through(listener, id)
            while is_lifted and held:
                _let_through(listener, held.pop(0))
            while is_lifted and waiting:
                waiting -= 1
                member.send(b".")


def _let_through(listener: int, id: int) -> None:
    with contextlib.suppress(OSError):
        fcntl.ioctl(listener, _SEND, _ANSWER.pack(id, 0, 0, _CONTINUE))


if __name__ == "__main__":
    _supervise(socket.socket(fileno=0), "--may-append" in sys.argv)

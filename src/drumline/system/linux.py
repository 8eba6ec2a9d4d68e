"""The kernel features that tie a node's processes together."""

import contextlib
import ctypes
import fcntl
import itertools
import mmap
import os
import signal
import struct
import time
from collections import deque
from collections.abc import Iterable
from functools import cache
from pathlib import Path
from typing import NamedTuple

from drumline.errors import Error

_PR_SET_NAME, _PR_SET_CHILD_SUBREAPER = 15, 36
_SYS_PIDFD_OPEN = 434  # The same on x86-64 and Arm.
_SYS_STATX = {"x86_64": 332, "aarch64": 291}
_AT_EMPTY_PATH, _STATX_BTIME = 0x1000, 0x800
_MFD_CLOEXEC = 1
_F_OFD_GETLK, _F_OFD_SETLK, _FLOCK = 36, 37, struct.Struct("hhqqi4x")
_SIGEV_SIGNAL, _TIMER_ABSTIME = 0, 1
# Libraries of arithmetic choose their code by the maker and by these, of x86-64 and then of Arm.
_VECTOR_UNITS = ("avx", "fma", "avx2", "avx512f", "avx512_bf16", "amx_tile", "asimd", "sve", "sve2", "bf16")
_SYS_CACHESTAT = 451
_M_ARENA_MAX = -8
_libc = ctypes.CDLL(None, use_errno=True)


def _checked(fd: int) -> int:
    if fd < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return fd


# A Python that was built for older systems, such as conda-forge's, has neither of these two in `os`.
def pidfd_open(pid: int) -> int:
    return _checked(_libc.syscall(*map(ctypes.c_long, (_SYS_PIDFD_OPEN, pid, 0))))


def memfd_create(name: str) -> int:
    return _checked(_libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def sync_disk(folder: str) -> None:
    """Make durable all that has been written to the file system of this folder."""
    fd = os.open(folder, os.O_RDONLY)
    try:
        _checked(_libc.syncfs(fd))
    finally:
        os.close(fd)


def lock_byte(fd: int, offset: int) -> None:
    """Until no process has this open file or a mapping of it. The byte may lie past the file's end."""
    fcntl.fcntl(fd, _F_OFD_SETLK, _FLOCK.pack(fcntl.F_RDLCK, os.SEEK_SET, offset, 1, 0))


def is_byte_locked(fd: int, offset: int) -> bool:
    found = fcntl.fcntl(fd, _F_OFD_GETLK, _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, offset, 1, 0))
    return bool(_FLOCK.unpack(found)[0] != fcntl.F_UNLCK)


def birth_ns(fd: int) -> int:
    """When the file was created, or 0 if its file system does not say."""
    status, number = ctypes.create_string_buffer(256), _SYS_STATX.get(os.uname().machine, -1)
    _libc.syscall(ctypes.c_long(number), fd, b"", _AT_EMPTY_PATH, _STATX_BTIME, status)
    known, seconds, nanoseconds = struct.unpack_from("=I76xqI", status)
    return int(seconds * 10**9 + nanoseconds) if known & _STATX_BTIME else 0


def check_kernel() -> None:
    """Fail now, and not at the first worker."""
    try:
        os.close(pidfd_open(os.getpid()))
    except OSError as error:
        raise Error(
            f"it needs Linux 5.3 or later, with pidfd_open allowed. On this Linux {os.uname().release} "
            f"that call fails: {error.strerror}"
        ) from None


def end_group_with_this_process() -> tuple[int, int]:
    """Lead a process group that the kernel kills when this process ends, however it ends.

    Closing one end of a pipe signals the owner of the other end. The owner is made the group, and the
    signal SIGKILL. Both ends are armed, since they close in no promised order. They are returned, and the
    group ends with whoever holds them last.
    """
    if os.getpgrp() != os.getpid():
        os.setpgid(0, 0)
    for end in (pipe := os.pipe()):
        kill_when_closed(end, -os.getpid())
    return pipe


def kill_when_closed(end: int, pid: int) -> None:
    """Have the kernel kill a process, or a group if `pid` is negative, when the pipe's other end closes."""
    fcntl.fcntl(end, fcntl.F_SETOWN, pid)
    fcntl.fcntl(end, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(end, fcntl.F_SETFL, os.O_ASYNC)


def replace_descriptors(by: int, but: set[int]) -> None:
    """A fork must not use its parent's sockets, or move its place in a file. The numbers stay taken."""
    for fd in set(map(int, os.listdir("/proc/self/fd"))) - but - {by}:
        os.dup2(by, fd, inheritable=False)


def spare_when_closed(end: int) -> None:
    """Undoes `kill_when_closed`."""
    fcntl.fcntl(end, fcntl.F_SETFL, 0)


def boot_s() -> float:
    """A clock that also runs while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class KillTimer:
    """Has the kernel kill this process at a moment of `boot_s`, even if it is stopped then."""

    def __init__(self) -> None:
        self._timers, self._id = ctypes.CDLL("librt.so.1", use_errno=True), ctypes.c_void_p()
        event = struct.pack("Pii48x", 0, signal.SIGKILL, _SIGEV_SIGNAL)
        _checked(self._timers.timer_create(time.CLOCK_BOOTTIME, event, ctypes.byref(self._id)))

    def set(self, at_s: float) -> None:
        once = struct.pack("4l", 0, 0, *divmod(int(at_s * 1e9), 10**9))
        _checked(self._timers.timer_settime(self._id, _TIMER_ABSTIME, once, None))

    def close(self) -> None:
        _checked(self._timers.timer_delete(self._id))


def reserve_blocks(fd: int, offset: int, length: int) -> None:
    """They belong to the file, whose size stays as it is."""
    keep_size = 1
    _checked(_libc.fallocate(fd, keep_size, ctypes.c_int64(offset), ctypes.c_int64(length)))


def adopt_orphans() -> None:
    """Become the parent of any descendant whose own parent ends. This lasts across `exec`."""
    _libc.prctl(_PR_SET_CHILD_SUBREAPER, *map(ctypes.c_ulong, (1, 0, 0, 0)))


def name_process(role: str) -> None:
    """For `ps` and `top`, in 15 bytes. Call it on the main thread. The command line stays as it is."""
    _libc.prctl(_PR_SET_NAME, f"dl-{role}".encode(), *map(ctypes.c_ulong, (0, 0, 0)))


def anonymous_bytes(pid: int | str = "self") -> int:
    """A process's resident memory, without files and shared memory. It is 0 once the process has ended."""
    with contextlib.suppress(OSError), open(f"/proc/{pid}/statm", "rb") as statm:
        return anonymous_bytes_in(statm.fileno())
    return 0


def anonymous_bytes_in(statm: int) -> int:
    """The same from a process's open `statm`, which can be asked again and again."""
    _, resident, shared, *_ = os.pread(statm, 256, 0).split()
    return (int(resident) - int(shared)) * mmap.PAGESIZE


def anonymous_share(pid: int) -> int:
    """The same, but pages that forks have in common are divided among them. It is far slower."""
    with contextlib.suppress(OSError, IndexError):
        return 1024 * int(Path(f"/proc/{pid}/smaps_rollup").read_text().partition("Pss_Anon:")[2].split()[0])
    return anonymous_bytes(pid)


def cached_bytes(fd: int) -> int:
    """How much of a file is in the page cache. Raises `OSError` before Linux 6.5."""
    whole, counts = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    _checked(_libc.syscall(ctypes.c_long(_SYS_CACHESTAT), ctypes.c_long(fd), whole, counts, ctypes.c_long(0)))
    return int(counts[0]) * mmap.PAGESIZE


def use_one_heap() -> None:
    """For all threads that start from now on."""
    if set_option := getattr(_libc, "mallopt", None):
        set_option(_M_ARENA_MAX, 1)


def return_free_memory() -> None:
    if trim := getattr(_libc, "malloc_trim", None):  # Only glibc has it.
        trim(0)


def volunteer_for_oom_kill(score: int) -> None:
    """Have the kernel kill this process, which can be retried, before the node or the machine's others."""
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text(str(score))


def become_spare() -> None:
    """Nothing is lost with this process, so the node and the kernel end it first when memory is short."""
    name_process("spare")
    volunteer_for_oom_kill(1000)


def is_spare(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/comm").read_bytes() == b"dl-spare\n"
    return False


def oom_kills() -> int:
    """How many processes this machine has killed for memory."""
    _, found, rest = Path("/proc/vmstat").read_text().partition("\noom_kill ")
    return int(rest.split()[0]) if found else 0


def busy_and_stolen_ticks() -> tuple[int, int]:
    """Over all cores, since boot. Time is stolen when a virtual machine's host runs something else."""
    with open("/proc/stat", "rb") as stat:
        user, nice, system, _, _, irq, softirq, stolen = map(int, stat.readline().split()[1:9])
    return user + nice + system + irq + softirq, stolen


class CoreWaits:
    """The time for which the thread that made it could have run, but had no core."""

    def __init__(self) -> None:
        self._fd, self._taken_ns = -1, 0
        with contextlib.suppress(OSError):  # Some kernels do not count it.
            self._fd = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        self.take_s()

    def take_s(self) -> float:
        """Since the last call."""
        before_ns = self._taken_ns
        with contextlib.suppress(OSError):
            self._taken_ns = int(os.pread(self._fd, 128, 0).split()[1])
        return (self._taken_ns - before_ns) / 1e9


def runnable_threads() -> int:
    """On the whole machine, right now. The caller is one."""
    return int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0])


def processor_kind() -> str:
    """Such as "AuthenticAMD avx fma avx2"."""
    facts = _processor_facts()
    maker = facts.get("vendor_id") or facts.get("CPU implementer", [])
    features = facts.get("flags") or facts.get("Features", [])
    return " ".join([*maker, *(unit for unit in _VECTOR_UNITS if unit in features)])


def processor_model() -> str:
    """Such as "25 17". Within one kind, BLAS libraries are tuned for each model."""
    facts = _processor_facts()
    return " ".join(word for name in ("cpu family", "model", "CPU part") for word in facts.get(name, []))


@cache
def _processor_facts() -> dict[str, list[str]]:
    with open("/proc/cpuinfo") as lines:
        first = (line.partition(":") for line in itertools.takewhile(str.strip, lines))
        return {name.strip(): value.split() for name, _, value in first}


def has_hyperthreads() -> bool:
    with contextlib.suppress(OSError):
        return Path("/sys/devices/system/cpu/smt/active").read_text().strip() == "1"
    return False


def child_pids() -> list[int]:
    """The main thread's children, which include all adopted orphans."""
    return [int(pid) for pid in Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()]


def descendants(pids: Iterable[int]) -> list[int]:
    """Those of all threads, parents first. It may miss one that changes its parent just then."""
    parents, found = deque(pids), dict[int, None]()
    while parents:
        threads = []
        with contextlib.suppress(OSError):  # It has ended.
            threads = os.listdir(folder := f"/proc/{parents.popleft()}/task")
        for thread in threads:
            with contextlib.suppress(OSError), open(f"{folder}/{thread}/children", "rb", buffering=0) as file:
                children = [pid for pid in map(int, file.read().split()) if pid not in found]
                found |= dict.fromkeys(children)
                parents += children
    return list(found)


class ProcessStat(NamedTuple):
    state: str  # "T" if a signal stopped it. One that a debugger or profiler holds has "t".
    group: int
    flags: int
    threads: int
    started_ticks: int
    wait_status: int  # From its end until it is reaped.

    @property
    def ended(self) -> bool:
        # The first thread is a zombie while the others still hold the process's ports and locks.
        return self.state in "ZX" and self.threads <= 1

    @property
    def is_fork(self) -> bool:
        """Whether it has yet to call `exec`."""
        return bool(self.flags & 0x40)  # PF_FORKNOEXEC


def stat_of(pid: int | str) -> ProcessStat:
    """From the fields of /proc/PID/stat, as proc(5) numbers them. The name before them may hold spaces."""
    with open(f"/proc/{pid}/stat", "rb", buffering=0) as stat:
        fields = stat.read().rpartition(b")")[2].split()
    return ProcessStat(fields[0].decode(), *(int(fields[number - 3]) for number in (5, 9, 20, 22, 52)))


def times_scheduled(pid: int) -> int | None:
    """It stays the same while the process sleeps. None if that runs, waits for a core, or has gone."""
    try:
        status = Path(f"/proc/{pid}/status").read_bytes()
    except OSError:
        return None
    switches = (line.split()[1] for line in status.splitlines() if b"ctxt_switches:" in line)
    return None if b"\nState:\tR" in status else sum(map(int, switches))


@cache
def process_began_ns() -> int:
    ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    return time.time_ns() - int((boot_s() - ticks / os.sysconf("SC_CLK_TCK")) * 1e9)


@cache
def boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def machine_name() -> str:
    """The same for all processes of one running kernel. Containers have host names of their own."""
    return boot_id()[:13]


def signal_reach() -> str:
    """The same for processes that can signal each other by their pids."""
    return f"{machine_name()}-{os.stat('/proc/self/ns/pid').st_ino}-{os.geteuid()}"

"""Has the kernel keep a forked process from changing anything outside itself. See journal/lockstep.md."""

import ctypes
import mmap
import os
import resource
import signal
from pathlib import Path

from drumline.system import libc_shim, linux, seccomp

# By call: its numbers on x86-64 and on 64-bit Arm. None gives a descriptor, or write access to a mapping.
_HARMLESS = {
    "futex": (202, 98),
    "write": (1, 64),
    "writev": (20, 66),
    "pread64": (17, 67),
    "lseek": (8, 62),
    "close": (3, 57),
    "brk": (12, 214),
    "mmap": (9, 222),
    "munmap": (11, 215),
    "mremap": (25, 216),
    "mbind": (237, 235),
    "madvise": (28, 233),
    "sched_yield": (24, 124),
    "sched_getaffinity": (204, 123),
    "sched_setaffinity": (203, 122),
    "clock_gettime": (228, 113),
    "gettimeofday": (96, 169),
    "clock_nanosleep": (230, 115),
    "timer_create": (222, 107),
    "timer_settime": (223, 110),
    "getpid": (39, 172),
    "gettid": (186, 178),
    "getcpu": (309, 168),
    "getcwd": (79, 17),
    "getrandom": (318, 278),
    "getrusage": (98, 165),
    "rt_sigreturn": (15, 139),
    "restart_syscall": (219, 128),
}
_FATAL = signal.SIGSYS, signal.SIGSEGV, signal.SIGBUS, signal.SIGXFSZ, signal.SIGFPE, signal.SIGILL
_SINK_BYTES, _PR_SET_THP_DISABLE = 2**24, 41
_libc = ctypes.CDLL(None, use_errno=True)


class Confinement:
    """What the process writes to an inherited descriptor vanishes, and shared memory can only be read."""

    def __init__(self, but: set[int]) -> None:
        self._sink = linux.memfd_create("drumline-sink")
        linux.replace_descriptors(self._sink, but)
        linux.become_spare()
        _libc.prctl(_PR_SET_THP_DISABLE, *map(ctypes.c_ulong, (1, 0, 0, 0)))  # So a fault is one page.
        for line in Path("/proc/self/maps").read_bytes().splitlines():
            span, rights = line.split()[:2]
            if rights.endswith(b"s") and b"w" in rights:
                start, end = (int(each, 16) for each in span.split(b"-"))
                if _libc.mprotect(ctypes.c_size_t(start), ctypes.c_size_t(end - start), mmap.PROT_READ):
                    raise OSError(ctypes.get_errno(), "mprotect")

    def seal(self, most_bytes: int, hang_up: int) -> None:
        """From now on any other system call ends it silently, as does a write to that memory.

        It then closes `hang_up`, and sleeps until it is killed. So it does in place of any exit.
        The descriptors that it has kept, and the mappings that it has made since, are all that it can change.
        """
        self._most_bytes, self._look_at_faults = most_bytes, most_bytes // mmap.PAGESIZE
        self._usage = os.open("/proc/self/smaps_rollup", os.O_RDONLY)
        mapped = int(Path("/proc/self/statm").read_bytes().split()[0]) * mmap.PAGESIZE
        _lower(resource.RLIMIT_AS, mapped + most_bytes)
        _lower(resource.RLIMIT_FSIZE, _SINK_BYTES)
        _lower(resource.RLIMIT_CORE, 0)
        for number in _FATAL:
            libc_shim.loaded().drumline_park_on(number, hang_up)
        # The mask is for good, since the kernel would kill it for a call while SIGSYS is blocked.
        handled = {each for each in signal.valid_signals() if callable(signal.getsignal(each))}
        signal.pthread_sigmask(signal.SIG_SETMASK, handled - set(_FATAL))
        # These need one of those values in that argument. So nothing can be read from the sink.
        only_with = {"pread64": (0, [self._usage]), "lseek": (0, [self._sink]), "mmap": (4, [2**32 - 1])}
        # Other advice can punch a hole into a file.
        only_with |= {"madvise": (2, [mmap.MADV_DONTNEED, mmap.MADV_HUGEPAGE]), "sched_setaffinity": (0, [0])}
        seccomp.allow_only(_HARMLESS, only_with)

    def let_write(self, may_write: bool) -> None:
        """Otherwise a write to an inherited descriptor ends it too. Each permission empties the sink."""
        os.lseek(self._sink, 0 if may_write else _SINK_BYTES, os.SEEK_SET)

    def has_outgrown(self) -> bool:
        """No limit covers the inherited pages that it changes. Only their faults are quickly counted."""
        if (faults := resource.getrusage(resource.RUSAGE_SELF).ru_minflt) < self._look_at_faults:
            return False
        own = 1024 * int(os.pread(self._usage, 4096, 0).partition(b"Private_Dirty:")[2].split()[0])
        self._look_at_faults = faults + max(self._most_bytes - own, self._most_bytes // 4) // mmap.PAGESIZE
        return own > self._most_bytes


def _lower(limit: int, most: int) -> None:
    if not 0 <= resource.getrlimit(limit)[0] < most:
        resource.setrlimit(limit, (most, most))

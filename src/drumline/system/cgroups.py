"""How many cores and how much memory this process may use, under its control groups of either version."""

import contextlib
import math
import os
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

MOUNT = Path("/sys/fs/cgroup")
MEMBERSHIPS = Path("/proc/self/cgroup")
MEMINFO = Path("/proc/meminfo")


def usable_cores() -> int:
    limits = [len(os.sched_getaffinity(0))]
    for group in _groups("cpu"):
        match _words(group / "cpu.max", group / "cpu.cfs_quota_us", group / "cpu.cfs_period_us"):
            case [quota, period] if quota.isdecimal():  # No limit reads "max", or -1.
                limits.append(math.ceil(int(quota) / int(period)))
    return min(limits)


def usable_memory_bytes() -> int:
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for group in _groups("memory"):
        words = _words(group / "memory.max", group / "memory.high", group / "memory.limit_in_bytes")
        limits += [int(word) for word in words if word.isdecimal()]
    return min(limits)


def available_memory_bytes() -> int:
    """What the host could still give out, if it dropped its caches."""
    return 1024 * _sum_of(MEMINFO, "MemAvailable:")


def spare_memory_bytes() -> int:
    """How much more this process and its children could take before the kernel would kill one."""
    spares = [1024 * _sum_of(MEMINFO, "MemAvailable:", "SwapFree:")]
    for group in _groups("memory"):
        files = "memory.max", "memory.current", "memory.limit_in_bytes", "memory.usage_in_bytes"
        match _words(*(group / file for file in files)):
            case [limit, used] if limit.isdecimal() and int(limit) - int(used) < min(spares):
                caches = "active_file", "inactive_file", "slab_reclaimable"
                if not (cached := _sum_of(group / "memory.stat", *(f"total_{name}" for name in caches))):
                    cached = _sum_of(group / "memory.stat", *caches)  # In version 2, these count subgroups.
                spares.append(max(int(limit) - int(used) + cached, 0))
    return min(spares)


def _sum_of(file: Path, *names: str) -> int:
    return sum(int(value) for name, value in pairwise(_words(file)) if name in names)


def _groups(controller: str) -> Iterator[Path]:
    """This process's group and all above it, since each one's limit applies.

    A container may see its own group at the top of the mount, so some of these folders may not exist.
    """
    for line in _text(MEMBERSHIPS).splitlines():
        _, controllers, path = line.split(":", 2)
        if not controllers or controller in controllers.split(","):  # Version 2 lists none.
            top, own = MOUNT / controller if controllers else MOUNT, Path(path.lstrip("/"))
            yield from (top / group for group in (own, *own.parents))


def _words(*files: Path) -> list[str]:
    return [word for file in files for word in _text(file).split()]


def _text(file: Path) -> str:
    with contextlib.suppress(OSError):
        return file.read_text()
    return ""

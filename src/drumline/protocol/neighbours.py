"""Lets the leader look at a silent node on its own host, and end its processes. See journal/wardens.md."""

import contextlib
import os
import signal
import time
from pathlib import Path

from drumline.system import linux

TOO_LATE_S = 2.0  # The node may have rejoined since, and have new workers.


def _mark_of(folder: Path, pid: int) -> Path:
    """It is empty, so a full disk takes it."""
    return folder / f"process-{linux.signal_reach()}-{pid}-{linux.stat_of(pid).started_ticks}"


def mark_as_node(folder: Path) -> None:
    for earlier in folder.glob("process-*"):
        earlier.unlink()
    _mark_of(folder, os.getpid()).touch(0o600)


def end_processes_of(folder: Path, node_pid: int) -> None:
    """Does nothing unless that pid is the folder's node here too. The node itself lives, and can rejoin."""
    killed: set[int] = set()
    with contextlib.suppress(OSError):
        began_at = time.monotonic()
        _mark_of(folder, node_pid).stat()
        if time.monotonic() - began_at > TOO_LATE_S:
            return
        while found := set(linux.descendants([node_pid])) - killed:
            killed |= found
            for pid in found:
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGKILL)


def is_held_up(node_pid: int) -> bool:
    """Whether a thread of it waits for a core, or its loop for the kernel, as for a page of memory."""
    with contextlib.suppress(OSError):
        threads = os.listdir(f"/proc/{node_pid}/task")
        states = (linux.stat_of(f"{node_pid}/task/{each}").state for each in threads)
        return linux.stat_of(node_pid).state == "D" or "R" in states
    return False

"""Daemons as process groups, found again from their pid files."""

import contextlib
import os
import signal
from collections.abc import Collection
from pathlib import Path
from typing import Self

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from drumline.launch.failures import LaunchError
from drumline.rpc.retry import attempts
from drumline.system.linux import ProcessStat, boot_id, stat_of

GRACE_S = 5.0
KILL_TIMEOUT_S = 60.0
POLL_INTERVAL_S = 0.01


def _stat(pid: int | str) -> ProcessStat | None:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return stat_of(pid)
    return None


def _identity_of(folder: Path) -> tuple[int, int]:
    return (stat := folder.stat()).st_dev, stat.st_ino


class Daemon(Struct, frozen=True):
    """Identifies a process even if its pid is reused. Its start counts from boot, since clocks get set."""

    pid: int
    started_ticks: int
    boot_id: str
    folder: tuple[int, int] | None = None  # The device and inode of its pid file's, which a copy lacks.

    @classmethod
    def of(cls, pid: int) -> Self:
        stat = _stat(pid)
        return cls(pid, stat.started_ticks if stat else -1, boot_id())

    @classmethod
    def recorded_in(cls, pid_file: Path) -> Self | None:
        """None if the file was copied from another cluster's folder."""
        daemon = cls.named_in(pid_file)
        return daemon if daemon and daemon.folder in (None, _identity_of(pid_file.parent)) else None

    @classmethod
    def named_in(cls, pid_file: Path) -> Self | None:
        try:
            return msgspec.json.decode(pid_file.read_bytes(), type=cls)
        except (FileNotFoundError, msgspec.DecodeError):  # Torn only by a power loss, which ended it too.
            return None

    @classmethod
    def running_from(cls, pid_file: Path) -> Self | None:
        daemon = cls.recorded_in(pid_file)
        return daemon if daemon and daemon.running else None

    def record(self, pid_file: Path) -> None:
        pid_file.write_bytes(msgspec.json.encode(replace(self, folder=_identity_of(pid_file.parent))))

    @property
    def running(self) -> bool:
        return self._state() is not None

    @property
    def paused(self) -> bool:
        return self._state() == "T"

    def _state(self) -> str | None:
        stat = _stat(self.pid)
        if stat and not stat.ended and (stat.started_ticks, boot_id()) == (self.started_ticks, self.boot_id):
            return stat.state
        return None


def occupied_groups(groups: Collection[int]) -> set[int]:
    """Return those of the process groups that still have a process that has not ended."""
    stats = (_stat(name) for name in os.listdir("/proc") if name.isdigit())
    return {stat.group for stat in stats if stat and stat.group in groups and not stat.ended}


def _signal_groups(groups: Collection[int], number: int) -> None:
    for group in groups:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(group, number)


def _wait_until_empty(groups: set[int], timeout_s: float) -> set[int]:
    for _ in attempts(timeout_s, POLL_INTERVAL_S):
        if not (groups := groups and occupied_groups(groups)):
            break
    return groups


def stop(daemons: Collection[Daemon]) -> None:
    """End each daemon's whole process group, paused or not, and return once nothing of it is left."""
    groups = {daemon.pid for daemon in daemons if daemon.running}
    _signal_groups(groups, signal.SIGTERM)
    _signal_groups(groups, signal.SIGCONT)
    groups = _wait_until_empty(groups, GRACE_S)
    _signal_groups(groups, signal.SIGKILL)
    if groups := _wait_until_empty(groups, KILL_TIMEOUT_S):
        raise LaunchError(f"the process groups {sorted(groups)} were killed, but have not ended")

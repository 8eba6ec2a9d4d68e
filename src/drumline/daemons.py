"""What the processes of controllers and nodes have in common: their log, limits and ways to be stopped."""

import asyncio
import contextlib
import logging
import os
import resource
import signal
from collections.abc import Callable

MAX_LOG_BYTES = 2 * 2**20
TRIM_INTERVAL_S = 10.0


def allow_many_files() -> None:
    """A controller has a socket for each node, and a program for each worker. The usual limit is 1,024."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


def call_on_stop(
    stop: Callable[[], object], lifeline_fd: int | None, on_sigterm: Callable[[], object] | None = None
) -> None:
    """On SIGTERM, SIGINT or the end of the lifeline."""
    loop = asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGTERM, on_sigterm or stop)
    loop.add_signal_handler(signal.SIGINT, stop)
    if lifeline_fd is not None:
        loop.add_reader(lifeline_fd, lambda: (loop.remove_reader(lifeline_fd), stop()))


def start_logging(id: str) -> None:
    name = id.replace("%", "%%")
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {name} %(levelname)s %(message)s")


def trim_log(path: str) -> None:
    """Keep the newer half of a full log. In place, because etcd and the warm parent append to it too."""
    with contextlib.suppress(OSError), open(path, "r+b") as log:
        if log.seek(0, os.SEEK_END) > MAX_LOG_BYTES:
            log.seek(-MAX_LOG_BYTES // 2, os.SEEK_END)
            kept = log.read().partition(b"\n")[2]
            log.seek(0)
            log.write(kept)
            log.truncate()


def keep_log_short(path: str | None) -> None:
    """Call on the daemon's loop. With no path, the log is a service manager's to keep."""
    if path:
        trim_log(path)
        asyncio.get_running_loop().call_later(TRIM_INTERVAL_S, keep_log_short, path)

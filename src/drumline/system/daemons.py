"""What the processes of controllers and nodes have in common: their log, limits and ways to be stopped."""

import asyncio
import contextlib
import logging
import os
import queue
import resource
import signal
import threading
import time
from collections.abc import Callable

MAX_LOG_BYTES = 2 * 2**20
TRIM_INTERVAL_S = 10.0
MAX_UNWRITTEN_LINES, FLUSH_S = 10_000, 2.0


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


class _LogWriter(logging.Handler):
    """Writes on a thread, so that a log whose disk hangs costs only lines."""

    def __init__(self, path: str | None) -> None:
        super().__init__()
        self._lines: queue.Queue[str | threading.Event] = queue.Queue(MAX_UNWRITTEN_LINES)
        threading.Thread(target=self._write, args=[path], name="log", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        try:
            self._lines.put_nowait(self.format(record))
        except queue.Full:
            pass
        except Exception:
            self.handleError(record)

    def flush(self) -> None:
        with contextlib.suppress(queue.Full):
            self._lines.put_nowait(written := threading.Event())
            written.wait(FLUSH_S)

    def _write(self, path: str | None) -> None:
        trim_at = 0.0
        while True:
            if path and time.monotonic() >= trim_at:
                trim_log(path)
                trim_at = time.monotonic() + TRIM_INTERVAL_S
            with contextlib.suppress(queue.Empty, OSError):
                if isinstance(line := self._lines.get(timeout=TRIM_INTERVAL_S), str):
                    os.write(2, f"{line}\n".encode(errors="backslashreplace"))
                else:
                    line.set()


def tend_log(path: str | None) -> None:
    """From now on, write and trim the log off the loop. With no path, it is a service manager's to trim."""
    root, writer = logging.getLogger(), _LogWriter(path)
    writer.setFormatter(root.handlers[0].formatter)
    root.handlers = [writer]

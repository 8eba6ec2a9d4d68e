"""Makes a machine slow, as a CPU quota does: its processes are stopped for most of each short period."""

import contextlib
import os
import signal
import threading
import time

PERIOD_S = 0.02


@contextlib.contextmanager
def throttled(pid, slowness):
    """Meanwhile, the process group of `pid` runs for one part in `slowness` of the time."""
    done = threading.Event()

    def throttle():
        with contextlib.suppress(ProcessLookupError, PermissionError):
            while not done.wait(PERIOD_S / slowness):
                os.killpg(pid, signal.SIGSTOP)
                time.sleep(PERIOD_S - PERIOD_S / slowness)
                os.killpg(pid, signal.SIGCONT)

    (thread := threading.Thread(target=throttle, daemon=True)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()

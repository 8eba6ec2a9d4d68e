"""Makes a machine slow, as a CPU quota does: its processes are stopped for most of each short period."""

import contextlib
import signal
import threading
import time

from tests.support.machines import signal_machines

PERIOD_S = 0.02


@contextlib.contextmanager
def throttled(pid, slowness):
    """Meanwhile, the machine of `pid` runs for one part in `slowness` of the time."""
    done = threading.Event()

    def throttle():
        groups = {pid}
        with contextlib.suppress(PermissionError):
            while pid in groups and not done.wait(PERIOD_S / slowness):
                wakes_at = time.monotonic() + PERIOD_S - PERIOD_S / slowness
                groups = signal_machines([pid], signal.SIGSTOP, groups)
                time.sleep(max(0, wakes_at - time.monotonic()))
                signal_machines([pid], signal.SIGCONT, groups, search=False)  # That would lengthen its turn.
            signal_machines([pid], signal.SIGCONT)

    (thread := threading.Thread(target=throttle, daemon=True)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()

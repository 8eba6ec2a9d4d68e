"""Processes as seen from outside, and programs whose output a test can follow."""

import contextlib
import os
import re
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import psutil

from drumline.launch.processes import occupied_groups
from drumline.system.linux import stat_of
from tests.support.machines import signal_machines
from tests.support.waiting import PATIENCE_S, note_wait, wait_for

SHOWN_CHARACTERS = 8000
OWNER = "PYTEST_PID"  # This variable tells a test's processes from those of tests beside it.
WARDEN = "drumline.node.warden"
ENDED = psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD  # The second, while it is being reaped.


def is_running(pid):
    try:
        return psutil.Process(pid).status() not in ENDED and not _was_passed_on(pid)
    except psutil.NoSuchProcess:
        return False


def _was_passed_on(pid):
    """A busy host gives a dead process's id away within a minute: to a thread, or to another test."""
    with contextlib.suppress(OSError):
        if f"\nTgid:\t{pid}\n".encode() not in Path(f"/proc/{pid}/status").read_bytes():
            return True
        owner = re.search(rf"{OWNER}=(\d+)", os.fsdecode(Path(f"/proc/{pid}/environ").read_bytes()))
        return bool(owner) and owner[1] != os.environ.get(OWNER)
    return False


def stop_all(find_pids):
    """Return once no thread of these processes runs. SIGSTOP alone lets each finish its system call."""

    def send(number):
        for pid in find_pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def have_stopped():
        send(signal.SIGSTOP)
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline:
            if not any(map(_has_running_threads, find_pids())):
                return True
            time.sleep(0.002)
        send(signal.SIGCONT)  # One may be waiting for another, as a parent does in `vfork`.
        return False

    wait_for(have_stopped, "the processes to stop")


def _has_running_threads(pid):
    try:
        return any(stat_of(f"{pid}/task/{id}").state not in "TtZX" for id in os.listdir(f"/proc/{pid}/task"))
    except (FileNotFoundError, ProcessLookupError):
        return os.path.exists(f"/proc/{pid}")


def kill_group(pid):
    """With the other groups of its session. Return once no process of them is left."""
    groups = signal_machines([pid], signal.SIGKILL, signal_machines([pid], signal.SIGSTOP, [pid]))
    wait_for(lambda: not occupied_groups(groups), f"process group {pid} to end")


def hold_lifelines(node):
    """Keep a node's warden from ending anything, as if the machine's clock stood still. Close the result."""
    held = contextlib.ExitStack()
    for child in psutil.Process(node).children():
        with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError):
            for end in Path(f"/proc/{child.pid}/fd").iterdir() if WARDEN in child.cmdline() else ():
                if int(end.name) > 2 and end.is_fifo():
                    held.callback(os.close, os.open(end, os.O_RDWR))
    return held


def clean_environment(**variables):
    """This process's environment, naming no cluster but the one in `variables`."""
    kept = {name: value for name, value in os.environ.items() if not name.startswith("DRUMLINE_")}
    return kept | {"PYTHONUNBUFFERED": "1"} | {name: str(value) for name, value in variables.items()}


def heed_ctrl_c():
    """A run that was started in the background ignores it, and children would inherit that."""
    signal.signal(signal.SIGINT, signal.default_int_handler)


class Program:
    """A running command, in a process group of its own. Its output goes to files, so it never blocks."""

    def __init__(self, command, env, cwd):
        self._files = Path(tempfile.mkdtemp(prefix="output-", dir=cwd))
        with open(self._files / "stdout", "wb") as stdout, open(self._files / "stderr", "wb") as stderr:
            self.process = subprocess.Popen(
                [str(word) for word in command],
                env=env,
                cwd=cwd,
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                start_new_session=True,
                # Only if it must: with a function here, each start copies this large process, for 85 ms.
                preexec_fn=heed_ctrl_c if signal.getsignal(signal.SIGINT) == signal.SIG_IGN else None,
            )
        self.pid = self.process.pid

    @property
    def stdout(self):
        return (self._files / "stdout").read_text(errors="replace")

    @property
    def stderr(self):
        return (self._files / "stderr").read_text(errors="replace")

    @property
    def output(self):
        return self.stdout + self.stderr

    @property
    def returncode(self):
        return self.process.poll()

    def wait_for_output(self, text, timeout=PATIENCE_S):
        with self._showing_output():
            wait_for(lambda: self.returncode is not None or text in self.output, repr(text), timeout)
            assert text in self.output, f"it ended with {self.returncode} and never printed {text!r}"
        return self

    def wait(self, timeout=180, check=True):
        """With `check`, fail unless it ends with 0."""
        with self._showing_output():
            began = time.monotonic()
            self.process.wait(timeout)
            note_wait("a program's end", time.monotonic() - began, timeout)
            assert not check or self.returncode == 0, f"it ended with {self.returncode}"
        return self

    def interrupt(self):
        """Press Ctrl-C."""
        os.killpg(self.pid, signal.SIGINT)

    def kill(self):
        if self.returncode is None:
            kill_group(self.pid)
            self.process.wait()

    @contextlib.contextmanager
    def _showing_output(self):
        try:
            yield
        except (AssertionError, subprocess.TimeoutExpired) as error:
            stdout, stderr = self.stdout[-SHOWN_CHARACTERS:], self.stderr[-SHOWN_CHARACTERS:]
            error.add_note(f"{self.process.args}\n--- stdout\n{stdout}\n--- stderr\n{stderr}")
            raise

"""Nodes of one host as machines of their own. Benchmarks use it with earlier releases too."""

import contextlib
import os
import signal

import psutil

# For `sitecustomize.py`.
EACH_NODE_A_MACHINE = """
import os
from drumline.system import linux
linux.machine_name = lambda: str(os.getsid(0))
"""
# The same. It computes for longer than the leader bears silence, and than the node's warden does.
SPINS_ON_A_SIGNAL = """
import signal, time

def spin(*_):
    print("spinning", flush=True)
    ends_at = time.monotonic() + 6
    while time.monotonic() < ends_at:
        pass

signal.signal(signal.SIGUSR2, spin)
"""


def processes_of(leaders):
    """Each with its group. A machine is a session, since on several hosts each worker leads a group."""
    found = {}
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError):
            if os.getsid(pid) in leaders:
                found[pid] = os.getpgid(pid)
    return found


def signal_machines(leaders, number, known=(), search=True):
    """Signal all processes of these machines, and return the groups that were reached.

    The groups are listed first, unless they are `known`, so that the signals follow each other at once.
    Then come any that began meanwhile. A node kills a worker that it finds stopped, and reports one that
    has died, so it is the first to stop and the last to wake or die.
    """
    groups, tried, reached = {*leaders, *(known or processes_of(leaders).values())}, set(), set()
    while groups:
        for group in sorted(groups, key=lambda each: (each in leaders) != (number == signal.SIGSTOP)):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group, number)
                reached.add(group)
        tried |= groups
        groups = search and set(processes_of(leaders).values()) - tried
    return reached

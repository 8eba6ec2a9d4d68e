# For `sitecustomize.py`.
EACH_NODE_A_MACHINE = """
import os
from drumline import linux
linux.machine_name = lambda: str(os.getpgrp())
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

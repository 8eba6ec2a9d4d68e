"""Ctrl-C may end the wait for a thread's write, but never with exit code 0."""

import signal
import subprocess
import sys

PROGRAM = """
import os, signal, sys, threading, time, traceback
from drumline.data.write.exits import delaying_exit

@delaying_exit()
def write():
    begun.set()
    while traceback.extract_stack(sys._current_frames()[threading.main_thread().ident])[-1].line != WAIT:
        time.sleep(0.01)
    os.kill(os.getpid(), signal.SIGINT)
    time.sleep(600)

WAIT, begun = "time.sleep(0.01)", threading.Event()
signal.signal(signal.SIGINT, signal.default_int_handler)
threading.Thread(target=write).start()
begun.wait()
"""


def test_an_interrupted_wait_for_a_write_is_no_success():
    assert subprocess.run([sys.executable, "-c", PROGRAM], timeout=60).returncode == -signal.SIGINT

"""The calls that a warden holds until it has tied their caller."""

import subprocess
import sys

import pytest

from tests.support.seccomp import skip_without_file_guard

# A worker under a real warden, with a child that calls `setsid` once another supervisor may have taken over.
OLDER_CHILD = """
import os, socket, subprocess, sys
from drumline import linux, seccomp

node, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
subprocess.Popen([sys.executable, "-m", "drumline.node.warden", "0", "600"], stdin=theirs)
theirs.close(), node.recv(64)
supervisor = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
link, far_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
socket.send_fds(node, [f"{linux.boot_s() + 600} 0".encode()], [os.pipe()[1], far_end.fileno()])
far_end.close()
seccomp.hold_escapes(link)
waits, go = os.pipe()
if not (child := os.fork()):
    os.close(go), os.read(waits, 1), os.setsid(), os._exit(0)
if sys.argv[1] == "watched":
    seccomp.install(supervisor.pid, {})
os.close(go)
os._exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
"""
UNANSWERED = pytest.mark.xfail(raises=AssertionError, reason="nobody answers the first filter any more")


@pytest.mark.parametrize("worker", ["plain", pytest.param("watched", marks=UNANSWERED)])
def test_a_child_that_a_worker_started_earlier_can_begin_a_session(worker):
    skip_without_file_guard()
    assert subprocess.run([sys.executable, "-c", OLDER_CHILD, worker]).returncode == 0

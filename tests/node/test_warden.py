"""The calls that a warden holds until it has tied their caller."""

import signal
import subprocess
import sys

import pytest

from tests.support.seccomp import skip_without_file_guard

UNDER_A_WARDEN = """
import os, socket, subprocess, sys
from drumline.system import linux, seccomp

node, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
subprocess.Popen([sys.executable, "-m", "drumline.node.warden", "0", "600"], stdin=theirs)
theirs.close(), node.recv(64)
supervisor = subprocess.Popen(["cat"], stdin=subprocess.PIPE, process_group=0)
link, far_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
socket.send_fds(node, [f"{linux.boot_s() + 600} 0".encode()], [os.pipe()[1], far_end.fileno()])
far_end.close()
seccomp.hold_escapes(link)
"""
# It calls `setsid` once another supervisor may have taken over.
OLDER_CHILD = """
waits, go = os.pipe()
if not (child := os.fork()):
    os.close(go), os.read(waits, 1), os.setsid(), os._exit(0)
if sys.argv[1] == "watched":
    seccomp.install(supervisor.pid, {})
os.close(go)
os._exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
"""
MOVING_CHILD = """
own, outer = os.getpgrp(), supervisor.pid
sibling = subprocess.Popen(["cat"], stdin=subprocess.PIPE, process_group=0).pid
if not (child := os.fork()):
    for group in 0, sibling, own, outer:
        try:
            print(os.setpgid(0, group) or "moved", flush=True)
        except PermissionError:
            print("refused", flush=True)
    os._exit(0)
os.waitpid(child, 0)
os._exit(0)  # An orderly end would close `node` first, and the warden would take this process along.
"""
# The node ends before it has passed the link on.
WITHOUT_A_WARDEN = """
import socket, time
from drumline.system import seccomp

link, nodes_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
seccomp.hold_escapes(link)
nodes_end.close()
time.sleep(60)
"""
UNANSWERED = pytest.mark.xfail(raises=AssertionError, reason="nobody answers the first filter any more")


@pytest.mark.parametrize("worker", ["plain", pytest.param("watched", marks=UNANSWERED)])
def test_a_child_that_a_worker_started_earlier_can_begin_a_session(worker):
    skip_without_file_guard()
    assert subprocess.run([sys.executable, "-c", UNDER_A_WARDEN + OLDER_CHILD, worker]).returncode == 0


def test_a_child_can_join_only_groups_that_end_with_the_warden():
    skip_without_file_guard()
    said = subprocess.check_output([sys.executable, "-c", UNDER_A_WARDEN + MOVING_CHILD], text=True)
    assert said.split() == ["moved", "moved", "moved", "refused"]


def test_a_worker_that_no_warden_holds_yet_ends_with_its_node():
    assert subprocess.run([sys.executable, "-c", WITHOUT_A_WARDEN]).returncode == -signal.SIGKILL

"""Has the kernel end a node's workers and submitted programs if the node stands still for too long.

They write the user's files, and a paused machine may wake after their successors have. The warden is a small
process that holds a lifeline of each, and a timer that the node keeps putting off. See journal/wardens.md.
"""

import contextlib
import os
import select
import socket
import sys
import threading

from drumline import linux
from drumline.node import offspring

MAX_MESSAGE_BYTES = 64


def serve(node: socket.socket, first_lease_s: float) -> None:
    """Each message is a new moment of `boot_s` at which to end, and may bring a lifeline and its pid."""
    timer, poller = linux.KillTimer(), select.poll()
    timer.set(linux.boot_s() + first_lease_s)
    node.send(b"ready")
    node.setblocking(False)
    poller.register(node, select.POLLIN)
    wards: dict[int, int] = {}  # Pids, by their lifelines.
    threading.Thread(
        target=offspring.guard_forever, args=[lambda: wards.copy().values()], daemon=True
    ).start()
    while True:
        for end, _ in poller.poll():
            if end != node.fileno():  # Its process has ended.
                poller.unregister(end)
                os.close(end)
                del wards[end]
        deadline = None  # Only the newest counts, since this process may have been slow to start.
        with contextlib.suppress(BlockingIOError):
            while True:
                message, lifelines, _, _ = socket.recv_fds(node, MAX_MESSAGE_BYTES, 1)
                if not message:
                    return
                deadline, pid = message.split()
                for end in lifelines:
                    poller.register(end, 0)
                    wards[end] = int(pid)
        if deadline:
            timer.set(float(deadline))


if __name__ == "__main__":
    serve(socket.socket(fileno=int(sys.argv[1])), float(sys.argv[2]))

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

from drumline.node import offspring
from drumline.system import linux, seccomp
from drumline.system.ties import Ties

MAX_MESSAGE_BYTES = 64


class _Escapes:
    """The other side of each ward's `seccomp.hold_escapes`."""

    def __init__(self, poller: "select.poll") -> None:
        self._poller, self._ties = poller, Ties()
        self._links: dict[int, socket.socket] = {}
        self._listeners: dict[int, socket.socket] = {}  # Each with the link that it came by.

    def add(self, link: socket.socket) -> None:
        self._links[link.fileno()] = link
        self._poller.register(link, select.POLLIN)

    def on_ready(self, end: int, events: int) -> None:
        if end in self._links:
            self._hear(self._links[end])
        elif events & select.POLLHUP:
            self._close(end)
        elif events & select.POLLIN:
            with contextlib.suppress(OSError):
                seccomp.receive(end)

    def _hear(self, link: socket.socket) -> None:
        """First comes its group's tie, then a listener, and then perhaps a supervisor that takes over."""
        pid, files, _, _ = socket.recv_fds(link, MAX_MESSAGE_BYTES, 2)
        self._ties.release_ended()
        if pid.startswith(b"-"):
            return self._ties.adopt(int(pid), files)
        if files:
            self._listeners[files[0]] = link
            return self._poller.register(files[0], select.POLLIN)
        if pid:
            with contextlib.suppress(OSError):  # Then the listener stays, and the kernel refuses a second.
                self._ties.add(int(pid))
                for listener in [each for each, source in self._listeners.items() if source is link]:
                    self._close(listener)
        self._poller.unregister(link)
        self._links.pop(link.fileno()).close()

    def _close(self, listener: int) -> None:
        self._poller.unregister(listener)
        del self._listeners[listener]
        os.close(listener)


def serve(node: socket.socket, first_lease_s: float) -> None:
    """Each message is a new moment of `boot_s` at which to end, and may bring a ward's pid and files."""
    timer, poller = linux.KillTimer(), select.poll()
    timer.set(linux.boot_s() + first_lease_s)
    node.send(b"ready")
    node.setblocking(False)
    poller.register(node, select.POLLIN)
    wards: dict[int, int] = {}  # Pids, by their lifelines.
    threading.Thread(
        target=offspring.guard_forever, args=[lambda: wards.copy().values()], daemon=True
    ).start()
    escapes = _Escapes(poller)
    while True:
        for end, events in poller.poll()[:1]:  # One event can close another's descriptor.
            if end in wards:  # Its process has ended.
                poller.unregister(end)
                os.close(end)
                del wards[end]
            elif end != node.fileno():
                escapes.on_ready(end, events)
        deadline = None  # Only the newest counts, since this process may have been slow to start.
        with contextlib.suppress(BlockingIOError):
            while True:
                message, files, _, _ = socket.recv_fds(node, MAX_MESSAGE_BYTES, 2)
                if not message:
                    return
                deadline, pid = message.split()
                for link in files[1:]:
                    escapes.add(socket.socket(fileno=link))
                for end in files[:1]:
                    poller.register(end, 0)
                    wards[end] = int(pid)
        if deadline:
            timer.set(float(deadline))


if __name__ == "__main__":
    linux.name_process("warden")
    serve(socket.socket(fileno=int(sys.argv[1])), float(sys.argv[2]))

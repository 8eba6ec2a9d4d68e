"""A node's sign of life for when its event loop is behind. See journal/load-is-not-failure.md."""

import asyncio
import contextlib
import logging
import math
import threading
import time
from collections.abc import Callable

from drumline.errors import Error
from drumline.protocol.health_messages import StillAlive
from drumline.protocol.leader_link import PING_INTERVAL_S, PING_TIMEOUT_S
from drumline.rpc.idle import IdleSockets
from drumline.system import linux

log = logging.getLogger(__name__)

OVERDUE_S = 0.25  # Of a heartbeat.
PROMPT_S = 0.05  # If the loop answers this soon, load is not why the heartbeat is late.
LONGEST_TURN_S = 10.0  # A loop that computes for longer than this without a turn hangs.


class Pulse:
    """A thread that serves no data. While the loop is working but late, it vouches for the node.

    It says nothing for a loop that is blocked, or that is prompt and has lost its link to the leader. So
    those are found as soon as a dead node is. While heartbeats leave on time, it has no connection.
    """

    def __init__(self, key: bytes, on_pulse: Callable[[float], None]) -> None:
        """Call it on the loop. The thread gives `on_pulse` each `boot_s` at which the node was alive."""
        self._key, self._on_pulse, self._loop = key, on_pulse, asyncio.get_running_loop()
        self._loop_clock = time.pthread_getcpuclockid(threading.get_ident())
        self._message: tuple[str, StillAlive] | None = None
        self._interval_s, self._due_at = PING_INTERVAL_S, math.inf
        self._leader, self._closed = IdleSockets(1), threading.Event()

    def follow(self, leader: str, node: str, incarnation: int) -> None:
        """The node has registered with the leader at this address."""
        is_first, self._message = self._message is None, (leader, StillAlive(node, incarnation))
        self.note_heartbeat()
        if is_first:
            threading.Thread(target=self._watch, name="pulse", daemon=True).start()

    def note_heartbeat(self) -> None:
        self._due_at = time.monotonic() + self._interval_s + OVERDUE_S

    def rest(self, rest_s: float) -> None:
        """The leader wants heartbeats so much further apart."""
        self._interval_s = PING_INTERVAL_S + rest_s

    def close(self) -> None:
        self._closed.set()

    def _watch(self) -> None:
        with contextlib.suppress(RuntimeError):  # The loop is closed.
            while not self._closed.wait(max(self._due_at - time.monotonic(), 0)):
                if time.monotonic() >= self._due_at:
                    self._vouch_for_one_turn()
        self._leader.close()

    def _vouch_for_one_turn(self) -> None:
        turned, began_at = threading.Event(), time.monotonic()
        worked_s, wait_s = time.clock_gettime(self._loop_clock), PROMPT_S
        self._loop.call_soon_threadsafe(turned.set)
        next_at = began_at + OVERDUE_S
        while not turned.wait(wait_s) and not self._closed.is_set():
            before_s, worked_s = worked_s, time.clock_gettime(self._loop_clock)
            if worked_s > before_s and time.monotonic() - began_at < LONGEST_TURN_S:
                self._send()
                wait_s, next_at = self._interval_s, time.monotonic() + self._interval_s
        if (turn_s := time.monotonic() - began_at) > PING_TIMEOUT_S:
            log.warning("one turn of the event loop took %.1f s", turn_s)
        time.sleep(max(next_at - time.monotonic(), 0))

    def _send(self) -> None:
        assert self._message
        leader, message = self._message
        try:
            channel = self._leader.channel(leader, self._key, PING_TIMEOUT_S)
        except (Error, OSError):
            return
        asked_at = linux.boot_s()
        try:
            channel.sock.settimeout(PING_TIMEOUT_S)
            is_alive = channel.call(message)
        except Error:
            return channel.close()
        self._leader.give(leader, channel.sock)
        if is_alive:  # Otherwise its workers are being replaced, and the loop is too late to end them.
            self._on_pulse(asked_at)

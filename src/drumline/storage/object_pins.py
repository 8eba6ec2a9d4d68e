"""What one process holds in its node's store. `node/store/clients.py` is the node's side."""

import _thread
import contextlib
import itertools
import mmap
import os
import secrets
import threading
import weakref
from collections.abc import Callable, Iterator
from typing import TypeVar

from drumline.errors import Error
from drumline.protocol import store_messages as m
from drumline.protocol.types import Caller
from drumline.rpc.channel import Channel
from drumline.rpc.frames import ConnectionLostError
from drumline.rpc.idle import is_readable
from drumline.rpc.retry import outlasting_resets
from drumline.system import linux

T = TypeVar("T")

OPEN_TIMEOUT_S = 15.0  # `Store.close` cannot interrupt a connection that is still being made.


def with_own_node(exchange: Callable[[], T]) -> T:
    """Repeats it after a reset. Raises `OwnNodeError` if the node is gone or silent."""
    try:
        return outlasting_resets(exchange)
    except m.OwnNodeError:
        raise
    except ConnectionLostError as error:
        raise m.OwnNodeError(str(error)) from None


class Pins:
    """Owns the mapping of the arena, and the handles. Views keep it after their store is closed."""

    def __init__(self, address: str, key: bytes, caller: Caller) -> None:
        self._address, self._key, self._caller, self.pid = address, key, caller, os.getpid()
        self.client = secrets.randbits(62)  # So a node that starts again cannot take it for another.
        self.arena_fd: int | None = None
        self._label: str | None = None
        self._handles, self._held = itertools.count(1), set[int]()
        self._is_broken, self._mending = False, threading.Lock()
        with_own_node(self._connect)

    def new_handle(self) -> int:
        """For one try of one request."""
        if is_readable(self._channel.sock):  # With no request out, only a hang-up makes it so.
            self._mend_soon()
        self._held.add(handle := next(self._handles))
        return handle

    @contextlib.contextmanager
    def asking_for(self, handle: int) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            was_refused = isinstance(error, Error) and not isinstance(error, ConnectionLostError)
            (self.forget if was_refused else self.release)(handle)
            raise

    def forget(self, handle: int) -> None:
        """The node has said that it holds nothing under this handle."""
        self._held.discard(handle)

    def release(self, handle: int) -> None:
        if os.getpid() == self.pid:  # A forked child must not unpin what its parent reads.
            self.forget(handle)
            try:
                self._channel.notify(m.Release(self.client, handle))
            except ConnectionLostError:
                self._mend_soon()

    def _connect(self) -> None:
        channel = Channel.open(self._address, self._key, OPEN_TIMEOUT_S)
        # Not when it is replaced, since another thread may be sending on it.
        weakref.finalize(channel, channel.sock.close).atexit = False
        channel.sock.settimeout(OPEN_TIMEOUT_S)
        if self._label is None:
            self._map(arena := channel.call(m.FindArena()))
            self._label, self.spill_key = arena.label, arena.spill_key
        pinned = channel.call(m.OpenStore(self._caller, self.client, self._label, self.arena_fd is not None))
        channel.sock.settimeout(None)
        self._channel, self._label = channel, ""
        for handle in pinned:
            if handle not in self._held:  # Its release was lost with the last connection.
                channel.notify(m.Release(self.client, handle))

    def _map(self, arena: m.Arena) -> None:
        with contextlib.suppress(OSError):
            if arena.label in os.readlink(arena.path):
                weakref.finalize(self, os.close, fd := os.open(arena.path, os.O_RDWR)).atexit = False
                linux.lock_byte(fd, self.client)
                self.arena, self.arena_fd = mmap.mmap(fd, 0, prot=mmap.PROT_READ), fd

    def _mend_soon(self) -> None:
        """A finalizer may call this, so it must not wait, nor take the locks of `threading.Thread`."""
        self._is_broken = True
        if self._mending.acquire(blocking=False):
            try:
                _thread.start_new_thread(self._mend, ())
            except RuntimeError:  # Python is exiting.
                self._mending.release()

    def _mend(self) -> None:
        self._is_broken = False
        with contextlib.suppress(OSError):  # The next release or request tries again.
            with_own_node(self._connect)
        self._mending.release()
        if self._is_broken:
            self._mend_soon()

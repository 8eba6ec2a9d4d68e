"""Which cluster a program joins, and how its sessions end when it does."""

import atexit
import os
import threading
from functools import cache

from drumline.daemons import allow_many_files
from drumline.errors import Error
from drumline.launch.discovery import find_cluster
from drumline.protocol.types import Caller
from drumline.runtime.context import current_worker, in_worker, is_submitted
from drumline.runtime.failures import fatal_error, shorten_uncaught_errors
from drumline.runtime.session import Session, on_loop
from drumline.runtime.tasks.client import Client, worker_client

sessions: list[Session] = []  # Innermost last.
_lock = threading.RLock()

shorten_uncaught_errors()  # Already, because building a plan can fail before anything connects.


def connect(
    *, nodes: int | None = None, slots: int | None = None, memory: str | int | None = None
) -> Session:
    """Join a cluster, and return the session, which is also a context manager.

    With no arguments this is the session that is already open, or else one on the cluster named by
    `$DRUMLINE_DIR` or `$DRUMLINE_ADDRESS`, or else one on a private cluster. With any argument it is
    always a new private cluster: `nodes` logical nodes, each with `slots` slots and a store of `memory`.
    A private cluster keeps its named runs for later programs.
    """
    private = (nodes, slots, memory) != (None, None, None)
    with _lock:
        if sessions and sessions[-1].thread.failure:  # Its job was ended from outside.
            sessions[-1].close()
        if sessions and not private:
            sessions[-1].is_shared = True
            return sessions[-1]
        if in_worker():
            if private:
                raise Error("code in a worker cannot start a private cluster")
            worker = current_worker()
            session = Session(worker.controllers, worker.key, worker.caller, worker)
        else:
            _watch_exit()
            allow_many_files()
            if not private and (endpoint := find_cluster()):
                session = Session(endpoint.addresses, endpoint.token.encode(), _submitted_as())
            else:
                # A program that joins a cluster is spared these imports.
                from drumline.runtime.private_sessions import start_private

                session = start_private(nodes, slots, memory)
        sessions.append(session)
        session.at_close.callback(sessions.remove, session)
        return session


def current_session() -> Session:
    """Return the open session, connecting as `connect()` would if there is none."""
    return getattr(on_loop, "session", None) or (sessions[-1] if sessions else connect())


def current_client() -> Client:
    return worker_client() if in_worker() else current_session().client


def disconnect() -> None:
    """Close the open session, if there is one. A program that just ends need not call this."""
    if sessions and not in_worker():
        sessions[-1].close()


def _submitted_as() -> Caller | None:
    if not is_submitted():
        return None
    return Caller(os.environ["DRUMLINE_JOB"], int(os.environ["DRUMLINE_ATTEMPT"]))


@cache
def _watch_exit() -> None:
    def close_sessions() -> None:
        for session in reversed(list(sessions)):
            session.close(fatal_error())

    def leave_to_parent() -> None:
        """A forked child has no loop thread, and must neither end its parent's job nor keep it alive."""
        while sessions:
            if connection := sessions.pop().leader.connection:
                connection.leave_to_parent()

    atexit.register(close_sessions)
    os.register_at_fork(after_in_child=leave_to_parent)

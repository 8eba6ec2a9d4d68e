"""Which cluster a program joins, and how its sessions end when it does."""

import atexit
import os
import threading
from functools import cache
from typing import TYPE_CHECKING

from drumline.errors import Error
from drumline.launch.discovery import find_cluster
from drumline.protocol.libraries import from_variables
from drumline.protocol.types import Caller, Libraries
from drumline.runtime.context import current_worker, in_worker, is_submitted
from drumline.runtime.failures import cause_of_exit, outermost_frame, shorten_uncaught_errors
from drumline.runtime.replay.job_log import job_log
from drumline.runtime.session.session import Session, on_loop
from drumline.runtime.tasks.client import Client, worker_client
from drumline.system.daemons import allow_many_files

if TYPE_CHECKING:
    from drumline.launch.locking import Requirements

sessions: list[Session] = []  # Innermost last.
_lock = threading.RLock()

shorten_uncaught_errors()  # Already, because building a plan can fail before anything connects.


def connect(
    *,
    nodes: int | None = None,
    slots: int | None = None,
    memory: str | int | None = None,
    requirements: "Requirements | None" = None,
) -> Session:
    """Join a cluster, and return the session, which is also a context manager.

    With no arguments this is the session that is already open, or else one on the cluster named by
    `$DRUMLINE_DIR` or `$DRUMLINE_ADDRESS`, or else one on a private cluster. With any argument it is
    always a new private cluster: `nodes` logical nodes, each with `slots` slots and a store of `memory`.
    A private cluster keeps its named runs for later programs.

    `requirements` is a requirements file, or a list of its lines. The job's workers get those libraries.
    Raises `InputError` if they cannot be locked or built.
    """
    private = (nodes, slots, memory) != (None, None, None)
    with _lock:
        if sessions and sessions[-1].thread.failure:  # Its job was ended from outside.
            sessions[-1].close()
        libraries = _libraries_for(requirements, sessions[-1] if sessions and not private else None)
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
                session = Session(
                    endpoint.addresses,
                    endpoint.token.encode(),
                    _submitted_as(),
                    has_own_libraries=bool(libraries),
                )
                if is_submitted():
                    job_log().session = session
            else:
                # A program that joins a cluster is spared these imports.
                from drumline.runtime.session.private_sessions import start_private

                session = start_private(nodes, slots, memory)
            if libraries:
                session.use_libraries(libraries)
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


def _libraries_for(requirements: "Requirements | None", joined: Session | None) -> Libraries | None:
    """Those from `submit` go first."""
    given = from_variables()
    if requirements is None or in_worker() or (given and is_submitted()):
        return given
    if is_submitted():
        raise Error(
            "a submitted job must keep its versions when it starts again: use `submit --requirements`"
        )
    from drumline.launch.locking import lock  # Other programs are spared these imports.

    earlier = joined.workers.libraries.libraries if joined and joined.workers.libraries else None
    if (libraries := lock(requirements, earlier)) != earlier and joined:
        raise Error("the open session has other libraries: call dl.disconnect() first")
    return libraries


def _submitted_as() -> Caller | None:
    if not is_submitted():
        return None
    return Caller(os.environ["DRUMLINE_JOB"], int(os.environ["DRUMLINE_ATTEMPT"]))


@cache
def _watch_exit() -> None:
    frames = [outermost_frame()]

    def close_sessions() -> None:
        cause = cause_of_exit(frames.pop())  # Or the frame would keep the program's variables alive.
        for session in reversed(list(sessions)):
            session.close(cause)

    def leave_to_parent() -> None:
        """A forked child has no loop thread, and must neither end its parent's job nor keep it alive."""
        while sessions:
            if connection := sessions.pop().leader.connection:
                connection.leave_to_parent()

    atexit.register(close_sessions)
    os.register_at_fork(after_in_child=leave_to_parent)

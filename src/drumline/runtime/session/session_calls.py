"""Lets a worker call a function in the process of one of its job's sessions, usually the driver's."""

import asyncio
import pickle
from collections.abc import Awaitable, Callable
from contextvars import ContextVar, copy_context
from typing import Any, TypeVar, TypeVarTuple

from drumline.errors import ClusterUnavailableError
from drumline.rpc.connection import Connection
from drumline.rpc.frames import ConnectionLostError, R, Request
from drumline.rpc.idle import IdleSockets
from drumline.rpc.retry import attempts
from drumline.runtime.context import current_worker

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

_RECONNECT_FOR_S = 120
_RECONNECT_PAUSE_S = 0.2
# Kept open, since a job may make a call for each of its files, and one driver shakes hands with all workers.
session_sockets = IdleSockets()
answering_session: ContextVar[Any] = ContextVar("session")  # Set while a worker's function runs.


class CallInSession(Request[bytes], id=801):
    pickled: bytes
    is_quick: bool = False  # It never blocks, so it runs on the session's loop.


def call_in_session(address: str | None, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
    """Blocks. No address means the driver's. `function` is sent by name, and must be safe to repeat."""
    result: T = pickle.loads(call_patiently(address, CallInSession(pickle.dumps((function, arguments)))))
    return result


def ask_driver(function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
    """The same for a function that never blocks. It costs the driver a quarter as much."""
    result: T = pickle.loads(call_patiently(None, CallInSession(pickle.dumps((function, arguments)), True)))
    return result


def call_at(address: str, key: bytes, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
    """The same from a worker's helper process."""
    request = CallInSession(pickle.dumps((function, arguments)))
    result: T = pickle.loads(_call(address, key, request, "a worker's helper"))
    return result


def call_patiently(address: str | None, request: Request[R]) -> R:
    worker = current_worker()
    return _call(address or worker.environment.driver, worker.key, request, f"node {worker.node.id}")


def _call(address: str, key: bytes, request: Request[R], caller: str) -> R:
    for _ in attempts(_RECONNECT_FOR_S, _RECONNECT_PAUSE_S):
        try:
            return session_sockets.call(address, key, request)
        except ConnectionLostError as error:
            problem = str(error)
    raise ClusterUnavailableError(f"{caller} cannot reach the program at {address}: {problem}")


def answer_call(session: object, _: Connection, request: CallInSession) -> bytes | Awaitable[bytes]:
    def run() -> bytes:
        answering_session.set(session)
        function, arguments = pickle.loads(request.pickled)
        return pickle.dumps(function(*arguments))

    if request.is_quick:
        return copy_context().run(run)
    try:
        return asyncio.get_running_loop().run_in_executor(None, copy_context().run, run)
    except RuntimeError:  # Python starts no threads as it exits, and tasks of a failed query may still call.
        raise ClusterUnavailableError("the program is ending") from None

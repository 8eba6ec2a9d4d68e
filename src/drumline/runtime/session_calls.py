"""Lets a worker call a function in the process of one of its job's sessions, usually the driver's."""

import asyncio
import pickle
import threading
import time
from collections.abc import Callable
from typing import TypeVar, TypeVarTuple

from drumline.errors import ClusterUnavailableError
from drumline.rpc.channel import Channel
from drumline.rpc.connection import Connection
from drumline.rpc.frames import ConnectionLostError, Request
from drumline.runtime.context import current_worker

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

_RECONNECT_FOR_S = 120
_RECONNECT_PAUSE_S = 0.2
_channels: dict[str, Channel] = {}  # Kept open, since a job may make a call for each of its files.
_lock = threading.Lock()


class CallInSession(Request[bytes]):
    pickled: bytes


def call_in_session(address: str | None, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
    """Blocks. No address means the driver's. `function` is sent by name, and must be safe to repeat."""
    worker, request = current_worker(), CallInSession(pickle.dumps((function, arguments)))
    address = address or worker.environment.driver
    deadline = time.monotonic() + _RECONNECT_FOR_S
    with _lock:
        while True:
            try:
                if address not in _channels:
                    _channels[address] = Channel.open(address, worker.key, timeout_s=None)
                result: T = pickle.loads(_channels[address].call(request))
                return result
            except ConnectionLostError as error:
                if broken := _channels.pop(address, None):
                    broken.close()
                if time.monotonic() > deadline:
                    raise ClusterUnavailableError(
                        f"node {worker.node.id} cannot reach the program at {address}: {error}"
                    ) from None
                time.sleep(_RECONNECT_PAUSE_S)


async def answer_call(_: Connection, request: CallInSession) -> bytes:
    def run() -> bytes:
        function, arguments = pickle.loads(request.pickled)
        return pickle.dumps(function(*arguments))

    return await asyncio.to_thread(run)

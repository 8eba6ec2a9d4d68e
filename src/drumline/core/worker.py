"""The worker process: forked by its node for one lease, it runs what the lease's holder sends."""

import contextlib
import signal
from typing import Any

# Loaded once in the node's warm parent, so that no worker pays for them.
import numpy  # noqa: F401
import polars  # noqa: F401
import pyarrow  # noqa: F401

import drumline.core.api  # noqa: F401
from drumline.core.context import WorkerContext, enter_worker
from drumline.core.failures import task_error
from drumline.core.messages import Construct, Invoke, Setup
from drumline.core.modules import adopt_environment
from drumline.core.serialization import dumps, loads
from drumline.core.tasks.messages import Define, RunCalls
from drumline.core.tasks.runner import Runner
from drumline.errors import Error
from drumline.node.worker_start import WorkerStart
from drumline.wire import frames
from drumline.wire.channel import Channel

_REQUESTS = {frames.code_of(request): request for request in (Setup, Construct, Invoke, Define, RunCalls)}


def main(start: WorkerStart) -> None:
    """Serve the first caller, on this thread, until it hangs up."""
    while not (callers := start.gate.admit(timeout_s=60)):
        pass
    start.gate.close()
    channel = Channel(callers[0])
    signal.signal(signal.SIGINT, signal.default_int_handler)  # How a running task is cancelled.
    with contextlib.suppress(frames.ConnectionLostError, KeyboardInterrupt):
        environment = channel.receive(_REQUESTS)[1].environment
        adopt_environment(environment, start.key)
        place = start.key, start.node, start.lease, start.controllers, start.host, start.advertise
        enter_worker(WorkerContext(*place, start.scratch, environment))
        _Worker(channel, Runner(channel, start.lease.id)).serve()


class _Worker:
    def __init__(self, channel: Channel, runner: Runner) -> None:
        self._channel, self._runner = channel, runner
        self._actor: Any = None

    def serve(self) -> None:
        while True:
            call_id, request = self._channel.receive(_REQUESTS)
            if isinstance(request, RunCalls):
                self._runner.run(request.calls)
            elif isinstance(request, Define):
                self._runner.define(request.definition, request.unused)
            else:
                self._answer(call_id, request)

    def _answer(self, call_id: int, request: Construct | Invoke) -> None:
        try:
            frame = frames.reply_frame(call_id, self._perform(request))
        except Error as error:
            frame = frames.failure_frame(call_id, error)
        except Exception as error:
            where = "a worker" if isinstance(request, Invoke) else "starting a worker"
            frame = frames.failure_frame(call_id, task_error(error, where))
        self._channel.send_frame(frame)

    def _perform(self, request: Construct | Invoke) -> bytes | None:
        if isinstance(request, Construct):
            cls, args = loads(request.payload)
            self._actor = cls(*args)
            return None
        result = getattr(self._actor, request.method)(*loads(request.arguments))
        return dumps(result, f"the result of {request.method}")

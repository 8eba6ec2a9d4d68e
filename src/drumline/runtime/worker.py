"""The worker process: forked by its node for one lease, it runs what the lease's holder sends."""

import contextlib
import signal

# Loaded once in the node's warm parent, so that no worker pays for them.
import numpy  # noqa: F401
import polars  # noqa: F401
import pyarrow  # noqa: F401

import drumline.runtime.api  # noqa: F401
from drumline.protocol.worker_start import WorkerStart
from drumline.rpc import frames
from drumline.rpc.channel import Channel
from drumline.runtime.context import WorkerContext, enter_worker
from drumline.runtime.messages import Setup
from drumline.runtime.modules import adopt_environment
from drumline.runtime.tasks.messages import Define, RunCalls
from drumline.runtime.tasks.runner import Runner

_REQUESTS = {frames.code_of(request): request for request in (Setup, Define, RunCalls)}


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
        runner = Runner(channel, start.lease.id)
        while True:
            request = channel.receive(_REQUESTS)[1]
            if isinstance(request, RunCalls):
                runner.run(request.calls)
            else:
                runner.define(request.definition, request.unused)

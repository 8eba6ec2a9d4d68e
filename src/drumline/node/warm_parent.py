"""The process that workers are forked from. It imports the heavy libraries once, and never user code."""

import contextlib
import gc
import os
import socket
import sys
import traceback
from collections.abc import Callable
from functools import partial
from importlib import import_module
from typing import NoReturn

import msgspec

from drumline import linux
from drumline.protocol.node_messages import WorkerInfo
from drumline.protocol.types import WorkerSite
from drumline.rpc.auth import Gate

# By name, because these lie above the node: only this process may load them. None may run a Polars query on
# import, since a fork after the first query hangs.
WORKER_MODULE = "drumline.runtime.worker"
ACTOR_MODULES = ("drumline.data.operators.executor", "drumline.training.member.actor")
MAX_MESSAGE_BYTES = 2**16
# A `WorkerSite` asks for a worker, and comes with its stdout and stderr. The answer is a `WorkerInfo`, or why
# there is none. A pid says that the node has read that worker's exit code, so it may be reaped.
ForkOrder = WorkerSite | int


def serve(node: socket.socket, key: bytes, libraries: list[str]) -> None:
    gc.disable()
    main = import_module(WORKER_MODULE).main
    for name in (*ACTOR_MODULES, *libraries):
        with contextlib.suppress(Exception):  # A worker that needs it fails alike, and can tell the user.
            import_module(name)
    decoder = msgspec.msgpack.Decoder(ForkOrder)
    gc.freeze()  # A collection in a worker would otherwise copy every page that holds an object.
    gc.enable()
    linux.return_free_memory()
    while True:
        message, outputs, _, _ = socket.recv_fds(node, MAX_MESSAGE_BYTES, 2)
        if not message:
            return
        order = decoder.decode(message)
        if isinstance(order, int):
            os.waitpid(order, 0)
            continue
        answer: WorkerInfo | str
        try:
            with contextlib.closing(Gate(key, order.host, advertise=order.advertise)) as gate:
                if (pid := os.fork()) == 0:
                    node.close()
                    _be_worker(partial(main, order, key, gate), order.scratch_dir, outputs)
                answer = WorkerInfo(gate.address, pid)
        except OSError as error:
            answer = str(error)
        for output in outputs:
            os.close(output)
        node.send(msgspec.msgpack.encode(answer))


def _be_worker(main: Callable[[], object], scratch: str, outputs: list[int]) -> NoReturn:
    code = 1
    try:
        for output, target in zip(outputs, (1, 2), strict=True):
            os.dup2(output, target)
            os.close(output)
        linux.adopt_orphans()
        linux.volunteer_for_oom_kill()
        if numpy_random := sys.modules.get("numpy.random"):
            numpy_random.seed()  # Or every worker would draw the same numbers.
        os.makedirs(scratch, exist_ok=True)
        main()
        code = 0
    except SystemExit as leaving:
        code = leaving.code if isinstance(leaving.code, int) else int(leaving.code is not None)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(code)  # Output is unbuffered, and the user's threads must not keep the slot.


if __name__ == "__main__":
    serve(socket.socket(fileno=int(sys.argv[1])), os.environ["DRUMLINE_TOKEN"].encode(), sys.argv[2:])

"""The process that workers are forked from. It imports the heavy libraries once, and never user code."""

import contextlib
import gc
import os
import select
import socket
import sys
import traceback
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from importlib import import_module
from typing import NoReturn

import msgspec
from msgspec import Struct

from drumline.protocol.node_messages import WorkerInfo
from drumline.protocol.types import WorkerSite
from drumline.rpc.auth import Gate
from drumline.system import linux, seccomp

# By name, because these lie above the node: only this process may load them. None may run a Polars query on
# import, since a fork after the first query hangs.
WORKER_MODULE = "drumline.runtime.worker"
# Loaded once for the node, if it has memory to spare, so that no executor or member has to import them.
# What these import is Drumline's own business, so it is not compared with the program's libraries.
_ENGINES = "drumline.runtime", "drumline.data", "drumline.training", "drumline.steps"
_EXECUTOR_MODULE = "drumline.data.operators.executor"
_GENERATORS_MODULE = "drumline.training.member.state.library_generators"
AHEAD_MODULES = (
    _EXECUTOR_MODULE,
    "drumline.data.logical.lowered",
    "drumline.data.operators.asof",
    "drumline.data.operators.expansion",
    "drumline.data.operators.joins",
    "drumline.data.operators.key_sets",
    "drumline.data.operators.skewed_joins",
    "drumline.data.operators.sorting",
    "drumline.data.formats.csv.reader",
    "drumline.data.sources.memory",
    "drumline.data.formats.json.reader",
    "drumline.data.formats.parquet.reader",
    "drumline.training.member.actor",
    "drumline.training.api",  # A module that names `dl.Gang` loads all of the public ones.
    "drumline.steps.api",
    "drumline.data.api",
    "drumline.data.block_stream",
    "numpy.ma",
    "cryptography.hazmat.primitives.ciphers.aead",
)
IDLE_S = 0.05
MAX_MESSAGE_BYTES = 2**16
# The kernel adds so many thousandths of all memory to a process's own when it looks for one to kill.
OOM_SCORES = {"batch": 800, "actor": 400, "gang": 100}


class Fork(Struct):
    """Comes with stdout, stderr and any link to the warden. The answer is `Forked`."""

    site: WorkerSite
    modules: list[str]  # Those of Drumline's own that the worker needs.


class Preloading(Struct, tag=True):
    """To the node, before and after the import of the libraries that a job has asked for."""

    is_over: bool


class Forked(Struct, tag=True):
    worker: WorkerInfo | str  # Or why there is none.


# A pid says that the node has read that worker's exit code, so it may be reaped.
ForkOrder = Fork | int


def _load(modules: Iterable[str]) -> None:
    if not (missing := [name for name in modules if name not in sys.modules]):
        return
    gc.disable()
    for name in missing:
        known = set(sys.modules)
        with contextlib.suppress(Exception):  # A worker that needs it fails alike, and can tell the user.
            import_module(name)
        if not name.startswith(_ENGINES):
            sys.modules[WORKER_MODULE].note_preloaded(sys.modules.keys() - known)
    sys.modules[WORKER_MODULE].record.note_libraries()
    if generators := sys.modules.get(_GENERATORS_MODULE):
        generators.note_libraries()
    gc.freeze()  # A collection in a worker would otherwise copy every page that holds an object.
    gc.enable()
    linux.return_free_memory()


def serve(node: socket.socket, key: bytes, libraries: list[str], ahead: Sequence[str]) -> None:
    """`ahead` is imported in the first idle moment, or for the first worker that needs more than tasks do."""
    _load([WORKER_MODULE])
    if libraries:
        with contextlib.suppress(ConnectionError):  # The node has ended.
            node.send(msgspec.msgpack.encode(Preloading(is_over=False)))
            _load(libraries)
            node.send(msgspec.msgpack.encode(Preloading(is_over=True)))
    main = import_module(WORKER_MODULE).main
    decoder = msgspec.msgpack.Decoder(ForkOrder)
    orders = select.poll()
    orders.register(node, select.POLLIN)
    while True:
        if ahead and not orders.poll(IDLE_S * 1000):
            _load(ahead)
            ahead = ()
        message, outputs, _, _ = socket.recv_fds(node, MAX_MESSAGE_BYTES, 3)
        if not message:
            return
        order = decoder.decode(message)
        if isinstance(order, int):
            os.waitpid(order, 0)
            continue
        if order.modules:
            _load([*ahead, *order.modules])
        site = order.site
        answer: WorkerInfo | str
        try:
            with contextlib.closing(Gate(key, site.host, advertise=site.advertise)) as gate:
                if (pid := os.fork()) == 0:
                    node.close()
                    linux.name_process(_role_of(order))
                    _be_worker(partial(main, site, key, gate), outputs, OOM_SCORES[site.lease.kind])
                answer = WorkerInfo(gate.address, pid)
        except OSError as error:
            answer = str(error)
        for output in outputs:
            os.close(output)
        node.send(msgspec.msgpack.encode(Forked(answer)))


def _role_of(order: Fork) -> str:
    lease = order.site.lease
    if lease.kind == "gang" and not lease.in_group:
        return "relay" if lease.rank < 0 else f"rank-{lease.rank}"
    return "executor" if _EXECUTOR_MODULE in order.modules else "task" if lease.kind == "batch" else "actor"


def _be_worker(main: Callable[[], object], outputs: list[int], oom_score: int) -> NoReturn:
    code = 1
    try:
        for output, target in zip(outputs[:2], (1, 2), strict=True):
            os.dup2(output, target)
            os.close(output)
        for link in outputs[2:]:
            os.set_inheritable(link, False)
            seccomp.hold_escapes(socket.socket(fileno=link))
        linux.adopt_orphans()
        linux.volunteer_for_oom_kill(oom_score)
        if numpy_random := sys.modules.get("numpy.random"):
            numpy_random.seed()  # Or every worker would draw the same numbers.
        if torch := sys.modules.get("torch"):
            torch.default_generator.seed()
        main()
        code = 0
    except SystemExit as leaving:
        code = leaving.code if isinstance(leaving.code, int) else int(leaving.code is not None)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(code)  # Output is unbuffered, and the user's threads must not keep the slot.


if __name__ == "__main__":
    linux.name_process("forker")
    fd, mode, *names = sys.argv[1:]
    token = os.environ["DRUMLINE_TOKEN"].encode()
    serve(socket.socket(fileno=int(fd)), token, names, AHEAD_MODULES if mode == "ahead" else ())

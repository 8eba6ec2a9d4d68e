"""Real node processes under a scripted controller, which can say what a real one would not."""

import asyncio
import contextlib
import functools
import inspect
import itertools
import os
import pickle
import signal
import subprocess
import sys

import msgspec
import psutil

from drumline.errors import TaskError
from drumline.node.config import NodeConfig
from drumline.protocol import control_messages as control
from drumline.protocol import node_messages as messages
from drumline.protocol.build import BUILD
from drumline.protocol.call_messages import GetCleanEnds, ListCalls, NoteCall
from drumline.protocol.control_messages import ListNodes
from drumline.protocol.types import Artifact, Caller, Lease
from drumline.rpc.auth import Gate
from drumline.rpc.connection import Routes, connect, may_go_unread, serve
from drumline.rpc.frames import ConnectionLostError, FencedError
from drumline.rpc.pool import ConnectionPool
from drumline.runtime.code.serialization import dumps, unpack
from drumline.runtime.messages import Environment, Setup
from drumline.runtime.tasks.messages import Define, Definition, Reported, RunCalls, TaskSpec
from drumline.storage.artifact_client import digest_of

TOKEN = "5eed" * 8
KEY = TOKEN.encode()
CALLER = Caller("j1", 1)


async def until(condition, timeout_s=60):
    async with asyncio.timeout(timeout_s):
        while not (value := condition()):
            await asyncio.sleep(0.01)
    return value


def is_gone(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def artifact_of(*contents, owner="r1", generation=0, step=1):
    """An artifact whose root is the first of `contents`, and its parts."""
    parts = [messages.ArtifactPart(digest_of(content), len(content), content) for content in contents]
    return Artifact(owner, generation, step, False, parts[0].digest), parts


class Rig:
    """The controller, and the nodes that it started."""

    def __init__(self, folder):
        self.folder = folder
        self.cluster, self.term = "cluster-a", 1
        self.pool = ConnectionPool(KEY)
        self.nodes = {}
        self.incarnations = itertools.count(1)
        routes = Routes()
        routes.add(control.FindLeader, lambda *_: control.Leader(self.cluster, self.term, BUILD))
        routes.add(
            control.Register, lambda link, request: self.nodes[request.node.id].register(link, request)
        )
        for kind in (control.Heartbeat, control.LeaseEnded, control.DriverEnded, control.CopyLost):
            routes.add(kind, self._hear)
        routes.add(messages.UnnotedCopies, self._hear)
        for kind in control.Attach, ListNodes, ListCalls, GetCleanEnds:  # A program reads its job's log.
            routes.add(kind, lambda *_: [])
        routes.add(NoteCall, lambda *_: None)
        self.server = serve(Gate(KEY, "127.0.0.1"), routes)

    def _hear(self, link, request):
        return next(node for node in self.nodes.values() if node.link is link).hear(request)

    def node(self, id="n0", **options):
        self.nodes[id] = Node(self, id, options)
        return self.nodes[id]

    async def start(self, id="n0", **options):
        return await self.node(id, **options).start()

    async def change_leader(self, node, term):
        self.term, registered = term, len(node.registrations)
        node.link.abort()
        await until(lambda: node.joins > registered)
        return node.registrations[-1]

    def close(self):
        for node in self.nodes.values():
            node.kill()
        self.pool.close()
        self.server.close()


class Node:
    def __init__(self, rig, id, options):
        self.rig, self.dir, self.log = rig, rig.folder / id, rig.folder / f"{id}.log"
        options = {"slots": 2, "store_capacity": 2**24} | options
        self.config = NodeConfig(id, str(self.dir), [rig.server.address], **options)
        self.process = self.link = self.info = self.wanted = None
        self.registrations, self.heard = [], []
        self.joins = 0  # The registrations up to its last heartbeat, by which it has acted on their answers.
        self.declared_dead = self.deaf = False
        self._versions = itertools.count(1)

    def launch(self, token=TOKEN, prefix=(), **options):
        path = self.dir.with_suffix(".json")
        path.write_bytes(msgspec.json.encode(self.config))
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                [*prefix, sys.executable, "-m", "drumline.node", path],
                env=os.environ | {"DRUMLINE_TOKEN": token},
                stderr=log,
                start_new_session=True,
                **options,
            )
        return self.process

    async def start(self, **options):
        registered = len(self.registrations)
        self.launch(**options)
        await until(lambda: self.joins > registered or self.process.poll() is not None)
        assert self.process.poll() is None, self.log.read_text()
        return self

    async def restart(self):
        """Returns the copies that the new process offers, with their revisions."""
        self.kill()
        await self.start()
        return {copy.artifact: copy.revision for copy in self.registrations[-1].copies}

    def signal_all(self, number):
        os.killpg(self.process.pid, number)

    def kill(self):
        if self.process and self.process.poll() is None:
            self.signal_all(signal.SIGKILL)
            self.process.wait()

    def register(self, link, request):
        incarnation = request.node.incarnation
        if self.declared_dead or not incarnation:
            incarnation = next(self.rig.incarnations)
        self.link, self.declared_dead = link, False
        self.info = msgspec.structs.replace(request.node, incarnation=incarnation)
        self.registrations.append(request)
        return incarnation

    def hear(self, request):
        if self.declared_dead and isinstance(request, control.Heartbeat):
            raise FencedError("declared dead")
        self.heard.append(request)
        if isinstance(request, control.Heartbeat):
            self.joins = len(self.registrations)
            return control.Heard(0.0, 0, self.wanted, ward_lease_s=60)  # No stall may end a worker.
        return asyncio.Event().wait() if self.deaf and isinstance(request, control.DriverEnded) else None

    def hears(self, request):
        return until(lambda: request in self.heard)

    def lease(self, id, caller=CALLER):
        return Lease(id, caller, "pool", self.config.id, 1, "batch")

    def assign(self, leases=(), drivers=(), attempts=None, term=None, version=None):
        attempts = {CALLER.job: CALLER.attempt} if attempts is None else attempts
        term, version = term or self.rig.term, version or next(self._versions)
        return self.link.call(messages.Assign(term, version, list(leases), list(drivers), attempts))

    def call(self, request):
        return self.rig.pool.call(self.info.address, request)

    async def start_worker(self, lease):
        return await Worker().start(self, lease)

    async def new_worker(self):
        await self.assign([lease := self.lease("l1")])
        return await self.start_worker(lease)


class Worker:
    """Evaluates source text in a real worker, and gathers what its node says about it."""

    async def start(self, node, lease):
        self.lease, self.lines = lease, {"stdout": [], "stderr": []}
        self.ended = asyncio.get_running_loop().create_future()
        routes = Routes()
        routes.add(messages.WorkerOutput, self._on_output)
        routes.add(messages.WorkerEnded, lambda _, notice: self.ended.set_result(notice))
        self.listener = await connect(node.info.address, KEY, routes)
        info = await self.listener.call(messages.StartWorker(lease.caller, lease.id))
        self.pid, self._link = info.pid, await connect(info.address, KEY, routes)
        self._results = []
        routes.add(Reported, self._on_reported)
        self._link.on_close(self._on_hang_up)

        def evaluate(source):
            exec("import ctypes, os, subprocess, sys\n" + source, names := {})
            return names.get("result")

        self._link.notify(Setup(Environment("127.0.0.1:1", [], [], None)))
        self._link.notify(Define(Definition(0, "evaluate", "evaluate", dumps(evaluate, "evaluate")), []))
        await self.run("")
        return self

    def _on_reported(self, _, reported):
        [outcome] = reported.report.outcomes
        [value], result = outcome.values, self._results.pop(0)
        if result.cancelled():
            return
        if value.failure:
            result.set_exception(TaskError(value.failure.message))
        else:
            result.set_result(unpack(value.data))

    def _on_hang_up(self):
        for result in self._results:
            if not result.done():
                result.set_exception(ConnectionLostError("the worker hung up"))

    def _on_output(self, _, notice):
        if not self.ended.done():
            self.lines[notice.stream] += notice.lines

    def begin(self, source):
        self._results.append(result := may_go_unread(asyncio.get_running_loop().create_future()))
        self._link.notify(
            RunCalls([TaskSpec(0, "evaluate", pickle.dumps(((source,), {}), 5), 0, inline=True)])
        )
        if self._link.closed:
            self._on_hang_up()
        return result

    async def run(self, source):
        return await self.begin(source)


def with_rig(test):
    """Run an async test whose first parameter is a `Rig`."""

    @functools.wraps(test)
    def run(tmp_path, **arguments):
        async def main():
            with contextlib.closing(Rig(tmp_path)) as rig:
                async with asyncio.timeout(120):
                    await test(rig, **arguments)

        asyncio.run(main())

    rig, *others = inspect.signature(test).parameters.values()
    run.__signature__ = inspect.Signature([rig.replace(name="tmp_path"), *others])
    return run

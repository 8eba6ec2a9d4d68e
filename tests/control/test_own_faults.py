"""A bug in the controller that one request brings out costs that request's job, and one term."""

import asyncio
import contextlib

import pytest

from drumline.control.config import ControllerConfig
from drumline.control.jobs.jobs import Jobs
from drumline.control.records import open_records
from drumline.control.runs.generations import Generations
from drumline.control.scheduling.gang_queue import GangQueue
from drumline.control.scheduling.pools import Pools
from drumline.control.server import ControllerServer
from drumline.errors import Error
from drumline.protocol import control_messages as messages
from drumline.protocol.leader_link import LeaderLink
from drumline.protocol.status_messages import GetEvents, GetStatus
from drumline.rpc.auth import Gate
from drumline.rpc.connection import serve
from tests.control.harness import Bench
from tests.control.test_runs import start


def break_after(patch, kind, method, when=lambda *_: True):
    """So that its changes are half made."""
    sound = getattr(kind, method)

    def broken(self, *arguments):
        result = sound(self, *arguments)
        if when(*arguments):
            raise TypeError("a bug")
        return result

    patch.setattr(kind, method, broken)


@pytest.mark.parametrize(
    ("kind", "method"),
    [(Generations, "admit"), (GangQueue, "_place"), (Generations, "_grant"), (Pools, "_grant_on")],
)
def test_only_the_job_whose_request_met_a_bug_fails(monkeypatch, kind, method):
    bench = Bench()
    bystander, run = start(bench)
    culprit = bench.program()
    doomed = culprit.open_run(2)
    break_after(monkeypatch, kind, method)
    with pytest.raises(TypeError) as raised:
        culprit.want(1) if kind is Pools else culprit.admit(doomed)
    bench.restart_controller(bench.records | bench.machine.last_words(raised.value))
    bystander.reconnect().result()
    bystander.commit(run, 1).result()
    status = bench.status()
    assert [job.state for job in status.jobs] == ["running", "failed"]
    assert "TypeError('a bug')" in status.jobs[1].error
    assert sum(len(node.leases) for node in bench.nodes.values()) == 2
    assert not [key for key in bench.records if key.startswith("fault/")]


def test_a_controller_outlives_a_request_that_meets_a_bug_and_refuses_its_repeat(monkeypatch, tmp_path):
    async def main():
        gate = Gate(b"key", "127.0.0.1")
        records = await open_records("c0", str(tmp_path), [], "127.0.0.1", "key")
        server = ControllerServer(ControllerConfig(id="c0", dir=str(tmp_path), address=gate.address), records)
        leading = asyncio.create_task(server.run())
        with (
            contextlib.closing(serve(gate, server.routes)),
            contextlib.closing(LeaderLink([gate.address], b"key")) as link,
        ):
            asking = asyncio.ensure_future(link.call(messages.OpenJob("1", "bad", {})))
            await asyncio.wait([asking, leading], return_when=asyncio.FIRST_COMPLETED)
            assert not leading.done()
            with pytest.raises(Error, match="a bug"):
                await asking
            await link.call(messages.OpenJob("2", "good", {}))
            assert [job.name for job in (await link.call(GetStatus())).jobs] == ["good"]
            assert [event.kind for event in await link.call(GetEvents())].count("leader elected") == 2
        leading.cancel()
        await records.close()

    break_after(monkeypatch, Jobs, "_begin", lambda record, _: record.name == "bad")
    asyncio.run(main())

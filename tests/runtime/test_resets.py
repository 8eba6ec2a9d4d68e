"""A connection that is reset or slow, or a disk that refuses writes, costs a program only time."""

import asyncio
import shutil
from unittest.mock import Mock

import pytest

from drumline.protocol.node_messages import Echo
from drumline.protocol.types import Artifact, NodeInfo
from drumline.rpc import frames
from drumline.rpc.auth import Gate
from drumline.rpc.connection import Routes, connect, serve
from drumline.rpc.pool import ConnectionPool
from drumline.runtime.nodes import links
from drumline.storage import artifact_client
from tests.support import own_clock

HEAD = """
    import socket, threading, time, numpy as np, drumline as dl
"""


def test_an_import_outlasts_a_reset(shared_cluster):
    shared_cluster.write("VALUE = 3", "late.py")
    program = """
    def task():
        from drumline.rpc.channel import Channel
        from drumline.rpc.frames import ConnectionLostError
        call = Channel.call
        def reset_once(channel, request):
            Channel.call = call
            raise ConnectionLostError("reset")
        Channel.call = reset_once
        import late
        return late.VALUE
    print(dl.get(dl.remote(task).remote()))
    """
    assert shared_cluster.run(HEAD + program).stdout == "3\n"


def test_a_member_that_loses_its_link_for_refs_costs_a_restart(shared_cluster):
    program = """
    def fit(gang):
        from drumline.runtime.tasks.client import worker_client
        dl.get(ref := dl.put(1))
        if gang.generation == 0 and gang.rank == 1:
            client = worker_client()
            client._thread.call_soon(client._deliver.__self__.connection.abort)
        return gang.all_reduce(np.array([dl.get(ref) + dl.get(ref)]))[0]
    print(dl.train(fit, workers=2).values[0])
    """
    assert shared_cluster.run(HEAD + program).stdout == "4\n"


def test_a_members_heartbeats_outlast_a_reset(shared_cluster):
    program = """
    def fit(gang):
        from drumline.rpc.channel import Channel
        from drumline.rpc.frames import ConnectionLostError
        notify, beats = Channel.notify, threading.Semaphore(0)
        def reset_once(channel, request):
            if type(request).__name__ == "MemberHeartbeat":
                beats.release()
                if not resets:
                    resets.append(channel)
                    raise ConnectionLostError("reset")
            notify(channel, request)
        Channel.notify, resets = reset_once, []
        return beats.acquire(timeout=30) and beats.acquire(timeout=30)
    print(dl.train(fit, workers=1).values[0])
    """
    assert shared_cluster.run(HEAD + program).stdout == "True\n"


def test_a_program_opens_its_store_again_after_a_reset(shared_cluster):
    program = """
    ref = dl.put(np.full(20_000, 7))
    dl.connect().client.local_store.use(lambda _, store: store._pins._channel.sock.shutdown(socket.SHUT_RDWR))
    print({int(dl.get(each)[0]) for _ in range(20) for each in (ref, dl.put(np.full(20_000, 8)))})
    """
    assert shared_cluster.run(HEAD + program).stdout == "{8, 7}\n"


def test_a_ref_that_a_rank_sends_to_another_is_known_by_then(shared_cluster):
    program = """
    def fit(gang):
        from drumline.runtime.tasks.client import worker_client
        if gang.rank == 0:  # Its link to the program is slow.
            client = worker_client()
            deliver = client._deliver
            client._deliver = lambda orders: (time.sleep(0.3), deliver(orders))
        return [dl.get(gang.broadcast(dl.put(turn) if gang.rank == 0 else None)) for turn in range(3)]
    print(dl.train(fit, workers=2).values[1])
    """
    assert shared_cluster.run(HEAD + program).stdout == "[0, 1, 2]\n"


def test_workers_run_on_nodes_that_cannot_make_folders(make_cluster):
    c = make_cluster(nodes=2, slots=1)
    for node in "n0", "n1":
        shutil.rmtree(c.disk(node) / "scratch", ignore_errors=True)
        (c.disk(node) / "scratch").touch()
    program = "print(dl.get(dl.remote(abs).remote(-1)), dl.train(lambda gang: 2, workers=2).values)"
    assert c.run(f"import drumline as dl; {program}").stdout == "1 [2, 2]\n"


def test_two_versions_of_a_library_on_nodes_are_refused_by_name(make_cluster):
    c = make_cluster(up=False)
    for version in 1, 2:
        c.write("units.py,,", f"site{version}/units-{version}.0.dist-info/RECORD")
        c.write("space/units.py,,", f"site{version}/space_units-{version}.0.dist-info/RECORD")
        c.write(f"FACTOR = {version}", f"site{version}/space/units.py")
        site = c.write(f"FACTOR = {version}", f"site{version}/units.py").parent
        c.cli("up", f"--nodes={version}", "--slots=1", "--memory=64MB", env={"PYTHONPATH": str(site)})
    program = "import drumline as dl; print(dl.train(lambda _: __import__('units').FACTOR, workers=2).values)"
    assert "the library units is version" in c.run(program, check=False).stderr
    spaced = program.replace("'units'", "'space.units'").replace(".FACTOR", ".units.FACTOR")
    assert "the library space.units is version" in c.run(spaced, check=False).stderr
    assert c.run(program, env={"DRUMLINE_MIXED_LIBRARIES": "units"}).stdout in ("[1, 2]\n", "[2, 1]\n")


async def dribbling(seconds):
    """A server whose answers take this long to arrive."""

    async def answer(connection, _):
        frame = frames.reply_frame(1, bytes(100))
        for at in range(len(frame)):
            connection._write(frame[at : at + 1])
            await asyncio.sleep(seconds / len(frame))
        await asyncio.Event().wait()

    routes, gate = Routes(), Gate(b"key", "127.0.0.1")
    routes.add(Echo, answer)
    return serve(gate, routes), gate.address


def test_an_answer_that_keeps_arriving_is_no_silence():
    async def main():
        (server, address), pool = await dribbling(3), ConnectionPool(b"key")
        assert await pool.ask(address, Echo(), timeout_s=1) == bytes(100)
        pool.close()
        server.close()

    own_clock.run(main())


def test_a_node_whose_bytes_keep_arriving_is_within_reach(monkeypatch):
    monkeypatch.setattr(links, "PROBE_INTERVAL_S", 0.2)

    async def main():
        server, address = await dribbling(3)
        connection, health = await connect(address, b"key"), Mock()
        health.set_reachable.side_effect = lambda *_: connection.close()
        await links.NodeLinks(Mock(), health)._probe("n0", connection)
        health.set_reachable.assert_called_once_with("n0", True)
        server.close()

    own_clock.run(main())


def test_a_gang_leaves_a_node_on_which_its_members_keep_dying(shared_cluster):
    program = """
    import os, pathlib
    from drumline.runtime.context import current_worker
    def fit(gang):
        sick, node = pathlib.Path("sick"), current_worker().node.id
        if gang.generation == gang.rank == 0:
            sick.write_text(node)
        gang.all_reduce(np.ones(1))
        if sick.read_text() == node:
            os._exit(3)
        return gang.all_reduce(np.ones(1))[0]
    print(dl.train(fit, workers=2, max_restarts=5).values[0])
    """
    assert shared_cluster.run(HEAD + program).stdout == "2.0\n"


def test_no_more_nodes_are_asked_to_store_a_program_while_its_bytes_are_leaving(monkeypatch):
    monkeypatch.setattr(artifact_client, "HEDGE_AFTER_S", 0.02)
    nodes, asked = [NodeInfo(f"n{index}", 1, f"n{index}", "", "host", 1, 0) for index in range(9)], []
    unsent = iter(range(10**6, 0, -1))

    async def call(address, _):
        asked.append(address)
        await asyncio.sleep(1)

    pool = Mock(call=call, unsent_bytes=lambda _: next(unsent))
    stored = own_clock.run(
        artifact_client.store_artifact(pool, nodes, None, Artifact("zip", 0, 0, True, "zip"), [])
    )
    assert sorted(stored) == sorted(asked)


def test_an_actor_outlasts_a_reset_of_the_link_to_its_node(shared_cluster):
    program = """
    import asyncio

    @dl.remote
    class Total:
        count = 0

        def add(self):
            self.count += 1
            return self.count

    async def reset():
        connections = [await each for each in list(session.node_links._openings.values())]
        for connection in connections:
            closed = asyncio.Event()
            connection.on_close(closed.set)
            connection.abort()
            await closed.wait()

    session, total = dl.connect(), Total.remote()
    dl.get(total.add.remote())
    session.run(reset())
    print(dl.get(total.add.remote(), timeout=20))
    """
    assert shared_cluster.run(HEAD + program).stdout == "2\n"


def test_a_reset_does_not_hold_a_result_back_until_its_batch_ends(shared_cluster, tmp_path):
    program = f"""
    from pathlib import Path

    def wait_for(name):
        while not Path("{tmp_path}", name).exists():
            time.sleep(0.01)

    @dl.remote
    class Server:
        def step(self, name, then):
            Path("{tmp_path}", name).touch()
            wait_for(then)

    async def reset():
        for link in session.workers._links.values():
            link.connection.abort()

    session, server = dl.connect(), Server.remote()
    server.step.remote("busy", "queued")
    wait_for("busy")
    loaded, serving = server.step.remote("loading", "reset"), server.step.remote("serving", "stop")
    dl.get(dl.remote(lambda: 0).remote())  # Both calls are queued by now, and so share a batch.
    Path("{tmp_path}", "queued").touch()
    wait_for("loading")
    session.run(reset())
    Path("{tmp_path}", "reset").touch()
    dl.get(loaded, timeout=30)
    Path("{tmp_path}", "stop").touch()
    print(dl.get(serving))
    """
    assert shared_cluster.run(HEAD + program).stdout == "None\n"


def test_an_actor_outlasts_a_reset_while_its_program_is_busy(shared_cluster):
    program = """
    import asyncio, sys

    @dl.remote
    class Total:
        count = 0

        def add(self):
            sys.modules["drumline.runtime.tasks.uplink"].REJOIN_FOR_S = 0.5
            self.count += dl.get(dl.put(1))
            return self.count

    async def reset():
        for connection in list(session.manager._requesters):
            connection.abort()
        await asyncio.sleep(0)
        time.sleep(3)

    session, total = dl.connect(), Total.remote()
    dl.get(total.add.remote())
    session.run(reset())
    print(dl.get(total.add.remote()))
    """
    assert shared_cluster.run(HEAD + program).stdout == "2\n"


def test_an_actor_runs_each_call_once_while_all_its_links_are_reset_again_and_again(shared_cluster):
    program = """
    import asyncio, itertools, os

    @dl.remote(max_restarts=-1, max_retries=-1)
    class Total:
        count = 0

        def add(self, uses_refs):
            self.count += dl.get(dl.put(1)) if uses_refs else 1
            return self.count

        def end(self):
            print("last words", flush=True)
            os._exit(7)

    async def reset():
        for turn in range(60):
            kinds = (
                [link.connection for link in session.workers._links.values()],
                list(session.manager._requesters),
                list(session.node_links._answering),
            )
            for connection in kinds[turn % 3]:
                connection.abort()
            await asyncio.sleep(0.03)

    session, plain, joined = dl.connect(), Total.remote(), Total.options(max_restarts=0).remote()
    counts = [dl.get([plain.add.remote(False), joined.add.remote(True)])]
    (resets := threading.Thread(target=session.run, args=[reset()])).start()
    while resets.is_alive():
        refs = [[each.add.remote(each is joined) for _ in range(5)] for each in (plain, joined)]
        counts += zip(*map(dl.get, refs))
    print(all(a == b == count for count, (a, b) in enumerate(counts, 1)))
    joined.end.remote()
    print(dl.get(dl.exit_of(joined)).is_confirmed)
    """
    assert shared_cluster.run(HEAD + program).stdout == "True\n[Total] last words\nTrue\n"


COUNTER = """
    import asyncio, os
    from drumline.rpc import auth, connection

    @dl.remote
    class Total:
        count = 0

        def add(self):
            self.count += 1
            return self.count

    def reset_handshakes(address, count):
        shake, left = auth.as_caller, [count]
        def as_caller(sock, key, to):
            if address in (to, None) and left[0]:
                left[0] -= 1
                raise ConnectionResetError(104, "reset")
            return shake(sock, key, to)
        auth.as_caller = as_caller
        return left

    session = dl.connect()
"""


@pytest.mark.parametrize("end", ["link.connection", "session.node_links._openings[link.node.id].result()"])
def test_an_actor_outlasts_resets_of_the_dials_that_follow_a_reset(shared_cluster, end):
    program = f"""
    dl.get((total := Total.remote()).add.remote())
    [link] = session.workers._links.values()
    left = reset_handshakes({end}.peer_address, 15)
    session.thread.call_soon({end}.abort)
    while left[0] and not link.end.done():
        time.sleep(0.01)
    print(dl.get(total.add.remote()))
    """
    assert shared_cluster.run(HEAD + COUNTER + program).stdout == "2\n"


def test_an_actor_outlasts_a_reset_before_its_first_message(shared_cluster):
    program = """
    notify = connection.Connection.notify
    def lose_setup(self, request):
        if type(request).__name__ == "Setup":
            connection.Connection.notify = notify
            self.abort()
        notify(self, request)
    connection.Connection.notify = lose_setup
    print(dl.get(Total.remote().add.remote()))
    """
    assert shared_cluster.run(HEAD + COUNTER + program).stdout == "1\n"


def test_an_actor_outlasts_a_reset_as_it_first_uses_a_ref(shared_cluster):
    program = """
    @dl.remote
    class Joins:
        def put(self):
            from drumline.rpc.connection import Connection
            settle = Connection._settle
            def lose_answer(self, *_):
                Connection._settle = settle
                self.abort()
            Connection._settle = lose_answer
            return dl.get(dl.put(1))
    print(dl.get(Joins.remote().put.remote()))
    """
    assert shared_cluster.run(HEAD + program).stdout == "1\n"


@pytest.mark.parametrize(
    "work",
    [
        "dl.get(dl.remote(max_retries=0)(waits).remote(1))",
        "len(dl.range(1).map_batches(waits).collect())",
    ],
)
def test_running_tasks_and_queries_outlast_resets_of_their_links(shared_cluster, work):
    program = f"""
    import pathlib, tempfile
    folder = pathlib.Path(tempfile.mkdtemp(dir=".")).absolute()

    def waits(given):
        with open(folder / "runs", "a") as file:
            file.write("x")
        while not (folder / "go").exists():
            time.sleep(0.01)
        return given

    async def reset():
        while not (folder / "runs").exists():
            await asyncio.sleep(0.01)
        workers = [link.connection for link in session.workers._links.values()]
        for each in filter(None, [*workers, *session.node_links._answering]):
            each.on_close((closed := asyncio.Event()).set)
            each.abort()
            await closed.wait()
        (folder / "go").touch()

    threading.Thread(target=session.run, args=[reset()]).start()
    print({work}, (folder / "runs").read_text())
    """
    assert shared_cluster.run(HEAD + COUNTER + program).stdout == "1 x\n"


def test_an_actor_outlasts_resets_of_its_nodes_link_to_the_leader(make_cluster):
    hook = """
    import os, sys
    if "drumline.node" in sys.orig_argv:
        from drumline.node.membership import LeaderSession
        beat = LeaderSession._beat
        async def reset_if_asked(session, connection):
            rest_s = await beat(session, connection)
            if os.path.exists(asked := os.environ["RESET_FILE"]):
                connection.abort(), os.remove(asked)
            return rest_s
        LeaderSession._beat = reset_if_asked
    """
    program = """
    dl.get((total := Total.remote()).add.remote())
    for _ in range(3):
        open(asked := os.environ["RESET_FILE"], "w").close()
        while os.path.exists(asked):
            time.sleep(0.01)
    print(dl.get(total.add.remote()))
    """
    c = make_cluster(up=False)
    site = c.write(hook, "hook/sitecustomize.py").parent
    c.env |= {"PYTHONPATH": str(site), "RESET_FILE": str(c.work / "reset")}
    assert c.up(nodes=1, slots=1).run(HEAD + COUNTER + program, timeout=90).stdout == "2\n"


@pytest.mark.parametrize("moment", ["asked", "answered"])
def test_a_groups_actor_outlasts_a_reset_while_it_starts(shared_cluster, moment):
    program = f"""
    call = connection.Connection.call
    def reset_once(self, request):
        answer = call(self, request)
        if type(request).__name__ == "StartWorker":
            connection.Connection.call = call
            self.abort() if {moment == "asked"} else answer.add_done_callback(lambda _: self.abort())
        return answer
    connection.Connection.call = reset_once
    with dl.reserve(1) as group:
        total = Total.options(lease=group.leases[0]).remote()
        print(dl.get(total.add.remote()))
    """
    assert shared_cluster.run(HEAD + COUNTER + program).stdout == "1\n"


LOSES_OUTPUT = """
    from drumline.runtime.leases.worker_links import WorkerLinks

    def lose_until_reset(self, link, output):
        if was_reset.is_set():
            on_output(self, link, output)
            if "reset" in output.lines:
                has_come.set()
        elif "reset" in output.lines:
            link.abort(), was_reset.set()

    @dl.remote
    def say(text):
        print(text)

    on_output, WorkerLinks._on_output = WorkerLinks._on_output, lose_until_reset
    was_reset, has_come = threading.Event(), threading.Event()
"""


def test_prints_that_a_reset_has_taken_are_sent_again(shared_cluster):
    program = """
    dl.get(say.remote("before\\nreset")), has_come.wait(60)
    """
    assert shared_cluster.run(HEAD + LOSES_OUTPUT + program).stdout == "before\nreset\n"


def test_those_that_the_node_no_longer_has_are_counted(shared_cluster):
    program = """
    dl.get(say.remote(("x" * 999 + "\\n") * 2999 + "reset")), has_come.wait(60)
    """
    done = shared_cluster.run(HEAD + LOSES_OUTPUT + program)
    assert f"lost {3000 - len(done.stdout.splitlines()):,} of the lines" in done.stderr

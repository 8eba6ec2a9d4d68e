"""What must not disturb a job at all: busy interpreters, jumping clocks, and strangers on its ports."""

import contextlib
import random
import shutil
import socket
import subprocess
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

from drumline.protocol.control_messages import FindLeader
from drumline.rpc import frames
from drumline.rpc.auth import WrongKeyError, dial
from tests.faults import outside
from tests.faults.scenarios import moves
from tests.faults.scenarios.gates import Gates
from tests.faults.trial import SMALL, Trial

YEAR_S = 365 * 86400
HOLDS_THE_LOCK = """
    import ctypes, threading, time
    import numpy as np
    import drumline as dl

    def hold_the_lock():
        ctypes.PyDLL(None).sleep(30)

    def fit(gang):
        total = np.zeros(1)
        gang.track(total=total)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                if (gang.rank, gang.step) == (1, 5):
                    print("holding", flush=True)
                    hold_the_lock()
                total += gang.all_reduce(np.full(1_000_000, batch["id"].sum()))[0]
        return total[0]

    def slow(frame):
        hold_the_lock()
        return frame

    dl.connect()
    task = dl.remote(hold_the_lock).options(max_retries=0).remote()
    counting = threading.Thread(target=lambda: print("counted", dl.range(5).map_batches(slow).count()))
    counting.start()
    result = dl.train(fit, dl.range(300), workers=3, max_restarts=0)
    assert result.values == [sum(range(300))] * 3
    dl.get(task)
    counting.join()
"""


def assert_undisturbed(trial):
    trial.finish().check()
    assert moves.result(trial).generations == 1
    kinds = [event["kind"] for event in trial.cluster.json("events")]
    assert (kinds.count("node died"), kinds.count("leader elected")) == (0, 1)


def test_holding_the_interpreter_lock_for_30_s_is_not_death(make_cluster):
    cluster = make_cluster(**SMALL)
    assert "counted 5" in cluster.run(HOLDS_THE_LOCK).stdout
    assert not moves.node_deaths(cluster)


@pytest.fixture
def clock(tmp_path):
    """Returns the environment of processes whose wall clock is off by some seconds, and those seconds."""
    if not shutil.which("cc"):
        pytest.skip("needs a C compiler")
    source, library = Path(__file__).with_name("wall_clock.c"), tmp_path / "wall_clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)

    def make(name):
        offset = np.memmap(tmp_path / name, np.int64, "w+", shape=1)
        return {"LD_PRELOAD": str(library), "CLOCK_FILE": str(tmp_path / name)}, offset

    return make


def test_clocks_jump_by_years_in_both_directions(make_cluster, gated_job, clock):
    cluster = make_cluster(up=False)
    plain, (environments, clocks) = cluster.env, zip(*map(clock, "abc"), strict=True)
    cluster.env = plain | environments[0]
    cluster.up(**SMALL, controllers=3).kill(min({"c0", "c1"} - {cluster.leader()}), "n2", "n3")
    cluster.env = plain | environments[1]
    cluster.up()
    cluster.env = plain | environments[2]  # The program's.

    def jump(*offsets):
        for seconds, offset in zip(clocks, offsets, strict=True):
            seconds[0] = offset
        time.sleep(3)  # Longer than any silence that is put up with.

    with Trial(cluster, gated_job, holds=[250, 500]) as trial:
        since = len(cluster.json("events"))
        gates = Gates(trial.record.folder)
        gates.shut("first shuffle")
        trial.start().wait_for(lambda: gates.waiting("first shuffle"), "the shuffle")
        jump(3 * YEAR_S, -3 * YEAR_S, 3600)
        gates.open("first shuffle")
        for step, offsets in (250, (-3 * YEAR_S, 3 * YEAR_S, -YEAR_S)), (500, (60, -60, YEAR_S)):
            trial.reach(step)
            jump(*offsets)
            trial.release(step)
        trial.finish().check()
        assert moves.result(trial).generations == 1
        events = cluster.json("events")[since:]
        assert not {"node died", "leader elected"} & {event["kind"] for event in events}
        assert max(abs(event["time"] - time.time()) for event in events) > YEAR_S, "no clock jumped"


def ports_of(pids):
    """Where these processes of the test's own cluster listen, each with whether it is etcd's port."""
    ports = {}
    for pid in pids:
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(pid)
            for each in process.net_connections("tcp"):
                if each.status == psutil.CONN_LISTEN:
                    assert each.laddr.ip == "127.0.0.1"
                    ports[each.laddr] = process.name() == "etcd"
    return ports


def is_hung_up_on(sock, data):
    """Having read at most a greeting and a refusal."""
    with sock, contextlib.suppress(ConnectionError):
        sock.settimeout(30)
        sock.sendall(data)
        answer = b""
        while chunk := sock.recv(4096):
            answer += chunk
        return len(answer) < 200
    return True


def test_strangers_garbage_and_oversized_frames_on_every_port(make_cluster, gated_job):
    cluster, rng = make_cluster(**SMALL | {"controllers": 3}), random.Random(0)
    machines = [f"c{index}" for index in range(3)] + [f"n{index}" for index in range(SMALL["nodes"])]
    oversized = frames.HEADER.pack(frames.FrameKind.CALL, FindLeader.wire_id, 1, 2**32 - 1)
    malformed = frames.HEADER.pack(frames.FrameKind.CALL, FindLeader.wire_id, 1, 4) + b"\xc1" * 4
    garbage = bytes(1) + rng.randbytes(100_000)

    def pester(idle):
        """Workers are left out: one listens only for the moment until its program calls it."""
        pids = [trial.driver_pid(), *map(cluster.pid, machines)]
        pids += [pid for id in machines if id[0] == "c" for pid in outside.descendants(cluster.pid(id))]
        ports = ports_of(pids)
        assert len(ports) == 3 * 4 + 2 * SMALL["nodes"] + 1
        for port, is_etcd in ports.items():
            idle.enter_context(socket.create_connection(port))
            for data in (frames.request_frame(FindLeader(), 1) + bytes(64), oversized + garbage, garbage):
                assert is_hung_up_on(socket.create_connection(port), data), port
            if not is_etcd:
                with pytest.raises(WrongKeyError):
                    dial(address := f"{port.ip}:{port.port}", b"another token")
                for data in (oversized, garbage, malformed + garbage):
                    assert is_hung_up_on(dial(address, cluster.token.encode()), data), port

    with Trial(cluster, gated_job, holds=[250]) as trial, contextlib.ExitStack() as idle:
        gates = Gates(trial.record.folder)
        gates.shut("first shuffle")
        trial.start().wait_for(lambda: gates.waiting("first shuffle"), "the shuffle")
        pester(idle)
        gates.open("first shuffle")
        trial.reach(250)
        pester(idle)
        trial.release(250)
        assert_undisturbed(trial)

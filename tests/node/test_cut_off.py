"""A node without a leader ends its work only if it is the one that is cut off."""

import asyncio
import contextlib
import socket
from collections import Counter

import pytest

from drumline.control.nodes.peers import Peers
from drumline.node.cut_off import SILENT_LOOKS, CutOffWatch
from drumline.node.processes import Processes
from drumline.node.wards import Wards
from drumline.protocol.control_messages import Heard
from drumline.protocol.health_messages import GetTimeWithLeader
from drumline.protocol.leader_link import LEADER_TIMEOUT_S
from drumline.protocol.types import NodeInfo
from drumline.rpc.auth import Gate
from drumline.rpc.connection import Routes, serve
from drumline.system import linux
from tests.node.harness import KEY, until, with_rig


def start_peer(kind, serving):
    async def answer(*_):
        return await asyncio.Event().wait() if kind == "silent" else 60.0 * (kind == "led")

    if kind == "refusing":  # The port stays bound, so that no other test's server takes it.
        (ended := serving.enter_context(socket.socket())).bind(("127.0.0.1", 0))
        return f"127.0.0.1:{ended.getsockname()[1]}"
    (routes := Routes()).add(GetTimeWithLeader, answer)
    serving.callback((server := serve(Gate(KEY, "127.0.0.1"), routes)).close)
    return server.address


@pytest.mark.parametrize(
    ("peers", "besides", "is_cut_off"),
    [
        ("silent", "", True),
        ("led", "", True),
        ("leaderless", "", False),
        ("refusing", "", False),
        ("", "", False),
        ("refusing", "on another host", True),
        ("refusing+leaderless", "on another host", False),
        ("silent leaderless", "", False),
        ("silent silent leaderless", "", True),
        ("silent silent leaderless", "in an election", False),
        ("led leaderless", "in an election", True),
    ],
)
@with_rig
async def test_it_goes_by_its_peers(rig, monkeypatch, peers, besides, is_cut_off):
    own_host, looks = "127.0.0.2" if besides == "on another host" else "127.0.0.1", []
    watch = CutOffWatch(KEY, own_host, lambda: besides == "in an election")
    watch.renew = (renewals := []).append
    monkeypatch.setattr(watch, "_has_lost_leader", lambda: not looks.append(None))
    with contextlib.ExitStack() as serving:
        watch.heard = Heard(
            0, 0, peers=[[start_peer(kind, serving) for kind in host.split("+")] for host in peers.split()]
        )
        waiting = asyncio.create_task(watch.wait())
        await until(lambda: waiting.done() or len(looks) > 2 * SILENT_LOOKS)
        assert waiting.cancel() != is_cut_off
        assert "led " in peers or bool(renewals) != is_cut_off


def test_a_leader_that_still_awaits_nodes_is_not_held_against_them(monkeypatch):
    watch = CutOffWatch(KEY, "", bool)
    monkeypatch.setattr(watch, "_has_lost_leader", bool)
    for second in range(10):
        watch.note_answer(second)
    assert watch.time_with_leader_s == 9
    watch.heard = Heard(0, 0, awaits_nodes=True)
    assert watch.time_with_leader_s == 0


@pytest.mark.parametrize(
    ("hosts", "each", "asked"), [(1, 1, 0), (1, 3, 2), (2, 4, 1), (6, 1, 5), (300, 2, 5)]
)
def test_peers_are_on_other_hosts_and_none_is_asked_by_many(hosts, each, asked):
    nodes = [
        NodeInfo(f"n{at}", 1, f"{at % hosts}:{at}", "", str(at % hosts), 1, 0) for at in range(hosts * each)
    ]
    peers, askers = Peers(nodes), Counter()
    for node in nodes:
        assert all(len(host) == (1 if hosts == 1 else min(each, 3)) for host in peers.of(node))
        askers.update(own := {host[0] for host in peers.of(node)})
        assert len(own) == asked and node.address not in own
        assert hosts == 1 or not any(address.startswith(f"{node.host}:") for address in own)
    assert max(askers.values(), default=0) <= asked * each


@pytest.mark.parametrize("has_other_hosts", [True, False])
@with_rig
async def test_on_several_hosts_it_ends_its_work_after_long_without_any_leader(rig, has_other_hosts):
    watch, looks = CutOffWatch(KEY, "127.0.0.1", lambda: True), []
    watch.note_answer(linux.boot_s() - LEADER_TIMEOUT_S)
    watch._has_lost_leader = lambda: not looks.append(None)
    with contextlib.ExitStack() as serving:
        watch.heard = Heard(
            0, 0, has_other_hosts=has_other_hosts, peers=[[start_peer("leaderless", serving)]]
        )
        waiting = asyncio.create_task(watch.wait())
        await until(lambda: waiting.done() or len(looks) > 3)
        assert waiting.cancel() != has_other_hosts


@pytest.mark.parametrize(
    ("peer", "lone_host", "is_cut_off"),
    [("leaderless", "10.0.0.1", False), ("silent", "127.0.0.1", False), ("silent", "10.0.0.1", True)],
)
@with_rig
async def test_it_outlasts_the_slow_reboot_of_a_lone_controllers_host(rig, peer, lone_host, is_cut_off):
    watch, looks = CutOffWatch(KEY, "127.0.0.2", bool), []
    watch.note_answer(linux.boot_s() - 2 * LEADER_TIMEOUT_S)
    watch._has_lost_leader = lambda: not looks.append(None)
    with contextlib.ExitStack() as serving:
        peers = [[start_peer(kind, serving)] for kind in (peer, "leaderless")]
        watch.heard = Heard(0, 0, has_other_hosts=True, peers=peers, lone_host=lone_host)
        waiting = asyncio.create_task(watch.wait())
        await until(lambda: waiting.done() or len(looks) > 2 * SILENT_LOOKS)
        assert waiting.cancel() != is_cut_off


@pytest.mark.parametrize("has_evidence", [False, True])
@with_rig
async def test_on_several_hosts_only_evidence_renews_the_lease(rig, has_evidence):
    wards = Wards(processes := Processes(), bool)
    wards.guards_all, wards.lease_s = True, 3.0
    wards.is_told.set()
    await wards.prepare()
    wards.renew(began := linux.boot_s())
    wards.guard(process := processes.start(["sleep", "1000"]))
    try:
        while not process.ended.done() and linux.boot_s() < began + (5 if has_evidence else 60):
            await asyncio.sleep(0.1)
            if has_evidence:
                wards.renew(linux.boot_s())
        assert process.ended.done() != has_evidence
    finally:
        await processes.kill_all()


@with_rig
async def test_a_look_keeps_the_peers_that_it_began_with(rig, monkeypatch):
    def has_lost_leader():
        if looks.append(None) or len(looks) > 2:
            watch.heard = Heard(0, 0)
        return True

    watch, looks = CutOffWatch(KEY, "127.0.0.1", bool), []
    monkeypatch.setattr(watch, "_has_lost_leader", has_lost_leader)
    with contextlib.ExitStack() as serving:
        watch.heard = Heard(0, 0, peers=[[start_peer("silent", serving)]])
        async with asyncio.timeout(60):
            await watch.wait()
    assert len(looks) > SILENT_LOOKS

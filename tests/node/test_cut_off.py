"""A node without a leader ends its programs only if it is the one that is cut off."""

import asyncio
import contextlib
import socket

import pytest

from drumline.node.cut_off import SILENT_LOOKS, CutOffWatch
from drumline.protocol.health_messages import GetTimeWithLeader
from drumline.protocol.types import NodeInfo
from drumline.rpc.auth import Gate
from drumline.rpc.connection import Routes, serve
from tests.node.harness import KEY, until, with_rig


@pytest.mark.parametrize(
    ("peer", "is_cut_off"),
    [("is silent", True), ("has a leader", True), ("has none", False), ("has ended", False), (None, False)],
)
@with_rig
async def test_it_goes_by_its_peers(rig, monkeypatch, peer, is_cut_off):
    async def answer(*_):
        return await asyncio.Event().wait() if peer == "is silent" else 60.0 * (peer == "has a leader")

    async def list_nodes():
        return [own, NodeInfo("n1", 1, address, "", "h1", 1, 0)] if peer else [own]

    (routes := Routes()).add(GetTimeWithLeader, answer)
    own, watch, looks = NodeInfo("n0", 1, "", "", "h0", 1, 0), CutOffWatch(KEY), []
    monkeypatch.setattr(watch, "_has_lost_leader", lambda: not looks.append(None))
    with contextlib.ExitStack() as serving:
        serving.callback((server := serve(Gate(KEY, "127.0.0.1"), routes)).close)
        address = server.address
        if peer == "has ended":  # The port refuses, and stays bound so that no other test's server takes it.
            (ended := serving.enter_context(socket.socket())).bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{ended.getsockname()[1]}"
        waiting = asyncio.create_task(watch.wait(own, list_nodes))
        await until(lambda: waiting.done() or len(looks) > 3 * SILENT_LOOKS)
        assert waiting.cancel() != is_cut_off

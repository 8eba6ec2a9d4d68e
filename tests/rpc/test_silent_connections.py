"""Connections that stay silent although their peer answers new ones, as when TCP has backed off."""

import asyncio

import pytest

from drumline.protocol import leader_link
from drumline.protocol.build import BUILD
from drumline.protocol.control_messages import FindLeader, Leader
from drumline.protocol.leader_link import LeaderLink
from drumline.rpc.auth import Gate
from drumline.rpc.connection import Routes, serve
from drumline.rpc.frames import ConnectionLostError
from drumline.rpc.pool import ConnectionPool
from tests.support import own_clock
from tests.support.waiting import PATIENCE_S

KEY = b"key"


class Peer:
    """Answers as a leader, but never on a connection that is among `silent`."""

    def __init__(self):
        self.seen, self.silent = {}, set()
        (routes := Routes()).add_deferred(FindLeader, self._answer)
        self.address = serve(Gate(KEY, "127.0.0.1"), routes).address

    def _answer(self, connection, call_id, _):
        self.seen[connection] = None
        if connection not in self.silent:
            connection.reply(call_id, Leader("cluster", 1, BUILD))

    async def await_connections(self, count):
        async with asyncio.timeout(PATIENCE_S):
            while len(self.seen) < count:
                await asyncio.sleep(0.01)


@pytest.fixture(autouse=True)
def quick_pings(monkeypatch):
    monkeypatch.setattr(leader_link, "PING_INTERVAL_S", 0.05)
    monkeypatch.setattr(leader_link, "PING_TIMEOUT_S", 0.5)


def test_a_silent_connection_to_a_live_leader_is_replaced():
    async def scenario():
        link = LeaderLink([(peer := Peer()).address], KEY)
        await link.wait()
        peer.silent.update(peer.seen)
        assert (await asyncio.wait_for(link.call(FindLeader(BUILD)), PATIENCE_S)).term == 1
        link.close()

    own_clock.run(scenario())


def test_a_program_keeps_its_silent_connection():
    async def scenario():
        link = LeaderLink([(peer := Peer()).address], KEY, never_hangs_up=True)
        first = await link.wait()
        peer.silent.update(peer.seen)
        await peer.await_connections(len(peer.seen) + 3)
        assert not first.closed
        link.close()

    own_clock.run(scenario())


def test_a_slow_greeting_is_not_taken_for_a_broken_connection():
    async def scenario():
        peer, greeted = Peer(), []

        async def greet(connection, _):
            greeted.append(connection)
            await peer.await_connections(len(peer.seen) + 3)

        link = LeaderLink([peer.address], KEY, greet=greet)
        assert greeted == [await link.wait()]
        link.close()

    own_clock.run(scenario())


def test_a_pool_dials_again_after_silence():
    async def scenario():
        peer, pool = Peer(), ConnectionPool(KEY)
        await pool.call(peer.address, FindLeader())
        peer.silent.update(peer.seen)
        with pytest.raises(ConnectionLostError, match="did not answer"):
            await pool.ask(peer.address, FindLeader(), 0.05)
        assert (await pool.ask(peer.address, FindLeader(), PATIENCE_S)).term == 1
        pool.close()

    own_clock.run(scenario())

"""A lost packet is sent again without TCP's timer, which these tests set to a minute."""

import subprocess
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from drumline.rpc import sockets
from drumline.training.collectives.relay import patience, wires
from drumline.training.collectives.relay.frames import HEADER, NO_BYTES, Header, Kind
from tests.support.network import NEEDS, namespaces_work, only_loopback
from tests.training.collectives.gangs import RelayedGang

LOSE_ONE = """
table ip losses {{
    chain input {{
        type filter hook input priority 0
        tcp sport {} tcp dport {} meta length > 1000 numgen inc mod 1000000 0 counter drop
    }}
}}
"""


@pytest.mark.skipif(not namespaces_work(), reason=NEEDS)
@pytest.mark.parametrize(
    ("nodes", "has_districts", "sender", "receiver"),
    [(3, False, 1, 2), (9, False, 8, 0), (9, False, 0, 8), (9, True, 2, 3)],
    ids=["all to all", "a part", "an answer", "between districts"],
)
@pytest.mark.parametrize("floats", [500, 10_499])
def test_a_sum_does_not_wait_for_the_timer(nodes, has_districts, sender, receiver, floats, monkeypatch):
    monkeypatch.setattr(patience, "LONGEST_S", 60)
    monkeypatch.setattr(sockets, "TCP_RTO_MAX_MS", -1)  # No such option, so the timer has no bound.
    ready = threading.Barrier(nodes + 1)

    def member(group):
        for _ in range(20):  # Until the links' windows take a frame in one packet.
            group.all_reduce(np.ones(floats, "f4"))
        ready.wait()
        ready.wait()
        return set(group.all_reduce(np.ones(floats, "f4")))

    with only_loopback():
        route = "ip route replace local 127.0.0.1 dev lo table local rto_min 60s"
        subprocess.run(route.split(), check=True)
        with RelayedGang(range(nodes), has_districts) as gang:
            members = gang.start(member)
            ready.wait(60)
            sock = gang.relays[sender]._wires._wires[receiver].link.sock
            rule = LOSE_ONE.format(sock.getsockname()[1], sock.getpeername()[1])
            subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
            ready.wait()
            assert [each.result(30) for each in members] == [{nodes}] * nodes
            assert "packets 1 " in subprocess.check_output(["nft", "list", "ruleset"], text=True)


def test_a_late_team_is_nudged_ever_more_seldom_until_it_is_answered(monkeypatch):
    now, sent = [1.0], []
    monkeypatch.setattr(wires, "time", SimpleNamespace(monotonic=lambda: now[0]))
    links = wires.Wires.__new__(wires.Wires)
    links._clear, links._nudged = {1: lambda _: sent.append(now[0]) or HEADER.size}, {}
    for start in 1, 2:
        for ms in range(100):  # Every team that waits has the hub nudge the late one.
            now[0] = start + ms / 990
            links.nudge({1}, Kind.HUB_NUDGE)
        assert [round((each - start) * 990) for each in sent] == [0, 2, 6, 14, 30, 62]
        links.send(1, Header(Kind.SUM, 0, 0), NO_BYTES)
        sent.clear()

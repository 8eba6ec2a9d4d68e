"""A link that is far slower than the others is left out. Links that are only busy are not."""

import contextlib
import time

from drumline.control.nodes.membership import SILENCE_S
from tests.faults.scenarios.test_spill_disks import health_events
from tests.faults.sickness import slow_link
from tests.support.waiting import wait_for

PROGRAM = """
import os, sys
import polars as pl
import drumline as dl

def fit(gang, enough=sys.argv[1]):
    for epoch in gang.epochs(10_000):
        total = 0
        for batch in epoch.batches(10_000):
            total += int(batch["id"].sum())
        assert total == sum(range(ROWS))
        if os.path.exists(enough):
            break

ROWS = 1_000_000  # Too many for the member's node to keep.
rows = dl.range(ROWS, 64).with_columns(pl.col("id").hash(at).alias(f"x{at}") for at in range(8))
dl.train(fit, rows, workers=1)
"""


def reach(hosts, step):
    return hosts.wait_for_status(lambda status: [each for each in status["gangs"] if each["step"] > step])[0]


def subjects(hosts, kind):
    return [each["subject"] for each in hosts.json("events") if each["kind"] == kind]


@contextlib.contextmanager
def training(hosts):
    program = hosts.start(PROGRAM, enough := hosts.work / "enough")
    yield reach(hosts, 100)["members"][0]["node"]
    enough.touch()
    program.wait()


def test_rows_behind_a_slow_link_are_made_again_and_the_node_returns_when_it_is_well(make_hosts):
    hosts = make_hosts(memory="16MB")
    with training(hosts) as member:
        others = (each for each in hosts.status()["nodes"] if each["id"] != member)
        slow = max(others, key=lambda each: each["store_bytes"] + each["spilled_bytes"])["id"]
        with slow_link(hosts, slow, mbit=1):  # An epoch would take minutes.
            wait_for(lambda: health_events(hosts), "the node to be shunned")
            assert "its link is slow" in hosts.cli("status").stdout
            reach(hosts, hosts.status()["gangs"][0]["step"] + 200)
        wait_for(lambda: len(health_events(hosts)) > 1, "the node to be taken back")
    assert not subjects(hosts, "node died")
    assert health_events(hosts) == [("node shunned", slow), ("node taken back", slow)]


def test_links_that_are_all_full_are_only_busy(make_hosts):
    hosts = make_hosts(memory="16MB")
    with training(hosts), contextlib.ExitStack() as faults:
        for node in hosts.status()["nodes"]:
            faults.enter_context(slow_link(hosts, node["id"], mbit=20))
        reach(hosts, hosts.status()["gangs"][0]["step"] + 200)
    assert not health_events(hosts)


REFUSES_MOST = """
add table ip queue_full
add chain ip queue_full out { type filter hook output priority 0; }
add rule ip queue_full out oifname eth0 numgen inc mod 8 != 0 drop
"""


def test_a_node_stays_alive_while_its_full_link_refuses_most_packets(make_hosts):
    (node := (hosts := make_hosts()).namespace("n1")).nft(REFUSES_MOST)
    time.sleep(3 * SILENCE_S)
    node.nft("delete table ip queue_full")
    assert not subjects(hosts, "node died")

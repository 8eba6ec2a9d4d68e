"""The disk of one controller of three stops answering, or nearly stops."""

import contextlib
import time

import pytest

from drumline.control.records.etcd.disk_watch import HUNG_S
from tests.support.disks import Disks
from tests.support.records_trio import IDS, Trio

LIMIT_S = 10.0


@pytest.fixture
def disks(tmp_path):
    with contextlib.closing(Disks(tmp_path / "disks", IDS)) as disks:
        yield disks


@pytest.fixture
def trio(tmp_path, disks):
    with contextlib.closing(Trio(tmp_path / "disks")) as trio:
        trio.start(*IDS)
        yield trio


@pytest.mark.parametrize("spell_s", [60, 3], ids=["hangs", "answers every 3 s"])
def test_a_leader_whose_disk_hangs_gives_way_and_returns_with_it(disks, trio, spell_s):
    leader = trio.wait_until_whole()
    deadline = time.monotonic() + LIMIT_S

    def leads(until):
        return trio.newest()["id"] == leader and time.monotonic() < until

    while leads(deadline):
        with disks.hung(leader):
            spell_ends = min(time.monotonic() + spell_s, deadline)
            while leads(spell_ends):
                time.sleep(0.05)
    successor = trio.newest()["id"]
    assert successor != leader
    trio.wait_until_whole()
    trio.kill(successor)
    trio.wait_for_writes()
    trio.check_history()


def test_it_keeps_its_member_while_the_quorum_needs_it(disks, trio):
    leader = trio.wait_until_whole()
    trio.kill(next(id for id in IDS if id != leader))
    with disks.hung(leader):
        time.sleep(HUNG_S + 1.5)
    trio.wait_for_writes()
    assert "etcd has ended" not in trio.hosts[leader].stderr
    trio.check_history()

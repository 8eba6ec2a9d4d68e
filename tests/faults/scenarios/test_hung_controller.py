"""The disk of one controller of three stops answering, or nearly stops."""

import contextlib
import time

import pytest

from tests.support.disks import Disks
from tests.support.records_trio import IDS, Trio

LIMIT_S = 10.0


@pytest.mark.parametrize("spell_s", [60, 3], ids=["hangs", "answers every 3 s"])
def test_a_leader_whose_disk_hangs_gives_way_and_returns_with_it(tmp_path, spell_s):
    with (
        contextlib.closing(Disks(tmp_path / "disks", IDS)) as disks,
        contextlib.closing(Trio(tmp_path / "disks")) as trio,
    ):
        trio.start(*IDS)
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

"""Once nodes are well again, every job has run, and every checkpoint has its copies."""

import pytest

from drumline.control.nodes.membership import Membership
from tests.simulation.ailing_cluster import AilingCluster
from tests.simulation.world import Violation


def run_seeds():
    for seed in range(200):
        AilingCluster(seed).run()


def test_ailments_cost_only_time():
    run_seeds()


def never_well(self, member, ailments, note=Membership.note_ailments):
    note(self, member, ailments if ailments.disk else member.health.ailments)


def never_cancelled(self, id, mode, set_drain=Membership.set_drain):
    set_drain(self, id, mode or self.records[id].drain)


@pytest.mark.parametrize("name, defect", [("note_ailments", never_well), ("set_drain", never_cancelled)])
def test_a_leader_that_misses_a_cure_is_caught(monkeypatch, name, defect):
    monkeypatch.setattr(Membership, name, defect)
    with pytest.raises(Violation, match="progress"):
        run_seeds()

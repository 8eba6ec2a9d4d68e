"""A value that cannot be made again outlasts its machine."""

import numpy as np
import pytest

import drumline as dl
from drumline.protocol.health_messages import NodeIsFull
from drumline.runtime.session.connecting import current_session
from drumline.runtime.tasks import value_copies
from tests.support.waiting import wait_for

LARGE = 100_000


@dl.remote
class Maker:
    def make(self):
        return np.ones(LARGE)


def from_a_forgotten_task():
    current_session().manager.references._lineage_room = 0
    return dl.remote(lambda: np.ones(LARGE)).remote()


@pytest.mark.parametrize(
    "make", [lambda: dl.put(np.ones(LARGE)), lambda: Maker.remote().make.remote(), from_a_forgotten_task]
)
def test_its_second_copy_stands_in_and_is_copied_in_turn(make_cluster, monkeypatch, make):
    def holders(count):
        def found(status):
            nodes = [
                each["id"] for each in status["nodes"] if each["state"] == "alive" and each["store_bytes"]
            ]
            return len(nodes) == count and not lost.intersection(nodes) and [nodes]

        return cluster.wait_for_status(found)[0]

    monkeypatch.setenv("DRUMLINE_DIR", str((cluster := make_cluster(nodes=4, slots=1, zones=4)).dir))
    with dl.connect():
        dl.wait([ref := make()])
        lost, references = set(), current_session().manager.references
        for _ in range(2):
            holders(2)
            cluster.wait_for_status(lambda _: current_session().manager.keeper.copies._seconds)
            [first] = (node for node in holders(2) if references.stored_on(node))
            cluster.wipe(first)
            lost.add(first)
            cluster.wait_for_status(lambda _, node=first: not references.stored_on(node))
        assert dl.get(ref, timeout=60).sum() == LARGE
        del ref
        holders(0)


def test_a_full_node_gives_up_its_copies(make_cluster, monkeypatch):
    async def fill(session, node):
        session.shunning._on_full(NodeIsFull(node, 1))

    monkeypatch.setenv("DRUMLINE_DIR", str((cluster := make_cluster(nodes=2, slots=1, zones=2)).dir))
    with dl.connect():
        ref, session = dl.put(np.ones(LARGE)), current_session()
        [second] = wait_for(lambda: list(session.manager.keeper.copies._seconds.values()), "the copy")
        session.run(fill(session, second.node))
        cluster.wait_for_status(lambda status: sum(bool(e["store_bytes"]) for e in status["nodes"]) == 1)
        assert dl.get(ref).sum() == LARGE


@pytest.mark.xfail(strict=True, raises=dl.DataLostError, reason="the copy is made in the background")
def test_a_value_outlasts_a_machine_that_is_lost_at_once(make_cluster, monkeypatch):
    monkeypatch.setattr(value_copies, "LOOK_S", 600)
    monkeypatch.setenv("DRUMLINE_DIR", str((cluster := make_cluster(nodes=2, slots=1, zones=2)).dir))
    with dl.connect():
        ref, references = dl.put(np.ones(LARGE)), current_session().manager.references
        cluster.wipe(*wait_for(lambda: [node for node in ("n0", "n1") if references.stored_on(node)]))
        assert dl.get(ref, timeout=60).sum() == LARGE

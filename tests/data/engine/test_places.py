"""Who fetches a broadcast side from whom."""

from collections import Counter
from types import SimpleNamespace

from drumline.data.operators.work import Output, Part
from drumline.data.scheduler.locations import FAN_OUT, ShuffleLocations
from drumline.data.scheduler.stage import Needs, Stage

NODES = [f"n{i:02}" for i in range(32)]


def broadcast(lost=()):
    side = Stage("g", "side", [Needs()], is_broadcast=True)
    side.record(0, Output((Part(1, 8, "digest", b""),), 0))
    side.move(0, NODES[0])
    places = ShuffleLocations(SimpleNamespace(address=str, is_in_use=lambda node: node not in lost), 0)
    return side, lambda: {node: places.of_broadcast(side, node).sources for node in NODES if node not in lost}


def test_readers_form_a_tree_with_the_holder_as_the_last_source():
    side, tell_all = broadcast()
    sources = tell_all()
    assert tell_all() == sources and side.copies == []
    assert all(each[-1] == NODES[0] for each in sources.values())
    assert all(sources[node][0] < node for node in NODES[1:])
    assert max(Counter(sources[node][0] for node in NODES[1:]).values()) == FAN_OUT


def test_lost_parents_are_passed_over_and_a_new_holder_makes_no_cycle():
    side, tell_all = broadcast(lost := set())
    tell_all()
    lost |= {NODES[0], NODES[1], NODES[5]}
    side.move(0, holder := NODES[6])
    for node, (*parents, last) in tell_all().items():
        assert last == holder
        assert all(parent < node and parent not in {*lost, holder} for parent in parents)

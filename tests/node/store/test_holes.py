"""A store with room, but no hole that is large enough, spills only what makes one."""

from drumline.node.store.budget import Budget, Do, Extent
from drumline.node.store.free_space import FreeSpace
from drumline.protocol.store_messages import Keep

KB = 1024


def chequered(keeps):
    """A budget that has these objects in turn, each followed by a hole of its own size."""
    budget, extents = Budget(400 * KB), []
    for at in range(300):
        extents.append(extent := Extent(at, KB, keeps[at // 2 % len(keeps)]))
        budget.request(extent)
        budget.seal(extent)
        budget.unpin(extent)
    budget.request(Extent(300, 100 * KB, None))
    for extent in extents[1::2]:
        budget.delete(extent)
    return budget, extents[::2]


def test_the_victims_lie_side_by_side():
    budget, extents = chequered([Keep.RECOVERY])
    for extent in extents[-1::-8]:
        budget.pin(extent)
    effects = budget.request(large := Extent(301, 12 * KB, Keep.ROWS))
    assert [do for do, _ in effects] == [Do.SPILL] * 6
    ends = [budget.spill_ended(victim, written=True) for _, victim in effects]
    assert ends[-1] == [(Do.GRANT, large)] and not large.on_disk


def test_nothing_is_spilled_if_no_hole_would_come_of_it():
    budget, _ = chequered([Keep.RECOVERY, Keep.VALUE])
    assert budget.request(large := Extent(301, 8 * KB, Keep.INTERMEDIATE)) == [(Do.GRANT, large)]
    assert large.on_disk


def test_a_small_object_does_not_try_every_victim(monkeypatch):
    budget, _ = chequered([Keep.RECOVERY] * 9 + [Keep.ROWS])
    tried, give = [], FreeSpace.give
    monkeypatch.setattr(FreeSpace, "give", lambda *given: tried.append(1) or give(*given))
    assert budget.request(large := Extent(301, 30 * KB, Keep.VALUE)) == [(Do.GRANT, large)]
    assert len(tried) < 70


def test_serving_a_piece_does_not_search_for_room(monkeypatch):
    budget, extents = chequered([Keep.RECOVERY])
    assert budget.request(Extent(301, 12 * KB, Keep.ROWS))[0].do is Do.SPILL
    monkeypatch.setattr(budget, "_advance", None)
    budget.pin(extents[0])
    assert budget.unpin(extents[0]) == []

from collections import Counter

import pytest

from tests.simulation.tight_disks import ROW_BYTES, SCAN_BYTES, TightNight


@pytest.mark.parametrize(("nodes", "seed"), [(24, 0), (24, 1), (24, 2), (300, 0)])
def test_with_disks_a_quarter_free_each_loss_costs_its_share_and_all_nodes_help(nodes, seed):
    (night := TightNight(nodes, (SCAN_BYTES + ROW_BYTES) * 4 / 3, seed)).make_rows()
    for _ in range(2):
        assert not night.scan.missing
        share = night.lose_a_node()
        assert sum(name == "scan" for name, _ in night.runs) == share
        assert max(Counter(node for _, node in night.runs).values()) <= len(night.runs) / 5
    assert night.refusals <= nodes // 100  # The size of a stage's first outputs is not known.


@pytest.mark.parametrize(("nodes", "seed"), [(12, 0), (12, 1), (12, 2), (60, 0)])
def test_lost_rows_are_made_again_though_they_and_the_scan_do_not_fit_together(nodes, seed):
    (night := TightNight(nodes, (SCAN_BYTES + ROW_BYTES) * 4 / 3, seed)).make_rows()
    night.scheduler.give_up(night.slots)
    night.decide()
    for node in night.slots:
        night.disks[node] += SCAN_BYTES * 2 / 3 - night.free(node)
    for _ in range(2):
        night.lose_a_node()
        assert sum(name == "scan" for name, _ in night.runs) == len(night.scan.needs)


@pytest.mark.parametrize("seed", range(3))
def test_a_repair_makes_room_out_of_the_maps_that_it_reads(seed):
    (night := TightNight(24, (SCAN_BYTES + ROW_BYTES) * 4 / 3, seed)).make_rows()
    for node in night.slots:
        night.disks[node] -= night.free(node)
    night.lose_a_node()
    assert sum(name == "scan" for name, _ in night.runs) <= 1.5 * len(night.scan.needs)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all maps are stored until half have been read")
def test_a_shuffle_needs_room_for_little_more_than_its_rows():
    (night := TightNight(12, ROW_BYTES * 1.2, seed=0)).make_rows()
    assert len(night.runs) == sum(len(stage.needs) for stage in night.bytes)

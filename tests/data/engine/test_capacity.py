from drumline.data.scheduler.capacity import room_for_plain_rows, useful_slots
from drumline.protocol.types import NodeInfo


def nodes(count, slots, cores, host=None):
    return [NodeInfo(f"n{i}", 1, "", "", host or f"h{i}", slots, 2**25, cores) for i in range(count)]


def test_machines_of_their_own_keep_every_slot_however_few_their_cores():
    assert useful_slots(nodes(300, slots=100, cores=2)) == 30_000


def test_rows_stay_uncompressed_only_on_one_host_with_room_to_spare():
    assert room_for_plain_rows(nodes(8, slots=1, cores=8, host="one")) == 4 * 2**25
    assert room_for_plain_rows(nodes(8, slots=1, cores=8)) == 0


def test_a_crowded_host_is_held_to_what_its_cores_can_run():
    assert useful_slots(nodes(8, slots=4, cores=2, host="one")) == 32
    assert useful_slots(nodes(1000, slots=1, cores=32, host="one") + nodes(2, slots=4, cores=4)) == 72

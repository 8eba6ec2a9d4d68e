"""Ranges that a node keeps for a client, on real stores. Each loopback address stands for a host."""

import gc
import random
from types import SimpleNamespace

import pytest

from drumline.errors import OutOfSpaceError
from drumline.node.store import pacing, sender
from drumline.node.store.budget import Budget, Do, Extent
from drumline.protocol.store_messages import Keep, Range, Reserve, UnreadableError
from tests.node.store.test_store import MB, eventually, start_node  # noqa: F401

DATA = random.Random(0).randbytes(3 * MB)


@pytest.fixture
def nodes(start_node):  # noqa: F811
    holder, reader = start_node("holder", 8 * MB, "127.0.0.2"), start_node("reader")
    holder.store.put("j1/g/rows", [DATA], Keep.ROWS)
    return holder, reader


def read(holder, reader, spans, kept=()):
    ranges = [Range(holder.store.address, "j1/g/rows", offset, length) for offset, length in spans]
    found = bytes(reader.store.gather(ranges, False, kept).result())
    assert found == b"".join(DATA[offset : offset + length] for offset, length in spans)


def test_kept_ranges_and_their_parts_need_no_holder(nodes):
    holder, _ = nodes
    read(*nodes, [(5, 1000), (9000, 70), (MB, MB)], kept=[0, 2])
    read(*nodes, [(9000, 70), (MB + 3, 50), (1000, 10)])
    holder.store.delete(["j1/g/rows"])
    read(*nodes, [(MB + 3, 50), (5, 1000), (MB, MB)])
    for span in [(9000, 70), (4, 10), (1000, 6)]:
        with pytest.raises(UnreadableError):
            read(*nodes, [span])


def test_a_range_is_kept_once_and_goes_with_its_client(nodes):
    _, reader = nodes
    for _ in range(3):
        read(*nodes, [(0, MB), (0, MB)], kept=[0, 1])
    eventually(lambda: reader.service.stored_bytes == MB)
    reader.store.close()
    gc.collect()
    eventually(lambda: reader.service.stored_bytes == 0)


def test_ranges_from_the_same_host_are_not_kept(start_node):  # noqa: F811
    holder, reader = start_node("holder"), start_node("reader")
    holder.store.put("j1/g/rows", [DATA], Keep.ROWS)
    read(holder, reader, [(0, MB)], kept=[0])
    eventually(lambda: reader.service.stored_bytes == 0)


@pytest.mark.parametrize("free_mb", [1, 100])
def test_replicas_do_not_fill_a_tight_disk(nodes, monkeypatch, free_mb):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=0, free=free_mb * MB))
    _, reader = nodes
    for at in range(3):
        reader.store.put(f"j1/g/{at}", [DATA[:MB]], Keep.RECOVERY)
    reader.store.put("j1/g/own", [DATA[:MB]], Keep.ROWS)
    place = reader.store._call(Reserve(reader.store._pins.client, 0, MB, Keep.REREAD, True))
    assert (place is None, reader.service.spilled_bytes) == ((True, MB) if free_mb == 1 else (False, 2 * MB))


def test_a_replica_gives_way_to_rows_and_is_then_fetched(nodes):
    _, reader = nodes
    read(*nodes, [(0, 2 * MB)], kept=[0])
    eventually(lambda: reader.service.stored_bytes == 2 * MB)
    reader.store.put("j1/g/own", [DATA], Keep.ROWS)
    for _ in range(2):
        read(*nodes, [(0, MB)], kept=[0])
        eventually(lambda: reader.service.stored_bytes == 3 * MB)
    assert reader.service.spilled_bytes == 0


def filled_budget(*keeps):
    budget = Budget(4 * MB)
    for number, keep in enumerate(keeps):
        budget.request(extent := Extent(number, MB, keep))
        budget.seal(extent)
        budget.unpin(extent)
    return budget


def test_a_read_does_not_wait_while_room_is_made_for_a_replica():
    budget = filled_budget(*[Keep.RECOVERY] * 3)
    [(do, victim)] = budget.request(replica := Extent(7, MB, Keep.REREAD, memory_only=True))
    assert do is Do.SPILL
    assert budget.request(gather := Extent(8, MB, None)) == [(Do.GRANT, gather)]
    assert budget.spill_ended(victim, written=True) == [(Do.GRANT, replica)]


def test_replicas_do_not_displace_each_other_but_yield_when_the_disk_is_full():
    budget = filled_budget(*[Keep.REREAD] * 3)
    replica, output = (Extent(7, MB, keep, memory_only=True) for keep in (Keep.REREAD, Keep.RECOVERY))
    assert budget.request(replica) == [(Do.REFUSE, replica)]
    assert [do for do, _ in budget.request(output)] == [Do.FORGET, Do.GRANT]


def test_a_spare_read_is_only_of_far_rows_and_displaces_no_rows(nodes, monkeypatch):
    def spare(node):
        return bytes(
            node.store.gather([Range(holder.store.address, "j1/g/rows", 0, 2 * MB)], True, (), True).result()
        )

    holder, reader = nodes
    assert spare(reader) == DATA[: 2 * MB]
    with pytest.raises(OutOfSpaceError):
        spare(holder)
    with monkeypatch.context() as patch, pytest.raises(OutOfSpaceError):
        patch.setattr("drumline.node.store.service.SPARE_DISK", 10**12)
        spare(reader)
    eventually(lambda: reader.service.stored_bytes == 0)
    reader.store.put("j1/g/own", [bytes(reader.service._capacity * 3 // 4 - MB)], Keep.ROWS)
    with pytest.raises(OutOfSpaceError):
        spare(reader)
    assert reader.service.spilled_bytes == 0


def test_buckets_leave_a_machine_at_a_limited_rate_only_while_its_gang_steps(nodes, monkeypatch):
    def rate_for(node):
        node.store.read_buckets("j1/g", {holder.store.address: ["map"]}, 0, 1)
        return rates.pop()

    (holder, reader), rates = nodes, []
    holder.store.put_buckets("j1/g/map", {0: DATA}, Keep.ROWS)
    monkeypatch.setattr(sender, "limit_rate", lambda _, rate: rates.append(rate))
    monkeypatch.setattr(pacing, "LONGEST_SPREAD_S", 1000)
    assert rate_for(reader) == 0
    for _ in range(2):
        read(holder, holder, [(0, 1)])
    assert rate_for(reader) == sender.BESIDE_GANG_BYTES_PER_S
    monkeypatch.setattr(pacing, "LONGEST_SPREAD_S", 0)
    assert rate_for(reader) == 0

"""A rank reads seconds ahead, at an even pace, and trains on those rows while lost ones are made again."""

from itertools import islice

import pytest

from drumline.errors import OutOfSpaceError
from drumline.training.loader import batches
from drumline.training.loader import reader as reading
from drumline.training.loader.read_ahead import AHEAD_S, ReadAhead
from tests.training.loader.test_delivery import frames_of, ids_of, rig, small_rules  # noqa: F401


@pytest.fixture(autouse=True)
def _prompt_driver(monkeypatch):
    """These ranks do no work, so they would always be waiting for its next answer."""

    def read_ahead(reader, channel):
        usual(reader, channel)
        if reader._asked is not None and reader.epoch == 0 and reader.row < 9000:
            reading._wait_for_any(channel)

    usual = reading.RowReader._read_ahead
    monkeypatch.setattr(reading.RowReader, "_read_ahead", read_ahead)


def leads(buffers_per_s, most_buffers):
    """How many buffers have been asked for, after each that is taken."""
    ahead, lead, found = ReadAhead(), 0, []
    ahead.near_bytes, ahead.most_bytes, ahead.takes_spares = 600, 100 * most_buffers, True
    for taken in range(2000):
        while group := ahead.next_group([100] * (lead + 16), lead, False):
            lead += group.buffers
            assert group.is_spare == (lead > 6)
        found.append(lead := lead - 1)
        ahead.took(100, taken / buffers_per_s)
    return found


@pytest.mark.parametrize(
    ("rate", "room", "lead"), [(8, 999, 8 * AHEAD_S), (8, 50, 50), (1, 50, AHEAD_S), (0.1, 50, 6)]
)
def test_the_lead_grows_to_so_many_seconds_as_far_as_there_is_room(rate, room, lead):
    found = leads(rate, room)
    assert lead - max(rate, 2) - 1 <= min(found[-100:]) <= max(found) <= lead
    assert all(later - earlier <= 40 for earlier, later in zip(found[10:], found[50:], strict=False))


def test_a_refused_read_is_made_again_when_it_is_near(rig):  # noqa: F811
    def gather(ranges, is_ahead, kept, is_spare=False):
        def refuse():
            refused.append(ranges)
            raise OutOfSpaceError("no room")

        gathering = usual(ranges, is_ahead, kept)
        if is_spare and len(refused) < 3:
            gathering.result = refuse
        return gathering

    made, refused = rig(frames_of([[20_000]]), small_rules(1)), []
    expected = ids_of(made.steps(2, 300))
    store = batches.current_worker().store
    usual, store.gather = store.gather, gather
    assert ids_of(made.steps(2, 300)) == expected
    assert len(refused) >= 3


def test_a_rank_uses_all_that_it_has_read_ahead_before_it_waits_for_lost_rows(rig):  # noqa: F811
    def remake(is_starved):
        if is_starved:
            waited_at.append(len(got))
            made.stream.stalled = False
            made.stream.make()

    async def lose_all():
        made.stream.stalled, made.service.on_starved = True, remake
        made.stream.lose([0])
        made.stream.unreadable("")
        made.service._on_nodes([], ["lost"])

    made, waited_at = rig(frames_of([[20_000]]), small_rules(1)), []
    expected = ids_of(made.steps(2, 10))
    got = ids_of(islice(steps := made.steps(2, 10), 1000))
    made.run(lose_all())
    for step in steps:
        got += ids_of([step])
    assert got == expected
    assert waited_at[0] > 1000 + 100  # The near buffers last for 60 steps at most.

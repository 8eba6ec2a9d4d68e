"""The pace of reads ahead, on a clock that jumps whenever the loop would sleep."""

import asyncio
import statistics

import pytest

from drumline.node.store import pacing
from drumline.node.store.pacing import LEAST_REQUEST_BYTES, LONGEST_SPREAD_S, REQUEST_S, Pace, Pacer, Spread
from drumline.protocol.store_messages import Range, UnreadableError, by_source
from tests.support import own_clock

RANGE_BYTES = LEAST_REQUEST_BYTES // 8


def run(main):
    return own_clock.run(main(), waits=False)


def spreads_s(gaps_s, is_ahead=True):
    """Begin a read after each gap. Returns how long each one is spread."""

    async def main():
        pace, spreads = Pace(), []
        for gap_s in gaps_s:
            await asyncio.sleep(gap_s)
            spreads.append(pace.begin(is_ahead))
        assert all(spread.is_over.is_set() for spread in spreads[:-1] if spread), "the next read hurries it"
        return [spread.seconds if spread else 0 for spread in spreads]

    return run(main)


def gathers(members, sources, hurry_after_s=None, broken=None, range_bytes=RANGE_BYTES, rates=None):
    """Each member wants 64 ranges within 0.4 s. Returns the requests' times and ranges, and what is left."""
    requests = []

    async def main():
        loop = asyncio.get_running_loop()
        began = loop.time()

        async def fill(source, wants, bytes_per_s):
            assert {wanted.source for wanted, _ in wants} == {source}
            if rates is not None:
                rates.append(bytes_per_s)
            asked_at = loop.time() - began
            await asyncio.sleep(0.03)
            if source == broken:
                raise UnreadableError(source)
            requests.append((asked_at, [wanted for wanted, _ in wants]))

        async def gather(member):
            ranges = [Range(str((member + at) % sources), str(member), at, range_bytes) for at in range(64)]
            spread, target = Spread(0.4), memoryview(bytes(range_bytes))
            if hurry_after_s:
                loop.call_later(hurry_after_s, spread.hurry)
            left = await pacer.fetch(spread, by_source((each.source, (each, target)) for each in ranges))
            left = [wanted for wants in left.values() for wanted, _ in wants]
            done = [wanted for _, asked in requests for wanted in asked if wanted.name == str(member)]
            assert sorted(left + done, key=lambda wanted: wanted.offset) == ranges
            return left

        pacer = Pacer(fill)
        left = await asyncio.gather(*map(gather, range(members)))
        await asyncio.sleep(1)
        return [wanted for each in left for wanted in each]

    return requests, run(main)


def test_a_read_ahead_takes_most_of_the_gap_between_reads():
    assert spreads_s([0.1] * 5) == pytest.approx([0, 0, 0.09, 0.09, 0.09])
    assert spreads_s([0.1] * 5, is_ahead=False) == [0] * 5


def test_one_pause_slows_no_read_and_slow_steps_have_a_limit():
    assert spreads_s([0.1, 0.1, 0.1, 60])[-1] == pytest.approx(0.09)
    assert spreads_s([60] * 4)[-1] == pytest.approx(LONGEST_SPREAD_S)


@pytest.mark.parametrize("sources", [1, 8, 64])
def test_members_that_begin_together_share_full_requests_at_an_even_rate(sources, monkeypatch):
    monkeypatch.setattr(pacing, "REQUEST_S", 0.001)  # So that all have the least size.
    requests, left = gathers(8, sources)
    assert not left
    assert [len(ranges) for _, ranges in requests] == [8] * 64
    assert [at for at, _ in requests] == pytest.approx([0.4 * n / 64 for n in range(64)], abs=0.015)


def test_a_fast_reader_makes_large_requests_that_are_answered_at_its_own_rate():
    requests, left = gathers(8, 4, range_bytes=100_000, rates=(rates := []))
    assert not left and len(requests) <= 1.2 * 0.4 / REQUEST_S
    assert statistics.median(rates) == pytest.approx(8 * 64 * 100_000 / 0.4, rel=0.1)


def test_a_hurried_gather_gets_back_what_was_not_asked_for():
    _, left = gathers(1, 8, hurry_after_s=0.19)
    assert len(left) == 32


def test_what_failed_goes_back_to_each_gather():
    _, left = gathers(4, 16, broken="3")
    assert [wanted.source for wanted in left] == ["3"] * 16


def test_a_spare_read_hurries_only_the_last_but_one():
    async def main():
        pace, spreads = Pace(), []
        for _ in range(5):
            await asyncio.sleep(1)
            spreads.append(pace.begin(is_ahead=True, is_spare=True))
        return [each.is_over.is_set() for each in spreads[2:]]

    assert run(main) == [True, False, False]

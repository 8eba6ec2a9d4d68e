"""The pace of reads ahead, on a clock that jumps whenever the loop would sleep."""

import asyncio
import selectors

import pytest

from drumline.node.store.pacing import LONGEST_SPREAD_S, Pace


class JumpingSelector(selectors.DefaultSelector):
    now = 1000.0

    def select(self, timeout):
        self.now += timeout
        return super().select(0)


def last_turns(gaps_s, is_ahead=True):
    """Begin a read after each gap. Returns how long each one's last part was held."""

    async def last_turn(spread, began):
        await spread.turn(1)
        return loop.time() - began

    async def main():
        pace, reads = Pace(), []
        for gap_s in gaps_s:
            await asyncio.sleep(gap_s)
            reads.append(loop.create_task(last_turn(pace.begin(is_ahead), loop.time())))
        return await asyncio.gather(*reads)

    loop = asyncio.SelectorEventLoop(clock := JumpingSelector())
    loop.time = lambda: clock.now
    try:
        return loop.run_until_complete(main())
    finally:
        loop.close()


def test_a_read_ahead_takes_most_of_the_gap_between_reads():
    assert last_turns([0.1] * 5)[2:] == pytest.approx([0.09] * 3)


def test_the_first_reads_and_needed_ones_are_not_held():
    assert last_turns([0.1] * 2) == [0, 0]
    assert last_turns([0.1] * 5, is_ahead=False) == [0] * 5


def test_a_read_is_hurried_by_the_next():
    assert last_turns([0.3, 0.3, 0.3, 0.01])[2] == pytest.approx(0.01)


def test_one_pause_slows_no_read_and_slow_steps_have_a_limit():
    assert last_turns([0.1, 0.1, 0.1, 60])[-1] == pytest.approx(0.09)
    assert last_turns([60] * 4)[-1] == pytest.approx(LONGEST_SPREAD_S)

"""An epoch that was left, with a saved operand. Release 0.5.0 wrote the fixtures."""

import sys
from pathlib import Path
from types import FunctionType

import msgspec

from drumline.training.checkpoints.format import Position, RankState
from drumline.training.member.state.tracking import Tracker

FIXTURE = Path(__file__).with_name("left-epoch-4.bin")
POSITION = Position(1, 3, 13, 8, 2)


def stand_in(tracker, point, count):
    tracker.enter(point, restore=point == "batches")
    for step in range(count):
        if point == "epochs":
            tracker.carrier.begin_epoch()
        yield step
        if point == "batches":
            tracker.taken = tracker.capture()


def fit(tracker, first, count):
    # Frames are told from the function's by their module, so these iterators take the gang's.
    loop = FunctionType(stand_in.__code__, vars(sys.modules[Tracker.__module__]))

    def train():
        total = 0
        for _ in loop(tracker, "batches", count):
            total += 1
        return total

    for _ in loop(tracker, "epochs", 1):
        return first * 1000, train()


def run(tracker, *arguments):
    tracker.call_from(sys._getframe())
    return fit(tracker, *arguments)


def stored():
    return msgspec.msgpack.decode(FIXTURE.read_bytes(), type=tuple[RankState, dict[str, bytes]])


def test_the_state_of_a_left_epoch_opens():
    final, blobs = stored()
    assert final.left_epoch.position == POSITION and set(final.digests()) == blobs.keys()
    assert set(final.left_epoch.state.digests()) <= blobs.keys()


def test_a_stored_operand_comes_back():
    """An operand's name has a hash of bytecode. Another Python computes it again."""
    final, blobs = stored()
    found = run(Tracker(final.left_epoch.state, blobs), 9, 2)
    assert found == (7000 if sys.version_info[:2] == (3, 11) else 9000, 5)

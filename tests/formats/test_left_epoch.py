"""An epoch that was left, with a saved operand. Running this module writes the fixtures anew."""

import sys
from pathlib import Path
from types import FunctionType

import msgspec
from msgspec.structs import replace

from drumline.training.checkpoints.format import LeftEpoch, Position, RankState
from drumline.training.member.tracking import Tracker

FIXTURE = Path(__file__).with_name("left-epoch-4.bin")
STOPPED = Path(__file__).with_name("stopped-4.bin")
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
    final, pieces = stored()
    assert final.left_epoch.position == POSITION and set(final.digests()) == pieces.keys()
    assert set(final.left_epoch.state.digests()) <= pieces.keys()


def test_a_stored_operand_comes_back():
    """An operand's name has a hash of bytecode. Another Python computes it again."""
    final, pieces = stored()
    found = run(Tracker(final.left_epoch.state, pieces), 9, 2)
    assert found == (7000 if sys.version_info[:2] == (3, 11) else 9000, 5)


def test_the_rows_limits_and_flags_of_a_run_that_stopped_open():
    final, resumed = msgspec.msgpack.decode(STOPPED.read_bytes(), type=tuple[RankState, RankState])
    assert final.left_epoch == LeftEpoch(POSITION, None, "it was not seen", rows=24)
    assert (final.limits, resumed.old_flags) == ({"fit.max_steps": 13}, {"fit.is_done": "True"})


def test_a_state_without_those_passes_over_its_rows_and_has_no_limits_or_flags():
    final, _ = stored()
    assert (final.left_epoch.rows, final.limits, final.old_flags) == (None, {}, {})


if __name__ == "__main__":
    run(tracker := Tracker(), 7, 3)
    state, pieces = tracker.taken
    final = replace(state, carried=None, left_epoch=LeftEpoch(POSITION, state))
    FIXTURE.write_bytes(msgspec.msgpack.encode((final, pieces)))
    unseen = LeftEpoch(POSITION, None, "it was not seen", rows=24)
    final = replace(final, left_epoch=unseen, limits={"fit.max_steps": 13})
    STOPPED.write_bytes(msgspec.msgpack.encode((final, replace(state, old_flags={"fit.is_done": "True"}))))

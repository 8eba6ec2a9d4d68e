"""A checkpoint's times for files still restore. Running this module writes the fixture anew."""

from pathlib import Path
from unittest import mock

import msgspec

from drumline.training.checkpoints.format import RankState
from drumline.training.member.state.tracking import Tracker
from tests.formats.test_carried_state import run

FIXTURE = Path(__file__).with_name("file-times-5.bin")
AT, LOST = 1_799_000_000_123_456_789, [(1_798_000_000_000_000_001, 1_798_000_009_000_000_002)]


def test_the_times_of_the_snapshot_and_of_lost_steps_come_back():
    tracker = Tracker(*msgspec.msgpack.decode(FIXTURE.read_bytes(), type=tuple[RankState, dict[str, bytes]]))
    assert tracker.follows_a_loss
    assert run(tracker, 2, []) == run(Tracker(), 5, [])
    assert (tracker.files.lost_from_ns, tracker.files.times()["files lost"]) == (AT, LOST)


if __name__ == "__main__":
    (tracker := Tracker()).files.restore_times({"files lost": LOST})
    with mock.patch("drumline.training.member.files.own_files.now_ns", lambda: AT):
        run(tracker, 3, snapshots := [])
    FIXTURE.write_bytes(msgspec.msgpack.encode(snapshots[-1]))

"""Stored sets still come back in their order. Running this module writes the fixture anew."""

from pathlib import Path

import msgspec

from drumline.training.checkpoints.format import RankState
from drumline.training.member.state.tracking import Tracker
from tests.formats.test_carried_state import run

FIXTURE = Path(__file__).with_name("rank-state-2-sets.bin")


def fit(tracker, steps):
    tracked, untracked, rebound, popped = set(), set(), set(), []
    tracker.track({"tracked": tracked})
    for _ in steps:
        rebound = rebound | {8 * len(popped)}
        for members in tracked, untracked, rebound:
            members.update(range(len(popped), 200, 16))
            members.difference_update(range(len(popped), 200, 48))
            popped.append(members.pop())
    return popped, list(tracked), list(untracked), list(rebound)


def test_three_stored_steps_and_two_more_are_five():
    state, blobs = msgspec.msgpack.decode(FIXTURE.read_bytes(), type=tuple[RankState, dict[str, bytes]])
    assert run(Tracker(state, blobs), 2, [], fit) == run(Tracker(), 5, [], fit)


if __name__ == "__main__":
    run(Tracker(), 3, snapshots := [], fit)
    FIXTURE.write_bytes(msgspec.msgpack.encode(snapshots[-1]))

"""Stored attributes, generators and shared memory restore. Running this module writes one fixture anew."""

from collections import Counter, deque
from pathlib import Path

import msgspec
import numpy as np
import pytest

from drumline.training.checkpoints.format import RankState
from drumline.training.member.state.tracking import Tracker
from tests.formats.test_carried_state import run

FIXTURE = Path(__file__).with_name("rank-state-3-exact.bin")


class Summed(dict):
    total = 0

    def clear(self):
        self.total = 0
        super().clear()

    def __setitem__(self, key, value):
        self.total += value
        super().__setitem__(key, value)


def with_a_subclass(tracker, steps):
    """Release 0.3.0 wrote its fixture, which has no attributes, and holds the generator as its own pickle."""
    summed, rng = Summed(), np.random.default_rng(0)
    for _ in steps:
        summed[len(summed)] = int(rng.integers(99))
    return summed, summed.total


def with_every_form(tracker, steps):
    summed, rng, made = Summed(), np.random.default_rng(0), []
    for _ in steps:
        if not made:
            row, ended = np.zeros(3), (each for each in ())
            made += [row[:2], row[1:], Counter(), deque([np.random.mtrand._rand]), ended, list(ended)]
        summed[len(summed)] = int(rng.spawn(1)[0].integers(99))
        made[0] += 1
        made[2].steps = len(summed)
    return summed.total, made[1].tolist(), made[2].steps, made[3][0] is np.random.mtrand._rand, list(made[4])


@pytest.mark.parametrize(
    ("fit", "fixture"),
    [(with_a_subclass, FIXTURE.with_name("rank-state-2-subclass.bin")), (with_every_form, FIXTURE)],
)
def test_three_stored_steps_and_two_more_are_five(fit, fixture):
    state, blobs = msgspec.msgpack.decode(fixture.read_bytes(), type=tuple[RankState, dict[str, bytes]])
    assert run(Tracker(state, blobs), 2, [], fit) == run(Tracker(), 5, [], fit)


if __name__ == "__main__":
    run(Tracker(), 3, snapshots := [], with_every_form)
    FIXTURE.write_bytes(msgspec.msgpack.encode(snapshots[-1]))

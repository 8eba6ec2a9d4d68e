"""What a run's first set-up assigned below `track`. Release 0.5.0 wrote the fixture."""

from pathlib import Path

import numpy as np

from drumline.pickled import loads
from drumline.training.old.assignments import FirstSetUp

FIXTURE = Path(__file__).with_name("assignments-4.bin")


def tracked():
    (set_up := FirstSetUp()).note("state", state := {"mean": 0.0, "weights": np.zeros(2), "groups": []})
    return set_up, state


def test_stored_assignments_are_made_again():
    set_up, state = tracked()
    set_up.make_up(loads(FIXTURE.read_bytes()))
    assert state["mean"] == 2.5 and state["groups"][0] is state["weights"]

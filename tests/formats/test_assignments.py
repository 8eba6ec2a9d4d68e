"""What a run's first set-up assigned below `track`. Running this module writes the fixture anew."""

from pathlib import Path

import numpy as np

from drumline.pickled import loads
from drumline.training.member.first_set_up import FirstSetUp

FIXTURE = Path(__file__).with_name("assignments-4.bin")


def tracked():
    (set_up := FirstSetUp()).note("state", state := {"mean": 0.0, "weights": np.zeros(2), "groups": []})
    return set_up, state


def test_stored_assignments_are_made_again():
    set_up, state = tracked()
    assert set_up.make_up(loads(FIXTURE.read_bytes())) == ["state.mean", "state.groups"]
    assert state["mean"] == 2.5 and state["groups"][0] is state["weights"]


if __name__ == "__main__":
    import pickle

    set_up, state = tracked()
    state["mean"] = 2.5
    state["groups"].append(state["weights"])
    FIXTURE.write_bytes(pickle.dumps(set_up.assignments(), 5))

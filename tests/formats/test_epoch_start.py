"""A stored checkpoint of format 3 still restores in order. Running this module writes it anew."""

import contextlib
import sys
import time
from pathlib import Path
from types import FunctionType

import numpy as np

import drumline as dl
from drumline.training.checkpoints.format import decode_manifest, encode_manifest
from drumline.training.member.carried.marks import marks_of
from drumline.training.member.state.tracking import Tracker

FIXTURE = Path(__file__).with_name("manifest-3.bin")


def fit(gang):
    weights = np.zeros(1, np.int64)
    gang.track(weights=weights)
    print("set-up", weights[0])
    for epoch in gang.epochs(2):
        print("above", weights[0])
        rate = 2 + epoch.index
        for _ in epoch.batches(1):
            gang.barrier()
            weights += rate
    return weights[0]


class StandIn:
    """A gang in the checkpoint's epoch, with one step left."""

    __module__ = "drumline.stand_in"  # Checkpoints do not look into a gang.
    index = 1

    def __init__(self, tracker):
        self.tracker, self.track = tracker, lambda **objects: tracker.track(objects)

    def _loop(self, point):
        # Frames are told from the function's by their module, so this iterator takes the gang's.
        return FunctionType(_one_item.__code__, vars(sys.modules[Tracker.__module__]))(self, point)

    def epochs(self, _):
        return self._loop("epochs")

    def batches(self, _):
        return self._loop("batches")


def _one_item(gang, point):
    gang.tracker.arrive(point, None)
    gang.leaves = gang.tracker.leaves()
    gang.tracker.restore(point, is_here=point == "batches")
    yield gang


def test_each_part_of_the_function_sees_its_own_state(capsys):
    manifest = decode_manifest(FIXTURE.read_bytes())
    [state] = manifest.ranks
    tracker = Tracker(state, manifest.inline)
    stored_marks = tracker.marks_in(state)
    tracker.call_from(sys._getframe())
    gang = StandIn(tracker)
    assert stopping(gang, None) == 100 + 4 * 2 + 3 * 3
    assert capsys.readouterr().out.split() == ["set-up", "100", "above", "108"]
    assert (state.epoch_start.step, manifest.position.step) == (4, 6)
    assert marks_of(gang.leaves)["fit.rate"] in stored_marks


def stopping(gang, step=6):
    def barrier():
        while step and gang.step == step:
            with contextlib.suppress(dl.ResumeError):
                assert dl.load_checkpoint("second", running=True).step != step
            time.sleep(0.05)

    gang.barrier = barrier
    return fit(gang)


async def write(checkpoint):
    assert not checkpoint.manifest.parts
    FIXTURE.write_bytes(encode_manifest(checkpoint.manifest))


if __name__ == "__main__":
    from drumline.training.names import read_named

    with dl.connect(nodes=2, slots=1):
        dl.train(lambda gang: gang.track(weights=np.full(1, 100)), workers=1, name="first")
        with contextlib.suppress(dl.TaskError):
            dl.train(stopping, dl.range(4), workers=1, name="second", init_from="first", checkpoint_every=6)
        read_named("second", write)

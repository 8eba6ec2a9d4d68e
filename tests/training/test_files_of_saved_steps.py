"""The files that a loop writes agree with its checkpoint, on the disk and for every rank."""

import os

import pytest

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")


def test_they_are_on_the_disk_before_their_step_is_saved(tmp_path):
    def fit(gang):
        fsync = os.fsync
        os.synced = []
        os.fsync = lambda fd: (os.synced.append(os.readlink(f"/proc/self/fd/{fd}")), fsync(fd))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                if gang.step == 1:
                    (tmp_path / "best").write_text("weights")
                    with open(tmp_path / "log", "a") as log:
                        print(gang.step, file=log)
                if gang.step == 4:
                    return set(os.synced)

    [synced] = dl.train(fit, dl.range(80), workers=1, checkpoint_every=4).values
    assert synced == {str(tmp_path / name) for name in ("best", "log")}

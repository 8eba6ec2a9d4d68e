"""The files that a loop writes agree with its checkpoint, on the disk and for every rank."""

import os

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved
from tests.training.test_own_files import skip_without_file_guard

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


def test_no_rank_reads_what_another_wrote_in_a_lost_step(tmp_path):
    skip_without_file_guard()

    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "latest", 4, at=7)
                if gang.rank == 0 and gang.step in (2, 6):
                    (tmp_path / "latest").write_text(str(gang.step))
                if gang.rank == 1 and gang.step == 5:
                    gang.report(read=int((tmp_path / "latest").read_text()))

    with pytest.raises(dl.GangFailedError, match=r"reads back \S*latest"):
        dl.train(fit, dl.range(200), workers=2, name="latest", checkpoint_every=4)

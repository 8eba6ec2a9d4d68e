"""`gang.folder` is saved with each checkpoint, and a restart puts it back."""

import os
import sqlite3
import subprocess

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def train(name, epochs=2, crashes=True, workers=2, saved_at=4, **options):
    """It uses its folder in every way that is refused elsewhere."""

    def fit(gang):
        (kept := gang.folder / "kept").mkdir()
        log, seen = open(gang.folder / "log", "w"), []  # noqa: SIM115
        database = sqlite3.connect(gang.folder / "steps.db")
        database.execute("create table steps (step)")
        for epoch in gang.epochs(epochs):
            print("epoch", epoch.index, len(os.listdir(kept)), file=log)
            for batch in epoch.batches(10):
                if crashes:
                    crash_once_saved(gang, name, saved_at, at=saved_at + 3)
                np.save(newest := kept / f"{gang.step:02}.npy", batch["id"].repeat(20_000))
                for old in sorted(kept.iterdir())[:-2]:
                    seen.append(int(np.load(old).sum()))
                    old.unlink()
                (gang.folder / "latest").unlink(missing_ok=True)
                (gang.folder / "latest").symlink_to(newest)
                with database:
                    print(database.execute("insert into steps values (1)").lastrowid, file=log)
        log.close()
        text = subprocess.check_output(["cat", gang.folder.resolve() / "log"], text=True)
        return seen, text, int(np.load(gang.folder / "latest")[0])

    return dl.train(fit, dl.range(160), workers=workers, name=name, checkpoint_every=saved_at, **options)


@pytest.mark.parametrize("saved_at", [4, 8, 10])
def test_a_restart_gives_the_clean_result(tmp_path, saved_at):
    restarted, clean = (train(tmp_path.name, crashes=each, saved_at=saved_at) for each in (True, False))
    assert (restarted.generations, restarted.values) == (2, clean.values)
    assert clean.values[0] != clean.values[1]


def test_rank_0s_files_come_back_and_a_finished_run_goes_on_with_them():
    first = train("folder", epochs=1, crashes=False)
    files = dl.load_checkpoint("folder").folder
    assert sorted(files) == ["kept/06.npy", "kept/07.npy", "latest", "log", "steps.db"]
    assert files["log"].decode() == first.values[0][1]
    assert train("folder", crashes=False, resume=True).values == train(None, crashes=False).values


def test_other_workers_must_name_it():
    def fit(gang, epochs):
        for _ in gang.epochs(epochs):
            with open(gang.folder / "ranks", "a") as file:
                file.write(str(gang.rank))
        return (gang.folder / "ranks").read_text()

    def resume(*changed):
        return dl.train(lambda gang: fit(gang, 2), workers=1, name="ranks", resume=True, changed=changed)

    dl.train(lambda gang: fit(gang, 1), workers=2, name="ranks")
    with pytest.raises(dl.ResumeError, match=r"changed=\['workers', 'gang.folder'\]"):
        resume("workers")
    assert resume("workers", "gang.folder").values == ["00"]


def test_the_real_path_of_a_lost_processs_folder_is_refused():
    def fit(gang):
        path = None
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "resolved", 4)
                (path := path or gang.folder.resolve() / "f").write_text("x")

    with pytest.raises(dl.GangFailedError, match=r"gang\.folder in another process"):
        dl.train(fit, dl.range(120), workers=1, name="resolved", checkpoint_every=4)

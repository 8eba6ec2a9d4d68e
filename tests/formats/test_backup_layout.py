"""A stored backup still opens, and a harmed one is noticed.

The fixture is the backup of a cluster that ran PROGRAM. It was lost during the run "half".
"""

import shutil
import tarfile
from pathlib import Path

import pytest
from msgspec.structs import replace

from drumline.backup.layout import VERSION, Backup
from drumline.backup.places import Folder
from drumline.backup.upgrade import upgrade
from drumline.errors import DataLostError, Error
from tests.backup import test_decisions
from tests.backup.test_job_logs import begin, notes

PROGRAM = """
    import os, sys, time
    import numpy as np
    import drumline as dl

    def fit(gang):
        total = np.zeros(1)
        gang.track(total=total)
        for epoch in gang.epochs(2):
            for batch in epoch.batches(5):
                total[:] = total / 2 + gang.all_reduce(np.array([float(batch["id"].sum())]))
                gang.report(total=total[0])
                time.sleep(1000 * (gang.step == 9 and "HANG" in os.environ))
        return total[0]

    name, *resume = sys.argv[1:]
    result = dl.train(fit, dl.range(100), workers=2, name=name, resume=bool(resume), checkpoint_every=8)
    print(result.values[0], result.steps, len(result.metrics))
"""


TOKEN = b"made-up-token-of-a-backup"


def opened(folder):
    (backup := Backup(Folder(str(folder)), [TOKEN])).seal.find_key()
    return backup


@pytest.fixture
def folder(plain):
    upgrade(Folder(str(plain)), [TOKEN], print, is_plain=True)
    return plain


@pytest.fixture
def plain(tmp_path):
    with tarfile.open(Path(__file__).with_name("backup-1.tar.gz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path / "backup"


def test_a_stored_backup_gives_its_models_whole(folder, make_cluster):
    cluster = make_cluster(up=False).with_token(TOKEN).up(nodes=2, slots=2, backup=folder)
    blocks = PROGRAM.replace("workers=2,", "workers=2, shuffle='blocks',")  # As the stored run shuffled.
    total = cluster.run(blocks, "new").stdout.split()[0]
    load = "import drumline as dl; "
    load += "print(dl.load_checkpoint('whole').state['total'][0], dl.load_checkpoint('r2').step)"
    assert cluster.run(load).stdout.split() == [total, "8"]
    assert "init_from='r2'" in cluster.run(PROGRAM, "half", "resume", check=False).stderr


def test_a_copy_that_lacks_a_file_or_some_bytes_is_not_whole(folder):
    backup = opened(folder)
    assert [copy.is_whole for copy in backup.listing().copies] == [True, True]
    next(folder.glob("runs/r1.*/run-*")).unlink()
    pack = next(folder.glob("runs/r2.*/pack-0"))
    pack.write_bytes(pack.read_bytes()[:-1])
    (folder / "runs/notes.txt").write_text("Not Drumline's.")
    found = sorted((copy.run, copy.was_completed, copy.is_whole) for copy in backup.listing().copies)
    assert found == [(1, True, False), (2, True, False)]


def test_a_copy_whose_description_is_cut_short_is_not_whole(folder):
    backup = opened(folder)
    backup.listing()
    description = next(folder.glob("runs/r1.*/run-*"))
    description.write_bytes(description.read_bytes()[:-1])
    assert sorted((copy.run, copy.is_whole) for copy in backup.listing().copies) == [(1, False), (2, True)]


def test_a_lost_folder_is_noticed_and_an_unfinished_one_is_not_damage(folder):
    backup = opened(folder)
    shutil.rmtree(lost := next(folder.glob("runs/r1.*")))
    for last in next(folder.glob("completed/r2.*")), next(folder.glob("runs/r2.*/run-*")):
        last.unlink()
    assert sorted((copy.run, copy.was_completed) for copy in backup.listing().copies) == [
        (1, True),
        (2, False),
    ]
    with pytest.raises(DataLostError, match=f"{lost.name} is damaged"):
        backup.description(lost.name)


@pytest.mark.parametrize("was_completed", [False, True])
def test_a_copy_that_has_lost_its_description_and_receipt_is_told_from_an_unfinished_one(
    folder, was_completed
):
    backup, name = opened(folder), next(folder.glob("runs/r1.*")).name
    backup.begin(name)
    if was_completed:
        backup.describe(name, backup.description(name))
    for last in folder / "completed" / name, *folder.glob("runs/r1.*/run-*"):
        last.unlink()
    [copy] = [copy for copy in backup.listing().copies if copy.run == 1]
    assert (copy.was_completed, copy.is_abandoned) == (was_completed, not was_completed)


def test_other_files_in_a_runs_folder_outlast_it(folder):
    (notes := next(folder.glob("runs/r1.*")) / "notes.txt").write_text("Not Drumline's.")
    (backup := opened(folder)).delete(notes.parent.name)
    assert list(notes.parent.iterdir()) == [notes]
    assert [copy.run for copy in backup.listing().copies] == [2]


def test_a_new_rank_is_a_file_of_the_copy_and_goes_with_it(folder):
    backup, copy = opened(folder), next(folder.glob("runs/r1.*"))
    backup.note_rank(copy.name, 1799347800.25001), (copy / "rank-1799347900.00001").touch()
    assert (copy / "rank-1799347800.25001").exists()
    found = sorted((each.run, each.ranked_at, each.is_whole) for each in backup.listing().copies)
    assert found == [(1, 1799347900.00001, True), (2, 0, True)]
    backup.delete(copy.name)
    assert not list(copy.glob("*"))


def test_a_rank_just_above_that_of_a_run_of_0_4_is_listed(folder):
    (backup := opened(folder)).note_rank(next(folder.glob("runs/r1.*")).name, rank := 3 * 1e-5)
    assert max(each.ranked_at for each in backup.listing().copies) == rank


def test_a_changed_description_is_noticed(folder):
    path = next(folder.glob("runs/r1.*/run-*"))
    path.write_bytes(path.read_bytes()[::-1])
    with pytest.raises(DataLostError, match="does not match its seal"):
        opened(folder).description(path.parent.name)


def test_a_later_format_is_refused(folder):
    (folder / f"clusters/2-abc.v{VERSION + 1}").touch()
    with pytest.raises(Error, match=f"format {VERSION + 1}"):
        opened(folder).listing()


def test_a_backup_without_an_id_keeps_that_of_its_first_claim(folder):
    id = opened(folder).listing().id
    backup = opened(folder.rename(folder.with_name("moved")))
    backup.claim(2, "abc")
    assert id and backup.listing().id == id and backup.listing().lacks_id_file
    with pytest.raises(Error, match="already holds a backup"):
        backup.create(print)
    backup.write_id(id)
    shutil.rmtree(folder.with_name("moved") / "clusters")
    assert backup.listing().id == id and not backup.listing().lacks_id_file


def test_a_stored_backup_with_an_id_opens(tmp_path):
    with tarfile.open(Path(__file__).with_name("backup-1-id.tar.gz")) as archive:
        archive.extractall(tmp_path, filter="data")
    listing = Backup(Folder(str(tmp_path / "backup"))).listing()
    assert len(listing.id) == 32 and not listing.lacks_id_file


def test_a_place_is_a_backup_only_once_it_has_an_id(tmp_path):
    backup = Backup(Folder(str(tmp_path)))
    backup.begin("r1.cluster1.generation0.step1.running.0123abcd")  # As when a mount goes during a copy.
    assert not backup.listing().id
    (tmp_path / "id").mkdir(), (tmp_path / "id/0123456789abcdef0123456789abcdef").touch()
    assert backup.listing().id == "0123456789abcdef0123456789abcdef"


def test_a_stored_job_log_is_adopted(tmp_path):
    with tarfile.open(Path(__file__).with_name("backup-1-jobs.tar.gz")) as archive:
        files = {each.name: archive.extractfile(each).read() for each in archive}
    (backup := test_decisions.Backup()).logs = files
    program = begin(test_decisions.Cluster(backup))
    assert (program.caller.attempt, notes(program)) == (1, [b"first", b"second"])


def test_a_copy_that_was_described_without_the_token_is_refused(folder):
    backup, name = opened(folder), next(folder.glob("runs/r1.*")).name
    stored = backup.description(name)
    (other := Backup(Folder(str(folder)))).seal.key = b"another key"
    other.describe(name, replace(stored, run=replace(stored.run, name="another")))
    with pytest.raises(Error):
        backup.description(name)

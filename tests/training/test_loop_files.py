"""Outside `gang.folder` a loop may read a file or change it, and a restart undoes lost steps' new names."""

import contextlib
import ctypes
import errno
import logging
import multiprocessing
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
from multiprocessing.shared_memory import SharedMemory
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.system import seccomp
from drumline.training.driver.file_notes import FileNotes
from drumline.training.member.files import lost_files
from drumline.training.member.files.judge import Judge
from tests.support.seccomp import WITHOUT_SECCOMP
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def each_step(top, act, below=None, crashes=True, workers=1, **options):
    """Twelve steps, saved at step 4 and lost in step 7. Gives what `act` and then `below` return."""

    def fit(gang):
        found = []
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10 // workers):
                if crashes and not (top / "mended").exists():
                    crash_once_saved(gang, top.name, 4, at=7)
                found.append(act(gang, top))
        return [each for each in [*found, below and below(gang, top)] if each is not None]

    result = dl.train(fit, dl.range(120), workers=workers, name=top.name, checkpoint_every=4, **options)
    assert result.generations == 1 + (crashes and not options.get("resume"))
    return result.values[0]


def append(path, text):
    with open(path, "a") as file:
        print(text, file=file)


def count_in_a_database(path):
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute("create table if not exists steps (step)")
        return database.execute("insert into steps values (1)").lastrowid


def read_and_write_natively(path):
    with open(ctypes.CDLL(None).open(bytes(path), os.O_RDWR), "r+b") as file:
        file.write(file.read())


def in_turn(*acts):
    """One in each of the first steps."""
    return lambda gang, top: gang.step < len(acts) and acts[gang.step](top / "f") and None


BOTH_WAYS = {
    "written first": in_turn(lambda path: path.write_text("new"), Path.read_text),
    "read first": in_turn(Path.read_text, lambda path: path.write_text("new")),
    "a log": in_turn(lambda path: append(path, 1) or path.read_text()),
    "removed": in_turn(Path.read_text, os.remove),
    "by native code": in_turn(pl.DataFrame({"a": [1]}).write_parquet, pl.read_parquet),
    "by way of /proc": in_turn(
        lambda path: os.chdir(path.parent) or append("/proc/self/cwd/f", 1), Path.read_text
    ),
    "opened for both": in_turn(read_and_write_natively),
    "by a child": in_turn(lambda path: subprocess.run(f"echo 1 >>{path}; cat {path}", shell=True)),
    "a database": in_turn(count_in_a_database),
    "renamed onto": in_turn(lambda path: path.with_name("old").rename(path) and path.read_text()),
    "through a link": in_turn(lambda path: append(path, 1), lambda path: path.with_name("link").read_text()),
    "by Drumline": in_turn(
        lambda path: path.write_text("a\n1\n"), lambda path: dl.read_csv(str(path)).count()
    ),
}


@pytest.mark.parametrize("way", BOTH_WAYS)
def test_a_file_that_is_read_and_changed_is_refused_in_the_first_run(tmp_path, way):
    (top := tmp_path / ".hidden").mkdir()
    (top / "f").touch(), (top / "old").touch(), (top / "link").symlink_to("f")
    with pytest.raises(dl.GangFailedError, match=rf"reads and changes {top}/f,.*gang.folder.*unchecked=\['"):
        each_step(top, BOTH_WAYS[way], crashes=False)


def test_the_refused_call_is_not_made_and_catching_its_error_does_not_help(tmp_path):
    def act(gang, top):
        with contextlib.suppress(OSError):
            (top / "input").write_text((top / "input").read_text() + "!")

    (tmp_path / "input").write_text("kept")
    with pytest.raises(dl.GangFailedError, match="reads and changes"):
        each_step(tmp_path, act, crashes=False)
    assert (tmp_path / "input").read_text() == "kept"


def test_a_folder_that_is_changed_may_not_be_listed(tmp_path):
    with pytest.raises(dl.GangFailedError, match=f"lists and changes the folder {tmp_path},"):
        each_step(tmp_path, in_turn(Path.touch, lambda path: os.listdir(path.parent)), crashes=False)


def test_a_file_that_set_up_left_open_counts_by_its_mode(tmp_path):
    def fit(gang):
        logging.getLogger("mine").addHandler(logging.FileHandler(tmp_path / "log"))
        for _ in gang.epochs(1):
            (tmp_path / "log").read_text()

    with pytest.raises(dl.GangFailedError, match=r"reads and changes \S*log"):
        dl.train(fit, workers=1)


def test_one_rank_may_read_anothers_file_only_in_the_step_that_wrote_it(tmp_path):
    def act(gang, top, writes):
        if not gang.rank and gang.step in writes:
            (top / "f").write_text(str(gang.step))
        gang.barrier()
        return gang.all_gather(gang.rank and int((top / "f").read_text()))[1]

    assert each_step(tmp_path, lambda *both: act(*both, range(12)), workers=2) == [*range(12)]
    with pytest.raises(dl.GangFailedError, match="reads and changes"):
        each_step(tmp_path, lambda *both: act(*both, [0]), crashes=False, workers=2)


@pytest.mark.parametrize("inputs", [0, 500], ids=["told", "past what the driver is told"])
def test_a_later_generation_does_not_read_what_lost_steps_wrote(tmp_path, inputs):
    def act(gang, top):
        for index in range(inputs * 10 * (gang.step == 4)):
            (top / f"{index % 5000}").read_bytes()
        if gang.step == 6:
            (top / "f").write_text("later")
        return (top / "f").read_text() if gang.generation and gang.step == 5 else None

    for name in "f", *range(inputs * 10):
        (tmp_path / str(name)).touch()
    with pytest.raises(dl.GangFailedError, match=r"reads and changes \S*/f,"):
        each_step(tmp_path, act)


def test_what_is_unchecked_is_left_alone(tmp_path):
    def act(gang, top):
        count_in_a_database(top / "metrics.db")
        (top / "cache").mkdir(exist_ok=True)
        (top / "cache" / str(gang.step)).touch()
        os.listdir(top / "cache")

    each_step(tmp_path, act, unchecked=[tmp_path / "metrics.db", str(tmp_path / "cache")])
    assert (count_in_a_database(tmp_path / "metrics.db"), len(os.listdir(tmp_path / "cache"))) == (16, 12)
    with pytest.raises(TypeError, match="unchecked must be a list of paths"):
        each_step(tmp_path, act, unchecked="cache")


def test_without_seccomp_a_run_is_refused_unless_it_need_not_repeat(make_cluster):
    cluster, sandbox = make_cluster(up=False), [sys.executable, "-c", WITHOUT_SECCOMP]
    cluster.start_cli("up", "--nodes=1", "--slots=1", "--memory=128MB", prefix=sandbox).wait()
    program = """
    import pytest, drumline as dl
    with pytest.raises(dl.GangFailedError, match="Linux 5.7 with seccomp.*deterministic=False"):
        dl.train(lambda gang: 1, workers=1)
    assert dl.train(lambda gang: 1, workers=1, deterministic=False).values == [1]
    """
    cluster.run(cluster.write(program))


def once_for(make):
    def act(gang, top):
        if gang.step in (5, 6) and not (top / "done").exists():
            make(top / "done")
            return gang.step

    return act


MARKERS = {
    "a file": Path.touch,
    "a folder": lambda path: (path / "inner").mkdir(parents=True),
    "a link": lambda path: path.symlink_to(path.parent),
    "by a child": lambda path: subprocess.run(["touch", path], check=True),
    "renamed": lambda path: os.rename(tempfile.mkdtemp(dir=path.parent), path),
}


@pytest.mark.parametrize("marker", MARKERS)
def test_a_marker_of_lost_steps_is_set_aside(tmp_path, marker):
    assert each_step(tmp_path, once_for(MARKERS[marker])) == [5]
    assert sorted(os.listdir(tmp_path)) == [".done.lost", "done"]


def test_so_it_is_in_a_resume_which_knows_of_it_only_from_the_controller(tmp_path):
    for _ in range(2):
        with pytest.raises(dl.GangFailedError):
            each_step(tmp_path, once_for(Path.touch), max_restarts=0, resume=(tmp_path / "done").exists())
    (tmp_path / "mended").touch()
    assert each_step(tmp_path, once_for(Path.touch), resume=True) == [5]
    assert sorted(os.listdir(tmp_path)) == [".done.lost", ".done.lost-2", "done", "mended"]


def test_saved_steps_files_stay_and_so_does_a_folder_that_others_use(tmp_path):
    def act(gang, top):
        (top / f"{gang.step}.txt").write_text(str(gang.generation))
        if gang.step == 5:
            (top / "shared").mkdir(exist_ok=True)
            if not gang.generation:
                dl.get(dl.remote(Path.touch).remote(top / "shared/anothers"))

    each_step(tmp_path, act)
    assert "".join((tmp_path / f"{step}.txt").read_text() for step in range(12)) == "0" * 4 + "1" * 8
    assert sorted(each.name for each in tmp_path.glob(".*")) == [f".{step}.txt.lost" for step in (4, 5, 6)]
    assert (tmp_path / "shared/anothers").exists()


def test_a_saved_file_that_lost_steps_renamed_gets_its_name_back(tmp_path):
    def act(gang, top):
        if gang.step == 1:
            (top / "first").write_text("saved")
        if gang.step == 5:
            (top / "first").rename(top / "second")

    each_step(tmp_path, act)
    assert {each.name: each.read_text() for each in tmp_path.iterdir()} == {"second": "saved"}


TESTS = {
    "none": lambda path: True,
    "by Python": Path.is_file,
    "of access": lambda path: os.access(path, os.R_OK),
    "by a shell": lambda path: not subprocess.call(f"test -s {path}", shell=True),
    "by statx": lambda path: subprocess.check_output(["stat", "-c%s", path]) == b"3\n",
}


@pytest.mark.parametrize("test", TESTS)
def test_a_file_that_lost_steps_removed_counts_as_there_until_it_is_removed_again(tmp_path, test):
    def act(gang, top):
        (top / str(gang.step)).write_text("abc")
        if gang.step and TESTS[test](last := top / str(gang.step - 1)):
            os.remove(last)
            return last.exists()

    assert each_step(tmp_path, act) == [False] * 11
    assert [each.name for each in tmp_path.glob("[0-9]*")] == ["11"]


def test_or_until_another_rank_removes_it(tmp_path):
    def act(gang, top):
        if gang.step == 5 and gang.rank:
            os.remove(top / "f")
        gang.barrier()
        return gang.all_gather((top / "f").exists())[0]

    (tmp_path / "f").touch()
    assert each_step(tmp_path, act, workers=2) == [True] * 5 + [False] * 7


def test_a_folder_that_lost_steps_removed_is_made_again(tmp_path):
    def act(gang, top):
        if gang.step == 5:
            os.rmdir(top / "f")
        return (top / "f").is_dir()

    (tmp_path / "f").mkdir()
    assert each_step(tmp_path, act) == [True] * 5 + [False] * 7


def test_a_listing_by_a_descriptor_counts_but_a_sync_of_the_folder_does_not(tmp_path):
    def sync(path):
        os.fsync(fd := os.open(path.parent, os.O_DIRECTORY))
        os.close(fd)

    each_step(tmp_path, in_turn(Path.touch, sync), crashes=False)
    with pytest.raises(dl.GangFailedError, match="lists and changes"):
        each_step(tmp_path, in_turn(os.remove, lambda path: list(os.fwalk(path.parent))), crashes=False)


def test_the_code_below_the_loop_may_remove_what_the_loop_read(tmp_path):
    (staged := tmp_path / "staged").mkdir()
    (staged / "f").write_text("a")
    read = lambda *_: (staged / os.listdir(staged)[0]).read_text()  # noqa: E731
    assert each_step(tmp_path, read, lambda *_: shutil.rmtree(staged)) == ["a"] * 12


def told(path):
    with open(path, "a") as file:
        return file.tell()


def by_descriptor(path):
    with open(path, "a") as file:
        return os.fstat(file.fileno()).st_size


SIZES = [
    os.path.getsize,
    told,
    by_descriptor,
    lambda path: int(subprocess.check_output(["stat", "-c%s", path])),
]


@pytest.mark.parametrize("line", [lambda gang: gang.generation, lambda gang: "."], ids=["new", "repeated"])
def test_the_size_of_a_log_is_what_it_first_was(tmp_path, line):
    act = lambda gang, top: append(top / "log", line(gang)) or {each(top / "log") for each in SIZES}  # noqa: E731
    assert each_step(tmp_path, act) == [{size} for size in range(2, 26, 2)]


def test_another_rank_sees_the_size_and_time_that_it_first_saw(tmp_path):
    def act(gang, top):
        if not gang.rank and gang.step in (1, 6):
            (top / "saved").write_text("." * gang.step)
            os.utime(top / "saved", (0, gang.step))
        if not gang.rank and gang.step == 5:
            (top / "old").write_text("new")
            os.utime(top / "old", (0, 5))
        gang.barrier()
        found = gang.step and [
            (each.st_size, each.st_mtime) for each in map(os.stat, [top / "saved", top / "old"])
        ]
        return gang.all_gather(found)[1]

    (tmp_path / "old").touch(), os.utime(tmp_path / "old", (0, 2))
    expected = [0] + [[(1, 1), (0, 2)]] * 4 + [[(1, 1), (3, 5)]] + [[(6, 6), (3, 5)]] * 6
    assert each_step(tmp_path, act, workers=2) == expected


def test_a_file_directly_in_dev_shm_is_watched_and_shared_memory_is_not(tmp_path):
    def share(gang, top):
        with contextlib.closing(block := SharedMemory(create=True, size=1)), multiprocessing.Lock():
            SharedMemory(block.name).close()
            block.unlink()

    assert each_step(tmp_path, share) == []
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        path = Path(file.name)
        with pytest.raises(dl.GangFailedError, match=f"reads and changes {path}"):
            each_step(tmp_path, lambda *_: path.write_text(path.read_text() + "."), crashes=False)


@pytest.mark.parametrize("saves", [{2}, {2, 5}, {2, 5, 9}])
def test_the_code_below_the_loop_reads_a_file_that_was_written_whole(tmp_path, saves):
    def act(gang, top):
        if gang.step in saves and gang.rank:
            np.save(top / "new.npy", gang.step)
            os.replace(top / "new.npy", top / "best.npy")
        gang.barrier()

    assert each_step(tmp_path, act, lambda _, top: np.load(top / "best.npy"), workers=2) == [max(saves)]


@pytest.mark.parametrize("harm", [lambda path: path.write_text("other"), os.remove])
def test_but_not_one_that_is_no_longer_as_saved_steps_left_it(tmp_path, harm):
    def act(gang, top):
        if gang.step == 2:
            (top / "best").write_text("saved")
        if gang.step == 6 and not gang.generation:
            dl.get(dl.remote(lambda: harm(top / "best")).remote())

    with pytest.raises(dl.GangFailedError, match=r"reads.* \S*best, .*gang.folder"):
        each_step(tmp_path, act, lambda _, top: (top / "best").read_text())


@pytest.mark.parametrize("lines", [range(12), range(6), range(5, 12)])
def test_lines_that_repeated_steps_write_again_are_there_once(tmp_path, lines):
    append(tmp_path / "log", "last night")
    each_step(tmp_path, lambda gang, top: append(top / "log", gang.step) if gang.step in lines else None)
    assert (tmp_path / "log").read_text().splitlines() == ["last night", *map(str, lines)]


def test_ranks_that_share_a_log_lose_no_line(tmp_path):
    each_step(tmp_path, lambda gang, top: append(top / "log", "."), workers=2)
    assert len((tmp_path / "log").read_text().split()) >= 24 + 6


def test_saved_steps_lines_are_not_left_in_a_buffer(tmp_path):
    def fit(gang):
        with open(tmp_path / "log", "a") as log:
            for epoch in gang.epochs(1):
                for _ in epoch.batches(10):
                    crash_once_saved(gang, tmp_path.name, 4, at=7)
                    print(gang.step, file=log)

    dl.train(fit, dl.range(120), workers=1, name=tmp_path.name, checkpoint_every=4)
    assert (tmp_path / "log").read_text().split() == [*map(str, range(12))]


def use_temporary_files(gang, top):
    with tempfile.TemporaryDirectory() as folder, tempfile.NamedTemporaryFile() as file:
        shutil.copy(file.name, f"{folder}/copy")
        shutil.make_archive(top / "archive", "zip", folder)


def import_beside_an_output(gang, top):
    (top / "out").write_text("x")
    sys.path.append(str(top))
    __import__("json.tool"), __import__("wave")
    with contextlib.suppress(ImportError):
        __import__(f"absent_{gang.step}")


def start_python_beside_an_output(gang, top):
    if gang.step == 5:
        (top / "out").write_text("x")
        subprocess.run([sys.executable, "-S", "-c", "import json"], cwd=top, check=True)


def use_a_table(gang, top):
    if gang.step in (3, 5, 8):
        (top / "out").write_text("x")
        rows = dl.from_polars(pl.DataFrame({"step": [gang.step], "day": [gang.step % 2]}))
        rows.write_parquet(top / "table" / str(gang.step), partition_by="day")
        assert dl.read_parquet(top / "table" / "3").count() == 1


@pytest.mark.parametrize(
    "act", [use_temporary_files, import_beside_an_output, start_python_beside_an_output, use_a_table]
)
def test_ordinary_uses_need_no_declaration(tmp_path, act):
    assert each_step(tmp_path, act) == []


def test_nor_do_pytorchs(tmp_path):
    torch = pytest.importorskip("torch")

    def act(gang, top):
        torch.save(torch.tensor(gang.step), top / "model.pt")
        if gang.step == 5:
            return int(sum(torch.utils.data.DataLoader(range(4), num_workers=1)))

    assert each_step(tmp_path, act, lambda _, top: int(torch.load(top / "model.pt"))) == [6, 11]


def test_a_step_that_opens_nothing_asks_nothing(tmp_path):
    def fit(gang):
        [supervisor] = Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                pass
        return seccomp._status_of(int(supervisor), b"voluntary_ctxt_switches")

    few, many = (dl.train(fit, dl.range(rows), workers=1).values[0] for rows in (10, 5000))
    assert many < few + 500


def test_there_is_no_io_uring_whose_opens_would_not_be_seen():
    def fit(gang):
        return ctypes.CDLL(None).syscall(425, 1, ctypes.create_string_buffer(120))

    assert dl.train(fit, workers=1).values == [-1]


def test_so_is_one_of_a_run_that_a_task_drives(tmp_path):
    assert dl.get(dl.remote(lambda: each_step(tmp_path, once_for(Path.touch))).remote()) == [5]
    assert sorted(os.listdir(tmp_path)) == [".done.lost", "done"]


def test_a_run_from_the_backup_stops_at_a_marker_until_it_is_told_to_go_on(tmp_path, monkeypatch):
    real_open, act = FileNotes.open, once_for(Path.touch)
    monkeypatch.setattr(FileNotes, "_store", AsyncMock())
    with pytest.raises(dl.GangFailedError):
        each_step(tmp_path, act, max_restarts=0)
    (tmp_path / "mended").touch()
    monkeypatch.setattr(FileNotes, "open", lambda notes, run, _: real_open(notes, run, True))
    with pytest.raises(dl.GangFailedError, match=r"tests \S*mended, .*backup.*'lost files'"):
        each_step(tmp_path, act, resume=True)
    with pytest.raises(dl.GangFailedError, match=r"tests \S*done, "):
        each_step(tmp_path, act, resume=True, unchecked=[tmp_path / "mended"])
    (tmp_path / "done").rename(tmp_path / "aside")
    assert each_step(tmp_path, act, resume=True, changed=["lost files"]) == [5]


@pytest.mark.parametrize(
    "way", ["tests", "tries", "renames", "in a folder", "in a folder made anew", "by a link"]
)
def test_a_run_from_the_backup_stops_at_a_file_that_lost_steps_removed(tmp_path, monkeypatch, way):
    def act(gang, top):
        (top / "out" / "last").write_text("x")
        assert not (top / "out" / "stop").exists()  # That folder has changed, but has lost nothing.
        with contextlib.suppress(FileNotFoundError):
            if gang.step == 5 and (way in ("tries", "renames") or file.exists()):
                file.rename(top / "moved") if way == "renames" else file.unlink()
                if way in ("in a folder", "in a folder made anew"):
                    file.parent.rmdir()
                return (way == "in a folder made anew" and file.parent.mkdir()) or 5

    def put_back():
        file.parent.mkdir(exist_ok=True)
        file.touch()
        (tmp_path / "moved").unlink(missing_ok=True)

    file, real_open = tmp_path / "inbox" / "f", FileNotes.open
    monkeypatch.setattr(FileNotes, "_store", AsyncMock())
    (tmp_path / "out").mkdir()
    if way == "by a link":
        (tmp_path / "real").mkdir()
        file.parent.symlink_to(tmp_path / "real")
    put_back()
    with pytest.raises(dl.GangFailedError):
        each_step(tmp_path, act, max_restarts=0)
    (tmp_path / "mended").touch()
    monkeypatch.setattr(FileNotes, "open", lambda notes, run, _: real_open(notes, run, True))
    with pytest.raises(dl.GangFailedError, match=r"tests \S*(inbox|real)/f, .*put back.*'lost files'"):
        each_step(tmp_path, act, resume=True, unchecked=[tmp_path / "mended"])
    put_back()
    assert each_step(tmp_path, act, resume=True, changed=["lost files"]) == [5]


def test_any_number_of_folders_that_are_made_anew_show_it(tmp_path):
    since, folders = tmp_path.stat().st_ctime, [tmp_path / str(number) for number in range(200)]
    for folder in folders:
        folder.mkdir()
        lost_files.note_removal(str(folder))
    assert all(lost_files.may_have_changed(str(folder / "f"), since) for folder in folders)
    assert len(os.listxattr(tmp_path)) < 20


def test_where_a_folder_takes_no_note_of_a_removal_any_change_of_it_counts(tmp_path, monkeypatch):
    absent, now = str(tmp_path / "a" / "b"), tmp_path.stat().st_ctime
    monkeypatch.setattr(os, "getxattr", Mock(side_effect=OSError(errno.ENOTSUP, "")))
    assert lost_files.may_have_changed(absent, now) and not lost_files.may_have_changed(absent, now + 1)
    assert not lost_files.may_have_changed("pipe:[1]", now)


def test_a_child_whose_paths_cannot_be_read_is_refused(monkeypatch):
    judge, child = Judge.__new__(Judge), seccomp.Question(0, os.getpid(), "openat", [0, 0, 0])
    vars(judge).update(_is_on=True, _refusal="", _mailbox=Mock())
    monkeypatch.setattr(
        seccomp.Question, "read", Mock(side_effect=PermissionError(13, "", f"/proc/{child.pid}/mem"))
    )
    assert judge.answer(child) == errno.EACCES and "ptrace_scope" in judge.refusal()

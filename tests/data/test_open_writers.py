"""A text file that another program has open for writing may be half written."""

import contextlib
import fcntl
import multiprocessing
import signal
import subprocess
import tempfile

import polars as pl
import pytest

import drumline as dl
from tests.data.reading import read, write

pytestmark = pytest.mark.usefixtures("only_loopback", "connected")


@contextlib.contextmanager
def open_in_another_program(path, mode="a"):
    with open(path, mode) as file:
        other = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
    with other:
        yield other


@pytest.mark.parametrize(("format", "text"), [("csv", "n\n1\n"), ("ndjson", '{"n": 1}\n')])
@pytest.mark.parametrize("source", ["in", "in/a", "link"])
def test_it_is_refused_until_it_is_closed(tmp_path, format, text, source):
    (tmp_path / "link").symlink_to(path := write(tmp_path / "in/a", text))
    rows = (reader := getattr(dl, f"read_{format}"))(tmp_path / source)
    with open_in_another_program(path) as other:
        for action in rows.count, rows.collect:
            with pytest.raises(dl.InputError, match=rf"cat \(process {other.pid}\)"):
                action()
        assert reader(tmp_path / source, open_files="read").count() == 1
    assert rows.count() == 1


def test_another_jobs_submitted_program_counts(shared_cluster, tmp_path):
    path = tmp_path / "a.csv"
    program = f"""
        import os, time
        import drumline as dl

        with open("{path}", "w") as file:
            print("n", 1, sep=os.linesep, file=file, flush=True)
            print("its own rows:", dl.read_csv(file.name).count(), flush=True)
            while os.path.exists(file.name):
                time.sleep(0.02)
    """
    job = shared_cluster.start_cli("submit", shared_cluster.write(program)).wait_for_output("its own rows: 1")
    try:
        with pytest.raises(dl.InputError, match="dl-program"):
            dl.read_csv(path).count()
    finally:
        path.unlink(), job.wait()


POOL = """
    from concurrent.futures import ProcessPoolExecutor
    import drumline as dl

    def leave_open(path):
        global kept
        print("n", 1, sep=chr(10), file=(kept := open(path, "w")), flush=True)

    pool = ProcessPoolExecutor(1)
    with open("{0}/closed.csv", "w") as file:
        print("n", *pool.map(abs, range(5)), sep=chr(10), file=file)
    print("closed:", dl.read_csv(file.name).count())
    pool.submit(leave_open, "{0}/open.csv").result()
    try:
        dl.read_csv("{0}/open.csv").count()
    except dl.InputError as error:
        print(error)
"""


def test_a_submitted_programs_fork_counts_only_for_the_files_that_it_opened(shared_cluster, tmp_path):
    output = shared_cluster.cli("submit", shared_cluster.write(POOL.format(tmp_path))).stdout
    assert "closed: 5" in output and "open.csv may be half written" in output


def test_a_command_that_has_inherited_the_file_is_its_writer(shared_cluster, tmp_path):
    program = f"""
    import subprocess, drumline as dl
    with open(path := "{tmp_path}/export.csv", "w") as file:
        print("n\\n1", file=file, flush=True)
        child = subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=file, preexec_fn=lambda: None)
    try:
        print(dl.read_csv(path).count())
    except dl.InputError as error:
        print(error)
    child.communicate()
    """
    assert (
        "export.csv may be half written" in shared_cluster.cli("submit", shared_cluster.write(program)).stdout
    )


@pytest.mark.xfail(
    strict=True, raises=dl.InputError, reason="only a submitted program notes what forks inherit"
)
def test_so_does_any_programs_fork(tmp_path):
    with open(tmp_path / "a.csv", "w") as file:
        print("n\n1", file=file, flush=True)
        (fork := multiprocessing.get_context("fork").Process(target=signal.pause)).start()
    try:
        assert dl.read_csv(file.name).count() == 1
    finally:
        fork.kill(), fork.join()


def test_another_reader_does_not_matter(tmp_path):
    with open_in_another_program(path := write(tmp_path / "a.csv", "n\n1\n"), "r"):
        assert dl.read_csv(path).count() == 1


def test_nor_does_the_writer_of_a_partition_that_a_filter_skips(tmp_path):
    paths = [write(tmp_path / f"day={day}/a.csv", "n\n1\n") for day in range(3)]
    with open_in_another_program(paths[2]):
        assert dl.read_csv(tmp_path).filter(pl.col("day") < 2).count() == 2


def test_the_program_may_keep_its_own_file_open_and_hand_it_to_a_child(tmp_path):
    with tempfile.NamedTemporaryFile("w", dir=tmp_path) as file:
        print("n\n1", file=file, flush=True)
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file):
            assert dl.read_csv(file.name).count() == 1
            assert dl.get(dl.remote(lambda path: dl.read_csv(path).count()).remote(file.name)) == 1


def test_so_may_an_actor(tmp_path):
    @dl.remote
    class Log:
        def write(self):
            self.file = open(tmp_path / "a.csv", "w")  # noqa: SIM115
            print("n\n1", file=self.file, flush=True)

    log = Log.remote()
    dl.get(log.write.remote())
    assert dl.read_csv(tmp_path / "a.csv").count() == 1


def test_a_file_system_that_grants_no_lease_shows_no_writer(tmp_path, monkeypatch):
    def as_on_nfs(file, command, *arguments, call=fcntl.fcntl):
        if command == fcntl.F_SETLEASE:
            raise BlockingIOError
        return call(file, command, *arguments)

    monkeypatch.setattr(fcntl, "fcntl", as_on_nfs)
    with open_in_another_program(path := write(tmp_path / "a.csv", "n\n1\n"), "r"):
        assert read(dl.read_csv(path)).height == 1

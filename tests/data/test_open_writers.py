"""A text file that any process has open for writing may be half written."""

import contextlib
import fcntl
import multiprocessing
import os
import re
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import polars as pl
import pytest

import drumline as dl
from drumline.data.files import open_writers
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

        with open("{path}", "w") as file:
            print("n", 1, sep=os.linesep, file=file, flush=True)
            print("written", flush=True)
            while os.path.exists(file.name):
                time.sleep(0.02)
    """
    job = shared_cluster.start_cli("submit", shared_cluster.write(program)).wait_for_output("written")
    try:
        with pytest.raises(dl.InputError, match="dl-program"):
            dl.read_csv(path).count()
    finally:
        path.unlink(), job.wait()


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


def test_so_is_a_subshell_and_a_fork_that_only_holds_it(tmp_path):
    with open(path := tmp_path / "a.csv", "w") as file:
        print("n\n1", file=file, flush=True)
        line = "(read go; echo 2); true"
        shell = subprocess.Popen(
            line, shell=True, stdin=subprocess.PIPE, stdout=file, preexec_fn=lambda: None
        )
        (fork := multiprocessing.get_context("fork").Process(target=signal.pause)).start()
    for end in lambda: (fork.kill(), fork.join()), shell.communicate:
        with pytest.raises(dl.InputError, match="half written"):
            dl.read_csv(path).count()
        end()
    assert dl.read_csv(path).count() == 2


def test_another_reader_does_not_matter(tmp_path):
    with open_in_another_program(path := write(tmp_path / "a.csv", "n\n1\n"), "r"):
        assert dl.read_csv(path).count() == 1


def test_nor_does_the_writer_of_a_partition_that_a_filter_skips(tmp_path):
    paths = [write(tmp_path / f"day={day}/a.csv", "n\n1\n") for day in range(3)]
    with open_in_another_program(paths[2]):
        assert dl.read_csv(tmp_path).filter(pl.col("day") < 2).count() == 2


def test_the_programs_own_open_file_is_refused_unless_it_says_so(tmp_path):
    with tempfile.NamedTemporaryFile("w", dir=tmp_path) as file:
        print("n\n1", file=file, flush=True)
        with pytest.raises(dl.InputError, match="half written"):
            dl.read_csv(file.name).count()
        assert dl.read_csv(file.name, open_files="read").count() == 1


def test_so_is_an_actors(tmp_path):
    @dl.remote
    class Log:
        def write(self):
            self.file = open(tmp_path / "a.csv", "w")  # noqa: SIM115
            print("n\n1", file=self.file, flush=True)

    log = Log.remote()
    dl.get(log.write.remote())
    with pytest.raises(dl.InputError, match="half written"):
        dl.read_csv(tmp_path / "a.csv").count()


def test_so_is_one_whose_writer_cannot_be_seen(tmp_path, monkeypatch):
    monkeypatch.setattr(open_writers.OpenWriters, "_by_path", {})
    with (
        open(path := write(tmp_path / "a.csv", "n\n1\n"), "a"),
        pytest.raises(dl.InputError, match="container"),
    ):
        read(dl.read_csv(path))


def test_a_file_system_that_grants_no_lease_shows_no_writer(tmp_path, monkeypatch):
    def as_on_nfs(file, command, *arguments, call=fcntl.fcntl):
        if command == fcntl.F_SETLEASE:
            raise BlockingIOError
        return call(file, command, *arguments)

    monkeypatch.setattr(fcntl, "fcntl", as_on_nfs)
    monkeypatch.setattr(open_writers, "_LOCAL_SYSTEMS", set())
    with open_in_another_program(path := write(tmp_path / "a.csv", "n\n1\n"), "r"):
        assert read(dl.read_csv(path)).height == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_a_node_of_the_manuals_unit_sees_another_users_writer():
    unit = (Path(__file__).parents[2] / "docs/deployment.md").read_text().partition("drumline node --")[2]
    rights = re.search(r"^AmbientCapabilities=CAP_(\w+)$", unit, re.MULTILINE)[1].lower()
    as_node = ["setpriv", "--reuid=54321", "--regid=54321", "--clear-groups"]
    rights = f"+{rights},+dac_override"  # The second only opens this checkout to that user.
    check = "import sys, drumline.data.files.open_writers as w; w.OpenWriters().check(sys.argv[1])"
    with tempfile.NamedTemporaryFile("w") as file:
        command = [*as_node, f"--inh-caps={rights}", f"--ambient-caps={rights}", sys.executable, "-B", "-c"]
        done = subprocess.run([*command, check, file.name], capture_output=True, text=True, check=False)
    assert "a process of another user or container has it open" in done.stderr

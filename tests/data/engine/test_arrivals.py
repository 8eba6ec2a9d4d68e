"""What a repeated write can know of files on S3, and of who has read a table."""

import fcntl
import io
import os
import struct
from concurrent.futures import ThreadPoolExecutor

import polars as pl
import pytest
from drumline.data.reruns import arrivals

from tests.data.engine.test_stopped_programs import run
from tests.support.waiting import wait_for

pytestmark = pytest.mark.usefixtures("only_loopback")

GET_FLAGS, SET_FLAGS, NO_ATIME = 0x80086601, 0x40086602, 0x80
ON_S3 = """
PROGRAM, S3 = os.getpid(), dict(storage_options={options!r})
if not is_first("began"):
    while not (HERE / "changed").exists():
        (HERE / "again").touch()
        time.sleep(0.05)
append(dl.read_parquet("s3://bucket/in/", **S3), "out")
point("written")
dl.train(lambda gang: stops or is_first("lost") and (os.kill(PROGRAM, 9), wait("never")), workers=1)
{below}
"""


@pytest.fixture
def table(tmp_path):
    pl.DataFrame({"v": [1]}).write_parquet(path := tmp_path / "a.parquet")
    os.utime(path, (written := path.stat().st_mtime - 5, written))
    return str(path)


@pytest.mark.parametrize("is_read", [False, True])
def test_times_of_access_show_a_read(table, is_read):
    with open(table) as file:
        if os.statvfs(table).f_flag & os.ST_NOATIME or not arrivals._is_on_local_disk(file.fileno()):
            pytest.skip("this file system's times of access prove nothing")
    if is_read:
        pl.read_parquet(table)
    assert arrivals.were_never_read([table]) != is_read


def test_a_file_without_times_of_access_counts_as_read(table):
    with open(table) as file:
        try:
            [flags] = struct.unpack("l", fcntl.ioctl(file, GET_FLAGS, bytes(8)))
            fcntl.ioctl(file, SET_FLAGS, struct.pack("l", flags | NO_ATIME))
        except OSError:
            pytest.skip("this file system has no such flag")
    assert not arrivals.were_never_read([table])


def test_a_file_on_another_kind_of_file_system_counts_as_read(table, monkeypatch):
    monkeypatch.setattr(arrivals, "_LOCAL_KINDS", ())
    assert not arrivals.were_never_read([table])


def parquet(value):
    pl.DataFrame({"v": [value]}).write_parquet(buffer := io.BytesIO())
    return buffer.getvalue()


@pytest.mark.parametrize(
    "name, value, stop, below, rows, refusal",
    [
        ("a", 1, "written", "", [0, 1], ""),
        ("a", 2, "written", "", [0, 1], "brings other files"),
        ("b", 2, "written", "", [0, 1, 2], ""),
        ("b", 2, "", "", [0, 1], "brings other files"),
        ("b", 2, "", "os.system('true')", [0, 1], "brings other files"),
    ],
    ids=["put again", "replaced", "grown", "above a run", "above a run and a mark"],
)
def test_an_append_from_s3(shared_cluster, s3_store, tmp_path, name, value, stop, below, rows, refusal):
    pl.DataFrame({"v": [0]}).write_parquet(tmp_path / "out/first.parquet", mkdir=True)
    s3_store.objects["in/a.parquet"] = parquet(1)
    program = ON_S3.format(options=s3_store.options(), below=below)
    with ThreadPoolExecutor() as pool:
        running = pool.submit(run, shared_cluster, tmp_path, program, "loss", stop)
        wait_for(lambda: running.done() or (tmp_path / "again").exists(), "the restart")
        s3_store.objects[f"in/{name}.parquet"] = parquet(value)
        (tmp_path / "changed").touch()
        job = running.result()
    assert bool(job.returncode) == bool(refusal) and refusal in job.output, job.output
    assert sorted(pl.read_parquet(tmp_path / "out/*.parquet")["v"]) == rows

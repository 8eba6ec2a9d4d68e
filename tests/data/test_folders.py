"""Which of a folder's files are read, and that they are still the ones that were listed."""

import os
import shutil

import polars as pl
import pytest

import drumline as dl
from drumline.data.sources.source import Tally
from tests.data.reading import read, write
from tests.support.waiting import wait_for

LEFTOVERS = [
    "b.csv._COPYING_",
    "b.csv.tmp",
    "b.csv.part",
    "b.csv.1f2e.partial",
    ".b.csv.Xy12ab",
    "a.csv~",
    "_manifest.json",
    "_committed_123",
    "_temporary/0/b.csv",
    "_staging/day=1/b.csv",
    ".spark-staging-1/b.csv",
    "_SUCCESS",
]
LOGS = {
    "_delta_log/0.json": "Delta Lake",
    "metadata/v1.metadata.json": "Iceberg",
    ".hoodie/hoodie.properties": "Hudi",
    "_spark_metadata/0": "Spark stream",
}


@pytest.mark.parametrize("pattern", ["", "*", "**", "**/*.csv*"])
def test_writers_leftovers_are_not_data(tmp_path, pattern):
    write(tmp_path / "a.csv", "n\n1\n")
    for name in LEFTOVERS:
        write(tmp_path / name, "n\n99\n")
    assert read(dl.read_csv(tmp_path / pattern)).rows() == [(1,)]


@pytest.mark.parametrize("source", ["_raw", "_raw/*.csv", "_*/a.csv", "b.tmp", "*.tmp"])
def test_a_leftovers_name_is_read_if_it_is_asked_for(tmp_path, source):
    for name in ("_raw/a.csv", "b.tmp"):
        write(tmp_path / name, "n\n1\n")
    assert read(dl.read_csv(tmp_path / source)).rows() == [(1,)]


def test_a_partition_may_begin_with_an_underscore(tmp_path):
    write(tmp_path / "_id=3/a.csv", "n\n1\n")
    assert read(dl.read_csv(tmp_path)).rows() == [(1, 3)]


@pytest.mark.parametrize("pattern", ["", "*", "*/*.parquet", "**/*.parquet"])
def test_a_partitions_value_may_end_like_a_leftover(tmp_path, pattern):
    states = ["a.tmp", "b.csv.part", "c~", "upload.partial"]
    pl.DataFrame({"state": states, "n": range(4)}).write_parquet(tmp_path, partition_by="state")
    assert read(dl.read_parquet(tmp_path / pattern))["state"].to_list() == states


@pytest.mark.parametrize("pattern", ["", "*", "**/*.csv"])
@pytest.mark.parametrize("names", [["day=2027-01-05", "day=2027-01-06.tmp"], ["hour=7", "hour=7._COPYING_"]])
def test_an_unfinished_partition_among_numbers_or_dates_is_left_out(tmp_path, names, pattern):
    for index, name in enumerate(names):
        write(tmp_path / name / "a.csv", f"n\n{index}\n")
    assert read(dl.read_csv(tmp_path / pattern))["n"].to_list() == [0]


@pytest.mark.parametrize("names", [["city=Ulm", "city=Ulm.tmp"], ["file=a", "file=1.tmp"]])
def test_a_folder_that_may_be_an_unfinished_partition_is_refused(tmp_path, names):
    folders = [write(tmp_path / name / "a.csv", "n\n1\n").parent for name in names]
    with pytest.raises(dl.InputError, match=rf"{names[1]} may be a partition.*list of the folders"):
        dl.read_csv(tmp_path)
    assert read(dl.read_csv(folders, hive_partitioning=True)).shape == (2, 2)


@pytest.mark.parametrize("log", LOGS)
@pytest.mark.parametrize("source", [".", "table", "table/data", "table/data/day=1", "table/**/*.parquet"])
def test_a_table_is_refused_by_name_from_above_or_within(tmp_path, log, source):
    write(tmp_path / "table" / log, "{}")
    pl.DataFrame({"n": [1]}).write_parquet(live := tmp_path / "table/data/day=1/a.parquet", mkdir=True)
    with pytest.raises(dl.InputError, match=f"table is .*{LOGS[log]}.*(Read|Export) it with"):
        dl.read_parquet(tmp_path / source)
    assert read(dl.read_parquet([live]))["n"].to_list() == [1]


def test_a_folder_named_metadata_is_no_table(tmp_path):
    write(tmp_path / "metadata/a.csv", "n\n1\n")
    assert read(dl.read_csv(tmp_path)).rows() == [(1,)]


def swap(path, how):
    """For a file of the same size and time."""
    before, new = path.stat(), write(path.with_name(".new"), "n\n2\n")

    def has_clock_moved():
        os.utime(new, ns=(before.st_atime_ns, before.st_mtime_ns))
        return new.stat().st_ctime_ns > before.st_ctime_ns

    wait_for(has_clock_moved, "the file system's clock")
    how(new, path)


@pytest.mark.parametrize("how", [os.replace, shutil.copy2])
def test_a_file_swapped_during_a_job_is_lost_data(connected, tmp_path, how):
    source = dl.read_csv(path := write(tmp_path / "a.csv", "n\n1\n")).plan.source
    splits = source.splits(source.pin(), 1 << 20)
    swap(path, how)
    reader = source.for_executors()
    in_worker = dl.remote(lambda: list(reader.read(splits, None, None, Tally())))
    with pytest.raises(dl.Error, match=r"a\.csv has its old size and time"):
        dl.get(in_worker.remote())


def test_a_file_swapped_between_queries_is_read_anew(connected, tmp_path):
    dataset = dl.read_csv(path := write(tmp_path / "a.csv", "n\n1\n"))
    assert dataset.collect().item() == 1
    swap(path, os.replace)
    assert dataset.collect().item() == 2


def test_a_backup_by_hard_link_is_no_change(tmp_path):
    source = dl.read_csv(path := write(tmp_path / "a.csv", "n\n1\n")).plan.source
    splits = source.splits(source.pin(), 1 << 20)
    swap(path, lambda new, path: os.link(path, tmp_path / "backup"))
    assert pl.concat(source.read(splits, None, None, Tally())).item() == 1


@pytest.mark.parametrize("format", ["csv", "ndjson", "parquet"])
def test_a_lazy_dataset_can_be_passed_to_a_task(connected, tmp_path, format):
    frame = pl.DataFrame({"n": range(10)})
    getattr(frame, f"write_{format}")(tmp_path / f"a.{format}")
    rows = getattr(dl, f"read_{format}")(tmp_path).join(dl.from_polars(frame.tail(3)), on="n")
    total = dl.remote(lambda rows: rows.collect()["n"].sum())
    assert dl.get(total.remote(rows)) == 24

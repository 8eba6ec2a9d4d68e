"""Input is fetched while earlier input is parsed, once, within a bound, and with the same frames."""

import gzip
import os
import threading
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import duckdb
import numpy as np
import polars as pl
import pytest
from pyarrow import parquet

import drumline as dl
from drumline.data.files import read_ahead
from drumline.data.files.read_ahead import ReadAhead
from drumline.data.files.s3 import S3Storage
from drumline.data.formats.parquet import arrow
from drumline.data.formats.parquet.footer import Footer
from drumline.data.operators.write_watch import WriteWatch
from drumline.data.sources.source import PLAIN_SCAN, ScanOptions, Tally
from drumline.places.storage import File
from tests.data.reading import read
from tests.support.waiting import wait_for

pytestmark = pytest.mark.usefixtures("only_loopback")

MIB = 1 << 20


@pytest.fixture(scope="module")
def rows():
    """About 42 MB as text, with line ends inside quotes."""
    ids = pl.Series("id", np.random.default_rng(0).integers(0, 10**15, 200_000))
    return ids.to_frame().with_columns(text=pl.format('"{}"\n' + "x" * 170, pl.col("id")))


@pytest.fixture
def fetched(monkeypatch):
    """The paths and ranges that were asked of S3, and whether the reading thread had to do so itself."""
    requests, read = [], S3Storage.read

    def noted(storage, file, span):
        requests.append((file.path, span, threading.current_thread() is threading.main_thread()))
        return read(storage, file, span)

    monkeypatch.setattr(S3Storage, "read", noted)
    return requests


def as_one_task(dataset, split_bytes, predicate=None, is_wide=False):
    source = dataset.plan.source
    splits = source.splits(source.pin(), split_bytes)
    with closing(
        ReadAhead(source.storage, source.portions_to_fetch(splits, predicate, PLAIN_SCAN), is_wide)
    ) as storage:
        for split in splits:
            yield from source.through(storage).read([split], None, predicate, Tally())


@pytest.mark.parametrize("is_wide", [False, True])
@pytest.mark.parametrize("split_bytes", [5 * MIB, 22 * MIB, 48 * MIB])
@pytest.mark.parametrize("name", ["a.csv", "a.ndjson", "a.csv.gz"])
def test_the_frames_are_the_same_and_nothing_is_waited_for_unforeseen(
    s3_store, fetched, rows, name, split_bytes, is_wide
):
    format = name.split(".")[1]
    data = getattr(rows, f"write_{format}")().encode()
    s3_store.objects[name] = data = gzip.compress(data, 0) if name.endswith("gz") else data
    dataset = getattr(dl, f"read_{format}")(
        f"s3://b/{name}", schema=rows.schema, storage_options=s3_store.options()
    )
    source = dataset.plan.source
    splits = source.splits(source.pin(), split_bytes)
    plain = [frame for split in splits for frame in source.read([split], None, None, Tally())]
    fetched.clear()
    frames = list(as_one_task(dataset, split_bytes, is_wide=is_wide))
    assert list(map(len, frames)) == list(map(len, plain))
    assert pl.concat(frames).equals(rows)
    assert not any(is_unforeseen for _, _, is_unforeseen in fetched)
    assert sum(len(span) for _, span, _ in fetched) <= len(data) + 2 * MIB * (len(splits) - 1)
    assert not is_wide or len(fetched) <= 2 * len(splits) + 1


def test_a_files_header_is_fetched_once_for_several_tasks(s3_store, fetched, rows):
    s3_store.objects["a.csv"] = rows.write_csv().encode()
    source = dl.read_csv("s3://b/a.csv", schema=rows.schema, storage_options=s3_store.options()).plan.source
    splits, height = source.splits(source.pin(), 8 * MIB), 0
    fetched.clear()
    for split in splits:
        with closing(ReadAhead(source.storage, split.place)) as storage:
            height += sum(map(len, source.through(storage).read([split], None, None, Tally())))
    assert height == rows.height and len(fetched) == len(splits) + 1


def by_duckdb(rows, path):
    """It adds Bloom filters, which are not fetched."""
    duckdb.from_arrow(rows.to_arrow()).write_parquet(str(path), row_group_size=20_000)


def with_page_index(rows, path):
    parquet.write_table(rows.to_arrow(), path, 20_000, compression=None, write_page_index=True)


@pytest.mark.parametrize("writer", [by_duckdb, with_page_index, pl.DataFrame.write_parquet])
@pytest.mark.parametrize("test", [None, pl.col("kind") == 3, pl.col("index").is_between(50_000, 90_000)])
def test_polars_decodes_remote_parquet(s3_store, tmp_path, monkeypatch, rows, writer, test):
    writer(rows := rows.with_row_index().with_columns(kind=pl.col("id") % 7), path := tmp_path / "a.parquet")
    s3_store.objects["a.parquet"] = path.read_bytes()
    dataset = dl.read_parquet("s3://b/a.parquet", storage_options=s3_store.options())
    monkeypatch.setattr(arrow, "decode", None)
    found = read(dataset, columns=["id", "text"], predicate=test, options=ScanOptions(decodes_remote=True))
    assert found.equals((rows if test is None else rows.filter(test))["id", "text"])


def test_a_damaged_page_of_remote_parquet_is_refused(s3_store, tmp_path, rows):
    parquet.write_table(rows.to_arrow(), path := tmp_path / "a", compression=None, write_page_checksum=True)
    (data := bytearray(path.read_bytes()))[1000] ^= 1
    s3_store.objects["a.parquet"] = bytes(data)
    dataset = dl.read_parquet("s3://b/a.parquet", storage_options=s3_store.options())
    with pytest.raises(dl.InputError, match="damaged"):
        read(dataset, columns=["id"], options=ScanOptions(decodes_remote=True))


def test_the_next_blocks_are_fetched_while_a_frame_is_in_use_but_no_more(s3_store, fetched, rows):
    s3_store.objects |= dict.fromkeys(["in/a.csv", "in/b.csv"], rows.write_csv().encode())
    dataset = dl.read_csv("s3://b/in", schema=rows.schema, storage_options=s3_store.options())
    fetched.clear()
    with closing(as_one_task(dataset, 48 * MIB)) as frames:
        next(frames)
        wait_for(lambda: len(fetched) >= 4, "the blocks after the first")
    assert sorted(span.start for _, span, _ in fetched) == [0, 8 * MIB, 16 * MIB, 24 * MIB]


@pytest.mark.parametrize("format", ["csv", "parquet"])
def test_small_files_are_fetched_many_at_once_and_only_from_wanted_folders(s3_store, tmp_path, format):
    getattr(pl.DataFrame({"n": [1]}), f"write_{format}")(tmp_path / "one")
    keys = [f"in/day={day}/{n}.{format}" for day in (1, 2) for n in range(8)]
    s3_store.objects |= dict.fromkeys(keys, (tmp_path / "one").read_bytes())
    dataset = getattr(dl, f"read_{format}")("s3://b/in", storage_options=s3_store.options())
    s3_store.requests.clear()
    all_asked = threading.Barrier(8, timeout=60)

    def hold_until_all_are_asked_for(request):
        if request.action == "GET":
            all_asked.wait()

    s3_store.refuse = hold_until_all_are_asked_for
    assert pl.concat(as_one_task(dataset, MIB, pl.col("day") == 2))["n"].sum() == 8
    assert sorted(each.key for each in s3_store.requests if each.action == "GET") == keys[8:]


def test_an_object_that_changes_after_its_first_block_is_refused(s3_store, rows):
    s3_store.objects["a.csv"] = data = rows.write_csv().encode()
    dataset = dl.read_csv("s3://b/a.csv", schema=rows.schema, storage_options=s3_store.options())
    frames = as_one_task(dataset, 48 * MIB)
    next(frames)
    s3_store.objects["a.csv"] = data[:-3] + b"y" + data[-2:]
    with pytest.raises(dl.DataLostError, match="has changed"):
        list(frames)


def test_the_next_local_file_is_read_into_the_page_cache(tmp_path, monkeypatch, rows):
    for name in "a.csv", "b.csv":
        rows.write_csv(tmp_path / name)
    sent, splice = [], os.splice

    def counted(*given, **from_file):
        size = splice(*given, **from_file)
        sent.append(size if from_file else 0)
        return size

    monkeypatch.setattr(read_ahead.linux, "cached_bytes", lambda fd: MIB)
    monkeypatch.setattr(read_ahead.os, "splice", counted)
    frames = as_one_task(dl.read_csv(tmp_path, schema=rows.schema), 48 * MIB)
    first = next(frames)
    wait_for(lambda: sum(sent) >= 1.5 * (tmp_path / "a.csv").stat().st_size, "the second file")
    assert pl.concat([first, *frames]).equals(pl.concat([rows, rows]))


def test_reading_a_file_ahead_is_not_taken_for_a_functions_write(tmp_path):
    def frames():
        yield read_ahead._into_page_cache(SimpleNamespace(path=path), range(5, 2**21))

    (path := tmp_path / "cold").write_bytes(bytes(2**20))
    list((watch := WriteWatch()).watching(frames()))
    assert not watch.has_written


def test_a_copy_of_row_groups_is_not_taken_for_a_functions_write(tmp_path):
    def frames():
        with path.open("rb") as stream, Footer(file, stream).sparse_copy(stream, [(0, file.size)]) as copy:
            copies.append(Path(copy).read_bytes())
            yield None

    pl.DataFrame({"a": [1]}).write_parquet(path := tmp_path / "a")
    file, copies = File(str(path), path.stat().st_size, 0), []
    list((watch := WriteWatch()).watching(frames()))
    assert copies == [path.read_bytes()] and not watch.has_written

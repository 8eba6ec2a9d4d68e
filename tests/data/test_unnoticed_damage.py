"""Known issues: input that is incomplete, damaged or swapped should be refused, but is read."""

import json
import os

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import drumline as dl
from drumline.data.sources.source import Tally
from tests.data.reading import read, write
from tests.support import fake_s3
from tests.support.waiting import wait_for


def not_refused(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@pytest.mark.parametrize(("format", "text"), [("csv", "n\n1\n"), ("ndjson", '{"n": 1}\n')])
def test_a_half_written_file_is_refused(tmp_path, format, text):
    with open(tmp_path / f"a.{format}", "w") as writer:
        print(text, end="", file=writer, flush=True)
        with pytest.raises(dl.InputError):
            read(getattr(dl, f"read_{format}")(tmp_path))


@not_refused("a table is recognised only by a log in its folder or above it")
def test_a_table_whose_log_lies_elsewhere_is_refused(tmp_path):
    dead, live = (tmp_path / f"table/part-0000{n}-c000.snappy.parquet" for n in range(2))
    for path in dead, live:
        pl.DataFrame({"n": [1]}).write_parquet(path, mkdir=True)
    actions = {"remove": {"path": str(dead)}}, {"add": {"path": str(live)}}
    write(tmp_path / f"catalog/_delta_log/{1:020}.json", "\n".join(map(json.dumps, actions)))
    with pytest.raises(dl.InputError):
        read(dl.read_parquet(tmp_path / "table"))


@not_refused("without a checksum, a changed value is as valid as any")
def test_a_changed_bit_in_a_parquet_file_without_checksums_is_refused(tmp_path):
    rows, path = pa.table({"n": range(7_000, 8_000)}), tmp_path / "a.parquet"
    pq.write_table(rows, path, compression="none", use_dictionary=False, write_page_checksum=False)
    damaged = bytearray(path.read_bytes())
    damaged[damaged.index((7_900).to_bytes(8, "little"))] ^= 1
    with pytest.raises(dl.InputError, match="damaged"):
        read(dl.read_parquet(write(path, damaged)))


def test_a_store_without_etags_is_refused(s3_store, monkeypatch):
    monkeypatch.setattr(fake_s3, "_etag", lambda _: "")
    s3_store.objects["a.csv"] = b"n\n1\n"
    with pytest.raises(dl.InputError, match="no ETag"):
        dl.read_csv("s3://bucket/a.csv", storage_options=s3_store.options())


@pytest.mark.parametrize(
    "change",
    [lambda path: path.chmod(path.stat().st_mode ^ 0o040), lambda path: os.link(path, path.with_name("b"))],
    ids=["mode", "link"],
)
def test_a_file_that_is_overwritten_in_place_and_also_changed_otherwise_is_refused(tmp_path, change):
    source = dl.read_csv(path := write(tmp_path / "a.csv", "n\n1\n")).plan.source
    splits, listed = source.splits(source.pin(), 1 << 25), path.stat()

    def overwrite():
        path.write_text("n\n2\n")
        os.utime(path, ns=(listed.st_atime_ns, listed.st_mtime_ns))
        return path.stat().st_ctime_ns != listed.st_ctime_ns

    wait_for(overwrite, "a new ctime")
    change(path)
    with pytest.raises(dl.DataLostError):
        list(source.for_executors().read(splits, None, None, Tally()))


@not_refused("it has the bytes of a whole file")
@pytest.mark.parametrize(
    "text", ["n,m\n1,20\n", "n,m\n1,20\n3,4"], ids=["at a line end", "in its last field"]
)
def test_a_csv_file_that_was_cut_is_refused(tmp_path, text):
    assert "n,m\n1,20\n3,40\n".startswith(text)
    with pytest.raises(dl.InputError):
        read(dl.read_csv(write(tmp_path / "a.csv", text)))


@not_refused("a row without a label is like any other")
def test_an_unlabelled_row_of_totals_is_refused(tmp_path):
    with pytest.raises(dl.InputError):
        read(dl.read_csv(write(tmp_path / "a.csv", "shop,sold\nx,1\ny,2\nz,4\n,7\n")))

"""Open bugs in reading tables, with Drumline or with another library."""

import shutil

import polars as pl
import pyarrow as pa
import pytest

import drumline as dl
from tests.data.test_open_bugs import is_open

pytestmark = pytest.mark.usefixtures("only_loopback", "connected")


def write_days(folder, days):
    rows = dl.from_polars(pl.DataFrame({"day": days, "fare": 1}))
    rows.write_parquet(folder, partition_by="day", overwrite=True)


@is_open(pytest.fail.Exception, "a folder that was lost looks like one that was dropped")
def test_a_table_that_has_lost_a_partitions_folder_is_refused(tmp_path):
    write_days(tmp_path, range(3))
    shutil.rmtree(tmp_path / "day=1")
    with pytest.raises(dl.InputError):
        dl.read_parquet(tmp_path).count()


@is_open(pa.ArrowInvalid, "PyArrow cannot unify partition keys with a null")
def test_pandas_reads_a_table_with_a_null_partition_key(tmp_path):
    pd = pytest.importorskip("pandas")
    write_days(tmp_path, [1, 2, None])
    assert len(pd.read_parquet(tmp_path)) == 3


@is_open(pytest.fail.Exception, "its slip has the digest of the old name")
def test_a_renamed_partition_that_has_lost_its_files_is_refused(tmp_path):
    write_days(tmp_path, range(3))
    next((tmp_path / "day=1").rename(tmp_path / "day=7").iterdir()).unlink()
    with pytest.raises(dl.InputError):
        dl.read_parquet(tmp_path).count()


@is_open(AssertionError, "it is taken for a glob")
def test_a_folder_with_a_star_is_read_alone_in_s3(s3_store):
    s3_store.objects |= dict.fromkeys(["t*/a.csv", "t1/a.csv"], b"n\n1\n")
    assert dl.read_csv("s3://b/t*", storage_options=s3_store.options()).count() == 1

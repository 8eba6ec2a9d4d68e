"""Open bugs in reading tables, with Drumline or with another library."""

import math
import shutil

import duckdb
import polars as pl
import pyarrow as pa
import pytest

import drumline as dl
from tests.data.test_open_bugs import is_open

pytestmark = pytest.mark.usefixtures("connected")


def write_days(folder, days):
    rows = dl.from_polars(pl.DataFrame({"day": days, "fare": 1}))
    rows.write_parquet(folder, partition_by="day", overwrite=True)


@is_open(pytest.fail.Exception, "a folder that was lost looks like one that was dropped")
def test_a_table_that_has_lost_a_partitions_folder_is_refused(tmp_path):
    write_days(tmp_path, range(3))
    shutil.rmtree(tmp_path / "day=1")
    with pytest.raises(dl.InputError):
        dl.read_parquet(tmp_path).count()


@is_open(AssertionError, "it is read as a null")
def test_a_bare_nan_in_ndjson_stays_a_nan(tmp_path):
    (tmp_path / "a.ndjson").write_text('{"x": 1.5}\n{"x": NaN}\n')
    value = dl.read_ndjson(tmp_path / "a.ndjson").collect()["x"][1]
    assert value is not None and math.isnan(value)


@is_open(duckdb.InvalidInputException, "the pattern also matches each partition's hidden file")
def test_duckdb_reads_a_partitioned_table_by_a_pattern_without_a_suffix(tmp_path):
    write_days(tmp_path, range(3))
    assert duckdb.sql(f"select count(*) from read_parquet('{tmp_path}/*/*')").fetchall() == [(3,)]


@is_open(pa.ArrowInvalid, "PyArrow cannot unify partition keys with a null")
def test_pandas_reads_a_table_with_a_null_partition_key(tmp_path):
    pd = pytest.importorskip("pandas")
    write_days(tmp_path, [1, 2, None])
    assert len(pd.read_parquet(tmp_path)) == 3


@is_open(dl.InputError, "the empty folder may be the partition that is missing")
def test_a_partition_may_be_dropped_from_a_table_of_0_6_0_with_an_empty_folder(tmp_path):
    for days in range(4), range(1, 4):
        write_days(tmp_path, days)
    for slip in tmp_path.glob("*/.drumline-*"):  # 0.6.0 wrote none, and left emptied folders.
        slip.unlink()
    (tmp_path / "day=0").mkdir(exist_ok=True)
    shutil.rmtree(tmp_path / "day=1")
    assert dl.read_parquet(tmp_path).count() == 2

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


@is_open(pytest.fail.Exception, "its missing file may have been that of a dropped partition")
def test_a_partitioned_table_of_0_5_0_that_has_lost_a_file_is_refused(tmp_path):
    for index, day in {0: 1, 2: 1, 3: 3}.items():  # Of four files.
        name = f"day={day}/part-{index:05}-0-4-7c0c28aa30433e00.parquet"
        pl.select(id=index).write_parquet(tmp_path / name, mkdir=True)
    with pytest.raises(dl.InputError):
        dl.read_parquet(tmp_path).count()

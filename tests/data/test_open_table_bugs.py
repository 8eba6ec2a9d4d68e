"""Open bugs in reading tables, with Drumline or with another library."""

import polars as pl
import pyarrow as pa
import pytest

import drumline as dl
from tests.data.test_open_bugs import is_open

pytestmark = pytest.mark.usefixtures("only_loopback", "connected")


def write_days(folder, days):
    rows = dl.from_polars(pl.DataFrame({"day": days, "fare": 1}))
    rows.write_parquet(folder, partition_by="day", overwrite=True)


@is_open(pa.ArrowInvalid, "PyArrow cannot unify partition keys with a null")
def test_pandas_reads_a_table_with_a_null_partition_key(tmp_path):
    pd = pytest.importorskip("pandas")
    write_days(tmp_path, [1, 2, None])
    assert len(pd.read_parquet(tmp_path)) == 3


@is_open(pytest.fail.Exception, "nothing that release 0.4.0 stored says how many files it wrote")
def test_a_table_of_0_4_0_that_has_lost_its_last_file_is_refused(tmp_path):
    pl.select(id=0).write_parquet(tmp_path / "part-00000-0-7c0c28aa.parquet")  # Of two.
    with pytest.raises(dl.InputError):
        dl.read_parquet(tmp_path).count()

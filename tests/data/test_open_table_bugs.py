"""Open bugs in reading tables, with Drumline or with another library."""

import shutil

import polars as pl
import pyarrow as pa
import pytest

import drumline as dl
from drumline.data.files.lost_partitions import losses
from drumline.data.files.receipts import Receipt
from drumline.data.files.slips import Slip
from drumline.data.files.written_names import WriteId
from tests.data.test_open_bugs import is_open
from tests.data.test_partitions import as_of, old  # noqa: F401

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


@is_open(pytest.fail.Exception, "its receipt and its slip lay inside it")
def test_a_table_that_has_lost_a_partition_which_0_7_0_wrote_by_itself_is_refused(old, tmp_path):  # noqa: F811
    for day in 1, 2:
        shutil.copytree(old / "days/day=2", tmp_path / f"nights/day={day}")
    assert dl.read_parquet(tmp_path / "nights").count() == 2
    shutil.rmtree(tmp_path / "nights/day=1")
    with pytest.raises(dl.InputError):
        dl.read_parquet(tmp_path / "nights").count()


@is_open(
    pytest.fail.Exception, "a write that only counted its files may have had them where the new ones are"
)
@pytest.mark.parametrize("release", ["0.5.0", "0.6.0"])
def test_an_old_table_that_has_gained_one_partition_and_lost_another_is_refused(old, release):  # noqa: F811
    table = as_of(release, old / "cities")
    dl.from_polars(pl.select(id=6)).write_parquet(f"{table.name}/day=2/city=0")
    assert table.ids() == list(range(7))
    table.lose("/day=1/city=1")
    with pytest.raises(dl.InputError):
        table.ids()


@is_open(pytest.fail.Exception, "the write does not say how many files it has replaced")
def test_a_table_of_0_5_0_that_loses_a_file_after_a_partition_was_written_again_is_refused(tmp_path):
    for index, day in enumerate([1, 1, 2]):
        name = f"day={day}/part-{index:05}-0-3-7c0c28aa30433e00.parquet"
        pl.select(id=index).write_parquet(tmp_path / name, mkdir=True)
    dl.from_polars(pl.select(id=2)).write_parquet(tmp_path / "day=2", overwrite=True)
    next(tmp_path.glob("day=1/*")).unlink()
    with pytest.raises(dl.InputError):
        dl.read_parquet(tmp_path).count()


@is_open(AssertionError, "on S3 each slip lay in its partition, so only their count is left")
def test_a_table_of_0_7_0_on_s3_that_has_gained_one_partition_and_lost_another_is_refused():
    first, later, table = WriteId("a" * 16, 0), WriteId("b" * 16, 0), "s3://b/t"
    files = [f"{table}/day=1/{first.part(0, 2, 1)}", f"{table}/day=3/{later.part(0, 1, 1)}"]
    slips = [Slip(f"{table}/day=1", first, 1), Slip(f"{table}/day=3", later, 1)]
    receipts = [Receipt(1, table, 9, first, partitions=2), Receipt(2, f"{table}/day=3", 3, later)]
    assert losses(files, slips, receipts)

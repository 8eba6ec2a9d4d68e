"""Open bugs in reading tables, with Drumline or with another library."""

import shutil
import subprocess
import sys
from datetime import datetime
from types import SimpleNamespace

import msgspec
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import drumline as dl
from drumline.data.files import open_writers
from drumline.data.files.lost_partitions import losses
from drumline.data.files.receipts import Receipt
from drumline.data.files.slips import Slip
from drumline.data.files.written_names import WriteId
from drumline.data.write.destination import Destination
from drumline.data.write.staging import Staging
from drumline.data.write.turns import Claim
from drumline.launch import kept
from drumline.runtime.session import private_sessions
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


@is_open(pytest.fail.Exception, "a program that is not submitted has no log that its children share")
def test_a_read_in_a_plain_programs_child_counts(connected, tmp_path):
    write_days(tmp_path, [1])
    head = f"import drumline as dl, polars as pl\ntable = '{tmp_path}'\n"
    child = [sys.executable, "-c", head + "print(dl.read_parquet(table).collect().write_json())"]
    rows = pl.read_json(subprocess.check_output(child))
    connected.run(
        head + "dl.from_polars(pl.select(day=2, fare=1)).write_parquet(table, partitions=dict(day=[2]))"
    )
    with pytest.raises(dl.Error, match="would undo"):
        dl.from_polars(rows).write_parquet(tmp_path, partition_by="day", overwrite=True)


@is_open(AssertionError, "each step of a program that is not submitted is a job of its own")
def test_a_plain_runs_steps_keep_the_version_that_an_earlier_one_opened(connected):
    dl.range(3).keep("between-steps", days=1)
    program = """
    import drumline as dl
    from drumline.protocol.kept_messages import ListKept

    dl.step(lambda: dl.kept("between-steps"), name="before")

    @dl.step
    def later():
        session = dl.connect()
        [version] = session.run(session.leader.call(ListKept("between-steps")))
        print("is held:", session.caller.job in version.readers)
    """
    assert "is held: True" in connected.run(connected.write(program)).stdout


@is_open(pytest.fail.Exception, "the kernel answers only the file's owner, or a holder of CAP_LEASE")
def test_another_users_open_file_is_refused_without_the_right_to_ask(tmp_path, monkeypatch):
    monkeypatch.setattr(open_writers.OpenWriters, "_by_path", {})
    monkeypatch.setattr(open_writers, "_refusal_of_lease", lambda path: PermissionError())
    with (tmp_path / "a.csv").open("w"), pytest.raises(dl.InputError):
        open_writers.OpenWriters().check(str(tmp_path / "a.csv"))


@is_open(pytest.fail.Exception, "a key is believed to be the same on every night")
def test_a_split_by_row_numbers_is_refused():
    with pytest.raises(dl.PlanError):
        dl.range(9).with_row_index().split([0.5, 0.5], by="index", name="test")


@is_open(dl.InputError, "a further column stops each query of its file, so that none is lost in silence")
def test_a_column_of_an_unsampled_file_stops_no_query_that_leaves_it_out(tmp_path):
    (tmp_path / "a.csv").write_text("id\n1\n")
    (tmp_path / "b.csv").write_text("id,fare\n2,5\n")
    assert dl.read_csv(tmp_path, infer_schema_files=1).select("id").collect().height == 2


@is_open(dl.InputError, "the column's type is chosen from the samples")
def test_an_int96_time_of_the_year_9999_is_read_though_no_sample_has_one(tmp_path):
    for name, year in ("a", 2027), ("b", 9999):
        rows = pa.table({"at": [datetime(year, 12, 31)]})
        pq.write_table(
            rows, tmp_path / f"{name}.parquet", use_deprecated_int96_timestamps=True, store_schema=False
        )
    assert dl.read_parquet(tmp_path, infer_schema_files=1).collect().height == 2


@is_open(AssertionError, "PyArrow refuses a table whose files hold a key that their folders name")
def test_another_library_finds_a_key_in_the_partitions_own_folder(tmp_path):
    dl.range(2).with_columns(day=2).write_parquet(tmp_path / "day=2")
    assert "day" in pl.read_parquet(tmp_path / "day=2").columns


@is_open(AssertionError, "PyArrow takes such a folder for hidden, and Polars decodes no escaped key")
def test_pyarrow_reads_a_key_that_begins_with_an_underscore(tmp_path):
    dl.range(2).with_columns(_day=2).write_parquet(tmp_path, partition_by="_day")
    assert pq.read_table(tmp_path).num_rows == 2


@is_open(pl.exceptions.PolarsError, "a dead write of other partitions cannot be told from a slow one")
def test_polars_reads_a_table_after_a_named_write_has_died(tmp_path):
    write_days(tmp_path, [1])
    (dead := Staging(Destination(None), f"{tmp_path}/{WriteId('a0', 0).staging}")).open(
        msgspec.json.encode(Claim({"day": ("day=2",)}))
    )
    pl.select(fare=1).write_parquet(f"{dead.path}/a.staged")
    dl.from_polars(pl.select(day=3, fare=1)).write_parquet(tmp_path, partitions={"day": [3]})
    assert pl.read_parquet(tmp_path).height == 2


@is_open(dl.ClusterUnavailableError, "a folder that has grown serves no smaller cluster")
def test_a_private_cluster_finds_its_kept_rows_after_a_larger_one(tmp_path, monkeypatch):
    monkeypatch.setattr(kept, "_root", lambda: tmp_path)
    (first := next(kept.claims(2))).close()
    private_sessions.hold_kept_name(SimpleNamespace(dir=first.dir), "features", will_keep=True)
    monkeypatch.setattr(kept, "_nodes_in", lambda dir: 3 if dir == first.dir else 0)
    (later := next(kept.claims(2))).close()
    private_sessions.hold_kept_name(SimpleNamespace(dir=later.dir), "features", will_keep=False)


@is_open(pytest.fail.Exception, "it has the bytes of a row of a firm called Total")
def test_a_total_of_other_rows_than_the_files_is_refused(tmp_path):
    (tmp_path / "a.csv").write_text("shop,amount\nQuay,7\nMill,10\nTotal,30\n")
    with pytest.raises(dl.InputError):
        dl.read_csv(tmp_path).collect()

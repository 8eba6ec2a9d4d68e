"""No `write_parquet` undoes what another job has committed since this one read the table."""

import contextlib
import shutil

import polars as pl
import pytest

import drumline as dl
from drumline.runtime.replay import facts
from tests.support import fake_s3

pytestmark = pytest.mark.usefixtures("only_loopback", "connected")

ROWS = "dl.from_polars(pl.DataFrame(dict(id=[100], day=[{day}])))"
RIVALS = {
    "names it": ROWS + ".write_parquet('{table}', partitions=dict(day=[{day}]))",
    "writes its folder": ROWS + ".write_parquet('{table}/day={day}', overwrite=True)",
    "drops it": "dl.drop_partitions('{table}', dict(day=[{day}]))",
    "is a library": "pl.select(id=pl.lit(100, pl.Int64)).write_parquet('{table}/day={day}/a.parquet')",
}


@pytest.fixture
def table(tmp_path):
    dl.from_polars(pl.DataFrame({"id": [1, 2], "day": [1, 2]})).write_parquet(
        tmp_path / "t.parquet", partition_by="day"
    )
    return tmp_path / "t.parquet"


@pytest.fixture
def rival(connected, table):
    head = "import drumline as dl, polars as pl\n"
    return lambda day, how="names it": connected.run(head + RIVALS[how].format(table=table, day=day))


def put(rows, table, day=None):
    rows = dl.from_polars(rows) if isinstance(rows, pl.DataFrame) else rows
    rows = rows.filter(day=day) if day else rows
    rows.write_parquet(table, partition_by="day", overwrite=True, partitions=day and {"day": [day]})


def refusal():
    return pytest.raises(dl.Error, match="would undo that change")


@pytest.mark.parametrize("how", RIVALS)
def test_collected_rows_undo_no_change_to_their_partition(table, rival, how):
    old = dl.read_parquet(table).collect()
    rival(2, how)
    for _ in range(2):
        put(old, table, 1)
        dl.read_parquet(table).count()  # That is no new beginning for another day.
    for day in 2, None:
        with refusal():
            put(old, table, day)
    put(dl.read_parquet(table).collect(), table)


@pytest.mark.parametrize("below", ["", "/day=3"])
def test_nor_do_rows_that_rest_on_a_day_having_none(table, rival, below):
    with contextlib.suppress(dl.InputError):
        assert not dl.read_parquet(f"{table}{below}").filter(day=3).count()
    rival(3)
    with refusal():
        put(pl.DataFrame({"id": [3], "day": [3]}), table, 3)


@pytest.mark.parametrize("source", ["{}/**/*.parquet", "{}/day=2"])
def test_nor_do_they_beside_a_new_read(table, rival, source):
    old = dl.read_parquet(source.format(table), hive_partitioning=True).filter(day=2).collect()
    rival(2)
    with refusal():
        put(dl.concat([dl.read_parquet(table).filter(day=1), dl.from_polars(old)]), table)


def test_a_read_that_no_written_row_rests_on_refuses_nothing(table, rival):
    dl.read_parquet(table).filter(day=1).count()
    rival(2)
    put(dl.read_parquet(table).filter(day=2).collect(), table, 2)
    rival(1)
    put(dl.read_parquet(table).unique(), table)
    assert dl.read_parquet(table).collect()["id"].to_list() == [100, 100]


@pytest.mark.parametrize("odd", ["day=2.tmp", "archive/day=2"])
def test_a_file_that_the_read_left_out_is_no_change(table, odd):
    pl.select(id=pl.lit(7, pl.Int64)).write_parquet(table / odd / "a.parquet", mkdir=True)
    put(dl.read_parquet(table if odd.endswith("tmp") else table / "day=2").collect(), table)


@pytest.mark.parametrize("how", [each for each in RIVALS if each != "is a library"])
@pytest.mark.parametrize("source", ["files", "pattern", "folder around", "many tables"])
def test_rows_undo_no_commit_however_their_files_were_named(table, rival, source, how):
    others = [table.parent / f"other{at}" for at in range(17 * (source == "many tables"))]
    for each in others:
        pl.DataFrame({"id": [0]}).write_parquet(each / "day=1/a.parquet", mkdir=True)
    named = {"files": list(table.glob("*/*.parquet")), "pattern": table / "*/part-*.parquet"}
    named["folder around"] = table.parent
    old = dl.read_parquet(named.get(source, [table, *others]), hive_partitioning=True).collect()
    rival(2, how)
    put(old, table, 1)
    with refusal():
        put(old, table, 2)
    put(dl.read_parquet(table).collect(), table)


def test_a_write_of_the_folder_around_a_table_undoes_no_commit(table, rival):
    old = dl.read_parquet(table).collect()
    rival(2)
    with refusal():
        put(old, table.parent)


@pytest.mark.parametrize("first", ["inner", "outer"])
def test_a_jobs_own_write_around_or_within_a_table_is_no_change(table, first):
    folders = [table, table.parent][:: 1 if first == "inner" else -1]
    rows = dl.read_parquet(folders[0]).collect()
    for folder in folders[1], folders[0]:
        put(rows, folder)
    assert dl.read_parquet(folders[0]).count() == 2


@pytest.mark.parametrize(("deleted", "day"), [("", None), ("day=2", None), ("day=2", 2)])
def test_a_deletion_by_hand_is_no_commit(table, deleted, day):
    rows = dl.read_parquet(table).collect()
    shutil.rmtree(table / deleted)
    put(rows, table, day)
    assert dl.read_parquet(table).count() == 2


def test_a_read_counts_only_for_its_own_store(s3_store):
    with fake_s3.serve() as other:
        for store in s3_store, other:
            dl.range(2).write_parquet("s3://b/two-stores", storage_options=store.options())
        rows = dl.read_parquet("s3://b/two-stores", storage_options=s3_store.options()).collect()
        dl.from_polars(rows).write_parquet(
            "s3://b/two-stores", overwrite=True, storage_options=other.options()
        )


@pytest.mark.parametrize("lookup", ["lookup.parquet", "*p.parquet"])
def test_a_read_of_a_file_beside_a_table_is_no_new_read_of_that(table, rival, lookup):
    pl.DataFrame({"id": [1]}).write_parquet(table.parent / "lookup.parquet")
    put(old := dl.read_parquet(table).collect(), table)
    rival(2)
    dl.read_parquet(table.parent / lookup).collect()
    with refusal():
        put(old, table)


def test_a_querys_named_files_are_noted_as_one_read(table, rival):
    days = [dl.read_parquet(each, hive_partitioning=True) for each in table.glob("*/*.parquet")]
    old = dl.concat(days).collect()
    assert len(days) == 2 and len(facts.find("parquet", str(table.resolve()))) == 1
    rival(2)
    with refusal():
        put(old, table, 2)

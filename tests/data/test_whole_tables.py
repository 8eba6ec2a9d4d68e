"""A table that lacks rows is not read, and another format's table is not written over."""

import os
import shutil
from datetime import datetime

import duckdb
import pandas as pd
import polars as pl
import pytest

import drumline as dl
from drumline.data.operators import parquet
from drumline.s3 import client as s3_client
from tests.data.reading import read, write
from tests.data.test_folders import LOGS

pytestmark = pytest.mark.usefixtures("only_loopback", "connected")


@pytest.mark.parametrize("log", LOGS)
@pytest.mark.parametrize("target", [".", "table", "table/data", "table/data/day=1", "table/7f/new", "link"])
def test_another_formats_table_is_not_overwritten(tmp_path, log, target):
    write(tmp_path / "table" / log, "{}")
    pl.DataFrame({"n": [1]}).write_parquet(live := tmp_path / "table/data/day=1/a.parquet", mkdir=True)
    if target == "link":
        (tmp_path / "link").symlink_to(live.parent)
    with pytest.raises(dl.PlanError, match=f"table is .*{LOGS[log]}"):
        dl.range(5).write_parquet(tmp_path / target, overwrite=True)
    assert os.listdir(live.parent) == ["a.parquet"]


def test_a_delta_table_in_s3_is_not_overwritten(s3_store):
    s3_store.objects |= (table := {"t/_delta_log/0.json": b"{}", "t/day=1/a.parquet": b"PAR1"})
    for target in "t", "t/day=1", "t/scores/new":
        with pytest.raises(dl.PlanError, match="Delta Lake"):
            dl.range(5).write_parquet(f"s3://b/{target}", overwrite=True, storage_options=s3_store.options())
    assert s3_store.objects == table


@pytest.mark.parametrize("log", LOGS)
@pytest.mark.parametrize("source", ["table/7f", "table/7f/*.parquet", "links", "links/latest"])
def test_no_folder_of_another_formats_table_is_read(tmp_path, log, source):
    write(tmp_path / "table" / log, "{}")
    pl.select(n=1).write_parquet(tmp_path / "table/7f/a.parquet", mkdir=True)
    (tmp_path / "links").mkdir()
    (tmp_path / "links/latest").symlink_to(tmp_path / "table/7f")
    with pytest.raises(dl.InputError, match=f"table is .*{LOGS[log]}"):
        dl.read_parquet(tmp_path / source)


def test_a_users_own_metadata_is_no_tables_log(tmp_path):
    write(tmp_path / "metadata/trips.metadata.json", "{}")
    dl.range(5).write_parquet(tmp_path / "out/scores")
    assert dl.read_parquet(tmp_path / "out/scores").count() == 5


def by_day(days):
    return dl.from_polars(pl.DataFrame({"day": days, "n": days}))


def test_a_whole_copy_of_a_table_that_has_shrunk_is_read(tmp_path):
    for days in range(5), range(3):
        by_day(days).write_parquet(tmp_path / "table", partition_by="day", overwrite=True)
    by_day([2]).drop("day").write_parquet(tmp_path / "table/day=2", overwrite=True)
    assert dl.read_parquet(shutil.copytree(tmp_path / "table", tmp_path / "copy")).count() == 3


@pytest.mark.parametrize("source", ["", "*.parquet", "part-0000*"])
def test_a_table_that_lacks_a_file_is_refused(tmp_path, source):
    dl.range(40, blocks=4).write_parquet(tmp_path)
    assert dl.read_parquet(tmp_path / "part-0000[01]*").count() == 20
    (files := sorted(tmp_path.glob("*.parquet"))).pop(1).unlink()
    with pytest.raises(dl.InputError, match="3 of the 4 files"):
        dl.read_parquet(tmp_path / source)
    assert dl.read_parquet(files).count() == 30


def test_files_are_counted_by_partition(tmp_path):
    dl.range(60, blocks=2).with_columns(day=pl.col("id") % 3).write_parquet(tmp_path, partition_by="day")
    dl.drop_partitions(tmp_path, {"day": [0]})
    dl.range(5).write_parquet(tmp_path / "day=1", overwrite=True)
    assert dl.read_parquet(tmp_path).count() == 25
    next(tmp_path.glob("day=2/*.parquet")).unlink()
    with pytest.raises(dl.InputError, match="day=2 has 1 of the 2 files"):
        dl.read_parquet(tmp_path).count()
    assert dl.read_parquet(tmp_path / "day=1").count() == 5


def test_a_partition_of_0_5_0_is_whole_under_any_name(tmp_path):
    dl.range(6).with_columns(day=pl.col("id") % 2).write_parquet(tmp_path, partition_by="day")
    [part] = tmp_path.glob("day=1/*.parquet")
    part.rename(part.with_name("part-00001-0-2-0123456789abcdef.parquet"))
    (tmp_path / "latest").symlink_to("day=1")
    assert dl.read_parquet(tmp_path / "latest").count() == 3


def test_a_table_may_be_moved_and_copied_after_its_partitions_changed(tmp_path):
    dl.range(6).with_columns(day=pl.col("id") % 3).write_parquet(tmp_path / "new", partition_by="day")
    table = (tmp_path / "new").rename(tmp_path / "table")
    dl.range(5).write_parquet(table / "day=1", overwrite=True)
    assert dl.read_parquet(shutil.copytree(table, tmp_path / "copy")).count() == 9
    assert dl.read_parquet(table).count() == 9


@pytest.mark.parametrize("source", ["", "day=1", "*/*.csv"])
@pytest.mark.parametrize("is_an_append", [False, True])
def test_unfinished_spark_output_is_refused(tmp_path, source, is_an_append):
    write(tmp_path / "day=1/part-0.csv", "n\n1\n")
    write(tmp_path / "_temporary/0/_temporary/attempt_1/day=1/part-1.csv", "n\n2\n")
    if is_an_append:
        os.utime(write(tmp_path / "_SUCCESS", ""), (1000, 1000))
    with pytest.raises(dl.InputError, match="Spark or Hadoop job"):
        dl.read_csv(tmp_path / source).count()
    assert read(dl.read_csv(tmp_path / source, leftovers="skip")).height == 1


def test_a_glob_lists_only_its_prefix_and_still_sees_a_tables_log(s3_store):
    s3_store.objects |= {f"logs/{day}-{n}.csv": b"n\n1\n" for day in ("mon", "tue") for n in range(2)}
    assert dl.read_csv("s3://b/logs/tue-*.csv", storage_options=s3_store.options()).count() == 2
    assert not any("logs/mon-".startswith(each.key) for each in s3_store.requests if each.action == "LIST")
    s3_store.objects["logs/_delta_log/0.json"] = b"{}"
    with pytest.raises(dl.InputError, match="Delta Lake"):
        dl.read_csv("s3://b/logs/tue-*.csv", storage_options=s3_store.options())


def test_the_first_request_is_repeated_though_it_has_used_up_the_time(s3_store, monkeypatch):
    monkeypatch.setattr(s3_client, "FIRST_CONTACT_S", 0)
    monkeypatch.setattr(s3_client, "_answered", set())
    s3_store.objects["a.csv"] = b"n\n1\n"
    s3_store.refuse = lambda request: (404, "") if len(s3_store.requests) == 1 else None
    assert dl.read_csv("s3://b/*.csv", storage_options=s3_store.options()).columns == ["n"]


def test_a_functions_large_block_is_cut_into_files(tmp_path):
    rows = parquet.LARGEST_FILE_BYTES // 8 + 1000
    dl.range(1, blocks=1).map_batches(lambda _: pl.select(id=pl.int_range(rows))).write_parquet(tmp_path)
    assert len(list(tmp_path.glob("*.parquet"))) == 2
    assert dl.read_parquet(tmp_path).count() == rows


def test_a_partitions_folder_has_only_its_rows(tmp_path, s3_store):
    for days in range(4), range(3):
        by_day(days).write_parquet(tmp_path, partition_by="day", overwrite=True)
        by_day(days).write_parquet(
            "s3://b/t", partition_by="day", overwrite=True, storage_options=s3_store.options()
        )
    assert duckdb.sql(f"select count(*) from read_parquet('{tmp_path}/*/*')").fetchall() == [(3,)]
    assert [path.suffix for path in tmp_path.glob("*/*")] == [".parquet"] * 3
    assert [key[-8:] for key in s3_store.objects if key.count("/") == 2] == [".parquet"] * 3


@pytest.mark.parametrize("place", ["s3", "large groups"])
def test_duckdbs_version_2_is_read_where_arrow_decodes(tmp_path, s3_store, monkeypatch, place):
    hashes = "case when i < 200000 then i else (hash(i) >> 32)::bigint - 2147483648 end"
    rows = f"select i, ({hashes})::int as n, i::text as t from range(600000) t(i)"
    duckdb.sql(f"copy ({rows}) to '{tmp_path}/a' (format parquet, parquet_version v2)")
    s3_store.objects["a"] = (tmp_path / "a").read_bytes()
    monkeypatch.setattr("drumline.data.formats.parquet.reader.GROUP_BYTES", 0)
    monkeypatch.setattr("drumline.data.formats.parquet.reader.FRAME_BYTES", 1 << 17)
    rows = dl.read_parquet(
        "s3://b/a" if place == "s3" else tmp_path / "a", storage_options=s3_store.options()
    )
    assert read(rows, 1 << 20, ["n", "t"]).equals(pl.read_parquet(tmp_path / "a", columns=["n", "t"]))


@pytest.mark.parametrize(
    "values",
    [("New York", "San Jose"), (True, False), (datetime(2027, 1, 9), datetime(2027, 1, 8))],
)
def test_a_partition_is_not_written_again_under_another_spelling(tmp_path, s3_store, values):
    options = {"overwrite": True, "storage_options": s3_store.options()}
    rows, (old, new) = dl.from_polars(pl.DataFrame({"key": values, "day": 1, "n": 1}).head(1)), values
    for table in tmp_path, "s3://b/t":
        rows.write_parquet(table, partition_by=["key", "day"], **options)
        for below in "", "/day=1":
            with pytest.raises(dl.PlanError, match="the same partition"):
                rows.write_parquet(f"{table}/key={old}{below}", **options)
        for folder in f"key={old}/day=2", f"key={new}":
            rows.select("n").write_parquet(f"{table}/{folder}", **options)


@pytest.mark.parametrize("empty_day", [1, 2])
def test_a_partitioned_night_without_rows_leaves_the_table_readable(tmp_path, empty_day):
    for day in 1, 2, 3:
        rows = dl.range(4).with_columns(city=pl.col("id") % 2).filter(pl.col("id") < 4 * (day != empty_day))
        rows.write_parquet(tmp_path / f"day={day}", partition_by="city")
        assert dl.read_parquet(tmp_path / f"day={day}").collect().sort("id").equals(rows.collect())
        assert dl.read_parquet(tmp_path / f"day={day}").schema == rows.schema
    frames = [dl.read_parquet(tmp_path).collect(), pl.read_parquet(tmp_path), pd.read_parquet(tmp_path)]
    frames.append(duckdb.sql(f"from '{tmp_path}/**/*.parquet'").pl())
    assert [(each.shape, sum(each["city"])) for each in frames] == [((8, 3), 4)] * 4


def test_a_table_inside_another_is_judged_by_the_last_write_to_either(tmp_path):
    by_day([0]).write_parquet(tmp_path / "inner/day=0")
    for _ in range(3):
        by_day([0]).drop("day").write_parquet(tmp_path, overwrite=True)
    by_day([1, 2]).write_parquet(tmp_path / "inner/deeper", partition_by="day")
    assert dl.read_parquet(tmp_path / "inner").count() == 2
    next(tmp_path.glob("inner/deeper/day=1/*.parquet")).unlink()
    with pytest.raises(dl.InputError, match="day=1 has none of the files"):
        dl.read_parquet(tmp_path, hive_partitioning=False).count()


def test_so_it_does_with_a_key_of_any_type(tmp_path):
    types = [
        pl.String,
        pl.Categorical,
        pl.Enum(["a"]),
        pl.Boolean,
        pl.Date,
        pl.Time,
        pl.Datetime("ms", "Asia/Tokyo"),
    ]
    schema = {
        f"k{at}": each for at, each in enumerate([*types, pl.Decimal(5, 2), pl.Float32, pl.Null, pl.Int8])
    }
    rows = pl.DataFrame(schema=schema)
    dl.from_polars(rows).write_parquet(tmp_path / "day=1", partition_by=list(schema)[:-1])
    assert dl.read_parquet(tmp_path / "day=1").collect().schema == rows.schema


def test_an_empty_text_is_not_the_partition_of_nulls(tmp_path):
    dl.from_polars(pl.DataFrame({"city": [None, "Oslo"], "id": 1})).write_parquet(
        tmp_path, partition_by="city"
    )
    dl.range(1).write_parquet(tmp_path / "city=")
    assert dl.read_parquet(tmp_path).collect()["city"].sort().to_list() == [None, "", "Oslo"]


def test_none_is_the_partition_of_nulls_among_numbers(tmp_path):
    by_day([1, None]).write_parquet(tmp_path, partition_by="day")
    with pytest.raises(dl.PlanError, match="the same partition"):
        by_day([None]).write_parquet(tmp_path / "day=None")


def test_the_text_none_has_a_partition_beside_that_of_nulls(tmp_path):
    by_day(["Mon", None]).write_parquet(tmp_path, partition_by="day")
    by_day(["None"]).write_parquet(tmp_path / "day=None")
    assert dl.read_parquet(tmp_path).collect()["day"].to_list() == ["Mon", "None", None]


@pytest.mark.parametrize("name", ["t[1]", "t*", "t?"])
def test_a_folder_named_like_a_glob_is_itself_in_s3_too(s3_store, name):
    options = {"storage_options": s3_store.options()}
    dl.range(7).write_parquet("s3://b/t1", **options)
    assert dl.read_parquet(f"s3://b/{name}", **options).count() == 7
    dl.range(3).write_parquet(f"s3://b/{name}", **options)
    assert dl.read_parquet(f"s3://b/{name}", **options).count() == 3


def test_so_is_a_file(s3_store):
    s3_store.objects |= dict.fromkeys(["why?.csv", "why1.csv"], b"n\n1\n")
    assert dl.read_csv("s3://b/why?.csv", storage_options=s3_store.options()).count() == 1


@pytest.mark.parametrize("refusal", [(403, "AccessDenied"), (400, "InvalidObjectName")])
@pytest.mark.parametrize("glob", ["t/*.csv", "t/[ab].csv"])
def test_a_glob_is_read_though_the_store_refuses_it_as_a_name(s3_store, glob, refusal):
    s3_store.objects |= dict.fromkeys(["t/a.csv", "t/b.csv"], b"n\n1\n")
    s3_store.refuse = lambda request: refusal if glob in request.key else None
    assert dl.read_csv(f"s3://b/{glob}", storage_options=s3_store.options()).count() == 2

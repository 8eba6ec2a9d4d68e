"""A named partition is the same thing to a write as to a reader, whoever has written the table."""

import shutil
from datetime import date, datetime

import duckdb
import polars as pl
import pyarrow.parquet as pq
import pytest

import drumline as dl
from drumline.data.files.local import LocalStorage

pytestmark = pytest.mark.usefixtures("only_loopback", "connected")

WRITERS = {
    "pandas": lambda frame, path: frame.to_pandas(date_as_object=True).to_parquet(
        path, partition_cols=["day"]
    ),
    "pyarrow": lambda frame, path: pq.write_to_dataset(frame.to_arrow(), path, ["day"]),
    "duckdb": lambda frame, path: duckdb.from_arrow(frame.to_arrow()).to_parquet(
        str(path), partition_by=["day"]
    ),
    "polars": lambda frame, path: frame.write_parquet(path, partition_by="day"),
    "drumline": lambda frame, path: dl.from_polars(frame).write_parquet(path, partition_by="day"),
}
MIDNIGHTS = [datetime(2027, 1, day) for day in (1, 2)]


def made(path, writer, days):
    if writer == "pandas":
        pytest.importorskip("pandas")
    WRITERS[writer](pl.DataFrame({"day": days, "id": [1, 2]}), path := path / "trips")
    return path


def ids(path):
    return sorted(
        id for file in path.glob("day=*/*.parquet") for id in pl.read_parquet(file.read_bytes())["id"]
    )


def replace(path, day):
    dl.from_polars(pl.DataFrame({"day": [day], "id": [11]})).write_parquet(path, partitions={"day": [day]})


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize("day", [date(2027, 1, 1), "2027-01-01", MIDNIGHTS[0]], ids=repr)
def test_a_day_is_dropped_by_any_name_that_a_filter_finds(tmp_path, writer, day):
    dl.drop_partitions(table := made(tmp_path, writer, MIDNIGHTS), {"day": [day]})
    assert ids(table) == [2]


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize(
    "days",
    [MIDNIGHTS, [date(2027, 1, 1), date(2027, 1, 2)], [1.0, 2.5], ["01", "02"], ["München", "x"]],
    ids=str,
)
def test_a_partition_is_replaced_by_rows_of_its_type(tmp_path, writer, days):
    replace(table := made(tmp_path, writer, days), days[0])
    assert ids(table) == [2, 11]
    assert sorted(dl.read_parquet(table).collect()["id"]) == [2, 11]


@pytest.mark.parametrize("writer", ["pandas", "duckdb"])
@pytest.mark.parametrize(
    ("days", "day"),
    [
        (MIDNIGHTS, date(2027, 1, 1)),
        (MIDNIGHTS, "2027-01-01"),
        ([1.0, 2.5], 1),
        (["01", "02"], "1"),
        ([20270101, 20270102], date(2027, 1, 1)),
        (["01-02-2027", "02-01-2027"], date(2027, 1, 2)),
    ],
    ids=str,
)
def test_rows_of_another_type_never_lie_beside_the_old_ones(tmp_path, writer, days, day):
    with pytest.raises(dl.PlanError, match="types of the keys differ"):
        replace(table := made(tmp_path, writer, days), day)
    assert ids(table) == [1, 2]


def test_the_last_partitions_type_does_not_hide_an_earlier_one(tmp_path):
    replace(table := made(tmp_path, "drumline", MIDNIGHTS), "2027-01-09")
    with pytest.raises(dl.PlanError, match="types of the keys differ"):
        replace(table, "2027-01-01")


def test_texts_that_look_alike_stay_apart(tmp_path):
    replace(table := made(tmp_path, "drumline", ["1.1", "2"]), "1.10")
    assert ids(table) == [1, 2, 11]


@pytest.mark.parametrize("place", [".before", "_backup", "_temporary/0/task"])
def test_a_folder_that_readers_leave_out_is_no_partition(tmp_path, place):
    table = made(tmp_path, "drumline", [1, 2])
    for day in 1, 2:
        shutil.copytree(table / f"day={day}", table / place / f"day={day}")
    replace(table, 1)
    dl.drop_partitions(table, {"day": [2]})
    assert (ids(table), ids(table / place)) == ([11], [1, 2])


def test_a_reader_that_a_commit_overtakes_gets_its_rows(tmp_path, monkeypatch):
    table, real = made(tmp_path, "pyarrow", [1, 2]), LocalStorage.list
    rows = dl.read_parquet(table)

    def late(storage, folder, *more):
        if folder.endswith("day=2"):
            monkeypatch.undo()
            dl.from_polars(pl.select(day=3, id=pl.lit(2, pl.Int64))).write_parquet(
                table, partitions={"day": [2, 3]}
            )
        return real(storage, folder, *more)

    monkeypatch.setattr(LocalStorage, "list", late)
    assert sorted(rows.collect()["id"]) == [1, 2]


def test_a_sample_that_has_been_replaced_stops_no_query_of_another_day(tmp_path, monkeypatch):
    table, real = made(tmp_path, "drumline", [1, 2]), LocalStorage.open

    def late(storage, file):
        if "day=2" in file.path:
            monkeypatch.undo()
            replace(table, 2)
        return real(storage, file)

    monkeypatch.setattr(LocalStorage, "open", late)
    assert dl.read_parquet(table).filter(day=1).count() == 1


def test_letters_outside_ascii_name_a_folder_as_spark_does(tmp_path):
    table = made(tmp_path, "polars", ["München", "x"])
    replace(table, "München")
    assert [each.parent.name for each in table.glob("day=M*/*.parquet")] == ["day=München"]
    for found in (
        pq.read_table(made(tmp_path / "ours", "drumline", ["München", "x"]))["day"].to_pylist(),
        pl.read_parquet(tmp_path / "ours/trips")["day"],
    ):
        assert list(found) == ["München", "x"]


def test_a_key_in_a_zone_whose_offset_had_seconds_keeps_its_instant(tmp_path):
    days = pl.Series([datetime(1900, 1, 1), datetime(2027, 1, 1)]).dt.replace_time_zone("Europe/Paris")
    rows = dl.read_parquet(made(tmp_path, "drumline", days))
    assert rows.filter(pl.col("day") == pl.lit(days.to_physical()[0]).cast(days.dtype)).count() == 1


def test_a_folder_of_text_files_may_have_several_null_keys(tmp_path):
    null = "__HIVE_DEFAULT_PARTITION__"
    for day, hour in ("2027-01-01", 7), (null, null):
        (folder := tmp_path / f"day={day}/hour={hour}").mkdir(parents=True)
        (folder / "a.csv").write_text("id\n1\n")
    assert dl.read_csv(tmp_path).collect().rows() == [(1, date(2027, 1, 1), 7), (1, None, None)]


@pytest.mark.parametrize("format", ["parquet", "delta"])
def test_a_texts_bounds_are_not_compared_in_an_enums_order(tmp_path, format):
    getattr(pl.DataFrame({"level": ["high", "low"]}), f"write_{format}")(path := str(tmp_path / "levels"))
    is_low = pl.col("level") == pl.lit("low", pl.Enum(["low", "middle", "high"]))
    assert getattr(dl, f"read_{format}")(path).filter(is_low).count() == 1

"""Partitions are added, replaced and dropped by name, and one that is lost stops the queries that need it."""

import errno
import shutil
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime
from pathlib import Path
from zoneinfo import ZoneInfo

import duckdb
import pandas as pd
import polars as pl
import pytest

import drumline as dl
from drumline.data.files.lost_partitions import losses
from drumline.data.files.receipts import Receipt
from drumline.data.files.written_names import WriteId
from drumline.data.write.destination import Destination
from drumline.data.write.output_folder import Folder

pytestmark = pytest.mark.usefixtures("only_loopback", "connected")

day = pl.col("day")


class Table:
    def __init__(self, name, options=None):
        self.name, self.options = str(name), {"storage_options": options}
        self.files, self.path = (folder := Folder(self.name, options or {})).destination, folder.path

    def write(self, days, ids=None, below="", **options):
        rows = dl.from_polars(pl.DataFrame({"day": days, "id": days if ids is None else ids}))
        rows.write_parquet(self.name + below, **options, **self.options)

    def rows(self, below=""):
        return dl.read_parquet(self.name + below, **self.options)

    def ids(self, *tests, below=""):
        return sorted(self.rows(below).filter(True, *tests).collect()["id"])

    def drop(self, partitions):
        dl.drop_partitions(self.name, partitions, **self.options)

    def lose(self, below, only_rows=False):
        if not only_rows:
            return self.files.delete_folder(self.path + below)
        for entry in self.files.entries(self.path + below, recursive=True):
            if entry.path.endswith(".parquet"):
                self.files.delete(entry.path)


@pytest.fixture(params=["disk", "s3"])
def table(request, tmp_path):
    if request.param == "disk":
        return Table(tmp_path / "t")
    return Table("s3://b/t", request.getfixturevalue("s3_store").options())


def test_only_the_named_partitions_are_replaced(table):
    table.write([1, 2, 3], partition_by="day")
    with pytest.raises(dl.PlanError, match=r"partitions=\{'day': \[...\]\}.* all old partitions are deleted"):
        table.write([4], partition_by="day")
    table.write([2, 4], [20, 40], partitions={"day": [2, 3, 4]})
    assert table.rows().collect().rows() == [(1, 1), (2, 20), (4, 40)]


@pytest.mark.parametrize("options", [{"partitions": {"day": [2]}}, {"below": "/day=2", "overwrite": True}])
@pytest.mark.parametrize("late", [1, None])
def test_a_row_of_another_partition_is_refused_and_changes_nothing(table, options, late):
    table.write([1, 2], partition_by="day")
    with pytest.raises(dl.PlanError, match="a row belongs in day="):
        table.write([2, late], [20, 10], **options)
    assert table.ids() == [1, 2]


@pytest.mark.parametrize("overwrite", ["partitions", "no", 1, None, ["day"]])
def test_an_overwrite_that_is_no_bool_is_refused(tmp_path, overwrite):
    with pytest.raises(dl.PlanError, match="True or False"):
        dl.range(1).write_parquet(tmp_path, overwrite=overwrite)


@pytest.mark.parametrize(
    "partitions", [{}, ["day"], {"day": 1}, {"day": "12"}, {"day": []}, {"day": [1.5]}, {"n": [1]}]
)
def test_so_are_partitions_that_name_none(tmp_path, partitions):
    with pytest.raises(dl.PlanError):
        Table(tmp_path).write([1], partitions=partitions)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("values", "named"),
    [
        ([date(2027, 1, 1), date(2027, 1, 2)], "2027-01-02"),
        ([datetime(2027, 1, 1), datetime(2027, 1, 2, 3)], datetime(2027, 1, 2, 3)),
        (["01", "1"], 1),
        (["a/b", "New York"], "New York"),
        (["", None], None),
        ([None, ""], ""),
        ([0.5, 1.0], 1),
        ([False, True], True),
        (["a", "x" * 240], "x" * 240),
    ],
    ids=lambda each: repr(each)[:20],
)
def test_values_are_compared_in_their_columns_type(tmp_path, values, named):
    (table := Table(tmp_path)).write(values, [1, 2], partition_by="day")
    table.write(pl.Series(values)[1:], [3], partitions={"day": [named]})
    assert table.ids() == [1, 3]


def test_a_partition_is_replaced_under_any_spelling(tmp_path):
    (table := Table(tmp_path)).write([7], below="/day=07")
    table.write([7], [70], partitions={"day": [7]})
    assert table.ids() == [70]


def test_a_functions_keys_need_the_type_of_the_named_values(tmp_path):
    (table := Table(tmp_path)).write([1.0], [1], partition_by="day")
    rows = dl.range(1).map_batches(lambda _: pl.select(day=1.0, id=pl.lit(2, pl.Int64)))
    with pytest.raises(dl.PlanError, match="types of the keys"):
        rows.write_parquet(tmp_path, partitions={"day": [1]})
    rows.write_parquet(tmp_path, partitions={"day": [1.0]})
    assert table.ids() == [2]


@pytest.mark.parametrize("below", ["", "/month=1/day=1"])
def test_the_advice_names_every_key(tmp_path, below):
    dl.range(1).with_columns(month=1, day=1).write_parquet(tmp_path, partition_by=["month", "day"])
    options = {"overwrite": True} if below else {"partition_by": ["month", "day"]}
    with pytest.raises(dl.PlanError, match=r"partitions=\{'month': \[...\], 'day': \[...\]\}"):
        dl.range(1).with_columns(month=1, day=2).write_parquet(f"{tmp_path}{below}", **options)


@pytest.mark.parametrize(
    ("old", "new"), [(1.0, 1), ("007", 7), (7, "07"), (datetime(2027, 1, 1), date(2027, 1, 1))]
)
def test_a_key_of_another_type_neither_doubles_a_partition_nor_replaces_another(table, old, new):
    table.write([old], [1], partition_by="day")
    with pytest.raises(dl.PlanError, match="types of the keys"):
        table.write([new], [2], partitions={"day": [new]})
    assert table.ids() == [1]


@pytest.mark.parametrize(
    ("values", "named", "left"),
    [
        (["7", "007"], [7], [2]),
        ([1.0, 2.0], [1], [2]),
        ([None, 1], [None], [2]),
        ([datetime(2027, 1, 1), datetime(2027, 1, 2)], [date(2027, 1, 1)], [2]),
        ([date(2027, 1, 1), date(2027, 1, 2)], pd.date_range("2027-01-01", periods=1), [2]),
        ([1, 2], [], [1, 2]),
    ],
    ids=lambda each: repr(each)[:20],
)
def test_a_drop_compares_values_in_the_tables_type(table, values, named, left):
    table.write(values, [1, 2], partition_by="day")
    table.drop({"day": named})
    assert table.ids() == left


@pytest.mark.parametrize(
    ("value", "named"),
    [
        (20270101, date(2027, 1, 1)),
        (date(2027, 1, 1), datetime(2027, 1, 1, 3)),
        (datetime(2027, 1, 1, tzinfo=ZoneInfo("Europe/Oslo")), datetime(2027, 1, 1)),
    ],
)
def test_a_drop_that_could_delete_nothing_is_refused(tmp_path, value, named):
    (table := Table(tmp_path / "t")).write([value], [1], partition_by="day")
    with pytest.raises(dl.PlanError, match=r"is no partition of|need a time zone"):
        table.drop({"day": [named]})
    (tmp_path / "texts/day=1").mkdir(parents=True)
    (tmp_path / "texts/day=1/a.csv").write_text("n\n1\n")
    with pytest.raises(dl.PlanError, match="only files that end in"):
        dl.drop_partitions(tmp_path / "texts", {"day": [1]})


def test_a_day_is_replaced_with_all_its_cities_or_a_city_in_one_day(table):
    def write(rows, **partitions):
        rows = dl.from_polars(pl.DataFrame(rows, ["day", "city", "id"], orient="row"))
        rows.write_parquet(table.name, partition_by=["day", "city"], partitions=partitions, **table.options)

    write([(1, "a", 1), (1, "b", 2), (2, "a", 3), (2, "b", 4)], day=[1, 2])
    write([(1, "c", 5)], day=[1])
    with pytest.raises(dl.PlanError, match="pairs or all combinations"):
        write([(1, "b", 7), (2, "a", 8)], day=[1, 2], city=["b", "a"])
    with pytest.raises(dl.PlanError, match="does not name 'day'"):
        write([(1, "a", 7)], city=["a"])
    write([(2, "a", 6)], day=[2], city=["a"])
    assert table.ids() == [4, 5, 6]
    with pytest.raises(dl.PlanError, match="the table's own keys"):
        table.write([3], partitions={"day": [3]})
    table.lose("/day=2/city=b")
    assert table.ids(pl.col("city") != "b") == [5, 6]
    with pytest.raises(dl.InputError, match="day=2/city=b has none"):
        table.ids(below="/day=2")
    table.drop({"city": ["b", "c"]})
    assert table.ids() == [6]


def test_nights_without_rows_leave_a_table_that_all_libraries_read(tmp_path):
    table, none = Table(tmp_path), pl.Series([], dtype=pl.Int64)
    table.write(none, partition_by="day")
    for night, days in enumerate([none, [1], none]):
        table.write(days, partitions={"day": [night]})
    frames = [table.rows().collect(), pl.read_parquet(tmp_path), pd.read_parquet(tmp_path)]
    assert [each.shape for each in [*frames, duckdb.sql(f"from read_parquet('{tmp_path}/*/*')").pl()]] == [
        (1, 2)
    ] * 4


def test_a_partition_is_rewritten_from_its_own_rows(table):
    table.write([1, 2], partition_by="day")
    rows = table.rows().filter(day=2).with_columns(id=pl.col("id") * 10)
    rows.write_parquet(table.name, partitions={"day": [2]}, **table.options)
    assert table.ids() == [1, 20]


@pytest.mark.parametrize("has_column", [False, True])
def test_a_partitions_columns_do_not_depend_on_its_writer(tmp_path, has_column):
    Table(tmp_path).write([1], partition_by="day")
    dl.from_polars(pl.DataFrame({"day": [2], "id": 2})[:, not has_column :]).write_parquet(tmp_path / "day=2")
    window = [tmp_path / "day=1", tmp_path / "day=2"]
    for options in {}, {"missing_columns": "insert"}:
        assert dl.read_parquet(window, **options).collect().rows() == [(1, 1), (2, 2)]
    assert pd.read_parquet(tmp_path).shape == (2, 2)


@pytest.mark.parametrize("columns", [["day", "id"], ["id"]])
def test_without_hive_partitioning_rows_have_the_columns_that_they_were_written_with(tmp_path, columns):
    rows = pl.DataFrame({"day": [2], "id": 7}).select(columns)
    dl.from_polars(rows).write_parquet(tmp_path / "by folder/day=2")
    dl.from_polars(rows).write_parquet(tmp_path / "by key", partition_by=columns[:-1] or None)
    for folder in "by folder", "by key":
        assert dl.read_parquet(tmp_path / folder, hive_partitioning=False).collect().equals(rows)


@pytest.mark.parametrize("only_rows", [False, True])
@pytest.mark.parametrize("way", ["together", "by name", "to its folder"])
def test_a_lost_partition_stops_only_the_queries_that_would_read_it(table, way, only_rows):
    table.write([0, 1, 2] if way == "together" else [0, 2], partition_by="day")
    if way != "together":
        table.write([1], **({"partitions": {"day": [1]}} if way == "by name" else {"below": "/day=1"}))
    table.lose("/day=1", only_rows)
    table.write([3], partitions={"day": [3]})
    for tests, below in (
        ([], ""),
        ([day < 2], ""),
        ([pl.col("id") > 1], ""),
        ([], "/*/*.parquet"),
        ([], "/**"),
    ):
        with pytest.raises(dl.InputError, match=r"day=1 has none .*dl.drop_partitions"):
            table.ids(*tests, below=below)
    assert table.ids(day >= 2) == table.ids(below="/day=[23]") == [2, 3]
    assert table.ids(below="/day=0") == [0]
    table.drop("missing" if only_rows else {"day": [1]})
    assert table.ids() == [0, 2, 3]


def test_so_does_one_that_a_copy_lacks(tmp_path):
    Table(tmp_path / "t").write([0, 1], partition_by="day")
    shutil.copytree(tmp_path / "t", tmp_path / "copy", ignore=shutil.ignore_patterns("day=1"))
    with pytest.raises(dl.InputError, match="copy/day=1 has none"):
        Table(tmp_path / "copy").rows().count()


def test_so_does_one_for_a_write_of_its_rows_and_for_a_task(tmp_path):
    (table := Table(tmp_path / "t")).write([0, 1], partition_by="day")
    table.lose("/day=1")
    with pytest.raises(dl.InputError, match="day=1 has none"):
        table.rows().write_parquet(table.name, partition_by="day", overwrite=True)
    with pytest.raises(dl.Error, match="day=1 has none"):
        dl.get(dl.remote(lambda rows: rows.count()).remote(table.rows()))


def test_a_partition_may_be_replaced_by_hand_and_renamed_with_one_call(tmp_path):
    (table := Table(tmp_path)).write([0, 1, 2], partition_by="day")
    next(tmp_path.glob("day=0/*")).rename(tmp_path / "day=0/mended.parquet")
    (tmp_path / "day=1").rename(tmp_path / "day=7")
    table.drop("missing")
    assert table.ids(day == 7) == [1] and table.ids() == [0, 1, 2]
    table.lose("/day=7")
    with pytest.raises(dl.InputError, match="day=7 has none"):
        table.ids()


@pytest.mark.parametrize("cause", [errno.EACCES, errno.EROFS])
def test_a_partition_is_written_though_its_tables_folder_is_closed_to_the_writer(
    tmp_path, monkeypatch, cause
):
    def write(files, path, data, perform=Destination.write):
        if Path(path).parent == tmp_path:
            raise OSError(cause, "refused")
        perform(files, path, data)

    monkeypatch.setattr(Destination, "write", write)
    (table := Table(tmp_path)).write([1], below="/day=1")
    assert table.ids() == [1]


def test_a_training_loop_writes_a_partition_in_each_epoch(tmp_path):
    def fit(gang):
        for number, epoch in enumerate(gang.epochs(2)):
            for _ in epoch.batches(2):
                pass
            dl.range(1).write_parquet(tmp_path / f"day={number}")

    dl.train(fit, dl.range(4), workers=1)
    (table := Table(tmp_path)).lose("/day=0")
    assert table.ids(day == 1) == [0]
    with pytest.raises(dl.InputError, match="day=0 has none"):
        table.ids()


def test_dropping_deletes_the_named_partitions_and_no_others(table):
    table.write([0, 1, 2], partition_by="day")
    for _ in range(2):
        table.drop({"day": range(-5, 2)})
    assert table.ids() == [2] and not table.files.entries(f"{table.path}/day=0")
    with pytest.raises(dl.PlanError, match="not 'night'"):
        table.drop({"night": [2]})
    with pytest.raises(dl.PlanError, match="no table"):
        dl.drop_partitions(f"{table.name}s", "missing", **table.options)


def test_days_are_written_and_dropped_side_by_side(table):
    table.write([0, 1], partition_by="day")
    with ThreadPoolExecutor(5) as threads:
        calls = [threads.submit(table.write, [n], [n * 10], partitions={"day": [n]}) for n in (1, 2, 3)]
        calls += [threads.submit(table.drop, each) for each in ({"day": [0]}, "missing")]
    assert [call.exception() for call in calls] == [None] * 5 and table.ids() == [10, 20, 30]


@pytest.fixture
def old(tmp_path):
    """In `days`, an overwrite has emptied day 4, and day 2 was written again by itself."""
    shutil.unpack_archive(Path(__file__).parents[1] / "formats/tables-0.7.0.tar.gz", tmp_path)
    return tmp_path


def as_of(release, folder):
    for path in list(folder.rglob(".drumline-*")):
        if release == "0.5.0" or (release == "0.6.0" and "slip" in path.name):
            path.unlink()
    for path in list(folder.rglob("part-*")) if release == "0.5.0" else ():
        fields = path.name.split("-")
        path.rename(path.with_name("-".join(fields[:4] + fields[5:])))
    return Table(folder)


@pytest.mark.parametrize("release", ["0.6.0", "0.7.0"])
def test_old_tables_open_whole(old, release):
    ids = {"days": [0, 1, 2, 3], "cities": [0, 1, 2, 3, 4, 5], "mended": [0, 2, 4, 9]}
    assert {name: as_of(release, old / name).ids() for name in ids} == ids


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0", "0.7.0"])
@pytest.mark.parametrize("only_rows", [False, True])
@pytest.mark.parametrize("is_added_to", [False, True])
def test_an_old_table_that_lacks_a_partition_is_refused_until_that_is_dropped(
    old, release, only_rows, is_added_to
):
    table = as_of(release, old / "cities")
    assert table.ids() == list(range(6)) and table.ids(below="/day=0") == [0, 2, 4]
    table.lose("/day=1/city=1", only_rows)
    if is_added_to:
        rows = dl.range(1).select(id=pl.col("id") + 6, day=pl.col("id") + 2, city="id")
        rows.write_parquet(table.name, partition_by=["day", "city"], partitions={"day": [2]})
        assert table.ids(below="/day=2") == [6]
    for below in "", "/*/*/*.parquet":
        with pytest.raises(dl.InputError, match="drop_partitions"):
            table.ids(below=below)
    table.drop("missing")
    assert table.ids() == [0, 2, 3, 4, 5] + [6] * is_added_to
    table.lose("/day=1")
    assert table.ids(day == 0) == [0, 2, 4]
    with pytest.raises(dl.InputError, match="day=1 has none"):
        table.ids()


def test_so_is_one_that_lacks_the_only_partition_of_a_write_of_0_7_0(old):
    table = Table((old / "mended/day=1").rename(old / "of one city"))
    dl.from_polars(pl.select(id=8)).write_parquet(f"{table.name}/city=3")
    assert table.ids() == [8, 9]
    table.lose("/city=0")
    with pytest.raises(dl.InputError, match="lacks some"):
        table.ids()
    table.drop("missing")
    assert table.ids() == [8]


@pytest.mark.parametrize("is_named_first", [False, True])
def test_a_partition_of_0_5_0_that_has_lost_one_of_its_files_is_refused(tmp_path, is_named_first):
    for index, key in enumerate([1, 1, 3]):
        name = f"day={key}/part-{index:05}-0-3-7c0c28aa30433e00.parquet"
        pl.select(id=index).write_parquet(tmp_path / name, mkdir=True)
    if is_named_first:
        Table(tmp_path).drop("missing")
    next(tmp_path.glob("day=1/*")).unlink()
    for below in "", "/day=1":
        with pytest.raises(dl.InputError, match="lacks some"):
            Table(tmp_path).ids(below=below)


@pytest.mark.parametrize("folders", [("", "", ""), ("day=1", "day=2", "day=3"), ("day=1", "day=1", "day=2")])
def test_a_gap_in_the_numbers_of_a_table_of_0_4_0_is_a_lost_file(tmp_path, folders):
    paths = [tmp_path / folder / f"part-{at:05}-0-7c0c28aa.parquet" for at, folder in enumerate(folders)]
    for path in paths:
        pl.select(n=1).write_parquet(path, mkdir=True)
    assert dl.read_parquet(tmp_path).count() == 3
    assert dl.read_parquet(paths[2].parent).count() == folders.count(folders[2])
    paths.pop(1).unlink()
    with pytest.raises(dl.InputError, match="that write_parquet put there"):
        dl.read_parquet(tmp_path).count()
    assert dl.read_parquet(paths).count() == 2


def test_a_table_of_0_5_0_without_partitions_is_counted(tmp_path):
    pl.select(n=1).write_parquet(tmp_path / "part-00000-0-2-0123456789abcdef.parquet")
    with pytest.raises(dl.InputError, match="1 of the 2 files"):
        dl.read_parquet(tmp_path)


@pytest.mark.parametrize("ending", ["7c0c28aa", "3-7c0c28aa30433e00"], ids=["0.4.0", "0.5.0"])
@pytest.mark.parametrize("way", ["named", "folder"])
def test_an_old_table_is_read_after_one_partition_is_written_again(tmp_path, way, ending):
    for day in range(3):
        pl.select(n=1).write_parquet(tmp_path / f"day={day}/part-{day:05}-0-{ending}.parquet", mkdir=True)
    if way == "folder":
        dl.from_polars(pl.select(n=5)).write_parquet(tmp_path / "day=1", overwrite=True)
    else:
        rows = dl.from_polars(pl.select(n=5, day=1))
        rows.write_parquet(tmp_path, partition_by="day", overwrite=True, partitions={"day": [1]})
    assert sorted(dl.read_parquet(tmp_path).collect()["n"]) == [1, 1, 5]


@pytest.mark.parametrize(("later", "is_whole"), [("day=1", True), ("day=1/city=0", False)])
def test_the_count_of_0_6_0_on_s3_holds_until_an_outer_partition_is_written_again(later, is_whole):
    old, new, table = WriteId("a" * 16, 0), WriteId("b" * 16, 0), "s3://b/t"
    files = [f"{table}/day=0/city=0/{old.part(0, 3, 1)}", f"{table}/day=1/city=0/{new.part(0, 1, 1)}"]
    receipts = [Receipt(1, table, 9, old, partitions=3), Receipt(2, f"{table}/{later}", 3, new)]
    assert (not losses(files, [], receipts)) == is_whole


@pytest.mark.parametrize("ending", ["7c0c28aa", "3-7c0c28aa30433e00"], ids=["0.4.0", "0.5.0"])
def test_a_filter_does_not_hide_the_lost_partition_of_an_old_table(tmp_path, ending):
    paths = [tmp_path / f"day={day}/part-{day:05}-0-{ending}.parquet" for day in range(3)]
    for path in paths:
        pl.select(n=1).write_parquet(path, mkdir=True)
    assert dl.read_parquet(tmp_path).filter(day=7).count() == 0
    for remove in paths[1].unlink, paths[1].parent.rmdir:
        remove()
        for days in [1], [0, 1]:
            with pytest.raises(dl.InputError, match="lacks some"):
                dl.read_parquet(tmp_path).filter(pl.col("day").is_in(days)).count()


def write_hour(table, day, hour, below=0):
    """Through the table's folder, or one that lies so many levels below it."""
    keys, rows = [("day", day), ("hour", hour)], dl.from_polars(pl.select(day=day, hour=hour, delay=5))
    folder = table.joinpath(*(f"{key}={value}" for key, value in keys[:below]))
    rows.write_parquet(folder, partitions={key: [value] for key, value in keys[below:]} or None)


@pytest.mark.parametrize("below", [0, 1, 2])
def test_a_new_hour_does_not_hide_the_loss_of_its_day(connected, tmp_path, below):
    for day, hour in (1, 23), (2, 0), (2, 1):
        write_hour(tmp_path, day, hour, below)
    shutil.rmtree(tmp_path / "day=2")
    with pytest.raises(dl.Error, match=r"day=2.*drop_partitions"):
        write_hour(tmp_path, 2, 3, below)
        dl.read_parquet(tmp_path).filter(day=2).count()
    assert dl.read_parquet(tmp_path).filter(day=1).count() == 1
    dl.drop_partitions(tmp_path, "missing")
    write_hour(tmp_path, 2, 3, below)
    assert dl.read_parquet(tmp_path).count() == 2


def test_a_partition_that_a_drop_inside_it_has_emptied_is_not_lost(connected, tmp_path):
    for day, hour in (1, 0), (1, 1), (2, 0):
        write_hour(tmp_path, day, hour)
    for hour in 0, 1:
        dl.drop_partitions(tmp_path / "day=1", {"hour": [hour]})
        assert dl.read_parquet(tmp_path).count() == 2 - hour


def test_a_writer_knows_that_s3_keeps_no_folder_of_an_emptied_partition():
    first, later = WriteId("a" * 16, 0), WriteId("b" * 16, 0)
    files = [f"b/t/day=2/city={city}/{first.part(city, 4, 1)}" for city in (2, 3)]
    files.append(f"b/t/day=1/city=2/{later.part(0, 1, 1)}")
    receipts = [Receipt(1, "b/t", 9, first, partitions=4), Receipt(2, "b/t/day=1", 3, later)]
    assert losses(files, [], receipts) and not losses(files, [], receipts, on_s3=True)

"""`write_delta` gives each reader the rows that were meant, or changes nothing."""

import contextlib
import json
import os
import shutil
from datetime import UTC, date, datetime
from decimal import Decimal
from functools import partial
from random import Random

import deltalake
import duckdb
import polars as pl
import pyarrow as pa
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data import codes
from drumline.data.lake.delta_log import Version
from tests.data.lake.tables import add_deletion_vector, commit

pytestmark = [
    pytest.mark.usefixtures("only_loopback", "connected"),
    pytest.mark.filterwarnings("ignore:The pyarrow engine"),
]


def trips(*rows):
    return pl.DataFrame(rows, {"trip": pl.Int64, "day": pl.Int64, "minutes": pl.Int64}, orient="row")


FIRST = (1, 1, 10), (2, 1, 20), (3, 2, 30)


@pytest.fixture
def table(tmp_path):
    deltalake.write_deltalake(path := tmp_path / "trips", trips(*FIRST), partition_by="day")
    return path


def write(frame, path, **options):
    dl.from_polars(frame).write_delta(path, **options)


def readings(path, predicate="true"):
    opened, test = deltalake.DeltaTable(path), pl.sql_expr(predicate)
    own_engine = deltalake.QueryBuilder().register("t", opened).execute(f"select * from t where {predicate}")
    yield pl.DataFrame(pa.table(own_engine.read_all()))
    yield dl.read_delta(path).filter(test).collect()
    yield pl.scan_delta(str(path)).filter(test).collect()
    yield duckdb.from_arrow(opened.to_pyarrow_dataset()).filter(predicate).pl()


def rows_of(path):
    first, *others = (sorted(each.select("trip", "day", "minutes").rows()) for each in readings(path))
    assert others == [first] * 3
    return first


def files_of(path):
    return {each for each in path.rglob("*") if each.is_file()}


def live_files(path):
    return set(deltalake.DeltaTable(path).file_uris())


def before_the_commit(monkeypatch, rival):
    real, rivals = Version.commit, [rival]
    monkeypatch.setattr(Version, "commit", lambda *all: (rivals and rivals.pop()(), real(*all)))


@pytest.mark.parametrize(
    ("options", "new", "expected"),
    [
        ({"mode": "append"}, [(1, 1, 10), (4, 3, 40)], [FIRST[0], *FIRST, (4, 3, 40)]),
        ({"mode": "append"}, [], FIRST),
        ({"mode": "overwrite"}, [(4, 3, 40)], [(4, 3, 40)]),
        ({"mode": "overwrite", "partitions": {"day": [1, 3]}}, [(4, 3, 40)], [FIRST[2], (4, 3, 40)]),
        ({"mode": "overwrite", "partitions": {"day": ["2"]}}, [], FIRST[:2]),
        ({"mode": "merge", "on": "trip"}, [(1, 5, 11), (4, 2, 40)], [(1, 5, 11), *FIRST[1:], (4, 2, 40)]),
        (
            {"mode": "merge", "on": ["trip", "day"]},
            [(1, 2, 5), (2, 1, 6)],
            [FIRST[0], (1, 2, 5), (2, 1, 6), FIRST[2]],
        ),
        ({"mode": "merge", "on": "trip"}, [], FIRST),
    ],
)
def test_each_mode_makes_one_commit(table, options, new, expected):
    write(trips(*new), table, **options)
    assert rows_of(table) == list(expected) and deltalake.DeltaTable(table).version() == 1


@pytest.mark.parametrize("options", [{}, {"mode": "append"}, {"mode": "merge", "on": "trip"}])
def test_any_mode_creates_a_table_even_of_a_functions_rows(tmp_path, options):
    dl.from_polars(trips(*FIRST)).map_batches(lambda f: f).write_delta(
        tmp_path, partition_by="day", **options
    )
    assert rows_of(tmp_path) == list(FIRST) and deltalake.DeltaTable(tmp_path).version() == 0


def test_a_merge_rewrites_only_the_files_that_hold_its_keys(tmp_path):
    for ids in (1, 5), (2, 4), (3, 6):
        write(trips(*((id, 1, 0) for id in ids)), tmp_path, mode="append")
    before = sorted(live_files(tmp_path))
    write(trips((4, 1, 9)), tmp_path, mode="merge", on="trip")
    assert set(before) - live_files(tmp_path) == {before[1]}
    assert dl.read_delta(tmp_path).collect()["trip"].to_list() == [1, 5, 3, 6, 2, 4]


@pytest.mark.parametrize("grouped", [False, True])
def test_a_merge_takes_many_blocks(tmp_path, grouped):
    dl.range(3000, 6).with_columns(v=0).write_delta(tmp_path)
    rows = dl.range(2000, 5).select(id=pl.col("id") * 2, v=1)
    (rows.repartition(by="id").sort("v") if grouped else rows).write_delta(tmp_path, mode="merge", on="id")
    expected = [(id, 1 - id % 2) for id in range(4000) if id < 3000 or id % 2 == 0]
    assert sorted(pl.read_delta(str(tmp_path)).rows()) == expected


def test_a_merge_opens_no_other_partition_if_its_key_names_them(table):
    [os.remove(each) for each in live_files(table) if "day=2" in each]
    write(trips((3, 1, 0), (9, 3, 0)), table, mode="merge", on=["trip", "day"])
    with pytest.raises(dl.Error, match="day=2"):
        write(trips((3, 1, 0)), table, mode="merge", on="trip")


def test_rows_are_read_in_the_order_in_which_they_were_written(tmp_path):
    for start in 0, 3000:
        dl.range(3000, 30).select(pl.col("id") + start).write_delta(tmp_path, mode="append")
    assert dl.read_delta(tmp_path).collect()["id"].to_list() == list(range(6000))


@pytest.mark.parametrize(
    ("frame", "options", "message"),
    [
        (trips(FIRST[0]), {}, "already has rows"),
        (trips(FIRST[0]), {"mode": "upsert"}, "mode must be"),
        (trips(FIRST[0]), {"mode": "merge"}, "needs the key"),
        (trips(FIRST[0]), {"mode": "merge", "on": "id"}, "on names 'id'"),
        (trips((1, 1, 1), (1, 2, 1)), {"mode": "merge", "on": "trip"}, "2 rows have the key {'trip': 1}"),
        (trips((None, 1, 1)), {"mode": "merge", "on": "trip"}, "a null matches nothing"),
        (trips(FIRST[0]), {"mode": "append", "partitions": {"day": [1]}}, "needs mode='overwrite'"),
        (trips(*FIRST), {"mode": "overwrite", "partitions": {"day": [1]}}, "a row belongs in {'day': 2}"),
        (trips(), {"mode": "overwrite", "partitions": {"day": []}}, "has no values"),
        (trips(), {"mode": "overwrite", "partitions": {}}, "must be like"),
        (trips(), {"mode": "overwrite", "partitions": {"trip": [1]}}, "partition_by does not"),
        (trips(), {"mode": "append", "partition_by": "trip"}, "partitions are by"),
        (trips().drop("minutes"), {"mode": "append"}, "lack the table's column"),
        (trips().with_columns(more=1), {"mode": "overwrite"}, "no column 'more'"),
        (trips().cast({"minutes": pl.String}), {"mode": "append"}, "Cast it"),
        (trips(FIRST[0]).with_columns(minutes=0.5), {"mode": "append"}, "cannot hold exactly"),
        (trips(FIRST[0]).with_columns(trip=1.5), {"mode": "merge", "on": "trip"}, "cannot hold exactly"),
    ],
)
def test_a_bad_call_changes_nothing(table, frame, options, message):
    before = files_of(table)
    with pytest.raises((dl.PlanError, dl.TaskError), match=message):
        write(frame, table, **options)
    assert files_of(table) == before


def test_a_folder_of_other_files_does_not_become_a_table(table, tmp_path):
    with pytest.raises(dl.PlanError, match="is inside"):
        write(trips(), table / "day=1")
    (table / "_delta_log").rename(tmp_path / "log")
    with pytest.raises(dl.PlanError, match="is no Delta table"):
        write(trips(), table, mode="append")


def test_types_keep_their_values(tmp_path):
    noon = datetime(2027, 1, 1, 12, 0, 0, 5)
    frame = pl.DataFrame(
        [
            pl.Series("small", [255, None], pl.UInt8),
            pl.Series("kind", ["a", None], pl.Categorical),
            pl.Series("naive", [noon, None], pl.Datetime("ns")),
            pl.Series("zoned", [noon, None]).dt.replace_time_zone("Asia/Tokyo"),
            pl.Series("price", [Decimal("-1.50"), None], pl.Decimal(5, 2)),
            pl.Series("vector", [[1.5, float("nan")], None], pl.Array(pl.Float32, 2)),
            pl.Series(
                "inner",
                [{"a": [1], "b": "x"}, None],
                pl.Struct({"a": pl.List(pl.UInt32), "b": pl.Categorical}),
            ),
            pl.Series("pairs", [{"a": 1}, None], pl.Map(pl.String, pl.Int8)),
            pl.Series("bytes", [b"\xff", None]),
        ]
    )
    write(frame.head(1), tmp_path)
    write(frame.tail(1).with_columns(small=None), tmp_path, mode="append")
    write(frame.head(1), tmp_path, mode="merge", on=["kind", "zoned"])
    types = dl.read_delta(tmp_path).schema
    assert types["small"] == pl.Int16
    for each in readings(tmp_path):
        assert_frame_equal(each.cast(dict(types)), frame.cast(dict(types)), check_row_order=False)
    assert dl.read_delta(tmp_path).collect()["zoned"].max() == datetime(2027, 1, 1, 3, 0, 0, 5, UTC)


@pytest.mark.parametrize(
    ("column", "message"),
    [
        (pl.Series([2**63], dtype=pl.UInt64), "cannot hold"),
        (pl.Series([1]).cast(pl.Datetime("ns")), "cannot hold"),
        (pl.Series([[1]]).cast(pl.List(pl.Duration)), "which Delta Lake lacks"),
        (pl.Series([None]), "which Delta Lake lacks"),
        (pl.Series([{"id": 1, "Id": 2}]), "letter case"),
    ],
)
def test_a_value_that_a_table_cannot_hold_is_refused(tmp_path, column, message):
    with pytest.raises(dl.PlanError, match=message):
        write(column.to_frame("a"), tmp_path)
    assert not files_of(tmp_path)


@pytest.mark.parametrize(
    "values",
    [
        ["a b", "50%", "%20", "a/b=c", "é?#+", "..", "x.tmp", "007", "null", " ", None],
        [date(2027, 1, 1), date(1969, 12, 31), None],
        [datetime(2027, 1, 1, 1, 2, 3, 4), datetime(2027, 1, 1)],
        [datetime(2027, 1, 1, 1, 2, 3, 4, UTC), datetime(2027, 1, 1, tzinfo=UTC)],
        [True, False, None],
        [-1, 0, None],
    ],
    ids=lambda values: str(values[0]),
)
def test_odd_partitions_are_written_read_and_replaced(tmp_path, values):
    frame = pl.DataFrame({"day": values, "trip": range(len(values)), "minutes": 1})
    write(frame, tmp_path, partition_by="day")
    write(frame.with_columns(minutes=2), tmp_path, mode="overwrite", partitions={"day": values})
    write(frame := frame.drop_nulls().with_columns(minutes=3), tmp_path, mode="merge", on=["day", "trip"])
    expected = [(at, value, 2 if value is None else 3) for at, value in enumerate(values)]
    assert rows_of(tmp_path) == expected


def test_an_empty_text_is_no_partition(tmp_path):
    with pytest.raises(dl.PlanError, match="take for null"):
        write(pl.DataFrame({"a": ["x", ""], "b": 1}), tmp_path, partition_by="a")


@pytest.mark.parametrize(
    "predicate",
    [
        "n = 9007199254740993",
        "n is null",
        "x > 1",
        "long > 'z'",
        "long = 'a'",
        "short >= 'é'",
        "moment > timestamp '2027-01-01 00:00:00.0004'",
        "day = date '2027-01-02'",
        "is_on",
    ],
)
def test_statistics_hide_no_row(made_once, predicate):
    def make(path):
        columns = {"n": [2**53 + 1, None], "x": [1.0, 2.0], "long": ["a", "z" * 40], "short": ["z", "é"]}
        columns |= {"moment": [datetime(2027, 1, 1), datetime(2027, 1, 1, 0, 0, 0, 500)]}
        frame = pl.DataFrame(columns | {"day": [date(2027, 1, 1), date(2027, 1, 2)], "is_on": [True, False]})
        write(frame, path)
        other = {"n": 0, "x": 0.0, "long": pl.lit("b"), "short": pl.lit("a"), "is_on": False}
        write(frame.head(1).with_columns(**other), path, mode="append")
        return path

    assert [each.height for each in readings(made_once("delta-statistics", make), predicate)] == [1] * 4


def set_property(name):
    return lambda path: deltalake.DeltaTable(path).alter.set_table_properties({name: "true"})


def respell(path):
    add = next(json.loads(line) for line in (path / f"_delta_log/{0:020}.json").open() if "day=1" in line)[
        "add"
    ]
    renamed = add | {"path": add["path"].replace("part-", "part%2D")}
    commit(path, {"remove": {"path": add["path"], "dataChange": True}}, {"add": renamed})


def delete_by_vector(path):
    set_property("delta.enableDeletionVectors")(path)
    add_deletion_vector(path, Random(0))


@pytest.mark.parametrize(
    ("change", "message", "takes_appends"),
    [
        (
            lambda path: deltalake.DeltaTable(path).alter.add_constraint({"c": "trip > 0"}),
            "a constraint",
            False,
        ),
        (set_property("delta.appendOnly"), "appendOnly", True),
        (set_property("delta.enableChangeDataFeed"), "change data feed", True),
        (delete_by_vector, "has a deletion vector", True),
        (respell, "another spelling", True),
    ],
)
def test_what_cannot_be_honoured_is_refused_before_anything_is_written(table, change, message, takes_appends):
    change(table)
    before = files_of(table)
    with pytest.raises(dl.InputError, match=message):
        write(trips(*FIRST), table, mode="merge", on="trip")
    assert files_of(table) == before
    if takes_appends:
        count = dl.read_delta(table).count()
        write(trips(*FIRST), table, mode="append")
        assert dl.read_delta(table).count() == count + 3


@pytest.mark.parametrize(
    ("field", "settings", "message"),
    [
        (pa.field("a", pa.int64(), metadata={"delta.generationExpression": "b + 1"}), {}, "generated"),
        (pa.field("a", pa.int64()), {"delta.columnMapping.mode": "name"}, "column mapping"),
        (pa.field("a", pa.list_(pa.field("item", pa.int64(), False))), {}, "nested field"),
        (pa.field("a", pa.int64(), False), {}, "has a null"),
    ],
)
def test_a_rule_of_the_schema_is_kept(tmp_path, field, settings, message):
    deltalake.DeltaTable.create(tmp_path, pa.schema([field, ("b", pa.int64())]), configuration=settings)
    with pytest.raises(dl.Error, match=message):
        write(pl.DataFrame({"a": None, "b": [1]}), tmp_path, mode="append")


@pytest.mark.parametrize(
    ("options", "rivals_row", "goes_through"),
    [
        ({"mode": "append"}, (4, 1, 0), True),
        ({"mode": "overwrite"}, (9, 7, 0), False),
        ({"mode": "overwrite", "partitions": {"day": [3]}}, (9, 3, 0), False),
        ({"mode": "overwrite", "partitions": {"day": [3]}}, (9, 1, 0), True),
        ({"mode": "merge", "on": "trip"}, (4, 7, 0), False),
        ({"mode": "merge", "on": "trip"}, (9, 3, 0), True),
    ],
)
def test_a_rivals_row_is_never_lost(table, monkeypatch, options, rivals_row, goes_through):
    before_the_commit(monkeypatch, lambda: deltalake.write_deltalake(table, trips(rivals_row), mode="append"))
    if goes_through:
        write(trips((4, 3, 40)), table, **options)
    else:
        with pytest.raises(dl.Error, match=r"has changed.*Nothing was written"):
            write(trips((4, 3, 40)), table, **options)
    assert rows_of(table) == sorted([*FIRST, rivals_row, *[(4, 3, 40)] * goes_through])
    assert set(map(str, table.rglob("*.parquet"))) == live_files(table)


def test_the_log_gets_checkpoints_that_remember_each_write(table):
    deltalake.DeltaTable(table).alter.set_table_properties({"delta.checkpointInterval": "2"})
    for minutes in range(3):
        write(trips((1, 1, minutes)), table, mode="merge", on="trip")
    tag = json.loads((table / f"_delta_log/{2:020}.json").read_text().splitlines()[-1])["txn"]["appId"]
    [os.remove(table / f"_delta_log/{number:020}.json") for number in range(3)]
    assert deltalake.DeltaTable(table).transaction_version(tag) is not None
    assert rows_of(table) == [(1, 1, 2), *FIRST[1:]]


def test_a_merge_does_not_bring_back_a_row_that_a_rival_deleted(table, monkeypatch):
    before_the_commit(monkeypatch, lambda: deltalake.DeltaTable(table).delete("trip = 2"))
    with pytest.raises(dl.Error, match="has changed"):
        write(trips((1, 1, 11)), table, mode="merge", on="trip")
    assert rows_of(table) == [FIRST[0], FIRST[2]]


def test_of_two_creators_the_second_appends(tmp_path, monkeypatch):
    before_the_commit(monkeypatch, lambda: deltalake.write_deltalake(tmp_path, trips(FIRST[0])))
    write(trips(FIRST[1]), tmp_path, mode="append")
    assert rows_of(tmp_path) == list(FIRST[:2])


def test_a_commit_whose_answer_is_lost_counts_once(table, monkeypatch):
    real = Version.commit
    monkeypatch.setattr(Version, "commit", lambda *all: (real(*all), 1 / 0))
    write(trips((4, 3, 40)), table, mode="append")
    assert rows_of(table) == [*FIRST, (4, 3, 40)]


def test_rows_of_the_table_itself_replace_only_what_they_have_seen(table):
    stale = dl.read_delta(table).with_columns(pl.col("minutes") + 1)
    write(trips((4, 1, 40)), table, mode="append")
    with pytest.raises(dl.Error, match="has changed"):
        stale.materialize().write_delta(table, mode="overwrite")
    stale.filter(day=2).write_delta(table, mode="overwrite", partitions={"day": [2]})
    assert rows_of(table) == [*FIRST[:2], (3, 2, 31), (4, 1, 40)]
    dl.read_delta(table, version=0).write_delta(table, mode="overwrite")
    assert rows_of(table) == list(FIRST)


def test_a_change_data_feed_shows_an_overwrite(table):
    set_property("delta.enableChangeDataFeed")(table)
    write(trips((4, 2, 40)), table, mode="overwrite", partitions={"day": [2]})
    changes = pl.DataFrame(pa.table(deltalake.DeltaTable(table).load_cdf(2).read_all()))
    assert sorted(changes.select("trip", "day", "_change_type").rows()) == [
        (3, 2, "delete"),
        (4, 2, "insert"),
    ]


def test_a_commit_and_its_checkpoint_are_synced_though_a_rival_has_followed(table, monkeypatch):
    deltalake.DeltaTable(table).alter.set_table_properties({"delta.checkpointInterval": "1"})
    real, synced = Version.commit, set()
    rival = partial(deltalake.write_deltalake, table, trips((5, 1, 0)), mode="append")
    monkeypatch.setattr(Version, "commit", lambda *all: (real(*all), rival()))
    monkeypatch.setattr(os, "fsync", lambda fd: synced.add(os.fstat(fd).st_ino))
    write(trips((4, 3, 40)), table, mode="append")
    made = [*table.glob(f"_delta_log/{2:020}.*"), table / "_delta_log/_last_checkpoint"]
    assert len(made) == 3 and {each.stat().st_ino for each in made} <= synced


def test_a_missing_table_can_be_told_from_one_that_cannot_be_read(table, tmp_path):
    with pytest.raises(FileNotFoundError) as raised:
        dl.read_delta(tmp_path / "other")
    assert isinstance(raised.value, dl.InputError)
    (table / f"_delta_log/{1:020}.json").write_text("{")
    for version in None, 5:
        with pytest.raises(dl.InputError) as raised:
            dl.read_delta(table, version=version)
        assert not isinstance(raised.value, FileNotFoundError)


def rival_appends(table, row):
    deltalake.write_deltalake(table, trips(row), mode="append")


def newest(table):
    return deltalake.DeltaTable(table).version()


def through_link(table):
    (link := table.with_name("link")).symlink_to(table)
    return dl.from_polars(dl.read_delta(link).collect())


WAYS = {
    "collect": lambda table: dl.from_polars(dl.read_delta(table).collect()),
    "keep": lambda table: dl.read_delta(table).keep(str(table)[-150:], days=1),
    "version": lambda table: dl.read_delta(table, version=newest(table)),
    "task": lambda table: dl.from_polars(
        dl.get(dl.remote(lambda at: dl.read_delta(table, version=at).collect()).remote(newest(table)))
    ),
    "link": through_link,
}


@pytest.mark.parametrize("options", [{"mode": "overwrite"}, {"mode": "merge", "on": "trip"}], ids=str)
@pytest.mark.parametrize("way", WAYS)
def test_no_write_undoes_a_commit_since_the_jobs_read_however_the_rows_went(table, way, options):
    rows = WAYS[way](table)
    deltalake.DeltaTable(table).update({"minutes": "99"}, predicate="trip = 1")
    write(trips((8, 8, 8)), table, mode="append")  # Nor does a later write of its own hide that commit.
    for _ in range(2):
        with pytest.raises(dl.Error, match=r"would undo that change.*Read it again"):
            rows.write_delta(table, **options)
    dl.from_polars(dl.read_delta(table).collect()).write_delta(table, **options)
    assert rows_of(table) == [(1, 1, 99), *FIRST[1:], (8, 8, 8)]


def test_a_second_read_does_not_hide_what_the_first_has_missed(table):
    rows, stated = dl.read_delta(table).collect(), dl.read_delta(table, version=0)
    rival_appends(table, (4, 1, 40))
    for stale in dl.from_polars(rows), stated:
        assert dl.read_delta(table).count() == 4
        with pytest.raises(dl.Error, match="would undo"):
            stale.write_delta(table, mode="overwrite")
    dl.read_delta(table, version=0).write_delta(table, mode="overwrite")
    assert rows_of(table) == list(FIRST)


def test_only_another_jobs_commits_to_the_replaced_rows_conflict(table):
    rows = dl.read_delta(table).collect()
    rival_appends(table, (4, 2, 40))
    write(trips((5, 1, 50)), table, mode="append")
    deltalake.DeltaTable(table).optimize.compact()
    for _ in range(2):
        write(rows.filter(day=1), table, mode="overwrite", partitions={"day": [1]})
        assert dl.read_delta(table).count() == 4  # That is no new beginning for another day.
    with pytest.raises(dl.Error, match="would undo"):
        write(rows.filter(day=2), table, mode="overwrite", partitions={"day": [2]})
    assert rows_of(table) == [*FIRST, (4, 2, 40)]


@pytest.mark.parametrize("was_there", [False, True])
def test_a_table_that_has_been_made_since_the_jobs_read_is_not_overwritten(table, was_there):
    if not was_there:
        shutil.rmtree(table)
    with contextlib.suppress(dl.InputError):
        dl.read_delta(table).count()
    shutil.rmtree(table, ignore_errors=True)
    rival_appends(table, (4, 1, 40))
    with pytest.raises(dl.Error, match="would undo"):
        write(trips(*FIRST), table, mode="overwrite")


def test_a_read_that_no_written_row_rests_on_refuses_nothing(table):
    dl.read_delta(table).filter(day=1).count()
    rival_appends(table, (4, 2, 40))
    write(dl.read_delta(table).filter(day=2).collect(), table, mode="overwrite", partitions={"day": [2]})
    rival_appends(table, (5, 1, 50))
    dl.read_delta(table).unique("trip").write_delta(table, mode="overwrite")
    assert rows_of(table) == [*FIRST, (4, 2, 40), (5, 1, 50)]


def test_a_table_is_restored_from_its_copy(table, tmp_path):
    shutil.copytree(table, tmp_path / "copy")
    rival_appends(table, (4, 1, 40))
    dl.read_delta(tmp_path / "copy").write_delta(table, mode="overwrite")
    assert rows_of(table) == list(FIRST)


def test_a_column_without_a_name_keeps_its_values(tmp_path):
    frame = pl.DataFrame({"": ["A", "B"], "delay": pl.Series([5, 6], dtype=pl.UInt8)})
    write(frame, tmp_path / "ours")
    write(frame.tail(1), tmp_path / "ours", mode="merge", on="delay")
    deltalake.write_deltalake(tmp_path / "theirs", frame)
    for path in tmp_path.iterdir():
        assert dl.read_delta(path).sort("delay").collect().equals(frame)
        assert sorted(deltalake.DeltaTable(path).to_pyarrow_table()[""].to_pylist()) == ["A", "B"]


@pytest.mark.parametrize(
    "settings",
    [{}, *({"delta.dataSkippingNumIndexedCols": count} for count in ("-1", "0", "2"))]
    + [{"delta.dataSkippingStatsColumns": names} for names in ("s.a,`f`, long", "s")],
    ids=str,
)
def test_the_log_has_the_bounds_that_deltalake_would_write(tmp_path, settings):
    columns = {"p": [1, 1], "s": [{"a": 1, "b": "x"}, None], "f": [0.1, 2.5], "long": ["a" * 99, "é" * 99]}
    columns |= {"d": [Decimal("1.10"), None], "is_on": [True, False], "day": [date.min, date.max]}
    frame = pl.DataFrame(columns | {"at": [datetime.min, datetime.max], "raw": [b"a", b"b"]})
    deltalake.write_deltalake(tmp_path, frame, partition_by="p", configuration=settings)
    write(frame, tmp_path, mode="append")
    logs = sorted(tmp_path.glob("_delta_log/*.json"))
    actions = (json.loads(line) for log in logs for line in log.read_text().splitlines())
    theirs, ours = (json.loads(each["add"]["stats"]) for each in actions if "add" in each)
    for kind, text in ("minValues", "a" * 32), ("maxValues", "é" * 32 + "\U0010ffff"):
        assert ours[kind].pop("long", None) == (theirs[kind].pop("long", None) and text)
        assert ours[kind].pop("at", "")[:19] == theirs[kind].pop("at", "")[:19]
        assert ours[kind] == theirs[kind]
    ours["nullCount"].pop("raw", None)
    assert ours["nullCount"] == theirs["nullCount"]


def test_a_table_remembers_the_codes_of_the_rows_that_a_query_reads(tmp_path):
    def coded(day, *cities):
        rows = dl.from_polars(
            pl.DataFrame({"id": [2 * day, 2 * day + 1, 9 - day], "day": day, "city": cities})
        )
        return dl.Vocabulary.fit(rows, "city").transform(rows)

    nights = [coded(0, "Oslo", "Oslo", "Bergen"), coded(1, "Oslo", "Bergen", "Bergen")]
    for rows in nights:
        rows.write_delta(tmp_path, mode="merge", on="id", partition_by="day")
    nights[0].limit(1).write_delta(tmp_path, mode="merge", on="id")
    table, first = dl.read_delta(tmp_path), codes.codes_of(nights[0].plan)
    assert codes.codes_of(table.filter(day=0).plan) == first
    assert codes.doubtful(table.plan, first).keys() == {"city"}
    assert not codes.doubtful(table.filter(day=0).plan, first)

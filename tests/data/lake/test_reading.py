"""Tables give the rows that their own libraries give, or are refused by the name of what they use."""

import datetime as dt
import uuid
from decimal import Decimal
from pathlib import Path
from random import Random

import deltalake
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from polars.testing import assert_frame_equal
from pyiceberg.io.pyarrow import StatsAggregator

import drumline as dl
from drumline.data.lake import delta
from drumline.data.lake.columns import positions
from tests.data.lake import tables
from tests.data.lake.test_in_s3 import read_delta_apart
from tests.data.reading import read

pytestmark = pytest.mark.usefixtures("only_loopback", "connected")

VECTORS = {"delta.enableDeletionVectors": "true"}
FILTERS = [
    pl.col("city") == "Oslo",
    pl.col("city").is_null() & (pl.col("day") > dt.date(2027, 1, 1)),
    pl.col("city").is_in(["Oslo"]) | (pl.col("id") == 3),
    pl.col("id").is_between(39, 80),
    pl.col("n") >= 1000,
    pl.col("x") > 3,
    pl.col("x").is_null(),
    pl.col("text") >= f"{tables.LONG}0039",
    pl.col("at") >= tables.START + dt.timedelta(microseconds=1_000_000_007 * 39 + 999),
]


def pruned(dataset, predicate):
    return dl.Dataset(type(dataset.plan)((), dataset.plan.source.scanned_for(predicate)))


def check(dataset, expected, filters=(), split_bytes=1 << 25):
    assert_frame_equal(read(dataset, split_bytes).sort("id"), expected := expected.sort("id"))
    for each in filters:
        found = read(pruned(dataset, each), split_bytes, ["id"], each)
        assert sorted(found["id"]) == expected.filter(each)["id"].to_list(), each


def large(count=150_000):
    return pl.select(id=pl.int_range(count)).with_columns(x=pl.col("id").hash().reinterpret(signed=True))


@pytest.mark.parametrize("kind", ["plain", "vectors", "name", "id"])
def test_delta_histories(tmp_path, kind, seed=0):
    configuration = {"plain": {}, "vectors": VECTORS}.get(kind, {"delta.columnMapping.mode": kind})
    tables.delta_history(path := tmp_path / "a table", Random(f"{kind}{seed}"), configuration)
    for version in range(deltalake.DeltaTable(path).version()):
        check(dl.read_delta(path, version=version), tables.delta_rows(path, version))
    (link := tmp_path / "link").symlink_to(path)
    check(dl.read_delta(link), expected := tables.delta_rows(path), FILTERS)
    assert_frame_equal(dl.read_delta(path).collect().sort("id"), expected.sort("id"))
    assert dl.read_delta(path).count() == expected.height


def test_iceberg_histories(tmp_path, seed=0):
    table = tables.iceberg_table(tmp_path, tables.rows(rng := Random(seed), 0, 40))
    for _ in tables.iceberg_history(table, rng):
        check(dl.read_iceberg(table), expected := tables.iceberg_rows(table))
    for id in (each.snapshot_id for each in table.snapshots()):
        check(dl.read_iceberg(table, snapshot_id=id), tables.iceberg_rows(table, id))
    check(dl.read_iceberg(table.metadata_location), expected, FILTERS)
    assert_frame_equal(dl.read_iceberg(table).collect().sort("id"), expected.sort("id"))
    assert dl.get(dl.remote(lambda rows: rows.count()).remote(dl.read_iceberg(table))) == expected.height


def test_delta_in_s3(tmp_path, s3_store, shared_cluster):
    tables.delta_history(tmp_path, Random(0), {})
    more = tables.delta_rows(tmp_path)[:1].drop("id").join(large().select(id="x"), how="cross")
    deltalake.write_deltalake(tmp_path, more, mode="append")  # A file that is read by ranges.
    files = (path for path in tmp_path.rglob("*") if path.is_file())
    s3_store.objects |= {f"t/{path.relative_to(tmp_path)}": path.read_bytes() for path in files}
    rows = read_delta_apart(shared_cluster, s3_store.options())
    check(rows, expected := tables.delta_rows(tmp_path), FILTERS)
    assert_frame_equal(rows.collect().sort("id"), expected.sort("id"))
    assert {request.signer for request in s3_store.requests} == {"key"}
    del s3_store.objects[rows.plan.source.sampled_files[0].path.removeprefix("s3://b/")]
    with pytest.raises(dl.DataLostError, match="vacuumed"):
        rows.collect()


def test_deletions_in_large_files_that_are_cut(tmp_path):
    filters, frame = [pl.col("id") > 100_000], large()
    groups = deltalake.WriterProperties(max_row_group_size=9_000)
    deltalake.write_deltalake(path := tmp_path / "d", frame, configuration=VECTORS, writer_properties=groups)
    tables.add_deletion_vector(path, Random(0))
    expected = tables.delta_rows(path)
    assert expected.height == 100_000
    check(dl.read_delta(path), expected, filters, 300_000)

    table = tables.iceberg_table(tmp_path, frame)
    table.transaction().set_properties({"write.parquet.row-group-limit": "9000"}).commit_transaction()
    table.append(frame.to_arrow())
    for seed in range(2):
        tables.add_delete_file(table, Random(seed))
    expected = tables.iceberg_rows(table)
    assert expected.height < 100_000
    check(dl.read_iceberg(table), expected, filters, 300_000)
    joined = dl.read_iceberg(table).join(dl.from_polars(keys := frame[120_000:120_100, ["id"]]), on="id")
    assert_frame_equal(joined.collect(), expected.join(keys, on="id"), check_row_order=False)


@pytest.fixture(params=["delta", "iceberg"])
def days(request, tmp_path):
    """A dataset of three days with a file each, and a function that deletes a day's file."""
    frames = [pl.DataFrame({"id": range(100 * day, 100 * day + 100), "day": day}) for day in range(3)]
    if request.param == "delta":
        deltalake.write_deltalake(tmp_path, pl.concat(frames), partition_by="day")
        rows = dl.read_delta(tmp_path)
    else:
        (table := tables.iceberg_table(tmp_path, frames[0])).update_spec().add_identity("day").commit()
        table.append(pl.concat(frames).to_arrow())
        rows = dl.read_iceberg(table)
    return rows, lambda day: next(tmp_path.rglob(f"day={day}/*.parquet")).unlink()


def test_filters_prune_files_and_a_vacuumed_one_is_loud(days):
    rows, delete = days
    delete(1)
    assert rows.filter(pl.col("day") % 2 == 0).count() == 200
    assert rows.filter(pl.col("id") > 199).count() == 100
    assert rows.filter(pl.col("id") < 0).collect().shape == (0, 2)
    with pytest.raises(dl.DataLostError, match=r"vacuumed.*day=1"):
        rows.filter(pl.col("id") >= 199).count()


def test_splits_functions_and_writes(days, tmp_path_factory):
    rows, _ = days
    sides = rows.filter(pl.col("day") > 0).split([0.5, 0.5], by="id", name="held out")
    assert sorted(id for side in sides for id in side.collect()["id"]) == list(range(100, 300))
    rows.map_batches(lambda frame: frame).write_parquet(copy := tmp_path_factory.mktemp("copy"))
    assert_frame_equal(dl.read_parquet(copy).collect(), rows.collect())


@pytest.mark.parametrize(
    "value",
    [True, 1.5, Decimal("1.25"), tables.START, dt.datetime(1960, 1, 1, 0, 0, 0, 7), dt.time(1, 2)],
    ids=str,
)
def test_partitions_of_each_type(tmp_path, value):
    frame, filters = pl.DataFrame({"id": [0, 1], "key": [None, value]}), [pl.col("key") == value]
    (table := tables.iceberg_table(tmp_path, frame.head(0))).update_spec().add_identity("key").commit()
    table.append(frame.to_arrow().cast(table.schema().as_arrow()))
    check(dl.read_iceberg(table), frame, filters)
    if not isinstance(value, dt.time):  # Delta Lake has none.
        deltalake.write_deltalake(tmp_path / "d", frame, partition_by="key")
        check(dl.read_delta(tmp_path / "d"), frame, filters)


def test_empty_tables(tmp_path):
    empty = large(0)
    deltalake.DeltaTable.create(tmp_path / "d", empty.to_arrow().schema)
    for rows in dl.read_delta(tmp_path / "d"), dl.read_iceberg(tables.iceberg_table(tmp_path, empty)):
        assert_frame_equal(rows.filter(pl.col("id") > 0).collect(), empty)


def test_the_times_that_spark_writes(tmp_path):
    times = [dt.datetime(year, 1, 2, 3, 4, 5, 6, dt.UTC) for year in (2027, 9999)]
    deltalake.DeltaTable.create(tmp_path, (stored := pa.table({"id": [0, 1], "at": times})).schema)
    pq.write_table(stored, file := tmp_path / "a", use_deprecated_int96_timestamps=True, store_schema=False)
    add = {"path": "a", "size": file.stat().st_size, "partitionValues": {}, "modificationTime": 1}
    tables.commit(tmp_path, {"add": add | {"dataChange": True}})
    check(dl.read_delta(tmp_path), pl.DataFrame(stored), [pl.col("at") > times[0]])


def test_iceberg_files_without_ids_maps_and_uuids(tmp_path):
    tags = pa.array(
        [[("k", {"a": 1, "b": 2})], None], pa.map_(pa.string(), pa.struct({"a": "i8", "b": "i8"}))
    )
    keys = pa.array([uuid.UUID(int=n).bytes for n in range(2)], pa.uuid())
    pq.write_table(stored := pa.table({"id": [0, 1], "tags": tags, "key": keys}), tmp_path / "a.parquet")
    table = tables.iceberg_table(tmp_path, pl.DataFrame({"id": [0]}))
    table.update_schema().union_by_name(stored.schema).commit()
    table.add_files([str(tmp_path / "a.parquet")])
    table.update_schema().rename_column("tags.value.a", "c").rename_column("key", "name").commit()
    assert dl.read_iceberg(table).collect().to_dicts() == [
        {"id": 0, "tags": {"k": {"c": 1, "b": 2}}, "name": bytes(16)},
        {"id": 1, "tags": None, "name": bytes(15) + b"\1"},
    ]


@pytest.mark.parametrize(
    ("kind", "named"),
    [
        ({"content": "EQUALITY_DELETES"}, "equality deletes"),
        ({"format": "PUFFIN"}, "deletion vectors"),
        ({"format": "ORC"}, "ORC files"),
    ],
)
def test_iceberg_features_that_are_refused(tmp_path, kind, named):
    (table := tables.iceberg_table(tmp_path, large(9))).append(large(9).to_arrow())
    tables.add_delete_file(table, Random(0), **kind)
    with pytest.raises(dl.InputError, match=named):
        dl.read_iceberg(table)


def test_what_is_no_table_or_snapshot_is_refused(tmp_path):
    deltalake.write_deltalake(path := tmp_path / "d", large(9))
    table = tables.iceberg_table(tmp_path, large(9))
    for reader, named in [
        (lambda: dl.read_delta(tmp_path / "none"), "none"),
        (lambda: dl.read_delta(path, version=77), "77"),
        (lambda: dl.read_iceberg(table, snapshot_id=77), "77"),
        (lambda: dl.read_iceberg(table, snapshot_id=0), "not found"),
        (lambda: dl.read_iceberg(table.location()), "catalog"),
        (lambda: dl.read_parquet(path), r"dl\.read_delta"),
    ]:
        with pytest.raises(dl.InputError, match=named):
            reader()
    assert not Path(tmp_path / "none").exists()
    features = {"readerFeatures": ["timeTravel9"], "writerFeatures": ["timeTravel9"]}
    tables.commit(path, {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features})
    with pytest.raises(dl.InputError, match="timeTravel9"):
        dl.read_delta(path)


def test_statistics_that_were_cut_short_hide_no_row(tmp_path):
    last = {"at": tables.START + dt.timedelta(microseconds=999), "text": tables.LONG + "z"}
    deltalake.write_deltalake(tmp_path, frame := pl.DataFrame([{"id": 0} | last]))
    check(dl.read_delta(tmp_path), frame, [pl.col(name) >= value for name, value in last.items()])


def test_a_text_with_the_last_characters_is_not_pruned(tmp_path):
    text = "a" * 15 + "\U0010ffff" * 5
    deltalake.write_deltalake(tmp_path, frame := pl.DataFrame({"id": 0, "text": text}))
    check(dl.read_delta(tmp_path), frame, [pl.col("text") == text])


def test_an_iceberg_time_is_not_pruned_by_a_bound_that_was_cut_to_milliseconds(tmp_path, monkeypatch):
    def as_uniform(self, value, serialize=StatsAggregator.serialize):
        return serialize(self, value.replace(microsecond=1000) if isinstance(value, dt.datetime) else value)

    monkeypatch.setattr(StatsAggregator, "serialize", as_uniform)
    frame = pl.DataFrame({"id": 0, "at": (at := dt.datetime(2027, 1, 1, 0, 0, 0, 1999))})
    (table := tables.iceberg_table(tmp_path, frame)).append(frame.to_arrow())
    check(dl.read_iceberg(table), frame, [pl.col("at") == at, pl.col("at") >= at])


def test_a_file_without_field_ids_is_refused_in_deltas_id_mode():
    notes = {"delta.columnMapping.id": "1", "delta.columnMapping.physicalName": "col-1"}
    field, stored = pa.field("n", pa.int64(), metadata=notes), pa.field("col-1", pa.int64())
    assert list(positions([delta._column_of("name", field)], [stored])) == [0]
    by_id = [delta._column_of("id", field)]
    assert list(positions(by_id, [stored.with_metadata({"PARQUET:field_id": "1"})])) == [0]
    with pytest.raises(ValueError, match="no field ids"):
        list(positions(by_id, [stored]))

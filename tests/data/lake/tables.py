"""Makes tables with histories, also with deletions and renames that the libraries cannot write."""

import datetime as dt
import json
import struct
import uuid
import zlib
from decimal import Decimal

import deltalake
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg import manifest, transforms, types
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table.update.snapshot import _FastAppendFiles
from pyroaring import BitMap

START = dt.datetime(2027, 1, 1, tzinfo=dt.UTC)
LONG = "é" * 70


def rows(rng, first, count):
    def maybe(value):
        return None if rng.random() < 0.1 else value

    def row(n):
        return {
            "id": n,
            "n": maybe(rng.randrange(100)),
            "m": maybe(rng.randrange(1000, 2000)),
            "city": rng.choice(["Oslo", "a b/c%20:é", None]),
            "day": START.date() + dt.timedelta(rng.randrange(2)),
            "at": maybe(START + dt.timedelta(microseconds=1_000_000_007 * n + 999)),
            "x": maybe(rng.choice([0.5, 2.5, float("nan")])),
            "text": maybe(f"{LONG}{n:04}"),
            "price": maybe(Decimal(n) / 100),
            "place": maybe({"a": n, "b": maybe(-n)}),
            "stops": maybe([{"a": n, "b": -n}] * rng.randrange(3)),
        }

    point = pl.Struct({"a": pl.Int64, "b": pl.Int64})
    stated = {"n": pl.Int32, "m": pl.Int32, "price": pl.Decimal(9, 2), "stops": pl.List(point)}
    return pl.DataFrame([row(n) for n in range(first, first + count)], schema_overrides=stated)


def delta_rows(path, version=None):
    return pl.DataFrame(deltalake.DeltaTable(path, version).to_pyarrow_table(engine="datafusion"))


def _logged(path, kind):
    logs = sorted(path.glob("_delta_log/*.json"))
    actions = (json.loads(line) for log in logs for line in log.read_text().splitlines())
    return [action[kind] for action in actions if kind in action]


def commit(path, *actions):
    log = path / f"_delta_log/{deltalake.DeltaTable(path).version() + 1:020}.json"
    log.write_text("\n".join(map(json.dumps, actions)))


def swap_delta_names(path):
    metadata = _logged(path, "metaData")[-1]
    for one, other in ("n", "m"), ("a", "b"):
        parts = metadata["schemaString"].split(f'"name":"{one}"')
        swapped = (part.replace(f'"name":"{other}"', f'"name":"{one}"') for part in parts)
        metadata["schemaString"] = f'"name":"{other}"'.join(swapped)
    commit(path, {"metaData": metadata})


def add_deletion_vector(path, rng):
    live = pa.table(deltalake.DeltaTable(path).get_add_actions()).to_pylist()
    file = max(live, key=lambda each: each["num_records"])
    add = next(each for each in reversed(_logged(path, "add")) if each["path"] == file["path"])
    deleted = BitMap(rng.sample(range(file["num_records"]), -(-file["num_records"] // 3)))
    data = struct.pack("<iqi", 1681511377, 1, 0) + deleted.serialize()
    vector = path / f"deletion_vector_{uuid.uuid4()}.bin"
    vector.write_bytes(struct.pack(">bi", 1, len(data)) + data + struct.pack(">I", zlib.crc32(data)))
    noted = {"storageType": "p", "pathOrInlineDv": vector.as_uri(), "offset": 1}
    noted |= {"sizeInBytes": len(data), "cardinality": len(deleted)}
    remove = {"path": add["path"], "dataChange": True, "deletionVector": add.get("deletionVector")}
    commit(path, {"remove": remove}, {"add": add | {"deletionVector": noted}})


def delta_history(path, rng, configuration):
    keys = rng.choice([None, ["city"], ["day", "city"]])
    deltalake.write_deltalake(path, rows(rng, 0, 40), partition_by=keys, configuration=configuration)
    steps = ["append", "append", "delete", "update", "checkpoint", "overwrite"]
    if "delta.columnMapping.mode" in configuration:
        steps += ["swap"]
    elif configuration:
        steps += ["vector", "vector"]
    else:
        steps += ["widen", "compact"]
    for at, step in enumerate(rng.sample(steps, len(steps)), 1):
        table, new = deltalake.DeltaTable(path), rows(rng, 40 * at, 40)
        if step == "widen" or "extra" in table.schema().to_json():
            new = new.with_columns(extra=pl.col("id") * 2)
        match step:
            case "append" | "widen":
                merges = "merge" if step == "widen" else None
                deltalake.write_deltalake(table, new, mode="append", schema_mode=merges)
            case "overwrite":
                new = new.filter(city="Oslo")
                deltalake.write_deltalake(table, new, mode="overwrite", predicate="city = 'Oslo'")
            case "delete":
                table.delete("id % 5 = 1")
            case "update":
                table.update({"n": "n + 1"}, predicate="id % 7 = 0")
            case "checkpoint":
                table.create_checkpoint()
            case "compact":
                table.optimize.compact()
            case "swap":
                swap_delta_names(path)
            case "vector":
                add_deletion_vector(path, rng)


def iceberg_table(folder, frame, **properties):
    properties = {"uri": f"sqlite:///{folder}/catalog.db", "warehouse": f"file://{folder}"} | properties
    (catalog := SqlCatalog("test", **properties)).create_namespace("db")
    fields = (
        f.with_type(pa.time64("us")) if pa.types.is_time(f.type) else f for f in frame.to_arrow().schema
    )
    return catalog.create_table("db.trips", pa.schema(fields))


def iceberg_rows(table, snapshot_id=None):
    return pl.DataFrame(table.scan(snapshot_id=snapshot_id).to_arrow())


class _DeletesWriter(manifest.ManifestWriterV2):
    def content(self):
        return manifest.ManifestContent.DELETES


def add_delete_file(table, rng, content="POSITION_DELETES", format="PARQUET"):
    file = max((task.file for task in table.scan().plan_files()), key=lambda each: each.record_count)
    deleted = sorted(rng.sample(range(file.record_count), -(-file.record_count // 3)))
    listed = {"file_path": [file.file_path] * len(deleted) + ["other"], "pos": [*deleted, 0]}
    output = table.io.new_output(f"{table.location()}/data/{uuid.uuid4()}-deletes.parquet")
    with output.create() as stream:
        pq.write_table(pa.table(listed), stream)
    deletes = manifest.DataFile.from_args(
        content=manifest.DataFileContent[content],
        file_path=output.location,
        file_format=manifest.FileFormat[format],
        partition=file.partition,
        record_count=len(deleted) + 1,
        file_size_in_bytes=len(output),
    )
    deletes.spec_id = file.spec_id

    class Deleting(_FastAppendFiles):
        def _manifests(self):
            place = table.specs()[file.spec_id], table.schema(), self.new_manifest_output()
            with _DeletesWriter(*place, self.snapshot_id, "deflate") as writer:
                writer.add(manifest.ManifestEntry.from_args(data_file=deletes))
            return [writer.to_manifest_file(), *self._existing_manifests()]

    with table.transaction() as change:
        Deleting(change.update_snapshot().fast_append()._operation, change, table.io).commit()


def iceberg_history(table, rng):
    """Yields after each change, since not all make a snapshot."""
    table.append(rows(rng, 0, 40).to_arrow())
    steps = ["delete", "positions", "swap", "renew", "widen", "by city", "by time"]
    for at, step in enumerate(rng.sample(steps, len(steps)), 1):
        match step:
            case "delete":
                table.delete("id > 10 and id < 20")
            case "positions":
                add_delete_file(table, rng)
            case "swap":
                for parent, one, other in ("", "n", "m"), ("place.", "a", "b"), ("stops.element.", "a", "b"):
                    for old, new in (one, "spare"), (other, one), ("spare", other):
                        table.update_schema().rename_column(parent + old, new).commit()
            case "renew":
                table.update_schema().delete_column("x").delete_column("place.b").commit()
                renewal = table.update_schema().add_column("x", types.DoubleType())
                renewal.add_column(("place", "b"), types.LongType()).commit()
            case "widen":
                for name in "nm":
                    table.update_schema().update_column(name, types.LongType()).commit()
            case "by city":
                table.update_spec().add_identity("city").add_identity("day").commit()
            case "by time":
                table.update_spec().add_field("at", transforms.MonthTransform()).commit()
        yield
        table.append(rows(rng, 40 * at, 40).to_arrow())
    yield

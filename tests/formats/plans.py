"""Datasets whose fingerprints are kept. Changing one outdates `fingerprints-*.json`.

This file prints them, apart from those of `with_code`.
"""

import datetime as dt
import functools
import json
import sys
import tempfile
from pathlib import Path

import numpy as np
import polars as pl

import drumline as dl

c = pl.col
ROWS = pl.DataFrame({"id": [1, 2, 3], "x": [0.5, 1.5, None], "text": ["a", "b", "c"]})


def readers(folder):
    csv, ndjson, parquet = (folder / f"rows.{kind}" for kind in ("csv", "ndjson", "parquet"))
    ROWS.write_csv(csv), ROWS.write_ndjson(ndjson), ROWS.write_parquet(parquet)
    (odd := folder / "odd.csv").write_text("title\n#note\nid;x;text\n0;0;z\n1;0,5;'a'\n2;1,5;NA\n")
    (hive := folder / "hive" / "day=3").mkdir(parents=True)
    ROWS.write_parquet(hive / "0.parquet")
    loose = {"missing_columns": "insert", "extra_columns": "ignore"}
    return {
        "csv": dl.read_csv(csv),
        "csv syntax": dl.read_csv(
            odd,
            separator=";",
            decimal_comma=True,
            comment_prefix="#",
            quote_char="'",
            skip_lines=1,
            skip_rows_after_header=1,
            null_values="NA",
            encoding="latin1",
        ),
        "csv names": dl.read_csv(csv, new_columns=["key"], has_header=True, columns=["key", "x"]),
        "csv function": dl.read_csv(csv, with_column_names=lambda names: [name.upper() for name in names]),
        "csv types": dl.read_csv(csv, schema_overrides={"id": pl.Int32}, null_values={"text": "a"}, **loose),
        "csv text": dl.read_csv(csv, infer_schema=False, has_header=False, quote_char=None),
        "csv lenient": dl.read_csv(
            csv,
            infer_schema_length=None,
            ignore_errors=True,
            truncate_ragged_lines=True,
            try_parse_dates=True,
            empty_string_is_null=False,
            include_file_paths="path",
            row_index_name="row",
        ),
        "ndjson": dl.read_ndjson(ndjson),
        "ndjson declared": dl.read_ndjson(ndjson, schema={"id": pl.Int16}, ignore_errors=True),
        "ndjson sample": dl.read_ndjson(ndjson, infer_schema_length=2, encoding="utf8-lossy"),
        "parquet": dl.read_parquet(parquet),
        "parquet loose": dl.read_parquet(parquet, schema_overrides={"id": pl.Float64}, **loose),
        "parquet folders": dl.read_parquet(hive.parent),
    }


def operators():
    from drumline.data.logical.lowered import Materialized  # After `dl` has loaded, which 0.2.0 needs.

    rows, other = dl.from_polars(ROWS), dl.range(10, blocks=2)
    return {
        "range": other,
        "frame": rows,
        "materialized": dl.Dataset(Materialized((), ROWS.schema, "digest of its blocks", None)),
        "by row": rows.filter(c("x") > 1).with_columns(y=c("x") * 2).select("id", "y").with_row_index("n", 1),
        "reshapes": rows.drop("text").rename({"x": "y"}).drop_nulls().cast({"id": pl.Int32}),
        "keys": rows.repartition(3, by="id").unique("id", keep="last").sort("x", descending=True),
        "join": rows.join(other, on="id", how="left").group_by("text").agg(c("x").sum()),
        "concat": dl.concat([other, other]),
    }


SCALE = 2


def scaled(frame, offset=1, *, name="id"):
    """Comments and layout do not count."""
    return frame.with_columns([c(each) * SCALE + offset for each in frame.columns if each == f"{name}"])


class Shift:
    by = 3

    def __call__(self, frame):
        return scaled(frame, self.by)


def with_code():
    """Only the second version is the same for these in every Python."""
    rows, table = dl.range(10), {"weights": np.arange(3.0), "words": {"a", "b"}, "day": dt.date(2020, 1, 2)}
    return {
        "function": rows.map_batches(scaled),
        "class": rows.map_batches(Shift),
        "partial": rows.map_batches(functools.partial(scaled, offset=2), schema={"id": pl.Int64}),
        "closure": rows.map_batches(lambda frame: frame.head(len(table))),
        "in an expression": rows.select(
            c("id").map_elements(lambda id: id.bit_length(), return_dtype=pl.Int64)
        ),
    }


def datasets(folder):
    return readers(folder) | operators()


if __name__ == "__main__":
    from drumline.data.logical.fingerprint import fingerprint

    with tempfile.TemporaryDirectory() as root:
        found = {name: fingerprint(rows.plan, ()) for name, rows in datasets(Path(root)).items()}
    json.dump(found, sys.stdout, indent=1)

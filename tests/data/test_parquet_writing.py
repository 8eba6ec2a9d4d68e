"""The files that `write_parquet` makes hold every type as it was, and show when they are damaged."""

from datetime import date, datetime, time, timedelta
from decimal import Decimal

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.operators.parquet import encode
from drumline.data.operators.partitions import by_folder
from tests.data.reading import read, write

KIND = pl.Enum(["tram", "bus", "unused"])
VALUES = [
    (pl.Null, None),
    (pl.Boolean, True),
    (pl.Int8, -128),
    (pl.UInt32, 2**32 - 1),
    (pl.UInt64, 2**64 - 1),
    (pl.Int128, -(2**100)),
    (pl.UInt128, 2**127),
    (pl.Float16, 1.5),
    (pl.Float32, float("nan")),
    (pl.Decimal(5, 2), Decimal("-1.25")),
    (pl.Decimal(38, 0), Decimal(10**37)),
    (pl.String, "Zoë"),
    (pl.Binary, b"\xff"),
    (pl.Categorical, "bus"),
    (pl.Categorical(pl.Categories("lines", physical=pl.UInt8)), "bus"),
    (KIND, "bus"),
    (pl.Date, date(9999, 12, 31)),
    (pl.Time, time(23, 59, 59, 1)),
    (pl.Duration("ms"), timedelta(days=-3)),
    (pl.Datetime("ms"), datetime(9999, 12, 31)),
    (pl.Datetime("ns", "Asia/Kolkata"), datetime(2027, 1, 1)),
]
SHAPES = {
    "flat": lambda column: column,
    "list": lambda column: pl.when(column.is_not_null()).then(pl.concat_list(column, column.shift())),
    "array": lambda column: pl.concat_arr(column, column.shift()),
    "null array": lambda column: pl.when(column.is_not_null()).then(pl.concat_arr(column, column.shift())),
    "struct": lambda column: pl.when(column.is_not_null()).then(pl.struct(column, b=column.shift())),
}


@pytest.mark.parametrize("shape", SHAPES)
def test_every_type_is_read_back_as_it_was_written(tmp_path, shape):
    for index, (dtype, value) in enumerate(VALUES):
        rows = pl.Series("a.b", [value, None] * 9, dtype).to_frame().select(SHAPES[shape](pl.col("a.b")))
        for part in (rows, rows.slice(1, 2), rows.slice(1, 1), rows.clear()):
            path = write(tmp_path / f"{index}-{part.height}.parquet", bytes(encode(part)))
            assert_frame_equal(pl.read_parquet(path), part)
            assert_frame_equal(read(dl.read_parquet(path)), part)


def write_partitions(folder, rows, keys):
    for name, part in by_folder(rows, keys):
        write(folder / name / "part.parquet", bytes(encode(part, keys)))
    return folder


def test_a_key_of_any_type_keeps_its_type_place_and_value(tmp_path):
    for index, (dtype, value) in enumerate(VALUES):
        if dtype not in (pl.Binary, pl.Duration):
            rows = pl.DataFrame(
                [pl.Series("n", [0, 1]), pl.Series("key", [value, None], dtype), pl.Series("m", [2, 3])]
            )
            folder = write_partitions(tmp_path / str(index), rows, ["key"])
            assert_frame_equal(read(dl.read_parquet(folder)).sort("n"), rows)
            assert_frame_equal(read(dl.read_parquet(folder, schema=rows.schema)).sort("n"), rows)


@pytest.mark.parametrize("count", [3, 100_000])
def test_keys_are_filtered_and_read_alone_beside_files_that_hold_them(tmp_path, count):
    rows = pl.select(zone=pl.lit("007"), n=pl.int_range(count).hash(), big=pl.lit(1, pl.Int128))
    for name, part in {"plain": rows.drop("big"), "wide": rows}.items():
        parts = [part.with_columns(zone=pl.lit(zone)) for zone in ("007", "7", "8")]
        folder = write_partitions(tmp_path / name, pl.concat(parts[:2]), ["zone"])
        write(folder / "zone=8/part.parquet", bytes(encode(parts[2])))
        dataset = dl.read_parquet(folder)
        assert_frame_equal(read(dataset), pl.concat(parts))
        assert_frame_equal(read(dataset, columns=["zone"]), pl.concat(parts).select("zone"))
        assert_frame_equal(read(dataset, predicate=pl.col("zone") == "7"), parts[1])
        assert_frame_equal(read(dl.read_parquet(folder / "zone=007")), parts[0])
        as_numbers = read(dl.read_parquet(folder / "zone=7", schema_overrides={"zone": pl.Int8}))
        assert as_numbers["zone"].unique().to_list() == [7]


def test_pandas_and_pyarrow_read_partitions(tmp_path):
    rows = pl.DataFrame(
        {"n": [0, 1], "zone": ["a/b é", "north"], "line": [7, 12], "day": [date(2027, 1, 5)] * 2}
    )
    folder = write_partitions(tmp_path / "out", rows, ["zone", "line", "day"])
    expected = rows.with_columns(pl.col("day").cast(pl.String)).to_dicts()
    assert pd.read_parquet(folder).to_dict("records") == expected
    assert pyarrow.dataset.dataset(folder, partitioning="hive").to_table().to_pylist() == expected
    # One partition's keys must not pass into a copy of all.
    pq.write_table(pq.read_table(folder).select(["n"]), tmp_path / "copy.parquet")
    assert dl.read_parquet(tmp_path / "copy.parquet").columns == ["n"]


def test_statistics_do_not_hide_a_nan_from_a_filter(tmp_path):
    path = write(tmp_path / "a.parquet", bytes(encode(pl.DataFrame({"x": [1.0, float("nan")]}))))
    for wanted in (pl.col("x") > 5, pl.col("x") != 1, pl.col("x").is_nan()):
        assert read(dl.read_parquet(path), predicate=wanted).height == 1
        assert pl.scan_parquet(path).filter(wanted).collect().height == 1


@pytest.mark.parametrize("count", [1000, 100_000])
def test_a_changed_bit_is_noticed(tmp_path, count):
    data = bytearray(encode(pl.DataFrame({"x": np.random.default_rng(0).integers(-(2**63), 2**63, count)})))
    data[len(data) // 2] ^= 1
    with pytest.raises(dl.InputError, match="checksum"):
        read(dl.read_parquet(write(tmp_path / "a.parquet", bytes(data))))


def test_a_changed_bit_is_noticed_in_a_file_that_arrow_cannot_write(tmp_path):
    number = pl.int_range(300_000)
    rows = pl.select(
        x=number.hash(1),
        total=pl.when(number % 7 > 0).then(number.cast(pl.Int128) * 2**62),
        word=(number % 5).cast(pl.String),
        several=pl.concat_list(number, number).cast(pl.List(pl.UInt128)),
    )
    (path := tmp_path / "rows.parquet").write_bytes(encode(rows.clear()))
    assert_frame_equal(pl.read_parquet(path), rows.clear())
    path.write_bytes(data := bytearray(encode(rows)))
    assert_frame_equal(pl.read_parquet(path), rows)
    assert_frame_equal(read(dl.read_parquet(path)), rows)
    assert duckdb.sql(f"select x, word from '{path}'").fetchall() == rows["x", "word"].rows()
    data[data.index(rows["x"][5000].to_bytes(8, "little"))] ^= 1
    path.write_bytes(data)
    with pytest.raises(dl.InputError):
        read(dl.read_parquet(path))

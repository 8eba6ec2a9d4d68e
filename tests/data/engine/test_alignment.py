"""BLAS libraries round by where an array lies, so users' code must get the same alignment on every node."""

import datetime as dt
from decimal import Decimal

import numpy as np
import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.operators import codec
from drumline.runtime.code.serialization import pack, unpack
from drumline.storage.alignment import aligned_memory

ROWS = 100
VALUES = np.arange(3 * ROWS, dtype=np.float32)


def shifted(data, by):
    (memory := aligned_memory(len(data) + by)[by:])[:] = np.frombuffer(data, np.uint8)
    return memory.data


def numbers_of(column):
    while column.dtype.is_nested():
        column = column.struct.field("x") if column.dtype == pl.Struct else column.explode()
    return column.to_physical().to_numpy(allow_copy=False)


@pytest.mark.parametrize("by", range(0, 64, 8))
@pytest.mark.parametrize("skipped", [0, 3])
def test_every_kind_of_column_is_aligned_wherever_its_parcel_lay(by, skipped):
    arrays = pl.Series(VALUES.reshape(ROWS, 3))
    kinds = pl.Series(["a", "b"] * (ROWS // 2), dtype=pl.Categorical)
    numeric = {
        "": VALUES[:ROWS],
        "array": arrays,
        "list": arrays.arr.to_list(),
        "struct": pl.DataFrame({"x": arrays, "kind": kinds, "nothing": None}).to_struct(),
        "time": [dt.datetime(2020, 1, 1)] * ROWS,
    }
    others = {"kind": kinds, "text": "a", "money": Decimal("1.5"), "nulls": [1, None] * (ROWS // 2)}
    frame = pl.DataFrame(numeric | others).with_columns(empty=pl.lit([], pl.List(pl.Int8)))
    coder = codec.codec_for(frame)
    parcel = shifted(coder.batch(coder.portable(frame)).serialize(), by)
    read = coder.decode([parcel])[skipped:]
    assert codec.aligned(decoded := coder.decode([parcel], is_aligned=True)) is decoded
    assert_frame_equal(given := codec.aligned(read), frame[skipped:])
    assert [numbers_of(given[name]).ctypes.data % 64 for name in numeric] == [0] * len(numeric)
    assert codec.aligned(given) is given


@pytest.mark.parametrize("is_stacked", [False, True])
@pytest.mark.parametrize("count", [1, 2, 40])
def test_any_number_of_parcels_is_decoded_aligned(count, is_stacked):
    coder = codec.codec_for(frame := pl.DataFrame({"a": VALUES[:3], "b": VALUES[:3]}), is_stacked)
    decoded = coder.decode([shifted(coder.batch(frame).serialize(), 8)] * count, is_aligned=True)
    assert codec.aligned(decoded) is decoded


@pytest.mark.parametrize("by", [0, 8, 16])
def test_the_arrays_of_a_tasks_arguments_and_results_are_aligned(by):
    array = unpack(shifted(b"".join(pack(VALUES, "it")), by))
    assert array.ctypes.data % 64 == 0 and (array == VALUES).all()


def places(column):
    return pl.repeat(column.to_numpy().ctypes.data % 64, len(column), dtype=pl.Int64, eager=True)


def test_functions_and_the_program_get_aligned_arrays(connected):
    rows = dl.range(1000, blocks=9).with_columns(x=pl.col("id") / 3).materialize()
    in_expression = pl.col("x").map_batches(places, pl.Int64, is_elementwise=True)
    for dataset in rows, rows.repartition(by="id"), rows.with_row_index("i").select(x="i"):
        assert not dataset.map_batches(lambda frame: places(frame["x"]).to_frame()).collect().sum().item()
        assert not dataset.select(in_expression).collect().sum().item()
    assert {places(frame[name])[0] for frame in rows.iter_batches() for name in frame.columns} == {0}

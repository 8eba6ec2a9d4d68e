"""Any run of a stored block decodes to what Polars' `to_numpy` gives."""

import datetime as dt
from decimal import Decimal

import numpy as np
import polars as pl
import pytest

from drumline.errors import PlanError
from drumline.gang.rows.arrays import arrange
from drumline.gang.rows.blocks import encode, layout_of, widen

DAY = dt.datetime(2020, 1, 2, 3, 4, 5)
COLUMNS = [
    pl.Series("int", [1, -2, 2**62, 4]),
    pl.Series("small with null", [1, None, 3, 4], pl.Int8),
    pl.Series("half", [1.0, None, 3.5, 4.0], pl.Float16),
    pl.Series("bool", [True, False, True, True]),
    pl.Series("bool with null", [True, None, False, True]),
    pl.Series("text", ["é", None, "", "a\0b"]),
    pl.Series("category", ["b", "a", None, "b"], pl.Categorical),
    pl.Series("enum", ["b", "a", None, "b"], pl.Enum(["a", "b"])),
    pl.Series("binary", [b"\0", b"", None, b"xyz"]),
    pl.Series("date", [DAY.date(), None, dt.date(1, 1, 1), DAY.date()]),
    pl.Series("zoned", [DAY, None, DAY, DAY]).dt.replace_time_zone("Europe/Paris"),
    pl.Series("duration", [dt.timedelta(1), None, dt.timedelta(0), dt.timedelta(-3)]),
    pl.Series("time", [DAY.time(), None, dt.time(0), dt.time(1)]),
    pl.Series("decimal", [Decimal("1.5"), None, Decimal("-2.5"), Decimal("0.1")]),
    pl.Series("null", [None] * 4),
    pl.Series("vector", np.arange(12, dtype=np.float32).reshape(4, 3)),
    pl.Series("matrix", np.arange(24).reshape(4, 3, 2)),
    pl.Series("one wide", np.arange(4).reshape(4, 1)),
    pl.Series("no width", [[]] * 4, pl.Array(pl.Int32, 0)),
    pl.Series("vector with null", [[1, 2], None, [3, None], [5, 6]], pl.Array(pl.Int32, 2)),
    pl.Series("words", [["a", "b"], ["c", None], ["", "d"], ["e", "f"]], pl.Array(pl.String, 2)),
    pl.Series("list", [[1, 2], [], None, [3]]),
    pl.Series("list with null", [[1, None], [], None, [3]]),
    pl.Series("list of decimals", [[Decimal("1.5")], [], None, [None]]),
    pl.Series("list of lists", [[[1], []], [], None, [[2, 3]]]),
    pl.Series("lists of one length", [[1, 2], [3, 4], [5, 6], [7, 8]]),
    pl.Series("list of text", [["a"], [], None, ["b", None]]),
    pl.Series("struct", [{"a": n, "b": 0.5} for n in range(4)]),
    pl.Series("mixed struct", [{"a": n, "b": "x" * n} for n in range(4)]),
]


def read(frame, start, stop, order):
    buffers, note = encode(frame)
    stored, layout = memoryview(b"".join(buffers)), layout_of(note)
    records = np.frombuffer(stored, layout.record, stop - start, start * layout.record.itemsize)
    offset, length = layout.heap_range(records) if layout.heap_columns else (0, 0)
    arrays, rest = layout.decode(records, stored[offset : offset + length])
    assert not rest
    return arrange([arrays], layout.columns, np.array(order))


@pytest.mark.parametrize(
    "columns", [COLUMNS, *([c] for c in COLUMNS)], ids=["all", *(c.name for c in COLUMNS)]
)
@pytest.mark.parametrize(("start", "stop", "order"), [(0, 4, [3, 1, 0, 2]), (1, 3, [1, 0]), (3, 4, [0])])
def test_values_are_those_of_to_numpy(columns, start, stop, order):
    arrays = read(pl.DataFrame(columns), start, stop, order)
    assert list(arrays) == [column.name for column in columns]
    for column in columns:
        got, expected = arrays[column.name], column.to_numpy()[start:stop][order]
        assert (got.dtype, got.shape) == (expected.dtype, expected.shape)
        assert repr(got.tolist()) == repr(expected.tolist())
        assert got.flags.writeable and got.flags.c_contiguous


def test_arrays_inside_a_list_column_are_writable():
    assert read(pl.DataFrame({"a": [[1, 2], [3]]}), 0, 2, [0, 1])["a"][0].flags.writeable


def test_integers_too_wide_for_numpy_come_as_python_integers():
    frame = pl.DataFrame([pl.Series("a", [2**100, None], pl.Int128)])
    assert read(frame, 0, 2, [0, 1])["a"].tolist() == [2**100, None]


@pytest.mark.parametrize("other", [{"b": [1]}, {"a": np.ones((1, 2))}, {"a": [DAY]}])
def test_blocks_that_disagree_about_their_columns_are_refused(other):
    first, second = (layout_of(encode(pl.DataFrame(data))[1]).columns for data in ({"a": [1]}, other))
    with pytest.raises(PlanError, match="block"):
        widen(first, second)

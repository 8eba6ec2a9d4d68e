"""Any run of a stored block decodes to exact values."""

import datetime as dt
import re
from decimal import Decimal

import numpy as np
import polars as pl
import pytest

from drumline.errors import PlanError
from drumline.training.loader.arrays import arrange
from drumline.training.loader.blocks import (
    Records,
    encode,
    encode_with_labels,
    layout_of,
    read_note,
    same_types,
)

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


REFUSED = {"small with null", "bool with null", "vector with null", "list with null"}
OTHER_THAN_TO_NUMPY = {"null", "struct", "mixed struct"}
BIG = 2**60 + 1


def stored_block(frame):
    buffers, note = encode(frame)
    return memoryview(b"".join(buffers)), layout_of(read_note(note)[0])


def read(frame, start, stop, order):
    stored, layout = stored_block(frame)
    records = np.frombuffer(stored, layout.record, stop - start, start * layout.record.itemsize)
    return arrange([Records(layout, records, stored)], layout.columns, np.array(order))


@pytest.mark.parametrize(
    "columns", [COLUMNS, *([c] for c in COLUMNS)], ids=["all", *(c.name for c in COLUMNS)]
)
@pytest.mark.parametrize(("start", "stop", "order"), [(0, 4, [3, 1, 0, 2]), (1, 3, [1, 0]), (3, 4, [0])])
def test_values_are_those_of_to_numpy(columns, start, stop, order):
    columns = [c for c in columns if c.name not in REFUSED | OTHER_THAN_TO_NUMPY] or COLUMNS[:1]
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
    first, second = (stored_block(pl.DataFrame(data))[1].columns for data in ({"a": [1]}, other))
    with pytest.raises(PlanError, match="block"):
        same_types(first, second)


@pytest.mark.parametrize(
    "values",
    [
        [{"id": BIG, "score": 0.5}, None],
        [{"id": BIG, "inner": {"flag": True, "text": None}}, {"id": 1, "inner": None}],
        [{"id": BIG, "price": Decimal("1.10")}, {"id": 1, "price": None}],
        [Decimal("12345678901234567890.123456789"), None],
        [None, None],
    ],
)
def test_values_that_numpy_has_no_type_for_come_as_exact_objects(values):
    got = read(pl.DataFrame({"a": values}), 0, 2, [0, 1])["a"]
    assert (got.dtype, got.shape, repr(got.tolist())) == (object, (2,), repr(values))


def test_nested_values_follow_the_rules_of_columns():
    instant = pl.Series([BIG], dtype=pl.Datetime("ns", "Asia/Tokyo"))
    frame = pl.DataFrame({"at": instant, "id": [BIG], "x": [0.5]}).select(
        zoned="at",
        record=pl.struct("at", "id"),
        records=pl.concat_list(pl.struct("id", "x")),
        pair=pl.struct("id", other="id"),
    )
    got = read(frame, 0, 1, [0])
    assert got["zoned"][0] == got["record"][0]["at"] == np.datetime64(BIG, "ns")
    assert got["records"][0].tolist() == [{"id": BIG, "x": 0.5}]
    assert (got["pair"].dtype, got["pair"].tolist()) == (np.int64, [[BIG, BIG]])


@pytest.mark.parametrize(
    ("series", "expected"),
    [
        (pl.Series([[1.0, 2.0], None], dtype=pl.Array(pl.Float32, 2)), [[1, 2], [np.nan] * 2]),
        (
            pl.Series([[[1.0], None], None], dtype=pl.Array(pl.Float32, (2, 1))),
            [[[1], [np.nan]], [[np.nan]] * 2],
        ),
        (
            pl.Series([{"a": 1.0, "b": None}, None], dtype=pl.Struct(dict.fromkeys("ab", pl.Float32))),
            [[1, np.nan], [np.nan] * 2],
        ),
    ],
)
def test_a_null_vector_of_floats_is_all_nan(series, expected):
    got = read(series.to_frame("a"), 0, 2, [0, 1])["a"]
    np.testing.assert_array_equal(got, np.array(expected, np.float32), strict=True)


@pytest.mark.parametrize(
    "series",
    [
        *(column for column in COLUMNS if column.name in REFUSED),
        pl.Series("record", [{"id": BIG, "x": 0.5}, {"id": None, "x": 0.5}]),
    ],
    ids=lambda series: series.name,
)
def test_a_null_that_would_change_a_type_is_refused_with_advice(series):
    with pytest.raises(PlanError, match=f"column '{series.name}' has a null.*fill_null") as refusal:
        encode(series.to_frame())
    if series.dtype != pl.Struct:
        mend = re.search(r"\.with_columns\(.*?\)\)+", str(refusal.value))[0]
        mended = eval(f"series.to_frame(){mend}").drop_nulls()
        assert len(read(mended, 0, 2, [0, 1])[series.name]) == 2


def test_a_time_of_day_is_not_rounded():
    with pytest.raises(PlanError, match="'at' has times of day with nanoseconds"):
        encode(pl.Series("at", [1001]).cast(pl.Time).to_frame())


def test_only_columns_that_are_sorted_by_a_label_have_one():
    rng, label = np.random.default_rng(0), pl.col("label")

    def labels(first):
        frame = pl.DataFrame({"id": np.arange(first, first + 5000), "mixed": rng.integers(3, size=5000)})
        frame = frame.with_columns(label=pl.col("id") // 2000, rare=rng.random(5000) < 0.002).with_columns(
            text=label.cast(pl.String),
            one_hot=pl.concat_arr(label == n for n in range(5)),
            day=label.cast(pl.Date),
        )
        return {each.column: each.middle for each in read_note(encode_with_labels(frame)[1])[1]}

    first, second = labels(0), labels(5000)
    assert {name for name in first.keys() & second if first[name] != second[name]} == {
        "label",
        "text",
        "one_hot",
    }

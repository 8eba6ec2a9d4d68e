"""An export holds the values exactly, or is refused."""

import io
import pickle
from collections import deque

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from drumline.cli.exports import WRITERS
from drumline.errors import Error

MASKED = np.ma.array([1, 2], mask=[0, 1])


def export(suffix, value):
    WRITERS[suffix]({"value": value}, output := io.BytesIO())
    return io.BytesIO(output.getvalue())


@pytest.mark.parametrize(
    "value",
    [
        [2**63 + 1, 5],
        [2**53 + 1, 0.5],
        MASKED,
        pd.Series({"a": 1}),
        pd.DataFrame({"a": [1]}),
        pl.Series([1, None]),
        pl.Series([[1, None]], dtype=pl.Array(pl.Int64, 2)),
        pl.Series([0], dtype=pl.Datetime(time_zone="Asia/Tokyo")),
        b"salt\0",
        "text\0",
        [b"salt\0"],
    ],
)
def test_npz_refuses_what_an_array_would_change(value):
    with pytest.raises(Error, match=r"export to \.pkl"):
        export(".npz", value)


@pytest.mark.parametrize(
    "value", [[2**62 + 1, 5], [1, 0.5, float("nan")], pd.Series([1.5]), pl.Series([1.5])]
)
def test_npz_takes_what_it_can_hold(value):
    np.testing.assert_array_equal(np.load(export(".npz", value))["value"], list(value))


@pytest.mark.parametrize(
    "value",
    [
        deque([2**53 + 1, 0.5]),
        deque([b"salt\0"]),
        pa.array([1, None]),
        pa.chunked_array([[0.5, None]]),
        pa.array([0], pa.timestamp("s", "Asia/Tokyo")),
        pd.array([1, None], "Int64"),
    ],
)
def test_npz_checks_other_sequences_too(value):
    test_npz_refuses_what_an_array_would_change(value)


@pytest.mark.parametrize(
    ("suffix", "value"),
    [
        (".npz", pl.Series([{"a": 1, "b": 2}])),
        (".npz", np.bytes_(b"salt\0")),
        (".npz", pl.Series([2**100], dtype=pl.Int128)),
        (".pt", np.ones(1, np.longdouble)),
        (".pt", np.longdouble(1)),
    ],
    ids=["struct", "bytes", "Int128", "long doubles", "a long double"],
)
def test_rare_types_that_do_not_fit_are_refused(suffix, value):
    with pytest.raises(Error, match=r"export to \.pkl"):
        export(suffix, value)


def test_pt_takes_an_array_of_either_byte_order():
    import torch

    assert torch.load(export(".pt", np.array([1, 2], ">i4")))["value"].tolist() == [1, 2]


def test_npz_keeps_the_types_in_a_deque_of_pairs():
    assert np.load(export(".npz", deque([("a", 0.5)])))["value/0/1"] == 0.5


@pytest.mark.parametrize("value", [MASKED, np.zeros(1, [("a", int)])])
def test_pt_refuses_masks_and_named_fields(value):
    with pytest.raises(Error, match=r"export to \.pkl"):
        export(".pt", value)


def test_pkl_holds_a_class_that_cannot_be_imported():
    class Best:
        loss = 0.5

    assert pickle.load(export(".pkl", Best()))["value"].loss == 0.5


@pytest.mark.parametrize("empty", [{}, []])
def test_npz_keeps_the_name_of_an_empty_container(empty):
    file = np.load(export(".npz", {"seen": empty, "salt": b"a\0b"}))
    assert file["value/seen"].size == 0 and file["value/salt"].item() == b"a\0b"


def test_npz_refuses_a_nested_time_zone():
    def times(zone):
        return pl.Series([0], dtype=pl.Datetime("us", zone)).reshape((1, 1))

    assert np.load(export(".npz", times(None)))["value"] == np.datetime64(0, "us")
    test_npz_refuses_what_an_array_would_change(times("Asia/Tokyo"))


def test_npz_refuses_a_dictionarys_time_zone():
    def times(zone):
        return pa.array([0], pa.timestamp("us", zone)).dictionary_encode()

    assert np.load(export(".npz", times(None)))["value"] == np.datetime64(0, "us")
    test_npz_refuses_what_an_array_would_change(times("Asia/Tokyo"))

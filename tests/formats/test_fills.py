"""A run keeps the columns that `fill_null` filled when it began, which its record says by a choice."""

import polars as pl
import pytest

import drumline as dl
from drumline.data.logical.digests import Digester
from drumline.data.logical.fingerprint import fingerprint
from drumline.data.planner import record
from tests.formats.test_dataset_record import record_of


def test_the_digests_are_those_of_0_6_0():
    rows = dl.range(5).fill_null(0)
    assert fingerprint(rows.plan, ()) == "e0918a7909a8dea8fa33d9a95a9b7162"
    assert Digester().digest(rows) == "583983d686ba1b7e037d73c7c36845a3"


@pytest.mark.parametrize("choices", [{}, {"fills as Polars": True}])
def test_a_record_says_whether_half_floats_are_filled(connected, choices):
    def blocks(rows):
        saved = record.encode_blob(7, [], record.QueryRecord(7, choices, [b""]))
        return record.decode(record_of(rows.plan, saved)).outputs

    rows = dl.range(5).select(id=pl.when(pl.col("id") > 2).then("id").cast(pl.Float16))
    wanted = rows.with_columns(pl.col("id") if choices else pl.col("id").fill_null(0))
    assert blocks(rows.fill_null(0)) == blocks(wanted)

"""A run of 0.6.0 goes on reading the folder `key=` as a null."""

import polars as pl
import pytest

import drumline as dl
from drumline.data.planner import record
from tests.formats.test_dataset_record import record_of


@pytest.mark.parametrize(("version", "key"), [(6, None), (7, "")])
def test_a_records_version_says_what_an_empty_key_is(connected, tmp_path, version, key):
    def blocks(query):
        saved = record.encode_blob(version, [], record.QueryRecord(version, {}, [rows.plan.source.pin()]))
        return record.decode(record_of(query.plan, saved)).outputs

    for id, folder in enumerate(["city=", "city=Oslo"]):
        (tmp_path / folder).mkdir()
        pl.DataFrame({"id": [id]}).write_parquet(tmp_path / folder / "a.parquet")
    rows = dl.read_parquet(tmp_path)
    is_key = rows.select(id=pl.col("city").eq_missing(pl.lit(key, pl.String)).cast(pl.Int64))
    assert blocks(is_key) == blocks(rows.select(id=1 - pl.col("id")))

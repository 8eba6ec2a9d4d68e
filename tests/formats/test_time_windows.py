"""A run of 0.8.0 on windows of time is recognised, and gets the rows that release gave, in their order."""

import datetime as dt
import json
from pathlib import Path

import polars as pl
import pytest

import drumline as dl
from drumline.data.logical.digests import Digester
from drumline.data.logical.fingerprint import fingerprint
from drumline.data.planner import query, record


def datasets():
    start = pl.lit(dt.datetime(2026, 3, 26, tzinfo=dt.UTC))
    at = (start + pl.duration(hours="id")).dt.convert_time_zone("Europe/Paris")
    rows, total = dl.range(120, 3).with_columns(at=at, key=pl.col("id") % 2), pl.col("id").sum()
    return {
        "hours": rows.group_by_dynamic("at", every="24h", group_by="key").agg(total),
        "days": rows.group_by_dynamic("at", every="1d", offset="2h").agg(total),
        "rolling": rows.rolling("at", period="3h", group_by="key").agg(total).limit(5),
    }


@pytest.mark.parametrize("name", ["hours", "days", "rolling"])
def test_a_run_of_0_8_0_goes_on_with_its_rows(connected, monkeypatch, name):
    rows, then = datasets()[name], json.loads(Path(__file__).with_name("time-windows-0.8.0.json").read_text())
    monkeypatch.setattr(query, "QueryRecord", lambda: record.QueryRecord(8))
    assert [fingerprint(rows.plan, ()), Digester().digest(rows), rows.collect()["id"].to_list()] == then[name]

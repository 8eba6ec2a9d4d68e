"""Plans keep the fingerprints that saved runs hold, whatever becomes of the classes that describe them."""

import json
from pathlib import Path

import polars as pl

import drumline as dl
from drumline.data.logical.fingerprint import VERSION, fingerprint
from tests.formats.plans import datasets, with_code

HERE = Path(__file__).parent


def test_plans_have_the_fingerprints_of_the_current_version(tmp_path):
    found = {name: fingerprint(rows.plan, ()) for name, rows in (datasets(tmp_path) | with_code()).items()}
    assert found == json.loads((HERE / f"fingerprints-{VERSION}.json").read_text())
    assert len(set(found.values())) == len(found)


def test_windows_and_asof_joins_keep_their_fingerprints():
    rows, number = dl.range(10).with_columns(key=pl.col("id") % 2), pl.col("id")
    plans = {
        "totals": rows.select(number.sum()),
        "group window": rows.filter(number > number.mean().over("key")),
        "ordered window": rows.with_columns(number.shift().cum_sum().over("key", order_by="id")),
        "rank": rows.with_columns(number.rank()),
        "as-of join": rows.join_asof(rows, on="id", by="key", tolerance=2),
    }
    found = {name: fingerprint(each.plan, ()) for name, each in plans.items()}
    assert found == json.loads((HERE / f"fingerprints-{VERSION}-windows.json").read_text())

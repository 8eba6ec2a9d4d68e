"""Plans keep the fingerprints that saved runs hold, whatever becomes of the classes that describe them."""

import json
from pathlib import Path

import polars as pl

import drumline as dl
from drumline.data.logical.digests import Digester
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


def test_a_dataset_that_a_function_holds_has_the_digest_that_0_7_0_gave_it():
    side = dl.range(10).random_split([0.5, 0.5], by="id")[0]
    assert Digester().digest(side) == "36ac16f22466ad7873c7684cbbdbd7a3"


def test_a_reader_that_a_function_holds_counts_by_the_attributes_that_it_had_in_0_7_0(tmp_path):
    """If this fails, list the new attribute in `held_datasets`. On S3 its digest would have changed."""

    class Noting(Digester):
        def combine(self, kind, parts):
            parts = list(parts)
            if kind == "object" and parts[0].__module__.startswith("drumline") and isinstance(parts[3], dict):
                found[parts[0].__name__] = " ".join(parts[3])
            return super().combine(kind, parts)

    found, frame = {}, pl.select(n=1)
    for form in "parquet", "csv", "ndjson":
        getattr(frame, f"write_{form}")(path := tmp_path / f"a.{form}")
        first, second = (Noting().digest(getattr(dl, f"read_{form}")(path)) for _ in range(2))
        assert first == second
    assert found == json.loads((HERE / "held-readers-0.7.0.json").read_text())

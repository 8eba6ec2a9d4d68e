"""`random_split` gives the sides of earlier releases, or says that it cannot know which are meant.

`sides-5.json` is what `sides()` gave in release 0.5.0.
"""

import json
from pathlib import Path

import numpy as np
import polars as pl
import pytest

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col


def shuffled(frame):
    return frame[np.random.default_rng().permutation(frame.height)]


def sides():
    """By whether they were the same in 0.4.0, and so need no version."""
    rows = dl.range(3000, 3).with_columns(text=pl.format("user {}", c("id") % 400))
    day = (c("id") % 300).cast(pl.Date)

    def side(rows, by=None):
        return rows.random_split([0.3, 0.7], 5, by=by)[0]

    return {
        "integers": (True, side(rows, "id")),
        "texts and dates": (True, side(rows, ["text", day])),
        "keys again": (True, side(side(rows, "text"), "text")),
        "floats": (False, side(rows, c("id") / 2)),
        "places": (False, side(rows)),
        "places again": (False, side(side(rows))),
        "after a shuffle": (False, side(rows.unique("text"))),
        "after a function": (False, side(rows.map_batches(lambda frame: frame.reverse()))),
        "after an unordered function": (False, side(rows.map_batches(shuffled))),
        "materialized": (False, side(rows.map_batches(shuffled).materialize())),
    }


def summary(side):
    return list(side.collect().select(rows=pl.len(), squares=(c("id") ** 2).sum()).row(0))


KEPT = Path(__file__).with_name("sides-5.json")


def test_version_5_gives_the_sides_of_0_5(monkeypatch):
    monkeypatch.setenv("DRUMLINE_DATASET_VERSION", "5")
    assert {name: summary(side) for name, (_, side) in sides().items()} == json.loads(KEPT.read_text())


def test_without_a_version_a_side_is_that_of_every_release_or_is_refused():
    for name, (is_fixed, side) in sides().items():
        if is_fixed:
            assert summary(side) == json.loads(KEPT.read_text())[name]
        else:
            with pytest.raises(dl.PlanError, match=r"write split\(.*DRUMLINE_DATASET_VERSION to 5"):
                side.count()


def test_no_side_goes_by_the_hash_of_another_polars(monkeypatch):
    made, then = sides(), pl.Series.hash
    monkeypatch.setattr(pl.Series, "hash", lambda self, seed=0: then(self, seed + 1))
    assert made["integers"][1].count()
    with pytest.raises(dl.PlanError, match="Polars' hash"):
        made["texts and dates"][1].count()
    monkeypatch.setenv("DRUMLINE_DATASET_VERSION", "5")
    with pytest.raises(dl.PlanError, match="Polars' hash"):
        made["after a shuffle"][1].count()

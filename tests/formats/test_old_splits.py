"""`random_split` gives the sides of earlier releases, or says that it cannot know which are meant.

`sides-5.json` is what `sides()` gave in release 0.5.0.
"""

import json
from pathlib import Path

import polars as pl
import pytest

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col


def side(rows, by):
    return rows.random_split([0.3, 0.7], 5, by=by)[0]


def sides():
    rows = dl.range(3000, 3).with_columns(text=pl.format("user {}", c("id") % 400))
    return {
        "integers": side(rows, "id"),
        "texts and dates": side(rows, ["text", (c("id") % 300).cast(pl.Date)]),
        "keys again": side(side(rows, "text"), "text"),
    }


def summary(side):
    return list(side.collect().select(rows=pl.len(), squares=(c("id") ** 2).sum()).row(0))


KEPT = Path(__file__).with_name("sides-5.json")


def test_no_side_goes_by_the_hash_of_another_polars(monkeypatch):
    made, then = sides(), pl.Series.hash
    monkeypatch.setattr(pl.Series, "hash", lambda self, seed=0: then(self, seed + 1))
    assert made["integers"].count()
    with pytest.raises(dl.PlanError, match="Polars' hash"):
        made["texts and dates"].count()


def test_a_side_is_that_of_every_release():
    kept = json.loads(KEPT.read_text())
    assert all(summary(rows) == kept[name] for name, rows in sides().items())


@pytest.mark.parametrize("kind", [None, pl.Float64, pl.Decimal(10, 2), pl.Datetime("ns"), pl.Duration("ms")])
@pytest.mark.parametrize("before", [lambda rows: rows, lambda rows: rows.map_batches(lambda frame: frame)])
def test_one_that_differed_between_releases_is_refused(kind, before):
    with pytest.raises(dl.PlanError, match=r"write split\(.*store them as a column"):
        side(before(dl.range(100).cast(kind or pl.Int64)), kind and "id").count()


def short_years(folder, place):
    for day in range(1, 29):
        in_folder = place == "folder"
        path = folder / (f"day=27-01-{day:02}/a.csv" if in_folder else f"{day}.csv")
        path.parent.mkdir(exist_ok=True)
        rows = pl.DataFrame({"id": day, "shop": f"shop {day}", "day": f"27-01-{day:02}"})
        rows.drop(["day"] * in_folder).write_csv(path)
    return dl.read_csv(folder, try_parse_dates=not in_folder)


@pytest.mark.parametrize("place", ["folder", "file"])
@pytest.mark.parametrize(
    "split",
    [
        lambda rows: rows.random_split([0.5, 0.5], by="day"),
        lambda rows: rows.rename({"day": "at"}).materialize().random_split([0.5, 0.5], by=["id", "at"]),
        lambda rows: rows.with_columns(c("day").str.to_date("%y-%m-%d")).random_split([0.5, 0.5], by="day"),
        lambda rows: rows.random_split([0.5, 0.5], by=c("day").str.to_date("%y-%m-%d").alias("at")),
    ],
    ids=["as read", "renamed", "parsed", "computed"],
)
def test_so_is_one_by_days_with_a_short_year(tmp_path, place, split):
    rows = short_years(tmp_path, place)
    assert rows.random_split([0.5, 0.5], by="shop")[1].count()
    with pytest.raises(dl.PlanError, match="year of two digits"):
        split(rows)[1].count()

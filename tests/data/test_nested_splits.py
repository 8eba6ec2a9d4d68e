"""A `random_split` or sample of another's result has the fractions that were asked for."""

import polars as pl
import pytest

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col


def trips():
    return dl.range(20_000).with_columns(user=c("id") % 4000, driver=c("id") % 3001)


def users(rows):
    return set(rows.collect()["user"])


BETWEEN = {
    "nothing": lambda side: side,
    "steps": lambda side: side.filter(c("id") >= 0).sort("id").map_batches(lambda frame: frame),
    "materialize": lambda side: side.materialize(),
    "semi join": lambda side: trips().join(side.select("user").unique(), on="user", how="semi"),
    "anti join": lambda side: trips().join(side, on="user", how="anti"),
    "inner join": lambda side: dl.range(20_000).join(side, on="id"),
    "another split": lambda side: side.random_split([0.5, 0.5], by="user")[1],
    "two of three sides": lambda side: dl.concat(side.random_split([0.3, 0.3, 0.4], by="user")[:2]),
}


@pytest.mark.parametrize("between", BETWEEN)
def test_a_side_of_a_split_by_key_can_be_split_again(between):
    side = BETWEEN[between](trips().random_split([0.6, 0.4], by="user")[0])
    most, few = map(users, side.random_split([0.75, 0.25], by="user"))
    assert (most | few, most & few) == (users(side), set())
    assert len(few) / len(most | few) == pytest.approx(0.25, abs=0.05)


def test_a_computed_key_can_be_split_again():
    rest = trips().random_split([0.8, 0.2], by=c("user") // 2)[1]
    assert rest.random_split([0.5, 0.5], by=c("user") // 2)[0].count() == pytest.approx(2000, rel=0.2)


def test_a_key_keeps_its_part_where_no_earlier_split_chose_the_keys():
    training, test = trips().random_split([0.8, 0.2], by="user")
    usual = training.group_by("driver").agg(usual=c("id").mean())
    for rows in trips().join(usual, on="driver", how="left"), dl.concat([training, test]):
        assert users(rows.random_split([0.8, 0.2], by="user")[1]) == users(test)
    for rows in trips().join(usual, on="driver"), trips().random_split([0.9, 0.1], by="driver")[0]:
        assert users(rows.random_split([0.8, 0.2], by="user")[1]) <= users(test)


def test_a_side_that_the_plan_does_not_show_is_refused_until_it_gets_another_seed():
    side = trips().random_split([0.8, 0.2], by="user")[0]
    for rows, key in (dl.from_polars(side.collect()), "user"), (side.rename({"user": "rider"}), "rider"):
        with pytest.raises(dl.PlanError, match="Pass another seed="):
            rows.random_split([0.9, 0.1], by=key)[1].count()
        assert rows.random_split([0.9, 0.1], seed=1, by=key)[1].count() == pytest.approx(1600, rel=0.2)


def test_the_first_row_has_the_same_chance_as_any_in_a_sample_of_a_sample():
    samples = [dl.range(20).sample(10, seed=seed).sample(5, seed=seed) for seed in range(60)]
    assert 7 <= dl.concat(samples).filter(id=0).count() <= 22


def shops():
    return dl.range(3000).with_columns(shop=c("id") % 30).random_split([0.8, 0.2], by="shop")


def test_a_side_with_few_keys_that_was_written_and_read_back_is_refused(tmp_path):
    rest, test = shops()
    rest.materialize().write_parquet(tmp_path / "rest")
    with pytest.raises(dl.PlanError, match=r"rest/.*one side of an earlier split.*another seed="):
        dl.read_parquet(tmp_path / "rest").random_split([0.8, 0.2], by="shop")
    assert dl.read_parquet(tmp_path / "rest").random_split([0.5, 0.5], seed=1, by="shop")[1].count()
    test.write_parquet(tmp_path / "test")
    sides = [tmp_path / "rest", tmp_path / "test"]
    for both in dl.read_parquet(sides), dl.concat(map(dl.read_parquet, sides)):
        assert both.random_split([0.8, 0.2], by="shop")[1].count() == test.count()
    dl.concat([rest, test]).write_parquet(tmp_path / "all")
    assert dl.read_parquet(tmp_path / "all").random_split([0.8, 0.2], by="shop")[1].count() == test.count()


RENAMES = [
    lambda rows: rows.rename({"shop": "store"}),
    lambda rows: rows.select(store="shop").materialize(),
    lambda rows: rows.group_by(store="shop").len().filter(pl.col("len") > 0),
]


@pytest.mark.parametrize("renamed", RENAMES)
def test_a_side_with_few_keys_that_was_renamed_is_refused(renamed):
    with pytest.raises(dl.PlanError, match="Pass another seed"):
        renamed(shops()[0]).random_split([0.8, 0.2], by="store")[1].count()
    assert renamed(shops()[0]).random_split([0.8, 0.2], seed=1, by="store")[1].count()
    assert renamed(dl.concat(shops())).random_split([0.8, 0.2], by="store")[1].count()


def test_other_keys_under_a_sides_old_name_can_be_split():
    others = shops()[0].with_columns(pl.col("shop") + 1000).rename({"shop": "store"})
    assert others.random_split([0.8, 0.2], by="store")[1].count()

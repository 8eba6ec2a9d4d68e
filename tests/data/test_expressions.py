"""An expression is refused when the plan is built, or gives the same rows however they are cut."""

import json
import os
import subprocess
import sys
from datetime import date
from pathlib import Path

import numpy as np
import polars as pl
import polars.selectors as cs
import pytest
from polars.testing import assert_frame_equal

import drumline as dl

ROWS = pl.DataFrame(
    {
        "n": [3, None, 1, 4],
        "x": [0.5, 2.0, None, 1.0],
        "s": ["2027-01-05", None, "2026-12-31", "2027-02-01"],
        "day": [date(2027, 1, 5), None, date(2026, 1, 1), date(2025, 3, 1)],
        "l": [[1, 2], [], None, [4, 3]],
        "r": [{"f": 1}, {"f": None}, None, {"f": 4}],
        "c": pl.Series(["a", "b", None, "a"], dtype=pl.Categorical),
    }
)
n, x, s, day, many, record = map(pl.col, ["n", "x", "s", "day", "l", "r"])

ROW_WISE = [
    n + 1,
    pl.when(n > 1).then(x).otherwise(float("nan")),
    cs.numeric() * 2,
    pl.all().is_null().name.suffix("_missing"),
    pl.sum_horizontal(cs.numeric()),
    sum(n for _ in range(600)),
    pl.coalesce(n, x, 0),
    n.is_in([1, 3]),
    n.is_in(pl.Series([1, 3]).implode()),
    n.is_in(many),
    n.is_between(1, 3),
    n.replace({1: 2}),
    n.replace_strict({1: "a", 3: "b"}, default=s),
    n.fill_null(strategy="zero"),
    n.clip(2, 3).cast(pl.Float32).log().round(2),
    n + pl.lit(pl.Series([1, 2])).max(),
    n.hash(7),
    pl.struct("c", n).hash(),
    n.map_elements(lambda value: value.bit_length(), return_dtype=pl.Int64),
    n.map_batches(lambda values: values * 2, return_dtype=pl.Int64, is_elementwise=True),
    np.sqrt(x),
    s.str.split("-").list.first().str.pad_start(6),
    s.str.extract(r"(\d+)-", 1),
    s.str.contains_any(["12"]),
    s.str.replace_many(["-"], ["/"]),
    s.str.to_date(),
    s.str.to_datetime("%Y-%m-%d", strict=False),
    pl.format("{}:{}", s, n),
    day.dt.truncate("1mo").dt.offset_by("1d").dt.strftime("%j"),
    day.dt.add_business_days(2, roll="forward"),
    pl.date(2027, 1, n),
    pl.int_ranges(n),
    many.list.sum(),
    many.list.sort().list.unique(maintain_order=True).list.shift(1),
    many.list.eval(pl.element().rank() - pl.element().mean()),
    many.list.agg(pl.element().max()),
    pl.concat_arr(n, n).arr.sum(),
    pl.struct(n, s).struct.json_encode(),
    record.struct.field("*"),
    record.struct.with_fields(g=pl.field("f") + n),
    pl.col("c").cast(pl.String).str.to_uppercase(),
]

NEEDS_OTHER_ROWS = [
    (pl.int_range(pl.len()), "with_row_index"),
    (n.interpolate(), "repartition"),
    (n.ewm_std(alpha=0.5).over("s"), "ewm_std.*repartition"),
    (n.reverse().cum_sum().over("s"), "reverse.*repartition"),
    (n.cum_sum().over(n.reverse()), "reverse.*repartition"),
    (n.shift(n.max()), "repartition"),
    (n.max().shift(), "repartition"),
    (n.diff(null_behavior="drop"), "repartition"),
    (n.rank("random", seed=1), "split"),
    (n.implode().over("s"), "group_by"),
    (n.over("s", mapping_strategy="join"), "group_by"),
    ((n - n.mean().over("n")).sum().over("s").shift().over("s"), "with_columns first"),
    (n.is_duplicated(), "repartition"),
    (n.is_first_distinct(), "repartition"),
    (n.reverse(), "repartition"),
    (n.rle_id(), "repartition"),
    (n.cumulative_eval(pl.element().max()), "repartition"),
    (n.is_in(n.implode()), "group_by"),
    (s.str.join(), "group_by"),
    (n.drop_nulls(), r"dataset's drop_nulls"),
    (n.filter(n > 1), r"dataset's filter"),
    (many.explode(), r"dataset's explode"),
    (n.unique(), r"dataset's unique"),
    (n.sort(), r"dataset's sort"),
    (n.head(1), "head"),
    (n.append(n), "repartition"),
    (n.shuffle(1), "split"),
    (many.list.sample(fraction=1), "split"),
    (n + pl.Series([1, 2, 3, 4]), "from_polars"),
    (pl.int_range(4), "from_polars"),
    (n.map_batches(lambda values: values - values.mean(), return_dtype=pl.Float64), "is_elementwise"),
    (n.reverse().map_elements(lambda value: value.bit_length(), return_dtype=pl.Int64), "repartition"),
    (many.reverse().list.eval(pl.element()), "repartition"),
    (record.struct.with_fields(g=pl.field("f").max()), "group_by"),
    (s.str.to_date(strict=False), "format="),
    (pl.concat_list(s).list.eval(pl.element().str.to_date(exact=False)), "format="),
    (record.struct.with_fields(g=pl.field("f").replace(pl.field("f"), 0)), "join"),
]


def datasets():
    """With a known schema, and with one that only running would show."""
    return [dl.from_polars(ROWS), dl.from_polars(ROWS).map_batches(lambda rows: rows)]


@pytest.mark.parametrize("expression", ROW_WISE, ids=range(len(ROW_WISE)))
def test_a_row_wise_expression_is_accepted_and_the_same_row_by_row(expression):
    for dataset in datasets():
        node = dataset.select(expression).plan
        by_row = pl.concat(node.apply(row.lazy()).collect() for row in ROWS.iter_slices(1))
        assert_frame_equal(by_row, ROWS.select(expression))


@pytest.mark.parametrize(("expression", "remedy"), NEEDS_OTHER_ROWS, ids=range(len(NEEDS_OTHER_ROWS)))
def test_an_expression_that_needs_other_rows_is_refused_with_a_remedy(expression, remedy):
    for dataset in datasets():
        for build in (dataset.select, dataset.with_columns):
            with pytest.raises(dl.PlanError, match=remedy):
                build(expression)
        with pytest.raises(dl.PlanError, match=remedy):
            dataset.filter(pl.all_horizontal(expression.is_null()))


@pytest.mark.parametrize("operator", ["group_by", "sort", "unique"])
def test_keys_are_checked_too(operator):
    with pytest.raises(dl.PlanError, match=f"{operator}: .*rank"):
        getattr(dl.from_polars(ROWS), operator)(n.rank())


@pytest.mark.parametrize(
    ("expressions", "remedy"),
    [
        ([n.is_in(n + 1)], "semi"),
        ([pl.col("c").to_physical()], "Enum"),
        ([pl.col("c").cat.physical()], "Enum"),
        ([pl.struct("c").to_physical()], "Enum"),
        ([pl.concat_list("c").hash()], "Enum"),
        ([pl.concat_list("c").list.max()], "Enum"),
        ([pl.concat_list(s).list.eval(pl.element().cast(pl.Categorical).to_physical())], "Enum"),
        ([pl.struct("c").struct.with_fields(code=pl.field("c").to_physical())], "Enum"),
        ([record.struct.with_fields(g=pl.field("f").is_in(pl.field("f") + 1))], "semi"),
        ([pl.lit(1)], "with_columns"),
        ([cs.binary(), pl.lit(1)], "with_columns"),
    ],
)
def test_what_only_the_types_show_is_refused_once_they_are_known(connected, expressions, remedy):
    known, unknown = datasets()
    with pytest.raises(dl.PlanError, match=remedy):
        known.select(expressions)
    with pytest.raises(dl.PlanError, match=remedy):
        unknown.select(expressions).collect()


@pytest.mark.parametrize("value", [float("inf"), float("-inf"), float("nan")])
def test_infinities_and_nan_are_operands_like_any_other_number(value):
    x, rows = pl.col("x"), dl.from_polars(pl.DataFrame({"x": [1.0, None]}))
    for number in value, pl.lit(value, pl.Float32), pl.lit(value).abs():
        for expression in x.fill_null(number), x.clip(upper_bound=number), x.is_between(0, number):
            assert rows.select(expression).columns == ["x"]
    with pytest.raises(dl.PlanError, match="needs rows beyond"):
        rows.sort(x.shift(fill_value=value))
    with pytest.raises(dl.PlanError, match="two steps"):
        rows.select(x.shift(fill_value=value))


@pytest.mark.parametrize(
    ("aggregate", "remedy"), [(pl.col("c").to_physical().sum(), "Enum"), (n.sample(1), "seed=")]
)
def test_an_aggregate_that_differs_between_processes_is_refused(connected, aggregate, remedy):
    for dataset in datasets():
        with pytest.raises(dl.PlanError, match=remedy):
            dataset.group_by("s").agg(aggregate).collect()


def test_a_date_format_is_guessed_only_if_the_year_comes_first(connected):
    def parsed(*texts):
        rows = dl.concat([dl.from_polars(pl.DataFrame({"s": [text]})) for text in texts])
        return rows.select(s.str.to_date()).collect()["s"].to_list()

    assert parsed("2027-01-02", "2027/02/01") == [date(2027, 1, 2), date(2027, 2, 1)]
    with pytest.raises(dl.TaskError, match="format"):
        parsed("2027-01-02", "01/02/2027")


def test_generated_expressions_are_refused_or_the_same_in_any_process_and_blocks():
    command = [sys.executable, "-m", "tests.data.generated_expressions"]
    options = {"cwd": Path(__file__).parents[2], "env": os.environ | {"POLARS_MAX_THREADS": "1"}}
    runs = [
        subprocess.Popen([*command, str(variant), "0", "2"], stdout=subprocess.PIPE, **options)
        for variant in range(3)
    ]
    first, *others = (json.loads(run.communicate()[0].splitlines()[-1]) for run in runs)
    assert len(first) > 2500
    assert [name for other in others for name in first if other.get(name, first[name]) != first[name]] == []

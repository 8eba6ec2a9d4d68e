"""Row groups are left out by their statistics only if no row of theirs passes."""

from datetime import UTC, date, datetime

import polars as pl
import pyarrow.parquet as pq
import pytest

from drumline.data.files.listing import Portion
from drumline.data.formats.parquet.footer import Footer
from drumline.data.formats.parquet.groups import row_groups
from drumline.data.formats.parquet.statistics import bounds_of, groups_that_may_match, groups_that_may_pass
from drumline.data.sources.source import KeyRange
from drumline.places.storage import File

c = pl.col
ROWS = pl.select(n=pl.int_range(1000)).with_columns(
    day=c("n").cast(pl.Date),
    time=(c("n") * 1000 + 1).cast(pl.Datetime("ns", "UTC")),
    text=c("n").cast(pl.String).str.zfill(4),
    large=c("n").cast(pl.UInt64) * 2**54,
    real=pl.when(c("n") % 100 == 7).then(float("nan")).otherwise("n"),
    holes=pl.when(c("n") >= 500).then("n"),
)
EVERY_GROUP = list(range(10))
CASES = [
    (c("n") < 100, [0]),
    (c("n") <= 100, [0, 1]),
    (c("n") > 898.5, [8, 9]),
    (pl.lit(900) <= c("n"), [9]),
    (c("n") == 250, [2]),
    (c("n") == -1, []),
    (c("n") < float("inf"), EVERY_GROUP),
    (c("n") != 5, EVERY_GROUP),
    (c("n").is_between(199, 300), [1, 2, 3]),
    (pl.all_horizontal(c("n") > 500, c("text") < "0700", c("real") > 0), [5, 6]),
    ((c("n") < 5) | (c("n") > 990), EVERY_GROUP),
    (c("day") >= date(1972, 7, 1), [9]),
    (c("time") > datetime(1970, 1, 1, 0, 0, 0, 898, UTC), [8, 9]),
    (c("text") == "0042", [0]),
    (c("large") > 5, EVERY_GROUP),
    (c("real") > 2000, EVERY_GROUP),
    (c("holes") > 900, [0, 1, 2, 3, 4, 9]),
    (c("n") < c("holes"), EVERY_GROUP),
]


def passing(footer, groups, predicate, schema):
    return groups_that_may_pass(footer, groups, bounds_of(predicate, schema), schema)


def kept_groups(path, predicate, schema=ROWS.schema, keep=passing, **options):
    pq.write_table(ROWS.to_arrow(), path, row_group_size=100, **options)
    file = File(str(path), path.stat().st_size, "")
    with path.open("rb") as stream:
        footer = Footer(file, stream)
    groups = list(row_groups(footer, Portion(file, 0, file.size), ROWS.columns))
    return [group.number for group in keep(footer, groups, predicate, schema)]


@pytest.mark.parametrize(("predicate", "expected"), CASES, ids=str)
def test_groups_are_left_out(tmp_path, predicate, expected):
    assert kept_groups(tmp_path / "rows.parquet", predicate) == expected
    assert set(ROWS.filter(predicate)["n"] // 100) <= set(expected)


@pytest.mark.parametrize(
    ("ranges", "expected"),
    [
        ([KeyRange("n", 199, 300)], [1, 2, 3]),
        ([KeyRange("n", 199, 300), KeyRange("day", 300, 5000)], [3]),
        ([KeyRange("time", 899_001, 899_001)], [8]),
        ([KeyRange("holes", 900, 950)], [0, 1, 2, 3, 4, 9]),
        ([KeyRange("absent", 0, 0)], EVERY_GROUP),
    ],
    ids=str,
)
def test_groups_outside_a_joins_keys_are_left_out(tmp_path, ranges, expected):
    assert kept_groups(tmp_path / "rows.parquet", ranges, keep=groups_that_may_match) == expected


def test_all_are_kept_without_statistics_or_with_another_type(tmp_path):
    path = tmp_path / "rows.parquet"
    assert kept_groups(path, c("n") < 5, write_statistics=False) == EVERY_GROUP
    assert kept_groups(path, c("n") < "5", ROWS.schema | {"n": pl.String}) == EVERY_GROUP

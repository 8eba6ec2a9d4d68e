"""Lists that are made or exploded give the same rows, without a frame of all of them."""

import polars as pl
import pytest

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col

# Each takes one small frame to about 1 GB.
CASES = {
    "made by an expression": lambda: dl.range(50_000).with_columns(n=pl.int_ranges(0, 1000 + c("id") * 0)),
    "long in a few rows": lambda: dl.from_polars(
        pl.select(id=pl.int_range(10_000)).with_columns(
            n=pl.int_ranges(0, pl.when(c("id").is_between(7000, 7099)).then(5000).otherwise(1)),
            wide=pl.concat_arr([c("id")] * 250),
        )
    ),
}


def peak_and_rows(frame):
    with open("/proc/self/status") as status:
        peak_kb = next(int(line.split()[1]) for line in status if line.startswith("VmHWM"))
    return pl.DataFrame({"peak_mb": peak_kb >> 10, "rows": frame.height, "sum": frame["n"].sum()})


@pytest.mark.parametrize(
    ("case", "rows", "total"),
    [
        ("made by an expression", 50_000_000, 50_000 * sum(range(1000))),
        ("long in a few rows", 509_900, 100 * sum(range(5000))),
    ],
)
def test_an_executor_never_holds_the_whole_result(case, rows, total):
    seen = CASES[case]().explode("n").map_batches(peak_and_rows).collect()
    assert (seen["rows"].sum(), seen["sum"].sum()) == (rows, total)
    assert seen["peak_mb"].max() < 400  # With its libraries' pages.


def test_the_parts_keep_the_rows_and_their_order():
    def exploded(rows):
        lists = pl.when(c("id") % 5 > 0).then(pl.int_ranges(0, c("id") % 400))
        return rows.with_columns(n=lists).explode("n", empty_as_null=False, keep_nulls=True)

    assert exploded(dl.range(40_000)).collect().equals(exploded(pl.select(id=pl.int_range(40_000))))

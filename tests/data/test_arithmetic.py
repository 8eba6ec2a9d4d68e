"""Integer arithmetic gives the right number in Polars' type, or is refused. Only hashing code wraps round."""

import datetime as dt
import operator
from functools import reduce

import polars as pl
import polars.selectors as cs
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.logical.optimizer import optimize
from drumline.data.logical.plan import Filter, walk

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col
sold, unsold, cents, big = c("sold"), c("unsold"), c("cents"), c("big")
ROWS = pl.DataFrame(
    {"key": 0, "sold": [400, 700, None], "unsold": [600, 300, 1], "cents": 1_500_000_000, "big": 10**18},
    {"key": pl.Int64, "sold": pl.UInt32, "unsold": pl.UInt32, "cents": pl.Int32, "big": pl.Int64},
)


@pytest.fixture(params=["known types", "after a function"])
def rows(request):
    rows = dl.from_polars(ROWS)
    return rows if request.param == "known types" else rows.map_batches(lambda frame: frame)


@pytest.mark.parametrize(
    "expression",
    [
        sold - unsold,
        cents * cents,
        (big * 10) % 7,
        cs.by_name("big", "key") * 10,
        cents**2,
        pl.sum_horizontal(cents, cents),
        pl.concat_list(cents, cents).list.sum(),
        cents.rolling_sum(2).max(),
        cents.rolling_sum(2).over("key"),
        big.cum_prod(),
        big.product(),
        big.sum() * 100,
        (cents + cents).max().over("key"),
        (sold - unsold).shift(),
        pl.when(sold > 0).then(sold - unsold).otherwise(float("nan")),
    ],
    ids=str,
)
def test_a_result_that_does_not_fit_is_refused(rows, expression):
    with pytest.raises(dl.PlanError, match="does not fit"):
        rows.select(expression).collect()
    with pytest.raises(dl.PlanError, match="does not fit"):
        rows.group_by(one=c("key") * 0).agg(expression).collect()


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ((sold - unsold).cast(pl.Int64), [-200, 400, None]),
        (sold - unsold < 0, [True, False, None]),
        ((sold - unsold) / 2, [-100, 200, None]),
        (cents * 2 // 3, [10**9] * 3),
        ((sold - unsold).is_between(-300, 0), [True, False, None]),
        (pl.when(sold - unsold < 0).then((unsold - sold) % 1000), [200, None, None]),
    ],
    ids=str,
)
def test_only_the_result_must_fit(rows, expression, expected):
    assert rows.select(expression).collect().to_series().to_list() == expected


@pytest.mark.parametrize(
    "expression",
    [
        sold - unsold + 1000,
        pl.when(sold > unsold).then(sold - unsold).otherwise(unsold - sold),
        pl.when(sold > unsold).then((sold - unsold).sqrt()),
        (sold * 2).name.suffix("_twice"),
        (1 + sold).name.keep(),
        2 * sold + 0.5,
        sold.rolling_sum(2),
        sold.diff(),
        unsold.cum_prod(),
        unsold.product(),
        sold**2,
        (sold - unsold).filter(sold > unsold).sum(),
        (sold > unsold) & (sold - unsold).is_in([400]),
        ((sold - unsold) % 2 == 0) | (sold < unsold),
        (found := pl.concat_list(sold).list.drop_nulls()).list.get(found.list.len() - 1, null_on_oob=True),
        pl.when(sold > unsold).then(sold - unsold).otherwise(float("nan")),
        (sold * 2).cast(pl.Float32).fill_null(float("-inf")),
        pl.when(sold > 500).then((sold + 1).cast(pl.Float32)).otherwise(float("inf")),
        ((sold + 1) / 0).replace(float("inf"), None),
        ((sold + 1) / 0).is_in([float("inf")]),
        big.hash(1) * 31 + 7,
        big.hash(1) * unsold.rank("min"),
        (big * 6364136223846793005 + 1).cast(pl.Int64, wrap_numerical=True) % 10,
    ],
    ids=str,
)
def test_what_fits_or_is_meant_to_wrap_is_as_in_polars(rows, expression):
    assert_frame_equal(rows.select(expression).collect(), ROWS.select(expression))
    assert_frame_equal(rows.group_by("key").agg(expression).collect(), ROWS.group_by("key").agg(expression))


def test_a_check_sees_no_row_that_an_earlier_step_removes(rows):
    is_even = (sold - unsold) % 2 == 0
    assert rows.filter(sold > unsold).filter(is_even).count() == 1
    assert rows.join(dl.from_polars(ROWS[1:2, ["sold"]]), on="sold").filter(is_even).count() == 1


def other_kinds(small, large):
    """`small` is an Int32, and `large` an Int64."""
    lists, records, wide = pl.concat_list(small, -small), pl.struct(x=small), large.cast(pl.Int128)
    least = (-small // 1_500_000_000 * 128).cast(pl.Int8)
    return {
        "list.eval": lists.list.eval(pl.element() * 2),
        "nested eval": lists.list.eval(pl.concat_list(pl.element()).list.eval(pl.element() * 2)),
        "list.agg": lists.list.agg(pl.element().max() * 2),
        "with_fields": records.struct.with_fields(pl.field("x") * 2, y=1 + pl.field("x")),
        "lists": lists + lists,
        "array": lists.list.to_array(2) * 2,
        "an unnamed column": lists.list.eval(c("") * 2),
        "arr.sum": pl.concat_arr(small, small).arr.sum(),
        "list.diff": lists.list.diff(),
        "two infinities": (small * 2 % 7 * 1.0).clip(float("-inf"), float("inf")).fill_nan(float("nan")),
        "128 bits": wide * large * large - 1,
        "abs": least.abs(),
        "negation": -least,
    }


@pytest.mark.parametrize("kind", other_kinds(cents, big))
def test_other_kinds_of_arithmetic_are_refused_if_they_do_not_fit(rows, kind):
    with pytest.raises(dl.PlanError, match="does not fit"):
        rows.select(other_kinds(cents, big)[kind]).collect()


@pytest.mark.parametrize("kind", other_kinds(cents, big))
def test_other_kinds_of_arithmetic_that_fit_are_as_in_polars(rows, kind):
    expression = other_kinds(sold.cast(pl.Int32) - 400 // 3, sold.cast(pl.Int64) * 10**9)[kind]
    if kind in ("abs", "negation"):
        expression = sold.cast(pl.Int16).neg().abs() if kind == "abs" else -sold.cast(pl.Int16)
    guarded = pl.when(cents < 0).then(other_kinds(cents, big)[kind])
    for each in (expression, guarded):
        assert_frame_equal(rows.select(each).collect(), ROWS.select(each))
    assert_frame_equal(rows.group_by("key").agg(expression).collect(), ROWS.group_by("key").agg(expression))


LAST, FIRST = (pl.lit(each).cast(pl.Datetime("ns")) for each in (2**63 - 1, 1 - 2**63))


def ticks(values, dtype=None):
    return values.cast(pl.Int64).cast(dtype or pl.Duration("ns"))


@pytest.mark.parametrize(
    "query",
    [
        lambda rows: rows.select(pl.concat_list(cents, cents).list.eval(pl.element().sum())),
        lambda rows: rows.select(pl.concat_list(big, big, big * 9).list.agg(pl.element().sum())),
        lambda rows: rows.select(pl.concat_list(cents, cents).list.eval(pl.element().cum_sum())),
        lambda rows: rows.select(pl.struct(cents) * 2),
        lambda rows: rows.select(pl.struct(x=pl.struct(sold / 3, big)) * 10),
        lambda rows: rows.select(pl.struct(sold, x=big) - pl.struct(sold=unsold, x=big)),
        lambda rows: rows.select(pl.struct(cents, x=1) * 2 * pl.struct(cents=sold / 2, x=cents)),
        lambda rows: rows.group_by("key").agg((pl.struct(cents) + pl.struct(cents)).first()),
        lambda rows: rows.select(pl.struct(cents) * pl.when(sold > 0).then(2)),
        lambda rows: rows.select(ticks(big, pl.Datetime("ms")).dt.cast_time_unit("ns")),
        lambda rows: rows.select(ticks(big) * 100),
        lambda rows: rows.select(pl.struct(cents, big).struct.with_fields(pl.field(["cents", "big"]) * 2)),
        lambda rows: rows.group_by("key").agg((pl.col(pl.Int32) * 2).sort().first()),
        lambda rows: rows.group_by("key").agg(pl.col(pl.Int32).sum().clip(0, float("inf"))),
        lambda rows: rows.group_by("key").agg(sold.gather(cents * 4 % 2)),
        lambda rows: rows.group_by("key").agg((cents * 2).map_batches(lambda each: each, pl.Int32)),
        lambda rows: rows.filter((ticks(big) * 100).is_in([dt.timedelta(0)])),
        lambda rows: rows.select((big * 0 - 2**62 - 2**62) // (c("key") - 1)),
        lambda rows: rows.with_columns(low=pl.lit(-128, pl.Int8)).select(c("low") // -1),
        lambda rows: rows.select(pl.duration(seconds=big)),
        lambda rows: rows.filter(pl.any_horizontal(pl.duration(seconds=cs.integer()).is_null())),
        lambda rows: rows.select(pl.concat_list(ticks(big * 9), ticks(big * -9)).list.diff()),
        lambda rows: rows.select(pl.duration(days=sold * 1000, time_unit="ns")),
        lambda rows: rows.select(ticks(big, pl.Datetime("ns")).dt.offset_by("300y")),
        lambda rows: rows.select(pl.format("9{}-01-01", sold).str.to_datetime("%Y-%m-%d", time_unit="ns")),
        lambda rows: rows.select(ticks(big, pl.Duration("ms")) * 100),
        lambda rows: rows.select(LAST + ticks(sold)),
        lambda rows: rows.select(ticks(sold, pl.Datetime("ns")) - FIRST + ticks(sold)),
        lambda rows: rows.group_by("key").agg(ticks(sold, pl.Datetime("ns")).max() - FIRST),
        lambda rows: rows.filter((LAST + ticks(sold)).dt.year() < 2000),
        lambda rows: rows.select((pl.col(pl.Int32) * 2).clip(float("-inf"), float("inf"))),
    ],
)
def test_arithmetic_on_times_and_structs_and_sums_in_lists_must_fit(rows, query):
    with pytest.raises(dl.PlanError, match="does not fit"):
        query(rows).collect()


@pytest.mark.parametrize(
    "expression",
    [
        pl.struct(x=big.cast(pl.Int128)) * big * big,
        pl.concat_list(big.cast(pl.Int128)) * big * big,
        pl.struct(cents).struct.with_fields(pl.field("cents") * cs.last()),
        pl.struct(x=cents.map_elements(abs, return_dtype=pl.Int32)) * 2,
    ],
    ids=str,
)
def test_arithmetic_that_cannot_be_checked_is_refused_unless_it_is_meant_to_wrap(rows, expression):
    with pytest.raises(dl.PlanError, match="cannot check"):
        rows.select(expression).collect()
    wrapping = expression.cast(ROWS.select(expression).dtypes[0], wrap_numerical=True)
    assert_frame_equal(rows.select(wrapping).collect(), ROWS.select(wrapping))


def test_a_mean_across_columns_is_right_though_their_sum_does_not_fit(rows):
    assert rows.select(pl.mean_horizontal(cents, cents)).collect()["cents"].to_list() == [1.5e9] * 3


def test_a_filter_compares_the_true_times_of_a_selector(rows):
    assert rows.with_columns(at=LAST).filter(cs.datetime() + ticks(sold) < LAST).count() == 0


TIME, SPAN = ticks(big, pl.Datetime("ns")), ticks(sold * 1000)


@pytest.mark.parametrize(
    "expression",
    [
        pl.concat_list(sold, unsold).list.eval(pl.element() / pl.element().sum()),
        pl.concat_list(sold, unsold).list.eval(pl.element().cum_sum()).list.sum(),
        pl.concat_list(sold > 1, None).list.agg(pl.element().sum()),
        pl.concat_list(sold / 3).list.eval(pl.element().sum()),
        pl.when(sold > 200).then(pl.struct(sold, x=(sold / 3).cast(pl.Float32))) * 2,
        pl.struct(sold) * 0.5,
        pl.struct(sold, x=sold / 3) - pl.struct(sold=unsold, x=1.5) + pl.struct(sold=unsold, x=1.5),
        pl.struct(sold, x=pl.struct(sold > 500, unsold)) * sold.max(),
        pl.struct(sold) * pl.when(sold > 400).then(1).otherwise(2),
        pl.struct(x=sold.cast(pl.Int16)) + pl.struct(x=big),
        TIME + SPAN - SPAN * 3,
        TIME - TIME.dt.date(),
        TIME.dt.date() + SPAN,
        TIME.dt.cast_time_unit("ms") - TIME,
        TIME.dt.replace_time_zone("UTC") + pl.duration(days=sold, time_unit="ns"),
        TIME.dt.time() - TIME.dt.time(),
        TIME - dt.datetime(2020, 1, 1) + dt.timedelta(days=3),
        (TIME - LAST).dt.total_days() * 2,
        1.5 * SPAN + SPAN.dt.cast_time_unit("ms") * sold,
        pl.when(sold < 0).then(LAST + SPAN),
        pl.struct(sold) * pl.when(sold > 400).then(0.5),
        pl.struct(x=sold.cast(pl.Int16)) * pl.when(sold > 400).then(100_000),
        pl.struct(sold, x=sold / 3).struct.with_fields(pl.field(["sold", "x"]) * 2),
        pl.struct(sold, unsold).struct.with_fields((pl.field(["sold", "unsold"]) + 1).name.suffix("1")),
        pl.struct(x=(sold / 3).map_elements(abs, return_dtype=pl.Float64)) * 2,
        pl.col(pl.Int32).cast(pl.Int64).mul(2).truediv(3).clip(float("-inf"), float("inf")),
        pl.mean_horizontal(sold, unsold * 2),
        pl.mean_horizontal(sold.cast(pl.Float32), unsold),
        -cents // (unsold - 1).cast(pl.Int32),
        sold // unsold,
        pl.concat_list(TIME, TIME + SPAN).list.diff(),
        pl.concat_list(TIME.dt.date(), TIME.dt.date()).list.diff(),
        TIME.dt.offset_by("1mo") + pl.duration(hours=sold, minutes=unsold / 7),
        pl.when(sold < 0).then(pl.duration(seconds=big)),
        pl.all_horizontal(pl.duration(seconds=cs.unsigned_integer()) > dt.timedelta(seconds=350)),
        pl.max_horizontal(1 + cs.unsigned_integer()),
        pl.duration(seconds=sold / 0),
        pl.duration(seconds=sold / 0 * 0),
        pl.format("1{}-01-01 10:00:00.123456789", sold + 280).str.to_datetime(
            "%F %T%.9f", time_unit="ns", time_zone="Europe/Oslo"
        ),
    ],
    ids=str,
)
def test_arithmetic_on_times_and_structs_and_sums_in_lists_that_fit_are_as_in_polars(rows, expression):
    expression = expression.alias("result")
    assert_frame_equal(rows.select(expression).collect(), ROWS.select(expression))
    assert_frame_equal(rows.group_by("key").agg(expression).collect(), ROWS.group_by("key").agg(expression))


@pytest.mark.parametrize(
    ("test", "passing"),
    [
        (LAST + ticks(sold) < LAST, []),
        (LAST + ticks(sold) > LAST + ticks(unsold), [700]),
        (~(LAST - ticks(sold, pl.Datetime("ns")) + ticks(sold + 1) <= ticks(big)), [400, 700]),
        (ticks(big) * (sold - 399) > dt.timedelta(days=20_000), [700]),
        ((FIRST - ticks(sold)).is_between(dt.date(1600, 1, 1), dt.date(1700, 1, 1)), [400, 700]),
    ],
    ids=str,
)
def test_a_filter_compares_the_true_values_of_times(rows, test, passing):
    assert rows.filter(test).collect()["sold"].to_list() == passing


def test_a_filter_on_times_that_wrap_still_moves_into_its_scan(tmp_path):
    ROWS.with_columns(end=LAST, grace=ticks(sold)).write_parquet(tmp_path / "a.parquet")
    joined = dl.read_parquet(tmp_path).join(dl.range(1).select(key="id"), on="key")
    valid = joined.filter(c("end") + c("grace") > dt.datetime(2027, 1, 1), unsold < 500)
    assert valid.collect()["sold"].to_list() == [700]
    assert not any(isinstance(node, Filter) for node in walk(optimize(valid.plan)))


def test_a_struct_of_integers_times_one_of_floats_keeps_its_fractions():
    rows = pl.DataFrame({"counts": [{"bus": 1, "tram": 3}], "weights": [{"bus": 0.5, "tram": 0.25}]})
    weighted = dl.from_polars(rows).select(c("counts") * c("weights"))
    assert weighted.collect().item() == {"bus": 0.5, "tram": 0.75}
    assert weighted.select(c("counts") * 2).collect().item() == {"bus": 1.0, "tram": 1.5}


FLAG, NARROW = pl.when(sold > unsold).then(1).otherwise(0), unsold.cast(pl.Float32)


@pytest.mark.parametrize(
    "expression",
    [
        (2 * FLAG - 1) * NARROW,
        NARROW / (FLAG + 1),
        NARROW.fill_null(1 - FLAG),
        (FLAG - 1) / (FLAG + 1) * NARROW,
        (1 - FLAG.fill_null(0)) * NARROW,
        (FLAG * 3) // 2 % 5 * NARROW,
        (FLAG + 1) ** 2 * NARROW,
        (FLAG - 1).abs() * 0.5 * NARROW,
        (1 - FLAG).clip(0, 1) * NARROW.cast(pl.Float16),
        pl.when(sold > 0).then(1 - FLAG).otherwise(NARROW),
        pl.when(sold > 0).then(-FLAG).otherwise(2) * NARROW,
        pl.coalesce(c("key").cast(pl.Int8), 1 - FLAG),
    ],
    ids=str,
)
def test_arithmetic_on_chosen_literals_takes_the_other_operands_type(expression):
    rows = dl.from_polars(ROWS)
    assert_frame_equal(rows.select(x=expression).collect(), ROWS.select(x=expression))
    largest = [each.group_by("key").agg(x=expression.max()) for each in (rows, ROWS)]
    assert_frame_equal(largest[0].collect(), largest[1])


def test_arithmetic_on_chosen_literals_must_fit(rows):
    with pytest.raises(dl.PlanError, match="does not fit"):
        rows.select(FLAG * 2_000_000_000 * 2).collect()


@pytest.mark.parametrize("is_after_a_function", [False, True])
def test_the_fields_of_such_a_struct_keep_their_fractions(is_after_a_function):
    frame = pl.DataFrame({"counts": [{"bus": 1, "tram": 3}], "weights": [{"bus": 0.5, "tram": 0.25}]})
    rows, weighted = dl.from_polars(frame), c("counts") * c("weights")
    rows = rows.map_batches(lambda frame: frame) if is_after_a_function else rows
    assert rows.select(weighted).unnest("counts").select(c("bus") + c("tram")).collect().item() == 1.25
    assert rows.select((weighted * 3).struct.field("bus") - 1).collect().item() == 0.5
    assert rows.select(weighted).schema == frame.select(weighted).schema


def test_a_checked_field_keeps_its_name(rows):
    expression = pl.struct((2 * sold).name.keep(), "key", (1 + unsold).name.suffix("2"), 3 * big)
    assert_frame_equal(rows.select(expression).collect(), ROWS.select(expression))


def test_a_python_function_gets_the_rows_that_a_condition_leaves_out(rows):
    expression = (unsold > 300) & pl.struct(z=unsold + 1).map_elements(lambda row: row["z"] > 0, pl.Boolean)
    assert_frame_equal(rows.select(expression).collect(), ROWS.select(expression))


WIDE = pl.DataFrame({f"c{n}": [n % 7, None if n == 50 else n % 5, 40 - n % 11] for n in range(100)})
TERMS = [c(name) for name in WIDE.columns]


def chain(test, value, count=100):
    return reduce(lambda rest, n: pl.when(test(n)).then(value(n)).otherwise(rest), range(count), pl.lit(0))


LONG = {
    "sum": sum(TERMS),
    "floats": sum(each.fill_null(0) * 0.5 for each in TERMS),
    "score card": sum(pl.when(each > 3).then(n).otherwise(0) for n, each in enumerate(TERMS)),
    "choices": chain(lambda n: c("c0") == n, lambda n: c("c1") + n),
    "tests": chain(lambda n: c("c0") * 2 + c("c1") > n, lambda n: n),
    "alternatives": reduce(operator.or_, (c("c0") * 2 + c("c1") == n for n in range(100))),
}


@pytest.mark.parametrize("kind", LONG)
def test_an_expression_of_a_hundred_terms_is_as_in_polars(kind):
    long, rows = LONG[kind].alias("long"), dl.from_polars(WIDE)
    for query in (
        lambda rows: rows.select(long),
        lambda rows: rows.filter(long.cast(pl.Float64) > 0),
        lambda rows: rows.group_by("c2").agg(long.max()).sort("c2"),
    ):
        assert_frame_equal(query(rows).collect(), query(WIDE))


def test_an_expression_of_a_hundred_terms_must_fit():
    with pytest.raises(dl.PlanError, match="does not fit"):
        dl.from_polars(WIDE.cast(pl.Int8)).select(LONG["sum"]).collect()


@pytest.mark.parametrize("test", [lambda n: c("c0") * 24 + c("c1") > n, lambda n: (c("c0") + 3) % 24 == n])
def test_the_checks_of_a_chain_of_choices_do_not_double_with_each(test):
    chosen = chain(test, lambda n: n, 24)
    for each in (chosen, chosen.sum()):
        assert_frame_equal(dl.from_polars(WIDE).select(x=each).collect(), WIDE.select(x=each))


def test_the_arithmetic_of_totals_and_windows_over_many_rows_must_fit():
    rows, square = dl.range(1_000_000), (c("id").cast(pl.Int32) * c("id").cast(pl.Int32)).max()
    for each in (square, square.over(c("id") % 3), c("id") - square):
        with pytest.raises(dl.PlanError, match="does not fit"):
            rows.select(each).collect()


def test_an_expression_of_a_hundred_terms_and_a_selector_must_fit():
    with pytest.raises(dl.PlanError, match="does not fit"):
        dl.from_polars(WIDE.cast(pl.Int8)).select(cs.by_name("c1", "c2") + LONG["sum"]).collect()


@pytest.mark.parametrize("kind", ["sum", "alternatives"])
def test_a_total_or_window_of_a_hundred_terms_is_as_in_polars(kind):
    long, key = LONG[kind].cast(pl.Int64), c("c2")
    for each in (
        long.sum(),
        long.filter(long > 0).mean(),
        long - long.mean().over(key),
        long.cum_sum().over(key, order_by=long),
        long.shift().fill_null(strategy="max"),
        long.rank(),
        key.sum().over(long),
        (long.sum() + long).max(),
        sum(c(f"c{n}").max() for n in range(100)),
    ):
        assert_frame_equal(dl.from_polars(WIDE).select(each).collect(), WIDE.select(each))


def test_a_total_of_a_hundred_terms_must_fit():
    with pytest.raises(dl.PlanError, match="does not fit"):
        dl.from_polars(WIDE.cast(pl.Int8)).select(LONG["sum"].max()).collect()


def test_a_late_choice_need_not_fit_in_rows_that_an_earlier_one_takes():
    rows = pl.DataFrame({"n": [3, 2**30 + 11]}, {"n": pl.Int32})
    chosen = pl.when((c("n") + 1) % 16 == 0).then(0)
    for n in range(1, 14):
        chosen = chosen.when((c("n") + 1) % 16 == n).then(n)
    chosen = chosen.otherwise(c("n") * 2 % 7)
    assert_frame_equal(dl.from_polars(rows).select(x=chosen).collect(), rows.select(x=chosen))


UNWIDENED = {
    "sum_horizontal": lambda rows: rows.select(pl.sum_horizontal("high", c("high").alias("again"))),
    "list.sum": lambda rows: rows.select(pl.concat_list("high", "high").list.sum()),
    "rolling_sum": lambda rows: rows.select(c("high").rolling_sum(2)),
    "diff": lambda rows: rows.select(c("ends").diff()),
    "diff over": lambda rows: rows.select(c("ends").diff().over("key")),
    "diff in agg": lambda rows: rows.group_by("key").agg(c("ends").diff()),
}


@pytest.mark.parametrize(
    "name, dtype",
    [(name, pl.Int128) for name in UNWIDENED]
    + [(name, pl.Duration("ns")) for name in UNWIDENED if name != "rolling_sum"]
    + [(name, pl.Datetime("ns")) for name in UNWIDENED if "diff" in name],
    ids=str,
)
def test_functions_of_types_that_cannot_be_widened_are_right_or_refused(name, dtype):
    def table(high):
        values = pl.DataFrame(
            {"high": [high, high], "ends": [-high, high]}, dict.fromkeys(["high", "ends"], wide)
        )
        return values.cast(dtype).with_columns(key=0)

    wide, highest = (pl.Int128, 2**127 - 9) if dtype == pl.Int128 else (pl.Int64, 2**63 - 9)
    fitting = table(highest // 2)
    assert_frame_equal(UNWIDENED[name](dl.from_polars(fitting)).collect(), UNWIDENED[name](fitting))
    with pytest.raises(dl.PlanError, match="does not fit"):
        UNWIDENED[name](dl.from_polars(table(highest))).collect()


def test_running_sums_across_columns_are_refused_unless_they_are_floats(connected):
    frame = pl.DataFrame({"key": [0], "x": [100], "y": [100]}).cast(pl.Int8)
    with pytest.raises(dl.PlanError, match="cannot check"):
        dl.from_polars(frame).group_by("key").agg(sums := pl.cum_sum_horizontal("x", "y")).collect()
    found = dl.from_polars(frame.cast(pl.Float64)).group_by("key").agg(sums).collect()
    assert found.rows() == [(0, [{"x": 100, "y": 200}])]


def test_such_sums_can_be_written_one_column_at_a_time(connected):
    rows = dl.from_polars(pl.DataFrame({"key": [0, 0], "x": [1, 2], "y": [10, None]}))
    sums = pl.struct("x", y=pl.col("x") + pl.col("y")).alias("cum_sum")
    expected = rows.collect().group_by("key").agg(pl.cum_sum_horizontal("x", "y"))
    assert rows.with_columns(sums).group_by("key").agg("cum_sum").collect().rows() == expected.rows()

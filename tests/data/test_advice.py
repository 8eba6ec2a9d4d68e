"""Whoever follows the advice in one of the engine's errors gets what Polars gives.

Each case has the refused call and a way to follow the advice. What stands in «» must be in the message.
"""

# ruff: noqa: E501

import re
from datetime import datetime, timedelta

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data import advice
from drumline.data.logical import expressions

pytestmark = [pytest.mark.usefixtures("connected"), pytest.mark.filterwarnings("ignore:`is_in`")]

HOURS = [0, 1, 1, 5, 26, 27, 30, 51, 52, 99, 100, 125]
FRAME = pl.DataFrame(
    {
        "k": ["a", "b", "a", None, "b", "a", "c", "c", "a", "b", "a", None],
        "x": [1.5, None, 2.0, 4.0, float("nan"), None, -1.0, 8.0, 3.0, 7.0, 0.5, 6.0],
        "y": [3, 1, 4, 1, 5, 9, 2, 6, None, 3, 5, 8],
        "t": [datetime(2027, 1, 1) + timedelta(hours=hour) for hour in HOURS],
    }
)
OTHER = pl.DataFrame({"k": ["a", "b"], "z": [4, None]})
NAMES = {
    "pl": pl,
    "dl": dl,
    "n": 3,
    "k": 4,
    "q": 0.3,
    "value": 0.0,
    "a": "y",
    "key": "k",
    "keys": ["k"],
    "time": "t",
    "by": "y",
    "name": "y",
    "every": "1d",
    "period": "2d",
    "first": 2,
    "last": 5,
    "numbers": [1, 4, 7],
    "predicate": pl.col("y") > 3,
    "total": pl.col("y").sum(),
}
NUMBERS, FINITE = "rows.select('x', 'y')", "rows.select('y', z=pl.col('y') % 4)"
NO_INDEX, ANY_ORDER = ".drop('index')", ".pipe(in_any_order)"
BY_KEY = "rows.«repartition(by=key).map_batches(»lambda frame: "
EACH_KEY = BY_KEY + "pl.concat([part.{} for part in «frame.sort(time).partition_by(key)»] or [frame]))"

METHODS = {
    **{
        name: (f"{NUMBERS}.{name}()", f"{NUMBERS}.«select(pl.all().{name}())»")
        for name in ["sum", "mean", "min", "max", "median", "std", "var", "null_count", "product"]
    },
    **{
        name: (f"{FINITE}.{name}().alias('v').to_frame()", f"{FINITE}.«select(pl.{name}(pl.all()))».rename({{'y': 'v'}})")
        for name in ["sum_horizontal", "mean_horizontal", "min_horizontal", "max_horizontal"]
    },
    "quantile": (f"{FINITE}.quantile(q)", f"{FINITE}.«select(pl.all().quantile(q))»"),
    "fill_nan": ("rows.fill_nan(value)", "rows.«with_columns(pl.selectors.float().fill_nan(value))»"),
    "drop_nans": ("rows.drop_nans()", "rows.«filter(pl.all_horizontal(pl.selectors.float().is_not_nan().fill_null(True)))»"),
    "shift": ("rows.shift(n)", "rows.«with_columns(pl.all().shift(n))»"),
    "fold": (f"{FINITE}.fold(lambda s, t: s + t).to_list()", f"{FINITE}.«map_batches(lambda frame: frame.fold(»lambda s, t: s + t«).to_frame())».collect().to_series().to_list()"),
    "corr": (f"round({FINITE}.drop_nulls().corr()[0, 1], 9)", f"round({FINITE}.«select(pl.corr(a, »'z')).collect().item(), 9)"),
    "hash_rows": ("rows.select('k').hash_rows().rle_id().to_list()", "rows.select('k').«select(pl.struct(pl.all()).hash())».collect().to_series().rle_id().to_list()"),
    "to_struct": ("rows.to_struct('k').to_frame()", "rows.«select(pl.struct(pl.all()))»"),
    "remove": ("rows.remove(predicate)", "rows.«filter(predicate.not_().fill_null(True))»"),
    "first": ("rows.first()", "rows.«limit(1)»"),
    "clear": ("rows.clear()", "rows.«limit(0)»"),
    "slice": ("rows.slice(2, 4)", "rows.«with_row_index().filter(pl.col('index').is_between(first, last))»" + NO_INDEX),
    "gather": ("rows.gather(numbers)", "rows.«with_row_index().filter(pl.col('index').is_in(numbers))»" + NO_INDEX),
    "gather_every": ("rows.gather_every(n)", "rows.«with_row_index().filter(pl.col('index') % n == 0)»" + NO_INDEX),
    "reverse": ("rows.reverse()", "rows.«with_row_index().sort('index', descending=True)»" + NO_INDEX),
    "tail": ("rows.tail(n)", "rows.«with_row_index().sort('index', descending=True).limit(n).sort('index')»" + NO_INDEX),
    "top_k": ("rows.top_k(3, by=by).sort(by)", "rows.«sort(by, descending=True, nulls_last=True).limit(»3).sort(by)"),
    "bottom_k": ("rows.bottom_k(3, by=by).sort(by, time)", "rows.«sort(by, nulls_last=True).limit(»3).sort(by, time)"),
    "shape": ("rows.shape", "(rows.«count()», «len(»rows.«columns)»)"),
    "width": ("rows.width", "«len(»rows.«columns)»"),
    "dtypes": ("rows.dtypes", "rows.«schema.dtypes()»"),
    "get_column_index": ("rows.get_column_index(name)", "rows.«columns.index(name)»"),
    "is_empty": ("rows.filter(y=0).is_empty()", "rows.filter(y=0).«head(1).is_empty()»"),
    "n_unique": ("rows.select(key).n_unique()", "rows.select(key).«unique().count()»"),
    "is_duplicated": ("rows.select(by).is_duplicated().to_list()", "(rows.«with_columns(pl.len().over(»by)).collect()['len'] > 1).to_list()"),
    "get_column": ("rows.get_column(name).to_list()", "rows.«select(name).collect().to_series()».to_list()"),
    "select_seq": ("rows.select_seq(name)", "rows.«select(»name)"),
    "with_columns_seq": ("rows.with_columns_seq(z=1)", "rows.«with_columns(»z=1)"),
    "drop_in_place": ("(rows.drop_in_place(name), rows)[1]", "rows.«drop(name)»"),
    "vstack": ("rows.vstack(rows)", "«dl.concat([»rows, rows])"),
    "merge_sorted": ("rows.select(time).merge_sorted(rows.select(time), time)", "«dl.concat([»rows.select(time)] * 2)«.sort(»time)"),
    "hstack": ("rows.select('x').hstack(rows.select('y'))", "rows.select('x').«with_row_index()».«join(»rows.select('y').with_row_index()«, on='index').sort('index')»" + NO_INDEX),
    "update": ("rows.update(other.rename({'z': 'y'}), on=key)" + ANY_ORDER, "rows.«join(other, on=key, how='left')».«with_columns(»y=«pl.coalesce(»'z', 'y')).drop('z')" + ANY_ORDER),
    "join_where": ("rows.join_where(other.rename({'k': 'j'}), pl.col('k') == pl.col('j'), pl.col('y') > pl.col('z')).drop('j')" + ANY_ORDER, "rows.«join(»other, on=key).«filter(»pl.col('y') > pl.col('z'))" + ANY_ORDER),
    "interpolate": ("(rows.interpolate, rows.with_columns(pl.col('x').interpolate().over(key)).select(key, time, 'x'))[1]" + ANY_ORDER, EACH_KEY.format("«interpolate()»") + ".select(key, time, 'x')" + ANY_ORDER),
    "upsample": ("rows.drop_nulls(key).upsample(time, every='1h', group_by=key).select(time, by)" + ANY_ORDER, EACH_KEY.replace("rows.", "rows.drop_nulls(key).").format("«upsample(»time, every='1h')") + ".select(time, by)" + ANY_ORDER),
    "pivot": ("rows.pivot(key, on_columns=['a', 'b'], index=time, values=by).sort(time)", "rows.«group_by(»time)«.agg(pl.col(»by)«.filter(pl.col(»key«) == v).first().alias(v) for v in »'ab').sort(time)"),
    "unpivot": ("rows.unpivot(['x', 'y'], index=time)" + ANY_ORDER, "rows.«map_batches(lambda frame: frame.unpivot(»['x', 'y'], index=time))" + ANY_ORDER),
    "to_dummies": ("rows.to_dummies(key).select(a='k_a', b='k_b')", "rows.«with_columns(pl.col(»key«).eq_missing(v).cast(pl.UInt8).alias(v) for v in »'ab').select('a', 'b')"),
    "partition_by": ("sorted(map(len, rows.partition_by(key)))", f"sorted({BY_KEY}pl.Series('n', map(len, «frame.partition_by(key)»), pl.Int64).to_frame()).collect()['n'])"),
    "cache": ("rows.cache()", "rows.«materialize()»"),
    "rechunk": ("rows.rechunk()", "rows"),
    "iter_rows": ("list(rows.select(by).iter_rows())", "[row for frame in rows.select(by).«iter_batches()» for row in frame.rows()]"),
    "collect_async": ("(rows.collect_async, rows)[1]", "rows.«collect()»"),
    "pipe_with_schema": ("rows.pipe_with_schema(lambda rows, schema: rows.select(next(iter(schema))))", "rows.«pipe(lambda rows: »rows.select(«rows.schema».names()[0]))"),
    "sink_parquet": ("(rows.sink_parquet(f'{folder}.one'), pl.read_parquet(f'{folder}.one'))[1]", "(rows.«write_parquet(folder)», dl.read_parquet(folder))[1]"),
    "write_csv": ("rows.write_csv(include_header=False)", "''.join(frame.write_csv(include_header=False) for frame in rows.«iter_batches()»)"),
    "show": ("(rows.show, rows.head())[1]", "rows«.head()»"),
    "show_graph": ("bool(rows.show_graph)", "bool(rows.«explain()»)"),
    "sql": ("rows.sql('select y + 1 as z from self')", "rows.select(«pl.sql_expr(»'y + 1 as z'))"),
    "to_torch": ("(rows.to_torch, rows)[1]", "rows.«collect()»"),
    "to_dicts": ("rows.select(by).to_dicts()", "rows.select(by).«collect()».to_dicts()"),
}  # fmt: skip
GROUPS = "rows.select(key, by).group_by(key)"
OF_GROUPS = {
    **{
        name: (f"{GROUPS}.{name}().sort(key)", f"{GROUPS}.«agg(pl.all().{name}())».sort(key)")
        for name in ["first", "last", "median", "n_unique"]
    },
    "quantile": (f"{GROUPS}.quantile(q).sort(key)", f"{GROUPS}.«agg(pl.all().quantile(q))».sort(key)"),
    "all": (f"{GROUPS}.all().sort(key)", f"{GROUPS}.«agg(pl.all())».sort(key)"),
    "head": (f"{GROUPS}.head(n){ANY_ORDER}", f"{GROUPS}.«agg(pl.all().head(n))».«explode(»by){ANY_ORDER}"),
    "tail": (f"{GROUPS}.tail(n){ANY_ORDER}", f"{GROUPS}.«agg(pl.all().tail(n))».«explode(»by){ANY_ORDER}"),
    "having": (f"{GROUPS}.having(total > 8).agg(total).sort(key)", f"{GROUPS}.«agg(»total)«.filter(»pl.col(by) > 8).sort(key)"),
    "map_groups": (f"rows.group_by(key).map_groups(lambda e: e.sort(time).tail(1)){ANY_ORDER}", f"{BY_KEY}frame.«group_by(key).map_groups(»lambda e: e.sort(time).tail(1))){ANY_ORDER}"),
}  # fmt: skip
Y, LISTS = "pl.col('y')", "rows.select(y=pl.concat_list('y', 1))"
EXPRESSIONS = {
    "Agg": (f"rows.group_by({Y} > {Y}.mean()).len(){ANY_ORDER}", f"rows.«with_columns»({Y} > {Y}.mean()).group_by(by).len(){ANY_ORDER}"),
    "Over": (f"rows.sort({Y}.sum().over(key), time, 'x')", f"rows.«with_columns»(s={Y}.sum().over(key)).sort('s', time, 'x').drop('s')"),
    "Len": (f"rows.group_by({Y} * pl.len()).len(){ANY_ORDER}", f"rows.group_by({Y} * rows.«count()»).len(){ANY_ORDER}"),
    "Explode": (f"{LISTS}.select({Y}.explode())", f"{LISTS}.«explode(»by)"),
    "Filter": (f"rows.select({Y}.filter(predicate))", "rows.«filter(»predicate).select(by)"),
    "DropNulls": (f"rows.select({Y}.drop_nulls())", "rows.select(by).«drop_nulls()»"),
    "DropNans": ("rows.select(pl.col('x').drop_nans())", "rows.select('x').«filter(»pl.col('x')«.is_not_nan().fill_null(True))»"),
    "Unique": (f"rows.select({Y}.unique()).sort(by)", "rows.select(by).«unique()».sort(by)"),
    "Sort": (f"rows.select({Y}.sort())", "rows.select(by).«sort(»by)"),
    "SortBy": (f"rows.select({Y}.sort_by(time, 'x'))", "rows.«sort(»time, 'x').select(by)"),
    "Slice": (f"rows.select({Y}.slice(2, 4))", "rows.«with_row_index()».«filter(»pl.col('index').is_between(2, 5)).select(by)"),
    "QCut": (f"{FINITE}.select({Y}.qcut([0.3], labels=['a', 'b']).cast(pl.String))", f"{FINITE}.select({Y}.«cut(»[{FINITE}.select({Y}.«quantile(»0.3«, 'linear')»).collect().item()], labels=['a', 'b']).cast(pl.String))"),
    "AnonymousFunction": (f"rows.select({Y}.map_batches(lambda s: s + 1, pl.Int64))", f"rows.select({Y}«.map_batches(»lambda s: s + 1, pl.Int64«, is_elementwise=True)»)"),
    "FoldHorizontal": (f"{FINITE}.select(y=pl.fold(pl.lit(0, pl.Int64), lambda s, t: s + t, pl.all())).drop_nulls()", f"{FINITE}.select(«pl.sum_horizontal»(pl.all(), ignore_nulls=False)).drop_nulls()"),
    "in order": (f"(rows.select({Y}.reverse()), rows.with_columns({Y}.reverse().over(keys)))[1]{ANY_ORDER}", f"rows.«repartition(by=keys).map_batches(»lambda f: f.sort(time).with_columns({Y}.reverse().«over(keys)»)){ANY_ORDER}"),
    "is_in": (f"{FINITE}.filter({Y}.is_in(pl.col('z'))).sort(by)", f"{FINITE}.«join(»{FINITE}.select(y='z'), on=by, «how='semi'»).sort(by)"),
    "mapping": (f"rows.select(key, {Y}.over(key, mapping_strategy='join')).unique().sort(key)", "rows.«group_by(keys).agg(»by).sort(key)"),
    "nested over": (f"rows.select({Y}.max().over(time, key).cum_sum().over(key))", f"rows.«with_columns»({Y}.max().over(time, key)).select({Y}.cum_sum().over(key))"),
    "constant": ("rows.select(name=1).limit(1)", "rows.«with_columns(name=»1«).select('name')».limit(1)"),
    "format": ("rows.select(pl.col(time).dt.to_string('%F').str.to_date(strict=False))", "rows.select(pl.col(time).dt.to_string('%F').str.to_date(«format=»'%F', strict=False))"),
    "maintain_order": ("rows.unique(key, keep='first', maintain_order=True)", "rows.«with_row_index()».unique(key, keep='first').«sort(»'index')" + NO_INDEX),
    "too many": ("rows.limit(99) if isinstance(rows, pl.DataFrame) else rows.sample(99, seed=1).collect()", "rows.«limit(»99)"),
}  # fmt: skip


def in_any_order(rows):
    return (rows if isinstance(rows, pl.DataFrame) else rows.collect()).sort(pl.all())


def value_of(code, rows, other, folder):
    result = eval(
        re.sub("[«»]", "", code),
        NAMES | {"in_any_order": in_any_order, "rows": rows, "other": other, "folder": folder},
    )
    return result.collect() if isinstance(result, dl.Dataset | pl.LazyFrame) else result


@pytest.mark.parametrize(
    ("refused", "advised"),
    [
        pytest.param(*case, id=f"{kind}: {name}")
        for kind, cases in {"method": METHODS, "group": OF_GROUPS, "expression": EXPRESSIONS}.items()
        for name, case in cases.items()
    ],
)
def test_the_advice_gives_polars_result(refused, advised, tmp_path):
    rows = dl.concat(dl.from_polars(part) for part in FRAME.iter_slices(5))
    given = rows, dl.from_polars(OTHER), tmp_path / "out"
    with pytest.raises(dl.PlanError) as refusal:
        value_of(refused, *given)
    assert [each for each in re.findall("«(.*?)»", advised) if each not in str(refusal.value)] == []
    try:
        expected = value_of(refused, FRAME.clone(), OTHER, tmp_path / "polars")
    except AttributeError:  # Only a lazy frame has the method.
        expected = value_of(refused, FRAME.lazy(), OTHER.lazy(), tmp_path / "polars")
    if isinstance(got := value_of(advised, *given), pl.DataFrame):
        assert_frame_equal(got, expected)
    else:
        assert got == expected


def test_each_piece_of_advice_has_a_case():
    for pieces, cases in (advice._FOR_DATASETS, METHODS), (advice._FOR_GROUPS, OF_GROUPS):
        assert [names for names in pieces if cases.keys().isdisjoint(names.split())] == []
    remedies = expressions._REMEDIES
    assert {remedies[name] for name in remedies.keys() & EXPRESSIONS} == set(remedies.values())


def test_the_advice_for_a_sample_with_replacement_draws_that_many_rows():
    with pytest.raises(dl.PlanError, match=re.escape("select(index=pl.col('id').hash(seed) % rows)")):
        (rows := dl.range(10)).sample(500, with_replacement=True)
    drawn = rows.with_row_index().join(dl.range(500).select(index=pl.col("id").hash(1) % 10), on="index")
    assert drawn.count() == 500 and set(drawn.collect()["id"]) == set(range(10))


def test_the_advice_for_more_rows_than_an_index_holds_numbers_them():
    with pytest.raises(dl.PlanError, match=re.escape(".is_null().cum_count().cast(pl.Int64)")):
        dl.range(10, 3).with_row_index(offset=2**32 - 5).collect()
    numbers = dl.range(10, 3).select(pl.col("id").is_null().cum_count().cast(pl.Int64))
    assert numbers.collect()["id"].to_list() == list(range(1, 11))


def test_the_advice_for_an_overflow_gives_the_whole_or_the_wrapped_product():
    rows, x = dl.from_polars(frame := pl.DataFrame({"x": [100]}, {"x": pl.Int8})), pl.col("x")
    with pytest.raises(dl.Error, match="wrap_numerical"):
        rows.select(x * x).collect()
    assert rows.select(x.cast(pl.Int64) * x).collect().item() == 10_000
    assert rows.select((x * x).cast(pl.Int8, wrap_numerical=True)).collect().equals(frame.select(x * x))

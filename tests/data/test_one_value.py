"""A dataset has the same rows whatever else its query uses, and a function gets the frames it is promised."""

import datetime as dt
import random

import numpy as np
import polars as pl
import polars.selectors as cs
import pytest
from polars.testing import assert_frame_equal

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col


def events(rows=600_000):
    number = c("id")
    return dl.range(rows).with_columns(
        user=number.hash(1) % 20_000, item=number.hash(2) % 50, note=pl.format("some text {}", number)
    )


def same(one, other):
    assert_frame_equal(one, other, check_row_order=False)


SHUFFLES = {
    "unique": lambda rows: rows.unique("id"),
    "group_by": lambda rows: rows.group_by("id").agg(c("user", "item", "note").max()),
    "join": lambda rows: rows.join(dl.range(600_000), on="id", how="full", coalesce=True),
}
BY_ORDER = {
    "unique": lambda rows: rows.unique("user"),
    "first": lambda rows: rows.group_by("user").agg(c("id", "item", "note").first()),
    "window": lambda rows: rows.filter(c("id").cum_count().over("user") == 1),
    "ties": lambda rows: rows.sort("item").limit(20_000),
    "sample": lambda rows: rows.sample(20_000),
    "function": lambda rows: rows.repartition(by="user").map_batches(
        lambda frame: frame.unique("user", keep="first", maintain_order=True), schema=rows.schema
    ),
}


@pytest.mark.parametrize("choice", BY_ORDER)
def test_rows_that_go_by_a_shuffles_order_are_the_same_in_every_query(choice):
    shuffled = SHUFFLES[random.Random(choice).choice(list(SHUFFLES))](events())
    rows = BY_ORDER[choice](shuffled)
    alone = rows.collect()
    same(rows.select("id").collect(), alone.select("id"))
    same(rows.filter(c("user") < 500).collect(), alone.filter(c("user") < 500))
    same(rows.materialize().collect(), alone)
    assert rows.join(rows.sample(2000), on="id", how="anti").count() == alone.height - 2000
    few = shuffled.random_split([0.001, 0.999], seed=2, by="id")[0]
    for other in (shuffled.sample(10, seed=0), few):
        both = dl.concat([rows.select("id", own=True), other.select("id", own=False)]).collect()
        same(both.filter("own").select("id"), alone.select("id"))


def test_limits_in_a_loop_do_not_double_the_work(tmp_path):
    def counted(rows):
        with (tmp_path / "calls").open("a") as file:
            file.write("x")
        return rows

    rows = dl.range(1000).map_batches(counted, schema={"id": pl.Int64})
    for _ in range(8):
        rows = rows.join(rows.sort("id").limit(3), on="id", how="anti")
    assert rows.count() == 976
    assert len((tmp_path / "calls").read_text()) <= 20


def height(frame):
    return frame.select(pl.len())


@pytest.mark.parametrize(
    ("between", "count"),
    [
        (lambda rows: rows, 4_500_000),
        (lambda rows: rows.with_columns(text=(c("id") % 10).cast(pl.String)), 3_000_000),  # To fit a store.
        (lambda rows: rows.materialize(), 4_500_000),
        (lambda rows: rows.with_row_index(), 4_500_000),
    ],
)
def test_a_function_gets_large_blocks_whole(between, count):
    for rows in (dl.range(2 * count).repartition(2), dl.range(2 * count, blocks=2)):
        rows = between(rows.select(c("id").cast(pl.Int64)))
        assert rows.map_batches(height).collect()["len"].to_list() == [count] * 2


def test_a_function_gets_a_larger_widened_block_whole_on_nodes_with_room_for_it(make_cluster):
    program = """
        import polars as pl, drumline as dl
        for rows in dl.range(9_000_000).repartition(2), dl.range(9_000_000, blocks=2):
            rows = rows.select(pl.col("id").cast(pl.Int64)).with_columns(text=(pl.col("id") % 10).cast(str))
            print(*rows.map_batches(lambda frame: frame.select(pl.len())).collect()["len"])
    """
    assert make_cluster(nodes=2, slots=1, memory="512MB").run(program).stdout.split() == ["4500000"] * 4


def test_a_functions_first_block_has_8_kib_so_a_small_table_comes_in_one():
    table = dl.from_polars(pl.DataFrame({"x": [3.0, 1.0, 4.0]}))
    shares = table.map_batches(lambda frame: frame.select(c("x") / c("x").sum()))
    assert shares.collect()["x"].to_list() == [0.375, 0.125, 0.5]
    assert dl.range(100_000).map_batches(height).collect()["len"][0] >= 1000


def test_shared_blocks_stay_whole_and_apart():
    rows = dl.concat([dl.range(1_500_000, blocks=1), dl.range(20, blocks=2)])
    heights = dl.concat([rows.map_batches(height), rows.map_batches(height)]).collect()
    assert heights["len"].to_list() == [1_500_000, 10, 10] * 2


USERS = pl.DataFrame({"name": range(1000), "user": -1})
DETOURS = {
    "materialize, unique": (lambda rows: rows.materialize().unique("id"), "user"),
    "unique, materialize": (lambda rows: rows.unique("id").materialize().materialize(), "user"),
    "right side": (lambda rows: dl.from_polars(USERS).join(rows, left_on="name", right_on="user"), "name"),
    "right join": (
        lambda rows: dl.from_polars(USERS).join(rows, left_on="name", right_on="user", how="right"),
        "user_right",
    ),
    "suffix": (
        lambda rows: dl.from_polars(USERS).join(rows.with_columns(name=c("id") % 7), on="name"),
        "user_right",
    ),
    "swap": (lambda rows: rows.rename({"user": "time", "time": "user"}).sort("id"), "time"),
    "alias": (lambda rows: rows.select(who="user", user="time").sort("user"), "who"),
}


@pytest.mark.parametrize("detour", DETOURS)
def test_a_function_gets_keys_whole(detour):
    moved, key = DETOURS[detour]
    rows = dl.range(500_000).with_columns(user=c("id") % 1000, time=c("id").hash(1)).repartition(by="user")
    assert moved(rows).map_batches(lambda frame: frame.select(c(key).unique().sort())).count() == 1000


def distinct(*keys):
    return lambda frame: frame.select(c(*keys).n_unique())


def test_a_sort_beside_materialized_keys_keeps_both_the_keys_whole_and_the_order():
    rows = events().repartition(by="user")
    for ordered in rows.materialize().sort("id"), rows.sort("id").materialize():
        assert ordered.map_batches(distinct("user")).collect()["user"].sum() == 20_000
        assert ordered.map_batches(lambda frame: frame).collect()["id"].is_sorted()
    assert rows.materialize().sort("id").drop("user").map_batches(lambda frame: frame).head(1)[0, 0] == 0


SORTS = {
    "plain": lambda rows: rows.sort("id"),
    "limit": lambda rows: rows.sort("id").limit(10**9),
    "right side": lambda rows: dl.range(20_000).select(user="id").join(rows, on="user").sort("id"),
    "by the keys": lambda rows: rows.sort("user", "id").with_columns(id="user"),
}


@pytest.mark.parametrize("sort", SORTS)
def test_a_function_keeps_a_sort_that_follows_a_repartition(sort):
    ordered = SORTS[sort](events().repartition(by="user"))
    assert ordered.map_batches(lambda frame: frame).collect()["id"].is_sorted()
    assert ordered.map_batches(distinct("user")).collect()["user"].sum() == 20_000


def test_sides_that_were_repartitioned_by_other_keys_both_keep_them_whole():
    both = events().repartition(by="user").join(events().repartition(by="item"), on="id")
    assert both.map_batches(distinct("user", "item_right")).collect().sum().row(0) == (20_000, 50)


def annotate(rows):
    return rows.with_columns(note=pl.Series(["late" if n >= 15_000 and n % 2 else None for n in rows["id"]]))


@pytest.mark.parametrize("blocks", [None, 40])
def test_a_column_that_begins_with_nulls_has_its_type_in_every_frame(blocks):
    noted = dl.range(20_000, blocks).map_batches(annotate)
    assert noted.schema["note"] == pl.String
    assert noted.drop_nulls(cs.string()).count() == 2500
    assert noted.with_columns(cs.string().fill_null("none")).collect()["note"].null_count() == 0
    assert noted.filter(c("note").str.contains("la")).count() == 2500
    assert dl.Vocabulary.fit(noted, "note").transform(noted).collect()["note"].sum() == 2500


def test_a_column_of_nulls_alone_is_no_error():
    rows = dl.range(100, 20).map_batches(lambda frame: frame.with_columns(nothing=None))
    assert rows.filter(c("id") > 49).collect().schema == rows.schema == {"id": pl.Int64, "nothing": pl.Null}


def test_a_function_whose_types_change_needs_a_cast_of_the_users_own():
    rows = dl.range(4, 2).map_batches(lambda frame: frame / 2 if frame["id"][0] else frame)
    with pytest.raises(dl.PlanError, match="is Int64 in one block and Float64 in another"):
        dl.concat([rows, dl.range(1)], how="diagonal").collect()
    assert rows.cast(pl.Float64).collect()["id"].to_list() == [0, 1, 1, 1.5]


@pytest.mark.parametrize("swaps", [False, True])
def test_a_scan_tests_the_column_that_a_later_join_means(tmp_path, swaps):
    follows = pl.select(
        id=pl.int_range(2_000_000).hash(1) % 50_000, id_right=pl.int_range(2_000_000).hash(2) % 50_000
    )
    follows.cast(pl.Int64).write_parquet(tmp_path / "follows.parquet")

    def query(users, follows, minors):
        pairs = users.filter(c("id") % 2 == 0).join(follows, left_on="id", right_on="id_right")
        minors = minors.filter(c("id") < 5000)
        if swaps:
            return minors.join(pairs.rename({"id": "user"}), left_on="id", right_on="id_right")
        return pairs.join(minors, left_on="id_right", right_on="id")

    users = pl.select(id=pl.int_range(50_000))
    got = query(dl.from_polars(users), dl.read_parquet(tmp_path), dl.from_polars(users))
    same(got.collect(), query(users, follows.cast(pl.Int64), users))


SPEND, FIELDS = c("food", "rent"), c("event").struct


@pytest.mark.parametrize(
    "aggregate",
    [
        (SPEND / pl.sum_horizontal(SPEND)).mean(),
        SPEND.filter(pl.all_horizontal(SPEND > 10)).sum(),
        SPEND.sum() / pl.sum_horizontal(SPEND.sum()),
        (cs.integer() == pl.max_horizontal(cs.integer())).sum(),
        (cs.integer() * c("^rent$")).sum(),
        FIELDS.unnest().sum(),
        FIELDS.field("clicked", "revenue").sum().name.suffix("_sum"),
        pl.nth(-2).sum(),
        pl.last().first(),
    ],
    ids=str,
)
@pytest.mark.parametrize("key", ["shop", (c("shop") // 2).alias("pair")], ids=str)
def test_an_aggregate_of_several_columns_gives_polars_answer(aggregate, key):
    rows = pl.select(shop=pl.int_range(40) % 4, food=pl.int_range(40), rent=pl.int_range(40) % 7 * 9 + 1)
    rows = rows.with_columns(event=pl.struct(clicked=c("food") > 5, revenue=c("rent") / 4))
    blocks = dl.concat(map(dl.from_polars, rows.iter_slices(10)))
    same(blocks.group_by(key).agg(aggregate).collect(), rows.group_by(key).agg(aggregate))


def test_a_computed_key_leaves_a_column_with_its_hidden_name_alone():
    rows = pl.DataFrame({"__key_0": [1, 2, 3], "n": [3, 2, 1]})
    assert_frame_equal(dl.from_polars(rows).sort(c("n") * 2).collect(), rows.reverse())


def test_named_categories_are_categories():
    rows = pl.DataFrame({"city": ["b", "a", "b"]}, {"city": pl.Categorical(pl.Categories("city"))})
    assert dl.from_polars(rows).group_by("city").len().sort("city").collect().rows() == [("a", 1), ("b", 2)]
    with pytest.raises(dl.PlanError, match="codes of a Categorical"):
        dl.from_polars(rows).select(c("city").to_physical())


def test_distinct_texts_come_in_one_order():
    tags = dl.range(1000).select(tag=pl.format("tag {}", c("id") % 50))
    assert {tags.select(c("tag").unique().first()).collect().item() for _ in range(5)} == {"tag 0"}


def test_a_division_of_decimals_stays_behind_its_guard():
    sales = dl.range(2).with_columns(price=pl.lit(2).cast(pl.Decimal(10, 2)), units=c("id")).unique()
    is_dear = c("price") / c("units") > 1
    assert sales.filter(c("units") != 0).filter(is_dear).count() == 1
    assert sales.join(dl.range(2).filter(c("id") > 0), on="id").filter(is_dear).count() == 1


def test_a_relaxed_concat_adds_the_fields_that_a_struct_lacks():
    frames = [pl.DataFrame({"e": [{"user": 1}, None]}), pl.DataFrame({"e": [{"os": "a", "user": 2}]})]
    got = dl.concat(map(dl.from_polars, frames), how="diagonal_relaxed").collect()
    assert_frame_equal(got, pl.concat(frames, how="diagonal_relaxed"))


def test_an_asof_join_does_not_round_its_keys():
    left = pl.DataFrame({"at": 1, "key": [1_000_000, 1_000_001]}).cast({"key": pl.Datetime("ns")})
    right = pl.DataFrame({"at": 1, "key": [1], "n": 7}).cast({"key": pl.Datetime("ms")})
    assert dl.from_polars(left).join_asof(dl.from_polars(right), on="at", by="key").collect()[
        "n"
    ].to_list() == [7, None]


@pytest.mark.parametrize(
    "column",
    [
        pl.Series([{"a": 1}] * 2, dtype=pl.Map(pl.String, pl.Int128)),
        pl.Series([{"a": "x"}] * 2, dtype=pl.Map(pl.String, pl.Categorical)),
        pl.Series([[], []], dtype=pl.Array(pl.Int64, 0)),
    ],
    ids=lambda column: str(column.dtype),
)
def test_rare_types_pass_through_a_shuffle(column):
    rows = pl.DataFrame({"id": [0, 1], "value": column})
    assert_frame_equal(dl.from_polars(rows).unique("id").sort("id").collect(), rows)


@pytest.mark.parametrize("blocks", [None, 10])
def test_a_functions_frames_may_differ_beside_a_null_column_until_they_are_stored(blocks):
    def unpack(frame):
        last = frame["id"][-1]
        fare = None if last < 2000 else 1 if last < 3000 else 1.0
        return frame.with_columns(note=None, fare=fare, **({"coupon": 1} if last > 2500 else {}))

    rows = dl.range(5000, blocks).map_batches(unpack).select("id", c("fare").cast(pl.Float64))
    assert rows.schema["fare"] == pl.Float64
    assert rows.collect()["id"].to_list() == list(range(5000))


def test_the_batches_of_a_function_have_one_schema():
    assert {each.schema["note"] for each in dl.range(20_000, 4).map_batches(annotate).iter_batches()} == {
        pl.String()
    }


def test_a_functions_files_whose_column_has_only_nulls_are_read_with_its_type(tmp_path):
    rows = dl.range(20_000, 40).map_batches(annotate)
    rows.write_parquet(tmp_path)
    same(dl.read_parquet(tmp_path).collect(), rows.collect())


@pytest.mark.parametrize("keys", [None, "odd", "note"])
def test_a_functions_files_have_one_schema(tmp_path, keys):
    def more(frame):
        kind = pl.lit("bus", pl.Categorical)
        return annotate(frame).with_columns(odd=c("id") % 2, kind=kind, nested=pl.struct("note"))

    (rows := dl.range(20_000, 40).map_batches(more)).write_parquet(tmp_path, partition_by=keys)
    files = list(tmp_path.rglob("*.parquet"))
    assert len({str(pl.read_parquet_schema(path)) for path in files}) == 1
    assert not list(tmp_path.rglob("*.staged"))
    assert_frame_equal(dl.read_parquet(tmp_path).collect(), rows.collect(), check_row_order=not keys)


@pytest.mark.parametrize("shuffle", [False, True])
@pytest.mark.parametrize(
    ("value", "dtype"),
    [(1.5, "float64"), (dt.datetime(2027, 1, 1), "datetime64[us]"), ((1.5, 2.5), "float32")],
)
def test_a_run_takes_a_functions_column_that_has_only_nulls_in_a_block(value, dtype, shuffle):
    def tip(frame):
        if frame["id"][0] < 1990:
            return frame.with_columns(tip=None)
        kind = pl.Array(pl.Float32, 2) if isinstance(value, tuple) else None
        return frame.with_columns(tip=pl.Series([value] * frame.height, dtype=kind))

    def fit(gang):
        tips = [batch["tip"] for epoch in gang.epochs(2) for batch in epoch.batches(50)]
        return {str(each.dtype) for each in tips}, np.isnan(np.concatenate(tips)).mean()

    rows = dl.range(2000, 200).map_batches(tip)
    assert dl.train(fit, rows, workers=1, shuffle=shuffle).values == [({dtype}, 0.995)]


@pytest.mark.parametrize("room", [1, 0])
def test_a_run_takes_a_column_that_has_a_value_in_one_block_of_hundreds(monkeypatch, room):
    monkeypatch.setattr("drumline.data.block_stream.RAW_SHARE", room)

    def tip(frame):
        return frame.with_columns(tip=1.5 if frame["id"][0] == 598 else None)

    def fit(gang):
        return {str(batch["tip"].dtype) for epoch in gang.epochs(1) for batch in epoch.batches(50)}

    assert dl.train(fit, dl.range(600, 600).map_batches(tip), workers=1, shuffle=False).values == [
        {"float64"}
    ]


@pytest.mark.usefixtures("unraced")
def test_a_run_makes_no_further_pass_for_a_column_that_is_always_null(tmp_path):
    def noted(frame):
        with open(tmp_path / "calls", "a") as calls:
            calls.write(".")
        return frame.with_columns(tip=None)

    def fit(gang):
        return {each for epoch in gang.epochs(1) for batch in epoch.batches(50) for each in batch["tip"]}

    assert dl.train(fit, dl.range(1000, 100).map_batches(noted), workers=1).values == [{None}]
    assert len((tmp_path / "calls").read_text()) == 100


@pytest.mark.parametrize("value", [0, 0.5])
def test_fill_null_fills_the_columns_that_polars_does(value):
    types = {"half": pl.Float16, "wide": pl.UInt128, "n": pl.Int8}
    rows = dl.from_polars(frame := pl.DataFrame(dict.fromkeys(types, (None, 1))).cast(types))
    for each in rows, rows.map_batches(lambda batch: batch):
        assert_frame_equal(each.fill_null(value).collect(), frame.fill_null(value))


def test_a_partitions_folder_has_the_whole_time_of_day(tmp_path):
    rows = pl.DataFrame({"at": [dt.time(1, 2, 3, 500_000)], "n": 1})
    dl.from_polars(rows).write_parquet(tmp_path, partition_by="at")
    assert [folder.name for folder in tmp_path.glob("at=*")] == ["at=01%3A02%3A03.500"]
    assert_frame_equal(dl.read_parquet(tmp_path).collect(), rows)
    (old := tmp_path / "old" / "at=01%3A02%3A03").mkdir(parents=True)  # As 0.4.0 named and wrote it.
    rows.write_parquet(old / "part-00000.parquet")
    assert_frame_equal(dl.read_parquet(old.parent).collect(), rows)


def with_ids(frame):
    return frame.with_columns(u=np.random.default_rng().integers(2**62, size=frame.height))


def rejoined(rows):
    """Through two steps that go by order."""
    return dl.concat([firsts(rows).select("id", "u").limit(1000), firsts(rows).select("id", "u").limit(0)])


def firsts(rows):
    return rows.group_by("id", "u").len().unique("u")


@pytest.mark.parametrize(
    "uses",
    [
        lambda source, rows: (rows, firsts(rows)),
        lambda source, rows: (firsts(rows), firsts(rows.filter(c("id") >= 0))),
        lambda source, rows: (rows.join(source, on="id"), firsts(rows.join(source, on="id"))),
        lambda source, rows: (rows, dl.concat(rows.split([0.5, 0.5], by="u", name="a"))),
    ],
    ids=["one behind a fence", "both behind fences", "beside its input", "beside its split"],
)
@pytest.mark.parametrize(
    "before", [lambda rows: rows, lambda rows: rows.unique("id")], ids=["read", "shuffled"]
)
def test_a_function_that_is_not_deterministic_has_one_value_in_a_query(uses, before):
    source = before(dl.range(100, 3))
    one, other = uses(source, source.map_batches(with_ids))
    assert one.join(other, on="u", how="semi").count() == 100


def with_noise(frame):
    return frame.with_columns(u=np.random.default_rng().random(frame.height))


@pytest.mark.parametrize("function", [with_ids, with_noise])
@pytest.mark.parametrize("other", [firsts, rejoined])
def test_a_function_has_one_value_behind_two_fences_beside_its_input(function, other):
    rows = (source := dl.range(100).with_columns(n=1)).map_batches(function)
    assert firsts(rows.join(source, on="id")).join(other(rows), on="u", how="semi").count() == 100


def test_a_function_has_one_value_before_two_splits_beside_its_input():
    rows = (source := dl.range(100).with_columns(n=1)).map_batches(with_noise)
    one, other = (
        dl.concat(each.split([0.5, 0.5], by="id", name="a")) for each in (rows, rows.join(source, on="id"))
    )
    assert one.join(other, on="u", how="semi").count() == 100


def test_a_function_whose_later_frames_alone_vary_has_one_value():
    def later(frame):
        return with_ids(frame) if frame["id"][0] else frame.with_columns(u="id")

    rows = (source := dl.range(3000, 3).with_columns(n=1)).map_batches(later)
    assert firsts(rows.join(source, on="id")).join(firsts(rows), on="u", how="semi").count() == 3000


def drawn(values):
    return values.map_elements(lambda _: random.getrandbits(60), pl.Int64)


@pytest.fixture
def scanned(tmp_path):
    for part in range(3):
        pl.select(id=pl.int_range(1000) + 1000 * part, n=1).write_parquet(tmp_path / f"{part}.parquet")
    return dl.read_parquet(tmp_path)


IN_EXPRESSIONS = {
    "with_columns": lambda rows: rows.with_columns(u=drawn(c("id"))),
    "select": lambda rows: rows.select("id", u=drawn(c("id")) + 1),
    "filter": lambda rows: rows.filter(drawn(c("id")) % 2 == 0).with_columns(u="id"),
    "after a function": lambda rows: rows.map_batches(lambda frame: frame).with_columns(u=drawn(c("id"))),
    "aggregate": lambda rows: rows.group_by("id").agg(u=drawn(c("n")).max()),
    "aggregate by order": lambda rows: rows.unique("id").group_by("id").agg(u=drawn(c("n")).first()),
    "window": lambda rows: rows.with_columns(u=drawn(c("n")).max().over("id")),
}


@pytest.mark.parametrize("step", IN_EXPRESSIONS)
def test_a_function_in_an_expression_has_one_value(scanned, step):
    rows = IN_EXPRESSIONS[step](scanned)
    for one, other in (rows, firsts(rows)), (firsts(rows.join(scanned, on="id")), firsts(rows)):
        matched = one.select("u", "id").join(other.select("u", found=True), on="u", how="left").collect()
        assert matched.height > 1000 and not matched["found"].null_count()


def test_rows_that_a_function_keeps_in_a_scan_are_counted_as_they_are_kept(scanned):
    kept = scanned.filter(drawn(c("id")) % 2 == 0)
    assert (numbered := kept.with_row_index().collect())["index"].to_list() == list(range(numbered.height))
    assert (counted := kept.with_columns(total=pl.len()).collect())["total"][0] == counted.height


@pytest.mark.parametrize("before", [lambda rows: rows, lambda rows: rows.map_batches(lambda frame: frame)])
def test_a_window_has_one_value_of_a_function_in_its_keys_and_operands(scanned, before):
    third = drawn(c("id")) % 3
    found = before(scanned).select(rank=third.rank("min"), size=c("n").sum().over(third)).collect()
    ranks = found["rank"].value_counts().sort("rank")
    assert ranks["rank"].to_list() == [1, *(ranks["count"].cum_sum()[:2] + 1)]
    assert all(rows % size == 0 for size, rows in found["size"].value_counts().rows())


def test_a_random_filter_on_a_partitions_key_keeps_rows_of_every_folder(tmp_path):
    dl.range(4000).with_columns(day=c("id") % 40).write_parquet(tmp_path, partition_by="day")
    assert dl.read_parquet(tmp_path).filter(drawn(c("day")) % 2 == 0).collect()["day"].n_unique() == 40
    assert dl.read_parquet(tmp_path).select(drawn(c("day"))).collect()["day"].n_unique() == 4000
    dl.read_parquet(tmp_path).collect().drop("day").write_csv(plain := tmp_path / "day=1/a.csv")
    half = dl.read_csv(plain, hive_partitioning=True).filter(drawn(c("day")) % 2 == 0)
    assert 1000 < half.count() < 3000


def test_the_first_rows_after_an_expressions_function_do_not_depend_on_its_other_uses():
    rows = events().with_columns(u=c("id").map_batches(lambda ids: ids * 3, pl.Int64, is_elementwise=True))
    first = rows.join(events().select("id", "item"), on="id").limit(1000).select("u")
    same(rows.select("u").join(first, on="u", how="semi").collect(), first.collect())


def test_a_function_that_leaves_objects_has_one_value_or_is_refused():
    def parse(frame):
        return with_ids(frame).with_columns(shape=pl.Series([object()] * frame.height, dtype=pl.Object))

    def matches(rows):
        return rows.join(firsts(rows), on="u", how="semi").count()

    parsed = dl.range(100).map_batches(parse)
    used = parsed.filter(c("shape").is_not_null()).select("id", "u")
    assert matches(parsed.select("id", "u")) == matches(used.materialize()) == 100
    assert used.join(used, on="u").count() == 100
    with pytest.raises(dl.PlanError, match="column of Python objects"):
        matches(used)


@pytest.mark.parametrize("schema", [None, {"id": pl.Int64, "shape": pl.Object}])
@pytest.mark.parametrize("kept", [c("id") >= 0, c("id") > 1500, c("id") < 0], ids=["all", "some", "none"])
def test_a_function_that_leaves_objects_can_be_used_beside_its_split(schema, kept):
    def parse(frame):
        return frame.with_columns(shape=pl.Series([object()] * frame.height, dtype=pl.Object)).filter(kept)

    rows = dl.range(3000, 3).map_batches(parse, schema=schema).select("id")
    one, other = rows.split([0.5, 0.5], by="id", name="a")
    assert rows.join(one, on="id", how="anti").count() == other.count()

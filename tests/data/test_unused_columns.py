"""A column that a query does not use stops nothing. One that it would have passed on is never lost."""

import json

import polars as pl
import pytest

import drumline as dl
from drumline.data.logical.lowered import Read
from drumline.data.logical.optimizer import optimize
from drumline.data.logical.plan import walk
from drumline.data.sources.source import ScanOptions
from tests.data.reading import read, write

c = pl.col
NAMED = ScanOptions(names_columns=True)


def days(folder, format, *rows, **options):
    for day, row in enumerate(rows):
        getattr(pl.DataFrame([row]), f"write_{format}")(folder / f"{day}.{format}")
    return getattr(dl, f"read_{format}")(folder, **options)


@pytest.mark.parametrize(
    ("query", "names_columns"),
    [
        (lambda rows: rows, False),
        (lambda rows: rows.drop("b").filter(c("a") > 0), False),
        (lambda rows: rows.sort("b").rename({"a": "c"}), False),
        (lambda rows: rows.with_columns(c("a").cum_sum().over("b")), False),
        (lambda rows: rows.select(pl.exclude("b")), False),
        (lambda rows: rows.select(pl.all() * 2), False),
        (lambda rows: rows.select(pl.all(), c=c("a").cum_sum()), False),
        (lambda rows: rows.filter(pl.sum_horizontal(pl.all()) > 0).select("a"), False),
        (lambda rows: rows.group_by_dynamic("a", every="2i").agg(pl.all().sum()), False),
        (lambda rows: rows.select("a").select(pl.all().sum()), True),
        (lambda rows: rows.unique().select("a"), False),
        (lambda rows: rows.map_batches(lambda frame: frame).select("a"), False),
        (lambda rows: dl.concat([rows, rows.drop("b")], how="diagonal"), False),
        (lambda rows: rows.group_by(pl.all()).len(), False),
        (lambda rows: rows.group_by(c("^b.*$") // 2).len(), False),
        (lambda rows: rows.unique(c("^b.*$")).select("a"), False),
        (lambda rows: rows.sort(c(pl.Int64)).limit(1).select("a"), False),
        (lambda rows: rows.repartition(by=c("^b.*$")).select("a"), False),
        (lambda rows: rows.join(rows, on=c("^b.*$")).select("a"), False),
        (lambda rows: rows.join(rows, left_on="b", right_on=c("^b.*$"), how="semi").select("a"), False),
        (lambda rows: rows.split([0.5, 0.5], by=pl.all(), name="held out")[0].select("a"), False),
        (lambda rows: rows.random_split([0.5, 0.5], by=pl.all())[0].select("a"), False),
        (lambda rows: rows.rolling("a", period="2i", group_by=c("^b.*$")).len(), False),
        (lambda rows: rows.group_by_dynamic("a", every="2i", group_by=c("^b.*$")).len(), False),
        (lambda rows: rows.select(c("a").sum().over(c("^b.*$"))), False),
        (lambda rows: rows.unique("b").sort("b").select("a"), True),
        (lambda rows: rows.select("a", "b"), True),
        (lambda rows: rows.drop("b").select(c("a").sum()), True),
        (lambda rows: rows.group_by("a").len().map_batches(lambda frame: frame), True),
    ],
)
def test_only_a_query_that_names_its_columns_ignores_others(query, names_columns):
    plan = optimize(query(dl.from_polars(pl.DataFrame({"a": [1], "b": [2]}))).plan)
    assert {node.names_columns for node in walk(plan) if isinstance(node, Read)} == {names_columns}


@pytest.mark.parametrize("sampled", [1, None])
@pytest.mark.parametrize("format", ["parquet", "csv", "ndjson"])
@pytest.mark.parametrize("later", [{"b": "x"}, {}, {"b": 1, "c": 1}, {"c": 1}])
def test_a_change_beside_the_used_column_stops_nothing(tmp_path, format, sampled, later):
    rows = days(tmp_path, format, {"a": 1, "b": 1}, {"a": 2} | later, infer_schema_files=sampled)
    assert read(rows, columns=["a"], options=NAMED)["a"].to_list() == [1, 2]


@pytest.mark.parametrize("sampled", [1, None])
@pytest.mark.parametrize("format", ["parquet", "csv"])
def test_a_used_column_must_be_in_every_file(tmp_path, format, sampled):
    rows = days(tmp_path, format, {"a": 1, "b": 1}, {"a": 2, "c": 1}, infer_schema_files=sampled)
    with pytest.raises(dl.InputError, match="'b'"):
        read(rows, columns=["b"], options=NAMED)


@pytest.mark.parametrize("format", ["parquet", "ndjson"])
def test_a_used_column_of_two_types_is_refused(tmp_path, format):
    with pytest.raises(dl.InputError, match="'b' is String, but it is Int64"):
        read(days(tmp_path, format, {"a": 1, "b": 1}, {"a": 2, "b": "1"}), columns=["b"], options=NAMED)


@pytest.mark.parametrize("format", ["parquet", "csv", "ndjson"])
def test_a_used_key_of_the_folders_must_not_be_in_a_file_too(tmp_path, format):
    for day, row in enumerate([{"a": 1}, {"a": 2, "day": 7}]):
        (folder := tmp_path / f"day={day}").mkdir()
        days(folder, format, row)
    rows = getattr(dl, f"read_{format}")(tmp_path, infer_schema_files=1)
    assert read(rows, columns=["a"], options=NAMED)["a"].to_list() == [1, 2]
    for use in {"columns": ["day"]}, {"columns": ["a"], "predicate": c("day") == 1}:
        with pytest.raises(dl.InputError, match="'day'"):
            read(rows, options=NAMED, **use)


def test_columns_that_go_by_their_place_must_all_agree(tmp_path):
    write(tmp_path / "0.csv", "1,2\n")
    write(tmp_path / "1.csv", "0,1,2\n")
    with pytest.raises(dl.InputError):
        rows = dl.read_csv(tmp_path, has_header=False, infer_schema_files=1)
        read(rows, columns=rows.columns[:1], options=NAMED)


@pytest.mark.parametrize(("later", "key"), [({"b": {"x": 1}}, "'b'"), ({"a": {"x": 1, "y": 1}}, "'a.y'")])
def test_a_new_key_within_a_used_one_or_in_its_place_is_refused(tmp_path, later, key):
    rows = days(tmp_path, "ndjson", {"a": {"x": 1}}, later, infer_schema_files=1)
    with pytest.raises(dl.InputError, match=key):
        read(rows, columns=["a"], options=NAMED)


@pytest.mark.parametrize("split_bytes", [1 << 14, 1 << 25])
@pytest.mark.parametrize("before", [0, 1, 10_000])
@pytest.mark.parametrize(
    "renamed", ['{"c": 1, "b": 1}', '{"A": 1}', '{"c": 1, "b": NaN}', r'{"c": "\ud83d"}']
)
def test_a_renamed_key_is_refused_wherever_it_lies(tmp_path, renamed, before, split_bytes):
    write(tmp_path / "0.jsonl", usual := '{"a": 1, "b": 1}\n')
    write(tmp_path / "1.jsonl", f"{usual * before}{renamed}\n{usual}")
    with pytest.raises(dl.InputError, match=f"1.jsonl.*the key '{renamed[2]}'"):
        read(dl.read_ndjson(tmp_path, infer_schema_files=1), split_bytes, ["a"], options=NAMED)


@pytest.mark.parametrize("before", [0, 10_000])
def test_a_new_key_is_harmless_unless_its_own_record_lacks_a_used_one(tmp_path, before):
    write(tmp_path / "0.jsonl", usual := '{"a": 1, "b": 1}\n')
    write(tmp_path / "1.jsonl", usual * before + '{"b": 1}\n{"a": null, "c": 1}\n{"c": null}\n')
    rows = read(dl.read_ndjson(tmp_path, infer_schema_files=1), columns=["a"], options=NAMED)
    assert rows["a"].to_list() == [1] * (before + 1) + [None] * 3


def test_a_further_field_is_left_out_only_on_request(tmp_path):
    rows = {"a": [{"x": 1}]}, {"a": [{"y": "", "x": 2}]}
    with pytest.raises(dl.InputError, match="do not fit"):
        read(days(tmp_path, "parquet", *rows, infer_schema_files=1))
    lenient = dl.read_parquet(tmp_path, infer_schema_files=1, extra_columns="ignore")
    assert read(lenient)["a"].to_list() == [[{"x": 1}], [{"x": 2}]]


def test_an_unused_key_is_not_parsed(tmp_path, monkeypatch):
    rows, scan, parsed = days(tmp_path, "ndjson", {"a": 1, "b": {"x": 1}}), pl.scan_ndjson, set()
    monkeypatch.setattr(pl, "scan_ndjson", lambda *a, **k: parsed.update(k["schema"]) or scan(*a, **k))
    read(rows, columns=["a"], options=NAMED)
    assert parsed == {"a"}


def test_a_key_of_objects_and_lists_is_a_text(tmp_path):
    path = write(tmp_path / "a.jsonl", '{"a": 1, "b": {"x": 2}}\n{"a": 2, "b": []}\n')
    assert read(dl.read_ndjson(path, schema={"a": pl.Int64})).rows() == [(1,), (2,)]
    assert list(map(json.loads, read(dl.read_ndjson(path))["b"])) == [{"x": 2}, []]

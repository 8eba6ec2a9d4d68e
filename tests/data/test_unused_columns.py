"""A dataset's column that a query does not use stops nothing. One that the dataset lacks is never lost."""

import json
from itertools import product

import polars as pl
import pytest

import drumline as dl
from drumline.data.sources.source import ScanOptions
from tests.data.reading import read, write

c = pl.col
NAMED = ScanOptions(skips_unused=True)


def days(folder, format, *rows, **options):
    for day, row in enumerate(rows):
        getattr(pl.DataFrame([row]), f"write_{format}")(folder / f"{day}.{format}")
    return getattr(dl, f"read_{format}")(folder, **options)


@pytest.mark.parametrize("format", ["parquet", "csv", "ndjson"])
@pytest.mark.parametrize("columns", [["a"], ["a", "b"], None])
def test_a_further_column_is_refused_whatever_the_query_selects(tmp_path, format, columns):
    rows = days(tmp_path, format, {"a": 1, "b": 1}, {"a": 2, "b": 1, "c": 1}, infer_schema_files=1)
    assert rows.columns == ["a", "b"]
    with pytest.raises(dl.InputError, match=rf"1\.{format}.*'c'"):
        read(rows, columns=columns, options=NAMED)
    stated = {"schema": rows.schema} if format == "ndjson" else {"extra_columns": "ignore"}
    assert read(days(tmp_path, format, **stated), columns=["a"], options=NAMED)["a"].to_list() == [1, 2]


@pytest.mark.parametrize("format", ["parquet", "csv", "ndjson"])
@pytest.mark.parametrize("sampled, later", [*product([1, None], [{"b": "x"}, {}]), (None, {"c": 1})])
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


def test_a_new_key_without_a_value_is_harmless(tmp_path):
    write(tmp_path / "0.jsonl", '{"a": 1, "b": 1}\n')
    write(tmp_path / "1.jsonl", '{"b": 1}\n{"c": null}\n')
    rows = read(dl.read_ndjson(tmp_path, infer_schema_files=1), columns=["a"], options=NAMED)
    assert rows["a"].to_list() == [1, None, None]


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

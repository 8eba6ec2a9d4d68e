"""Listing, pinning and folder columns, which all formats share; then NDJSON and Parquet."""

import gzip
import json
import os
import pickle
from datetime import date, datetime
from decimal import Decimal

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.formats.parquet import reader as parquet
from drumline.data.sources.source import Tally
from tests.data.reading import read, write

FORMATS = ["csv", "ndjson", "parquet"]


def save(path, rows, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    getattr(pl.DataFrame(rows), f"write_{path.suffix[1:]}")(path, **options)
    return path


def reader(format):
    return getattr(dl, f"read_{format}")


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("a.csv", [1]),
        (".", [1, 2, 3, 4]),
        ("*.csv", [1, 2]),
        ("b[1].csv", [2]),
        ("**/*.csv", [1, 2, 3, 4]),
        ("s*", [3, 4]),
        ("s?b/*/d.csv", [4]),
        (["sub/c.csv", "a.csv", "a.csv"], [3, 1, 1]),
    ],
)
def test_paths_folders_globs_and_lists(tmp_path, monkeypatch, source, expected):
    for number, name in enumerate(["a.csv", "b[1].csv", "sub/c.csv", "sub/deep/d.csv"], 1):
        save(tmp_path / name, {"n": [number]})
    for litter in ("_temporary/0.csv", "_SUCCESS", ".a.csv.crc", "._a.csv"):
        write(tmp_path / litter, "n\n99\n")
    monkeypatch.chdir(tmp_path)
    dataset = dl.read_csv(source)
    monkeypatch.chdir("/")
    assert read(dataset)["n"].to_list() == expected


@pytest.mark.parametrize("name", ["nothing.csv", "*.csv", "."])
def test_missing_input_is_named(tmp_path, name):
    with pytest.raises(dl.InputError, match=str(tmp_path)):
        dl.read_csv(tmp_path / name)


@pytest.mark.parametrize("format", FORMATS)
def test_tiny_files_are_packed_and_the_source_stays_small(tmp_path, format):
    paths = [save(tmp_path / f"{n:04}.{format}", {"n": [n], "m": ["x"]}) for n in range(300)]
    dataset = reader(format)(paths, include_file_paths="path")
    source = dataset.plan.source
    assert len(source.splits(source.pin(), 1 << 25)) == 1
    assert len(pickle.dumps(source.for_executors())) < 3_000
    assert read(dataset, columns=["n", "path"]).rows() == [(n, str(path)) for n, path in enumerate(paths)]


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize("change", ["rewrite", "remove"])
def test_a_file_that_changes_after_it_was_pinned_is_lost_data(tmp_path, format, change):
    path = save(tmp_path / f"a.{format}", {"n": [1]})
    source = reader(format)(path).plan.source
    splits = source.splits(source.pin(), 1 << 20)
    if change == "remove":
        path.unlink()
    else:
        os.utime(save(path, {"n": [2]}), (1, 1))
    with pytest.raises(dl.DataLostError, match=rf"a\.{format}"):
        list(source.read(splits, None, None, Tally()))


def test_pins_of_an_unknown_format_are_refused(tmp_path):
    source = dl.read_csv(save(tmp_path / "a.csv", {"n": [1]})).plan.source
    with pytest.raises(dl.ResumeError, match="format 99"):
        source.splits(b"\x63" + source.pin()[1:], 1 << 20)


@pytest.mark.parametrize("format", FORMATS)
def test_hive_folders_become_columns(tmp_path, format):
    root = tmp_path / "run=7"
    save(root / f"day=2027-01-05/city=New%20York/n=1/a.{format}", {"v": [1, 2]})
    save(root / f"day=2027-01-06/city=__HIVE_DEFAULT_PARTITION__/n=2/a.{format}", {"v": [3]})
    days = [date(2027, 1, 5), date(2027, 1, 5), date(2027, 1, 6)]
    expected = pl.DataFrame(
        {"v": [1, 2, 3], "day": days, "city": ["New York", "New York", None], "n": [1, 1, 2]}
    )
    assert_frame_equal(read(reader(format)(root)), expected)
    assert_frame_equal(read(reader(format)(root / f"**/*.{format}")), expected)
    assert_frame_equal(read(reader(format)(root, schema=expected.schema)), expected)
    assert_frame_equal(read(reader(format)(root), columns=["n"]), expected.select("n"))
    assert reader(format)(root, hive_partitioning=False).columns == ["v"]
    assert reader(format)(root, hive_schema={"n": pl.Int8}).schema["n"] == pl.Int8

    write(root / f"day=2027-01-07/city=X/n=3/a.{format}", b"\xff not to be opened")
    pruned = reader(format)(root, infer_schema_files=1)
    assert read(pruned, predicate=(pl.col("v") > 1) & (pl.col("n") < 3))["v"].to_list() == [2, 3]


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize("dtype", [None, pl.String, pl.Categorical, pl.Enum(["", "Oslo"])])
def test_an_empty_key_is_a_text_among_texts_and_a_null_among_numbers(tmp_path, format, dtype):
    for v, folder in enumerate(["city=/n=1", "city=Oslo/n=", "city=__HIVE_DEFAULT_PARTITION__/n=2"]):
        save(tmp_path / f"{folder}/a.{format}", {"v": [v]})
    rows = reader(format)(tmp_path, hive_schema=dtype and {"city": dtype})
    assert read(rows).rows() == [(0, "", 1), (1, "Oslo", None), (2, None, 2)]
    assert read(rows, predicate=pl.col("city") != "Oslo")["v"].to_list() == [0]


def test_a_hive_key_that_the_files_also_hold_is_read_once(tmp_path):
    rows = pl.DataFrame({"k": ["01", "02"], "v": [1, 2]})
    rows.write_parquet(tmp_path, partition_by="k")
    assert_frame_equal(read(dl.read_parquet(tmp_path)), rows)


EVENTS = pl.DataFrame(
    {
        "id": [1, 2, 3],
        "note": ['a "b": c', None, "é\n"],
        "tags": [["x"], [], None],
        "at": [{"x": 1.5, "y": None}, None, {"x": 2.0, "y": [{"z": 1}]}],
    }
)
LINES = EVENTS.write_ndjson()


@pytest.mark.parametrize("split_bytes", [9, 1 << 20])
@pytest.mark.parametrize(
    "content",
    [
        LINES,
        "\ufeff" + LINES.replace("}\n", "}\r\n\r\n").rstrip(),
        gzip.compress(LINES.encode(), mtime=0),
        "".join(json.dumps(row, separators=(" , ", " : ")) + "\n" for row in EVENTS.to_dicts()),
        "".join(
            json.dumps({k: v for k, v in row.items() if v is not None}) + "\n" for row in EVENTS.to_dicts()
        ),
    ],
)
def test_json_lines_as_people_save_them(tmp_path, content, split_bytes):
    assert_frame_equal(read(dl.read_ndjson(write(tmp_path / "a.jsonl", content)), split_bytes), EVENTS)


@pytest.mark.parametrize("split_bytes", [1_000, 1 << 20])
@pytest.mark.parametrize(
    ("line", "advice"),
    [
        ('{"id": 1.5}', "'id'.*1.5.*schema_overrides"),
        ('{"id": 1, "new": 2}', "'new'.*infer_schema_length"),
        ('{"id": 1, "at": {"new": 2}}', "'at.new'"),
        ('{"id": 1, "at": {"x"', "ignore_errors"),
        ("[1]", "JSON object"),
    ],
)
def test_a_late_json_surprise_is_named_with_its_line(tmp_path, line, advice, split_bytes):
    path = write(tmp_path / "a.jsonl", '{"id": 1, "at": {"x": 1}}\n' * 300 + line + '\n{"id": 2}\n')
    with pytest.raises(dl.InputError, match=rf"a\.jsonl, line 301: .*{advice}"):
        read(dl.read_ndjson(path, infer_schema_length=100), split_bytes)


@pytest.mark.parametrize("shape", ['{"tags": %s}', '{"at": {"tags": [%s]}}'])
def test_late_items_of_lists_that_began_empty_are_not_lost(tmp_path, shape):
    path = write(tmp_path / "a.jsonl", f"{shape % '[]'}\n" * 300 + shape % "[null]")
    assert read(dl.read_ndjson(path)).height == 301
    write(path, f"{shape % '[]'}\n" * 300 + shape % "[7]")
    with pytest.raises(dl.InputError, match=r"line 301: .*has items.*infer_schema_length"):
        read(dl.read_ndjson(path, infer_schema_length=100))
    assert "[7]" in str(read(dl.read_ndjson(path, infer_schema_length=None)).row(-1))


@pytest.mark.parametrize(
    ("content", "cause"),
    [('{"x": Infinity}', "no Infinity"), ('[{"x": 1}]', "one JSON array"), ('{"x": 1},', "No comma")],
)
def test_what_only_looks_like_json_lines_is_explained(tmp_path, content, cause):
    with pytest.raises(dl.InputError, match=f"line 1: .*{cause}"):
        dl.read_ndjson(write(tmp_path / "a.jsonl", content))


def test_the_remedies_for_late_json_work(tmp_path):
    path = write(tmp_path / "a.jsonl", '{"id": 1}\n' * 300 + '{"id": 1.5, "new": "x"}\n')
    assert read(dl.read_ndjson(path, infer_schema_length=None)).row(-1) == (1.5, "x")
    assert read(dl.read_ndjson(path, schema_overrides={"id": pl.Float64, "new": pl.String})).row(-1) == (
        1.5,
        "x",
    )
    assert read(dl.read_ndjson(path, schema={"id": pl.Float64})).row(-1) == (1.5,)


def test_bad_json_lines_are_counted_when_ignored(tmp_path):
    path = write(tmp_path / "a.jsonl", 'x^junk\n{"id": 1}\n{"id": "x"}\n{"id": \n{"id": 2}\n')
    rows = read(dl.read_ndjson(path, schema={"id": pl.Int64}, ignore_errors=True), tally=(tally := Tally()))
    assert (rows["id"].to_list(), tally.bad_records) == ([1, None, 2], 3)


@pytest.mark.parametrize("group_bytes", [1_000, 1 << 25])
@pytest.mark.parametrize("split_bytes", [40_000, 1 << 25])
def test_parquet_row_groups_are_read_once_with_their_types(tmp_path, monkeypatch, group_bytes, split_bytes):
    monkeypatch.setattr(parquet, "GROUP_BYTES", group_bytes)
    number = pl.int_range(40_000)
    rows = pl.select(
        id=number.hash(),
        text=pl.when(number % 7 > 0).then(number.cast(pl.String)),
        kind=(number % 3).cast(pl.String).cast(pl.Categorical),
        level=(number % 2).cast(pl.String).cast(pl.Enum(["1", "0"])),
        price=pl.lit(Decimal("1.25")),
        at=number.cast(pl.Datetime("ms", "Europe/Zurich")),
        pair=pl.concat_arr(number, number),
        nested=pl.struct(many=pl.concat_list(number, number)),
        nothing=None,
    )
    dataset = dl.read_parquet(save(tmp_path / "a.parquet", rows, row_group_size=7_000))
    assert_frame_equal(read(dataset, split_bytes), rows)
    wanted = pl.col("kind") == "1"
    assert_frame_equal(
        read(dataset, split_bytes, ["nested", "id"], wanted), rows.filter(wanted)["nested", "id"]
    )


def test_parquet_files_that_drift_safely_become_one_table(tmp_path):
    noon = datetime(2027, 1, 5, 12)
    old = {"a": pl.Series([1], dtype=pl.Int32), "b": [None], "t": pl.Series([noon], dtype=pl.Datetime("ms"))}
    save(tmp_path / "1.parquet", old | {"s": [{"x": 1}]})
    save(tmp_path / "2.parquet", {"s": [{"y": "new", "x": 2}], "t": [noon], "b": ["x"], "a": [2**40]})
    write(tmp_path / "3_0", b"")
    expected = {
        "a": [1, 2**40],
        "b": [None, "x"],
        "t": [noon] * 2,
        "s": [{"x": 1, "y": None}, {"x": 2, "y": "new"}],
    }
    assert_frame_equal(read(dl.read_parquet(tmp_path)), pl.DataFrame(expected))


@pytest.mark.parametrize("sampled", [1, 10])
def test_a_parquet_conflict_names_the_file_the_column_and_both_types(tmp_path, sampled):
    save(tmp_path / "1.parquet", {"a": [1]})
    save(tmp_path / "2.parquet", {"a": ["1"]})
    with pytest.raises(dl.InputError, match=r"2\.parquet: the column 'a' is String.*Int64"):
        read(dl.read_parquet(tmp_path, infer_schema_files=sampled))
    assert read(dl.read_parquet(tmp_path, schema_overrides={"a": pl.String}))["a"].to_list() == ["1", "1"]


@pytest.mark.parametrize("late", [[1.5], [2**40]])
def test_parquet_values_are_never_narrowed(tmp_path, late):
    save(tmp_path / "1.parquet", {"a": pl.Series([1], dtype=pl.Int32)})
    save(tmp_path / "2.parquet", {"a": late})
    with pytest.raises(dl.InputError, match=r"2\.parquet.*'a'.*Int32"):
        read(dl.read_parquet(tmp_path, infer_schema_files=1))


@pytest.mark.parametrize("damage", [lambda data: data[:-20], lambda data: data[:4] + bytes(200) + data[204:]])
def test_a_damaged_parquet_file_is_named(tmp_path, damage):
    path = save(tmp_path / "a.parquet", {"a": range(1_000)})
    with pytest.raises(dl.InputError, match=r"a\.parquet"):
        read(dl.read_parquet(write(path, damage(path.read_bytes()))))


def test_the_damaged_one_of_many_tiny_parquet_files_is_named(tmp_path):
    for at in range(30):
        pl.select(id=pl.int_range(100)).write_parquet(tmp_path / f"{at:02}.parquet")
    data = (tmp_path / "17.parquet").read_bytes()
    write(tmp_path / "17.parquet", data[:4] + b"\xff" * 40 + data[44:])
    with pytest.raises(dl.InputError, match=r"17\.parquet: it is damaged"):
        read(dl.read_parquet(tmp_path))


@pytest.mark.parametrize(
    ("empty", "values"),
    [
        (pl.Series([None]), ["late"]),
        (pl.Series([None], dtype=pl.Float64), ["late"]),
        (pl.Series([None], dtype=pl.Float64), [2**53 + 1]),
        (pl.Series([None], dtype=pl.Int32), [0.5]),
        (pl.Series([[]]), [[1.5]]),
    ],
)
def test_a_column_that_is_null_in_all_sampled_files_takes_another_files_type(tmp_path, empty, values):
    for index in range(40):
        column = pl.Series(values) if index == 19 else empty
        pl.DataFrame({"n": [index], "note": column}).write_parquet(tmp_path / f"{index:02}.parquet")
    dataset = dl.read_parquet(tmp_path)
    assert dataset.schema["note"] == pl.Series(values).dtype
    assert read(dataset)["note"].to_list() == [*empty.to_list() * 19, *values, *empty.to_list() * 20]


def test_the_search_for_a_type_reads_few_footers(tmp_path, monkeypatch):
    monkeypatch.setattr("drumline.data.files.files.SEARCHED_FOOTERS", 3)
    for index in range(9):
        pl.DataFrame({"note": ["late" if index == 1 else None]}).write_parquet(tmp_path / f"{index}.parquet")
    with pytest.raises(dl.InputError, match=r"1\.parquet: .*schema_overrides="):
        read(dl.read_parquet(tmp_path, infer_schema_files=2))

import bz2
import csv
import gzip
import io
import lzma
import random
import zipfile
from datetime import date, time

import polars as pl
import pyarrow as pa
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.sources.source import Tally
from tests.data.reading import read, write

CLEAN = 'id,name,price\n1,"Smith, J",1.5\n2,Zoë,\n3,"say ""hi""",-2.0\n'
ROWS = pl.read_csv(CLEAN.encode())
SPLIT_SIZES = [7, 1 << 20]


def numbered(count, start=0):
    return "".join(f"{i},name {i},{i}.5\n" for i in range(start, start + count))


def zipped(data):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("rows.csv", data)
    return buffer.getvalue()


COMPRESSORS = {
    "gz": gzip.compress,
    "bz2": bz2.compress,
    "xz": lzma.compress,
    "zst": lambda data: pa.compress(data, "zstd", asbytes=True),
    "zip": zipped,
}


@pytest.mark.parametrize("split_bytes", SPLIT_SIZES)
@pytest.mark.parametrize(
    ("content", "options"),
    [
        (CLEAN, {}),
        ("\ufeff" + CLEAN, {}),
        (CLEAN.replace("\n", "\r\n"), {}),
        (CLEAN.rstrip(), {}),
        ("\n\n" + CLEAN.replace("\n", "\n\n") + "  \n\r\n", {}),
        (CLEAN.replace("\n", "\r"), {"eol_char": "\r"}),
        (CLEAN.encode("utf-16"), {"encoding": "utf-16"}),
        (CLEAN.encode("cp1252"), {"encoding": "windows-1252"}),
        ("Prices\n\n" + CLEAN, {"skip_rows": 2}),
        ('5" disks\n' + CLEAN, {"skip_lines": 1}),
        (CLEAN.replace("price\n", "price\n-,-,EUR\n"), {"skip_rows_after_header": 1}),
        ('# a 5" note\n' + CLEAN.replace("2,Zo", '# one, "more\n2,Zo'), {"comment_prefix": "#"}),
        (CLEAN.replace("Zoë,", "Zoë,NA"), {"null_values": "NA"}),
        (CLEAN.replace("Zoë,", "Zoë,NA"), {"null_values": {"price": "NA"}}),
        (CLEAN.replace("Zoë,", "Zoë").replace("1.5", "1.5,9"), {"truncate_ragged_lines": True}),
        (ROWS.write_csv(separator=";", decimal_comma=True), {"separator": ";", "decimal_comma": True}),
        (ROWS.write_csv(include_header=False), {"has_header": False, "schema": ROWS.schema}),
        (ROWS.write_csv(include_header=False), {"has_header": False, "new_columns": ROWS.columns}),
        (
            CLEAN.replace("id,name", "ID,NAME"),
            {"with_column_names": lambda names: [n.lower() for n in names]},
        ),
        (CLEAN.replace("id,", "x,"), {"new_columns": ["id"], "schema_overrides": {"id": pl.Int64}}),
        (ROWS.select("price", "id", "name").write_csv(), {"schema": ROWS.schema}),
    ],
)
def test_a_file_as_people_save_it_gives_the_clean_rows(tmp_path, content, options, split_bytes):
    assert_frame_equal(read(dl.read_csv(write(tmp_path / "a.csv", content), **options), split_bytes), ROWS)


@pytest.mark.parametrize("suffix", COMPRESSORS)
def test_compressed_files_are_read_whatever_their_name(tmp_path, suffix):
    for name in (f"a.csv.{suffix}", "a.csv"):
        path = write(tmp_path / name, COMPRESSORS[suffix](CLEAN.encode()))
        assert_frame_equal(read(dl.read_csv(path), 7), ROWS)


@pytest.mark.parametrize("suffix", COMPRESSORS)
def test_a_truncated_compressed_file_is_named(tmp_path, suffix):
    packed = COMPRESSORS[suffix](("id,name,price\n" + numbered(50_000)).encode())
    with pytest.raises(dl.InputError, match=r"a\.csv.*truncated"):
        read(dl.read_csv(write(tmp_path / f"a.csv.{suffix}", packed[:-30])))


def test_a_large_compressed_file_comes_in_several_frames(tmp_path):
    member = gzip.compress(numbered(100_000).encode(), 1)
    source = dl.read_csv(
        write(tmp_path / "a.gz", gzip.compress(b"id,name,price\n") + member * 10)
    ).plan.source
    heights = [
        frame.height for frame in source.read(source.splits(source.pin(), 1 << 20), None, None, Tally())
    ]
    assert sum(heights) == 1_000_000
    assert max(heights) < 500_000


@pytest.mark.parametrize("seed", range(40))
def test_quoted_line_breaks_survive_every_split(tmp_path, seed):
    rng = random.Random(seed)
    atoms = rng.sample(["a", "b c", ",", "\n", "\n\n", '"', '""', "\r\n", "1,2,3\n", ",\n", '","', '"\n"'], 4)
    width = rng.choice([1, 2, 3])
    rows = [
        [
            "".join(rng.choices(atoms, k=rng.randint(1, 6))) if rng.random() < 0.7 else "x"
            for _ in range(width)
        ]
        for _ in range(rng.choice([5, 40]))
    ]
    text = io.StringIO()
    csv.writer(text, lineterminator=rng.choice(["\n", "\r\n"])).writerows([list("abc"[:width]), *rows])
    dataset = dl.read_csv(write(tmp_path / "a.csv", text.getvalue()), infer_schema=False)
    for split_bytes in (5, 23, 200):
        assert read(dataset, split_bytes).rows() == list(map(tuple, rows))
        assert read(dataset, split_bytes, columns=["a"])["a"].to_list() == [row[0] for row in rows]


def test_a_quoted_text_longer_than_many_splits_is_one_value(tmp_path):
    rows = pl.DataFrame({"id": [1, 2, 3], "text": ["short", "a line of prose\n" * 200_000, "end"]})
    assert_frame_equal(read(dl.read_csv(write(tmp_path / "a.csv", rows.write_csv())), 500_000), rows)


def test_a_huge_quoted_text_that_looks_like_records_is_never_misread(tmp_path):
    rows = pl.DataFrame({"id": [1, 2], "text": ["7,x\n" * 700_000, "end"]})
    with pytest.raises(dl.InputError, match=r"line 2: .*over 1 MB"):
        read(dl.read_csv(write(tmp_path / "a.csv", rows.write_csv())), 500_000)
    assert_frame_equal(
        read(dl.read_csv(write(tmp_path / "a.gz", gzip.compress(rows.write_csv().encode())))), rows
    )


def test_a_split_of_many_chunks_with_quotes_equals_polars(tmp_path):
    rows = pl.select(id=pl.int_range(600_000)).with_columns(
        text=pl.format('line\n"{}",\nand more of it', "id")
    )
    assert_frame_equal(read(dl.read_csv(write(tmp_path / "a.csv", rows.write_csv()))), rows)


@pytest.mark.parametrize("split_bytes", SPLIT_SIZES)
def test_rows_that_begin_like_compressed_data_or_hold_paired_quotes_are_text(tmp_path, split_bytes):
    path = write(tmp_path / "a.csv", 'a,b\nx^2,1\nx^3,2\nsay "hi" there,3\n\ufeffz,4\n')
    assert read(dl.read_csv(path), split_bytes)["a"].to_list() == ["x^2", "x^3", 'say "hi" there', "\ufeffz"]


def test_an_empty_line_of_a_single_column_is_a_null(tmp_path):
    rows = pl.DataFrame({"a": [None, 1, None, 2, None]})
    for split_bytes in (2, 100):
        assert_frame_equal(read(dl.read_csv(write(tmp_path / "a.csv", rows.write_csv())), split_bytes), rows)


@pytest.mark.parametrize("columns", [None, ["id"]])
@pytest.mark.parametrize("split_bytes", [3_000, 1 << 20])
@pytest.mark.parametrize(
    ("record", "advice"),
    [
        ("oops,a,1.0\n", r"`oops`.*'id'.*schema_overrides"),
        ("1.5,a,1.0\n", r"`1\.5`.*'id'.*infer_schema_length"),
        ("7,a\n", "2 fields.*ignore_errors"),
        ("7,a,1.0,extra\n", "4 fields.*truncate_ragged_lines"),
        ("7,a\n8,b,1.0,2.0\n", "2 fields"),
        ('7,5" disk,1.0\n8,3" disk,1.0\n', "quote_char=None"),
        ('7,5" disk,1.0\n', "quote_char=None"),
        ('7,"a"b,1.0\n', "quote_char=None"),
        ("# a note\n", "comment_prefix"),
    ],
)
def test_a_late_surprise_is_named_with_its_line_and_remedy(tmp_path, record, advice, split_bytes, columns):
    write(tmp_path / "a.csv", "id,name,price\n" + numbered(5))
    write(tmp_path / "b.csv", "id,name,price\n" + numbered(998) + "\n" + record + numbered(500))
    with pytest.raises(dl.InputError, match=rf"b\.csv, line 1001: .*{advice}"):
        read(dl.read_csv(tmp_path, infer_schema_length=100), split_bytes, columns)


@pytest.mark.parametrize(
    ("content", "advice"),
    [
        (ROWS.write_csv(include_header=False), "has_header=False"),
        (CLEAN.encode("utf-16"), "encoding="),
        (CLEAN.encode("cp1252"), "line 3: .*encoding="),
        (CLEAN[:-14], "line 4: .*truncated"),
        (CLEAN[:-6], "line 4: .*truncated"),
        ('id,price\n1,"1,5"\n', "line 2: .*decimal_comma"),
        ("id,price\n1,2.5\n2,#DIV/0!\n", "line 3: '#DIV/0!'.*null_values"),
        ("id,price\n1,2.5\nTotal,2.5\n", "line 3: 'Total'"),
        (",Details,,Values\nid,name,day,price\n", "line 1: .*skip_rows"),
        ("", "empty.*schema="),
    ],
)
def test_a_file_that_needs_an_option_says_which(tmp_path, content, advice):
    with pytest.raises(dl.InputError, match=rf"a\.csv.*{advice}"):
        read(dl.read_csv(write(tmp_path / "a.csv", content)))


def test_a_stated_option_is_not_questioned(tmp_path):
    assert read(dl.read_csv(write(tmp_path / "a.csv", "a;b\n1;2\n"), separator=",")).rows() == [("1;2",)]
    assert dl.read_csv(write(tmp_path / "a.csv", "7,12\n1,2\n"), has_header=True).columns == ["7", "12"]


def test_dates_are_parsed_unless_day_and_month_could_be_swapped(tmp_path):
    path = write(tmp_path / "a.csv", "id,day\n1,2024-02-01\n")
    assert read(dl.read_csv(path, try_parse_dates=True))["day"].to_list() == [date(2024, 2, 1)]
    with pytest.raises(dl.InputError, match=r"line 2: '01/02/2024'.*to_date"):
        dl.read_csv(write(path, "id,day\n1,01/02/2024\n"), try_parse_dates=True)


@pytest.mark.parametrize("split_bytes", [500, 1 << 20])
def test_bad_records_are_counted_when_ignored(tmp_path, split_bytes):
    path = write(tmp_path / "a.csv", "id,name,price\n" + numbered(200) + "7,a\nx,b,y\n8,c,1,2\n9,,\n")
    rows = read(dl.read_csv(path, ignore_errors=True), split_bytes, tally=(tally := Tally()))
    assert rows[200:].rows() == [(None, "b", None), (9, None, None)]
    assert tally.bad_records == 3


def test_files_that_drift_safely_become_one_table(tmp_path):
    write(tmp_path / "0.csv", "")
    write(tmp_path / "1.csv", "a,b,c\n")
    write(tmp_path / "2.csv", "a,b,c\n1,,x\n")
    write(tmp_path / "3.csv", "c,a,b\ny,2.5,7\n")
    write(tmp_path / "4.csv", "\n")
    expected = pl.DataFrame({"a": [1.0, 2.5], "b": [None, 7], "c": ["x", "y"]})
    assert_frame_equal(read(dl.read_csv(tmp_path)), expected)


def test_a_column_that_starts_empty_gets_the_type_of_its_later_values(tmp_path):
    path = write(tmp_path / "a.csv", "a,b\n" + "1,\n" * 5_000 + "2,3\n")
    assert dl.read_csv(path).schema == {"a": pl.Int64, "b": pl.Int64}


def test_ids_with_letters_in_one_file_are_text_in_all(tmp_path):
    write(tmp_path / "1.csv", "a,b\n1,2\n")
    write(tmp_path / "2.csv", "a,b\nx,2\n")
    assert read(dl.read_csv(tmp_path))["a"].to_list() == ["1", "x"]
    with pytest.raises(dl.InputError, match=r"2\.csv, line 2: `x` in the column 'a' is no Int64"):
        read(dl.read_csv(tmp_path, infer_schema_files=1))


@pytest.mark.parametrize("sampled", [1, 10])
def test_missing_and_extra_columns_need_an_option(tmp_path, sampled):
    both, one = write(tmp_path / "1.csv", "a,b\n1,2\n"), write(tmp_path / "2.csv", "a\n3\n")
    with pytest.raises(dl.InputError, match=r"2\.csv.*'b'.*missing_columns='insert'"):
        read(dl.read_csv([both, one], infer_schema_files=sampled))
    with pytest.raises(dl.InputError, match=r"1\.csv.*'b'.*extra_columns='ignore'"):
        read(dl.read_csv([one, both], infer_schema_files=1))
    filled = dl.read_csv([both, one], infer_schema_files=sampled, missing_columns="insert")
    assert read(filled).rows() == [(1, 2), (3, None)]
    assert read(filled, columns=["b"]).rows() == [(2,), (None,)]
    assert read(dl.read_csv([one, both], infer_schema_files=sampled, extra_columns="ignore")).rows() == [
        (3,),
        (1,),
    ]


def test_pushdown_gives_the_same_rows(tmp_path):
    path = write(tmp_path / "a.csv", "id,name,price\n" + numbered(1_000))
    for predicate in (pl.col("price") > 900, pl.col("name").str.ends_with("7")):
        expected = pl.read_csv(path).filter(predicate).select("name", "id")
        assert_frame_equal(read(dl.read_csv(path), 4_000, ["name", "id"], predicate), expected)


@pytest.mark.parametrize(
    "options",
    [
        {"n_rows": 5},
        {"sep": ";"},
        {"separator": "||"},
        {"encoding": "nope"},
        {"schema_overrides": {"x": int}},
    ],
)
def test_unsupported_options_are_refused(tmp_path, options):
    with pytest.raises(dl.PlanError):
        dl.read_csv(write(tmp_path / "a.csv", CLEAN), **options)


@pytest.mark.parametrize("separator", [",", ", ", ";"])
@pytest.mark.parametrize("value", ["2", "2.5", "x", "2024-01-02", "2024-01-02 03:04:05.123456789"])
@pytest.mark.parametrize("options", [{}, {"null_values": "-1", "try_parse_dates": True}])
def test_a_column_may_be_named_like_a_pattern(tmp_path, separator, value, options):
    def rows(name):
        text = f"a,{name}\n1,{value}\n3,NA\n4,-1\n".replace(",", separator)
        return read(dl.read_csv(write(tmp_path / "a.csv", text), **options))

    found, plain = rows("^c.*$"), rows("c")
    assert (found.columns, found.dtypes, found.rows()) == (["a", "^c.*$"], plain.dtypes, plain.rows())


@pytest.mark.parametrize("option", ["schema", "schema_overrides"])
@pytest.mark.parametrize("format", ["csv", "ndjson", "parquet"])
def test_categorical_needs_no_parentheses(tmp_path, option, format):
    rows = pl.DataFrame({"a": ["x", "y"]}, {"a": pl.Categorical()})
    getattr(rows, f"write_{format}")(path := tmp_path / f"a.{format}")
    assert_frame_equal(read(getattr(dl, f"read_{format}")(path, **{option: {"a": pl.Categorical}})), rows)


def test_a_text_that_is_no_time_of_day_is_a_bad_value_like_any_other(tmp_path):
    def times(text, **options):
        path = write(tmp_path / "a.csv", f"a\n{text}\n")
        return read(dl.read_csv(path, schema_overrides={"a": pl.Time}, **options))["a"].to_list()

    assert times("03:04:05\n-", null_values="-") == [time(3, 4, 5), None]
    assert times("25:00:00", ignore_errors=True) == [None]
    with pytest.raises(dl.InputError, match="`25:00:00` in the column 'a' is no Time"):
        times("25:00:00")

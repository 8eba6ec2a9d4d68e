"""No reader drops a row or changes a value without a word."""

import bz2
import datetime as dt
import json
import lzma
import os
import zipfile

import polars as pl
import pyarrow as pa
import pytest

import drumline as dl
from drumline.data.operators.parquet import encode
from drumline.data.sources.source import Tally
from tests.data.reading import read, write
from tests.support.waiting import wait_for

TEXTS = [
    b"id\n" * (not start) + b"".join(b"%d\n" % n for n in range(start, start + 30_000))
    for start in (0, 30_000, 60_000)
]


@pytest.mark.parametrize(("compress", "padding"), [(bz2.compress, 0), (lzma.compress, 0), (lzma.compress, 4)])
def test_every_stream_of_a_compressed_file_is_read(tmp_path, compress, padding):
    path = write(tmp_path / "a.csv", b"".join(compress(text) + bytes(padding) for text in TEXTS))
    assert read(dl.read_csv(path))["id"].to_list() == list(range(90_000))


@pytest.mark.parametrize("compress", [bz2.compress, lzma.compress])
@pytest.mark.parametrize("damage", ["cut", "flipped", "garbage"])
def test_a_damaged_later_stream_is_refused(tmp_path, compress, damage):
    first, second, third = map(compress, TEXTS)
    flipped = second[:20] + bytes([second[20] ^ 1]) + second[21:]
    second = {"cut": second[:40], "flipped": flipped, "garbage": b"garbage"}[damage]
    with pytest.raises(dl.InputError, match="truncated or damaged"):
        read(dl.read_csv(write(tmp_path / "a.csv", first + second + third)))


def test_a_zips_second_file_is_not_passed_over(tmp_path):
    for other in ("__MACOSX/._a.csv", "_more/b.csv"):
        with zipfile.ZipFile(tmp_path / "a.zip", "a") as archive:
            if not archive.namelist():
                archive.writestr("a.csv", "n\n1\n")
            archive.writestr(other, "n\n2\n")
        if other.startswith("__"):
            assert read(dl.read_csv(tmp_path / "a.zip")).rows() == [(1,)]
    with pytest.raises(dl.InputError, match="of 2 files"):
        dl.read_csv(tmp_path / "a.zip")


def parquet(frame, *keys):
    return bytes(encode(frame, keys))


def test_a_parquet_file_of_no_bytes_is_refused(tmp_path):
    write(tmp_path / "a.parquet", parquet(pl.DataFrame({"n": [1]})))
    write(tmp_path / "000001_0", b"")
    assert read(dl.read_parquet(tmp_path)).rows() == [(1,)]
    write(tmp_path / "b.snappy.parquet", b"")
    with pytest.raises(dl.InputError, match=r"b\.snappy\.parquet: it has no bytes"):
        read(dl.read_parquet(tmp_path))


@pytest.mark.parametrize("source", ["logs", "logs/*", "logs/feb.parquet", "logs/feb.parquet/"])
def test_an_empty_object_with_a_folders_name_stands_for_the_folder(s3_store, source):
    s3_store.objects["logs/feb.parquet"] = b""
    s3_store.objects["logs/feb.parquet/a.parquet"] = parquet(pl.DataFrame({"n": [1]}))
    assert read(dl.read_parquet(f"s3://bucket/{source}", storage_options=s3_store.options())).rows() == [(1,)]


@pytest.mark.parametrize("sampled", [1, 10])
@pytest.mark.parametrize("kind", ["noted", "parquet", "large", "csv", "ndjson"])
def test_a_folder_gives_its_key_to_the_files_that_lack_it(tmp_path, kind, sampled):
    count = 100_000 if kind == "large" else 1
    for day in (1, 2, 3):
        rows = pl.select(fare=pl.int_range(count).hash() // 2).with_columns(day=pl.lit(day, pl.Int64))
        rows = rows if day == 1 else rows.drop("day")
        keys = ["day"] * (kind == "noted" and day == 1)
        is_text = kind in ("csv", "ndjson")
        write(
            tmp_path / f"day={day}/a", getattr(rows, f"write_{kind}")() if is_text else parquet(rows, *keys)
        )
    table = getattr(dl, f"read_{kind if is_text else 'parquet'}")(tmp_path, infer_schema_files=sampled)
    assert read(table)["day"].gather_every(count).to_list() == [1, 2, 3]
    assert read(table, columns=["fare"], predicate=pl.col("day") == 3).height == count


def test_a_renamed_partition_has_its_new_key(tmp_path):
    for noted, named in ((1, 1), (2, 3)):
        rows = pl.DataFrame({"day": [noted], "fare": 10}, {"day": pl.Int8, "fare": pl.Int64})
        write(tmp_path / f"day={named}/a.parquet", parquet(rows, "day"))
    table = dl.read_parquet(tmp_path)
    assert (read(table).rows(), table.schema["day"]) == ([(1, 10), (3, 10)], pl.Int8)
    assert read(table, predicate=pl.col("day") == 3).height == 1
    assert read(dl.read_parquet(tmp_path / "day=3"))["day"].to_list() == [3]
    assert read(dl.read_parquet(tmp_path, hive_schema={"day": pl.String}))["day"].to_list() == ["1", "3"]


@pytest.mark.parametrize(
    "options",
    [
        {"null_values": "-999"},
        {"null_values": ["-999"], "schema": {"station": pl.String, "Temp": pl.Float64}},
        {"null_values": {"temp": "-999"}},
        {"null_values": {"Temp": "-999"}, "new_columns": ["station", "degrees"]},
    ],
)
@pytest.mark.parametrize(
    "text", ["A,    12\nB,  -999\nC,    14\n", "A,12\nB, -999\nC,14\n", "A,12\nB,-999\nC,14\n"]
)
def test_null_values_hold_for_padded_numbers_and_respelled_names(tmp_path, options, text):
    path = write(tmp_path / "a.csv", "station,Temp\n" + text)
    assert read(dl.read_csv(path, **options))[:, 1].to_list() == [12, None, 14]


def test_null_values_of_an_unknown_column_are_refused(tmp_path):
    with pytest.raises(dl.PlanError, match="null_values names 'tmep'"):
        dl.read_csv(write(tmp_path / "a.csv", "station,temp\nA,-999\n"), null_values={"tmep": "-999"})


def with_time(tmp_path, kind, text, dtype):
    if kind == "csv":
        return dl.read_csv(write(tmp_path / "a", f"t,n\n{text},1\n"), schema_overrides={"t": dtype})
    if kind == "folder":
        write(tmp_path / f"t={text.replace('/', '-')}/a", "n\n1\n")
        return dl.read_csv(tmp_path, hive_schema={"t": dtype})
    value, dtype = (
        (f'[{{"at":"{text}"}}]', pl.List(pl.Struct({"at": dtype})))
        if kind == "nested"
        else (f'"{text}"', dtype)
    )
    return dl.read_ndjson(write(tmp_path / "a", f'{{"t":{value}}}\n'), schema={"t": dtype})


@pytest.mark.parametrize("kind", ["csv", "json", "nested", "folder"])
@pytest.mark.parametrize(
    ("text", "dtype", "cause"),
    [
        ("13/04/27", pl.Date, "fewer than four digits"),
        ("9999-12-31T00:00:00", pl.Datetime("ns"), "1677 to 2262"),
    ],
)
def test_a_time_that_its_type_would_change_is_refused(tmp_path, kind, text, dtype, cause):
    assert "2027-01-04" in read(with_time(tmp_path / "sound", kind, "2027-01-04", dtype)).write_json()
    with pytest.raises(dl.InputError, match=cause):
        read(with_time(tmp_path / "odd", kind, text, dtype))


@pytest.mark.parametrize("kind", ["json", "nested"])
def test_json_dates_that_may_have_the_month_first_are_refused(tmp_path, kind):
    with pytest.raises(dl.InputError, match="day or the month first"):
        with_time(tmp_path, kind, "03/04/2027", pl.Date)


def test_guessed_types_keep_short_years_and_nanoseconds(tmp_path):
    fine = "2027-01-04 10:00:00.123456789"
    write(tmp_path / "c=27-01-05/a.csv", f"a,b\n01/04/27,{fine}\n")
    rows = read(dl.read_csv(tmp_path, try_parse_dates=True))
    assert rows.dtypes == [pl.String, pl.Datetime("ns"), pl.String]
    assert rows.cast(pl.String).row(0) == ("01/04/27", fine, "27-01-05")


def test_nanoseconds_after_the_sample_are_refused(tmp_path):
    path = write(tmp_path / "a.csv", "t,n\n2027-01-04 10:00:00.5,1\n2027-01-04 10:00:00.123456789,2\n")
    with pytest.raises(dl.InputError, match=r"line 3: .*has nanoseconds"):
        read(dl.read_csv(path, try_parse_dates=True, infer_schema_length=1))


def test_the_year_one_is_a_date(tmp_path):
    assert read(with_time(tmp_path, "csv", "0001-01-01", pl.Date))["t"].item() == dt.date(1, 1, 1)


@pytest.mark.parametrize("pattern", ["", "**/*.csv"])
@pytest.mark.parametrize("name", ["_system/trips.csv", "_2027.csv", "sales.tmp/trips.csv"])
def test_data_under_a_leftovers_name_is_not_passed_over(tmp_path, name, pattern):
    for each in ("acme/trips.csv", name, "_temporary/0/trips.csv", "_SUCCESS", "_notes.txt", "_2028.csv.tmp"):
        write(tmp_path / each, "n\n1\n")
    with pytest.raises(dl.InputError, match=f"{name} may be data.*leftovers='read'"):
        dl.read_csv(tmp_path / pattern)
    assert [read(dl.read_csv(tmp_path / pattern, leftovers=way)).height for way in ("skip", "read")] == [1, 2]


def test_a_json_key_in_another_case_is_read_with_a_schema(tmp_path):
    path = write(tmp_path / "a.json", '{"Trip": 2}\n{"Trip": 3, "Delay": 30}\n')
    assert read(dl.read_ndjson(path, schema={"trip": pl.Int64, "delay": pl.Int64})).rows() == [
        (2, None),
        (3, 30),
    ]


@pytest.mark.parametrize("options", [{"schema": {"id": pl.String}}, {"infer_schema_files": 1}])
@pytest.mark.parametrize(
    "text",
    [
        '{"id": "r1", "Id": "e1"}\n{"Id": "e2"}\n',
        '{"Id": "e1"}\n' * 20_000 + '{"id": null, "Id": "e2"}\n',
        '{"id": "r1"}\n' * 20_000 + '{"Id": "e2"}\n',
    ],
    ids=["both", "its own name late", "the other late"],
)
def test_a_json_file_that_has_a_key_in_two_cases_is_refused_until_both_are_named(tmp_path, text, options):
    paths = [write(tmp_path / "a.json", '{"id": "plain"}\n'), write(tmp_path / "b.json", text)]
    with pytest.raises(dl.InputError, match=r"b.json, line \d+: .* Name both"):
        read(dl.read_ndjson(paths, **options), 1 << 16)
    both = {"id": pl.String, "Id": pl.String}
    assert read(dl.read_ndjson(paths, schema=both)).equals(pl.read_ndjson(paths, schema=both))


def test_a_json_null_is_not_filled_from_a_key_in_another_case(tmp_path):
    path = write(tmp_path / "a.json", '{"id": "r1", "Id": "e1"}\n{"id": null, "Id": "e2"}\n')
    assert read(dl.read_ndjson(path, schema={"id": pl.String}))["id"].to_list() == ["r1", None]


def test_semicolons_separate_columns_unless_an_option_says_otherwise(connected, tmp_path):
    (rows := pl.DataFrame({"a;b": ["1;2", "3;4"]})).write_csv(path := tmp_path / "a.csv")
    assert read(dl.read_csv(path)).to_dict(as_series=False) == {"a": [1, 3], "b": [2, 4]}
    for options in {"separator": ","}, {"schema": rows.schema}, {"columns": ["a;b"]}:
        assert dl.read_csv(path, **options).collect().equals(rows)


def test_json_arrays_of_other_lengths_are_bad_values(tmp_path):
    path = write(tmp_path / "a.json", '{"v": [2, 2]}\n{"v": [1]}\n{"v": null}\n{"v": [4, 4, 4]}\n')
    schema, tally = {"v": pl.Array(pl.Int64, 2)}, Tally()
    with pytest.raises(dl.InputError, match="line 2: in the column 'v'"):
        read(dl.read_ndjson(path, schema=schema))
    rows = read(dl.read_ndjson(path, schema=schema, ignore_errors=True), tally=tally)
    assert (rows["v"].to_list(), tally.bad_records) == ([[2, 2], None, None, None], 2)


@pytest.mark.parametrize("split_bytes", [100, 1 << 20])
def test_the_one_csv_file_without_a_last_line_end_is_refused(tmp_path, split_bytes):
    text = "trip,cents\n" + "1,125000\n" * 50
    for day in range(3):
        write(tmp_path / f"{day}.csv", text[:-5] if day == 1 else text)
    with pytest.raises(dl.InputError, match=r"1\.csv, line 51: .*cut short"):
        read(dl.read_csv(tmp_path), split_bytes)
    assert read(dl.read_csv(tmp_path, last_line_end="optional"), split_bytes).height == 150
    assert read(dl.read_csv(tmp_path / "1.csv"), split_bytes).height == 50


def test_a_row_of_totals_is_refused_under_a_declared_schema(tmp_path):
    path = write(tmp_path / "a.csv", "shop,cents\na,100\nb,200\nc,400\nTotal,700\n")
    schema = {"shop": pl.String, "cents": pl.Int64}
    with pytest.raises(dl.InputError, match="line 5: 'Total' begins a row"):
        read(dl.read_csv(path, schema=schema))
    assert read(dl.read_csv(path, schema=schema, comment_prefix="Total")).height == 3
    assert read(dl.read_csv(path, schema=schema, total_rows="keep")).height == 4


def test_half_of_an_escaped_pair_is_no_nul(tmp_path):
    lines = '{"a": "\\ud83d\\ude00"}\n', '{"a": "x\\ud83dy"}\n'
    assert read(dl.read_ndjson(write(tmp_path / "a", lines[0]))).item() == "\U0001f600"
    with pytest.raises(dl.InputError, match=r"line 2: .*half of an escaped pair"):
        read(dl.read_ndjson(write(tmp_path / "a", "".join(lines)), infer_schema_length=1))


def test_half_of_an_escaped_pair_costs_no_row(tmp_path):
    path = write(tmp_path / "a", '{"n": 1, "a": "\\\\ud83d"}\n{"n": 2, "a": "x\\ud83d"}\n')
    assert read(dl.read_ndjson(path, infer_schema_length=1), columns=["n"]).height == 2
    lenient, tally = dl.read_ndjson(path, infer_schema_length=1, ignore_errors=True), Tally()
    assert (read(lenient, tally=tally)["a"].to_list(), tally.bad_records) == (["\\ud83d", "x\ufffd"], 1)


def test_a_zstd_file_may_begin_with_a_skippable_frame(tmp_path):
    data = b"\x50\x2a\x4d\x18\x04\0\0\0\0\0\0\0" + pa.compress(b"n\n1\n", "zstd", asbytes=True)
    assert read(dl.read_csv(write(tmp_path / "a.zst", data))).rows() == [(1,)]


def test_a_structs_field_does_not_lend_its_statistics_to_a_column_with_its_path(s3_store):
    number = pl.int_range(100_000)
    rows = pl.select(
        pl.struct(b=number.hash() // 2**33).cast(pl.Struct({"b": pl.Int64})).alias("a"),
        (-number).alias("a.b"),
    )
    s3_store.objects["a.parquet"] = parquet(rows)
    table = dl.read_parquet("s3://bucket/a.parquet", storage_options=s3_store.options())
    assert read(table, predicate=pl.col("a.b") < -10).height == 99_989


@pytest.mark.parametrize("columns", [None, ["size"]])
def test_a_row_of_texts_that_equals_the_header_needs_the_users_word(tmp_path, columns):
    path = write(tmp_path / "a.csv", "code,size\n1,7\ncode,size\n3,9\n")

    def height(**options):
        return read(dl.read_csv(path, **options), columns=columns).height

    with pytest.raises(dl.InputError, match=r"line 3.*repeated_headers"):
        height()
    assert height(repeated_headers="skip") == height(schema_overrides={"code": pl.Int64}) == 2
    assert height(schema_overrides=[pl.String, pl.String]) == 3


@pytest.mark.parametrize("change", [0o040, 0])
def test_a_file_may_get_another_mode_after_it_was_listed(tmp_path, change):
    source = dl.read_csv(path := write(tmp_path / "a.csv", "n\n1\n")).plan.source
    splits, listed = source.splits(source.pin(), 1 << 20), path.stat().st_ctime_ns
    mode = path.stat().st_mode ^ change
    wait_for(lambda: path.chmod(mode) or path.stat().st_ctime_ns != listed, "a new ctime")
    assert pl.concat(source.read(splits, None, None, Tally())).height == 1


def test_a_file_may_be_given_to_its_own_owner_after_it_was_listed(tmp_path):
    source = dl.read_csv(path := write(tmp_path / "a.csv", "n\n1\n")).plan.source
    splits, old = source.splits(source.pin(), 1 << 20), path.stat()
    wait_for(
        lambda: os.chown(path, old.st_uid, -1) or path.stat().st_ctime_ns != old.st_ctime_ns, "a new ctime"
    )
    assert pl.concat(source.read(splits, None, None, Tally())).height == 1


def test_an_object_whose_name_has_brackets_is_read_as_a_file_would_be(s3_store):
    s3_store.objects |= {"x[1].csv": b"n\n1\n", "x1.csv": b"n\n2\n"}
    assert read(dl.read_csv("s3://bucket/x[1].csv", storage_options=s3_store.options())).rows() == [(1,)]


@pytest.mark.parametrize("first", ['{"v":1,"city":null}', '{"v":1}'])
def test_a_json_file_that_holds_a_key_keeps_its_nulls(tmp_path, first):
    path = write(tmp_path / "city=Oslo/a.json", first + '\n{"v":2,"city":"Bergen"}\n')
    for source in (tmp_path, path):
        assert read(dl.read_ndjson(source))["city"].to_list() == [None, "Bergen"]


@pytest.mark.parametrize("tail", ["# end", "\x1a", "  "])
def test_a_last_line_that_is_no_record_needs_no_line_end(tmp_path, tail):
    for name in "abc":
        write(tmp_path / name, "x,y\n1,2\n" + tail * (name == "c"))
    assert read(dl.read_csv(tmp_path, comment_prefix="#")).height == 3


def test_times_with_seven_digits_beside_the_last_day_need_a_type(tmp_path):
    path = write(tmp_path / "a.csv", "t,n\n2027-01-04T10:00:00.1234567,1\n9999-12-31T00:00:00.0000000,2\n")
    with pytest.raises(dl.InputError, match=r"line 3.*pl.Datetime\('us'\)"):
        read(dl.read_csv(path, try_parse_dates=True))
    assert read(dl.read_csv(path, schema_overrides={"t": pl.Datetime("us")})).height == 2


def test_hive_schema_leaves_a_stored_column_alone(tmp_path):
    rows = pl.DataFrame({"day": [dt.datetime(2027, 1, 4, 10)]})
    rows.write_parquet(tmp_path / "day=2027-01-04/a.parquet", mkdir=True)
    assert read(dl.read_parquet(tmp_path, hive_schema={"day": pl.Date})).equals(rows)


def test_a_trailing_slash_names_the_folder_beside_an_object(s3_store):
    s3_store.objects |= {"days": b"n\n1\n", "days/a.csv": b"n\n2\n"}
    assert read(dl.read_csv("s3://bucket/days/", storage_options=s3_store.options())).rows() == [(2,)]


def test_a_guessed_time_keeps_its_seventh_digit(tmp_path):
    path = write(tmp_path / "a.csv", "t,n\n2027-01-04T10:00:00.1234567,1\n")
    assert read(dl.read_csv(path, try_parse_dates=True))["t"].dt.nanosecond().item() == 123_456_700


def test_a_seventh_digit_beyond_the_sample_is_not_dropped(tmp_path):
    times = ["2027-01-04T10:00:00.1234560"] * 200_000
    times[77_777] = "2027-01-04T10:00:00.1234567"
    path = write(tmp_path / "a.csv", pl.DataFrame({"t": times, "n": 1}).write_csv())
    with pytest.raises(dl.InputError, match="has nanoseconds"):
        read(dl.read_csv(path, try_parse_dates=True))


def test_one_json_file_shows_the_order_of_all_files_dates(tmp_path):
    write(tmp_path / "a.json", '{"v":"01/02/2027"}\n')
    write(tmp_path / "b.json", '{"v":"25/01/2027"}\n')
    days = read(dl.read_ndjson(tmp_path, schema={"v": pl.Date}))["v"]
    assert days.to_list() == [dt.date(2027, 2, 1), dt.date(2027, 1, 25)]


@pytest.mark.parametrize(
    ("dtype", "values"),
    [
        (pl.Array(pl.Int8, (2, 2)), [[[1, 2], [3, 4]], None]),
        (pl.List(pl.Array(pl.Int8, (1, 2))), [[[[1, 2]], None], None]),
        (pl.Struct({"a": pl.Array(pl.Int8, (1, 1, 2))}), [{"a": [[[1, 2]]]}, {"a": None}, None]),
    ],
    ids=str,
)
def test_a_json_array_of_arrays_may_be_null(tmp_path, dtype, values):
    path = write(tmp_path / "a.json", "".join(json.dumps({"v": each}) + "\n" for each in values))
    column = read(dl.read_ndjson(path, schema={"v": dtype}))["v"]
    assert (column.dtype, column.to_list()) == (dtype, values)


def test_the_last_day_may_have_nine_digits(tmp_path):
    path = write(tmp_path / "a.csv", "t,n\n2027-01-02 03:04:05,1\n9999-12-31 23:59:59.999999999,2\n")
    assert read(dl.read_csv(path, try_parse_dates=True))["t"].dt.year().to_list() == [2027, 9999]

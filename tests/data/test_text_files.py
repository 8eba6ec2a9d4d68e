"""CSV and JSON lines as people save them: the clean rows, or a message whose advice works."""

import codecs
import gzip
import json
import math
import random
import zlib
from datetime import date

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.formats.text import SMALL_FILE_BYTES
from tests.data.reading import read, write

CLEAN = "stop,name,riders,km\n0042,Quay,12,1.5\n042,Mill Road,,1200.25\n42,Park,-7,3.0\n"
ROWS = pl.DataFrame(
    {
        "stop": ["0042", "042", "42"],
        "name": ["Quay", "Mill Road", "Park"],
        "riders": [12, None, -7],
        "km": [1.5, 1200.25, 3.0],
    }
)
SEMICOLONS = CLEAN.replace(",", ";")
SAVED_AS = {
    "clean": CLEAN,
    "semicolons": SEMICOLONS,
    "tabs": CLEAN.replace(",", "\t"),
    "bars": CLEAN.replace(",", "|"),
    "decimal commas": SEMICOLONS.replace(".", ","),
    "thousands points": SEMICOLONS.replace(".", ",").replace("1200", "1.200"),
    "thousands commas": CLEAN.replace("1200.25", '"1,200.25"'),
    "sep line": "sep=;\r\n" + SEMICOLONS,
    "title": "Counts for May\n" + CLEAN,
    "padded title": "Counts for May,,,\n,,,\n" + CLEAN,
    "title with a comma over semicolons": "Counts, May\n\n" + SEMICOLONS,
    "carriage returns": CLEAN.replace("\n", "\r"),
    "doubled carriage returns": CLEAN.replace("\n", "\r\r\n"),
    "spaces after commas": CLEAN.replace(",", ", "),
    "spaces around names": CLEAN.replace("name,riders", " name , riders"),
    "spaces around numbers": CLEAN.replace(",12,", ", 12 ,").replace("1.5", "1.5 "),
    "trailing separator": CLEAN.replace("\n", ",\n"),
    "trailing separator in rows": CLEAN.replace("\n", ",\n").replace("km,", "km"),
    "blank lines below": CLEAN + "\n \n,\n",
    "empty rows in a sheet with a title": "Counts,,,\n" + CLEAN.replace("\n42", "\n,,,\n42") + ",,,\n",
    "header again": CLEAN.replace("\n42", "\n\ufeffstop,name,riders,km\r\n42"),
    "every field quoted": "".join('"' + line.replace(",", '","') + '"\n' for line in CLEAN.splitlines()),
    "plus sign": CLEAN.replace(",12,", ",+12,"),
    "NA": CLEAN.replace(",,", ",NA,"),
    "typography": CLEAN.replace("-7", "\u22127").replace("1.5", "\uff11\uff0e\uff15"),
    "deflate": zlib.compress(CLEAN.encode()),
}


@pytest.mark.parametrize("form", SAVED_AS)
def test_a_saved_form_gives_the_clean_rows_alone_and_among_clean_files(tmp_path, form):
    clean, saved = write(tmp_path / "a.csv", CLEAN), write(tmp_path / "b.csv", SAVED_AS[form])
    for split_bytes in (7, 1 << 20):
        assert_frame_equal(read(dl.read_csv(saved), split_bytes), ROWS)
        assert_frame_equal(read(dl.read_csv(saved, schema=ROWS.schema), split_bytes), ROWS)
        assert_frame_equal(read(dl.read_csv(saved), split_bytes, ["name"]), ROWS.select("name"))
    for sampled in (1, 2):
        both = dl.read_csv([clean, saved], infer_schema_files=sampled)
        assert_frame_equal(read(both), pl.concat([ROWS, ROWS]))


@pytest.mark.parametrize("split_bytes", [7, 1 << 20])
def test_a_header_may_come_again_in_capitals(tmp_path, split_bytes):
    path = write(tmp_path / "a.csv", CLEAN.replace("\n42", "\nSTOP,Name,Riders,KM\n42"))
    for options in ({"schema": ROWS.schema}, {"repeated_headers": "skip"}):
        assert_frame_equal(read(dl.read_csv(path, **options), split_bytes), ROWS)
        assert_frame_equal(read(dl.read_csv(path, **options), split_bytes, ["name"]), ROWS.select("name"))
    with pytest.raises(dl.InputError, match="repeated_headers"):
        read(dl.read_csv(path), split_bytes)


@pytest.mark.parametrize("seed", range(60))
def test_a_clean_table_is_not_taken_for_another_layout(tmp_path, seed):
    rng = random.Random(seed)
    pools = [
        [-5, 0, 2027],
        [0.25, 99.5],
        [True, False],
        ["a;b", "c;d"],
        ["x|y|z", "one, two", "t\tu"],
        ["Quay", "two\nlines", 'say "x"'],
    ]
    names, height = (
        rng.sample(["id", "stop name", "fare (EUR)", "tags"], rng.randint(2, 4)),
        rng.choice([1, 30]),
    )
    columns = {name: rng.choice(pools) for name in names}
    rows = pl.DataFrame(
        {name: [*rng.choices([*pool, None], k=height), pool[0]] for name, pool in columns.items()}
    ).filter(pl.any_horizontal(pl.all().is_not_null()))
    path = write(tmp_path / "a.csv", rows.write_csv(separator=rng.choice(",;\t|")))
    assert_frame_equal(read(dl.read_csv(path), rng.choice([50, 1 << 20])), rows)


def test_a_row_of_totals_below_texts_is_refused_unless_the_sum_is_wrong(tmp_path):
    rows = "name;km\nQuay;1,5\nMill;2,25\n"
    path = write(tmp_path / "a.csv", rows + "Total;3,75\n")
    with pytest.raises(dl.InputError, match=r"line 4: .*comment_prefix='Total'.*total_rows"):
        read(dl.read_csv(path))
    assert read(dl.read_csv(path, comment_prefix="Total")).height == 2
    assert read(dl.read_csv(path, total_rows="keep")).height == 3
    assert read(dl.read_csv(write(tmp_path / "b.csv", rows + "Total;7,5\n"))).height == 3


@pytest.mark.parametrize("split_bytes", [7, 64, 1 << 20])
@pytest.mark.parametrize(
    "end",
    ["Total,100,\nSource: ERP,,\n", '"Grand total",100,"a\nb"\r\n,,\n' + "\n" * 200, "SUM:,100,\n"],
    ids=len,
)
@pytest.mark.parametrize("pack", [bytes, gzip.compress])
def test_a_last_row_of_totals_is_refused_whatever_was_sampled(tmp_path, split_bytes, end, pack):
    rows = "shop,amount,note\n" + "Mill,2,a\nQuay,3,b\n" * 20
    for name in "ac":
        write(tmp_path / f"{name}.csv", rows)
    options = {"infer_schema_files": 1, "infer_schema_length": 5}
    assert read(dl.read_csv(tmp_path, **options), split_bytes).height == 80
    (tmp_path / "b.csv").write_bytes(pack((rows + end).encode()))
    with pytest.raises(dl.InputError, match=r"b\.csv, line 42: .*total_rows"):
        read(dl.read_csv(tmp_path, **options), split_bytes)


@pytest.mark.parametrize(
    "text", ["word\npart\ntotal\n", 'a,b\nx,y\nz,"one\nTotal,5"\n', "a,b\nx,7\nTotal,3\n"]
)
def test_a_last_row_that_holds_no_sum_is_a_row(tmp_path, text):
    assert read(dl.read_csv(write(tmp_path / "a.csv", text))).height == 2


def test_a_single_column_of_lists_keeps_its_header(tmp_path):
    path = write(tmp_path / "a.csv", "tags\n\na|b\nc|d\na|b\n")
    assert read(dl.read_csv(path)).to_dict(as_series=False) == {"tags": [None, "a|b", "c|d", "a|b"]}
    for tags in (["a", None, "b|c", "d|e", "f|g"], [None, "a;b", "c;d", "e;f;g", "h;i"]):
        rows = pl.DataFrame({"tags": tags})
        assert_frame_equal(read(dl.read_csv(write(path, rows.write_csv()))), rows)


@pytest.mark.parametrize("header", ["name,riders", "name,2027"])
@pytest.mark.parametrize("title", ["", "Counts,\n,\n"])
def test_files_that_were_joined_lose_their_repeated_headers(tmp_path, header, title):
    member = gzip.compress(codecs.BOM_UTF8 + f"{title}{header}\nQuay,1\nMill,2\n".encode())
    schema = dict(zip(header.split(","), [pl.String, pl.Int64], strict=True))
    dataset = dl.read_csv(write(tmp_path / "a.csv.gz", member * 2), schema=schema)
    assert read(dataset).rows() == [("Quay", 1), ("Mill", 2)] * 2


@pytest.mark.parametrize("has_header", [None, True])
@pytest.mark.parametrize("split_bytes", [7, 1 << 20])
def test_a_row_that_resembles_the_header_is_a_row(tmp_path, caplog, has_header, split_bytes):
    path = write(tmp_path / "a.csv", "from,to\nQuay,Mill\nFrom,To\nfrom,to\n")
    rows = read(dl.read_csv(path, has_header=has_header), split_bytes).rows()
    assert rows == [("Quay", "Mill"), ("From", "To"), ("from", "to")]
    assert "equals the header" in caplog.text


@pytest.mark.parametrize("split_bytes", [7, 1 << 20])
def test_a_skipped_row_comes_again_only_below_a_header(tmp_path, split_bytes):
    def rows(text):
        path = write(tmp_path / "a.csv", text)
        return read(dl.read_csv(path, skip_rows_after_header=1, repeated_headers="skip"), split_bytes).rows()

    assert rows("a,b\nx,y\nv,w\nx,y\n") == [("v", "w"), ("x", "y")]
    assert rows("a,b\nx,NA\nv,1\nx,NA\n") == [("v", 1), ("x", None)]
    assert rows("a,b\nx,none\nv,one\nx,none\n") == [("v", "one"), ("x", "none")]
    assert rows("a,b\nx,some\nv,1\nx,some\n") == [("v", "1"), ("x", "some")]
    assert rows("a,b\nname,km\nv,1\n" * 2) == [("v", 1)] * 2


@pytest.mark.parametrize("separator", ",;")
def test_a_header_of_a_megabyte_is_read(tmp_path, separator):
    rows = pl.DataFrame({f"{index}" + "é" * 2500: ["yes", "no"] for index in range(200)})
    assert_frame_equal(
        read(dl.read_csv(write(tmp_path / "a.csv", rows.write_csv(separator=separator)))), rows
    )


def test_a_title_above_texts_that_may_be_one_column_is_refused(tmp_path):
    path = write(tmp_path / "a.csv", "Stops\n\nname;zone\nQuay;north\n")
    with pytest.raises(dl.InputError, match=r"line 1: .*has_header=True.*separator=';' and skip_rows=2"):
        dl.read_csv(path)
    assert read(dl.read_csv(path, has_header=True))["Stops"].to_list() == [None, "name;zone", "Quay;north"]
    assert read(dl.read_csv(path, separator=";", skip_rows=2)).rows() == [("Quay", "north")]


@pytest.mark.parametrize("separator", ";\t|")
def test_a_sheets_padded_title_above_texts_is_left_out(tmp_path, separator):
    path = write(tmp_path / "a.csv", "Stops,\n,\nname,zone\nQuay,north\n".replace(",", separator))
    assert read(dl.read_csv(path)).to_dicts() == [{"name": "Quay", "zone": "north"}]


TEXTS = "name;zone\nQuay;north\nMill;south\n"


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("a.tsv", "Stops\n\n" + TEXTS.replace(";", "\t")),
        ("a.tsv", "Stops\n" + TEXTS.replace(";", "\t")),
        ("a.csv", "Stops\n\n" + TEXTS.replace("Quay", '"Quay"')),
        ("a.csv", "Stops, May\n" + TEXTS),
        ("a.csv", "# Exported: today\n# By: us\n" + TEXTS.replace(";", ",")),
    ],
)
def test_a_title_above_texts_that_cannot_be_one_column_is_left_out(tmp_path, name, text):
    rows = read(dl.read_csv(write(tmp_path / name, text))).to_dict(as_series=False)
    assert rows == {"name": ["Quay", "Mill"], "zone": ["north", "south"]}


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("Stops in May\n" + TEXTS, {"separator": ";", "skip_rows": 1}),
        ("# Exported: today\n# By: us\n" + TEXTS, {"separator": ";", "skip_rows": 2}),
        ("Stops\n" + TEXTS.replace(";", "\t"), {"separator": "\t", "skip_rows": 1}),
        (f"```csv\n{TEXTS}```\n", {"comment_prefix": "```"}),
    ],
)
def test_a_table_of_texts_below_other_lines_is_not_taken_for_one_column(tmp_path, text, options):
    path = write(tmp_path / "a.csv", text)
    with pytest.raises(dl.InputError) as raised:
        dl.read_csv(path)
    assert all(f"{name}={value!r}" in str(raised.value) for name, value in options.items())
    assert read(dl.read_csv(path, **options)).rows() == [("Quay", "north"), ("Mill", "south")]
    assert read(dl.read_csv(path, has_header=True)).width == 1


@pytest.mark.parametrize(
    ("top", "option"),
    [("Details,Values\nroute,riders", "skip_rows"), ("route,riders\n,persons", "skip_rows_after_header")],
)
def test_a_second_header_above_one_column_of_numbers_is_refused(tmp_path, top, option):
    path = write(tmp_path / "a.csv", top + "\nA,1200\nB,35\nC,7\n")
    with pytest.raises(dl.InputError, match=f"line 2: .*{option}=1"):
        dl.read_csv(path)
    assert read(dl.read_csv(path, **{option: 1}))["riders"].to_list() == [1200, 35, 7]


@pytest.mark.parametrize("number", ["1.200", "1.200.000", "1 200", "1'200"])
def test_what_may_be_thousands_beside_an_integer_is_refused(tmp_path, number):
    with pytest.raises(dl.InputError, match=r"line 2: .*thousands separator"):
        dl.read_csv(write(tmp_path / "a.tsv", f"route\triders\nA\t{number}\nB\t35\n"))


@pytest.mark.parametrize(
    ("texts", "values"),
    [
        (["1\xa0200", "35", "-48\u202f000\u202f000"], [1200, 35, -48_000_000]),
        (["1\xa0200", "0.5"], [1200, 0.5]),
        (["1.125", "35"], [1.125, 35]),
        (["612 345 678", "655 000 111"], ["612 345 678", "655 000 111"]),
        (["1.100.200", "1.2"], ["1.100.200", "1.2"]),
    ],
)
def test_groups_of_digits_with_one_reading_are_read(tmp_path, texts, values):
    path = write(tmp_path / "a.tsv", "km\tn\n" + "".join(f"{text}\t1\n" for text in texts))
    assert read(dl.read_csv(path))["km"].to_list() == values


GROUPED, UNCLEAR, POINTS = "km;n\n1.200;1\n2.500,5;2\n", "km;n\n1.200;3\n", "km;n\n1.200;3\n0.5;4\n"


def kilometres(tmp_path, *texts, **options):
    paths = [write(tmp_path / f"{index}.csv", text) for index, text in enumerate(texts)]
    return read(dl.read_csv(paths, **options))["km"].to_list()


@pytest.mark.parametrize(
    "options", [{}, {"schema": {"km": pl.Float64, "n": pl.Int64}}, {"decimal_comma": True}]
)
def test_a_file_that_shows_no_notation_has_the_datasets(tmp_path, options):
    assert kilometres(tmp_path, UNCLEAR, GROUPED, **options) == [1200, 1200, 2500.5]
    assert kilometres(tmp_path, GROUPED, UNCLEAR, **options) == [1200, 2500.5, 1200]
    assert kilometres(tmp_path, GROUPED, UNCLEAR + "0,5;4\n", **options) == [1200, 2500.5, 1200, 0.5]


@pytest.mark.parametrize("sampled", [1, 10])
@pytest.mark.parametrize(
    "texts",
    [
        (GROUPED, POINTS),
        (POINTS, GROUPED),
        (GROUPED, "km,n\n1.200,1\n"),
        (GROUPED + "0.5;3\n",),
        ('km,n\n"1,200",1\n"2,500.5",2\n', "km;n\n1,200;1\n0,5;2\n"),
        ("km;n\n0,5;2\n1,200;1\n", 'km,n\n"1,200",1\n"2,500.5",2\n'),
        (UNCLEAR, "km;n\n0,5;1\n"),
        ("km;n\n1.200;1\n35;2\n",),
    ],
)
def test_one_text_never_has_two_values(tmp_path, texts, sampled):
    with pytest.raises(dl.InputError, match=r"1[.,]200.*(decimal_comma|schema_overrides)="):
        kilometres(tmp_path, *texts, infer_schema_files=sampled)


def test_thousands_may_first_appear_past_the_sampled_files(tmp_path):
    commas = 'km,n\n"1,200",1\n"2,500.5",2\n'
    assert kilometres(tmp_path, "km,n\n0.5,1\n", commas, infer_schema_files=1) == [0.5, 1200, 2500.5]
    assert kilometres(tmp_path, "km;n\n0,5;1\n", GROUPED, infer_schema_files=1) == [0.5, 1200, 2500.5]


@pytest.mark.parametrize("text", ["1,17E-07", "-6,64e8", "1,200E+03"])
def test_a_fraction_with_an_exponent_shows_a_decimal_comma(tmp_path, text):
    assert kilometres(tmp_path, f"km;n\n{text};1\n1,250;2\n") == [float(text.replace(",", ".")), 1.25]


def test_a_fraction_with_an_exponent_shows_a_decimal_point(tmp_path):
    assert kilometres(tmp_path, "km;n\n0,5;1\n", "km;n\n1.5e-7;1\n1.250;2\n") == [0.5, 1.5e-7, 1.25]


def test_a_remark_shows_no_notation(tmp_path):
    assert kilometres(tmp_path, "km;note\n2.125;1.200,5\n3.375;paid\n") == [2.125, 3.375]
    assert kilometres(tmp_path, "km;note\n2.125;1.200,5\n", schema_overrides={"note": pl.String}) == [2.125]


@pytest.mark.parametrize("sampled", [1, 2])
def test_names_are_matched_across_letter_case(tmp_path, sampled):
    csvs = [write(tmp_path / "a.csv", "toll,id\n1,2\n"), write(tmp_path / "b.csv", "ID,Toll\n4,3\n")]
    lines = [
        write(tmp_path / "a.json", '{"toll": 1, "id": 2}'),
        write(tmp_path / "b.json", '{"ID": 4, "Toll": 3}'),
    ]
    for reader, paths in ((dl.read_csv, csvs), (dl.read_ndjson, lines)):
        assert_frame_equal(
            read(reader(paths, infer_schema_files=sampled)), pl.DataFrame({"toll": [1, 3], "id": [2, 4]})
        )


@pytest.mark.parametrize(
    ("name", "texts", "values"),
    [
        ("id", ["7", "007"], ["7", "007"]),
        ("month", ["07", "12"], [7, 12]),
        ("code", ["+44", "+49"], ["+44", "+49"]),
        ("country", ["NA", "DE"], ["NA", "DE"]),
        ("id", ["9007199254740993", "5.0"], [9007199254740993, 5]),
        ("mm", ["0"] * 5_000 + ["0.25", "NA"], [0.0] * 5_000 + [0.25, None]),
        ("id", ["55"] * 5_000 + ["5N"], ["55"] * 5_000 + ["5N"]),
    ],
)
def test_a_guessed_type_keeps_every_value(tmp_path, name, texts, values):
    path = write(tmp_path / "a.csv", f"row,{name}\n" + "".join(f"x,{text}\n" for text in texts))
    assert_frame_equal(read(dl.read_csv(path), columns=[name]), pl.DataFrame({name: values}))


@pytest.mark.parametrize(
    ("early", "late", "cause"),
    [("1", "0042", "leading zeros"), ("1.5", "9007199254740993", "rounded"), ("1", "0.25", "is no Int64")],
)
def test_a_value_past_the_sample_of_a_large_file_is_never_changed(tmp_path, early, late, cause):
    count = SMALL_FILE_BYTES // 100
    path = write(tmp_path / "a.csv", "note,id\n" + f"{'x' * 100},{early}\n" * count + f"x,{late}\n")
    with pytest.raises(dl.InputError, match=rf"line {count + 2}: .*{cause}.*schema_overrides"):
        read(dl.read_csv(path))
    assert read(dl.read_csv(path, schema_overrides={"id": pl.String}))["id"][-1] == late


@pytest.mark.parametrize(
    ("content", "advice", "options", "last"),
    [
        ('a,b\n1,"1,5"\n', "decimal_comma=True", {"decimal_comma": True}, (1, 1.5)),
        ("a;b\n1;1,200\n", "decimal_comma=True", {"decimal_comma": True}, (1, 1.2)),
        ("a,b\n1,2\n3,#DIV/0!\n", "null_values=", {"null_values": "#DIV/0!"}, (3, None)),
        ("a,b\n1,2\n3,(4)\n", "negative.*schema_overrides=", {"schema_overrides": {"b": str}}, (3, "(4)")),
        ("a,b\n1,2\nTotal,2\n", "comment_prefix='Total'", {"comment_prefix": "Total"}, (1, 2)),
        ("a,b\nkm,min\n1,2\n3,4\n", "skip_rows_after_header=1", {"skip_rows_after_header": 1}, (3, 4)),
        ("```csv\na,b\n1,2\n3,4\n```\n", "comment_prefix='```'", {"comment_prefix": "```"}, (3, 4)),
        ("Counts,,\na,b,c\nx,y,z\n", "skip_rows=", {"skip_rows": 1}, ("x", "y", "z")),
        ("a;b\n1;1.125\n2;3\n", "decimal_comma=False", {"decimal_comma": False}, (2, 3.0)),
        ("1,5\n3,4\n", "has_header=False", {"has_header": False}, (3, 4)),
        ('a,b\n1,5" disk\n', "quote_char=None", {"quote_char": None}, (1, '5" disk')),
        ("a,b\n1,Zoë\n".encode("cp1252"), "'windows-1252'", {"encoding": "windows-1252"}, (1, "Zoë")),
        ("a;b\r1;Zoë\r".encode("utf-16"), "'utf-16'", {"encoding": "utf-16"}, (1, "Zoë")),
    ],
)
def test_the_option_that_a_message_advises_works(tmp_path, content, advice, options, last):
    path = write(tmp_path / "a.csv", content)
    with pytest.raises(dl.InputError, match=advice):
        read(dl.read_csv(path))
    assert read(dl.read_csv(path, **options)).row(-1) == last


def test_a_declared_schema_is_not_advised_to_guess(tmp_path):
    for reader, content in ((dl.read_csv, "a\nx\n"), (dl.read_ndjson, '{"a": "x"}\n')):
        with pytest.raises(dl.InputError, match="another type") as caught:
            read(reader(write(tmp_path / "a", content), schema={"a": pl.Int64}))
        assert "infer_schema" not in str(caught.value)


@pytest.mark.parametrize("option", ["schema", "schema_overrides"])
def test_choosing_the_date_type_does_not_settle_day_against_month(tmp_path, option):
    options = {option: {"id": pl.Int64, "day": pl.Date}}
    with pytest.raises(dl.InputError, match=r"line 2: '01/02/2027'.*day or the month"):
        dl.read_csv(write(tmp_path / "a.csv", "id,day\n1,01/02/2027\n"), **options)
    path = write(tmp_path / "a.csv", "id,day\n1,01/02/2027\n2,13/02/2027\n")
    assert read(dl.read_csv(path, **options))["day"].to_list() == [date(2027, 2, 1), date(2027, 2, 13)]


@pytest.mark.parametrize(
    ("texts", "values"),
    [
        (["1", '"NA"', "2"], [1, None, 2]),
        (['"NA"', '"DE"'], ["NA", "DE"]),
        (["1", "NaN"], [1, None]),
        (["NaN", '"x: NaN, y"'], [None, "x: NaN, y"]),
        (["9007199254740993", "5.0"], [9007199254740993, 5]),
        (["0"] * 5_000 + ["0.25"], [0.0] * 5_000 + [0.25]),
    ],
)
@pytest.mark.parametrize("eol", ["\n", "\r"])
def test_a_guessed_json_type_keeps_every_value(tmp_path, texts, values, eol):
    path = write(tmp_path / "a.jsonl", "".join(f'{{"v": {text}}}{eol}' for text in texts))
    assert_frame_equal(read(dl.read_ndjson(path)), pl.DataFrame({"v": values}))


def test_quoted_json_numbers_are_read_into_a_chosen_type(tmp_path):
    path = write(tmp_path / "a.jsonl", '{"id": "9007199254740993", "at": {"x": "2.5"}, "stop": "7"}\n')
    schema = {"id": pl.Int64, "at": pl.Struct({"x": pl.Float64}), "stop": pl.String}
    assert read(dl.read_ndjson(path, schema=schema)).rows() == [(9007199254740993, {"x": 2.5}, "7")]


def test_a_json_error_after_nans_has_its_own_line(tmp_path):
    path = write(tmp_path / "a.jsonl", '{"v": NaN}\n' * 50 + '{"v"\n' + '{"v": 1}\n' * 9)
    with pytest.raises(dl.InputError, match="line 51: "):
        dl.read_ndjson(path)


def test_a_long_json_integer_among_fractions_is_not_rounded(tmp_path):
    path = write(tmp_path / "a.jsonl", '{"v": 1.5}\n{"v": 9007199254740993}\n')
    with pytest.raises(dl.InputError, match=r"line 2: .*rounded.*pl\.String"):
        read(dl.read_ndjson(path))
    assert read(dl.read_ndjson(path, schema_overrides={"v": pl.String}))["v"][1] == "9007199254740993"


@pytest.mark.parametrize(
    ("key", "names", "values"),
    [
        ("stop", ["0042", "42"], ["0042", "42"]),
        ("month", ["07", "12"], [7, 12]),
        ("version", ["1.1", "1.10"], ["1.1", "1.10"]),
        ("day", ["01-02-2027", "13-02-2027"], [date(2027, 2, 1), date(2027, 2, 13)]),
    ],
)
def test_folder_names_keep_their_values(tmp_path, key, names, values):
    for name in names:
        write(tmp_path / f"{key}={name}" / "a.csv", "x\n1\n")
    assert read(dl.read_csv(tmp_path))[key].to_list() == values


def test_folders_that_may_have_the_day_or_the_month_first_are_refused(tmp_path):
    write(tmp_path / "day=01-02-2027" / "a.csv", "x\n1\n")
    with pytest.raises(dl.InputError, match=r"day or the month.*hive_schema"):
        dl.read_csv(tmp_path)
    assert read(dl.read_csv(tmp_path, hive_schema={"day": pl.String})).rows() == [(1, "01-02-2027")]


@pytest.mark.parametrize(
    "values",
    [
        lambda nan: [0.1 + 0.2, nan, None, 3],
        lambda nan: [[1.5, nan], None, [], [None]],
        lambda nan: [{"x": nan, "n": 2**60 + 1, "t": "NaN,"}, None, {"x": 1e-300, "n": None, "t": None}],
    ],
    ids=["plain", "list", "struct"],
)
def test_a_bare_nan_among_floats_is_read_as_the_user_says(tmp_path, values):
    lines = [json.dumps({"id": at or math.nan, "v": each}) for at, each in enumerate(values(math.nan))]
    path = write(tmp_path / "a.jsonl", "\n\n".join(lines))
    with pytest.raises(dl.InputError, match=r"line [13]: .*'v'.*nan_as_null"):
        read(dl.read_ndjson(path))
    assert read(dl.read_ndjson(path), columns=["id"])["id"].to_list() == [None, *range(1, len(lines))]
    write(path, "\n".join(['{"v": NaN,', *lines]))
    for nan in None, math.nan:
        got = read(dl.read_ndjson(path, nan_as_null=nan is None, ignore_errors=True), columns=["v"])
        assert_frame_equal(got, pl.DataFrame({"v": values(nan)}, strict=False), check_exact=True)


@pytest.mark.parametrize(
    "rows", ["a,1 b,2 Subtotal,3 c,9 Subtotal,9 Total,12", "a,1.26 b,2.31 c,4.17 Total,7.7"]
)
def test_a_total_of_subtotals_or_a_rounded_one_is_refused(tmp_path, rows):
    with pytest.raises(dl.InputError, match="total_rows"):
        read(dl.read_csv(write(tmp_path / "a.csv", "\n".join(["shop,amount", *rows.split(), ""]))))

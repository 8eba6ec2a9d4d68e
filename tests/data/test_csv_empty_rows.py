"""Lines of separators alone, which may be rows of nulls or a spreadsheet's empty rows."""

import gzip

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from tests.data.reading import read, write

SPLITS = (1, 5, 9, 1 << 20)
ROWS = pl.DataFrame({"riders": [1, None, None, 4, None], "stop": ["Quay", None, None, None, None]})
FILLED = ROWS.filter(pl.col("riders").is_not_null())


@pytest.mark.parametrize("pack", [bytes, gzip.compress])
@pytest.mark.parametrize("eol", ["\n", "\r\n"])
@pytest.mark.parametrize("split_bytes", SPLITS)
def test_they_are_rows_of_nulls_unless_they_are_to_be_skipped(tmp_path, pack, eol, split_bytes):
    path = write(tmp_path / "a.csv", pack(ROWS.write_csv(line_terminator=eol).encode()))
    for options in ({}, {"schema": ROWS.schema}):
        assert_frame_equal(read(dl.read_csv(path, **options), split_bytes), ROWS)
        assert_frame_equal(read(dl.read_csv(path, **options), split_bytes, ["riders"]), ROWS[["riders"]])
        assert_frame_equal(read(dl.read_csv(path, empty_rows="skip", **options), split_bytes), FILLED)


def test_the_program_is_told_unless_it_has_chosen(tmp_path, caplog):
    path = write(tmp_path / "a.csv", ROWS.write_csv())
    assert read(dl.read_csv(path, empty_rows="keep")).height == ROWS.height and not caplog.text
    read(dl.read_csv(path))
    assert "a.csv" in caplog.text and "empty_rows='skip'" in caplog.text


@pytest.mark.parametrize("split_bytes", SPLITS)
def test_empty_texts_are_values(tmp_path, split_bytes):
    rows = pl.DataFrame({"from": ["Quay", "", ",\n,", ""], "to": ["Mill", "", "\n,\n", None]})
    assert_frame_equal(read(dl.read_csv(write(tmp_path / "a.csv", rows.write_csv())), split_bytes), rows)


@pytest.mark.parametrize("split_bytes", SPLITS)
@pytest.mark.parametrize("values", [[None, None, 1, None, 2, None], [None, "Quay", None, "Mill", None]])
def test_a_single_column_keeps_its_nulls(tmp_path, values, split_bytes):
    rows = pl.DataFrame({"column_0": values})
    for has_header in (None, False):
        path = write(tmp_path / f"{has_header}.csv", rows.write_csv(include_header=has_header is None))
        assert_frame_equal(read(dl.read_csv(path, has_header=has_header), split_bytes), rows)
    by_pandas = write(tmp_path / "b.csv", rows.to_pandas().to_csv(index=False))
    assert read(dl.read_csv(by_pandas), split_bytes).height == rows.height
    assert_frame_equal(read(dl.read_csv(path, has_header=False, empty_rows="skip")), rows.drop_nulls())


@pytest.mark.parametrize("eol", ["\n", "\r\n"])
@pytest.mark.parametrize(
    "values",
    [["cat", "dog", "cat"], [1, 2, 1], ["a;b", "c;d", "a;b"], ["a,b", "c"], [None, "a", "a"]],
    ids=str,
)
def test_an_empty_name_is_the_header_of_one_column(tmp_path, values, eol):
    (rows := pl.Series(values).to_frame()).write_csv(path := tmp_path / "a.csv", line_terminator=eol)
    assert_frame_equal(read(dl.read_csv(path)), rows)
    assert_frame_equal(read(dl.read_csv([path, path]), 5), pl.concat([rows, rows]))

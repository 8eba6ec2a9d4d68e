"""A query costs the partitions that its filters keep. The others are not listed, and stop nothing."""

import datetime as dt
import io
import shutil
from contextlib import suppress

import numpy as np
import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.files.local import LocalStorage
from drumline.data.files.partition_choice import Window
from drumline.data.logical.pinning import pin
from drumline.data.planner import query, record
from tests.support import fake_s3

pytestmark = pytest.mark.usefixtures("connected")
day, hour, x = pl.col("day"), pl.col("hour"), pl.col("x")
DAYS = 60


def put(table, folder, frame=None):
    frame = pl.DataFrame({"x": [1, 2]}) if frame is None else frame
    frame.write_parquet(table / folder / "0.parquet", mkdir=True)


@pytest.fixture(params=["plain", "written"])
def table(request, tmp_path):
    rows = pl.DataFrame({"day": range(DAYS), "x": range(DAYS)})
    if request.param == "written":
        dl.from_polars(rows).write_parquet(tmp_path / "table", partition_by="day")
    for at in range(DAYS) if request.param == "plain" else ():
        put(tmp_path / "table", f"day={at}", rows.filter(day=at).drop("day"))
    return tmp_path / "table"


def total(rows):
    return rows.select(x.sum()).collect().item()


def pinned_days(rows):
    [(source, pinned)] = pin(rows.plan).pins.items()
    return sorted(int(f.path.split("day=")[1].split("/")[0]) for f in source.listing.pinned_files(pinned))


def test_only_the_window_and_a_few_samples_are_listed(table, monkeypatch):
    listed, plain = [], LocalStorage.list
    monkeypatch.setattr(LocalStorage, "list", lambda *each: listed.append(each[1]) or plain(*each))
    rows = dl.read_parquet(table)
    assert len(set(listed)) <= 12 and rows.schema["day"] == pl.Int64
    listed.clear()
    assert total(rows.filter(day.is_between(20, 22), x > 20)) == 43
    assert set(listed) == {str(table), *(f"{table}/day={at}" for at in (20, 21, 22))}


def test_a_source_is_pinned_for_all_of_its_scans(table):
    rows = dl.read_parquet(table)
    assert pinned_days(both := dl.concat([rows.filter(day == 3), rows.filter(day > 57)])) == [3, 58, 59]
    assert total(both) == 120
    assert pinned_days(rows.filter(day == 3).join(rows, on="x")) == list(range(DAYS))
    assert pinned_days(rows.filter((day == 3) | (x == 9))) == list(range(DAYS))
    assert pinned_days(rows.filter((day == 3) & (x > 0) | (day == 5) & (x < 0))) == [3, 5]
    assert pinned_days(rows.with_columns(day=day + 1).filter(day == 3)) == list(range(DAYS))


def test_types_and_row_numbers_are_those_of_the_whole_table(table):
    rows = dl.read_parquet(table, row_index_name="at")
    assert_frame_equal(rows.filter(day == 41).collect(), rows.collect().filter(day == 41))
    nothing = dl.read_parquet(table).filter(day > 999).collect()
    assert nothing.is_empty() and nothing.schema == dl.read_parquet(table).schema


HARMS = {
    "cut short": lambda folder: next(folder.glob("*.parquet")).write_bytes(b"PAR1 cut short"),
    "another type": lambda folder: pl.DataFrame({"x": [[1]]}).write_parquet(next(folder.glob("*.parquet"))),
    "doubtful name": lambda folder: pl.DataFrame({"x": [1]}).write_parquet(folder / "_more.parquet"),
    "unfinished": lambda folder: put(folder, "_temporary/0"),
}


@pytest.mark.parametrize("at", [0, 17, DAYS - 1])
@pytest.mark.parametrize("harm", HARMS)
def test_a_bad_day_stops_only_the_queries_that_read_it(table, harm, at):
    HARMS[harm](table / f"day={at}")
    rows = dl.read_parquet(table)
    assert total(rows.filter(day.is_between(20, 47))) == sum(range(20, 48))
    for stopped in (rows, rows.filter(day == at)):
        with pytest.raises(dl.InputError, match=f"day={at}"):
            total(stopped)


@pytest.mark.parametrize("table", ["written"], indirect=True)
def test_a_lost_day_stops_only_the_queries_that_would_read_it(table):
    shutil.rmtree(table / "day=30")
    assert total(dl.read_parquet(table).filter(day > 57)) == 117
    with pytest.raises(dl.InputError, match="day=30"):
        total(dl.read_parquet(table).filter(day == 30))


@pytest.mark.parametrize("table", ["written"], indirect=True)
def test_a_table_can_be_replaced_by_its_own_window(table):
    dl.read_parquet(table).filter(day > 57).write_parquet(table, partition_by="day", overwrite=True)
    assert total(dl.read_parquet(table)) == 117


def test_a_key_that_the_files_hold_is_not_taken_from_their_folders(tmp_path):
    for at in range(DAYS):
        put(tmp_path, f"day={at}", pl.DataFrame({"day": [at, at - 1 if at == 17 else at], "x": 1}))
    assert total(dl.read_parquet(tmp_path).filter(day == 16)) == 3


@pytest.mark.parametrize("sampled", [10, None])
@pytest.mark.parametrize("late", ["row", "folder"])
def test_nothing_in_a_folder_gives_its_key_another_value_whatever_is_sampled(table, late, sampled):
    if late == "row":
        put(table, "day=17", pl.DataFrame({"day": [17, 16], "x": 1}))
    else:
        put(table, "day=17/day=16")
    rows = dl.read_parquet(table, infer_schema_files=sampled)
    for kept in rows, rows.filter(day >= 16), rows.filter(day == 17):
        with pytest.raises(dl.InputError, match="day=17"):
            kept.select(day, x).collect()
    with suppress(dl.InputError):
        assert total(rows.filter(day == 16)) == 16


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a folder that is skipped is never looked into")
def test_a_filter_misses_no_row_that_lies_in_another_keys_folder(table):
    put(table, "day=17", pl.DataFrame({"day": [17, 16], "x": 1}))
    with suppress(dl.InputError):
        assert dl.read_parquet(table).filter(day == 16).count() == 2


@pytest.mark.parametrize("format", ["csv", "ndjson"])
def test_a_text_file_may_hold_its_key_only_with_the_folders_value(tmp_path, format):
    def rows(held):
        for at, columns in enumerate([{"x": 1}, {"x": 2, "day": held}]):
            (tmp_path / f"day={at}").mkdir(exist_ok=True)
            getattr(pl.DataFrame([columns]), f"write_{format}")(tmp_path / f"day={at}/0.{format}")
        return getattr(dl, f"read_{format}")(tmp_path)

    assert total(rows(1).filter(day == 1)) == 2
    with pytest.raises(dl.InputError, match="not the one that its folder names"):
        total(rows(0).filter(day == 0))


def test_a_choice_among_the_columns_loses_none_that_a_partition_adds(table):
    put(table, "day=17", pl.DataFrame({"x": [1], "y": [1]}))
    rows = dl.read_parquet(table)
    assert rows.filter(day < 17).select(rows.columns).collect().height == 17
    with pytest.raises(dl.InputError, match=r"day=17.*further columns 'y'"):
        rows.select(rows.columns).collect()


@pytest.mark.parametrize("path", ["", "/*/*/*.parquet", "/**/*.parquet", "/day=*/hour=1*"])
def test_inner_keys_and_globs_give_polars_rows(tmp_path, path):
    for at in range(40):
        for name in ("1", "12", "__HIVE_DEFAULT_PARTITION__", *["night"] * (at == 17)):
            put(
                tmp_path,
                f"day={dt.date(2026, 12, 1) + dt.timedelta(at)}/hour={name}",
                pl.DataFrame({"x": [at]}),
            )
    rows = dl.read_parquet(f"{tmp_path}{path}")
    whole = rows.collect()
    assert whole.schema["hour"] == (pl.Int64 if "hour=" in path else pl.String)
    twelve = hour.cast(pl.String) == "12"
    for test in (day.dt.month() == 1, twelve, hour.is_null(), (day > dt.date(2027, 1, 5)) | twelve, ~twelve):
        assert_frame_equal(rows.filter(test).collect(), whole.filter(test))


def test_a_key_of_another_type_than_the_survey_saw_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("drumline.data.files.folders._NAME_LISTINGS", {True: 0})
    for at in range(DAYS):
        put(tmp_path, f"day={at}/stop={'007' if at == 17 else 7}")
    with pytest.raises(dl.InputError, match=r"stop=007 .* hive_schema="):
        total(dl.read_parquet(tmp_path))


@pytest.mark.parametrize(
    "key",
    [
        pl.Series(["", None, "a/b", "__HIVE_DEFAULT_PARTITION__", " ", "007", 'é,"']),
        pl.Series([1, None, 1001]).cast(pl.Datetime("ns", "Asia/Tokyo")),
        pl.Series([0.1, -0.0, float("nan"), 1e30], dtype=pl.Float32),
        pl.Series([True, False, None]),
        pl.Series(["b", "a"], dtype=pl.Enum(["b", "a"])),
        pl.Series([1, 1001]).cast(pl.Time),
        pl.Series(["1.10", "2.00"]).cast(pl.Decimal(9, 2)),
    ],
    ids=lambda key: str(key.dtype),
)
def test_no_written_key_is_pruned_wrongly(tmp_path, key):
    frame = pl.DataFrame({"k": key, "x": range(len(key))})
    dl.from_polars(frame).write_parquet(tmp_path, partition_by="k")
    for at in range(len(key)):
        test = pl.col("k").eq_missing(pl.lit(key[at : at + 1]).first())
        assert dl.read_parquet(tmp_path).filter(test).collect()["x"].to_list() == [at]


def test_a_folder_is_kept_unless_its_name_rules_it_out():
    window = Window.of(
        keys := pl.Schema({"day": pl.Int64, "hour": pl.Int64}), keys, [(day == 1) & (hour == 2)]
    )
    kept = ["t", "t/day=1", "t/day=01/hour=2", "t/day=x", "t/hour=2", "t/day=1.tmp"]
    assert window.among([*kept, "t/day=2", "t/day=1/hour=3", "t/day=", "t/day=x/hour=3"]) == set(kept)


def train(rows, name, epochs, resume=False):
    def fit(gang):
        sums = np.zeros(1)
        gang.track(sums=sums)
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(5):
                sums[:] = sums / 2 + gang.all_reduce(np.array([batch["x"].sum()], float))
        return sums[0]

    return dl.train(fit, rows, workers=1, name=name, resume=resume).values


@pytest.mark.parametrize("version", [7, record.VERSION])
def test_a_run_resumes_whatever_happens_outside_its_window(table, monkeypatch, version):
    def window():
        return dl.read_parquet(table).filter(day.is_between(20, 47)).select("x")

    with monkeypatch.context() as patch:
        if version == 7:
            patch.setattr(query, "QueryRecord", lambda: record.QueryRecord(7))
            patch.setattr(Window, "of", lambda *_: None)
        train(window(), name := table.parent.name, 1)
        expected = train(window(), f"{name} whole", 2)
    for at in (DAYS, DAYS + 1):
        put(table, f"day={at}", pl.DataFrame({"x": [0.5]}))
    if version > 7:
        shutil.rmtree(table / "day=0")
    assert train(window(), name, 2, resume=True) == expected
    pl.DataFrame({"x": [1]}).write_parquet(table / "day=30" / "late.parquet")
    with pytest.raises(dl.ResumeError, match="init_from"):
        train(window(), name, 3, resume=True)


@pytest.mark.parametrize("files", [1, 4])
def test_s3_gets_requests_for_the_window_and_a_few_samples(files):
    pl.DataFrame({"x": [1]}).write_parquet(data := io.BytesIO())
    with fake_s3.serve() as s3:
        s3.objects |= {f"t/day={at}/{n}.parquet": data.getvalue() for at in range(365) for n in range(files)}
        rows = dl.read_parquet("s3://b/t", storage_options=s3.options())
        assert total(rows.filter(day >= 337)) == 28 * files
        assert len(s3.requests) <= 28 * files + (25 if files == 1 else 70)

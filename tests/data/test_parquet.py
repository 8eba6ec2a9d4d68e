"""A Parquet file gives its stored values and types, at any size and from any place."""

from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.files import ranges
from drumline.data.files.s3 import S3Storage
from drumline.data.formats.parquet import arrow as parquet_arrow
from drumline.data.formats.parquet import dictionaries as parquet_dictionaries
from drumline.data.formats.parquet import reader as parquet
from tests.data.parquet_files import write_random
from tests.data.reading import read, write

ROUTES = ["small", "large", "streamed", "through the disk", "remote"]
SPARK = {"use_deprecated_int96_timestamps": True, "store_schema": False}
FOR_EVER, NOON = datetime(9999, 12, 31), datetime(2027, 3, 9, 12)


@pytest.fixture
def open_by(request, monkeypatch, tmp_path):
    """Opens a dataset, with the reader's limits set so that small files go the way of that kind of file."""

    def open_by(route, source, **options):
        monkeypatch.setattr(parquet, "SMALL_FILE_BYTES", 1 << 30 if route == "small" else 0)
        monkeypatch.setattr(parquet, "GROUP_BYTES", 0 if route in ROUTES[2:4] else 1 << 25)
        for limit in ("HELD_BYTES", "SMALL_BYTES"):
            monkeypatch.setattr(parquet_dictionaries, limit, 0 if route == ROUTES[3] else 1 << 20)
        monkeypatch.setattr(parquet_arrow, "DECODER_BYTES", 3_000 if route == ROUTES[3] else 1 << 25)
        monkeypatch.setattr(parquet_dictionaries, "WINDOW_BYTES", 1_000)
        if route != "remote":
            return dl.read_parquet(source, **options)
        s3_store = request.getfixturevalue("s3_store")  # Only now, since it skips where it cannot run.
        s3_store.objects.update({str(path)[1:]: path.read_bytes() for path in tmp_path.glob("*.parquet")})
        return dl.read_parquet(f"s3://bucket{source}", storage_options=s3_store.options(), **options)

    return open_by


@pytest.fixture(params=ROUTES)
def load(request, open_by):
    return lambda source, **options: read(open_by(request.param, source, **options))


def save(path, columns, **options):
    pq.write_table(pa.table(columns), path, **options)
    return path


@pytest.mark.parametrize("seed", range(120))
def test_any_file_gives_its_stored_rows_by_every_route(tmp_path, monkeypatch, open_by, seed):
    stored = write_random(path := tmp_path / "a.parquet", seed)
    monkeypatch.setattr(parquet, "FRAME_BYTES", 40_000)
    monkeypatch.setattr(ranges, "_SPAN_BYTES", 20_000)
    some, wanted = stored.columns[:0:-2], pl.col("id") % 3 == 0
    for route in ROUTES:
        dataset = open_by(route, path)
        assert_frame_equal(read(dataset), stored, check_exact=True)
        assert_frame_equal(read(dataset, 3_000, some, wanted), stored.filter(wanted)[some], check_exact=True)


@pytest.mark.parametrize(
    ("kind", "day"),
    [(pa.time32("ms"), 86_400_000), (pa.time64("us"), 864 * 10**8), (pa.time64("ns"), 864 * 10**11)],
)
def test_the_end_of_the_day_is_refused_and_not_read_as_null(tmp_path, load, kind, day):
    columns = {"late": pa.array([0, day - 1], kind), "closes": pa.array([0, day], kind)}
    path = save(tmp_path / "a.parquet", columns, row_group_size=1)
    assert read(dl.read_parquet(path), columns=["late"])["late"].dt.hour().to_list() == [0, 23]
    with pytest.raises(dl.InputError, match=r"a\.parquet: the column 'closes' has the time 24:00:00"):
        load(path)


@pytest.mark.parametrize(
    ("kind", "wrap"),
    [
        (pa.time64("us"), lambda time: time),
        (pa.list_(pa.struct({"n": pa.int8(), "at": pa.time64("us")})), lambda time: [{"n": 1, "at": time}]),
        (pa.map_(pa.string(), pa.time64("us")), lambda time: [("closes", time)]),
    ],
    ids=["plain", "list of structs", "map"],
)
def test_the_end_of_the_day_is_refused_without_statistics(tmp_path, load, kind, wrap):
    def file(name, last):
        times = pa.array([None, wrap(None), wrap(0), wrap(last)], kind)
        return save(tmp_path / name, {"closes": times}, row_group_size=2, write_statistics=False)

    assert load(file("late.parquet", 864 * 10**8 - 1)).height == 4
    with pytest.raises(dl.InputError, match="has the time 24:00:00"):
        load(file("midnight.parquet", 864 * 10**8))


def test_statistics_do_not_hide_nan_from_a_filter(tmp_path, open_by):
    path = save(tmp_path / "a.parquet", {"x": [1.0, np.nan, 2.0, 3.0]}, row_group_size=2)
    for route in ROUTES:
        assert read(open_by(route, path), predicate=pl.col("x") > 5).height == 1


@pytest.mark.parametrize("far", [FOR_EVER, datetime(1, 1, 1), datetime(2262, 4, 12)])
def test_far_int96_times_keep_their_year_in_all_files(tmp_path, load, far):
    for name, time in ("a", NOON), ("b", far):
        save(tmp_path / f"{name}.parquet", {"at": [time, None], "all": [[{"at": time}], []]}, **SPARK)
    expected = {"at": [NOON, None, far, None], "all": [[{"at": NOON}], [], [{"at": far}], []]}
    assert_frame_equal(load(tmp_path), pl.DataFrame(expected))


def test_other_int96_times_keep_their_nanoseconds(tmp_path, load):
    times = pl.Series("at", [-1, 10**18 + 1, -(2**63) + 10**12, None]).cast(pl.Datetime("ns"))
    assert_frame_equal(
        load(save(tmp_path / "a.parquet", {"at": times.to_arrow()}, **SPARK)), times.to_frame()
    )


def test_a_far_int96_time_outside_the_sample_is_refused_with_advice_that_works(tmp_path, monkeypatch, load):
    monkeypatch.setattr(parquet_arrow, "_SAMPLED_ROWS", 1)
    path = save(tmp_path / "a.parquet", {"valid": [NOON, FOR_EVER]}, **SPARK)
    with pytest.raises(dl.InputError, match=r"a\.parquet: the column 'valid' has times outside.*overrides"):
        load(path)
    assert load(path, schema_overrides={"valid": pl.Datetime("us")})["valid"].to_list() == [NOON, FOR_EVER]


def test_nanoseconds_beside_far_times_are_not_dropped(tmp_path, load):
    options = {"compression": "none", "use_dictionary": False, **SPARK}
    path = save(tmp_path / "a.parquet", {"at": [NOON, FOR_EVER], "n": [1, 2]}, **options)
    noon_ns = 12 * 3600 * 10**9
    write(path, path.read_bytes().replace(noon_ns.to_bytes(8, "little"), (noon_ns + 1).to_bytes(8, "little")))
    with pytest.raises(dl.InputError, match="'at' has both nanoseconds and times outside"):
        load(path)


def test_a_file_that_polars_gives_up_on_halfway_loses_and_repeats_no_row(tmp_path, monkeypatch):
    monkeypatch.setattr(parquet, "FRAME_BYTES", 160_000)  # Frames of 10,000 rows.
    times = [NOON + timedelta(days=day % 5) for day in range(23_999)] + [FOR_EVER]
    for part in range(3):
        save(tmp_path / f"{part}.parquet", {"at": times[part * 8_000 :][:8_000]}, **SPARK)
    assert read(dl.read_parquet(tmp_path))["at"].to_list() == times


def save_with_total_of_zero(path):
    save(path, {"stop": [11, 12, 13]})
    write(path, path.read_bytes().replace(b"\x16\x06\x19\x1c", b"\x16\x00\x19\x1c", 1))
    assert pq.read_metadata(path).num_rows == 0
    return path


def test_the_row_groups_count_where_the_footer_says_that_there_are_no_rows(tmp_path, load):
    assert load(save_with_total_of_zero(tmp_path / "a.parquet"))["stop"].to_list() == [11, 12, 13]


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize("use_dictionary", [False, True])
def test_a_page_that_fails_its_checksum_is_refused(tmp_path, load, version, use_dictionary):
    options = {
        "compression": "none",
        "data_page_size": 500,
        "write_batch_size": 100,
        "write_statistics": False,
    }
    options |= {"data_page_version": version, "use_dictionary": use_dictionary, "write_page_checksum": True}
    path = save(tmp_path / "a.parquet", {"a": np.arange(1_000), "b": np.arange(1_000) + 7_000}, **options)
    write(path, path.read_bytes().replace((7_900).to_bytes(8, "little"), (7_901).to_bytes(8, "little")))
    with pytest.raises(dl.InputError, match=r"a\.parquet: it is damaged.*checksum"):
        load(path)


@pytest.mark.parametrize("value", ["Zurich", ["Zurich"]])
def test_text_that_is_not_utf8_is_refused(tmp_path, load, value):
    path = save(tmp_path / "a.parquet", {"a": [value]}, compression="none")
    write(path, path.read_bytes().replace(b"Zurich", b"Z\xfcrich"))
    with pytest.raises(dl.InputError, match=r"a\.parquet: it is damaged.*UTF8"):
        load(path)


def test_a_logical_type_that_polars_lacks_is_read_as_its_bytes(tmp_path, load):
    path = save(tmp_path / "a.parquet", {"stop": [7], "place": [b"POINT"]}, store_schema=False)
    # Field 10 of the column's description, holding field 17 of the union of logical types: GEOMETRY.
    data = path.read_bytes()
    changed = data.replace(b"\x05place\x00", b"\x05place\x6c\x0c\x22\x00\x00\x00", 1)
    length = int.from_bytes(data[-8:-4], "little") + len(changed) - len(data)
    write(path, changed[:-8] + length.to_bytes(4, "little") + b"PAR1")
    with pytest.raises(pl.exceptions.ComputeError):
        pl.read_parquet(path)
    assert load(path).rows() == [(7, b"POINT")]


def test_types_that_polars_lacks_keep_their_values_and_leave_the_others_alone(tmp_path, load, capfd):
    wide = Decimal("1" * 45 + ".25")
    columns = {
        "at": pa.array([NOON.replace(tzinfo=UTC)], pa.timestamp("us", "+05:30")),
        "wide": pa.array([wide], pa.decimal256(50, 2)),
        "view": pa.array([[1, 2]], pa.list_view(pa.int64())),
        "took": pa.array([5], pa.duration("s")),
    }
    rows = load(save(tmp_path / "a.parquet", columns)).rows()
    assert rows == [(NOON.replace(tzinfo=UTC), str(wide), [1, 2], timedelta(seconds=5))]
    assert not capfd.readouterr().err


def test_json_and_repeated_map_keys_are_read_as_polars_reads_them(tmp_path, load):
    pairs = pa.array([[[("a", 1), ("a", 2)]]], pa.list_(pa.map_(pa.string(), pa.int64())))
    for has_hint in (False, True):
        columns = {"json": pa.array(["{}"], pa.json_()), "pairs": pairs}
        path = save(tmp_path / f"{has_hint}.parquet", columns, store_schema=has_hint)
        assert_frame_equal(load(path), pl.read_parquet(path))


@pytest.mark.parametrize(
    ("values", "dtype", "expected"),
    [
        ([Decimal("2.10"), 3.25], pl.Float64, [2.1, 3.25]),
        ([Decimal("2.10"), 3.25], pl.Decimal(9, 2), [Decimal("2.10"), Decimal("3.25")]),
        ([True, 3], pl.Int64, [1, 3]),
        (["2", 3], pl.Int64, [2, 3]),
        ([date(2027, 3, 9), NOON], pl.Datetime("us"), [datetime(2027, 3, 9), NOON]),
        ([NOON, NOON.replace(tzinfo=UTC)], pl.Datetime("us", "UTC"), [NOON.replace(tzinfo=UTC)] * 2),
    ],
)
def test_the_override_that_a_conflict_advises_works(tmp_path, values, dtype, expected):
    for at, value in enumerate(values):
        save(tmp_path / f"{at}.parquet", {"x": [value]})
    with pytest.raises(dl.InputError, match="schema_overrides"):
        read(dl.read_parquet(tmp_path))
    assert read(dl.read_parquet(tmp_path, schema_overrides={"x": dtype}))["x"].to_list() == expected


def test_an_override_changes_no_value(tmp_path):
    path = save(tmp_path / "a.parquet", {"x": [3.255]})
    with pytest.raises(dl.InputError, match="do not fit"):
        read(dl.read_parquet(path, schema_overrides={"x": pl.Decimal(9, 2)}))


@pytest.mark.parametrize("rows", [0, 2])
def test_a_column_without_values_takes_the_type_of_other_files(tmp_path, load, rows):
    empty = save(tmp_path / "jan.parquet", {"remark": pa.nulls(rows, pa.float64())})
    save(tmp_path / "mar.parquet", {"remark": ["detour"]})
    assert load(tmp_path)["remark"].to_list() == [None] * rows + ["detour"]
    assert load(empty).schema == {"remark": pl.Float64}


def test_neighbours_whose_columns_differ_only_in_their_hint_keep_their_own_types(tmp_path, load):
    for unit in ("ms", "us"):
        save(tmp_path / f"{unit}.parquet", {"took": pa.array([5], pa.duration(unit))})
    assert load(tmp_path)["took"].to_list() == [timedelta(milliseconds=5), timedelta(microseconds=5)]


def test_names_that_look_like_patterns_or_paths_are_plain_names(tmp_path, load):
    columns = {"x.a": [1], "x": [{"a": 2, "b": 3}], "^a.*$": [4], "*": [5], "": [6]}
    path = save(tmp_path / "a.parquet", columns)
    assert load(path).to_dict(as_series=False) == columns
    assert load(path, schema_overrides={"": pl.Int8}).to_dict(as_series=False) == columns


def test_names_may_change_case_between_files(tmp_path, load):
    save(tmp_path / "jan.parquet", {"stop": [1], "at": [NOON]}, **SPARK)
    save(tmp_path / "mar.parquet", {"AT": [FOR_EVER], "Stop": [2]}, **SPARK)
    assert load(tmp_path).to_dict(as_series=False) == {"stop": [1, 2], "at": [NOON, FOR_EVER]}


def test_an_error_in_a_filter_is_not_blamed_on_the_file(tmp_path, open_by):
    path = save(tmp_path / "a.parquet", {"a": ["x"]})
    for route in ROUTES:
        with pytest.raises(pl.exceptions.InvalidOperationError):
            read(open_by(route, path), predicate=pl.col("a").cast(pl.Int64) > 0)


@pytest.fixture
def fetched(monkeypatch):
    """The sizes of the ranges that are asked of S3."""
    sizes, fetch = [], S3Storage.read
    monkeypatch.setattr(S3Storage, "read", lambda *call: sizes.append(len(call[-1])) or fetch(*call))
    return sizes


def test_remote_chunks_are_read_together_within_a_limit(tmp_path, monkeypatch, open_by, fetched):
    rows = pl.DataFrame(np.random.default_rng(0).random((20_000, 20)))
    rows.write_parquet(path := tmp_path / "a.parquet", row_group_size=2_000)
    dataset = open_by("remote", path, schema=rows.select(reversed(rows.columns)).schema)
    for span_bytes, requests in (8 << 20, 2), (1 << 20, 4):  # For the footer and 200 chunks.
        monkeypatch.setattr(ranges, "_SPAN_BYTES", span_bytes)
        fetched.clear()
        assert_frame_equal(read(dataset), rows, check_column_order=False)
        assert len(fetched) <= requests and max(fetched) < 1.1 * span_bytes


def test_distant_remote_chunks_are_read_without_what_lies_between(tmp_path, open_by, fetched):
    rows = pl.DataFrame(np.random.default_rng(0).random((100_000, 4)), schema=list("abcd"))
    rows.write_parquet(path := tmp_path / "a.parquet")
    assert_frame_equal(read(open_by("remote", path), columns=["a", "d"]), rows["a", "d"])
    assert sum(fetched) < 0.65 * path.stat().st_size


def test_columns_that_take_turns_are_fetched_once(tmp_path, monkeypatch, open_by, fetched):
    monkeypatch.setattr(parquet, "FRAME_BYTES", 1 << 20)
    rows = pl.DataFrame(np.random.default_rng(0).random((200_000, 8))).with_columns(small=1)
    path = save(tmp_path / "a.parquet", rows.to_arrow(), data_page_size=50_000, use_dictionary=False)
    assert_frame_equal(read(open_by("remote", path)), rows)
    assert sum(fetched) < 1.3 * path.stat().st_size

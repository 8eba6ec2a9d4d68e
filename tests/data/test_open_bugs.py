"""Each shows a bug of files or queries that is still open."""

import duckdb
import polars as pl
import pytest

import drumline as dl
from drumline.data import output_folder
from drumline.data.io.staging import Staging
from tests.data.test_commits import Table

pytestmark = pytest.mark.usefixtures("only_loopback")


def is_open(error, reason):
    return pytest.mark.xfail(strict=True, raises=error, reason=reason)


@pytest.fixture
def table(tmp_path, monkeypatch):
    monkeypatch.setattr(output_folder, "RIVAL_WAIT_S", 0.01)
    return Table(f"{tmp_path}/t", {})


def before_the_next_markers(monkeypatch, happening):
    mark = Staging._mark

    def late(*arguments):
        monkeypatch.setattr(Staging, "_mark", mark)
        happening()
        mark(*arguments)

    monkeypatch.setattr(Staging, "_mark", late)


@is_open(dl.InputError, "the plan needs every old file, and its markers stay")
def test_a_partition_is_dropped_while_an_overwrite_commits(table, monkeypatch):
    table.write("a0")
    [old] = table.raw("/day=0/")
    before_the_next_markers(monkeypatch, lambda: table.folder.destination.delete(old))
    table.write("b0")
    assert table.read() == ["b0", "b0"]


@is_open(dl.InputError, "a write sees rivals above it only through partitions")
def test_a_write_to_an_inner_folder_overlaps_one_to_the_outer(table, monkeypatch):
    (inner := Table(f"{table.name}/2027-01-09", {})).write("a0")
    before_the_next_markers(monkeypatch, lambda: inner.write("c0"))
    table.write("b0")
    assert table.read() in (["b0", "b0"], ["c0", "c0"])


@is_open(AssertionError, "it stops its rival before it is checked")
def test_a_write_that_will_be_refused_does_not_stop_a_slow_commit(table, monkeypatch):
    def without_overwrite():
        with pytest.raises(dl.PlanError, match="already has files"):
            table.begin("c0", overwrite=False)

    table.write("a0")
    before_the_next_markers(monkeypatch, without_overwrite)
    assert table.write("b0")


@is_open(dl.InputError, "only Arrow decodes large files from S3")
def test_duckdbs_version_2_is_read_from_s3(connected, tmp_path, s3_store):
    rows = "select ((hash(i) >> 32)::bigint - 2147483648)::int as n from range(600000) t(i)"
    duckdb.sql(f"copy ({rows}) to '{tmp_path}/a' (format parquet, parquet_version v2)")
    s3_store.objects["a.parquet"] = (tmp_path / "a").read_bytes()
    got = dl.read_parquet("s3://b/a.parquet", storage_options=s3_store.options()).collect()
    assert got.equals(pl.read_parquet(tmp_path / "a"))


@is_open(AssertionError, "noise around zero has the bytes of a signal in small units")
def test_a_scaler_does_not_blow_up_a_column_of_rounding_noise(connected):
    net, tax = pl.col("id") * 0.1, pl.col("id") * 0.25
    scaler = dl.Scaler.fit(dl.range(1000).select(unpaid=(net + tax) - net - tax), "unpaid")
    assert abs(scaler.transform(pl.DataFrame({"unpaid": [0.01]})).item()) < 1000


@is_open(AssertionError, "a frequent semicolon is taken for the separator")
def test_one_column_with_semicolons_comes_back_as_polars_wrote_it(connected, tmp_path):
    (rows := pl.DataFrame({"a;b": ["1;2", "3;4"]})).write_csv(tmp_path / "a.csv")
    assert dl.read_csv(tmp_path / "a.csv").collect().equals(rows)


@is_open(AssertionError, "Polars' streaming engine adds in a random order")
def test_a_lazy_sum_of_floats_in_a_task_has_the_same_bits_every_time(connected):
    @dl.remote
    def results():
        groups = pl.select(id=pl.int_range(6000)).lazy().group_by(key=pl.col("id") % 50, maintain_order=True)
        return {tuple(groups.agg(x=(1 / (pl.col("id") + 3)).sum()).collect()["x"]) for _ in range(200)}

    assert len(dl.get(results.remote())) == 1

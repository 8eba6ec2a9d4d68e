"""A task's own lazy Polars queries give the same bits each time."""

import polars as pl
import pytest

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")


@pytest.mark.parametrize("how", ["collect", "collect_all"])
def test_a_lazy_sum_of_floats_in_a_task_has_the_same_bits_every_time(tmp_path, how):
    pl.select(id=pl.int_range(60_000)).write_parquet(path := tmp_path / "a.parquet", row_group_size=2000)

    @dl.remote
    def results():
        rows, key, total = pl.scan_parquet(path), pl.col("id") % 50, (1 / (pl.col("id") + 3)).sum()
        query = rows.group_by(key).agg(x=total).sort("id")
        frames = (pl.collect_all([query])[0] if how == "collect_all" else query.collect() for _ in range(100))
        return {tuple(frame["x"]) for frame in frames}

    assert len(dl.get(results.remote())) == 1


@pytest.mark.parametrize("source", ["json lines", "one file twice"])
def test_so_has_one_whose_plan_does_not_show_how_small_it_is(tmp_path, source):
    pl.select(id=pl.int_range(1_100_000)).write_parquet(tmp_path / "a.parquet")
    pl.select(id=pl.int_range(300_000)).write_ndjson(tmp_path / "a.json")

    @dl.remote
    def results():
        twice = pl.concat([pl.scan_parquet(tmp_path / "a.parquet")] * 2)
        rows = pl.scan_ndjson(tmp_path / "*.json") if source == "json lines" else twice
        query = rows.group_by(pl.col("id") % 500).agg(x=(1 / (pl.col("id") + 3)).sum()).sort("id")
        return {tuple(query.collect()["x"]) for _ in range(5)}

    assert len(dl.get(results.remote())) == 1


def test_a_sum_over_large_files_still_streams(tmp_path):
    pl.select(id=pl.int_range(1_000_000)).write_parquet(path := tmp_path / "a.parquet")

    @dl.remote
    def largest_batch():
        sizes, rows = [], pl.scan_parquet([path] * 5)
        rows = rows.map_batches(lambda frame: sizes.append(len(frame)) or frame, streamable=True)
        rows.group_by(key=pl.col("id") % 50).mean().collect()
        return max(sizes)

    assert dl.get(largest_batch.remote()) <= 1_000_000


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Polars' streaming engine adds in a random order"
)
def test_a_sum_over_large_files_has_the_same_bits_every_time(tmp_path):
    pl.select(id=pl.int_range(3_000_000)).write_parquet(path := tmp_path / "a.parquet")
    query = (
        pl.scan_parquet(path).group_by(pl.col("id") % 500).agg(x=(1 / (pl.col("id") + 3)).sum()).sort("id")
    )
    results = dl.remote(lambda: {tuple(query.collect()["x"]) for _ in range(10)})
    assert len(dl.get(results.remote())) == 1

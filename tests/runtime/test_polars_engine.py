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


def collected(query, how, path):
    if how == "sink":
        query.sink_parquet(path)
    elif how == "batches":
        return pl.concat(query.collect_batches())
    return query.collect() if how == "collect" else pl.read_parquet(path)


@pytest.mark.parametrize("how", ["collect", "sink", "batches"])
@pytest.mark.parametrize("shape", ["groups", "whole", "as text"])
def test_so_has_one_over_large_files_however_it_ends(tmp_path, how, shape):
    pl.select(id=pl.int_range(2_100_000)).write_parquet(path := tmp_path / "a.parquet")
    rows, total = pl.scan_parquet(path), (1 / (pl.col("id") + 3)).sum()
    query = rows.group_by(pl.col("id") % 500).agg(x=total).sort("id")
    query = {"groups": query, "whole": rows.select(x=total), "as text": query.cast(pl.String)}[shape]
    results = dl.remote(lambda: {tuple(collected(query, how, tmp_path / "b")["x"]) for _ in range(4)})
    assert len(dl.get(results.remote())) == 1


def test_so_has_one_that_a_datasets_function_sinks(tmp_path):
    pl.select(id=pl.int_range(2_100_000)).write_parquet(path := tmp_path / "a.parquet")
    query = pl.scan_parquet(path).group_by(pl.col("id") % 500).agg(x=(1 / (pl.col("id") + 3)).sum())

    def count(_):
        results = {tuple(collected(query.sort("id"), "sink", tmp_path / "b")["x"]) for _ in range(4)}
        return pl.DataFrame({"n": [len(results)]})

    assert dl.range(1).map_batches(count, schema={"n": pl.Int64}).collect().item() == 1


def test_a_lazy_sink_of_one_is_refused(tmp_path):
    query = pl.LazyFrame({"a": [1], "x": [0.5]}).group_by("a").sum()
    with pytest.raises(dl.TaskError, match="Leave out lazy=True"):
        dl.get(dl.remote(lambda: query.sink_parquet(tmp_path / "a", lazy=True).collect()).remote())
    assert not (tmp_path / "a").exists()


def test_a_query_without_an_aggregation_still_streams(tmp_path):
    pl.select(id=pl.int_range(1_000_000)).write_parquet(path := tmp_path / "a.parquet")

    @dl.remote
    def largest_batch():
        sizes, rows = [], pl.scan_parquet([path] * 5)
        rows = rows.map_batches(lambda frame: sizes.append(len(frame)) or frame, streamable=True)
        rows.sink_parquet(tmp_path / "b.parquet")
        return max(sizes)

    assert dl.get(largest_batch.remote()) <= 1_000_000

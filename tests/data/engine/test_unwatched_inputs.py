"""Input that no watch of local files covers is still known in the next attempt."""

import json

import polars as pl
import pytest

from tests.data.engine.test_backfills import arrive, rows_in
from tests.data.engine.test_replaced_writers import submit
from tests.data.engine.test_stopped_programs import STEPS, run

pytestmark = pytest.mark.usefixtures("only_loopback")


@pytest.mark.parametrize("way, comes", [("loss", True), ("retry", True), ("loss", False)])
def test_a_run_follows_the_jobs_table_on_s3_that_it_read(shared_cluster, s3_store, tmp_path, way, comes):
    arrive(tmp_path, a=[1])
    program = f"""options = dict(storage_options={s3_store.options()})
if {comes} and not is_first("began"):
    pl.DataFrame(dict(v=[2])).write_parquet(HERE / "in/b.parquet")
read("in").write_parquet("s3://bucket/table", overwrite=True, **options)
result = dl.train(lambda gang: dl.read_parquet("s3://bucket/table", **options).count(), workers=1)
point("trained"), seen.update(rows=result.values[0])
"""
    job = run(shared_cluster, tmp_path, program, way, "trained")
    assert not job.returncode, job.output
    assert json.loads((tmp_path / "seen").read_text()) == {"rows": 1 + comes}, job.output
    assert ("starts anew" in job.output) == comes


@pytest.mark.parametrize(
    "way, comes, source",
    [
        ("loss", True, "rows"),
        ("retry", True, "rows"),
        ("loss", True, "rows + '/*.parquet'"),
        ("loss", False, "rows"),
        ("retry", False, "rows"),
    ],
)
def test_so_does_a_run_that_wrote_another_partition(shared_cluster, s3_store, tmp_path, way, comes, source):
    arrive(tmp_path, a=[1])
    program = f"""options = dict(storage_options={s3_store.options()})
rows, scores = "s3://bucket/table/split=train", "s3://bucket/table/split=scored"
if {comes} and not is_first("began"):
    pl.DataFrame(dict(v=[2])).write_parquet(HERE / "in/b.parquet")
read("in").write_parquet(rows, overwrite=True, **options)
def score(gang):
    dl.read_parquet({source}, **options).write_parquet(scores, overwrite=True, **options)
dl.train(score, workers=1)
point("trained"), seen.update(rows=dl.read_parquet(scores, **options).count())
"""
    job = run(shared_cluster, tmp_path, program, way, "trained")
    assert not job.returncode, job.output
    assert json.loads((tmp_path / "seen").read_text()) == {"rows": 1 + comes}, job.output
    assert ("starts anew" in job.output) == comes


def test_and_a_partition_that_is_added_beside_the_only_one_that_it_read(shared_cluster, s3_store, tmp_path):
    arrive(tmp_path, a=[1])
    program = f"""options = dict(storage_options={s3_store.options()})
rows, scores = "s3://bucket/table/split=train", "s3://bucket/table/split=scored"
for day in [1] if is_first("began") else [1, 2]:
    read("in").write_parquet(f"{{rows}}/day={{day}}", overwrite=True, **options)
def score(gang):
    dl.read_parquet(rows, **options).write_parquet(scores, overwrite=True, **options)
dl.train(score, workers=1)
point("trained"), seen.update(rows=dl.read_parquet(scores, **options).count())
"""
    job = run(shared_cluster, tmp_path, program, "loss", "trained")
    assert not job.returncode and json.loads((tmp_path / "seen").read_text()) == {"rows": 2}, job.output


@pytest.mark.parametrize("way", ["loss", "retry"])
def test_a_runs_rewrite_on_s3_is_made_once_beside_a_grown_partition(shared_cluster, s3_store, tmp_path, way):
    arrive(tmp_path, a=[1])
    program = f"""options = dict(storage_options={s3_store.options()})
load = lambda: dl.read_parquet("s3://bucket/table/split=own", **options)
if not is_first("began"):
    pl.DataFrame(dict(v=[2])).write_parquet(HERE / "in/b.parquet")
dl.range(1).select(v="id").write_parquet("s3://bucket/table/split=own", overwrite=True, **options)
read("in").write_parquet("s3://bucket/table/split=other", overwrite=True, **options)
def add(gang):
    load().select(c("v") + 1).write_parquet("s3://bucket/table/split=own", overwrite=True, **options)
dl.train(add, workers=1)
point("trained"), seen.update(v=load().collect()["v"].to_list())
"""
    job = run(shared_cluster, tmp_path, program, way, "trained")
    assert not job.returncode, job.output
    assert json.loads((tmp_path / "seen").read_text()) == {"v": [1]}, job.output


@pytest.mark.parametrize("way", ["loss", "retry"])
def test_an_append_of_an_included_file_is_made_once(shared_cluster, tmp_path, way):
    pl.DataFrame({"v": [0]}).write_parquet(tmp_path / "out/first.parquet", mkdir=True)
    (included := shared_cluster.work / "new.csv").write_text("v\n1\n")
    program = STEPS + "append(dl.read_csv(pathlib.Path(__file__).with_name('new.csv')), 'out'), point('end')"
    options = [f"--key={tmp_path.name}", f"--include={included}"]
    for _ in range(1 + (way == "retry")):
        job = submit(shared_cluster, program, tmp_path, way, "end", options=options, check=False)
    assert not job.returncode and rows_in(tmp_path) == [0, 1], job.output

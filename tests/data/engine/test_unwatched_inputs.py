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


@pytest.mark.parametrize("way", ["loss", "retry"])
def test_an_append_of_an_included_file_is_made_once(shared_cluster, tmp_path, way):
    pl.DataFrame({"v": [0]}).write_parquet(tmp_path / "out/first.parquet", mkdir=True)
    (included := shared_cluster.work / "new.csv").write_text("v\n1\n")
    program = STEPS + "append(dl.read_csv(pathlib.Path(__file__).with_name('new.csv')), 'out'), point('end')"
    options = [f"--key={tmp_path.name}", f"--include={included}"]
    for _ in range(1 + (way == "retry")):
        job = submit(shared_cluster, program, tmp_path, way, "end", options=options, check=False)
    assert not job.returncode and rows_in(tmp_path) == [0, 1], job.output

"""Input that the program has listed in native code is not left out for the sake of an unfinished run."""

import pytest
from drumline.runtime.reruns import file_events

from tests.data.engine.test_backfills import STAGED, arrive, rows_in
from tests.data.engine.test_stopped_programs import run

POLARS = "seen['done'] = pl.read_parquet(f'{HERE}/in/**/*.parquet')['v'].to_list()"
ARROW = "import pyarrow.fs as fs; fs.LocalFileSystem().get_file_info(fs.FileSelector(f'{HERE}/in'))"
NEW_FOLDER = STAGED.replace('"in/b.parquet"', '"in/new/b.parquet", mkdir=True')
DIRECT = STAGED.replace('write(read("in"), "out")', "").replace("lose, workers", 'lose, read("in"), workers')
DIRECT = DIRECT.replace("os.getpid()", "dl.once('pid', os.getpid)")


def restarted(cluster, folder, program):
    if not file_events.FileEvents(file_events.OPEN).watch("folder", str(folder)):
        pytest.xfail("without fanotify, no listing is seen")
    arrive(folder, a=[1, 2])
    return run(cluster, folder, program, "loss", "")


@pytest.mark.parametrize(
    "program",
    [
        STAGED.format(POLARS, ""),
        STAGED.format(f"read('in').schema; {ARROW}", ""),
        NEW_FOLDER.format(POLARS, ""),
        DIRECT.format(POLARS, ""),
    ],
    ids=["by Polars", "after Drumline's own listing", "in a new folder", "of the run itself"],
)
def test_it_is_refused(shared_cluster, tmp_path, program):
    job = restarted(shared_cluster, tmp_path, program)
    assert job.returncode and "has now listed that file" in job.output, job.output


def test_a_listing_below_the_run_fails_the_job_at_its_end(shared_cluster, tmp_path):
    job = restarted(shared_cluster, tmp_path, STAGED.format("", POLARS))
    assert job.returncode and "it has listed those files" in job.output, job.output


def test_other_uses_of_the_input_go_on(shared_cluster, tmp_path):
    above = """dl.once("names", lambda: pl.read_parquet(HERE / "in").columns)
pl.read_parquet(HERE / "in/a.parquet"), read("in").count(), read("in/*.parquet").collect()"""
    job = restarted(shared_cluster, tmp_path, STAGED.format(above, "pl.read_parquet(HERE / 'out')"))
    assert not job.returncode and rows_in(tmp_path) == [1, 2], job.output

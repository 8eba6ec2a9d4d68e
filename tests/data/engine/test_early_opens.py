"""Another library's read above a finished rewrite does not get the new rows unnoticed."""

import json

import pytest
from drumline.runtime.reruns import file_events

from tests.data.engine.test_backfills import arrive
from tests.data.engine.test_stopped_programs import run

POLARS = 'pl.read_parquet(HERE / "in/*.parquet")["v"].mean()'
WRITE = 'write(read("in").with_columns(c("v") - 20), "in")'
ONCE = f'dl.once("centre", lambda: {WRITE})'
ELSEWHERE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel names no other process")


def restarted(cluster, folder, program):
    if not file_events.FileEvents(file_events.OPEN).watch("folder", str(folder)):
        pytest.xfail("without fanotify, no read is seen")
    arrive(folder, a=[10.0, 30.0])
    return run(cluster, folder, f'{program}\npoint("written")\n', "loss", "written")


@pytest.mark.parametrize(
    ("mean", "write"),
    [
        (POLARS, ONCE),
        (f'read("in").schema and {POLARS}', WRITE),
        pytest.param(f"dl.get(dl.remote(lambda: {POLARS}).remote())", ONCE, marks=ELSEWHERE),
        (f"(child := os.fork()) and os.waitpid(child, 0) or os._exit(0 * int({POLARS}))", WRITE),
        ('os.system(f"cat {HERE}/in/* > /dev/null")', ONCE),
    ],
    ids=["above once", "after Drumline's own", "in a task", "in a fork", "in a command"],
)
def test_it_is_refused(shared_cluster, tmp_path, mean, write):
    job = restarted(shared_cluster, tmp_path, f'seen["mean"] = {mean}\n{write}')
    assert job.returncode and "with another library" in job.output, job.output


def test_reads_in_once_by_drumline_or_below_the_write_go_on(shared_cluster, tmp_path):
    program = f"""
seen["recorded"] = dl.once("mean", lambda: {POLARS})
seen["above"] = read("in").collect()["v"].mean()
{WRITE}
seen["below"] = {POLARS}
"""
    job = restarted(shared_cluster, tmp_path, program)
    assert not job.returncode, job.output
    assert json.loads((tmp_path / "seen").read_text()) == {"recorded": 20, "above": 20, "below": 0}


def test_so_do_a_child_and_a_task_that_do_not_read_it_with_another_library(shared_cluster, tmp_path):
    program = f"""
os.system("true"), dl.get(dl.remote(os.getpid).remote())
seen["above"] = read("in").collect()["v"].mean()
{WRITE}
os.system(f"cat {{HERE}}/in/* > /dev/null")
seen["below"] = dl.get(dl.remote(lambda: {POLARS}).remote())
"""
    job = restarted(shared_cluster, tmp_path, program)
    assert not job.returncode, job.output
    assert json.loads((tmp_path / "seen").read_text()) == {"above": 20, "below": 0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that the rows are only printed")
def test_the_old_table_may_be_printed_above_its_overwrite(shared_cluster, tmp_path):
    program = f'print({POLARS})\nwrite(dl.range(2).select(v="id"), "in")'
    job = restarted(shared_cluster, tmp_path, program)
    assert not job.returncode, job.output

"""Open bugs of writes and queries whose program starts again."""

import json

import polars as pl
import pytest

from tests.data.engine.test_backfills import GROWN, STAGED, arrive, rows_in
from tests.data.engine.test_replaced_writers import column
from tests.data.engine.test_rewrites_in_a_gang import resuming
from tests.data.engine.test_stopped_programs import retry, run
from tests.training.test_rerun_gaps import open_bug


@pytest.fixture
def table(tmp_path):
    arrive(tmp_path, a=[1, 2])
    pl.DataFrame({"v": [0]}).write_parquet(tmp_path / "out/first.parquet", mkdir=True)


def seen(folder):
    return json.loads((folder / "seen").read_text())


def is_refused(job):
    return job.returncode and "ResumeError" in job.output


def test_input_that_native_code_has_listed_is_not_left_out(shared_cluster, tmp_path, table):
    listing = "seen['done'] = pl.read_parquet(f'{HERE}/in/*.parquet')['v'].to_list()"
    job = run(shared_cluster, tmp_path, GROWN.format(listing, ""), "loss", "")
    assert is_refused(job) or rows_in(tmp_path) == [0, *seen(tmp_path)["done"]]


@open_bug("a write that does not come again is compared with nothing")
def test_rows_of_a_skipped_write_have_the_id_that_the_program_holds(shared_cluster, tmp_path):
    arrive(tmp_path, a=[1])
    program = """
seen["id"] = os.urandom(8).hex()
if files := list((HERE / "in").iterdir()):
    append(dl.read_parquet(files).with_columns(v=pl.lit(seen["id"])), "out")
    [each.unlink() for each in files]
point("taken")
"""
    job = run(shared_cluster, tmp_path, program, "loss", "taken")
    assert is_refused(job) or rows_in(tmp_path) == [seen(tmp_path)["id"]]


@open_bug("only the program's own process is watched")
def test_input_that_a_task_has_listed_is_not_left_out_of_an_overwrite(shared_cluster, tmp_path, table):
    listing = "seen['done'] = dl.get(dl.remote(lambda: [*pl.read_parquet(HERE / 'in')['v']]).remote())"
    job = run(shared_cluster, tmp_path, STAGED.format(listing, ""), "loss", "")
    assert is_refused(job) or rows_in(tmp_path) == seen(tmp_path)["done"]


@open_bug("the child might mark the new file as done")
def test_a_harmless_child_may_follow_a_write_that_left_input_out(shared_cluster, tmp_path, table):
    job = run(shared_cluster, tmp_path, STAGED.format("", "os.system('true')"), "loss", "")
    assert not job.returncode, job.output


@open_bug("the program might mark the new file as done")
def test_a_run_goes_on_though_an_append_above_it_has_new_input(shared_cluster, tmp_path, table):
    job = run(shared_cluster, tmp_path, GROWN.format("", ""), "loss", "")
    assert not job.returncode, job.output


@open_bug("another timing looks like another row")
@pytest.mark.parametrize("how", ["append", "write"])
def test_a_finished_write_stands_though_its_timing_differs(shared_cluster, tmp_path, how):
    program = f"""
{how}(dl.from_polars(pl.select(v=1, seconds=0.25 if is_first("timed") else 0.26)), "out")
point("written")
"""
    job = run(shared_cluster, tmp_path, program, "loss", "written")
    assert not job.returncode and rows_in(tmp_path) == [1], job.output


def test_a_retry_keeps_a_first_append_from_a_range(shared_cluster, tmp_path):
    program = "append(dl.range(2).select(v='id'), 'out'); point('written')"
    job = run(shared_cluster, tmp_path, program, "retry", "written")
    assert not job.returncode and rows_in(tmp_path) == [0, 1], job.output


@open_bug("the write counts as an effect of the function that fed it")
def test_a_query_is_kept_though_another_function_fed_a_write(shared_cluster, tmp_path):
    program = """
write(dl.range(2).map_batches(lambda rows: rows), "out")
drawn = dl.range(1).map_batches(lambda rows: pl.select(v=pl.lit(os.urandom(8).hex()))).materialize()
first = dl.once("first", lambda: drawn.collect().item())
point("made")
seen["is kept"] = drawn.collect().item() == first
"""
    run(shared_cluster, tmp_path, program, "loss", "made")
    assert seen(tmp_path)["is kept"]


@open_bug("a read by another library does not show which rows the step builds on")
def test_a_resumed_run_appends_once_to_a_table_that_it_reads_with_polars(shared_cluster, tmp_path):
    program = resuming("pass", "add(rows(gang.step), lambda _: dl.from_polars(pl.read_parquet(TABLE)))")
    for _ in range(2):
        job = shared_cluster.run(program, tmp_path, check=False)
    assert not job.returncode and column(tmp_path / "table", "value") == [0, 1, 2, 3], job.output


@open_bug("the write cannot be compared without its input")
def test_a_listing_from_once_may_be_deleted_after_its_write(shared_cluster, tmp_path, table):
    program = """
files = dl.once("input", lambda: sorted(HERE.glob("in/*")))
append(dl.read_parquet(files), "out"), [each.unlink(missing_ok=True) for each in files], point("taken")
"""
    job = run(shared_cluster, tmp_path, program, "loss", "taken")
    assert not job.returncode, job.output


UNSEEN = open_bug("only the opens of that folder on the job's hosts are seen")


@pytest.mark.parametrize("is_edited", [False, pytest.param(True, marks=UNSEEN)])
def test_rows_that_were_read_unseen_are_not_written_back_twice(shared_cluster, tmp_path, is_edited):
    pl.select(v=1).write_parquet(tmp_path / "out/first.parquet", mkdir=True)
    program = """
os.link(next(HERE.glob("out/*.parquet")), servers_view := HERE / os.environ["DRUMLINE_ATTEMPT"])
write(dl.from_polars(pl.read_parquet(servers_view) * 2), "out"), point("written")
"""
    retry(shared_cluster, tmp_path, program, "written", is_edited)
    assert rows_in(tmp_path) == [2]


@open_bug("the rows' input is not seen, so it may have been deleted")
@pytest.mark.parametrize(
    "rows", ["pl.read_csv(HERE / 'prices.csv')", "pl.select(v=price)"], ids=["a mended file", "a timing"]
)
def test_an_unedited_retry_may_overwrite_rows_from_memory(shared_cluster, tmp_path, rows):
    program = f"""pl.select(v=(price := 1 if is_first("began") else 2)).write_csv(HERE / "prices.csv")
write(dl.from_polars({rows}), "out"), point("written")
"""
    job = retry(shared_cluster, tmp_path, program, "written", is_edited=False)
    assert not job.returncode and rows_in(tmp_path) == [2], job.output

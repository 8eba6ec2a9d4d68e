"""One round of a loop replaces another's rows only if those are not the last copy of deleted input."""

import pytest

from tests.data.engine.test_arrivals import parquet
from tests.data.engine.test_backfills import arrive, rows_in
from tests.data.engine.test_open_restart_bugs import is_refused
from tests.data.engine.test_replaced_writers import submit
from tests.data.engine.test_stopped_programs import STEPS, run

pytestmark = pytest.mark.usefixtures("only_loopback")


@pytest.mark.parametrize("is_deleted", [True, False])
def test_input_on_s3_is_looked_for(shared_cluster, s3_store, tmp_path, is_deleted):
    program = f"""{STEPS}S3 = {s3_store.options()!r}
for files in [[f"s3://bucket/in/{{os.environ['DRUMLINE_ATTEMPT']}}.parquet"]]:
    write(dl.read_parquet(files, storage_options=S3), "out"), point("written")
"""
    for number in 0, 1:
        if is_deleted:
            s3_store.objects.clear()
        s3_store.objects[f"in/{number}.parquet"] = parquet(number)
        options = [f"--key={tmp_path.name}"]
        job = submit(shared_cluster, program, tmp_path, "retry", "written", options=options, check=False)
    assert rows_in(tmp_path) == [0 if is_deleted else 1]
    assert is_refused(job) if is_deleted else not job.returncode


def test_a_stage_is_used_again_once_its_rows_are_in_the_table(shared_cluster, tmp_path):
    arrive(tmp_path, a=[1], b=[2], c=[3])
    program = """
for file in sorted(HERE.glob("in/*")):
    write(dl.read_parquet(file), "stage"), append(read("stage"), "out"), file.unlink(), point("taken")
"""
    job = run(shared_cluster, tmp_path, program, "loss", "taken")
    assert not job.returncode and rows_in(tmp_path) == [1, 2, 3], job.output


def test_nor_does_a_new_listing_replace_rows_that_came_through_memory(shared_cluster, tmp_path):
    arrive(tmp_path, a=[1])
    program = """
is_first("began") or pl.DataFrame({"v": [2]}).write_parquet(HERE / "in/b.parquet")
for day, files in {7: sorted(HERE.glob("in/*"))}.items():
    write(dl.from_polars(pl.read_parquet(files)), "out"), list(map(os.remove, files)), point("taken")
"""
    assert is_refused(run(shared_cluster, tmp_path, program, "loss", "taken")) and rows_in(tmp_path) == [1]


SCORING = """import uuid
batch = {value}
if files := list(HERE.glob("in/*")):
    append(dl.read_parquet(files).with_columns(batch=pl.lit(batch)), "table"), list(map(os.remove, files))
point("taken")
write(read("table").{use}, "out")
"""
OF_BATCH = "filter(c('batch') == batch)"


@pytest.mark.parametrize("value", ["uuid.uuid4().hex", "dt.datetime.now()", "time.time()"])
def test_no_write_goes_on_with_another_id_than_a_skipped_one_had(shared_cluster, tmp_path, value):
    arrive(tmp_path, a=[1])
    job = run(shared_cluster, tmp_path, SCORING.format(value=value, use=OF_BATCH), "loss", "taken")
    assert is_refused(job) and 'batch = dl.once("batch"' in job.output and not list(tmp_path.glob("out/*"))


@pytest.mark.parametrize(
    "value, use",
    [
        ("dl.once('batch', dt.datetime.now)", OF_BATCH),
        ("dt.datetime.now()", "with_columns(at=dt.datetime.now())"),
    ],
    ids=["the advice", "a time of its own"],
)
def test_one_that_shares_no_new_value_with_it_goes_on(shared_cluster, tmp_path, value, use):
    arrive(tmp_path, a=[1])
    job = run(shared_cluster, tmp_path, SCORING.format(value=value, use=use), "loss", "taken")
    assert not job.returncode and rows_in(tmp_path) == [1], job.output

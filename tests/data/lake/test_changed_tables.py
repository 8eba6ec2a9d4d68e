"""Programs that commit to their own tables, or whose tables are mended or restored between tries."""

import pytest

from tests.data.lake.test_snapshots import HEAD

APPEND = """
def append(value):
    deltalake.write_deltalake(HERE / "t", pl.DataFrame({"id": range(400), "n": value}), mode="append")

def die_once():
    if is_first("died"):
        os.kill(os.getpid(), signal.SIGKILL)
"""

FILLED_IN_A_LOOP = """
while total(read()) < 1600:
    append(1)
    if deltalake.DeltaTable(HERE / "t").version() == 2:
        die_once()
print("total", total(read()))
"""

APPENDED_IF_MISSING = """
if not read().filter(pl.col("n") == 2).count():
    append(2)
die_once()
print("total", total(read()))
"""

MENDED = """
rows = read()
rows.write_parquet(HERE / "out", overwrite=True)
if is_first("mended"):
    overwrite(2)
    sys.exit("planned")
if is_first("changed again"):
    overwrite(3)
die_once()
print("totals", total(rows), total(dl.read_parquet(HERE / "out")))
"""

UNFINISHED = """
def fault():
    overwrite(2)
    raise RuntimeError("planned")

rows = read()
result = dl.train(fit, rows, workers=2, checkpoint_every=2, max_restarts=0)
die_once()
print("totals", total(rows), result.values[0])
"""

ADDED = """
if is_first("out"):
    pl.DataFrame({"id": range(400), "n": 0}).write_parquet(HERE / "out/old.parquet")
dl.concat([dl.read_parquet(HERE / "out"), read()]).write_parquet(HERE / "out", overwrite=True)
if is_first("grown"):
    append(2)
    sys.exit("planned")
print("total", total(dl.read_parquet(HERE / "out")))
"""

RESTORED = """
import shutil

def fault():
    raise RuntimeError("planned")

if is_new := is_first("begun"):
    shutil.copytree(HERE / "t", HERE / "backup")
    overwrite(2)
else:
    shutil.rmtree(HERE / "t")
    os.rename(HERE / "backup", HERE / "t")
    overwrite(3)
result = dl.train(fit, read(), workers=2, checkpoint_every=2, name="back", resume=not is_new, max_restarts=0)
print("total", result.values[0])
"""

READ_IN_A_TASK = """
@dl.remote
def change(first):
    found = total(read())
    if is_first("changed"):
        overwrite(2)
    die_once()
    return first, found

print("totals", *dl.get(change.remote(total(read()))))
"""


@pytest.fixture
def submitter(shared_cluster, tmp_path):
    def of(program, *options):
        path = shared_cluster.write(HEAD + APPEND + program)
        arguments = "submit", *options, path, "--", tmp_path, "delta"
        return lambda: shared_cluster.cli(*arguments, check=False).stdout

    return of


def test_a_loop_that_skips_finished_rounds_gets_no_earlier_rounds_snapshot(submitter):
    assert "total 1600" in submitter(FILLED_IN_A_LOOP)()


def test_a_retry_reads_the_mended_table_and_keeps_that_snapshot(submitter):
    submit = submitter(MENDED, "--key", "mended")
    assert "planned" in submit()
    assert "totals 800 800" in submit()


def test_a_retry_keeps_the_snapshot_of_an_unfinished_run(submitter):
    submit = submitter(UNFINISHED, "--key", "unfinished")
    assert "planned" in submit()
    assert "totals 400 400" in submit()


def test_a_retry_keeps_the_snapshot_of_a_finished_append(submitter):
    submit = submitter(ADDED, "--key", "added")
    assert "planned" in submit()
    assert "total 400" in submit()


def test_a_run_does_not_resume_on_other_rows_with_its_versions_number(submitter):
    submit = submitter(RESTORED)
    assert "planned" in submit()
    assert "Put back what it began with" in submit()


@pytest.mark.xfail(strict=True, reason="the program's own commit is hidden from it, like anyone's")
def test_a_restarted_program_sees_that_it_has_appended(submitter):
    assert "total 1200" in submitter(APPENDED_IF_MISSING)()


@pytest.mark.xfail(strict=True, reason="only the program's own readers are noted")
def test_a_task_that_runs_again_has_its_snapshot(submitter):
    assert "totals 400 400" in submitter(READ_IN_A_TASK)()

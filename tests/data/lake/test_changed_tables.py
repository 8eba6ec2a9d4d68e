"""Programs that commit to their own tables, or whose tables are mended or restored between tries."""

import pytest

from tests.data.lake.test_snapshots import HEAD

APPEND = """
def append(value):
    rows = pl.DataFrame({"id": range(400), "n": value})
    if KIND == "delta":
        return deltalake.write_deltalake(HERE / "t", rows, mode="append")
    catalog().load_table("db.t").append(rows.to_arrow())

def die_once():
    if is_first("died"):
        os.kill(os.getpid(), signal.SIGKILL)
"""


UNFINISHED = """
def fault():
    overwrite(2)
    raise RuntimeError("planned")

@dl.step(repeatable=True)
def run():
    return dl.later(dl.train, fit, read(), max_restarts=0, **OPTIONS)

@dl.step(repeatable=True)
def report(run):
    print("total", run.values[0])
"""

ADDED = """
pl.DataFrame({"id": range(400), "n": 0}).write_parquet(HERE / "out/old.parquet", mkdir=True)

@dl.step(repeatable=True)
def add():
    both = dl.concat([dl.read_parquet(HERE / "out"), read()])
    return dl.later(both.write_parquet, HERE / "out", overwrite=True)

@dl.step(repeatable=True)
def report():
    if is_first("grown"):
        append(2)
        raise RuntimeError("planned")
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
result = dl.train(fit, read(), name="back", resume=not is_new, max_restarts=0, **OPTIONS)
print("total", result.values[0])
"""

READ_IN_A_WORKER = """
def newest(gang=None):
    return total(read())

for call in lambda: dl.get(dl.remote(newest).remote()), lambda: dl.train(newest, workers=1, max_restarts=0):
    try:
        call()
    except dl.Error as error:
        print("refused", "pass the dataset" in str(error))

@dl.remote
def stated(path, id):
    if KIND == "delta":
        return total(dl.read_delta(path, version=id))
    assert total(dl.read_iceberg(path)) == 400
    return total(dl.read_iceberg(catalog().load_table("db.t"), snapshot_id=id))

table = KIND == "iceberg" and catalog().load_table("db.t")
first = (table.metadata_location, table.current_snapshot().snapshot_id) if table else (HERE / "t", 0)
overwrite(2)
print("total", dl.get(stated.remote(*first)))
"""

BOTH_KINDS = pytest.mark.parametrize("kind", ["delta", "iceberg"])


@pytest.fixture
def submitter(shared_cluster, tmp_path):
    def of(program, *options, kind="delta", check=False):
        path = shared_cluster.write(HEAD + APPEND + program, "lake_program.py")
        arguments = "submit", *options, path, "--", tmp_path, kind
        return lambda: shared_cluster.cli(*arguments, check=check).stdout

    return of


def test_a_retry_keeps_the_snapshot_of_an_unfinished_run(submitter):
    submit = submitter(UNFINISHED, "--key", "unfinished")
    assert "planned" in submit()
    assert "total 400" in submit()


@pytest.mark.parametrize("options", [[], ["--env=VERBOSE=1"]])
def test_a_retry_keeps_a_finished_append(submitter, tmp_path, options):
    assert "planned" in submitter(ADDED, "--key", tmp_path.name)()
    assert "total 400" in submitter(ADDED, "--key", tmp_path.name, *options)()


def test_a_run_does_not_resume_on_other_rows_with_its_versions_number(submitter):
    submit = submitter(RESTORED)
    assert "planned" in submit()
    assert "Put back what it began with" in submit()


@pytest.mark.parametrize("ending", ["add()", "dl.step(add)"], ids=["program", "step"])
@BOTH_KINDS
def test_a_commit_of_code_that_is_lost_is_not_made_twice(submitter, tmp_path, kind, ending):
    program = f"def add():\n    append(2), die_once()\n{ending}"
    for _ in "the night", "its retry":
        assert "--redo" in submitter(program, "--key", tmp_path.name, kind=kind)()
    assert "total 1200" in submitter("print('total', total(read()))", kind=kind)()


@BOTH_KINDS
def test_a_task_or_gang_reads_only_a_stated_snapshot(submitter, kind):
    said = submitter(READ_IN_A_WORKER, kind=kind)()
    assert said.count("refused True") == 2 and "total 400" in said

"""Programs that commit to their own tables, or whose tables are mended or restored between tries."""

import polars as pl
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

FILLED_IN_A_LOOP = """
while total(read()) < 1600:
    append(1)
    if deltalake.DeltaTable(HERE / "t").version() == 2:
        die_once()
print("total", total(read()))
"""

APPENDED_IF_MISSING = """
def append_and_lose_program(gang):
    append(2)
    if is_first("died"):
        os.kill(int(os.readlink(HERE / "driver")), signal.SIGKILL)
        signal.pause()

def merge(value):
    rows = pl.DataFrame({{"id": range(400), "n": value}}).to_arrow()
    merging = deltalake.DeltaTable(HERE / "t").merge(rows, "s.n < t.n", "s", "t")
    merging.when_not_matched_insert_all().execute()

if is_first("begun"):
    os.symlink(str(os.getpid()), HERE / "driver")
if not read().filter(pl.col("n") == 2).count():
    {}
die_once()
print("total", total(read()))
"""
APPENDERS = {
    "delta": ("delta", "append(2)"),
    "iceberg": ("iceberg", "append(2)"),
    "task": ("iceberg", "dl.get(dl.remote(append).remote(2))"),
    "gang": ("delta", "dl.train(append_and_lose_program, workers=1, max_restarts=0)"),
    "merge": ("delta", "merge(2)"),
}
NEWEST = {
    "delta": 'dl.read_delta(HERE / "t", version=deltalake.DeltaTable(HERE / "t").version())',
    "iceberg": 'dl.read_iceberg(t:=catalog().load_table("db.t"), snapshot_id=t.snapshots()[-1].snapshot_id)',
}

CHILD = """
import subprocess, types

COMMAND = [sys.executable, "-c", f'''
import polars as pl
pl.DataFrame(dict(id=range(400), n=int(input()))).write_delta("{HERE}/t", mode="append")
''']

def by_child():
    subprocess.run(COMMAND, input=b"2")

def by_ranks_child(gang):
    by_child()
    if is_first("died"):
        os.kill(int(os.readlink(HERE / "driver")), signal.SIGKILL)
        signal.pause()

if is_first("begun"):
    os.symlink(str(os.getpid()), HERE / "driver")
"""
# Taken before any guard is in place, so that it commits as native code or another program would.
UNSEEN = """
import socket
from pyiceberg.table import Transaction

WRITERS = [(deltalake.table.RawDeltaTable, "write"), (Transaction, "append")]
OWNER, NAME = WRITERS[KIND == "iceberg"]

def append_unseen(value, unguarded=getattr(OWNER, NAME)):
    setattr(OWNER, NAME, unguarded)
    append(value)

def connect():
    with socket.create_server(("127.0.0.1", 0)) as server:
        socket.create_connection(server.getsockname()).close()
"""
APPENDED_BY_ANOTHER = """
{}
if not read().filter(pl.col("n") == 2).count():
    {}
die_once()
{}
"""
OTHER_WRITERS = {
    "child": ("delta", "", "by_child()", 'print("total", total(read()))'),
    "rank's child": ("delta", "", "dl.train(by_ranks_child, workers=1, max_restarts=0)", ""),
    "earlier child": ("delta", "p = subprocess.Popen(COMMAND, stdin=-1)", 'p.communicate(b"2")', ""),
    "engine": ("delta", UNSEEN + 'sys.modules["pyspark"] = types.ModuleType("e")', "append_unseen(2)", ""),
    "server": ("iceberg", UNSEEN, "connect(), append_unseen(2)", ""),
}

ONLY_READ = """
import subprocess

subprocess.run("true")
connect()
rows = read()
append_unseen(1)
die_once()
with subprocess.Popen("true"):
    subprocess.run("true")
append_unseen(1)
is_first("fault")
result = dl.train(fit, rows, workers=1)
connect()
print("totals", total(rows), result.values[0], total(read()))
"""

REWRITTEN = """
overwrite(2 * total(read()) // 400)
die_once()
for _ in range(2):
    pl.DataFrame({"n": [1]}).write_delta(HERE / "other", mode="append")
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


@pytest.mark.xfail(strict=True, reason="a retry that sends anything new reads the newest snapshot")
def test_a_retry_with_another_variable_keeps_the_snapshot_of_a_finished_append(submitter):
    assert "planned" in submitter(ADDED, "--key", "varied")()
    assert "total 400" in submitter(ADDED, "--key", "varied", "--env", "VERBOSE=1")()


def test_a_run_does_not_resume_on_other_rows_with_its_versions_number(submitter):
    submit = submitter(RESTORED)
    assert "planned" in submit()
    assert "Put back what it began with" in submit()


@pytest.mark.parametrize("way", APPENDERS)
def test_a_restarted_program_does_not_append_twice(submitter, way):
    kind, call = APPENDERS[way]
    program, key = APPENDED_IF_MISSING.format(call), ("--key", f"append-{way}")
    assert "may include the one that this job is about to make" in submitter(program, *key, kind=kind)()
    as_advised = program.replace("read().filter", NEWEST[kind] + ".filter")
    assert "total 1200" in submitter(as_advised, *key, kind=kind)()


@pytest.mark.parametrize("way", OTHER_WRITERS)
def test_a_job_stops_before_another_process_repeats_its_append(submitter, tmp_path, way):
    kind, before, call, after = OTHER_WRITERS[way]
    said = submitter(CHILD + APPENDED_BY_ANOTHER.format(before, call, after), kind=kind)()
    assert "could be made twice" in said and "total 2000" not in said
    assert sum(pl.read_parquet(each).filter(n=2).height for each in tmp_path.rglob("*.parquet")) == 400


def test_so_it_does_if_that_process_has_outlived_the_child_that_started_it(submitter):
    before = 'COMMAND[-1] = "import os; os.fork() and os._exit(0)" + COMMAND[-1]'
    call = 'p = subprocess.Popen(COMMAND, stdin=-1, stdout=-1); p.wait(), p.communicate(b"2")'
    said = submitter(CHILD + APPENDED_BY_ANOTHER.format(before, call, 'print("total", total(read()))'))()
    assert "could be made twice" in said


@BOTH_KINDS
def test_a_restarted_program_ends_well_while_others_append(submitter, kind):
    said = submitter(UNSEEN + ONLY_READ, kind=kind, check=True)()
    assert "which is not the newest" in said and "totals 400 400 1600" in said


@BOTH_KINDS
def test_a_restarted_program_rewrites_its_table_once_and_appends_to_others(submitter, kind):
    assert "total 800" in submitter(REWRITTEN, kind=kind)()


@BOTH_KINDS
def test_a_task_or_gang_reads_only_a_stated_snapshot(submitter, kind):
    said = submitter(READ_IN_A_WORKER, kind=kind)()
    assert said.count("refused True") == 2 and "total 400" in said

"""A write that comes again loses no rows, doubles none, and mixes no two attempts' values."""

import re

import polars as pl
import pytest

from tests.data.engine.test_backfills import arrive, rows_in
from tests.data.engine.test_stopped_programs import kept, run

COMES = 'is_first("began") or pl.DataFrame(dict(v=[3])).write_parquet(HERE / "in/{}.parquet")\n'
LISTING = "sorted((HERE / 'in').iterdir())"


def begin(folder):
    arrive(folder, a=[1, 2])
    pl.DataFrame({"v": [0]}).write_parquet(folder / "out/first.parquet", mkdir=True)


def is_refused(job):
    return job.returncode == 1 and "ResumeError" in job.output and "Nothing was written" in job.output


@pytest.mark.parametrize(
    "steps, name, way",
    [
        ("dl.read_parquet(new).write_parquet(HERE / 'out')", "b", "loss"),
        ("write(dl.read_parquet(new), 'out')", "b", "retry"),
        ("write(dl.read_parquet(new), 'out')", "a", "loss"),
        ("dl.read_parquet(new).write_parquet(HERE / 'out')", "a", "retry"),
        ("dl.from_polars(pl.read_parquet(new)).write_parquet(HERE / 'out')", "b", "retry"),
        ("write(dl.from_polars(pl.read_parquet(new)), 'out')", "b", "loss"),
        ("write(read('in'), stage := tempfile.mkdtemp(dir=HERE)); write(read(stage), 'out')", "b", "loss"),
    ],
    ids=["files", "retry", "old name", "old name in a retry", "memory in a retry", "memory", "staged"],
)
def test_rows_whose_input_has_gone_are_not_replaced(shared_cluster, tmp_path, steps, name, way):
    arrive(tmp_path, a=[1, 2])
    program = f"import tempfile; {COMES.format(name)}new = {LISTING}\n{steps}\n"
    job = run(shared_cluster, tmp_path, f"{program}[each.unlink() for each in new]; point('x')", way, "x")
    assert is_refused(job) and rows_in(tmp_path) == [1, 2], job.output
    assert pl.read_parquet(tmp_path / "in")["v"].to_list() == [3]


def test_rows_are_replaced_while_their_input_is_there(shared_cluster, tmp_path):
    arrive(tmp_path, a=[1], b=[2])
    for name, rows in ("a", [1]), ("b", [2]):
        program = f"read('in/{name}.parquet').write_parquet(HERE / 'out'); sys.exit(3)"
        job = run(shared_cluster, tmp_path, program, "retry", "")
        assert job.returncode == 3 and rows_in(tmp_path) == rows, job.output


STAGED = "write(dl.concat([read('out'), read('in')]), stage := {}); "
COPIED = "write(read(stage){}, 'out'); shutil.rmtree(HERE / stage)"


@pytest.mark.parametrize(
    "steps, way",
    [
        (COMES.format("b") + f"write(dl.read_parquet([HERE / 'out', *{LISTING}]), 'out')", "loss"),
        (STAGED.format("tempfile.mkdtemp(dir=HERE)") + COPIED.format(""), "retry"),
        (STAGED.format("'stage'") + COPIED.format(".sort('v', descending=is_first('began'))"), "retry"),
        (STAGED.format("f'stage {os.getpid()}'") + COPIED.format(""), "loss"),
        (
            STAGED.format("'stage'") + "shutil.rmtree(HERE / 'out'); (HERE / stage).rename(HERE / 'out')",
            "loss",
        ),
    ],
    ids=["one reader", "scratch folder", "edit", "process id", "rename"],
)
def test_no_write_builds_on_its_own_result(shared_cluster, tmp_path, steps, way):
    begin(tmp_path)
    job = run(shared_cluster, tmp_path, f"import shutil, tempfile\n{steps}; point('x')", way, "x")
    assert is_refused(job) and rows_in(tmp_path) == [0, 1, 2], job.output


@pytest.mark.parametrize("steps", ["append(read('in'), 'out')", STAGED.format("'stage'") + COPIED.format("")])
def test_a_write_builds_on_another_that_the_program_skips(shared_cluster, tmp_path, steps):
    arrive(tmp_path, a=[1, 2])
    first = "import shutil; (HERE / 'out').exists() or write(dl.range(1).select(v='id'), 'out')"
    program = f"{first}; point('x'); {steps}"
    job = run(shared_cluster, tmp_path, program, "loss", "x")
    assert not job.returncode and rows_in(tmp_path) == [0, 1, 2], job.output


STAMPED = "read('in').with_columns(batch=pl.lit(batch))"


@pytest.mark.parametrize("has_once", [False, True])
@pytest.mark.parametrize(
    "value, rows, is_first_night, way",
    [
        ("dt.datetime.now()", STAMPED, False, "loss"),
        ("dt.datetime.now()", STAMPED, True, "loss"),
        ("uuid.uuid4().hex", STAMPED, False, "loss"),
        (
            "uuid.uuid4().hex",
            f"write({STAMPED}, at := tempfile.mkdtemp(dir=HERE)) or read(at)",
            False,
            "loss",
        ),
        (
            "str(dt.datetime.now())",
            "dl.from_polars(pl.DataFrame(dict(v=[1, 2], batch=batch)))",
            False,
            "retry",
        ),
    ],
    ids=["time", "first night", "id", "staged", "memory"],
)
def test_a_stamp_in_appended_rows_needs_once(
    shared_cluster, tmp_path, value, rows, is_first_night, way, has_once
):
    arrive(tmp_path, a=[1, 2])
    program = f"""import tempfile, uuid
batch = {kept(value, has_once)}
if {not is_first_night} and is_first("began"):
    pl.DataFrame(dict(v=[0], batch=batch)).clear().write_parquet(HERE / "out/0.parquet", mkdir=True)
append({rows}, "out")
point("x")
print("its batch has", read("out").filter(c("batch") == batch).count())
"""
    job = run(shared_cluster, tmp_path, program, way, "x")
    assert "its batch has 2" in job.output if has_once else is_refused(job), job.output
    assert rows_in(tmp_path) == [1, 2]
    assert job.output.count("would be refused after a restart") == (not has_once and way == "loss")


@pytest.mark.parametrize("has_once", [False, True])
def test_a_stamped_partition_is_written_once(shared_cluster, tmp_path, has_once):
    arrive(tmp_path, a=[1, 2])
    program = "load = {}; write(read('in'), f'out/load={{load}}'); point('x')"
    for _ in range(2 - has_once):  # An unedited retry does not get past the refusal.
        job = run(shared_cluster, tmp_path, program.format(kept("time.time_ns()", has_once)), "loss", "x")
        assert not job.returncode if has_once else is_refused(job), job.output
    if not has_once:
        [first] = re.findall(r"already written to \S+load=(\d+)", job.output)[-1:]
        assert not run(shared_cluster, tmp_path, program.format(first), "loss", "x").returncode
    assert rows_in(tmp_path) == [1, 2]


def test_threads_may_come_to_their_partitions_in_another_order(shared_cluster, tmp_path):
    arrive(tmp_path, a=[1], b=[2])
    program = """from concurrent.futures import ThreadPoolExecutor
days = "a" if is_first("began") else "ba"
list(ThreadPoolExecutor(1).map(lambda day: write(read(f"in/{day}.parquet"), f"out/day={day}"), days))
point("x")
"""
    job = run(shared_cluster, tmp_path, program, "loss", "x")
    assert not job.returncode and rows_in(tmp_path) == [1, 2], job.output


@pytest.mark.parametrize("value", ["os.getpid()", "os.urandom(8).hex()"])
def test_a_round_is_known_by_a_value_that_once_keeps(shared_cluster, tmp_path, value):
    program = f"""
for shard in [("shard", each) for each in dl.once("shards", lambda: [{value}, 0])]:
    append(dl.range(1).select(v=c("id") + int(bool(shard[1]))), "out")
    point("x")
"""
    job = run(shared_cluster, tmp_path, program, "loss", "x")
    assert not job.returncode and rows_in(tmp_path) == [0, 1], job.output


def test_rows_that_a_server_read_from_the_table_are_not_written_over_it_again(shared_cluster, tmp_path):
    begin(tmp_path)
    program = """
from drumline.runtime.reruns import opened_folders
opened_folders.OpenedFolders._take = lambda *_: None  # Another host opens the files.
write(dl.from_polars(pl.read_parquet(HERE / "out") + 1).select(v=c("v") + 0 * is_first("began")), "out")
point("x")
"""
    job = run(shared_cluster, tmp_path, program, "loss", "x")
    assert is_refused(job) and rows_in(tmp_path) == [1], job.output

"""A program that is lost with rows whose input it has deleted does not go on with what is left."""

import pytest

from tests.data.engine.test_backfills import arrive, rows_in
from tests.data.engine.test_stopped_programs import run
from tests.training.test_rerun_gaps import open_bug

HELD = "read('in').materialize()"


@pytest.mark.parametrize(
    "rows, way",
    [
        (HELD, "loss"),
        ("dl.read_parquet(sorted(HERE.glob('in/*'))).materialize()", "loss"),
        pytest.param(HELD, "retry", marks=open_bug("the user may have taken a bad file away")),
        pytest.param(
            "dl.from_polars(read('in').collect())", "loss", marks=open_bug("it may be saved unseen")
        ),
    ],
)
def test_rows_of_a_deleted_file_are_not_lost_in_silence(shared_cluster, tmp_path, rows, way):
    arrive(tmp_path, a=[1], b=[2])
    program = f"rows = {rows}; (HERE / 'in/a.parquet').unlink(True); point('taken'); write(rows, 'out')"
    job = run(shared_cluster, tmp_path, program, way, "taken")
    assert job.returncode and "Put it back" in job.output and not (tmp_path / "out").exists(), job.output


def test_nor_are_those_of_a_table_that_another_job_wrote(shared_cluster, tmp_path):
    for name in "a", "b":
        shared_cluster.run(f"import drumline as dl; dl.range(1).write_parquet('{tmp_path}/in/{name}')")
    program = """import shutil
rows = read("in/*/*.parquet").materialize()
shutil.rmtree(HERE / "in/a", ignore_errors=True), point("taken"), write(rows, "out")"""
    assert "Put it back" in run(shared_cluster, tmp_path, program, "loss", "taken").output


SOUND = {
    "a file with the time in its name": """export = HERE / f"export-{time.time_ns()}.csv"
pl.DataFrame(dict(v=[1, 2])).write_csv(export)
rows = dl.read_csv(export).materialize()
export.unlink(), point("taken"), write(rows, "out")""",
    "a new file": f"is_first('began') or pl.DataFrame(dict(v=[3])).write_parquet(HERE / 'in/c.parquet')\n"
    f"rows = {HELD}; point('taken'); write(rows.filter(c('v') < 3), 'out')",
    "a scratch copy": """import shutil, tempfile
with tempfile.TemporaryDirectory(dir=HERE) as at:
    rows = read(shutil.copytree(HERE / "in", f"{at}/in")).materialize()
point("taken"), write(rows, "out")""",
    "a file in each round": """for file in sorted(HERE.glob("in/*")):
    append(read(file).materialize(), "out"), file.unlink(), point("taken")""",
    "counted rounds": """for _ in range(3):
    if file := min(HERE.glob("in/*"), default=None):
        rows = read(file).materialize()
        dl.once(file.name, lambda: append(rows, "out")), file.unlink(), point("taken")""",
}


@pytest.mark.parametrize("program", SOUND.values(), ids=SOUND)
def test_a_restart_materializes_again_if_nothing_was_lost(shared_cluster, tmp_path, program):
    arrive(tmp_path, a=[1], b=[2])
    job = run(shared_cluster, tmp_path, program, "loss", "taken")
    assert not job.returncode and rows_in(tmp_path) == [1, 2], job.output


def upstream(folder, options="", rows=2):
    """The code of a job that writes the table."""
    frame = f"dl.range({rows}).select(v='id', day=pl.col('id') % 2).repartition(2)"
    return f"import drumline as dl, polars as pl; {frame}.write_parquet('{folder}/in', {options})"


def after_upstream(cluster, folder, options, meanwhile, rows=HELD):
    cluster.run(upstream(folder, options))
    program = f"""import shutil, subprocess
def write_anew():
    code = {upstream(folder, f"overwrite=True, {options}", rows=3)!r}
    subprocess.run([sys.executable, "-c", code], check=True)

rows = {rows}
is_first("read") and [{meanwhile}]
point("taken"), write(rows, "out")"""
    return run(cluster, folder, program, "loss", "taken")


@pytest.mark.parametrize("options", ["", "partition_by='day'"], ids=["plain", "partitioned"])
def test_a_table_that_another_job_has_overwritten_is_materialized_again(shared_cluster, tmp_path, options):
    job = after_upstream(shared_cluster, tmp_path, options, "write_anew()")
    assert not job.returncode and rows_in(tmp_path) == [0, 1, 2], job.output


@pytest.mark.parametrize(
    "meanwhile",
    [
        "shutil.rmtree(HERE / 'in'), write_anew()",
        "min(HERE.glob('in/*.parquet')).unlink()",
        pytest.param(
            "[*map(os.remove, HERE.glob('in/*.parquet'))], write_anew()",
            marks=open_bug("it looks like an overwrite"),
        ),
    ],
    ids=["the folder, which is filled again", "one file", "all files, and it is filled again"],
)
def test_one_that_the_program_has_deleted_is_not(shared_cluster, tmp_path, meanwhile):
    rows = "dl.read_parquet(sorted(HERE.glob('in/*.parquet'))).materialize()"
    job = after_upstream(shared_cluster, tmp_path, "", meanwhile, rows)
    assert job.returncode and not (tmp_path / "out").exists(), job.output

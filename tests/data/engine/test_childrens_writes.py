"""A submitted program's child writes in a job of its own, and must not double rows when it runs again."""

import polars as pl
import pytest

from tests.data.engine.test_backfills import arrive, rows_in
from tests.data.engine.test_stopped_programs import run
from tests.training.test_rerun_gaps import open_bug

PROGRAM = """import subprocess, tempfile
variables = dict(os.environ)

def child(steps):
    if subprocess.run([sys.executable, *sys.argv], env=variables | dict(STEPS=steps)).returncode:
        sys.exit(1)

if "STEPS" in os.environ:
    exec(os.environ["STEPS"]), sys.exit()

APPEND = "append(read('in'), 'out')"
"""
REPEATS = {
    "an append": "append(read('in'), 'out')",
    "through memory": "write(dl.from_polars(pl.read_parquet([*HERE.glob('*/*.parquet')])), 'out')",
    "through a folder": "write(dl.concat([read('out'), read('in')]), at := tempfile.mkdtemp(dir=HERE)); "
    "write(read(at), 'out')",
}


@pytest.fixture(autouse=True)
def table(tmp_path):
    arrive(tmp_path, a=[1])
    pl.DataFrame({"v": [0]}).write_parquet(tmp_path / "out/first.parquet", mkdir=True)


@pytest.mark.parametrize("steps, way", [*((each, "loss") for each in REPEATS), ("an append", "retry")])
def test_a_child_does_not_append_twice(shared_cluster, tmp_path, steps, way):
    program = (
        f"{PROGRAM}dl.once('before', int), child({REPEATS[steps]!r}), dl.once('after', int), point('end')"
    )
    job = run(shared_cluster, tmp_path, program, way, "end")
    assert rows_in(tmp_path) == [0, 1] and "Start each child in dl.once" in job.output, job.output


@open_bug("only the child's own process knows its parent")
def test_nor_does_its_task(shared_cluster, tmp_path):
    program = PROGRAM + "child(f'dl.get(dl.remote(lambda: {APPEND}).remote())'), point('end')"
    run(shared_cluster, tmp_path, program, "loss", "end")
    assert rows_in(tmp_path) != [0, 1, 1]


def test_a_child_does_not_replace_rows_whose_input_is_gone(shared_cluster, tmp_path):
    program = f"""{PROGRAM}
child("write(read('in'), 'out')"), (HERE / "in/a.parquet").unlink(missing_ok=True)
pl.DataFrame(dict(v=[2])).write_parquet(HERE / "in/b.parquet"), point("end")
"""
    assert run(shared_cluster, tmp_path, program, "loss", "end").returncode and rows_in(tmp_path) == [1]


SOUND = {
    "rounds in once": ("[(dl.once(day, lambda: child(APPEND)), point('end')) for day in 'ab']", [0, 1, 1]),
    "two stages": ("""child("write(read('in'), 'at'), write(read('at'), 'out')"), point('end')""", [1]),
    "filled by a child": ("""child("write(read('in'), 'out')"), child(APPEND), point('end')""", [1, 1]),
    "filled by the program": ("write(read('in'), 'out'), child(APPEND), point('end')", [1, 1]),
}


@pytest.mark.parametrize("steps, rows", SOUND.values(), ids=SOUND)
def test_a_child_writes_again_if_that_is_harmless(shared_cluster, tmp_path, steps, rows):
    job = run(shared_cluster, tmp_path, PROGRAM + steps, "loss", "end")
    assert not job.returncode and rows_in(tmp_path) == rows, job.output

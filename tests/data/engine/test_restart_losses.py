"""Ways in which a program that starts again may lose or double rows, or drop saved steps."""

import pytest

from tests.data.engine.test_backfills import arrive, rows_in
from tests.data.engine.test_open_restart_bugs import is_refused
from tests.data.engine.test_stopped_programs import run
from tests.training.restarting import answer_of
from tests.training.test_open_rerun_bugs import or_refusal

TAKING = {
    "a loop over lists of files": """
for day, files in {"7": new}.items():
    write(dl.read_parquet(files), "out")
""",
    "a later write in once": """
write(dl.read_parquet(new), "out")
dl.once("clean", lambda: write(read("out").filter(c("v") > 0), "out"))
""",
}


@pytest.mark.parametrize("steps", TAKING.values(), ids=TAKING)
def test_a_restart_does_not_replace_rows_whose_input_is_gone(shared_cluster, tmp_path, steps):
    arrive(tmp_path, a=[1])
    program = f"""
is_first("began") or pl.select(v=2).write_parquet(HERE / "in/b.parquet")
new = sorted(map(str, HERE.glob("in/*")))
{steps}
[os.remove(each) for each in new], point("taken")
"""
    run(shared_cluster, tmp_path, program, "loss", "taken")
    assert 1 in rows_in(tmp_path)


def test_a_task_does_not_write_its_rows_again_under_a_new_id(shared_cluster, tmp_path):
    arrive(tmp_path, a=[1])
    program = """import uuid
load = dl.remote(lambda batch: write(read("in").with_columns(batch=pl.lit(batch)), f"out/{batch}"))
dl.get(load.remote(uuid.uuid4().hex)), point("written")
"""
    run(shared_cluster, tmp_path, program, "loss", "written")
    assert rows_in(tmp_path) == [1]


def test_a_finished_run_does_not_clear_its_folder_again(shared_cluster, tmp_path):
    program = """import shutil
START = time.time()

def fit(gang):
    if gang.step == 0:
        shutil.rmtree(HERE / "out", ignore_errors=True), os.mkdir(HERE / "out")
    for epoch in gang.epochs(1):
        for _ in epoch.batches(1):
            pass
    print("took", time.time() - START)

dl.train(fit, dl.range(5), workers=1)
dl.once("score", lambda: write(dl.range(1), "out/scores")), point("scored")
"""
    run(shared_cluster, tmp_path, program, "loss", "scored")
    assert list(tmp_path.glob("out/scores/*.parquet"))


def test_a_run_in_a_loop_keeps_its_steps_though_its_list_of_files_has_grown(cluster):
    program = """
pl.DataFrame({"id": range(100)}).write_parquet(top / f"logs/{again}.parquet", mkdir=True)
for city, files in {"north": sorted(map(str, top.glob("logs/*")))}.items():
    answer(*train_and_lose_machine(dl.read_parquet(files), name=city))
"""
    assert answer_of(cluster, or_refusal(program))[0] in (4, "refused")


@pytest.mark.parametrize(
    "first, edited, rows",
    [
        (
            ").filter(c('v') < 15).with_columns(c('v') * 10)",
            ").with_columns(c('v') * 10).filter(c('v') < 15)",
            [10],
        ),
        (").fill_null(0)", ", null_values='2').fill_null(0)", [0, 1]),
    ],
    ids=["order", "reader"],
)
def test_a_retry_does_not_ignore_an_edit_of_a_tables_first_append(
    shared_cluster, tmp_path, first, edited, rows
):
    (tmp_path / "in.csv").write_text("v\n1\n2\n")
    program = """
new = dl.read_csv(HERE / "in.csv"{}
old = [read("out")] if list(HERE.glob("out/*.parquet")) else []
dl.concat([*old, new]).write_parquet(HERE / "out", overwrite=True)
sys.exit({})
"""
    run(shared_cluster, tmp_path, program.format(first, 3), "retry", "")
    job = run(shared_cluster, tmp_path, program.format(edited, 0), "retry", "")
    assert is_refused(job) or rows_in(tmp_path) == rows

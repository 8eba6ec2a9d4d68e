"""Loops, stamps and cleared folders in a program that starts again lose no row and double none."""

import polars as pl
import pytest

from tests.training.restarting import PRELUDE, answer_of
from tests.training.test_passed_runs import GROWN, LISTING


def open_bug(reason):
    return pytest.mark.xfail(strict=True, reason=reason)


def ids_in(folder):
    return sorted(each for path in folder.rglob("*.parquet") for each in pl.read_parquet(path)["id"])


def submit(cluster, program):
    script = cluster.write(PRELUDE + program, "night.py")
    return cluster.cli("submit", "--key=night", script, "--", cluster.work, check=False)


def test_a_trial_that_clears_a_finished_runs_folder_keeps_later_files(cluster):
    program = """START = time.time()
def fit(gang):
    if gang.step == 0:
        shutil.rmtree(top / "model", ignore_errors=True), (top / "model").mkdir()
    (top / "model/weights").write_text(str(summing()(gang)[1]))
    print(time.time() - START)

dl.train(fit, dl.range(100), workers=1, name="model")
dl.once("score", lambda: dl.range(100).write_parquet(top / "model/scores"))
lose_machine(), answer((top / "model/weights").read_text())
"""
    assert "would delete or move" in submit(cluster, program).output
    assert (cluster.work / "model/weights").read_text() == "4950.0"
    assert ids_in(cluster.work / "model") == list(range(100))


LOADS = {
    "loop": f"for day, files in [(7, {LISTING})]:\n    write(dl.read_parquet(files))",
    "once below": f"write(dl.read_parquet(files := {LISTING}))\n"
    "dl.once('clean', lambda: write(dl.read_parquet(top / 'out').filter(c('id') >= 0)))",
}


@pytest.mark.parametrize("load", LOADS.values(), ids=LOADS)
def test_the_only_copy_of_deleted_input_is_not_replaced(cluster, load):
    write = "write = lambda rows: rows.write_parquet(top / 'out', overwrite=True)"
    for _ in "restart", "retry":
        job = submit(cluster, f"{GROWN}{write}\n{load}\nlist(map(os.remove, files)), lose_machine()")
        assert job.returncode and "a file that has gone" in job.output, job.output
        assert ids_in(cluster.work / "out") == list(range(100))


def test_a_loop_over_objects_saves_its_results_again(cluster):
    program = """ids = []
for trial in [object(), object(), object()]:
    ids.append(len(ids))
    dl.from_polars(pl.DataFrame({"id": ids})).write_parquet(top / "out", overwrite=True)
lose_machine(), answer()
"""
    answer_of(cluster, program)
    assert ids_in(cluster.work / "out") == [0, 1, 2]


def test_a_write_whose_time_release_0_6_0_left_out_of_its_note_is_kept(cluster):
    program = """from drumline.data.reruns import writes
if not again:
    note_of = writes._note_of
    writes._note_of = lambda *a, **k: writes.replace(note_of(*a, **k), rows="without its time", exact="")
rows = pl.DataFrame({"id": [1], "at": [dl.once("now", dt.datetime.now)]})
dl.from_polars(rows).write_parquet(top / "out")
lose_machine(), answer()
"""
    answer_of(cluster, program)
    assert ids_in(cluster.work / "out") == [1]


STAMPED = """import uuid
stamp = uuid.uuid4().hex
def write(stamp):
    dl.range(100).with_columns(stamp=pl.lit(stamp)).write_parquet(top / "out" / stamp)
"""
WRITERS = {
    "gang": "def fit(gang):\n    summing()(gang), write(stamp)\ntrain_and_lose_machine(dl.range(100), fit)",
    "task": "dl.get(dl.remote(write).remote(stamp)), lose_machine()",
    "loop": "for since in [dt.datetime.now() - dt.timedelta(1)]:\n    write(stamp)\nlose_machine()",
}


@pytest.mark.parametrize("writer", WRITERS)
def test_a_stamped_folder_is_written_once(cluster, writer):
    job = submit(cluster, STAMPED + WRITERS[writer])
    assert "ResumeError" in job.output and len(ids_in(cluster.work / "out")) <= 100


def test_an_edited_retry_writes_a_stamped_folder_once(cluster):
    write = "dl.range(100).filter(c('id') >= {}).write_parquet(top / 'out' / str(time.time_ns()))"
    submit(cluster, write.format(0) + "\nsys.exit(3)"), submit(cluster, write.format(10))
    assert len(ids_in(cluster.work / "out")) <= 100


def test_a_longer_listing_in_a_loop_does_not_pass_an_unfinished_run(cluster):
    loop = f"for files in [{LISTING}]:\n    answer(*train_and_lose_machine(dl.read_parquet(files)))"
    assert answer_of(cluster, f"{GROWN}answer_refusals()\n{loop}")[0] != 0


@open_bug("once seeds Polars anew to learn its state, so an unfinished once of 0.6.0 gets another sample")
def test_once_does_not_change_what_polars_draws(cluster):
    program = """draw = lambda: pl.Series(range(10**6)).sample(3).to_list()
pl.set_random_seed(1); plain = draw()
pl.set_random_seed(1); assert dl.once("draw", draw) == plain
"""
    assert not submit(cluster, program).returncode


def test_the_jobs_start_time_names_one_round_in_every_attempt(cluster):
    program = """began = dl.once("began", time.time)
for name in [f"small-{int(began)}"]:
    # To the next attempt, that second is then no reading of its own.
    answer(*train_and_lose_machine(dl.range(100), name=name, before_loss=lambda: time.sleep(2)))
"""
    assert answer_of(cluster, program) == [4, 4950]

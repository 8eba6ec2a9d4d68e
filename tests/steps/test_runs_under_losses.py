"""A stored run that goes on without its program has the rows, models and files with which it began."""

import json

import polars as pl
import pytest

from tests.support.waiting import wait_for
from tests.training.restarting import PRELUDE, answer_of, submit

ANSWER = "\ndl.step(lambda run: answer(*run.values[0]), repeatable=True, name='report')"
FROM_ITS_CHECKPOINT = [4, sum(range(100))]


def test_it_takes_no_file_that_has_come_since(shared_cluster, tmp_path):
    program = """
def land(name):
    pl.DataFrame({"id": range(100)}).write_parquet(top / f"in/{name}.parquet", mkdir=True)

@step
def run():
    land("a")
    return train_and_lose_program(dl.read_parquet(top / "in"), before_loss=lambda: land("b"))
"""
    assert answer_of(shared_cluster, program + ANSWER, top=tmp_path) == FROM_ITS_CHECKPOINT


@pytest.mark.parametrize("change", ["path.unlink()", "pl.DataFrame({'id': [1] * 100}).write_parquet(path)"])
def test_it_ends_with_its_own_rows_or_fails_if_their_file_has_changed(shared_cluster, tmp_path, change):
    program = f"""
pl.DataFrame({{"id": range(100)}}).write_parquet(path := top / "a.parquet")

@step
def run():
    return train_and_lose_program(dl.read_parquet(path), before_loss=lambda: {change})
"""
    ended = submit(shared_cluster, program + ANSWER, top=tmp_path, check=False)
    if ended.returncode:
        assert "a.parquet" in ended.output or "ResumeError" in ended.output, ended.output
    else:
        assert json.loads((tmp_path / "answer").read_text()) == FROM_ITS_CHECKPOINT


def test_it_goes_on_with_a_table_that_was_sent_with_its_program(shared_cluster, tmp_path):
    pl.DataFrame({"id": range(100)}).write_csv(table := shared_cluster.work / "table.csv")
    program = """
@step
def run():
    return train_and_lose_program(dl.read_csv(pathlib.Path(__file__).with_name("table.csv")))
"""
    found = answer_of(shared_cluster, program + ANSWER, f"--include={table}", top=tmp_path)
    assert found == FROM_ITS_CHECKPOINT


def test_it_keeps_the_model_that_it_loaded_though_another_job_has_taken_that_name(shared_cluster, tmp_path):
    teach = "import drumline as dl; dl.train(lambda gang: gang.track(w=[{}]), workers=1, name='teacher')"
    shared_cluster.run(teach.format(1))
    program = f"""
import subprocess

def replace_teacher():
    env = {{name: value for name, value in os.environ.items() if name != "DRUMLINE_JOB"}}
    subprocess.run([sys.executable, "-c", {teach.format(2)!r}], env=env, check=True)

@step
def run():
    fit = lambda gang: summing(dl.load_checkpoint("teacher").state["w"][0])(gang)
    return train_and_lose_program(dl.range(100), fit, before_loss=replace_teacher)
"""
    assert answer_of(shared_cluster, program + ANSWER, top=tmp_path) == FROM_ITS_CHECKPOINT


def test_the_files_and_tables_of_its_saved_steps_stay_though_its_step_clears_them(shared_cluster, tmp_path):
    program = """
out = top / "out"

def fit(gang):
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            np.save(out / f"{gang.step}.npy", gang.step)
            dl.range(3).write_parquet(out / f"scores/day={gang.step}")
            wait_for_loss(gang)
    return gang._state.start.step

@step
def run():
    shutil.rmtree(out, ignore_errors=True), out.mkdir()
    return train_and_lose_program(dl.range(7), fit)

@step
def report(run):
    answer(*run.values, len(list(out.glob("*.npy"))), dl.read_parquet(out / "scores").count())
"""
    assert answer_of(shared_cluster, program, top=tmp_path) == [4, 7, 21]


@pytest.mark.parametrize("is_compressed_first", [True, False])
def test_a_block_that_the_lost_driver_left_in_another_form_is_not_read(make_cluster, is_compressed_first):
    cluster = make_cluster(nodes=1)
    hook = f"""
        import os, sys
        if "drumline.start" in sys.orig_argv:
            from drumline.data.block_stream import BlockStream
            is_compressed = os.path.exists("{cluster.work}/lost program") != {is_compressed_first}
            BlockStream._raw_bytes = lambda _, size=0 if is_compressed else 2**40: size  # As nodes decide.
    """
    program = """
def wide(ids):
    return ((ids[:, None] * 62 + np.arange(62)) ** 2 * 0x1E3779B97F4A7C15 >> 40 & 0xFFFFFF).astype(np.int32)

def features(block):
    for number, frame in enumerate(block.iter_slices(30_000)):
        if number == 2 and is_first("lost program"):  # The task has stored a block, and has no receipt.
            os.kill(int((top / "pid").read_text()), signal.SIGKILL), time.sleep(600)
        yield frame.with_columns(x=wide(frame["id"].to_numpy()))

def fit(gang):
    gang.track(right=(right := np.zeros(1)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(4096):
            right += (batch["x"] == wide(batch["id"])).all(axis=1).sum()
    return right.tolist()

@step
def run():
    note_pid_of_its_calls()
    return dl.later(dl.train, fit, dl.range(90_000, blocks=1).map_batches(features), workers=1, shuffle=False)
"""
    path = cluster.write(hook, "hook/sitecustomize.py").parent
    assert answer_of(cluster, program + ANSWER, f"--env=PYTHONPATH={path}") == [90_000]


@pytest.mark.parametrize(
    "scored",
    [
        "map_batches(lambda frame: frame.select(id=weight()))",
        "select(c('id').map_batches(lambda ids: ids * 0 + weight(), pl.Int64, is_elementwise=True))",
    ],
    ids=["function", "expression"],
)
def test_a_step_that_runs_again_takes_no_block_of_its_lost_try(shared_cluster, tmp_path, scored):
    program = f"""
def weight():
    return 1 + (top / "lost program").exists()

@step
def score():
    rows = dl.range(100, blocks=10).{scored}.materialize()
    lose_program()
    answer(*rows.collect()["id"].unique())
"""
    assert answer_of(shared_cluster, program, top=tmp_path) == [2]


def test_the_blocks_of_a_lost_try_are_deleted(cluster):
    program = """
@step
def make():
    if not (top / "lost program").exists():
        rows = dl.range(2_000_000, blocks=6).map_batches(lambda f: f.select(c("id").hash())).materialize()
        lose_program()
    dl.range(1).count(), (top / "again").touch(), time.sleep(600)
"""
    cluster.start_cli("submit", cluster.write(PRELUDE + program), "--", cluster.work)
    wait_for((cluster.work / "again").exists)
    cluster.wait_for_status(lambda status: sum(node["store_bytes"] for node in status["nodes"]) < 1_000_000)


def test_a_program_that_is_run_again_takes_no_block_from_a_node_that_missed_its_end(cluster):
    program = """
(top / "begun").write_text(os.environ["DRUMLINE_NODE"])
while len(dl.connect().nodes) < 3:
    time.sleep(0.02)
rows = dl.range(60, blocks=30).map_batches(lambda f: (time.sleep(0.1), f * 0 + int(os.environ["RATE"]))[1])
rows = rows.materialize()
time.sleep(600 * is_first("made"))
answer(*rows.collect()["id"].unique().sort())
"""
    words, begun = ("submit", "--key=night", cluster.write(PRELUDE + program)), cluster.work / "begun"
    first = cluster.start_cli(*words, "--env=RATE=1", "--", cluster.work)
    wait_for((cluster.work / "made").exists)
    others = [node for node in cluster.status()["nodes"] if node["id"] != begun.read_text()]
    holder = max(others, key=lambda node: node["store_bytes"])["id"]
    cluster.pause(holder), cluster.wait_for_node(holder, "dead")
    cluster.cli("cancel", "j1"), first.wait(check=False), begun.unlink()
    retry = cluster.start_cli(*words, "--redo=program", "--env=RATE=2", "--", cluster.work)
    wait_for(begun.exists), cluster.resume(holder), retry.wait()
    assert json.loads((cluster.work / "answer").read_text()) == [2]

"""A run that is trained again neither starts from the first one's result nor takes a table's rows away."""

import numpy as np
import polars as pl
import pytest

from tests.data.engine.test_backfills import rows_in
from tests.data.engine.test_open_restart_bugs import is_refused, seen
from tests.data.engine.test_stopped_programs import run
from tests.support.seccomp import skip_without_file_guard

WARM = """start = {load}
[model] = dl.train(lambda gang: [start[0] + {rate}], workers=1).values
pl.select(v=model[0]).write_csv(HERE / "model"), point("saved")
"""
LOADS = {
    "python": "int((HERE / 'model').read_text()[2:]) * np.ones(1, int)",
    "native": "pl.scan_csv(HERE / 'model').collect()['v'].to_numpy()",
    "a list": "pl.scan_csv(HERE / 'model').collect()['v'].to_list()",
}


@pytest.mark.parametrize("way", ["loss", "retry"])
@pytest.mark.parametrize("load", LOADS)
def test_a_model_that_the_program_has_saved_is_no_start(shared_cluster, tmp_path, load, way):
    (tmp_path / "model").write_text("v\n0\n")
    job = run(shared_cluster, tmp_path, WARM.format(load=LOADS[load], rate=1), way, "saved")
    assert is_refused(job) and (tmp_path / "model").read_text() == "v\n1\n"
    (tmp_path / "model").write_text("v\n0\n")
    job = run(shared_cluster, tmp_path, WARM.format(load=LOADS[load], rate=1), way, "saved")
    assert not job.returncode and (tmp_path / "model").read_text() == "v\n1\n"


def test_nor_is_it_in_an_edited_retry(shared_cluster, tmp_path):
    (tmp_path / "model").write_text("v\n0\n")
    run(shared_cluster, tmp_path, WARM.format(load=LOADS["python"], rate=1) + "sys.exit(3)", "retry", "")
    edited = WARM.format(load=LOADS["python"], rate=5)
    assert is_refused(run(shared_cluster, tmp_path, edited, "retry", ""))
    (tmp_path / "model").write_text("v\n0\n")
    run(shared_cluster, tmp_path, edited, "retry", "")
    assert (tmp_path / "model").read_text() == "v\n5\n"


def test_a_retry_follows_an_array_that_the_user_has_changed(shared_cluster, tmp_path):
    program = """start = np.load(HERE / "start.npy")
[seen["model"]] = dl.train(lambda gang: start.item(), workers=1).values
is_first("failed") and sys.exit(3)
"""
    for start in 1, 2:
        np.save(tmp_path / "start.npy", [start])
        run(shared_cluster, tmp_path, program, "retry", "")
    assert seen(tmp_path) == {"model": 2}


@pytest.mark.parametrize(
    "adding, goes_on",
    [
        pytest.param(
            "append(dl.from_polars(pl.select(v=1)), 'out')",
            True,
            marks=pytest.mark.xfail(strict=True, reason="it may have learned from that row"),
        ),
        ("append(dl.from_polars(pl.select(v=RATE)), 'out')", False),
        ("write(dl.from_polars(pl.read_parquet(HERE / 'out').vstack(pl.select(v=1))), 'out')", False),
    ],
    ids=["the same row", "another row", "through memory"],
)
def test_a_table_keeps_its_rows_when_the_run_that_appended_is_replaced(
    shared_cluster, tmp_path, adding, goes_on
):
    skip_without_file_guard()
    pl.select(v=0).write_parquet(tmp_path / "out/old.parquet", mkdir=True)
    program = f"dl.train(lambda gang: {adding} or RATE, workers=1, name=HERE.name), sys.exit(3)"
    for rate in 1, 2:
        job = run(shared_cluster, tmp_path, f"RATE = {rate}\n{program}", "retry", "")
    assert rows_in(tmp_path) == [0, 1] and "remove it" not in job.output
    assert job.returncode == 3 if goes_on else is_refused(job), job.output


CUT_OFF = """from drumline.runtime.reruns import file_watch
PROGRAM = dl.once("first", os.getpid)
def lose_program():
    if is_first("lost"):
        file_watch.current.report(), os.kill(PROGRAM, signal.SIGKILL), wait("never")

def save_and_rename(epoch):
    (draft := HERE / "draft").mkdir(exist_ok=True), (draft / "w").write_text("1")
    epoch and lose_program()
    (HERE / f"epoch {epoch}").exists() or draft.rename(HERE / f"epoch {epoch}")

def add_a_row(epoch):
    def on_event(event, arguments):
        event == "os.rename" and "/out/part-" in str(arguments[1]) and lose_program()
    epoch and sys.addaudithook(on_event)
    append(dl.from_polars(pl.select(v=epoch)), "out")

def fit(gang):
    for epoch in gang.epochs(2):
        WORK(epoch.index)

dl.train(fit, workers=1)
"""


@pytest.mark.parametrize("work", ["save_and_rename", "add_a_row"])
def test_a_run_is_kept_though_the_drafts_of_its_lost_step_are_gone(shared_cluster, tmp_path, work):
    skip_without_file_guard()
    job = run(shared_cluster, tmp_path, CUT_OFF.replace("WORK", work), "loss", "")
    assert (tmp_path / "lost").exists() and not job.returncode and "starts anew" not in job.output, job.output
    assert work != "add_a_row" or rows_in(tmp_path) == [0, 1]


NOT_UNDONE = {
    "its forerunner is removed": (
        """def fit(gang):
    old = list(HERE.glob("models/*"))
    (HERE / "models/new").write_text(str(sum(int(each.read_text()) for each in old) + RATE))
    (HERE / "models/old").unlink(missing_ok=True)
dl.train(fit, workers=1, name=HERE.name)
""",
        lambda folder: (folder / "models/new").read_text() == "101",
    ),
    "a later once has added to it": (
        """add = lambda text: (file := HERE / "models/old").write_text(file.read_text() + text)
dl.train(lambda gang: add(f" {RATE}"), workers=1, name=HERE.name)
dl.once("later", lambda: dl.train(lambda gang: add(" later"), workers=1).values)
""",
        lambda folder: (folder / "models/old").read_text() == "100 1 later",
    ),
    "a table's log names it": (
        """def fit(gang):
    if 7 not in pl.read_delta(HERE / "lake")["v"]:
        pl.select(v=7 + 0 * RATE).write_delta(HERE / "lake", mode="append")
(HERE / "lake").exists() or pl.select(v=0).write_delta(HERE / "lake")
dl.train(fit, workers=1, name=HERE.name, max_restarts=1)
""",
        lambda folder: sorted(pl.read_delta(folder / "lake")["v"]) == [0, 7],
    ),
}


@pytest.mark.parametrize("program, is_intact", NOT_UNDONE.values(), ids=NOT_UNDONE)
def test_a_file_stays_if_taking_it_back_would_lose_more(shared_cluster, tmp_path, program, is_intact):
    skip_without_file_guard()
    (tmp_path / "models").mkdir(), (tmp_path / "models/old").write_text("100")
    for rate in 1, 2:
        job = run(shared_cluster, tmp_path, f"RATE = {rate}\n{program}sys.exit(3)", "retry", "")
    assert is_intact(tmp_path) and is_refused(job), job.output

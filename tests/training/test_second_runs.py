"""What a job has done that cannot be done again decides whether a run or a write is repeated."""

import socket

import polars as pl
import pytest

from tests.data.engine.test_backfills import arrive, rows_in
from tests.data.engine.test_open_restart_bugs import is_refused
from tests.data.engine.test_stopped_programs import retry, run
from tests.support.seccomp import skip_without_file_guard


def test_a_run_does_not_learn_from_its_forerunners_append(shared_cluster, tmp_path):
    skip_without_file_guard()
    pl.select(v=0).write_parquet(tmp_path / "out/old.parquet", mkdir=True)
    program = """fit = lambda gang: (values("out"), RATE, append(dl.from_polars(pl.select(v=1)), "out"))
dl.train(fit, workers=1, name=HERE.name), sys.exit(3)"""
    jobs = [run(shared_cluster, tmp_path, f"RATE = {rate}\n{program}", "retry", "") for rate in (1, 2)]
    assert is_refused(jobs[1]) and rows_in(tmp_path) == [0, 1]


LASTING = {
    "an append": "append(dl.range(1).map_batches(lambda rows: call() or rows.select(v='id')), 'out')",
    "a later once": "[model] = dl.train(lambda gang: call() or os.urandom(8), workers=1).values\n"
    "assert dl.once('publish', lambda: model) == model",
}


@pytest.mark.parametrize("work", LASTING.values(), ids=LASTING)
def test_a_connection_does_not_undo_what_cannot_be_repeated(shared_cluster, tmp_path, work):
    skip_without_file_guard()
    with socket.create_server(("127.0.0.1", 0)) as server:
        call = f"import socket\ncall = lambda: socket.create_connection({server.getsockname()}).close()"
        job = run(shared_cluster, tmp_path, f"{call}\n{work}\npoint('done')", "retry", "done")
    assert not job.returncode, job.output


def test_a_folder_that_was_swapped_in_holds_the_runs_result(shared_cluster, tmp_path):
    skip_without_file_guard()
    (tmp_path / "model").mkdir(), (tmp_path / "model/w").write_text("100")
    program = """def fit(gang):
    weight = int((HERE / "model/w").read_text()) + 5
    (HERE / "new").mkdir(), (HERE / "new/w").write_text(str(weight))
    (HERE / "model").rename(HERE / f"before {weight}"), (HERE / "new").rename(HERE / "model")
dl.train(fit, workers=1), point("done")
"""
    run(shared_cluster, tmp_path, program, "loss", "done")
    assert (tmp_path / "model/w").read_text() == "105"


NATIVE = "pl.scan_parquet(HERE / 'in/*', include_file_paths='at').collect()['at']"
UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a native listing is not seen")


@pytest.mark.parametrize(
    "listing, is_edited",
    [
        ("HERE.glob('in/*')", True),
        ("e for e in HERE.glob('in/*') if not e.touch()", True),
        (NATIVE, False),
        pytest.param(NATIVE, True, marks=UNSEEN),
    ],
    ids=["python", "delivered after the start", "native", "native, and edited"],
)
def test_a_retry_keeps_rows_from_memory_whose_listed_input_is_gone(
    shared_cluster, tmp_path, listing, is_edited
):
    arrive(tmp_path, a=[1])
    program = """is_first("began") or pl.DataFrame({"v": [2]}).write_parquet(HERE / "in/b.parquet")
write(dl.from_polars(pl.read_parquet(files := sorted(LISTING))), "out")
list(map(os.remove, files)), point("taken")
""".replace("LISTING", listing)
    assert is_refused(retry(shared_cluster, tmp_path, program, "taken", is_edited))
    assert rows_in(tmp_path) == [1]

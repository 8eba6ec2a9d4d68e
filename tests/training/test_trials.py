"""A function that runs again for a new time or id destroys nothing that the job has made since."""

import pytest

from tests.data.engine.test_open_restart_bugs import is_refused
from tests.data.engine.test_stopped_programs import run
from tests.support.seccomp import skip_without_file_guard
from tests.training.restarting import answer_of

NIGHT = """import shutil
START, OUT = {label}, HERE / "out"

def fit(gang):
    if gang.step == 0:
        {set_up}
        OUT.mkdir(exist_ok=True)
    gang.track(w=(w := np.zeros(1)))
    for epoch in gang.epochs(1):
        for _ in epoch.batches(1):
            w += 1
    {ending}
    print(START)

dl.train(fit, dl.range(5), workers=1, deterministic={is_compared})
{below}
point("scored")
"""
SCORE = "pl.select(v=1).write_parquet(OUT / 'scores.parquet')"
BY_ONCE, BY_MARK = f"dl.once('score', lambda: {SCORE})", f"is_first('scoring') and {SCORE}"
CLEAR = "shutil.rmtree(OUT, ignore_errors=True), OUT.mkdir()"


def night(label="time.time()", set_up="", ending="", below=BY_MARK, is_compared=True):
    return NIGHT.format(**locals())


HARMFUL = {
    "set-up": night(set_up=CLEAR),
    "a child": night(set_up="os.system(f'rm -rf {OUT}'), OUT.mkdir()"),
    "a move": night(set_up="OUT.exists() and OUT.rename(HERE / 'old')"),
    "the ending": night("os.urandom(8).hex()", ending=CLEAR),
    "a whole new run": night(set_up=CLEAR, below=BY_ONCE, is_compared=False),
}


@pytest.mark.parametrize(
    "case, way", [*((case, "loss") for case in HARMFUL), ("set-up", "retry"), ("a whole new run", "retry")]
)
def test_later_files_are_not_deleted(shared_cluster, tmp_path, case, way):
    if case == "a child" or way == "retry":
        skip_without_file_guard()
    job = run(shared_cluster, tmp_path, HARMFUL[case], way, "scored")
    assert (tmp_path / "out/scores.parquet").exists()
    assert is_refused(job) and 'START = dl.once("START"' in job.output, job.output


SAVE = "(OUT / 'w').unlink(missing_ok=True), (OUT / 'new').write_text('1'), (OUT / 'new').rename(OUT / 'w')"
HARMLESS = {
    "the advice": night("dl.once('START', time.time)", set_up=CLEAR, below=BY_ONCE),
    "its own files": night("os.urandom(8).hex()", f"OUT.mkdir(exist_ok=True), {SAVE}", SAVE, BY_ONCE),
    "nothing later": night(set_up=CLEAR, ending=SAVE, below=""),
}


@pytest.mark.parametrize("case", HARMLESS)
def test_what_deletes_no_later_file_goes_on(shared_cluster, tmp_path, case):
    job = run(shared_cluster, tmp_path, HARMLESS[case], "loss", "scored")
    assert not job.returncode and "starts anew" not in job.output, job.output
    assert (tmp_path / "out" / ("w" if case == "nothing later" else "scores.parquet")).exists()


def test_a_record_of_once_is_not_mixed_with_a_second_model(shared_cluster, tmp_path):
    program = """seed = os.getpid()
[model] = dl.train(lambda gang: seed, workers=1).values
score = dl.once("score", lambda: model)
point("scored")
assert score == model
"""
    assert is_refused(run(shared_cluster, tmp_path, program, "loss", "scored"))


def test_an_unfinished_run_keeps_the_files_of_its_saved_steps(cluster):
    program = """START, out = time.time(), top / "out"
def fit(gang):
    if gang.step == 0:
        shutil.rmtree(out, ignore_errors=True), out.mkdir(exist_ok=True)
    gang.track(w=(w := np.zeros(1)))
    for epoch in gang.epochs(1):
        for _ in epoch.batches(1):
            while gang.step == 5 and (top / "hold").exists():
                time.sleep(0.02)
            (out / str(gang.step)).write_text("saved")
    print(START)

train_and_lose_machine(dl.range(7), fit), answer(*sorted(os.listdir(out)))
"""
    assert answer_of(cluster, program) == list("0123456")


def test_a_trial_may_begin_the_runs_log_anew(shared_cluster, tmp_path):
    set_up, ending = "(OUT / 'log').unlink(missing_ok=True)", "print(1, file=open(OUT / 'log', 'a'))"
    job = run(shared_cluster, tmp_path, night(set_up=set_up, ending=ending), "loss", "scored")
    assert not job.returncode and (tmp_path / "out/log").read_text() == "1\n", job.output


def test_the_loops_files_outlast_a_set_up_that_always_clears_them(shared_cluster, tmp_path):
    program = night("os.urandom(8).hex()", CLEAR, below="").replace("if gang.step == 0", "if True")
    program = program.replace("w += 1", "w += (OUT / str(gang.step)).write_text('1')")
    job = run(shared_cluster, tmp_path, program, "loss", "scored")
    assert not job.returncode and len(list(tmp_path.glob("out/*"))) == 5, job.output

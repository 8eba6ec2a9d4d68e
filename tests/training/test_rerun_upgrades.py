"""A submitted job that an earlier release began gives the right answer after the upgrade, or is refused."""

import numpy as np
import pytest

from tests.training.restarting import answer_of
from tests.training.test_retry_edits import submit  # noqa: F401
from tests.training.test_task_runs import FIRST_NIGHT

# The first attempt keeps only the notes and fields that 0.3.0 had.
AS_RELEASED = """
from msgspec import structs
from drumline.data.reruns.old_writes import OldWriteNote
from drumline.data.reruns.write_rules import WriteNote
from drumline.runtime.reruns.job_log import JobLog
from drumline.training.reruns.loads import LoadNote
from drumline.training.reruns.notes import TrainNote

def note_as_released(log, index, note, store=JobLog.note):
    if isinstance(note, TrainNote):
        store(log, index, TrainNote(*structs.astuple(note)[:7]))
    elif isinstance(note, LoadNote):
        store(log, index, LoadNote(note.name))
    elif isinstance(note, WriteNote):
        store(log, index, OldWriteNote(note.folder, note.query, note.finished))

if not again:
    JobLog.note, JobLog.note_soon = note_as_released, lambda *_: None
    dl.train(summing(), dl.range(3), workers=1, name="daily")

def one_round(day):
    start = dl.load_checkpoint("daily").state["total"].item()
    return dl.train(summing(start * day), dl.range(3), workers=1, name="daily").values[0][1]

answer_refusals()
"""


def test_a_finished_run_is_trained_again_and_an_unfinished_one_goes_on(cluster):
    program = """
first = dl.train(summing(), dl.range(10), workers=1, name="first").values[0][1]
answer(first, *train_and_lose_machine(dl.range(100)))
"""
    assert answer_of(cluster, AS_RELEASED + program) == [45, 4, sum(range(100))]


def test_the_first_of_equal_rounds_does_not_take_the_last_ones_run(cluster):
    program = """
(top / "hold").unlink(missing_ok=True)
first = dl.train(summing(), dl.range(100), workers=1, name="held").values[0]
dl.load_checkpoint, load = lambda _: load("r3"), dl.load_checkpoint  # Wait for the second round's checkpoint.
again or train_and_lose_machine(dl.range(100))
answer(first)
"""
    [refusal] = answer_of(cluster, AS_RELEASED + program)
    assert "several equal calls" in refusal


@pytest.mark.parametrize(
    "second",
    [
        "one_round(2)",
        "one_round(1)",  # On other rows of a database, say.
        "dl.train(summing(), dl.range(3), workers=1, name='other', init_from='daily').values[0]",
    ],
    ids=["other values", "equal", "other name"],
)
def test_a_round_after_a_skipped_one_does_not_start_from_the_first_checkpoint(cluster, second):
    program = f"result = {second} if again else one_round(1)\nlose_machine(), answer(result)"
    [refusal] = answer_of(cluster, AS_RELEASED + program)
    assert "its run r2 of 'daily' has ended" in refusal


def test_a_finished_run_may_be_loaded_by_one_that_goes_on(cluster):
    program = "answer(*train_and_lose_machine(dl.range(100), init_from='daily'))"
    assert answer_of(cluster, AS_RELEASED + program) == [4, 3 + sum(range(100))]


def test_a_round_is_not_trained_on_a_later_rounds_staged_rows(cluster):
    program = """
results = []
(top / "hold").unlink(missing_ok=True)
for day in (1, 2):
    pl.DataFrame({"id": [day] * 100}).write_csv(top / "day.csv")
    dl.read_csv(top / "day.csv").write_parquet(top / "stage", overwrite=True)
    rows = dl.read_parquet(top / "stage")
    if day == 1:
        results.append(dl.train(summing(), rows, workers=1).values[0][1])
    elif not again:
        train_and_lose_machine(rows)
answer(*results)
"""
    assert answer_of(cluster, AS_RELEASED + program) == [100]


def test_a_finished_run_of_a_release_without_notes_answers_no_call(cluster):
    program = """
if not again:
    JobLog.note = lambda *_: None
result = dl.train(summing(2 if again else 1), dl.range(10), workers=1, name="day").values[0][1]
lose_machine(), answer(result)
"""
    assert answer_of(cluster, AS_RELEASED + program) == [90]


def test_a_run_is_not_trained_again_on_its_own_result(cluster):
    program = """
again or (top / "day").write_text("1")
result = dl.train(lambda gang: int((top / "day").read_text()) + 1, workers=1).values[0]
(top / "day").write_text(str(result))
time.sleep(0.1), lose_machine(), answer(result)
"""
    [refusal] = answer_of(cluster, AS_RELEASED + program)
    assert "day has changed since a run that read it ended" in refusal


# The first try keeps only what 0.4.0 noted, in a job with no nonce.
AS_0_4_0 = """
import linecache, traceback
from msgspec import structs
from drumline.data.reruns.description import digest_of
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.training.reruns import loads
from drumline.training.reruns.notes import TrainNote

def place_as_released():
    frames = [each for each in traceback.walk_stack(None) if each[0].f_code.co_filename == __file__]
    lines = [(frame.f_code.co_qualname, linecache.getline(__file__, at)) for frame, at in frames[-1:]]
    started = '        exec(compile(loader.get_data(script), script, "exec", dont_inherit=True), vars(main))'
    lines += ("run_as_main", started + "\\n"), ("<module>", "    run_as_main(sys.argv[0])\\n")
    return digest_of(lines)[:12]

def note_as_released(log, index, note, store=JobLog.note):
    if isinstance(note, TrainNote):
        store(log, index, TrainNote(*structs.astuple(note)[: note.__struct_fields__.index("steady")]))
    elif isinstance(note, loads.LoadNote) and not note.given_at:
        store(log, index, structs.replace(note, places=set([place_as_released()]), answered_at=0))

job_log_of(dl.connect()).nonce = ""
if not again:
    JobLog.note = note_as_released
sys.excepthook = lambda _, error, __: (answer("refused"), os._exit(3))

def fit(gang):
    gang.track(w=(w := {start}))
    for epoch in gang.epochs(2):
        w += gang.all_reduce(np.ones(1))
    {save}
    return w.item()

[found] = dl.train(fit, workers=1, name="m", init_from={init_from}).values
answer(found, dl.load_checkpoint("m").run)
"""
UNNAMED = "open(os.getcwd() + '/W.NPY'.lower(), {!r})"
OLD_NIGHTS = {
    "a file": ("np.load('w.npy')", "np.save('w.npy', w)", None, [102, "r2"]),
    "its own name": ("dl.load_checkpoint('m').state['w'].copy()", "", None, [102, "r2"]),
    "a warm start": ("np.zeros(1)", "", "'m'", [102, "r2"]),
    "an unnamed file": (
        f"np.load({UNNAMED.format('rb')})",
        f"np.save({UNNAMED.format('wb')}, w)",
        None,
        ["refused"],
    ),
    "a computed name": ("dl.load_checkpoint('M'.lower()).state['w'].copy()", "", None, ["refused"]),
    "a file that it leaves": ("np.load('w.npy')", "", None, [102, "r3"]),
}


@pytest.mark.parametrize("night", OLD_NIGHTS.values(), ids=OLD_NIGHTS)
def test_a_retried_job_of_0_4_0_is_not_trained_on_its_own_result(cluster, submit, night):  # noqa: F811
    start, save, init_from, expected = night
    np.save(cluster.work / "w.npy", [100.0])
    cluster.run(FIRST_NIGHT)
    program = AS_0_4_0.format(start=start, save=save, init_from=init_from)
    assert [submit(program), submit(program)] == [[102, "r2"], expected]

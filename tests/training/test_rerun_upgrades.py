"""A submitted job that an earlier release began gives the right answer after the upgrade, or is refused."""

import numpy as np
import pytest

from tests.training.restarting import PRELUDE, answer_of
from tests.training.test_retry_edits import submit  # noqa: F401
from tests.training.test_task_runs import FIRST_NIGHT

# The first attempt keeps only the notes and fields that 0.3.0 had.
AS_RELEASED = """
from msgspec import structs
from drumline.data.reruns.description import describe, request_form
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.old_names import LoadNote
from drumline.runtime.reruns.timeline import Entry
from drumline.training.reruns import notes
from drumline.training.old.notes import OldNote

def old_note(call, *_, new=notes.Call.note):
    forms = {name: request_form(plan) for name, plan in call.present.spec.plans.items()}
    old_notes.append(OldNote(*describe([call.fn, forms, *notes.options_of(call.present.spec)])))
    return new(call, *_)

def note_as_released(log, index, note, store=JobLog.note):
    if isinstance(note, notes.CallNote):
        store(log, index, old_notes[-1])
    elif isinstance(note, Entry) and note.state == "load":
        store(log, index, LoadNote(note.name))

if not again:
    notes.Call.note, old_notes = old_note, []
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
dl.load_checkpoint, load = lambda _, **__: load("r3"), dl.load_checkpoint  # For the second round's.
again or [train_and_lose_machine(dl.range(100)) for day in "b"]
answer(*first)
"""
    assert answer_of(cluster, AS_RELEASED + program) == [0, 4950]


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
    script = cluster.write(PRELUDE + AS_RELEASED.replace("answer_refusals()", "") + program)
    done = cluster.cli("submit", script, "--", cluster.work, check=False)
    assert done.returncode and "dl.once(" in done.output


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
from drumline.runtime.reruns import files
if not again:
    (top / "day").write_text("1")
    digests = {files.name_of(str(top / "day")): files.digest(str(top / "day"))}
    OldNote = lambda *given, new=OldNote: new(*given, files=digests, ended_at=time.time())
result = dl.train(lambda gang: int((top / "day").read_text()) + 1, workers=1).values[0]
(top / "day").write_text(str(result))
time.sleep(0.1), lose_machine(), answer(result)
"""
    [refusal] = answer_of(cluster, AS_RELEASED + program)
    assert "day has changed since a run that read it ended" in str(refusal)


# The first try keeps only what 0.4.0 noted.
AS_0_4_0 = (
    AS_RELEASED.partition("    dl.train(summing()")[0].replace(
        "{name: request_form(plan) for name, plan in call.present.spec.plans.items()}", "dict()"
    )
    + """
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
)
OLD_NIGHTS = {
    "a file": ("np.load('w.npy')", "np.save('w.npy', w)", None),
    "its own name": ("dl.load_checkpoint('m').state['w'].copy()", "", None),
    "a warm start": ("np.zeros(1)", "", "'m'"),
}


@pytest.mark.parametrize(("start", "save", "init_from"), OLD_NIGHTS.values(), ids=OLD_NIGHTS)
def test_a_retried_job_of_0_4_0_is_not_trained_on_its_own_result(cluster, submit, start, save, init_from):  # noqa: F811
    np.save(cluster.work / "w.npy", [100.0])
    cluster.run(FIRST_NIGHT)
    program = AS_0_4_0.format(start=start, save=save, init_from=init_from)
    assert [submit(program), submit(program)] == [[102, "r2"], ["refused"]]

"""Values that differ between a submitted program's attempts."""

import datetime as dt
import time
import uuid

import pytest

from drumline.data.reruns.fresh_names import fresh_names
from tests.training.restarting import answer_of

TOTAL = sum(range(100))
USING_A_VALUE = """
value = 2 if again else 1

def fit(gang):
    began_at, total = gang.step, np.zeros(1)
    SET_UP
    gang.track(total=total)
    for epoch in gang.epochs(EPOCHS):
        for batch in epoch.batches(10):
            while gang.step == 6 and (top / "hold").exists():
                time.sleep(0.02)
            total += batch["id"].sum() * (FACTOR)
        (top / f"logged {value}").touch()
    return RESULT
"""


def using(set_up="", epochs="1", factor="1", result="began_at, total.item()"):
    parts = {"SET_UP": set_up, "EPOCHS": epochs, "FACTOR": factor, "RESULT": result}
    program = USING_A_VALUE
    for place, code in parts.items():
        program = program.replace(place, code)
    return program


@pytest.mark.parametrize(
    ("use", "options", "expected"),
    [
        ({}, "", [4, TOTAL]),
        ({"set_up": "total += value"}, "", [0, TOTAL + 2]),
        ({"epochs": "value"}, "", [0, 2 * TOTAL]),
        ({"factor": "value if gang.step > 3 else 1"}, "shuffle=False", [0, 2 * TOTAL - sum(range(40))]),
        ({}, "deterministic=False", [0, TOTAL]),
    ],
    ids=["only logged", "first state", "epochs", "later steps", "not compared"],
)
def test_an_unfinished_named_run_goes_on_unless_a_value_changes_its_steps(cluster, use, options, expected):
    program = f"""{using(**use)}
def until_later_steps_are_stored():
    from drumline.protocol.control_messages import GetSummaries
    session, has_summaries = dl.connect(), {"deterministic" not in options}
    while has_summaries and not session.run(session.leader.call(GetSummaries("r1"))):
        time.sleep(0.02)

answer(*train_and_lose_machine(dl.range(100), fit, before_loss=until_later_steps_are_stored, {options}))
"""
    says = "resumes from step 4" if expected[0] else "starts anew after the restart, because value is not"
    assert answer_of(cluster, program, says) == expected


def test_an_unnamed_run_with_another_value_is_another_call(cluster):
    program = f"{using()}\nanswer(*train_and_lose_machine(dl.range(100), fit, name=None))"
    assert answer_of(cluster, program) == [0, TOTAL]


def test_an_unnamed_run_goes_on_if_its_function_only_holds_the_time(cluster):
    program = (
        f"{using()}\nvalue = time.time()\nanswer(*train_and_lose_machine(dl.range(100), fit, name=None))"
    )
    assert answer_of(cluster, program) == [4, TOTAL]


def test_only_a_time_of_day_within_this_attempt_is_a_fresh_name():
    now = dt.datetime.now()
    stamps = [f"{now:%Y%m%d-%H%M}", f"{now:%Y-%m-%d_%H-%M-%S}", f"{time.time():.3f}", str(time.time_ns())]
    assert fresh_names(f"logs/{each}/a" for each in stamps) == sorted(stamps)
    others = [
        now,
        now.date(),
        f"{now - dt.timedelta(days=1):%Y%m%d-%H%M}",
        int(time.time()) + 3600,
        uuid.uuid4(),
        "cosine",
    ]
    assert fresh_names(map(str, others)) == []


LATE = {"epochs": "2", "factor": "2 if epoch.index and str(value) != (top / 'first').read_text() else 1"}
STAGED = "json.load(open(os.path.join(top, value)))"
FINISHED = {
    "uuid": ("uuid.uuid4(), uuid.uuid4().hex[:8]", {}, TOTAL, False),
    "folder": ("pathlib.Path(tempfile.mkdtemp(dir=top), 'log'), tempfile.mkdtemp(dir=top)", {}, TOTAL, False),
    "stamp": ("dl.once('id', uuid.uuid4), f'logs-{dt.datetime.now():%Y%m%d-%H%M%S}'", {}, TOTAL, False),
    "in the steps": (
        "uuid.uuid4()",
        {"factor": "1 + (str(value) != (top / 'first').read_text())"},
        2 * TOTAL,
        True,
    ),
    "below the loop": (
        "uuid.uuid4()",
        {"result": "total.item() * (1 + (str(value) != (top / 'first').read_text()))"},
        2 * TOTAL,
        True,
    ),
    "a late number": ("value", LATE, 3 * TOTAL, True),
    "a late text": ("f'schedule {value} of {uuid.uuid4()}'", LATE, 3 * TOTAL, True),
    "a late date": ("dt.date(2024, 5, value)", LATE, 3 * TOTAL, True),
    "a late time": ("dt.datetime.now()", LATE, 3 * TOTAL, True),
    "a late file": (
        "(top / (id := uuid.uuid4().hex)).write_text(str(value)) and id",
        {"epochs": "2", "factor": f"{STAGED} ** epoch.index"},
        3 * TOTAL,
        True,
    ),
}


@pytest.mark.parametrize(("value", "use", "expected", "is_trained_again"), FINISHED.values(), ids=FINISHED)
def test_a_finished_named_run_answers_only_if_fresh_names_differ_and_change_nothing(
    cluster, value, use, expected, is_trained_again
):
    program = f"""import tempfile, uuid
{using(**{"result": "total.item()"} | use).replace("logged {value}", "logged {len(str(value))}")}
value = {value}
again or (top / "first").write_text(str(value))
time.sleep(0.05)
result = dl.train(fit, dl.range(100), workers=1, name="night").values[0]
time.sleep(0 if again else 1), lose_machine(), answer(result, dl.load_checkpoint("night").run != "r1")
"""
    assert answer_of(cluster, program) == [expected, is_trained_again]


def test_a_finished_resume_does_not_answer_for_one_with_more_epochs(cluster):
    program = f"""{using(epochs="value", result="total.item()")}
def trained(epochs, **options):
    global value
    value = epochs
    return dl.train(fit, dl.range(100), workers=1, name="night", **options).values[0]

result = trained(2, resume=True) if again else trained(1)
lose_machine(), answer(result)
"""
    assert answer_of(cluster, program) == [2 * TOTAL]


def test_a_name_that_two_runs_have_is_no_key(cluster):
    program = """
def trained(factor):
    fit = lambda gang: summing()(gang)[1] * factor
    return dl.train(fit, dl.range(100), workers=1, name="shared").values[0]

results = [trained(factor) for factor in ([3] if again else [1, 2])]
lose_machine(), answer(*results)
"""
    assert answer_of(cluster, program) == [3 * TOTAL]


def test_equal_calls_that_read_other_rows_of_a_database_are_told_apart(cluster):
    program = """
import sqlite3
path = (top / "days.db").as_uri()

def fit(gang):
    [(day,)] = sqlite3.connect(path, uri=True).execute("pragma user_version")
    return summing(day)(gang)[1]

results = []
for day in [2, 3] if again else [1, 2]:
    sqlite3.connect(path, uri=True).execute(f"pragma user_version = {day}")
    results.append(dl.train(fit, dl.range(100), workers=1).values[0])
lose_machine(), answer(*results)
"""
    assert answer_of(cluster, program) == [2 * TOTAL, 3 * TOTAL]
    assert (cluster.work / "begun").read_text().split() == ["1", "2", "3"]

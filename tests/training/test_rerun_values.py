"""Values that differ between a submitted program's attempts."""

import time
from decimal import Decimal

import polars as pl
import pytest

from drumline.data.reruns.description import digest_without_texts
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


@pytest.mark.parametrize(
    "holding", [lambda n: n * 10**9, lambda n: n * 1e9, lambda n: {n}, lambda n: pl.Series([n]), Decimal]
)
def test_a_number_is_not_taken_for_a_text_or_a_time(holding):
    assert digest_without_texts(holding(1)) != digest_without_texts(holding(3))


def test_texts_and_readings_of_the_clock_are_left_out():
    assert len({digest_without_texts([each, time.time(), time.time_ns()]) for each in "ab"}) == 1


@pytest.mark.parametrize(
    ("use", "expected", "is_trained_again"),
    [
        ({"result": "total.item()"}, TOTAL, False),
        ({"result": "total.item()", "factor": "int(value)"}, 2 * TOTAL, True),
        ({"result": "total.item() * int(value)"}, 2 * TOTAL, True),
        ({"result": "total.item()", "epochs": "2", "factor": "value**epoch.index"}, 3 * TOTAL, True),
    ],
    ids=["only logged", "in the steps", "below the loop", "a number in later steps"],
)
def test_a_finished_named_run_answers_unless_a_value_changes_it(cluster, use, expected, is_trained_again):
    program = f"""{using(**use)}
value = {"value" if "epochs" in use else "str(value)"}
result = dl.train(fit, dl.range(100), workers=1, name="night").values[0]
lose_machine(), answer(result, dl.load_checkpoint("night").run != "r1")
"""
    assert answer_of(cluster, program) == [expected, is_trained_again]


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

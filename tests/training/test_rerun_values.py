"""Values that differ between a submitted program's attempts."""

import datetime as dt
import json
import os
import time
from types import SimpleNamespace

import pytest
from drumline.runtime.reruns import fresh, places
from drumline.training.reruns.values import Parted

from tests.training.restarting import PRELUDE, answer_of

TOTAL = sum(range(100))
USING_A_VALUE = """
value = 2 if again else 1

def fit(gang):
    total = np.zeros(1)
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


def using(set_up="", epochs="1", factor="1", result="gang._steps._start.step, total.item()"):
    parts = {"SET_UP": set_up, "EPOCHS": epochs, "FACTOR": factor, "RESULT": result}
    program = USING_A_VALUE
    for place, code in parts.items():
        program = program.replace(place, code)
    return program


UUID, MATTERS = "uuid.uuid4().hex", "(1 + (value != FIRST))"
UNFINISHED = {
    "a fresh id": (UUID, {}, "", True),
    "a drawn tag": ("os.urandom(4).hex(), secrets.token_urlsafe(8)", {}, "", True),
    "not compared": (UUID, {}, "deterministic=False", False),
    "kept and not compared": ("dl.once('id', uuid.uuid4)", {}, "deterministic=False", True),
    "a start": ("time.perf_counter()", {}, "", True),
    "the process id": ("os.getpid()", {}, "", False),
    "a long id from elsewhere": ("f'{time.time_ns():x}{os.getpid():04x}a'", {}, "", False),
    "a time that is not compared": ("time.time()", {}, "deterministic=False", False),
    "first state": (UUID, {"set_up": f"total += {MATTERS} - 1"}, "", False),
    "epochs": (UUID, {"epochs": MATTERS}, "", False),
    "kept for its epochs": ("dl.once('id', uuid.uuid4)", {"epochs": MATTERS}, "", True),
    "later steps": (UUID, {"factor": f"{MATTERS} if gang.step > 3 else 1"}, "shuffle=False", True),
    "a number": ("value", {"epochs": "2", "factor": "value ** epoch.index"}, "", False),
    "a text": ("f'schedule {value}'", {}, "", False),
}


@pytest.mark.parametrize(("value", "use", "options", "goes_on"), UNFINISHED.values(), ids=UNFINISHED)
def test_an_unfinished_named_run_goes_on_or_is_refused(cluster, value, use, options, goes_on):
    program = f"""import secrets, uuid
{using(**use)}
value = {value}
FIRST = dl.once("first", lambda: value)

def until_later_steps_are_stored():
    from drumline.protocol.control_messages import GetSummaries
    session, has_summaries = dl.connect(), {"deterministic" not in options}
    while has_summaries and not session.run(session.leader.call(GetSummaries("r1"))):
        time.sleep(0.02)

answer_refusals()
answer(*train_and_lose_machine(dl.range(100), fit, before_loss=until_later_steps_are_stored, {options}))
"""
    found = answer_of(cluster, program)
    if goes_on:
        assert found == [4, TOTAL]
    else:
        assert "cannot go on with run 'held': value is not the same" in found[0]
        assert [run["saved_step"] for run in cluster.json("checkpoints", "list") if run["name"]] == [4]


@pytest.mark.parametrize(
    ("use", "options", "total"),
    [
        ({}, "", TOTAL),
        ({"set_up": "total += value"}, "", TOTAL + 2),
        ({"epochs": "value"}, "", 2 * TOTAL),
        ({"factor": "value if gang.step > 3 else 1"}, "shuffle=False", 2 * TOTAL - sum(range(40))),
        ({}, "deterministic=False", TOTAL),
    ],
    ids=["only logged", "first state", "epochs", "later steps", "not compared"],
)
def test_a_run_that_was_refused_for_a_value_gives_the_right_total_in_a_retry(cluster, use, options, total):
    program = f"{PRELUDE}{using(**use)}\nanswer(*train_and_lose_machine(dl.range(100), fit, {options}))"
    command = "submit", "--key=night", cluster.write(program), "--", cluster.work
    assert "cannot go on with run 'held': value is not the same" in cluster.cli(*command, check=False).output
    assert [run["saved_step"] for run in cluster.json("checkpoints", "list") if run["name"]] == [4]
    assert "starts anew after the restart, because value is not" in cluster.cli(*command).output
    assert json.loads((cluster.work / "answer").read_text()) == [0, total]


def test_a_run_with_a_fresh_id_goes_on_with_a_smaller_gang(make_cluster):
    program = f"""import uuid
{using(result="gang._steps._start.step", factor="0").replace("total += ", "total += 1 + ")}
value, node = uuid.uuid4().hex, os.getppid()
lose_machine = lambda: os.killpg(os.getpgid(node), signal.SIGKILL)
dl.train = lambda *arguments, train=dl.train, **options: train(*arguments, **options | {{"workers": 3}})
answer(train_and_lose_machine(dl.range(300), fit, min_workers=2))
"""
    assert answer_of(make_cluster(slots=1), program) == [4]


def test_a_run_goes_on_with_the_rows_that_were_staged_in_a_fresh_folder(cluster):
    program = """import tempfile
dl.range(100).write_parquet(stage := tempfile.mkdtemp(dir=top))
answer(*train_and_lose_machine(dl.read_parquet(stage)))
"""
    assert answer_of(cluster, program) == [4, TOTAL]


def test_other_rows_in_a_fresh_folder_are_not_replaced_by_the_first_attempts(cluster):
    program = """import tempfile
dl.range(100).select(c("id") * (1 + again)).write_parquet(stage := tempfile.mkdtemp(dir=top))
answer_refusals(), answer(*train_and_lose_machine(dl.read_parquet(stage)))
"""
    assert "its data or options are not the same" in answer_of(cluster, program)[0]


def test_a_run_goes_on_though_the_program_has_set_the_time_in_a_module(cluster):
    cluster.write("START = 0\ndef note():\n    return START", "logs.py")
    program = f"""import logs
logs.START = time.time_ns() // 10**6 / 1000
{using(set_up="logs.note()").replace("logged {value}", "logged")}
answer(*train_and_lose_machine(dl.range(100), fit))
"""
    assert answer_of(cluster, program) == [4, TOTAL]


def test_a_run_with_no_checkpoint_begins_anew_with_another_value(cluster):
    program = """
pid = os.getpid() + 0.5
fit = lambda gang: again or (os.kill(int(pid), signal.SIGKILL), time.sleep(600))
answer(*dl.train(fit, workers=1, name="night").values)
"""
    assert answer_of(cluster, program, "starts anew") == [True]


def test_a_round_is_known_though_its_count_and_its_start_time_differ(cluster):
    program = """
for count, trial in enumerate([{"day": 2}] if again else [{"day": 1}, {"day": 2}]):
    trial["began"] = time.time()
    dl.train(summing(trial["day"]), dl.range(10), workers=1)
lose_machine(), answer(*(top / "begun").read_text().split())
"""
    assert answer_of(cluster, program) == ["1", "2"]


def test_a_file_that_is_named_like_a_part_of_the_code_is_unrelated(cluster):
    program = """
def fit(gang):
    import numpy
    return numpy.log(1.0), os.getpid()

for name in "log", "names", "numpy", "os", "gang", "Call":
    pathlib.Path(name).write_text(str(os.getpid()))
_, member = dl.train(fit, workers=1, name="night").values[0]
first = dl.once("member", lambda: member)
lose_machine(), answer(member == first)
"""
    assert answer_of(cluster, program) == [True]


def test_library_functions_under_one_decorator_are_told_apart(cluster):
    program = """
from numpy.testing import tempdir, temppath  # Each is a wrapper that contextlib made.

def trained(make):
    return dl.train(lambda gang: make.__name__, workers=1).values[0]

result = trained(temppath if again else tempdir)
lose_machine(), answer(result)
"""
    assert answer_of(cluster, program) == ["temppath"]


@pytest.mark.parametrize("loop", ["for day in days:", "while days and (day := days.pop(0)):"])
def test_a_round_does_not_get_the_result_of_an_equal_one_that_was_skipped(cluster, loop):
    program = f"""
import sqlite3
path, days = (top / "days.db").as_uri(), [2] if again else [1]

def fit(gang):
    [(day,)] = sqlite3.connect(path, uri=True).execute("pragma user_version")
    return summing(day)(gang)[1]

{loop}
    sqlite3.connect(path, uri=True).execute(f"pragma user_version = {{day}}")
    result = dl.train(fit, dl.range(100), workers=1).values[0]
lose_machine(), answer(result)
"""
    assert answer_of(cluster, program) == [2 * TOTAL]


def test_an_unnamed_run_with_another_value_is_refused_too(cluster):
    program = f"{using()}\nanswer_refusals(), answer(*train_and_lose_machine(dl.range(100), fit, name=None))"
    assert "cannot go on with run 'r1': value is not the same" in answer_of(cluster, program)[0]


def test_an_unnamed_run_goes_on_if_its_function_only_holds_the_time(cluster):
    program = (
        f"{using()}\nvalue = time.time()\nanswer(*train_and_lose_machine(dl.range(100), fit, name=None))"
    )
    assert answer_of(cluster, program) == [4, TOTAL]


def set_clock(monkeypatch, now, age_s):
    """The local time is that of `now`."""
    local = SimpleNamespace(tm_gmtoff=int(now.utcoffset().total_seconds()))
    clock = vars(time) | {"time": now.timestamp, "localtime": lambda _: local}
    monkeypatch.setattr(fresh, "time", SimpleNamespace(**clock))
    monkeypatch.setattr(fresh, "_age_s", lambda: age_s)


DATED = "%Y%m%d-%H%M", "%Y-%m-%d_%H-%M-%S", "%Y%m%d%H%M%S", "%FT%T.%f", "%y%m%d_%H%M%S", "%d.%m.%Y %H.%M.%S"
DATED += "%m%d_%H%M%S", "%b%d_%H-%M-%S"


@pytest.mark.parametrize("zone", ["+00:00", "+05:45", "-08:00"])
@pytest.mark.parametrize("at", ["2027-01-08T08:01:27", "2027-01-08T20:27:01", "2027-12-31T23:59:59.9"])
def test_only_a_time_of_day_within_this_attempt_is_fresh(monkeypatch, at, zone):
    def stamps(at, forms):
        return [*map(at.strftime, forms), f"{at.timestamp():.3f}"]

    at, second = dt.datetime.fromisoformat(at + zone), dt.timedelta(seconds=1)
    set_clock(monkeypatch, at + 5 * second, age_s=10)
    for shown in at, at.astimezone(dt.UTC):
        for each in *stamps(shown, [*DATED, "%T", "%R"]), shown.ctime():
            assert fresh.parts_of(f"logs/{each}/a") == [each]
    others = [each for away in (-120, 120) for each in stamps(at + away * second, [*DATED, "%T", "%R"])]
    others += stamps(at - 86_400 * second, DATED)
    assert not [each for each in [*others, f"{at:%F}", f"{at:03:%R}"] if fresh.parts_of(each)]


def test_a_reading_of_whole_microseconds_is_fresh_and_a_round_number_is_not(monkeypatch):
    set_clock(monkeypatch, dt.datetime(2027, 1, 8, tzinfo=dt.UTC), age_s=30)
    monkeypatch.setattr(fresh.time, "monotonic", lambda: 1010.0)
    assert fresh.parts_of(1000.123456) and not fresh.parts_of(1000.125)


def test_an_id_that_this_attempt_has_not_drawn_is_not_fresh():
    assert not fresh.parts_of("3f2b8c1e-9d4a-4e7b-a6c5-0b1d2e3f4a5b")


@pytest.mark.parametrize(
    "date",
    [
        *("2026-01", "2026-02-08", "202603", "2026010812", "month=2019_12/a", "08.01.2027", "Jan 08 2027"),
        *("08.01.27", "01/08/27", "08-01-27", "080127", "230108", "08.01.27-09.01.27", "0108_2027"),
    ],
)
def test_a_date_is_not_taken_for_a_time_of_day(monkeypatch, date):
    # Every time of day lies within this attempt.
    set_clock(monkeypatch, dt.datetime(2027, 1, 8, 23, 59, 59, tzinfo=dt.UTC), age_s=86_400)
    assert not fresh.parts_of(date)
    assert fresh.parts_of(f"{date} at 20:26:01") == ["20:26:01"]


NOW = "\nnow = dt.datetime.now()\n"
LATE = {"epochs": "2", "factor": "2 if epoch.index and str(value) != (top / 'first').read_text() else 1"}
STAGED = "json.load(open(os.path.join(top, value)))"
FINISHED = {
    "uuid": ("uuid.uuid4(), uuid.uuid4().hex[:8]", {}, TOTAL, False),
    "drawn": ("os.urandom(4).hex()", {}, TOTAL, False),
    "folder": ("pathlib.Path(tempfile.mkdtemp(dir=top), 'log'), tempfile.mkdtemp(dir=top)", {}, TOTAL, False),
    "stamp": ("dl.once('id', uuid.uuid4), f'logs-{now:%Y%m%d-%H%M%S}'", {}, TOTAL, False),
    "in the steps": (
        "uuid.uuid4()",
        {"factor": "1 + (str(value) != (top / 'first').read_text())"},
        2 * TOTAL,
        True,
    ),
    "below the loop": (
        "uuid.uuid4()",
        {"result": "total.item() * (1 + (str(value) != (top / 'first').read_text()))"},
        TOTAL,
        False,
    ),
    "a late number": ("value", LATE, 3 * TOTAL, True),
    "a late text": ("f'schedule {value} of {uuid.uuid4()}'", LATE, 3 * TOTAL, True),
    "a late date": ("dt.date(2024, 5, value)", LATE, 3 * TOTAL, True),
    "a late time": ("dt.datetime.now()", LATE, 2 * TOTAL, False),
    "a late file": (
        "(top / (id := uuid.uuid4().hex)).write_text(str(value)) and id",
        {"epochs": "2", "factor": f"{STAGED} ** epoch.index"},
        3 * TOTAL,
        True,
    ),
}


@pytest.mark.parametrize(("value", "use", "expected", "is_trained_again"), FINISHED.values(), ids=FINISHED)
def test_a_finished_named_run_is_kept_with_its_own_values_only_if_just_fresh_ones_differ(
    cluster, value, use, expected, is_trained_again
):
    program = f"""import tempfile, uuid{NOW}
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

result = trained(2, resume=True, changed=["value"]) if again else trained(1)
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
    assert (cluster.work / "begun").read_text().split() == ["1", "2", "2", "3"]  # The file is not as it was.


LABELS = {
    "ctime": ("now.ctime()", True),
    "time of day": ("now.strftime('started at %H:%M:%S')", True),
    "another spelling": ("now.strftime('%d.%m.%Y %H.%M.%S')", True),
    "as a date is spelled": ("now.strftime('%H.%M.%S')", False),
    "a fixed time and an id": ("dl.once('at', lambda: time.strftime('%H:%M:%S')), os.urandom(4).hex()", True),
    "another time": ("time.ctime(time.time() - 7620)", False),  # In no time zone is that the present.
}


@pytest.mark.parametrize(("label", "goes_on"), LABELS.values(), ids=LABELS)
def test_a_label_with_the_time_of_day_does_not_stop_a_restarted_run(cluster, label, goes_on):
    program = f"""{NOW}
label, inner = ({label}), summing()
fit = lambda gang: label and inner(gang)
answer_refusals(), answer(*train_and_lose_machine(dl.range(100), fit, before_loss=lambda: time.sleep(2)))
"""
    found = answer_of(cluster, program)
    assert found == [4, 4950] if goes_on else "label is not the same" in found[0]


def test_a_reading_on_a_whole_millisecond_or_a_full_hour_is_a_label(monkeypatch):
    set_clock(monkeypatch, now := dt.datetime(2027, 1, 8, 2, 0, 5, tzinfo=dt.UTC), age_s=10)
    assert all(each.fresh for each in Parted([now.timestamp() - 0.001, "night-20270108-0200"]).values)


def test_a_number_inside_a_loops_variable_may_equal_the_process_id():
    assert places._plain(("shard", os.getpid())) == ["shard", str(os.getpid())]

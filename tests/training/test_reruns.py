"""A submitted program that is started again gets each call's own result, and repeats no finished work."""

import polars as pl
import pytest

from tests.data.engine.test_stopped_programs import kept
from tests.training.restarting import PRELUDE, answer_of


def test_calls_in_another_order_and_thread_get_their_own_results(cluster):
    program = """
from concurrent.futures import ThreadPoolExecutor

def trial(factor, rows):
    return dl.train(summing(factor), dl.range(rows).materialize(), workers=1).values[0][1]

if not again:
    trial(1, 10), trial(2, 10), trial(2, 20), lose_machine()
answer(*ThreadPoolExecutor(4).map(trial, [3, 2, 2, 1], [10, 20, 10, 10]))
"""
    assert answer_of(cluster, program) == [135, 380, 90, 45]
    assert (cluster.work / "begun").read_text().split() == ["1", "2", "2", "3"]


@pytest.mark.parametrize("has_once", [False, True])
def test_a_filter_on_the_clock_needs_once(cluster, has_once):
    program = f"now = {kept('dt.datetime.now()', has_once)}"
    program += """
answer_refusals()
if not again:
    times = [now + dt.timedelta(microseconds=number - 99) for number in range(400)]
    pl.DataFrame({"id": range(400), "at": times}).write_parquet(top / "rows.parquet")
rows = dl.read_parquet(top / "rows.parquet")
by_expression = rows.filter(c("at") > now, c("id") < 200).select("id")
by_function = rows.map_batches(lambda frame: frame.filter(c("at") > now), schema=rows.schema).select("id")
stored = rows.filter(c("at") > now, c("id") >= 300).select("id").materialize()
answer(*train_and_lose_machine(dl.concat([by_expression, by_function, stored])))
"""
    total = sum(range(100, 200)) + sum(range(100, 400)) + sum(range(300, 400))
    found = answer_of(cluster, program, "" if has_once else "would be refused after a restart. Keep now")
    assert found == [4, total] if has_once else "The checkpoint is kept. Keep now" in found[0]


def test_finished_writes_are_not_made_again(cluster):
    program = """
data = top / "data"
dl.range(100).write_parquet(data)
for factor in (2, 3):
    dl.read_parquet(data).select(c("id") * factor).write_parquet(data, overwrite=True)
answer(*train_and_lose_machine(dl.read_parquet(data)))
"""
    assert answer_of(cluster, program) == [4, 6 * sum(range(100))]


def test_a_write_is_made_again_if_its_files_are_gone_and_needed(cluster):
    program = """
shutil.rmtree(top / "cleared", ignore_errors=True)
dl.range(5).write_parquet(top / "cleared")
counts = [dl.read_parquet(top / "cleared").count()]
for rows in (10, 20, 30):
    dl.range(rows).write_parquet(top / "scratch", overwrite=True)
    counts.append(dl.read_parquet(top / "scratch").count())
lose_machine()
answer(*counts)
"""
    assert answer_of(cluster, program) == [5, 10, 20, 30]


def test_a_query_between_two_writes_in_place_gets_its_first_answer(cluster):
    program = """
data, sums = top / "data", []
if not again:
    data.mkdir(), pl.DataFrame({"id": [1]}).write_parquet(data / "0.parquet")
answer_refusals()
for factor in (2, 3):
    dl.read_parquet(data).select(c("id") * factor).write_parquet(data, overwrite=True)
    sums.append(dl.read_parquet(data).collect().item())
train_and_lose_machine(dl.range(100))
answer(*sums)
"""
    assert answer_of(cluster, program) == [2, 6]


def test_a_warm_start_loads_what_the_first_attempt_loaded(cluster):
    program = """
dl.train(summing(), dl.range(10), workers=1, name="nightly")
start = dl.load_checkpoint("nightly").state["total"].item()
result = dl.train(summing(start), dl.range(10), workers=1, name="nightly").values[0][1]
lose_machine()
answer(start, result)
"""
    assert answer_of(cluster, program) == [45, 45 * 45]


def test_a_model_that_starts_at_random_in_the_program_goes_on(cluster):
    pytest.importorskip("torch")
    program = """
import torch
model, plain = torch.nn.Linear(2, 2), summing()
summing = lambda: lambda gang: (gang.track(model=model), plain(gang))[1]
answer(*train_and_lose_machine(dl.range(100)))
"""
    assert answer_of(cluster, program) == [4, sum(range(100))]


def test_trials_that_differ_only_in_a_reference_are_not_mixed_up(cluster):
    program = """
def trial(factor):
    held = dl.put(factor)
    return dl.train(lambda gang: dl.get(held), workers=1).values[0]

results = [trial(factor) for factor in ([2, 1] if again else [1, 2])]
lose_machine()
answer(*results)
"""
    assert answer_of(cluster, program) == [2, 1]


def test_the_output_of_a_model_that_had_to_be_trained_anew_is_written_anew(cluster):
    program = """
_, model = dl.train(summing(2 if again else 1), dl.range(10), workers=1).values[0]
dl.range(1).select(c("id") + model).write_parquet(top / "scores")
lose_machine()
answer(model, dl.read_parquet(top / "scores").collect().item())
"""
    assert answer_of(cluster, program) == [90, 90]


STAGING = {
    "overwritten": "rows.write_parquet(stage, overwrite=True)",
    "cleared": "shutil.rmtree(stage, ignore_errors=True); rows.write_parquet(stage)",
    "copied": "rows.write_parquet(raw, overwrite=True); "
    "dl.read_parquet(raw).write_parquet(stage, overwrite=True)",
    "transformed": "rows.write_parquet(stage, overwrite=True); "
    "dl.read_parquet(stage).write_parquet(stage, overwrite=True)",
}


@pytest.mark.parametrize(
    ("staging", "days_done"), [("overwritten", 1), *((staging, 2) for staging in STAGING)]
)
def test_a_loop_that_skips_its_finished_days_trains_on_the_next_days_rows(cluster, staging, days_done):
    program = f"""
raw, stage, results = top / "raw", top / "stage", []
days = [dt.date(2024, 5, day) for day in (1, 2, 3)]
for day in days[{days_done}:] if again else days[:{days_done}]:
    rows = dl.range(10).select(c("id") * pl.lit(day).dt.day())
    {STAGING[staging]}
    results.append(dl.train(summing(), dl.read_parquet(stage), workers=1).values[0][1])
lose_machine()
answer(*results)
"""
    assert answer_of(cluster, program) == [45, 90, 135][days_done:]


def test_a_day_that_was_cut_off_between_two_writes_gets_its_own_rows(cluster):
    program = """
raw, stage = top / "raw", top / "stage"
for day in [3] if again else [1, 2, 3]:
    dl.range(10).select(c("id") * day).write_parquet(raw, overwrite=True)
    if day == 3:
        lose_machine()
    dl.read_parquet(raw).write_parquet(stage, overwrite=True)
answer(pl.read_parquet(stage / "*.parquet")["id"].sum())
"""
    assert answer_of(cluster, program) == [135]


@pytest.mark.parametrize("staging", ["overwritten", "transformed"])
def test_code_that_opens_a_reused_folder_itself_reads_each_rounds_rows(cluster, staging):
    program = f"""
stage, sums = top / "stage", []
for factor in (1, 2, 3):
    rows = dl.range(10).select(c("id") * factor)
    {STAGING[staging]}
    sums.append(pl.read_parquet(stage / "*.parquet")["id"].sum())
    if factor == 2:
        lose_machine()
answer(*sums)
"""
    assert answer_of(cluster, program) == [45, 90, 135]


@pytest.mark.parametrize(
    ("first_line", "began_at"),
    [
        ("", 4),
        ("rows = rows.with_columns(at=pl.lit(dt.datetime.now()))", None),
        ("rows = rows.with_columns(at=pl.lit(dl.once('now', dt.datetime.now)))", 4),
        ("one = dl.put(1); rows = rows.map_batches(lambda f: f * dl.get(one), schema=rows.schema)", 4),
        ("rows = rows if again else rows.select(c('id') * 2)", None),
    ],
    ids=["same", "clock", "kept clock", "reference", "other rows"],
)
def test_an_unfinished_run_goes_on_unless_its_input_is_written_anew(cluster, first_line, began_at):
    program = f"""
answer_refusals()
rows = dl.range(100)
{first_line}
rows.write_parquet(top / "stage", overwrite=True)
answer(*train_and_lose_machine(dl.read_parquet(top / "stage").select("id")))
"""
    found = answer_of(cluster, program)
    assert found == [began_at, sum(range(100))] if began_at else "Nothing was written" in found[0]


def test_cached_functions_of_the_program_reach_workers_and_tell_calls_apart(cluster):
    program = """
import functools

@functools.cache
def power(n):
    return base * power(n - 1) if n else 1

results = []
for base in [3, 2] if again else [2, 3]:
    rows = dl.range(1).map_batches(lambda frame: frame + power(1), schema={"id": pl.Int64})
    results.append(dl.train(lambda gang: (power(3), power.cache_info().maxsize), workers=1).values[0])
    assert rows.collect().item() == base
lose_machine()
answer(*results)
"""
    assert answer_of(cluster, program) == [[27, None], [8, None]]


@pytest.mark.parametrize("is_seeded_by_a_write", [False, True])
def test_a_loop_between_two_folders_applies_each_round_once(cluster, is_seeded_by_a_write):
    program = f"""
a, b = top / "a", top / "b"
if {is_seeded_by_a_write}:
    dl.range(2).write_parquet(a, overwrite=True)
elif not again:
    a.mkdir(), pl.DataFrame({{"id": [0, 1]}}).write_parquet(a / "0.parquet")
for step in range(5):
    dl.once(f"{{step}}", lambda: dl.read_parquet(a).select(c("id") * 2).write_parquet(b, overwrite=True))
    a, b = b, a
    if step == 3:
        lose_machine()
answer(dl.read_parquet(a).collect()["id"].sum())
"""
    assert answer_of(cluster, program) == [32]


SETTINGS = """
def is_done(day):
    return (top / f"done-{day}").exists()

def pending():
    return [day for day in (1, 2, 3) if not is_done(day)]

def finish(day):
    (top / f"done-{day}").touch()
    if day == 2:
        lose_machine()

def stage(day):
    pl.DataFrame({"id": [day]}).write_csv(top / "day.csv")

def stage_next():
    return pending() and not stage(pending()[0])

def record(result):
    with open(top / "results", "a") as results:
        print(result, file=results)
    finish(pending()[0])

def natively(gang):
    return pl.read_csv(top / "day.csv").item()

def by_python(gang):
    return int((top / "day.csv").read_text().split()[1])

def trained(fit=natively, rows=None):
    return dl.train(fit, rows, workers=1).values[0]
"""
SKIPPING_LOOPS = {
    "for": "for day in (1, 2, 3):\n    if not is_done(day): stage(day), record(trained())",
    "comprehension": "[(stage(day), record(trained())) for day in pending()]",
    "count": "for _ in range(len(pending())):\n    day = pending()[0]; stage(day), record(trained())",
    "no variable": "while stage_next(): record(trained())",
    "unrolled": "\n".join(f"if not is_done({day}): stage({day}), record(trained())" for day in (1, 2, 3)),
    "retries": "for _ in range(3):\n    if stage_next(): record(trained())",
    "library": "list(map(lambda day: (stage(day), record(trained())), pending()))",
    "opened": "list(iter(lambda: bool(stage_next() and not record(trained(by_python))), False))",
    "dataset": "for day in pending():\n    stage(day)\n"
    "    record(int(trained(summing(), dl.read_csv(top / 'day.csv'))[1]))",
    "write": "for day in pending():\n    stage(day)\n"
    "    dl.read_csv(top / 'day.csv').write_parquet(top / 'stage', overwrite=True)\n"
    "    record(dl.read_parquet(top / 'stage').collect().item())",
}


@pytest.mark.parametrize("loop", SKIPPING_LOOPS)
def test_rounds_that_differ_only_in_a_file_get_their_own_results(cluster, loop):
    program = f"{SETTINGS}{SKIPPING_LOOPS[loop]}\nanswer(*(top / 'results').read_text().split())"
    assert answer_of(cluster, program) == ["1", "2", "3"]


def test_finished_rounds_that_read_a_file_are_not_trained_again(cluster):
    program = """
def fit(gang):
    return summing(by_python(gang))(gang)[1]

results = []
for day in (1, 2, 3):
    began = time.perf_counter()
    stage(day), print(time.perf_counter() - began)
    results.append(trained(fit, dl.range(10)))
results.append(trained(fit, dl.range(20)))
stage(7), lose_machine()
answer(*results)
"""
    assert answer_of(cluster, SETTINGS + program) == [45, 90, 135, 570]
    assert (cluster.work / "begun").read_text().split() == ["1", "2", "3", "3"]


@pytest.mark.parametrize("file_clock_lag_s", [0, 0.3])
def test_a_result_that_was_saved_over_the_runs_input_is_not_trained_on(cluster, file_clock_lag_s):
    program = f"""
import types
from drumline.training.reruns import calls
calls.time = types.SimpleNamespace(time=lambda: time.time() + {file_clock_lag_s})
if not again:
    stage(1)
answer_refusals()
stage(result := trained(lambda gang: by_python(gang) + 1))
time.sleep(0.1), lose_machine()
answer(result)
"""
    [refusal] = answer_of(cluster, SETTINGS + program)
    assert "day.csv has changed since a run that read it ended" in refusal


IN_PLACE = {
    "scanned": "dl.read_parquet(data).select(c('id') * 2).write_parquet(data, overwrite=True)",
    "materialized": "dl.read_parquet(data).select(c('id') * 2).materialize()"
    ".write_parquet(data, overwrite=True)",
    "collected": "dl.from_polars(dl.read_parquet(data).collect() * 2).write_parquet(data, overwrite=True)",
    "two folders": "dl.read_parquet(data).select(c('id') * 2).write_parquet(top / 'b', overwrite=True), "
    "dl.read_parquet(top / 'b').write_parquet(data, overwrite=True)",
}


@pytest.mark.parametrize("kind", ["collected", "two folders"])
@pytest.mark.parametrize("first", ["data.exists() or ", ""], ids=["skipped", "repeated"])
def test_rounds_in_place_that_the_program_skips_are_made_once(cluster, kind, first):
    program = f"""
data = top / "data"
{first}dl.range(2).write_parquet(data, overwrite=True)
for day in pending():
    {IN_PLACE[kind]}
    finish(day)
answer(*dl.read_parquet(data).collect()["id"])
"""
    assert answer_of(cluster, SETTINGS + program) == [0, 8]


@pytest.mark.parametrize("kind", ["scanned", "materialized"])
def test_equal_rounds_in_place_are_refused_in_the_first_attempt(cluster, kind):
    program = f"""
dl.range(2).write_parquet(data := top / "data", overwrite=True)
for day in pending():
    {IN_PLACE[kind]}
    finish(day)
"""
    job = cluster.cli("submit", cluster.write(PRELUDE + SETTINGS + program), "--", cluster.work, check=False)
    assert "made the same write over its own input" in job.output and "started again" not in job.output
    assert pl.read_parquet(cluster.work / "data")["id"].sum() == 2


@pytest.mark.parametrize("days", ["pending()", "(1, 2, 3)"], ids=["skipping", "from the top"])
def test_each_write_in_place_under_a_key_is_applied_once(cluster, days):
    program = f"""
def double(day):
    {IN_PLACE["scanned"]}
    if day == 2:  # It is committed, but `once` has no record of it.
        lose_machine()

dl.range(2).write_parquet(data := top / "data", overwrite=True)
for day in {days}:
    dl.once(f"day {{day}}", lambda: double(day))
    (top / f"done-{{day}}").touch()
answer(*dl.read_parquet(data).collect()["id"])
"""
    assert answer_of(cluster, SETTINGS + program) == [0, 8]


def test_a_write_that_undoes_one_under_a_key_is_noticed(cluster):
    program = f"""
answer_refusals()
dl.range(3 if again else 2).write_parquet(data := top / "data", overwrite=True)
dl.once("double", lambda: {IN_PLACE["scanned"]})
lose_machine(), answer("no refusal")
"""
    [refusal] = answer_of(cluster, program)
    assert "undid what once('double') had written" in refusal


ONE_ROUND_PER_START = {
    "native read": "day = pending()[0]\nstage(day)\nresult = trained()",
    "dataset": "stage(pending()[0])\nresult = trained(summing(), dl.read_csv(top / 'day.csv'))[1]",
    "native folder": "(top / 'in').mkdir(exist_ok=True)\n"
    "pl.DataFrame({'id': pending()[:1]}).write_parquet(top / 'in' / f'{len(sys.argv)}.parquet')\n"
    "result = trained(lambda gang: pl.read_parquet(top / 'in').item())",
    "write": "stage(pending()[0])\ndl.read_csv(top / 'day.csv').write_parquet(top / 'out', overwrite=True)\n"
    "result = dl.read_parquet(top / 'out').collect().item()",
    "write with a key": "stage(day := pending()[0])\nrows = dl.read_csv(top / 'day.csv')\n"
    "dl.once(f'day {day}', lambda: rows.write_parquet(top / 'out', overwrite=True))\n"
    "result = dl.read_parquet(top / 'out').collect().item()",
}


@pytest.mark.parametrize("kind", ONE_ROUND_PER_START)
def test_a_program_that_does_one_round_per_start_gets_the_next_rounds_result(cluster, kind):
    program = f"{ONE_ROUND_PER_START[kind]}\nfinish(1), lose_machine(), answer(result)"
    [found] = answer_of(cluster, f"{SETTINGS}answer_refusals()\n{program}")
    assert "has rows from a file that has changed" in found if kind == "write" else found == 2


def test_a_round_loads_the_checkpoint_of_the_rounds_that_were_skipped(cluster):
    program = """
for day in pending():
    start = dl.load_checkpoint("daily").state["total"].item() if day > 1 else 1
    dl.train(summing(start), dl.range(3).with_columns(day=day), workers=1, name="daily")
    finish(day)
answer(dl.load_checkpoint("daily").state["total"].item())
"""
    assert answer_of(cluster, SETTINGS + program) == [27]


def test_so_does_one_that_has_the_rows_of_the_last(cluster):
    program = """
answer_refusals()
for day in pending():
    start = dl.load_checkpoint("daily").state["total"].item() if day > 1 else 1
    dl.train(summing(start), dl.range(3), workers=1, name="daily")
    finish(day)
answer(dl.load_checkpoint("daily").state["total"].item())
"""
    assert answer_of(cluster, SETTINGS + program) == [27]


@pytest.mark.parametrize(
    "call", ["summing(), init_from='daily'", "summing(dl.load_checkpoint('daily').state['total'].item())"]
)
def test_a_round_is_not_started_from_its_own_result(cluster, call):
    program = f"""
answer_refusals()
if not again:
    dl.train(summing(), dl.range(10), workers=1, name="daily")
dl.train({call}, data=dl.range(20), workers=1, name="daily")
lose_machine(), answer(dl.load_checkpoint("daily").run)
"""
    assert answer_of(cluster, program) == ["r2"]

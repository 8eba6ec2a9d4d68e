"""The rules that make a submitted program's attempts alike: listings, seeds, refs, names and `once`."""

import json

import polars as pl
import pytest

import drumline as dl
from tests.data.engine.test_stopped_programs import kept
from tests.training.restarting import PRELUDE, answer_of

TOTAL = sum(range(100))
LAKE = """
lake = top / "lake"

def land(name, ids):
    lake.mkdir(exist_ok=True), pl.DataFrame({"id": ids}).write_parquet(lake / f"{name}.parquet")

if not again:
    land("first", range(100))
rows = dl.read_parquet(lake)
"""


@pytest.mark.parametrize(
    "staging", ["", "rows.write_parquet(top / 'stage'); rows = dl.read_parquet(top / 'stage')"]
)
def test_an_unfinished_run_keeps_each_listing_that_led_to_it(cluster, staging):
    program = f"""{LAKE}
largest = rows.select(c("id").max()).collect().item()
if not again:
    land("second", [1000])
rows = rows.select(c("id") + largest)
{staging}
result = train_and_lose_machine(rows, before_loss=lambda: land("third", [5000]))
answer(*result, dl.read_parquet(lake).count())
"""
    assert answer_of(cluster, program) == [4, TOTAL + 1000 + 101 * 99, 102]


def test_a_side_that_was_sent_to_a_task_has_the_files_of_the_unfinished_run(cluster):
    program = f"""{LAKE}
import os; os.environ["DRUMLINE_DATASET_VERSION"] = "5"
training, held_out = rows.random_split([0.5, 0.5])
unseen = dl.get(dl.remote(lambda side: side.collect()["id"].sum()).remote(held_out))
began_at, seen = train_and_lose_machine(training, before_loss=lambda: land("early", [5000]))
answer(began_at, seen + unseen)
"""
    assert answer_of(cluster, program) == [4, TOTAL]


@pytest.mark.parametrize("has_once", [False, True])
def test_what_was_fitted_on_a_time_needs_once(cluster, has_once):
    program = f"now = {kept('dt.datetime.now()', has_once)}"
    program += """
answer_refusals()
if not again:
    times = [now + dt.timedelta(microseconds=number - 99) for number in range(400)]
    pl.DataFrame({"id": range(400), "at": times}).write_parquet(top / "rows.parquet")
rows = dl.read_parquet(top / "rows.parquet").filter(c("at") <= now).select("id")
scaler = dl.Scaler.fit(rows, "id")
answer(train_and_lose_machine(scaler.transform(rows))[0], scaler.mean["id"])
"""
    found = answer_of(cluster, program)
    assert found == [4, 49.5] if has_once else "The checkpoint is kept. Keep now" in found[0]


def test_an_unfinished_run_whose_file_was_replaced_is_refused(cluster):
    program = f"{LAKE}\nanswer(*train_and_lose_machine(rows, before_loss=lambda: land('first', [1] * 50)))"
    assert "its data or options are not the same" in answer_of(cluster, f"answer_refusals()\n{program}")[0]


def test_an_unfinished_run_goes_on_with_an_equal_copy_of_the_same_size_and_time(cluster):
    program = f"""{LAKE}
def replace():
    was = os.stat(lake / "first.parquet")
    os.rename(lake, top / "old"), land("first", range(100))
    os.utime(lake / "first.parquet", ns=(was.st_atime_ns, was.st_mtime_ns))

answer(*train_and_lose_machine(rows, before_loss=replace))
"""
    assert answer_of(cluster, program) == [4, TOTAL]


@pytest.mark.parametrize("factor", [1, 2])
def test_an_unfinished_run_goes_on_unless_a_rewritten_file_has_changed(cluster, factor):
    program = f"""
pl.DataFrame({{"factor": [{factor} if again else 1]}}).write_csv(top / "settings.csv")
fit = lambda gang: summing(pl.read_csv(top / "settings.csv")["factor"].item())(gang)
answer_refusals(), answer(*train_and_lose_machine(dl.range(100), fit, name=None))
"""
    found = answer_of(cluster, program)
    assert found == [4, TOTAL] if factor == 1 else "settings.csv has changed" in found[0]


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ("land('late', [1000])", TOTAL + 1000),
        (
            "was = os.stat(lake / 'first.parquet'); os.rename(lake, top / 'old'); land('first', range(100)); "
            "os.utime(lake / 'first.parquet', ns=(was.st_atime_ns, was.st_mtime_ns))",
            TOTAL,
        ),
    ],
    ids=["late file", "same size and time"],
)
def test_a_finished_run_answers_only_on_the_same_bytes(cluster, change, expected):
    program = f"""{LAKE}
_, total = dl.train(summing(), rows, workers=1, name="night").values[0]
if not again:
    {change}
lose_machine(), answer(total)
"""
    assert answer_of(cluster, program) == [expected]
    assert (cluster.work / "begun").read_text().split() == ["1"] * (1 + (expected != TOTAL))


def test_the_attempts_of_a_job_draw_the_same_numbers_and_another_job_others(cluster):
    program = """
import random
draws = [random.random(), np.random.rand(), pl.int_range(10**6, eager=True).sample(3).to_list()]
(top / f"draws {again}").write_text(json.dumps(draws))
lose_machine(), answer(*draws)
"""
    draws = answer_of(cluster, program)
    assert str(draws) == (cluster.work / "draws False").read_text()
    other = cluster.cli("submit", cluster.write("import random; print('drew', random.random())")).output
    assert "drew 0." in other and str(draws[0]) not in other


def test_a_ref_in_a_plan_or_a_function_counts_by_its_content(cluster):
    program = """
two = dl.remote(lambda: time.sleep(0.3) or 2).remote()
rows = dl.range(100).map_batches(lambda frame: frame * dl.get(two), schema={"id": pl.Int64})
answer(*train_and_lose_machine(rows, lambda gang: summing(dl.get(two))(gang), name=None))
"""
    assert answer_of(cluster, program) == [4, 4 * TOTAL]


def test_a_name_keeps_its_first_answer_when_another_job_has_trained_it_since(cluster):
    program = """
import subprocess

def in_another_job(number):
    code = f"import drumline as dl; dl.train(lambda gang: gang.track(n=[{number}]), workers=1, name='base')"
    again or subprocess.run([sys.executable, "-c", code], check=True)

in_another_job(1)
first = dl.load_checkpoint("base").state["n"]
in_another_job(2)
lose_machine(), (top / "loaded").write_text(str(first + dl.load_checkpoint("base").state["n"]))
"""
    cluster.cli("submit", cluster.write(PRELUDE + program), "--", cluster.work)
    assert (cluster.work / "loaded").read_text() == "[1, 2]"


@pytest.mark.parametrize(
    "load",
    [
        "dl.get(dl.remote(total).remote())",
        "dl.range(1).map_batches(lambda rows: rows + total()).collect().item()",
    ],
    ids=["task", "query"],
)
def test_a_worker_does_not_get_a_run_that_the_program_has_yet_to_come_to(cluster, load):
    program = f"""
total = lambda: dl.load_checkpoint("daily").state["total"][0]
code = "import drumline as dl; dl.train(lambda gang: gang.track(total=[1]), workers=1, name='daily')"
again or subprocess.run([sys.executable, "-c", code], check=True)
before = {load}
dl.train(summing(2), dl.range(3), workers=1, name="daily")
lose_machine(), answer(before, {load})
"""
    cluster.cli("submit", cluster.write(f"{PRELUDE}import subprocess{program}"), "--", cluster.work)
    assert json.loads((cluster.work / "answer").read_text()) == [1, 6]


def test_the_functions_of_one_query_all_get_the_same_run(cluster):
    program = """
import subprocess

def in_another_job(number):
    code = f"import drumline as dl; dl.train(lambda gang: gang.track(n=[{number}]), workers=1, name='base')"
    subprocess.run([sys.executable, "-c", code], env=environment, check=True)

def load_twice(rows):
    first = dl.load_checkpoint("base").state["n"]
    in_another_job(2)
    return pl.DataFrame({"n": first + dl.load_checkpoint("base").state["n"]})

environment = dict(os.environ)
in_another_job(1)
answer(*(each for way in [object()] * 2 for each in dl.range(1).map_batches(load_twice).collect()["n"]))
"""
    cluster.cli("submit", cluster.write(PRELUDE + program), "--", cluster.work)
    assert (cluster.work / "answer").read_text() == "[1, 1, 2, 2]"


def test_what_a_thread_saw_of_a_running_run_is_not_given_again(cluster):
    program = 'train_and_lose_machine(dl.range(100)), answer(dl.load_checkpoint("held").step)'
    assert answer_of(cluster, program) == [10]


WARM_ROUNDS = """
def one_round(day):
    start = dl.load_checkpoint("daily").state["total"].item()
    dl.train(summing(start * day), dl.range(3), workers=1, name="daily")

dl.once("base", lambda: dl.train(summing(), dl.range(3), workers=1, name="daily").steps)
answer_refusals()
"""


def test_warm_started_rounds_under_keys_each_start_from_the_last(cluster):
    program = f"""{WARM_ROUNDS}
for day in (1, 2, 3):
    dl.once(f"day {{day}}", lambda: (one_round(day), day == 2 and lose_machine()))
answer(dl.load_checkpoint("daily").state["total"].item())
"""
    assert answer_of(cluster, program) == [3**4 * 6]
    assert len((cluster.work / "begun").read_text().split()) == 4


def test_a_load_below_a_skipped_round_gets_that_rounds_run(cluster):
    program = f"""{WARM_ROUNDS}
first = dl.load_checkpoint("daily").state["total"].item()
again or dl.train(summing(first), dl.range(3), workers=1, name="daily")
lose_machine(), answer(first, dl.load_checkpoint("daily").state["total"].item())
"""
    assert answer_of(cluster, program) == [3, 9]


def test_a_round_that_may_be_meant_to_start_from_a_skipped_one_is_refused(cluster):
    [refusal] = answer_of(cluster, f"{WARM_ROUNDS}\none_round(2 if again else 1), lose_machine(), answer('')")
    assert "may follow that run or replace it" in refusal


def test_a_load_below_the_skipped_rounds_does_not_get_the_first_rounds_answer(cluster):
    program = f"""{WARM_ROUNDS}
for day in [] if again else [1, 2]:
    one_round(day)
lose_machine(), answer(dl.load_checkpoint("daily").state["total"].item())
"""
    assert answer_of(cluster, program) == [54]


def test_a_later_round_does_not_get_the_checkpoint_that_a_skipped_one_loaded(cluster):
    program = f"""{WARM_ROUNDS}
for day in [2] if again else [1]:
    start = dl.load_checkpoint("daily").state["total"].item()
    day == 1 and dl.train(summing(start), dl.range(3), workers=1, name="daily")
lose_machine(), answer(start)
"""
    assert answer_of(cluster, program) == [9]


def test_once_records_its_largest_results_in_any_number(cluster):
    program = """
results = [dl.once(str(key), lambda: (again, bytes(760 << 10))) for key in range(30)]
lose_machine(), answer(*{(was_again, len(data)) for was_again, data in results})
"""
    assert answer_of(cluster, program) == [[False, 760 << 10]]


def test_once_records_results_and_not_errors(cluster):
    program = """
def drawn(fails=False):
    with open(top / "called", "a") as called:
        print("call", file=called)
    return 1 / 0 if fails else np.array([os.getpid()])

try:
    dl.once("retried", lambda: drawn(fails=not again))
except ZeroDivisionError:
    pass
pid = dl.once("pid", drawn)
pid += 0
refusals = []
for result in (dl.put(1), bytes(2**20)):
    try:
        dl.once("refused", lambda: result)
    except dl.PicklingError as error:
        refusals.append(str(error))
lose_machine()
answer(pid.item() != os.getpid(), dl.once("retried", drawn).item() == os.getpid(), *refusals)
"""
    is_old, is_new, of_ref, of_size = answer_of(cluster, program)
    assert is_old and is_new and "holds a ref" in of_ref and "records at most 786,432" in of_size
    assert len((cluster.work / "called").read_text().split()) == 3


def test_once_needs_no_cluster_in_a_program_that_was_not_submitted(tmp_path):
    assert [dl.once(str(tmp_path), lambda: number) for number in (1, 2)] == [1, 1]  # noqa: B023
    with pytest.raises(TypeError, match="takes a string and a function"):
        dl.once("key", 1)


def test_a_run_on_an_included_table_goes_on(cluster):
    pl.DataFrame({"id": range(100)}).write_csv(table := cluster.work / "table.csv")
    program = "answer(*train_and_lose_machine(dl.read_csv(pathlib.Path(__file__).with_name('table.csv'))))"
    cluster.cli("submit", f"--include={table}", cluster.write(PRELUDE + program), "--", cluster.work)
    assert json.loads((cluster.work / "answer").read_text())[0] == 4


def test_a_retry_keeps_its_run_on_an_included_table_until_that_is_edited(cluster):
    program = """
rows = dl.read_csv(pathlib.Path(__file__).with_name("table.csv"))
import os; os.environ["DRUMLINE_DATASET_VERSION"] = "5"
part, rest = rows.random_split([0.5, 0.5])
count = part.count() + dl.get(dl.remote(lambda: rest.count()).remote())
result = dl.train(summing(), rows, workers=1, name="night")
answer(count, result.values[0][1], dl.load_checkpoint("night").run), sys.exit(3)
"""
    script, found = cluster.write(PRELUDE + program), []
    for value in 1, 1, 2:
        pl.DataFrame({"id": [value] * 10}).write_csv(table := cluster.work / "table.csv")
        cluster.cli("submit", "--key=night", f"--include={table}", script, "--", cluster.work, check=False)
        found.append(json.loads((cluster.work / "answer").read_text()))
    assert found == [[10, 10, "r1"], [10, 10, "r1"], [10, 20, "r2"]]

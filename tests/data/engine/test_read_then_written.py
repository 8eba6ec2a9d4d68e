"""A restart does not take what the program wrote further down, or another job since, for its own input."""

import polars as pl
import pytest

from tests.data.engine.test_backfills import arrive, rows_in
from tests.data.engine.test_open_restart_bugs import is_refused, seen
from tests.data.engine.test_stopped_programs import retry, run
from tests.training.test_rerun_gaps import open_bug

HELPERS = """import shutil, subprocess
def another_job_appends(name):
    rows = "dl.concat([dl.read_parquet(at), dl.range(1).select(v=pl.col('id') + 9)])"
    code = f"import drumline as dl, polars as pl; at = '{HERE / name}'; {rows}"
    code += ".write_parquet(at, overwrite=True)"
    if is_first("appended"):
        subprocess.run([sys.executable, "-c", code], check=True, env=WITHOUT_JOB)

WITHOUT_JOB = {name: value for name, value in os.environ.items() if name != "DRUMLINE_JOB"}

def total(gang):
    gang.track(w=(w := np.zeros(1)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            w += batch["v"]
    return w.item()
"""
APPEND = 'append(read("in"), "out")'
NEW_DAY = 'write(read("in"), "days/day=3")'


@pytest.fixture
def restart(shared_cluster, tmp_path):
    arrive(tmp_path, a=[1])
    for folder, value in ("out", 5), ("days/day=1", 10), ("plain/monday", 10):
        pl.DataFrame({"v": [value]}).write_parquet(tmp_path / folder / "old.parquet", mkdir=True)
    return lambda above, below="", way="loss": run(
        shared_cluster, tmp_path, f"{HELPERS}{above}\npoint('lost')\n{below}", way, "lost"
    )


@pytest.mark.parametrize(
    "source, new", [("days", "days/day=3"), ("plain/*/*.parquet", "plain/tuesday")], ids=["hive", "plain"]
)
def test_a_new_partition_is_not_emptied_by_a_read_above_it(restart, tmp_path, source, new):
    job = restart(f'write(read("in").filter(~c("v").is_in(values("{source}"))), "{new}")')
    assert is_refused(job) and pl.read_parquet(tmp_path / new)["v"].to_list() == [1], job.output


def test_nor_below_a_run_that_starts_anew_on_it(restart, tmp_path):
    new = 'write(read("in").filter(~c("v").is_in(values("days"))), "days/day=3")'
    job = restart(f'dl.train(total, read("days"), workers=1); {new}')
    assert is_refused(job) and pl.read_parquet(tmp_path / "days/day=3")["v"].to_list() == [1], job.output


@open_bug("a read that filters the partition out, or follows its skipped write, looks the same")
@pytest.mark.parametrize(
    "use",
    ['values("days")', '[*map(int, dl.train(total, read("days"), workers=1).values)]'],
    ids=["a query", "a run"],
)
def test_a_read_above_a_new_partition_does_not_see_it(restart, tmp_path, use):
    job = restart(f'seen["v"] = {use}; {NEW_DAY}')
    assert job.returncode or seen(tmp_path) == {"v": [10]}


@pytest.mark.parametrize(
    "above, below",
    [
        ('dl.get(dl.remote(lambda: dl.train(total, read("out"), workers=1).values).remote()); ' + APPEND, ""),
        (f'dl.train(total, read("out"), workers=1)\ndl.train(lambda gang: {APPEND}, workers=1)', ""),
        (f'[*read("out").iter_batches()]; {APPEND}', ""),
        ('old = read("out").materialize(); write(read("in"), "out")', 'write(old, "archive")'),
        (
            'new = read("in").join(read("out"), on="v", how="anti").materialize(); append(new, "out")',
            "new.count()",
        ),
        (
            'dl.train(total, read("out"), workers=1); append(read("in"), "out"); another_job_appends("out")',
            "",
        ),
    ],
    ids=[
        "a task's run",
        "above a run's append",
        "batches",
        "held above an overwrite",
        "held above an append",
        "under another job's append",
    ],
)
def test_rows_from_further_down_are_refused(restart, above, below):
    assert "above a write" in (job := restart(above, below)).output and job.returncode, job.output


@open_bug("the run's files are gone")
def test_a_run_is_kept_above_an_append_to_its_table(restart):
    job = restart('dl.train(total, read("out"), workers=1); append(read("in"), "out")')
    assert not job.returncode, job.output


def test_a_query_keeps_its_answer_under_another_jobs_append(restart, tmp_path):
    job = restart('seen["old"] = values("out"); append(read("in"), "out"); another_job_appends("out")')
    assert not job.returncode and seen(tmp_path) == {"old": [5]}, job.output
    assert rows_in(tmp_path) == [1, 5, 9]


@pytest.mark.parametrize("way", ["loss", pytest.param("retry", marks=open_bug("it may be meant to mend it"))])
def test_an_overwrite_is_not_made_again_over_another_jobs_append(restart, tmp_path, way):
    job = restart('write(read("in"), "out"); another_job_appends("out")', way=way)
    assert is_refused(job) and rows_in(tmp_path) == [1, 9], job.output


@open_bug("the program might start that child again")
def test_nor_over_the_append_of_a_child_that_a_mark_skips(restart, tmp_path):
    restart('WITHOUT_JOB = os.environ; write(read("in"), "out"); another_job_appends("out")')
    assert rows_in(tmp_path) == [1, 9]


def test_nor_is_a_tasks_over_its_programs_append(shared_cluster, tmp_path):
    program = f"""import drumline as dl, os, pathlib, time
top = pathlib.Path("{tmp_path}")

def task():
    dl.range(2).select(v="id").write_parquet(top / "out", overwrite=True)
    if not (top / "written").exists():
        (top / "written").touch()
        while not (top / "appended").exists():
            time.sleep(0.02)
        os._exit(1)

ref = dl.remote(task).remote()
while not (top / "written").exists():
    time.sleep(0.02)
rows = dl.concat([dl.read_parquet(top / "out"), dl.range(1).select(v="id")])
rows.write_parquet(top / "out", overwrite=True)
(top / "appended").touch(), dl.get(ref)
"""
    shared_cluster.run(program)
    assert rows_in(tmp_path) == [0, 0, 1]


@pytest.mark.parametrize(
    "rows",
    ['read("in").with_columns(c("v") * factor())', 'read("in").map_batches(lambda rows: rows * factor())'],
    ids=["by the program", "by a function"],
)
def test_an_overwrite_is_not_made_again_from_a_file_that_was_saved_below_it(restart, tmp_path, rows):
    (tmp_path / "factor").write_text("2")
    above = f"""factor = lambda: int((HERE / "factor").read_text())
write({rows}, "out"), (HERE / "factor").write_text("3")"""
    assert is_refused(job := restart(above)) and rows_in(tmp_path) == [2], job.output


@open_bug("the write might as well have taken its window from the clock")
def test_nor_from_a_watermark_in_a_database(restart, tmp_path):
    above = """import sqlite3
marks = sqlite3.connect(HERE / "db", isolation_level=None)
[mark] = marks.execute("pragma user_version").fetchone()
write(read("in").filter(c("v") > mark), "out"), marks.execute("pragma user_version = 1")"""
    restart(above)
    assert rows_in(tmp_path) == [1]


@pytest.mark.parametrize("has_grown", [False, True])
def test_an_append_is_kept_only_with_the_table_that_its_function_read(restart, tmp_path, has_grown):
    above = f"""if not is_first("began") and {has_grown}:
    shutil.copy(*HERE.glob("in/*"), HERE / "in/b.parquet")
write(read("in"), "side")
look_up = lambda _: pl.read_parquet(HERE / "side/*.parquet").sum()
append(dl.range(1).map_batches(look_up, schema=dict(v=pl.Int64)), "out")"""
    job = restart(above)
    assert bool(is_refused(job)) == bool(job.returncode) == has_grown, job.output
    assert rows_in(tmp_path) == [1, 5]


@open_bug("a file that is made anew may differ only in a time")
def test_or_with_the_file(restart, tmp_path):
    above = """(HERE / "rate").write_text("1" if is_first("began") else "2")
rate = lambda _: pl.DataFrame(dict(v=[int((HERE / "rate").read_text())]))
append(dl.range(1).map_batches(rate, schema=dict(v=pl.Int64)), "out")"""
    assert is_refused(restart(above)) or rows_in(tmp_path) == [2, 5]


ARRIVES = 'is_first("began") or pl.DataFrame(dict(v=[2])).write_parquet(HERE / "in/b.parquet")\n'
FETCHES = 'shutil.copytree(HERE / "in", HERE / "copy", copy_function=shutil.copy, dirs_exist_ok=True)\n'
TODAYS = 'pl.DataFrame(dict(v=[5])).write_parquet(HERE / "in/today.parquet")\n'
NEW = 'new = read({}).join(read("out"), on="v", how="anti")\n'
BY_QUERY = 'append(dl.from_polars(new.collect()), "out")'
BY_WRITE = 'write(new, "new"); append(read("new"), "out")'
MERGES = {
    "a query": NEW.format("'in'") + BY_QUERY,
    "a staged query": 'write(read("in"), "staged")\n' + NEW.format("'staged'") + BY_QUERY,
    "a staged write": 'write(read("in"), "staged")\n' + NEW.format("'staged'") + BY_WRITE,
}


@pytest.mark.parametrize("merge", MERGES.values(), ids=MERGES)
def test_an_old_merge_does_not_stand_for_input_that_has_grown(restart, tmp_path, merge):
    job = restart(ARRIVES + merge)
    assert is_refused(job) and rows_in(tmp_path) == [1, 5], job.output


def test_nor_for_a_file_that_has_grown_in_place(restart, tmp_path):
    (tmp_path / "inbox.csv").write_text("v\n1\n")
    pl.DataFrame({"v": [5]}).write_csv(tmp_path / "inbox-old.csv")
    above = """is_first("began") or (HERE / "inbox.csv").write_text("v\\n1\\n2\\n")
new = dl.read_csv(HERE / "inbox*.csv").join(read("out"), on="v", how="anti")
"""
    job = restart(above + BY_QUERY)
    assert is_refused(job) and rows_in(tmp_path) == [1, 5], job.output


@pytest.mark.parametrize(
    "merge",
    [*MERGES.values(), FETCHES + NEW.format("'copy'") + BY_QUERY, TODAYS + MERGES["a query"]],
    ids=[*MERGES, "a query of files that are fetched again", "or just one of them"],
)
def test_it_stands_for_the_same_input(restart, tmp_path, merge):
    assert not (job := restart(merge)).returncode and rows_in(tmp_path) == [1, 5], job.output


@open_bug("another job's table may be one that the program only looks up")
def test_nor_for_a_partition_that_another_job_has_added(restart, tmp_path):
    code = f"import drumline as dl; dl.range(1).select(v='id').write_parquet('{tmp_path}/in/late')"
    above = f'is_first("began") or subprocess.run([sys.executable, "-c", {code!r}], env=WITHOUT_JOB)\n'
    assert restart(above + MERGES["a query"]).returncode or rows_in(tmp_path) == [0, 1, 5]


@open_bug("nothing shows that the answer is only printed")
def test_a_count_of_the_table_and_its_grown_input_may_be_printed(restart):
    job = restart(f'{ARRIVES}print(dl.concat([read("out"), read("in")]).count()); {APPEND}')
    assert not job.returncode, job.output


@open_bug("the call is taken for the oldest of its writes, so the newer one stays ahead")
def test_a_second_restart_passes_a_write_that_the_first_made_again(shared_cluster, tmp_path):
    arrive(tmp_path, a=[1])
    program = f"""{ARRIVES.replace(" or ", ' or is_first("came") and ')}write(read("in"), "table")
write(read("table"), "copy"), point("first")
append(dl.range(1).select(v="id"), "table"), point("second")
seen["v"] = values("copy")
"""
    job = run(shared_cluster, tmp_path, program, "loss", "first second")
    assert not job.returncode, job.output


@open_bug("an answer has no record of what its functions used")
def test_a_retry_keeps_no_answer_past_an_edit_of_its_functions_file(restart, tmp_path):
    above = f"""(HERE / "rate").write_text("1" if is_first("began") else "2")
seen["v"] = read("out").map_batches(lambda rows: rows * int((HERE / "rate").read_text())).collect().item()
{APPEND}"""
    assert is_refused(restart(above, way="retry")) or seen(tmp_path) == {"v": 10}


def test_a_file_of_progress_does_not_keep_grown_input_from_being_staged(restart, tmp_path):
    (tmp_path / "status").write_text("")
    above = f"""{ARRIVES}status = (HERE / "status").read_text()
write(dl.read_parquet(sorted(HERE.glob("in/*"))), "out"), (HERE / "status").write_text(status + "staged")"""
    assert not (job := restart(above)).returncode and rows_in(tmp_path) == [1, 2], job.output


@open_bug("nothing shows that the merge gives the same rows twice")
def test_merged_rows_may_be_used_after_they_have_replaced_their_table(restart):
    above = 'rows = dl.concat([read("out"), read("in")]).unique().materialize(); write(rows, "out")'
    assert not (job := restart(above, "rows.count()")).returncode, job.output


@open_bug("equal expressions on two lines count as one place")
def test_a_query_below_a_skipped_append_sees_its_rows(restart, tmp_path):
    above = f"""if is_first("appended"):
    values("out"), {APPEND}
seen["v"] = values("out")"""
    assert restart(above).returncode or seen(tmp_path) == {"v": [1, 5]}


SOUND = {
    "a partition that is skipped": f'(HERE / "days/day=3").exists() or {NEW_DAY}; seen["v"] = values("days")',
    "a query above and below a skipped partition": f"""known = lambda: values("days")
(HERE / "days/day=3").exists() or (known(), {NEW_DAY})
seen["v"] = known()""",
    "a run on the earlier days": f"""dl.train(total, read("days").filter(c("day") < 3), workers=1); {NEW_DAY}
seen["v"] = values("days")""",
    "a task's query after a command": """os.system("true")
old = dl.get(dl.remote(lambda: values("plain/monday")).remote())
append(read("in"), "plain/monday"); seen["v"] = [1, *old]""",
    "held rows for their own table": """os.system("true")
rows = dl.concat([read("in"), read("plain/monday")]).materialize()
write(rows, "plain/monday"); seen["v"] = values("plain/monday")""",
    "the next missing day": """while (day := read("days").select(c("day").max()).collect().item() + 1) < 4:
    write(read("in").with_columns(c("v") * (day - 2)), f"days/day={day}"), day == 2 and point("lost")
seen["v"] = values("days")[1:]""",
    "a summary above a new partition": f"""write(read("days").select("v"), "summary"); {NEW_DAY}
seen["v"] = values("in") + values("summary")""",
}


@pytest.mark.parametrize("program", SOUND.values(), ids=SOUND)
def test_a_sound_night_goes_on(restart, tmp_path, program):
    assert not (job := restart(program)).returncode and seen(tmp_path) == {"v": [1, 10]}, job.output


@pytest.mark.parametrize("is_mended", [False, True])
def test_a_retry_follows_a_file_only_if_its_first_try_did_not_save_it(shared_cluster, tmp_path, is_mended):
    arrive(tmp_path, a=[1, 2]), (mark := tmp_path / "mark").write_text("0")
    program = f"""write(read("in").filter(c("v") > int((HERE / "mark").read_text())), "out")
{is_mended} or (HERE / "mark").write_text("1")
is_first("tried") and sys.exit(4)
"""
    assert run(shared_cluster, tmp_path, program, "retry", "").returncode == 4
    is_mended and mark.write_text("1")
    job = run(shared_cluster, tmp_path, program, "retry", "")
    assert bool(is_refused(job)) != is_mended and rows_in(tmp_path) == [1, 2][is_mended:], job.output


def test_a_listing_does_not_let_a_retry_replace_rows_from_memory(shared_cluster, tmp_path):
    arrive(tmp_path, a=[1])
    program = """is_first("began") or pl.DataFrame(dict(v=[2])).write_parquet(HERE / "in/b.parquet")
new = [each for each in HERE.glob("in/*") if is_first(f"marked {each.name}")]
write(dl.from_polars(pl.read_parquet(new)), "out"), point("written")
"""
    job = run(shared_cluster, tmp_path, program, "retry", "written")
    assert is_refused(job) and rows_in(tmp_path) == [1], job.output


def test_a_restarted_actor_does_not_load_grown_input_over_its_appends(shared_cluster, tmp_path):
    arrive(tmp_path, a=[1])
    program = f"""
@dl.remote(max_restarts=1)
class Keeper:
    def __init__(self):
        {ARRIVES}        write(read("in"), "out")

    def add(self):
        append(dl.range(1).select(v="id"), "out")

    def end(self):
        is_first("ended") and os._exit(1)

keeper = Keeper.remote()
dl.get(keeper.add.remote())
for _ in range(2):
    try:
        dl.get(keeper.end.remote())
    except dl.Error as error:
        print(error)
"""
    job = run(shared_cluster, tmp_path, program, "loss", "")
    assert "would delete those rows" in job.output and rows_in(tmp_path) == [0, 1], job.output


def test_a_table_that_was_begun_without_a_key_may_be_updated_under_one(restart, tmp_path):
    above = '(HERE / "state").exists() or write(dl.from_polars(pl.select(v=1)), "state")'
    below = """dl.once("update", lambda: write(dl.from_polars(read("state").collect() * 2), "state"))
seen["v"] = values("state")"""
    assert not (job := restart(above, below, "retry")).returncode and seen(tmp_path) == {"v": [2]}, job.output


@open_bug("it looks like an update of a table that another call has begun")
def test_a_first_append_through_memory_is_not_doubled_by_a_key(shared_cluster, tmp_path):
    above = """def add():
    old = [read("state").collect()] if (HERE / "state").exists() else []
    write(dl.from_polars(pl.concat([*old, pl.select(v=1)])), "state")

add() if is_first("began") else dl.once("add", add)"""
    job = retry(shared_cluster, tmp_path, f'{above}\npoint("a"); seen["v"] = values("state")', "a", True)
    assert job.returncode or seen(tmp_path) == {"v": [1]}, job.output


REFUSED_THOUGH_SOUND = {
    "a joined file that is saved below the append": f"""side = HERE / "side.csv"
side.exists() or side.write_text("v\\n5\\n")
read("out").join(dl.read_csv(side), on="v").count(); {APPEND}; side.write_text("v\\n5\\n1\\n")""",
    "a named sweep beside a listing": """import glob
inputs, best = glob.glob(f"{HERE}/*.csv"), f"{HERE}/best.txt"
def fit(gang):
    os.path.exists(best)
    return total(gang)
for i in range(3):
    dl.train(fit, read("out"), workers=1, name=f"{HERE.name}-{i}"), (HERE / "best.txt").write_text("")
    i == 1 and point("lost")""",
}


@open_bug("it looks like new input, or like a mark")
@pytest.mark.parametrize("program", REFUSED_THOUGH_SOUND.values(), ids=REFUSED_THOUGH_SOUND)
def test_a_file_that_the_program_saves_further_down_is_no_obstacle(restart, program):
    assert not (job := restart(program)).returncode, job.output


@open_bug("a rank's reads are not compared with the writes below its run")
def test_a_rank_of_an_edited_run_does_not_see_a_new_partition(restart, tmp_path):
    above = f"""more = 100 if is_first("began") else 200
fit = lambda gang: more + read("days").select(c("v").sum()).collect().item()
seen["v"] = dl.train(fit, workers=1).values[0]; {NEW_DAY}"""
    assert restart(above, way="retry").returncode or seen(tmp_path) == {"v": 210}

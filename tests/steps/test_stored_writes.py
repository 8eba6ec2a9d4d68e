"""A write that a step returns is made exactly once, and code that may run again makes none."""

import textwrap

import polars as pl
import pytest

from tests.steps.keyed_job import Night

pytestmark = pytest.mark.usefixtures("only_loopback")

APPEND = """
@dl.step(repeatable=True)
def add():
    tally()
    {fault}
    return append(plus(1))
"""
OTHER_JOBS_ROW = "lambda: pl.DataFrame(dict(id=[9])).write_parquet('table/other.parquet')"
POINTS = {
    "once it is stored": "die_once_stored()",
    "once its files are staged": "die_at_entry('committing')",
    "before its verdict": "die_at_entry('committing', after=True)",
    "after its verdict": "die_at_verdict()",
    "after its commit": "die_at_entry('written')",
    "before its step's result": "die_at_entry('returned')",
}


@pytest.fixture
def night(shared_cluster, tmp_path):
    return Night(shared_cluster, tmp_path)


@pytest.fixture(params=["disk", "s3"])
def anywhere(request, shared_cluster, tmp_path):
    return Night(
        shared_cluster, tmp_path, request.getfixturevalue("s3_store") if request.param == "s3" else None
    )


@pytest.mark.parametrize("point", POINTS)
def test_a_write_is_made_once_wherever_its_process_is_lost(anywhere, point):
    assert anywhere.write(APPEND.format(fault=POINTS[point])).submit() == 0
    assert anywhere.has_died() and (anywhere.ids(), anywhere.text()) == ([0, 1], "x")


def test_a_write_that_is_lost_as_it_tidies_up_leaves_nothing_for_polars_to_read(night):
    fault = "from drumline.data.write.destination import Destination; die_at(Destination, 'delete_folder')"
    assert night.write(APPEND.format(fault=fault)).submit() == 0
    assert night.has_died() and night.ids() == [0, 1]


def test_a_write_does_not_undo_what_another_job_wrote_meanwhile(night):
    night.write(APPEND.format(fault=f"die_once_stored({OTHER_JOBS_ROW})"))
    assert night.submit() == 1 and "has changed since the write to it was stored" in night.output
    assert night.ids() == [0, 9]
    assert night.submit("--redo", "add") == 0 and night.ids() == [0, 1, 9]


def test_a_write_that_was_made_stays_made_after_another_jobs(night):
    night.write(APPEND.format(fault=f"die_at_entry('written', meanwhile={OTHER_JOBS_ROW})"))
    assert night.submit() == 0 and night.ids() == [0, 1, 9]


def test_a_file_of_the_same_name_and_size_counts_as_a_change(anywhere):
    anywhere.write("""
        def fail_once(frame):
            assert not first_time("failed")
            return frame

        @dl.step
        def add():
            return append(rows_of(1).map_batches(fail_once))
    """)
    assert anywhere.submit() == 1
    anywhere.put("old.parquet", 5)
    assert anywhere.submit() == 1 and "has changed" in anywhere.output and anywhere.ids() == [5]


@pytest.mark.parametrize(("others_day", "code", "ids"), [(1, 0, [1, 2, 9]), (2, 1, [1, 9])])
def test_a_write_of_named_partitions_minds_changes_only_to_those(night, others_day, code, ids):
    night.write(f"""
        def write(id, day, how=lambda call, *more, **options: call(*more, **options)):
            rows = rows_of(id).with_columns(day=day)
            return how(rows.write_parquet, "days", partition_by="day", partitions=dict(day=[day]))

        def other_job():
            os.makedirs("days/day={others_day}", exist_ok=True)
            pl.DataFrame(dict(id=[9])).write_parquet("days/day={others_day}/other.parquet")

        dl.step(lambda: write(1, 1, dl.later), name="first")

        @dl.step
        def second():
            die_at_entry("committing", meanwhile=other_job)
            return write(2, 2, dl.later)
    """)
    assert (night.submit(), night.ids("days")) == (code, ids)


def test_a_write_whose_folder_a_consumer_took_is_not_delivered_twice(night):
    night.write("""
        @dl.step(repeatable=True)
        def deliver():
            die_at_entry("written", meanwhile=lambda: os.rename("outbox", "taken"))
            return dl.later(dl.range(3).write_parquet, "outbox")
    """)
    assert night.submit() == 1 and "may have been made" in night.output
    assert night.ids("taken") == [0, 1, 2] and not (night.folder / "outbox").exists()


def test_a_retry_goes_on_with_a_write_that_was_stopped_at_its_commit(night):
    night.write("""
        def disturb_once(frame):
            first_time("disturbed") and frame.write_parquet("out/stray.parquet")
            return frame

        @dl.step
        def add():
            return dl.later(rows_of(1).map_batches(disturb_once).write_parquet, "out")
    """)
    assert night.submit() == 1
    (night.folder / "out/stray.parquet").unlink()
    assert night.submit() == 0 and night.ids("out") == [1]


def test_an_anti_join_never_keeps_its_answer_for_a_file_of_equal_size(night):
    (night.folder / "seen.csv").write_text("id\n1\n")
    night.write("""
        @dl.step(repeatable=True)
        def add():
            die_at_entry("committing", meanwhile=lambda: open("seen.csv", "w").write("id\\n2\\n"))
            new = rows_of(1, 2).join(dl.read_csv("seen.csv"), on="id", how="anti")
            return append(dl.concat([dl.read_parquet(TABLE), new]))
    """)
    assert night.submit() == 1 and "seen.csv" in night.output and night.ids() == [0]
    assert night.submit("--redo", "add") == 0 and night.ids() == [0, 1]


def test_redo_of_a_write_that_was_made_says_so(night):
    night.write(APPEND.format(fault="die_at_entry('written', meanwhile=lambda: os._exit(9))"))
    assert night.submit() == 9
    assert night.submit("--redo", "add") == 75 and "has been made" in night.output
    assert night.submit() == 0 and night.ids() == [0, 1]


def test_a_write_that_was_cancelled_is_made_by_the_retry(night):
    night.write("""
        def wait(frame):
            if not os.path.exists("cancelled"):  # Each time, since a slow task gets a second attempt.
                print("under way", flush=True)
                time.sleep(600)
            return frame

        @dl.step
        def add():
            return append(plus(1).map_batches(wait))
    """)
    first = night.start("--timeout", 600).wait_for_output("under way")
    [job] = [each["id"] for each in night.cluster.status()["jobs"] if each["state"] == "running"]
    night.cluster.cli("cancel", job)
    assert first.wait(check=False).returncode != 0
    (night.folder / "cancelled").touch()
    assert night.submit() == 0 and night.ids() == [0, 1]


@pytest.mark.parametrize(
    ("point", "fate", "ids"),
    [("'committing', after=True", "not made", [0]), ("'written'", "made", [0, 1])],
)
def test_a_plain_program_says_whether_its_write_was_made(anywhere, point, fate, ids):
    anywhere.write(f"""
        tally()
        die_at_entry({point})
        plus(1).write_parquet(TABLE, overwrite=True, storage_options=OPTIONS)
        tally("rest")
    """)
    for _ in range(2):  # The second is cron's.
        assert anywhere.submit() == 75 and f"table: {fate}\n" in anywhere.output
        assert (anywhere.ids(), anywhere.text(), anywhere.text("rest")) == (ids, "x", "")


def test_of_two_appends_in_threads_none_is_lost_in_silence(night):
    night.write("""
        from concurrent.futures import ThreadPoolExecutor
        list(ThreadPoolExecutor(2).map(lambda id: plus(id).write_parquet(TABLE, overwrite=True), (1, 2)))
    """)
    assert (night.submit(), night.ids()) in [(0, [0, 1, 2]), (1, [0, 1]), (1, [0, 2]), (1, [0])]


OUTLASTING_THREAD = """
import threading, traceback
from drumline.data.write.publish import Write

def outlast_the_main_thread():
    reached.set()
    main = threading.main_thread().ident
    while "_shutdown" not in (each.name for each in traceback.extract_stack(sys._current_frames()[main])):
        time.sleep(0.01)

def write():
    {first}
    {call}

reached, real = threading.Event(), Write.{point}
Write.{point} = lambda *arguments: outlast_the_main_thread() or real(*arguments)
threading.Thread(target=write).start()
reached.wait()
sys.exit(1)
"""
OVERWRITE = "plus(1).write_parquet(TABLE, overwrite=True, storage_options=OPTIONS)"


@pytest.mark.parametrize("point", ["close", "commit", "clean_up"])
def test_a_threads_write_comes_to_its_end_though_the_main_thread_has(night, point):
    night.write(OUTLASTING_THREAD.format(first="", call=OVERWRITE, point=point))
    assert (night.submit(), night.ids()) == (1, [0, 1]) and "Traceback" not in night.output


def test_so_does_its_drop(night):
    pl.DataFrame({"id": [0]}).write_parquet(night.folder / "days/day=1/0.parquet", mkdir=True)
    night.write(
        OUTLASTING_THREAD.format(first="", call="dl.drop_partitions('days', dict(day=[1]))", point="commit")
    )
    assert night.submit() == 1 and not [*night.folder.glob("days/*/")]


def test_one_that_begins_after_that_is_refused_by_name(night):
    night.write(OUTLASTING_THREAD.format(first="outlast_the_main_thread()", call=OVERWRITE, point="close"))
    assert (night.submit(), night.ids()) == (1, [0]) and "the main thread has ended" in night.output


# Code that may run again.


def test_a_repeatable_step_cannot_write_by_itself_a_task_or_a_child(night):
    night.write("""
        def write():
            plus(1).write_parquet(TABLE, overwrite=True)

        CHILD = "import drumline as dl; dl.range(3).write_parquet('table', overwrite=True)"

        @dl.step(repeatable=True)
        def add():
            for way in write, lambda: dl.get(dl.remote(write).remote()):
                try:
                    way()
                except dl.Error as error:
                    tally(text=f"{error}\\n")
            tally(text=subprocess.run([sys.executable, "-c", CHILD], capture_output=True, text=True).stderr)
    """)
    assert night.submit() == 0 and night.ids() == [0]
    assert night.text().count("step 'add' is repeatable, so it cannot call write_parquet") == 3


REFUSED = {
    "a task's child": (
        """
        CHILD = "import drumline as dl; dl.range(3).write_parquet('out')"
        dl.get(dl.remote(lambda: subprocess.run([sys.executable, "-c", CHILD], check=True)).remote())
        """,
        "has started this process",
    ),
    "a dataset's function": (
        "dl.range(1).map_batches(lambda frame: rows_of(1).write_parquet('out')).collect()",
        "a dataset's function runs again",
    ),
    "a function of a gang's dataset": (
        "write = lambda frame: rows_of(1).write_parquet('out')\n"
        "dl.train(lambda gang: dl.range(1).map_batches(write).collect(), workers=1)",
        "a dataset's function runs again",
    ),
    "a gang that overwrites": (
        "dl.train(lambda gang: rows_of(1).write_parquet('out', overwrite=True), workers=1)",
        "so it cannot overwrite",
    ),
    "a gang that replaces partitions": (
        "write = partial(rows_of(1).write_parquet, partition_by='id', partitions=dict(id=[1]))\n"
        "dl.train(lambda gang: write('out'), workers=1)",
        "or name partitions",
    ),
    "a gang that is not deterministic": (
        "dl.train(lambda gang: rows_of(1).write_parquet('out'), workers=1, deterministic=False)",
        "deterministic=False cannot write",
    ),
    "a gang that trains": (
        "dl.train(lambda gang: dl.train(lambda gang: rows_of(1).write_parquet('out'), workers=1), workers=1)",
        "so it cannot call train",
    ),
}


@pytest.mark.parametrize("case", REFUSED)
def test_code_that_runs_again_is_refused_on_the_first_night(night, case):
    source, message = REFUSED[case]
    assert night.write(source).submit() == 1 and message in night.output
    assert not (night.folder / "out").exists()


WRITERS = {
    "a task within a task": """
        inner = dl.remote(lambda: (add(), die_once()))
        dl.get(dl.remote(lambda: dl.get(inner.remote())).remote())
    """,
    "a task whose own task wrote": """
        dl.get(dl.remote(lambda: (dl.get(dl.remote(add).remote()), die_once())).remote())
    """,
    "an actor whose constructor wrote": """
        dl.get(Loader.options(max_restarts=3, max_retries=3).remote().work.remote(die_once))
    """,
    "a task whose actor's constructor wrote": """
        dl.get(dl.remote(lambda: (dl.get(Loader.remote().work.remote(int)), die_once())).remote())
    """,
}


@pytest.mark.parametrize("case", WRITERS)
def test_a_task_or_an_actor_that_has_written_never_runs_again(night, case):
    top = """
        def add():
            plus(1).write_parquet(TABLE, overwrite=True)

        @dl.remote
        class Loader:
            def __init__(self):
                add()
            def work(self, fn):
                fn()
    """
    assert night.write(top + WRITERS[case]).submit() == 1
    assert night.has_died() and night.ids() == [0, 1]


GANG = """
    def fit(gang):
        for epoch in gang.epochs(3):
            for batch in epoch.batches(5):
                gang.all_reduce(np.ones(1))
            if {writes}:
                rows_of(epoch.index).write_parquet({folder})
            if gang.rank == 0 and epoch.index == {dies_in}:
                die_once()
    dl.train(fit, dl.range(20), workers=2, checkpoint_every={every}, unchecked=["died"])
"""


def test_a_gang_does_not_write_again_in_its_lost_steps(night):
    night.write(GANG.format(writes="gang.rank == 0", folder="f'out/e={epoch.index}'", dies_in=1, every=1000))
    assert night.submit() == 0 and night.has_died() and night.ids("out") == [0, 1, 2]


@pytest.mark.parametrize("writes", ["gang.rank == 0", "gang.rank == epoch.index"])
def test_a_gang_that_writes_one_folder_twice_fails_after_a_restart_too(night, writes):
    night.write(GANG.format(writes=writes, folder="'out'", dies_in=0, every=1))
    assert night.submit() == 1 and "already has files" in night.output and night.ids("out") == [0]


def test_another_run_does_not_take_a_gangs_folder_for_its_own(night):
    night.write("for id in 1, 2: dl.train(lambda gang: rows_of(id).write_parquet('out'), workers=1)")
    assert night.submit() == 1 and "already has files" in night.output and night.ids("out") == [1]


# Nights that merge corrections into a table of days.

MERGE = """
    day = int(sys.argv[1])

    @dl.step(repeatable=True)
    def merge():
        new, writes = dl.read_csv(f"inbox{day}.csv"), {}
        for each in sorted(new.select("day").unique().collect()["day"]):
            rows, folder = new.filter(day=each).drop("day"), f"trips/day={each}"
            if os.path.exists(folder):
                rows = dl.concat([dl.read_parquet(folder), rows]).unique("trip", keep="last")
            writes[each] = dl.later(rows.write_parquet, folder, overwrite=True)
        return writes

    @dl.step(repeatable=True)
    def features():
        usual = dl.read_parquet("trips").filter(pl.col("day") <= day).select(id=pl.col("minutes").sum())
        return dl.later(usual.write_parquet, f"features/day={day}", overwrite=True)

    @dl.step(repeatable=True)
    def publish():
        assert day != 2 or not first_time("outage"), "the model server is down"
"""


def merge(night, day, minutes, days, *flags):
    rows = "".join(f"{each},{each},{minutes}\n" for each in days)
    (night.folder / f"inbox{day}.csv").write_text(f"trip,day,minutes\n{rows}")
    return night.submit(*flags, key=str(day), arguments=[day])


def minutes_by_day(night):
    return pl.read_parquet(night.folder / "trips").sort("day")["minutes"].to_list()


def test_a_failed_night_is_retried_after_the_next_has_corrected_a_day(night):
    night.write(MERGE)
    assert [merge(night, 1, 10, [1]), merge(night, 2, 20, [2]), merge(night, 3, 30, [3, 1])] == [0, 1, 0]
    assert (
        night.submit(key="2", arguments=[2]) == 0
        and "keeps the finished steps: merge, features" in night.output
    )
    assert minutes_by_day(night) == [30, 20, 30] and night.ids("features") == [10, 30, 80]


def test_a_failed_night_takes_a_corrected_delivery_when_its_steps_are_named(night):
    night.write(MERGE)
    assert [merge(night, 1, 10, [1]), merge(night, 2, 20, [2, 1])] == [0, 1]
    folders = (night.folder / each for each in ("trips/day=1", "trips/day=2", "features/day=2"))
    assert merge(night, 2, 21, [2, 1], *(f"--redo={each}" for each in ("merge", "features", *folders))) == 0
    assert minutes_by_day(night) == [21, 21] and night.ids("features") == [10, 42]


OTHER_DAY = """
from drumline.data.write import publish

def stop_all():
    "As a write of another day does, once the others have stalled."
    for each in publish.Folder("days", dict()).stagings():
        each.settle()

def write_day():
    return dl.later(rows_of(1).with_columns(day=1).write_parquet, "days", partitions=dict(day=[1]))
"""


def test_a_lost_write_that_another_has_stopped_is_made_by_its_successor(night):
    fault = "die_at_entry('committing', after=True, meanwhile=stop_all)"
    step = f"@dl.step\ndef add():\n    {fault}\n    return write_day()"
    assert night.write(OTHER_DAY + step).submit() == 0 and night.has_died() and night.ids("days") == [1]
    assert not list(night.folder.glob("days/.drumline-st*"))


@pytest.mark.parametrize(("times", "code"), [(2, 0), (3, 1)])
def test_a_write_that_was_stopped_for_another_days_sake_begins_again(night, times, code):
    night.write(
        OTHER_DAY
        + textwrap.dedent(f"""
        def plant(real=publish.Write.commit):
            def stalled(*arguments):
                any(first_time(f"stop{{at}}") for at in range({times})) and stop_all()
                return real(*arguments)
            publish.Write.commit = stalled

        @dl.step
        def add():
            with_its_calls(plant), plant()
            return write_day()
    """)
    )
    assert night.submit() == code and len(list(night.folder.glob("days/day=1/*"))) == 1 - code
    assert not list(night.folder.glob("days/.drumline-st*"))

"""A write to a Delta table is made exactly once, wherever its process is killed or paused."""

import os
import re
import shutil
import signal
import textwrap
import threading

import deltalake
import polars as pl
import pytest

from tests.steps.keyed_job import Night
from tests.support.processes import is_running
from tests.support.waiting import wait_for

pytestmark = pytest.mark.usefixtures("only_loopback")

HELPERS = """
from drumline.data.lake.delta_log import Version

def add(rows, mode="append", **options):
    return dl.later(rows.write_delta, TABLE, mode=mode, storage_options=OPTIONS, **options)

def rival(*ids):
    import deltalake
    return lambda: deltalake.write_deltalake(TABLE, pl.DataFrame(dict(id=ids)), mode="append")

def pause_at_commit():
    def plant(real=Version.commit):
        def paused(*arguments):
            if first_time("paused"):
                tally("pid", str(os.getpid()))
                while not os.path.exists("woken"):
                    time.sleep(0.01)
            return real(*arguments)
        Version.commit = paused
    plant(), with_its_calls(plant)
"""


class DeltaNight(Night):
    def put(self, name, *ids):
        deltalake.write_deltalake(path := self.folder / "table", pl.DataFrame({"id": ids}), mode="append")
        for file in path.rglob("*.*") if self.s3 else ():
            self.s3.objects[str(file.relative_to(self.folder))] = file.read_bytes()

    def write(self, source):
        return super().write(HELPERS + textwrap.dedent(source))

    def step(self, fault, call="add(rows_of(1))"):
        return self.write(f"@dl.step(repeatable=True)\ndef grow():\n    {fault}\n    return {call}")

    def ids(self, name="table"):
        """From a copy of the bucket, since the library's threads stay in the network of their first test."""
        if self.s3:
            shutil.rmtree(self.folder / name)
            for key, data in self.s3.objects.items():
                (self.folder / key).parent.mkdir(parents=True, exist_ok=True)
                (self.folder / key).write_bytes(data)
        return sorted(pl.read_delta(str(self.folder / name))["id"])

    def stray_files(self):
        live = deltalake.DeltaTable(self.folder / "table").file_uris()
        return set(map(str, self.folder.glob("table/drumline-*/**/*.parquet"))) - set(live)


@pytest.fixture
def night(shared_cluster, tmp_path):
    return DeltaNight(shared_cluster, tmp_path)


@pytest.fixture(params=["disk", "s3"])
def anywhere(request, shared_cluster, tmp_path):
    s3 = request.getfixturevalue("s3_store") if request.param == "s3" else None
    return DeltaNight(shared_cluster, tmp_path, s3)


BEFORE, AFTER = "die_at(Version, 'commit')", "die_at(Version, 'commit', after=True)"
SHIFTED = "dl.concat([dl.read_delta(TABLE, storage_options=OPTIONS).select(pl.col('id') + 1), rows_of(0)])"


@pytest.mark.parametrize(
    ("fault", "call"),
    [(AFTER, "add(rows_of(1))"), (BEFORE, f"add({SHIFTED}, 'merge', on='id')")],
    ids=["after an append", "before a merge"],
)
def test_a_write_is_made_once_wherever_its_process_is_lost(anywhere, fault, call):
    assert anywhere.step(fault, call).submit() == 0
    assert anywhere.has_died() and anywhere.ids() == [0, 1] and not anywhere.stray_files()


def test_a_table_is_created_once(anywhere):
    shutil.rmtree(anywhere.folder / "table") if not anywhere.s3 else anywhere.s3.objects.clear()
    assert anywhere.step(BEFORE, "add(rows_of(1), 'error')").submit() == 0
    assert anywhere.has_died() and anywhere.ids() == [1] and not anywhere.stray_files()


def test_the_file_of_a_task_that_was_lost_is_not_committed(night):
    night.write("""
        def plant(frame):
            from drumline.data.operators.context import Context
            real = Context.note
            Context.note = lambda *arguments: die_once() or real(*arguments)
            return frame

        rows_of(1).map_batches(plant).write_delta(TABLE, mode="append")
    """)
    assert night.submit() == 0 and night.has_died() and night.ids() == [0, 1] and not night.stray_files()


def test_a_stored_merge_does_not_undo_a_later_correction(night):
    assert night.step("die_once_stored(rival(1))", "add(rows_of(1), 'merge', on='id')").submit() == 1
    assert "has changed" in night.output and "--redo its step" in night.output
    assert night.submit("--redo", "grow") == 0 and night.ids() == [0, 1]


def test_a_table_that_a_consumer_took_is_not_delivered_twice(night):
    shutil.rmtree(night.folder / "table")
    night.step("die_at(Version, 'commit', after=True, meanwhile=lambda: os.rename('table', 'taken'))")
    assert night.submit() == 1 and "no longer shows" in night.output
    assert night.ids("taken") == [1] and not (night.folder / "table").exists()


def test_a_plain_program_is_told_whether_its_write_was_made(night):
    assert night.write(f"{AFTER}\nrows_of(1).write_delta(TABLE, mode='append')").submit() == 75
    assert "table: made" in night.output and night.ids() == [0, 1]


@pytest.mark.parametrize(
    ("source", "code", "ids"),
    [
        ("dl.step(lambda: pause_at_commit() or add(rows_of(1)), name='grow')", 0, [0, 1]),
        ("pause_at_commit()\nrows_of(1).write_delta(TABLE, mode='append')", 75, [0]),
    ],
    ids=["stored", "plain"],
)
def test_a_committer_that_wakes_changes_nothing(cluster, tmp_path, source, code, ids):
    night = DeltaNight(cluster, tmp_path).write(source)
    job = night.start()
    pid = int(wait_for(lambda: night.text("pid"), "the first attempt to stop"))
    cluster.freeze(next(id for id in ("n0", "n1", "n2") if cluster.pid(id) == os.getpgid(pid)))
    ended = job.wait(check=False)
    assert ended.returncode == code and ("table: not made" in ended.output) == bool(code) and is_running(pid)
    (tmp_path / "woken").touch()
    os.kill(pid, signal.SIGCONT)  # Alone, or its node would end it at once.
    wait_for(lambda: not is_running(pid), "the first attempt to end")
    assert night.ids() == ids and not night.stray_files()


def test_a_store_without_conditional_puts_is_refused(shared_cluster, tmp_path, s3_store):
    night, s3_store.is_conditional = DeltaNight(shared_cluster, tmp_path, s3_store), False
    before = dict(s3_store.objects)
    assert night.step("pass").submit() == 1 and "If-None-Match" in night.output
    assert s3_store.objects == before


def test_two_calls_of_a_step_do_not_write_one_table(night):
    assert night.step("pass", "dict(a=add(rows_of(1)), b=add(rows_of(2)))").submit() == 1
    assert "overlap" in night.output and night.ids() == [0]


def test_a_commit_that_a_power_cut_has_emptied_is_made_again(night):
    empty = f"open('table/_delta_log/{1:020}.json', 'w').close()"
    assert night.step(f"die_at(Version, 'commit', after=True, meanwhile=lambda: {empty})").submit() == 0
    assert night.has_died() and night.ids() == [0, 1] and not night.stray_files()


@pytest.mark.parametrize(("fault", "ids"), [(BEFORE, [0]), (AFTER, [0, 1])], ids=["before", "after"])
def test_a_table_that_forgets_its_writes_says_not_made_only_if_that_is_so(night, fault, ids):
    forgets = {"delta.setTransactionRetentionDuration": "interval 0 seconds"}
    deltalake.DeltaTable(night.folder / "table").alter.set_table_properties(forgets)
    assert night.write(f"{fault}\nrows_of(1).write_delta(TABLE, mode='append')").submit() == 75
    assert night.ids() == ids and ("table: not made" in night.output) == (ids == [0])


@pytest.mark.parametrize("wins", [False, True])
def test_a_creation_that_is_held_up_on_its_way_to_the_store_counts_once(
    shared_cluster, tmp_path, s3_store, wins
):
    night, held, released = DeltaNight(shared_cluster, tmp_path, s3_store), [], threading.Event()

    def release():
        released.set()
        held[0].join()

    def hold(request):
        is_commit = request.action == "PUT" and "_delta_log" in request.key
        if is_commit and not held:
            held.append(threading.current_thread())
            os.kill(int(night.text("pid")), signal.SIGKILL)
            released.wait()
        elif is_commit and wins:
            release()

    s3_store.objects.clear()
    s3_store.refuse = hold
    (tmp_path / "woken").touch()
    code = night.step("pause_at_commit()").submit()
    release()
    assert code == 0 and night.ids() == [1] and not night.stray_files()


def test_rows_that_an_earlier_step_has_read_undo_no_later_commit(night):
    night.write("""
    @dl.step(repeatable=True)
    def look():
        return dl.read_delta(TABLE).collect()

    @dl.step(repeatable=True)
    def mend(look):
        if first_time("rival"):
            rival(5)()
        return add(dl.from_polars(look + 10), "overwrite")
    """)
    for redone in (), ("--redo", "mend"):
        assert night.submit(*redone) == 1 and "--redo look" in night.output and night.ids() == [0, 5]
    assert night.submit("--redo", "look", "--redo", "mend") == 0 and night.ids() == [10, 15]


def test_a_kept_steps_read_outlasts_a_redone_program(night):
    night.write("""
    table = dl.read_delta(TABLE)
    table.count()
    dl.step(lambda: table.collect(), name="look", repeatable=True)

    @dl.step(repeatable=True)
    def mend(look):
        assert not first_time("rival") or rival(5)()
        return add(dl.from_polars(look + 10), "overwrite")
    """)
    assert night.submit() == 1
    if night.submit("--redo", "program") == 75:
        night.submit("--redo", "program", "--accept", re.search(r"--accept (\w+)", night.output)[1])
    assert "--redo look" in night.output and night.ids() == [0, 5]

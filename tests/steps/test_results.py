"""Steps on a night with no fault. They behave alike when submitted and under `python`."""

import os

import pytest

from tests.support.waiting import wait_for


def test_steps_get_results_by_name_and_can_stop_the_job(night, run):
    night.write("""
        from dataclasses import dataclass

        @dataclass
        class Batch:
            ids: list

        @dl.step
        def batch():
            return Batch([1, 2])

        @dl.step(repeatable=True, name="append")
        def _(batch):
            assert isinstance(batch, Batch)
            return dl.later(plus(*batch.ids).write_parquet, "table", overwrite=True)

        for day in 1, 2:
            @dl.step(name=f"day {day}")
            def _(day=day):
                return day

        @dl.step
        def report(done):
            print("got", list(done), done["day 1"])
            return dl.stop(213)

        dl.step(tally)
    """)
    assert run() == 213
    assert "got ['batch', 'append', 'day 1', 'day 2'] 1" in night.output
    assert (night.ids(), night.text()) == ([0, 1, 2], "")


def test_steps_are_no_restarts_and_logs_has_all_their_output(night):
    night.write("""
        print("the top")
        for at in range(12):
            dl.step(partial(print, "this is", at), name=f"s{at}")
    """)
    assert night.submit() == 0
    lines = ["the top", *(f"this is {at}" for at in range(12))]
    for output in night.output, night.cluster.cli("logs", night.job()["id"]).output:
        assert [line for line in output.splitlines() if not line.startswith("drumline:")] == lines
    assert night.job()["restarts"] == 0


def test_steps_begin_after_all_of_the_program(night, run):
    night.write("""
        import atexit, fcntl
        atexit.register(tally, text="handler,")
        unflushed = open("tally", "a")
        unflushed.write("file,")
        threading.Thread(target=lambda: (threading.main_thread().join(), tally(text="thread,"))).start()
        fcntl.flock(lock := open("lock", "w"), fcntl.LOCK_EX)
        try:
            @dl.step
            def last():
                fcntl.flock(open("lock"), fcntl.LOCK_EX | fcntl.LOCK_NB)
                tally(text="step")
        finally:
            tally(text="finally,")
    """)
    assert run() == 0
    assert night.text() == "finally,thread,handler,file,step"


def test_steps_share_no_memory_and_are_told_so(night, run):
    night.write(
        """
        import numpy as np, settings, tempfile
        problems, rng, unchanged = [], np.random.default_rng(0), {"a": [1]}
        settings.SEEN.append("top")
        os.environ["SET"] = "top"

        @dl.step
        def check():
            problems.append(unchanged["a"]), rng.random(), settings.SEEN.append("check")
            os.environ["SET"] = "check"
            Path(tempfile.gettempdir(), "left").touch()

        @dl.step
        def publish():
            tally(text=[problems, settings.SEEN, os.environ["SET"], os.listdir(tempfile.gettempdir())])
        """,
        settings="__sent__ = ['SEEN']\nSEEN = []",
    )
    assert run() == 0
    assert night.text() == "[[], ['top'], 'top', []]"
    assert "step 'check' has changed problems, rng, settings.SEEN." in night.output
    assert "'publish' has changed" not in night.output


def test_a_temporary_folder_lasts_for_its_steps_stored_call_and_goes_with_the_job(night, run):
    night.write("""
        import tempfile

        def staged():
            tally("folders", tempfile.gettempdir() + " ")
            return dl.read_parquet(shutil.copy("table/old.parquet", tempfile.gettempdir()))

        @dl.step
        def look():
            staged().count()

        @dl.step
        def rows():
            assert not os.path.exists(Path("folders").read_text().strip())
            return dl.later(staged().materialize)

        @dl.step
        def write(rows):
            return dl.later(dl.concat([rows, staged()]).write_parquet, "out")
    """)
    assert run() == 0 and night.ids("out") == [0, 0]
    wait_for(lambda: not any(map(os.path.exists, night.text("folders").split())), "the folders to go")


def test_a_module_that_a_step_imports_late_has_the_programs_values(night, run):
    night.write(
        """
        import loader, settings, for_tasks
        settings.RATE = for_tasks.RATE = 7
        tally("drawn", settings.DRAWN)

        def rate():
            import for_tasks
            return for_tasks.RATE

        @dl.step
        def use():
            import settings
            tally(text=[settings.RATE, settings.DRAWN, dl.get(dl.remote(rate).remote())])
        """,
        settings="import time\n__sent__ = ['RATE']\nRATE, DRAWN = 1, time.time_ns()",
        for_tasks="__sent__ = ['RATE']\nRATE = 1",
        loader="open('imports', 'a').write('x')",
    )
    assert run() == 0
    assert (night.text(), night.text("imports")) == (f"[7, {night.text('drawn')}, 7]", "x")


def test_paths_beside_the_script_lead_to_each_steps_own_copy(night):
    night.write(
        """
        import settings
        HERE, TEXT = Path(__file__).resolve().parent, os.path.join(os.path.dirname(__file__), "settings.py")

        @dl.step
        def found():
            return {"path": HERE / "night.py"}

        @dl.step
        def use(found):
            paths = Path(__file__), HERE / "a", Path(TEXT), settings.OWN, found["path"]
            assert {str(path.parent) for path in paths} == {os.path.dirname(sys.argv[0])}, paths
        """,
        settings="import pathlib\nOWN = pathlib.Path(__file__)",
    )
    assert night.submit() == 0


@pytest.mark.parametrize(
    ("body", "code", "says"),
    [
        ("sys.exit(0)", 1, "never returned"),
        ("os._exit(0)", 1, "never returned"),
        ("sys.exit(3)", 3, ""),
        ("1 / 0", 1, "ZeroDivisionError"),
        ("dl.stop(2)", 1, "has called dl.stop, and must return that"),
        ("dl.later(dl.range(1).write_parquet, 'out')", 1, "has called dl.later"),
        ("dl.step(print)", 1, "only a script's own process can declare a step"),
        ("return dl.put(1)", 1, "holds a ref"),
    ],
)
def test_a_step_that_does_not_return_soundly_fails_the_job(night, run, body, code, says):
    night.write(f"@dl.step(repeatable=True)\ndef first():\n    {body}\ndl.step(tally)")
    assert run() == code
    assert says in night.output
    assert not night.text()


@pytest.mark.parametrize(
    ("text", "says"),
    [
        ("dl.step(tally)\nsys.exit(0)", "none of its steps has run"),
        ("dl.step(tally)\n1 / 0", "ZeroDivisionError"),
        ("dl.step(tally)()", "cannot be called"),
        ("good = dl.step(tally)\ndl.step(lambda: good and print(), name='b')", "or used as a value"),
        (
            "def load(): tally(text=day)\nfor day in 'ab': dl.step(lambda: load(), name=day)",
            "only the last value of day",
        ),
        ("if dl.step(tally): pass", "or used as a value"),
        ("dl.step(tally)\ndl.step(lambda tally=True: 0, name='b')", "take the default away"),
        ("dl.step(tally)\ndl.step(tally)", "is taken"),
        ("dl.step(tally)\ndl.step(lambda tallly: 0)", "'tallly', which names no earlier step"),
        ("for day in 1, 2:\n    dl.step(lambda: tally(day), name=str(day))", "the parameter day=day"),
        ("dl.step(tally)\nplus(1).write_parquet('table', overwrite=True)", "Move the call into a step"),
        ("dl.step(tally)\ndl.get(dl.remote(lambda: dl.range(1).write_parquet('o')).remote())", "has itself"),
        ("dl.range(1).write_parquet('out')\ndl.step(tally)", "has itself written or trained"),
    ],
)
def test_a_mistake_in_the_program_runs_no_step(night, run, text, says):
    night.write(text)
    assert run() == 1
    assert says in night.output
    assert (night.text(), night.ids()) == ("", [0])


def test_a_program_that_ends_abruptly_does_not_pass_for_finished(night):
    assert night.write("dl.step(tally)\nos._exit(0)").submit() == 75
    assert "the program began and did not finish" in night.output


def test_a_repeatable_step_with_its_tasks_and_children_cannot_write(night):
    night.write("""
        def write():
            plus(1).write_parquet("table", overwrite=True)

        def in_task():
            dl.get(dl.remote(write).remote())

        def in_child():
            text = "import drumline as dl; dl.range(3).write_parquet('table', overwrite=True)"
            subprocess.check_call([sys.executable, "-c", text])

        @dl.step(repeatable=True)
        def all_ways():
            for way in write, in_task, in_child:
                try:
                    way()
                except Exception:
                    tally()
    """)
    assert night.submit() == 0
    assert (night.text(), night.ids()) == ("xxx", [0])


def test_a_child_of_multiprocessing_may_import_a_script_with_steps(night, run):
    night.write("""
        import multiprocessing
        dl.step(tally)
        if __name__ == "__main__":
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                assert pool.apply(abs, [-1]) == 1
    """)
    assert run() == 0
    assert night.text() == "x"


def test_steps_run_after_native_code_has_printed_an_error_that_it_handled(night):
    night.write("""
        import ctypes
        ctypes.pythonapi.PyRun_SimpleString(b"1 / 0")
        dl.step(tally)
    """)
    assert (night.run_plainly(), night.text()) == (0, "x")

"""Whole programs: how they connect, what reaches their workers, and how they end."""

import json
import os
import socket

import pytest

from tests.support.waiting import wait_for

SLEEPER = """
    import os, time, drumline as dl
    import polars  # It changes how Ctrl-C arrives.

    @dl.remote
    def sleep():
        print("asleep in", os.getpid())
        time.sleep(300)

    dl.get(sleep.remote())
"""


def last_job(cluster):
    return max(cluster.status()["jobs"], key=lambda job: int(job["id"][1:]))


def assert_ended(cluster, state):
    wait_for(lambda: last_job(cluster)["state"] != "running")
    assert last_job(cluster)["state"] == state
    cluster.wait_for_status(lambda status: not any(node["slots_used"] for node in status["nodes"]))


def test_prints_reach_the_program_even_at_its_very_end(shared_cluster):
    program = shared_cluster.run("""
        import sys, drumline as dl

        @dl.remote
        class Speaker:
            def speak(self):
                print("a warning", file=sys.stderr)

        dl.get([dl.remote(print).remote("from a task"), Speaker.remote().speak.remote()])
    """)
    assert (program.stdout, program.stderr) == ("from a task\n", "[Speaker] a warning\n")
    assert_ended(shared_cluster, "finished")


def test_an_uncaught_error_appears_once_in_the_users_frames(shared_cluster):
    source = """
        import drumline as dl

        @dl.remote
        def divide(n):
            return 1 / n

        dl.get(divide.remote(0))
    """
    program = shared_cluster.run(source, check=False)
    assert program.returncode == 1 and program.stderr.count("division by zero") == 1
    assert (
        last_job(shared_cluster)["error"] == "TaskError: divide failed: ZeroDivisionError: division by zero"
    )
    assert "dl.get(divide.remote(0))" in program.stderr and "return 1 / n" in program.stderr
    assert "drumline/runtime" not in program.stderr
    assert_ended(shared_cluster, "failed")


def test_a_program_can_connect_again_but_not_reuse_its_refs(shared_cluster):
    program = shared_cluster.run("""
        import drumline as dl

        with dl.connect():
            old = dl.put(1)
        with dl.connect():
            print(dl.get(dl.remote(abs).remote(-2)))
            for use in (dl.get, dl.remote(abs).remote):
                try:
                    use(old)
                except dl.Error as error:
                    print(error)
    """)
    two, closed, foreign = program.stdout.splitlines()
    assert two == "2" and "closed" in closed and "only in the job that made it" in foreign


@pytest.mark.parametrize(
    ("how", "state"), [("interrupt", "cancelled"), ("kill", "failed"), ("cancel", "cancelled")]
)
def test_a_stopped_program_leaves_no_worker(shared_cluster, how, state):
    program = shared_cluster.start(SLEEPER)
    program.wait_for_output("asleep in")
    if how == "cancel":
        shared_cluster.cli("cancel", last_job(shared_cluster)["id"])
    else:
        getattr(program, how)()
    assert program.wait(check=False).returncode != 0 and "drumline/runtime" not in program.stderr
    assert_ended(shared_cluster, state)
    wait_for(lambda: not os.path.exists(f"/proc/{program.stdout.split()[-1]}"))


def test_the_users_modules_travel_and_edits_take_effect(shared_cluster):
    shared_cluster.write("VALUE = 1\ndef value(): return VALUE", "eager.py")
    shared_cluster.write("from .inner.leaf import VALUE", "lazy/__init__.py")
    shared_cluster.write("VALUE = 2", "lazy/inner/leaf.py")
    shared_cluster.write("def value(): return 3", "elsewhere/added.py")
    shared_cluster.write("def value(): return 4", "wave.py")
    path = shared_cluster.write("""
        import os, sys, eager, wave, drumline as dl

        dl.connect()
        sys.path.append("elsewhere")
        import added

        @dl.remote
        def values():
            import lazy
            return [eager.value(), lazy.VALUE, added.value(), wave.value(), os.getcwd()]

        os.rename("eager.py", "eager.hidden")  # As on a machine that does not have it.
        print(*dl.get(values.remote()))
    """)
    assert shared_cluster.run(path).stdout == f"1 2 3 4 {shared_cluster.work}\n"
    shared_cluster.write("def value(): return 'edited'", "eager.py")
    shared_cluster.write("VALUE = 7", "lazy/inner/leaf.py")
    assert shared_cluster.run(path).stdout.startswith("edited 7 3 4")


def test_a_module_that_reads_the_arguments_finds_the_programs_on_a_worker(shared_cluster):
    shared_cluster.write("import sys\nWORDS = sys.argv[1:]\ndef words(): return WORDS", "settings.py")
    path = shared_cluster.write("""
        import settings, drumline as dl

        print(dl.get(dl.remote(lambda: settings.words()).remote()))
    """)
    assert shared_cluster.run(path, "--rate", "0.5").stdout == "['--rate', '0.5']\n"


def test_a_missing_module_is_the_users_error(shared_cluster):
    source = "import drumline as dl; dl.get(dl.remote(lambda: __import__('absent')).remote())"
    assert "No module named 'absent'" in shared_cluster.run(source, check=False).stderr


def test_a_version_mismatch_is_reported_before_any_work(shared_cluster):
    shared_cluster.write(
        "Metadata-Version: 2.1\nName: polars\nVersion: 0.1", "old/polars-0.1.dist-info/METADATA"
    )
    source = "import drumline as dl; dl.connect()"
    program = shared_cluster.run(source, check=False, env={"PYTHONPATH": str(shared_cluster.work / "old")})
    assert "ClusterUnavailableError" in program.stderr and "polars is 0.1" in program.stderr


def test_an_optional_library_must_match_once_it_is_imported(shared_cluster):
    shared_cluster.write("Metadata-Version: 2.1\nName: jax\nVersion: 0.1", "own/jax-0.1.dist-info/METADATA")
    shared_cluster.write("", "own/jax.py")
    env = {"PYTHONPATH": str(shared_cluster.work / "own")}
    shared_cluster.run("import drumline as dl; dl.connect()", env=env)
    program = shared_cluster.run("import jax, drumline as dl; dl.connect()", check=False, env=env)
    assert "jax is 0.1 here" in program.stderr


def test_what_cannot_be_pickled_is_named_before_anything_connects(shared_cluster):
    source = """
        import threading, drumline as dl

        guard = threading.Lock()
        dl.train(lambda gang: guard, workers=2)
    """
    jobs = len(shared_cluster.status()["jobs"])
    error = shared_cluster.run(source, check=False).stderr
    assert "PicklingError" in error and "in the variable 'guard'" in error
    assert error.count("File ") == 1 and len(shared_cluster.status()["jobs"]) == jobs


def test_only_the_block_that_opened_the_session_closes_it(shared_cluster):
    shared_cluster.run("""
        import drumline as dl

        with dl.connect() as outer:
            ref = dl.put(1)
            with dl.connect():
                pass
            assert dl.get(ref) == 1
        assert outer.closed
    """)


def test_a_cluster_that_is_down_or_refuses_the_token(shared_cluster):
    def error(address):
        env = {"DRUMLINE_ADDRESS": address, "DRUMLINE_TOKEN": "wrong"}
        return shared_cluster.run("import drumline as dl; dl.connect()", check=False, env=env).stderr

    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        assert "is down" in error(f"127.0.0.1:{unused.getsockname()[1]}")
    assert "refused the token" in error(shared_cluster.address)


def test_a_private_cluster_ends_with_its_block(shared_cluster):
    program = shared_cluster.run("""
        import json, psutil, drumline as dl

        with dl.connect(nodes=2, slots=1, memory="64MB") as session:
            assert dl.get(dl.remote(abs).remote(-1)) == 1
        print(json.dumps([str(session.dir), len(psutil.Process().children(recursive=True))]))
    """)
    folder, children = json.loads(program.stdout)
    assert folder in program.stderr and not os.path.exists(folder) and children == 0


def test_a_submitted_program_runs_tasks(shared_cluster):
    shared_cluster.write("def double(n): return 2 * n", "helper.py")
    path = shared_cluster.write(
        "import helper, drumline as dl; print(dl.get(dl.remote(helper.double).remote(21)))"
    )
    assert "42" in shared_cluster.cli("submit", path).stdout
    assert_ended(shared_cluster, "finished")


def test_a_reloaded_module_reaches_the_next_task_query_and_gang(shared_cluster):
    shared_cluster.write("def word(*_): return 'old'", "reloaded.py")
    program = """
        import importlib, pathlib, polars as pl, drumline as dl, reloaded

        task = dl.remote(lambda: reloaded.word())
        rows = dl.range(4, blocks=4).map_batches(lambda _: pl.DataFrame({"w": [reloaded.word()]}))

        def words():
            tasks = dl.get([task.remote() for _ in range(8)])
            return {*tasks, *rows.collect()["w"], *dl.train(reloaded.word, workers=2).values}

        print(*words())
        pathlib.Path(reloaded.__file__).write_text("def word(*_): return 'edited'")
        print(*words())
        importlib.reload(reloaded)
        print(*words())
    """
    assert shared_cluster.run(program).stdout.split() == ["old", "old", "edited"]

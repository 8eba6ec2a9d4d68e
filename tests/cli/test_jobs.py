import io
import os
import textwrap
import zipfile
from pathlib import Path

import pytest
import typer

from drumline.cli import archive, jobs
from drumline.errors import InputError
from drumline.node.programs import program_files
from tests.support.processes import is_running
from tests.support.waiting import wait_for

WAITS_FOR_A_FILE = """
    import os, time

    print("attempt", os.environ["DRUMLINE_ATTEMPT"], "pid", os.getpid(), "waiting")
    while not os.path.exists("go"):
        time.sleep(0.05)
    print("done")
"""
A_STEP_THAT_WAITS = f"""
    import drumline as dl

    @dl.step(repeatable=True)
    def wait():{textwrap.indent(WAITS_FOR_A_FILE, "    ")}
"""


def test_a_program_gets_its_modules_and_arguments_and_gives_its_output_and_code(shared_cluster):
    c = shared_cluster
    c.write("NAME = 'helper'", "app/helper.py")
    c.write("NAME = 'deep'", "app/space/deep.py")
    settings = c.write("{}", "app/settings.json")
    program = c.write(
        """
        import pathlib, sys
        import helper
        from space import deep

        settings = pathlib.Path(__file__).with_name("settings.json").read_text()
        print(helper.NAME, deep.NAME, settings, sys.argv[1:])
        print("[/x]" * 600_000)
        print("é", file=sys.stderr)
        sys.exit(7)
        """,
        "app/main.py",
    )
    run = c.cli("submit", program, "--include", settings, "--", "--dir", "a b", check=False)
    expected = f"helper deep {{}} ['--dir', 'a b']\n{'[/x]' * 600_000}\né\n"
    assert (run.returncode, run.stdout) == (7, expected)
    job = c.json("jobs")[-1]
    assert (job["name"], job["state"], job["exit_code"]) == ("main.py", "failed", 7)
    assert c.cli("logs", job["id"]).stdout == expected
    assert [attempt["output"] for attempt in c.json("logs", job["id"])] == [expected]


def test_an_exception_in_a_task_is_shown_once(shared_cluster):
    program = shared_cluster.write("""
        import drumline as dl

        dl.get(dl.remote(lambda: 1 / 0).remote())
    """)
    run = shared_cluster.cli("submit", program, check=False)
    assert run.returncode == 1 and run.output.count("division by zero") == 1


def test_a_detached_job_can_be_followed_and_cancelled(shared_cluster):
    c = shared_cluster
    id = c.cli("submit", "--detach", c.write(WAITS_FOR_A_FILE)).stdout.strip()
    follower = c.start_cli("logs", "-f", id).wait_for_output("waiting")
    assert c.json("cancel", id)["state"] == "cancelled"
    assert follower.wait(check=False).returncode == 125 and "was cancelled" in follower.stderr
    wait_for(lambda: not is_running(int(follower.stdout.split()[3])), "the program to end")
    assert "already ended" in c.cli("cancel", id).stdout


def test_ctrl_c_cancels_the_job(shared_cluster):
    run = shared_cluster.start_cli("submit", shared_cluster.write(WAITS_FOR_A_FILE)).wait_for_output(
        "waiting"
    )
    run.interrupt()
    assert run.wait(check=False).returncode == 130 and "Traceback" not in run.stderr
    assert shared_cluster.json("jobs")[-1]["state"] == "cancelled"


@pytest.mark.parametrize("fault", ["wipe", "pause", "power cut"])
def test_the_stream_follows_the_program_to_its_next_attempt(cluster, fault):
    run = cluster.start_cli("submit", cluster.write(A_STEP_THAT_WAITS)).wait_for_output("waiting")
    if fault == "power cut":
        cluster.kill("c0", "n0", "n1", "n2")
        cluster.up()
    else:
        getattr(cluster, fault)(cluster.json("jobs")[0]["node"])
    run.wait_for_output("attempt 2 pid")
    (cluster.work / "go").touch()
    lines = [line for line in run.wait().stdout.splitlines() if not line.startswith("drumline: ")]
    assert [line.split(" pid")[0] for line in lines] == ["attempt 1", "attempt 2", "done"]


@pytest.mark.parametrize("words", [("submit", "missing.py"), ("logs", "j999"), ("cancel", "j999")])
def test_a_mistake_gets_one_line(shared_cluster, words):
    run = shared_cluster.cli(*words, check=False)
    assert run.returncode == 1
    assert run.stderr.startswith("error: there is no") and run.stderr.count("\n") == 1


def test_only_code_is_packed_and_not_what_merely_lies_nearby(tmp_path):
    wanted = ["main.py", "other.py", "package/__init__.py", "package/sub/a.py", "space/b.py"]
    for name in [
        *wanted,
        "data/x.py",
        "logs.csv",
        "package/big.bin",
        "space/env/pyvenv.cfg",
        "space/env/c.py",
    ]:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).touch()
    (tmp_path / "package/sub/a.py").write_text("import_module('space.b')")
    (tmp_path / "package/loop").symlink_to(tmp_path / "package")
    assert sorted(zipfile.ZipFile(io.BytesIO(archive.pack(tmp_path / "main.py", []))).namelist()) == wanted


def test_a_program_past_the_limit_is_refused(tmp_path):
    (tmp_path / "main.py").touch()
    with open(tmp_path / "huge", "wb") as file:
        file.truncate(archive.MAX_BYTES + 1)
    with pytest.raises(InputError, match="pass the limit of 64 MB"):
        archive.pack(tmp_path / "main.py", [tmp_path / "huge"])


def test_a_program_is_stored_again_if_a_holder_dies_before_the_controller_hears(cluster, monkeypatch, capfd):
    store_artifact, killed = jobs.store_artifact, []

    async def store_and_lose_a_holder(*arguments, **options):
        holders = await store_artifact(*arguments, **options)
        if not killed:
            killed.append(holders[0])
            cluster.kill(holders[0])
            cluster.wait_for_node(holders[0], "dead")
        return holders

    monkeypatch.setattr(jobs, "store_artifact", store_and_lose_a_holder)
    with pytest.raises(typer.Exit) as ending:
        jobs.submit(cluster.write("print('it ran')"), dir=cluster.dir)
    assert ending.value.exit_code == 0
    assert "it ran" in capfd.readouterr().out


def test_a_long_log_keeps_its_newest_part_and_can_be_followed(cluster):
    source = """
        import os, sys, time
        print("first", flush=True)
        while not os.path.exists(sys.argv[1]):
            time.sleep(0.02)
        for number in range(100_000):
            print(f"{number:0999}")
        print("flooded", flush=True)
        while os.path.exists(sys.argv[1]):
            time.sleep(0.02)
        print("last")
    """
    gate = cluster.work / "go"
    job = cluster.cli("submit", "--detach", cluster.write(source), "--", gate).stdout.strip()
    follower = cluster.start_cli("logs", "--follow", job)
    follower.wait_for_output("first")
    gate.touch()
    follower.wait_for_output("flooded")
    assert sum(path.stat().st_size for path in cluster.dir.glob("nodes/*/logs/*")) <= 64 * 2**20
    gate.unlink()
    assert follower.wait().stdout.endswith("099999\nflooded\nlast\n")

    late = cluster.cli("logs", job)
    whole = "first\n" + "".join(f"{number:0999}\n" for number in range(100_000)) + "flooded\nlast\n"
    assert len(late.stdout) >= 32 * 2**20 and whole.endswith(late.stdout)
    assert f"{len(whole) - len(late.stdout):,} bytes" in late.stderr


def test_variables_reach_the_program_and_its_workers_and_are_shown_nowhere(make_cluster):
    cluster = make_cluster(nodes=2, slots=2)
    program = cluster.write(
        """
        import os, time
        import drumline as dl

        def seen(_=None):
            return os.environ["KEY"][::-1], os.environ["MINE"][::-1], time.tzname[0]

        in_task, in_members = dl.get(dl.remote(seen).remote()), dl.train(seen, workers=2).values
        print(seen(), in_task == seen(), in_members == [seen()] * 2)
        """,
        "app/main.py",
    )
    cluster.env["MINE"] = "own-secret"
    run = cluster.cli("submit", program, "--env", "KEY=a=b c$secret", "--env", "MINE", "--env", "TZ=XYZ3")
    assert "('terces$c b=a', 'terces-nwo', 'XYZ') True True" in run.stdout
    shown = [cluster.cli(*words).stdout for words in (["status", "--json"], ["events"], ["logs", "j1"])]
    logs = [path.read_text() for path in cluster.dir.glob("**/*.log")]
    assert logs and not [text for text in shown + logs if "secret" in text]
    later = cluster.run(
        "import os, drumline as dl; print(dl.get(dl.remote(lambda: 'KEY' in os.environ).remote()))"
    )
    assert later.stdout == "False\n"


@pytest.mark.parametrize("given", ["=secret", "UNSET_HERE", "DRUMLINE_JOB=secret", "A B=secret"])
def test_a_variable_that_cannot_be_sent_is_refused_without_its_value(given):
    with pytest.raises(InputError) as caught:
        jobs.variables_from([given])
    assert "secret" not in str(caught.value)


def test_every_included_file_arrives_with_its_mode(shared_cluster):
    c = shared_cluster
    for name in (
        "days-08..14.csv",
        "week2/days.csv",
        ".local/rate",
        ".git/index",
        "fetched/CACHEDIR.TAG",
        "run.sh",
    ):
        folder = c.write("#!/bin/sh", f"whole/counts/{name}").parent
    (folder / "run.sh").chmod(0o755)
    (folder / "latest").symlink_to("week2")
    (folder / "week2" / "up").symlink_to("..")
    listing = """
        import os, pathlib
        folder = pathlib.Path(__file__).with_name("counts")
        print(*sorted(str(path.relative_to(folder)) for path in folder.rglob("*") if path.is_file()))
        print(os.access(folder / "run.sh", os.X_OK))
    """
    run = c.cli("submit", "--include", folder, c.write(listing, "whole/my..program.py"))
    assert run.stdout == "days-08..14.csv latest/days.csv run.sh week2/days.csv\nTrue\n"
    assert "counts/.local is hidden" in run.stderr and "counts/fetched is" in run.stderr


def test_files_saved_in_the_programs_copy_outlive_the_job(shared_cluster):
    c = shared_cluster
    c.write("", "saver/helper.py")
    saver = """
        import helper, os
        os.chdir(os.path.dirname(__file__))  # Where it runs if its node lacks the submitter's folder.
        os.mkdir("models")
        for name in "models/best", "rates":
            with open(name, "a") as file:
                file.write("new")
    """
    included = [f"--include={c.write('', f'saver/{name}')}" for name in ("rates", "unchanged")]
    kept = Path(
        c.cli("submit", *included, c.write(saver, "saver/main.py")).output.split("kept in ")[1].split()[0]
    )
    c.cli("submit", c.write("pass"))
    files = {str(path.relative_to(kept)): path.read_text() for path in kept.rglob("*") if path.is_file()}
    assert files == {"models/best": "new", "rates": "new"}


@pytest.mark.parametrize("fault", ["down", "kill"])
def test_files_saved_in_the_programs_copy_outlive_its_node(make_cluster, fault):
    saver = """
        import os, pathlib, time
        if os.environ["DRUMLINE_ATTEMPT"] == "0":
            pathlib.Path(__file__).with_name("best").touch()
            print("saved", flush=True)
            time.sleep(600)
    """
    cluster = make_cluster(nodes=1)
    cluster.start_cli("submit", cluster.write(saver)).wait_for_output("saved")
    cluster.down() if fault == "down" else cluster.kill("n0")
    cluster.up()
    assert [path.name for path in cluster.dir.glob("nodes/n0/outputs/*/*")] == ["best"]


def test_saved_files_are_durable_where_they_are_kept(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda fd: synced.append(os.readlink(f"/proc/self/fd/{fd}")))
    (copy := tmp_path / "program.0").mkdir(), (copy / "best").touch()
    kept = program_files.keep_saved(copy, tmp_path / "j1.0")
    assert {str(kept), str(kept / "best")} <= set(synced)


def test_a_submitted_job_that_waits_for_a_node_has_an_empty_log(make_cluster):
    cluster = make_cluster(nodes=1)
    cluster.cli("drain", "n0", check=False)
    job = cluster.cli("submit", "--detach", cluster.write("pass")).stdout.strip()
    assert cluster.cli("logs", job).stdout == ""


def test_a_job_can_be_given_its_mixed_libraries(shared_cluster):
    program = shared_cluster.write("import os; print(os.environ['DRUMLINE_MIXED_LIBRARIES'])")
    assert shared_cluster.cli("submit", "--env=DRUMLINE_MIXED_LIBRARIES=fern", program).stdout == "fern\n"


def test_files_saved_in_the_programs_copy_outlive_a_cancel(cluster):
    saver = """
        import pathlib, time
        pathlib.Path(__file__).with_name("best").touch()
        print("saved", flush=True)
        time.sleep(600)
    """
    cluster.start_cli("submit", cluster.write(saver)).wait_for_output("saved")
    cluster.cli("cancel", "j1")
    wait_for(lambda: list(cluster.dir.glob("nodes/*/outputs/j1.0/best")), "the file to be kept")
    wait_for(lambda: not list(cluster.dir.glob("nodes/*/scratch/j1")), "the scratch folder to go")

"""A finished step's files last, and are where the next step looks."""

import contextlib
import subprocess

import pytest

from tests.steps.night import Night
from tests.support.disks import Disks
from tests.support.waiting import wait_for


def test_a_finished_steps_file_outlasts_a_power_cut(shared_cluster, tmp_path):
    with contextlib.closing(Disks(tmp_path / "disks", ["home"])) as disks:
        night = Night(shared_cluster, tmp_path / "disks/home/night")
        assert night.write("dl.step(lambda: tally(text='rides-7'), name='promote')").submit() == 0
        disks.cut_power("home")
        assert night.text() == "rides-7"


@pytest.mark.parametrize(
    "write",
    [
        "Path(path).write_text('7')",
        "subprocess.run(['sh', '-c', f'printf 7 > {path}.new']), os.replace(f'{path}.new', path)",
        pytest.param(
            "subprocess.run(['sh', '-c', f'printf 7 > {path}'])",
            marks=pytest.mark.xfail(strict=True, reason="only Python's own writes show their disks"),
        ),
    ],
)
def test_so_does_one_on_another_disk(shared_cluster, tmp_path, write):
    with contextlib.closing(Disks(tmp_path / "disks", ["other"])) as disks:
        path = tmp_path / "disks/other/in-service.txt"
        night = Night(shared_cluster, tmp_path / "night").write(f"""
            import subprocess
            from pathlib import Path
            path = "{path}"

            @dl.step
            def promote():
                {write}
        """)
        assert night.submit() == 0
        disks.cut_power("other")
        assert path.read_text() == "7"


@pytest.mark.parametrize("who", ["dl.step(save)", "save(), dl.step(tally)"])
def test_a_file_that_no_later_step_would_find_is_refused(night, who):
    night.write(f"""
        os.chdir(os.path.dirname(__file__))  # As on a node that lacks the folder of the `submit`.
        save = lambda: tally("day-1.txt")
        save.__name__ = "save"
        {who}
    """)
    assert night.submit() == 1
    assert "has saved day-1.txt in its own copy of the program's folder" in night.output


def test_steps_go_to_the_node_that_has_their_folder(make_cluster, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode:
        pytest.skip("needs the right to mount")
    (home := tmp_path / "home").mkdir()
    cluster = make_cluster(nodes=3)
    hiding = "unshare", "--mount", "sh", "-c", 'mount -n -t tmpfs none "$0" && exec "$@"', home
    night = Night(cluster, home / "night").write("""
        tally("draft", os.environ["DRUMLINE_NODE"]), os.rename("draft", "begun")
        while not os.path.exists("go"):
            time.sleep(0.05)
        for name in "abc":
            dl.step(lambda: tally(text=os.environ["DRUMLINE_NODE"]), name=name)
    """)
    program = night.start("--env=PYTHONPATH=")
    wait_for((night.folder / "begun").exists, "the program")
    for other in {"n0", "n1", "n2"} - {night.text("begun")}:
        cluster.kill(other)
        cluster.start_cli("up", prefix=hiding).wait()
    (night.folder / "go").touch()
    assert (night.wait(program), night.text()) == (0, night.text("begun") * 3)
    assert "lacks the working folder" in night.output


def test_a_job_fails_if_its_folder_is_gone(night):
    night.write("""
        os.mkdir("work"), os.chdir("work")
        dl.step(lambda: os.rmdir(os.getcwd()), name="a")
        dl.step(tally)
    """)
    assert night.submit() == 1
    assert f"lacks the working folder {night.folder / 'work'}" in night.output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the folder goes with the failed job")
def test_a_retry_makes_a_call_that_reads_its_steps_temporary_folder(night):
    night.write("""
        import tempfile

        @dl.step(repeatable=True)
        def load():
            (file := Path(tempfile.gettempdir(), "new.csv")).write_text("id\\n1\\n")
            rows = dl.read_csv(file).map_batches(lambda rows: 1 / (not first_time("failed")) and rows)
            return dl.later(rows.write_parquet, "loaded")
    """)
    assert (night.submit(), night.submit()) == (1, 0)

import os
import signal
from pathlib import Path

import psutil
import pytest

from tests.support.processes import is_running
from tests.support.waiting import wait_for

PROGRAM = """
    import os, sys, time
    from drumline.launch.private import PrivateCluster

    cluster = PrivateCluster(memory="32MB")
    if "fork" in sys.argv and (child := os.fork()) == 0:
        time.sleep(600)
    print(cluster.dir, child if "fork" in sys.argv else 0, "ready")
    time.sleep(600)
"""


@pytest.fixture
def outside(make_cluster):
    return make_cluster(up=False)


def start(outside, *arguments):
    program = outside.start(PROGRAM, *arguments).wait_for_output("ready")
    dir, forked, _ = program.stdout.split()
    return program, Path(dir), int(forked)


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_nothing_outlives_the_program_not_even_a_paused_node(outside, ending):
    program, dir, _ = start(outside)
    status = outside.json("status", "--dir", dir)
    descendants = {process.pid for process in psutil.Process(program.pid).children(recursive=True)}
    assert len(status["nodes"]) >= 2
    assert {machine["pid"] for machine in status["nodes"] + status["controllers"]} <= descendants

    os.killpg(status["nodes"][0]["pid"], signal.SIGSTOP)
    os.killpg(program.pid, ending)
    wait_for(lambda: not any(map(is_running, descendants)), "its processes to end")
    assert not dir.exists()


def test_a_forked_child_does_not_keep_the_cluster_alive(outside):
    program, dir, forked = start(outside, "fork")
    try:
        os.kill(program.pid, signal.SIGKILL)
        wait_for(lambda: not dir.exists(), "the folder to go")
        assert is_running(forked)
    finally:
        os.kill(forked, signal.SIGKILL)


def test_a_program_killed_while_its_cluster_starts_leaves_nothing(outside, tmp_path):
    program = outside.start(PROGRAM, env={"TMPDIR": str(tmp_path)})
    wait_for(lambda: list(tmp_path.glob("drumline-*/run/c0.json")), "the start to begin")
    program.kill()
    wait_for(
        lambda: (
            not any(
                str(tmp_path) in " ".join(p.info["cmdline"] or []) for p in psutil.process_iter(["cmdline"])
            )
        )
    )
    assert not list(tmp_path.glob("drumline-*"))


def test_it_starts_inside_an_event_loop_and_closing_leaves_no_child_or_descriptor(outside):
    outside.run("""
        import asyncio, psutil
        from drumline.launch.private import PrivateCluster

        async def main():
            descriptors = psutil.Process().num_fds()
            cluster = PrivateCluster(2, 1, "32MB")
            cluster.close()
            cluster.close()
            assert not cluster.dir.exists() and not psutil.Process().children()
            assert psutil.Process().num_fds() == descriptors

        asyncio.run(main())
    """)

"""Real processes whose Polars claims another version, or whose Drumline has other code."""

import subprocess
import sys

import pytest

from tests.support.source import copy_package
from tests.support.waiting import wait_for

REFUSAL = "the controller runs Drumline"
AS_SUBMITTED = """
    import sys
    import drumline as dl
    from drumline.protocol.types import Caller
    from drumline.runtime.session.session import Session

    try:
        Session([sys.argv[1]], sys.argv[2].encode(), Caller("j1", 0))
    except dl.ClusterUnavailableError as error:
        print(error)
"""


@pytest.fixture
def other_code(tmp_path):
    """An environment whose Drumline has this one's version number, and one message changed."""
    package = copy_package(tmp_path / "other" / "drumline")
    messages = package / "protocol" / "control_messages.py"
    messages.write_text(
        messages.read_text().replace("class Heartbeat(", "class Pulse(") + "Heartbeat = Pulse\n"
    )
    return {"PYTHONPATH": str(package.parent)}


def test_nodes_programs_and_commands_with_other_code_are_refused(cluster, other_code):
    node = ("node", "--dir=late", f"--controllers={cluster.address}", "--slots=1", "--memory=32MB")
    for process in (
        cluster.start_cli(*node, env=other_code | {"DRUMLINE_TOKEN": cluster.token}),
        cluster.start("import drumline as dl; dl.connect()", env=other_code),
        cluster.start_cli("status", env=other_code),
        cluster.start_cli("up", env=other_code),
    ):
        assert process.wait(30, check=False).returncode == 1
        assert process.stderr.count(REFUSAL) == 1
    submitted = cluster.start(AS_SUBMITTED, cluster.address, cluster.token, env=other_code)
    assert REFUSAL in submitted.wait(120).stdout
    status = cluster.status()
    assert (len(status["nodes"]), status["jobs"]) == (3, [])
    cluster.cli("down", env=other_code)


def test_nodes_wait_out_a_controller_with_other_code(cluster, other_code):
    nodes = {node["pid"] for node in cluster.status()["nodes"]}
    cluster.kill("c0")
    up = cluster.start_cli("up", env=other_code)
    wait_for(lambda: all(REFUSAL in cluster.log(id) for id in ("n0", "n1", "n2")), "the refusals")
    up.kill()
    cluster.kill("c0")
    cluster.up()
    assert {node["pid"] for node in cluster.status()["nodes"]} == nodes
    assert cluster.log("n0").count(REFUSAL) == 1


def test_a_late_node_with_other_versions_joins_only_when_no_job_runs(cluster):
    cluster.write("Name: polars\nVersion: 9.9", "other/polars-9.9.dist-info/METADATA")
    waits = cluster.start(
        cluster.write("import time, drumline as dl; dl.connect(); print('in'); time.sleep(600)")
    )
    waits.wait_for_output("in\n")
    words = (
        "node",
        "--id=late",
        "--dir=late",
        f"--controllers={cluster.address}",
        "--slots=1",
        "--memory=32MB",
    )
    env = {"DRUMLINE_TOKEN": cluster.token, "PYTHONPATH": str(cluster.work / "other")}
    cluster.start_cli(*words, env=env).wait_for_output("running job j1: polars is 9.9 here")
    assert len(cluster.status()["nodes"]) == 3

    waits.kill()
    cluster.wait_for_status(lambda status: len(status["nodes"]) == 4, "the late node")
    submitted = cluster.cli("submit", cluster.write("import drumline as dl; dl.connect()"), check=False)
    assert submitted.returncode != 0
    assert "versions differ from node" in submitted.output


def test_a_controller_with_other_code_does_not_stand_by(make_cluster, other_code):
    cluster = make_cluster(nodes=2, controllers=3)
    standby = min({"c0", "c1", "c2"} - {cluster.leader()})
    cluster.kill(standby)
    config, env = cluster.dir / "run" / f"{standby}.json", {"DRUMLINE_TOKEN": cluster.token}
    command = [sys.executable, "-P", "-m", "drumline.control", config]
    ended = subprocess.run(
        command, env=cluster.env | other_code | env, capture_output=True, text=True, timeout=60
    )
    assert (ended.returncode, ended.stderr.count(REFUSAL)) == (1, 1)
    assert "Traceback" not in ended.stderr
    cluster.up()

"""A real node whose Polars claims another version."""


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

"""Open bugs: what a job prints or trains lies plain on the cluster's disks."""

import pytest


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("the end of a job's output is stored unencrypted")
def test_the_controllers_disk_does_not_show_what_a_job_printed(make_cluster):
    cluster = make_cluster(nodes=1)
    cluster.cli("submit", cluster.write("print('made-up secret'.upper())"))
    cluster.kill("n0"), cluster.wait_for_node("n0", "dead")
    assert "MADE-UP SECRET" in cluster.cli("logs", "j1", check=False).output  # So the controller has it.
    cluster.down()
    assert not [path.name for path in cluster.disk("c0").iterdir() if b"MADE-UP SECRET" in path.read_bytes()]


@open_bug("checkpoints are stored unencrypted")
def test_a_nodes_disk_does_not_show_tracked_state(make_cluster):
    program = """
import numpy as np, drumline as dl
def fit(gang):
    gang.track(weights=(weights := np.zeros(64, np.uint8)))
    for _ in gang.epochs(1):
        weights += 77
dl.train(fit, workers=1, name="model")
"""
    (cluster := make_cluster(nodes=2)).run(cluster.write(program)), cluster.down()
    files = [path for path in cluster.disk("n0").rglob("*") if path.is_file()]
    assert not [path.name for path in files if bytes([77]) * 64 in path.read_bytes()]

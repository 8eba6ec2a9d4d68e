"""An open bug: what a job prints lies plain on the controller's disk."""

from tests.training.test_rerun_gaps import open_bug


@open_bug("the end of a job's output is stored unencrypted")
def test_the_controllers_disk_does_not_show_what_a_job_printed(make_cluster):
    cluster = make_cluster(nodes=1)
    cluster.cli("submit", cluster.write("print('made-up secret'.upper())"))
    cluster.kill("n0"), cluster.wait_for_node("n0", "dead")
    assert "MADE-UP SECRET" in cluster.cli("logs", "j1", check=False).output  # So the controller has it.
    cluster.down()
    assert not [path.name for path in cluster.disk("c0").iterdir() if b"MADE-UP SECRET" in path.read_bytes()]

"""A value that is sent with `--env` leaves no trace on the cluster's disks."""

from tests.support.waiting import wait_for


def test_no_file_has_the_value_or_its_key_once_the_job_has_ended(make_cluster):
    cluster = make_cluster(nodes=2)
    program = cluster.write("import os; print(os.environ['API_KEY'].upper())")
    assert "MADE-UP" in cluster.cli("submit", "--env", "API_KEY=made-up", program).stdout
    wait_for(lambda: not list(cluster.dir.glob("nodes/*/vault/*")), "the program and its key to go")
    assert not any(b"made-up" in path.read_bytes() for path in cluster.disk("c0").iterdir())

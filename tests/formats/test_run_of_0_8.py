"""A half-finished run of 0.8.0 resumes with its bits. Running this with that release writes its disks."""

import json

from tests.formats import kept
from tests.formats.test_kept_clusters import kept_cluster

PROGRAM, FIXTURE = kept.HERE / "program_of_0_8.py", "run-0.8.0"


def test_it_resumes_with_the_bits_of_a_straight_run(make_cluster):
    cluster = kept_cluster(make_cluster, "sqlite", FIXTURE)
    resumed, straight = (cluster.run(PROGRAM, mode) for mode in ("resume", "straight"))
    assert json.loads(resumed.stdout) == json.loads(straight.stdout)
    assert "step 20" in resumed.stderr


if __name__ == "__main__":
    kept.keep("sqlite", PROGRAM, FIXTURE)

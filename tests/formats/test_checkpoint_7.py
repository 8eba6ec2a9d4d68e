"""A whole checkpoint of format 7 still resumes with its bits. Running this writes the disks that hold it."""

import json

from tests.formats import kept
from tests.formats.test_kept_clusters import kept_cluster

PROGRAM, FIXTURE = kept.HERE / "program_7.py", "checkpoint-7"


def test_it_resumes_with_the_bits_of_a_straight_run(make_cluster):
    cluster = kept_cluster(make_cluster, "sqlite", FIXTURE)
    resumed, straight = (json.loads(cluster.run(PROGRAM, mode).stdout) for mode in ("resume", "straight"))
    assert [rank[0] for rank in resumed] == [20, 20]
    assert [rank[1:] for rank in resumed] == [rank[1:] for rank in straight]


if __name__ == "__main__":
    kept.keep("sqlite", PROGRAM, FIXTURE)

"""Release 0.7.0 saved only the state of a tracked variable that its loop assigns and never reads.

It wrote the fixture, by its own `kept.keep("sqlite")` with this program and the kept token.
"""

import json

from tests.formats import kept
from tests.formats.test_kept_clusters import kept_cluster

PROGRAM, FIXTURE = kept.HERE / "best_program.py", "best-0.7.0"


def test_a_resume_keeps_what_the_loop_had_assigned(make_cluster):
    cluster = kept_cluster(make_cluster, "sqlite", FIXTURE)
    # At the checkpoint `latest` equals `weights`, as it would if they were one array.
    assert "pass changed=['mode', 'latest']" in cluster.run(PROGRAM, "resume", check=False).stderr
    resumed = json.loads(cluster.run(PROGRAM, "resume", "latest").stdout)
    assert resumed == json.loads(cluster.run(PROGRAM, "straight").stdout)
    assert (resumed["early"], resumed["best"], resumed["same"]) == ([4, 4], [18, 18], [79, 79])

"""A job is retried after its cluster, or the model that it started from, has gone."""

import pytest

from tests.support.waiting import wait_for

NIGHT = """
    import os, sys
    import numpy as np
    import drumline as dl

    night = int(sys.argv[1])

    def fit(gang):
        gang.track(seen=(seen := np.zeros(3)))
        for epoch in gang.epochs(1):
            for batch in epoch.batches(5):
                seen[night] += len(batch["id"])

    @dl.step(repeatable=True)
    def train():
        start = "model" if night else None
        return dl.later(dl.train, fit, dl.range(10), workers=1, name="model", init_from=start)

    @dl.step(repeatable=True)
    def end():
        assert not os.path.exists("fail")
"""
SHOW = "import drumline as dl; print(dl.load_checkpoint('model').state['seen'].tolist())"


def night(cluster, number, fails=False):
    return submit(cluster, NIGHT, number, fails).returncode


def submit(cluster, source, key, fails=False):
    if fails:
        (cluster.work / "fail").touch()
    ended = cluster.cli("submit", f"--key={key}", cluster.write(source, "night.py"), "--", key, check=False)
    (cluster.work / "fail").unlink(missing_ok=True)
    return ended


def rebuilt(make_cluster, cluster, backup):
    if list(backup.glob("runs/r3.*")):
        wait_for(lambda: not list(backup.glob("runs/r1.*")), "the first model to leave the backup")
    return from_backup(make_cluster, cluster, backup)


def from_backup(make_cluster, cluster, backup):
    cluster.cli("down")
    new = make_cluster(up=False)
    new.dir.mkdir(mode=0o700, exist_ok=True)
    (new.dir / "token").touch(0o600), (new.dir / "token").write_text(cluster.token)
    return new.up(nodes=2, slots=1, backup=backup)


@pytest.mark.parametrize("how", ["deleted", "superseded in the backup"])
def test_its_finished_run_is_kept_and_not_trained_on_its_own_result(make_cluster, tmp_path, how):
    cluster = make_cluster(nodes=2, slots=1, backup=tmp_path / "backup")
    assert [night(cluster, 0), night(cluster, 1, fails=True), night(cluster, 2)] == [0, 1, 0]
    if how == "deleted":
        cluster.cli("checkpoints", "delete", "r1")
    else:
        cluster = rebuilt(make_cluster, cluster, tmp_path / "backup")
    assert night(cluster, 1) == 0
    assert cluster.run(SHOW).stdout == "[10.0, 10.0, 10.0]\n"


SCORE = """
    import os
    import drumline as dl

    @dl.step(repeatable=True)
    def run():
        return dl.load_checkpoint("model").run

    @dl.step(repeatable=True)
    def second_half(run):
        assert not os.path.exists("fail")
        print("scored with", dl.load_checkpoint(run).state)
"""


def test_a_half_finished_scoring_job_gets_no_other_model_on_a_new_cluster(make_cluster, tmp_path):
    cluster = make_cluster(nodes=2, slots=1, backup=tmp_path / "backup")
    night(cluster, 0)
    assert submit(cluster, SCORE, "score", fails=True).returncode == 1
    night(cluster, 1), night(cluster, 2)
    done = submit(rebuilt(make_cluster, cluster, tmp_path / "backup"), SCORE, "score")
    assert done.returncode == 1 and "ResumeError" in done.output and "r1" in done.output, done.output


def test_a_run_keeps_the_time_of_its_end(make_cluster, tmp_path):
    night(cluster := make_cluster(nodes=2, slots=1, backup=tmp_path / "backup"), 0)
    ended_at = cluster.status()["gangs"][0]["ended_at"]
    assert rebuilt(make_cluster, cluster, tmp_path / "backup").status()["gangs"][0]["ended_at"] == ended_at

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

    dl.train(fit, dl.range(10), workers=1, name="model", init_from="model" if night else None)
    sys.exit(7 * ("FAIL" in os.environ))
"""
SHOW = "import drumline as dl; print(dl.load_checkpoint('model').state['seen'].tolist())"


def night(cluster, number, *options):
    program = cluster.write(NIGHT, "night.py")
    return cluster.cli("submit", f"--key={number}", *options, program, "--", number, check=False).returncode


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
    assert [night(cluster, 0), night(cluster, 1, "--env=FAIL=1"), night(cluster, 2)] == [0, 7, 0]
    if how == "deleted":
        cluster.cli("checkpoints", "delete", "r1")
    else:
        cluster = rebuilt(make_cluster, cluster, tmp_path / "backup")
    assert night(cluster, 1) == 0
    assert cluster.run(SHOW).stdout == "[10.0, 10.0, 10.0]\n"


SCORE = """
    import os, sys
    import drumline as dl

    run = dl.load_checkpoint("model").run
    first = dl.once("first half", lambda: run)
    sys.exit(7 if "FAIL" in os.environ else print("scored with", first, run))
"""


def test_a_half_finished_scoring_job_gets_no_other_model_on_a_new_cluster(make_cluster, tmp_path):
    cluster = make_cluster(nodes=2, slots=1, backup=tmp_path / "backup")
    night(cluster, 0)
    score = cluster.write(SCORE, "score.py")
    assert cluster.cli("submit", "--key=score", "--env=FAIL=1", score, check=False).returncode == 7
    night(cluster, 1), night(cluster, 2)
    done = rebuilt(make_cluster, cluster, tmp_path / "backup").cli(
        "submit", "--key=score", score, check=False
    )
    assert done.returncode == 1 and "gave this job run r1" in done.output


LOOKS = """
    import os, time
    import polars as pl
    import drumline as dl

    def rate(_):
        return 2 if os.path.exists(os.environ["TOP"] + "/overrides") else 1

    if os.environ["WORK"] == "run":
        print("rate", dl.train(rate, workers=1, name="model").values[0], flush=True)
    else:
        dl.range(1).map_batches(lambda _: pl.select(rate=rate(_))).write_parquet(os.environ["TOP"] + "/rates")
        print("rate", pl.read_parquet(os.environ["TOP"] + "/rates/*.parquet").item(), flush=True)
    time.sleep(600 * ("HOLD" in os.environ))
"""


@pytest.mark.parametrize("work", ["run", "write"])
def test_a_file_that_came_after_its_cluster_was_lost_is_not_taken_for_its_own(make_cluster, tmp_path, work):
    cluster = make_cluster(nodes=2, slots=1, backup=tmp_path / "backup")
    submit = "submit", "--key=night", f"--env=TOP={tmp_path}", f"--env=WORK={work}", cluster.write(LOOKS)
    cluster.start_cli(*submit, "--env=HOLD=1").wait_for_output("rate 1")
    cluster = rebuilt(make_cluster, cluster, tmp_path / "backup")
    (tmp_path / "overrides").touch()
    if work == "run":
        for _ in range(2):
            done = cluster.cli(*submit, check=False)
            assert done.returncode == 1 and "checkpoints delete r1" in done.output
        cluster.cli("checkpoints", "delete", "r1")
    assert cluster.cli(*submit).stdout.endswith("rate 2\n")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows who made that file")
def test_a_lost_job_keeps_a_run_that_looked_for_a_file_which_it_then_saved(make_cluster, tmp_path):
    program = f"""
        import os, pathlib, time
        import drumline as dl

        model = pathlib.Path("{tmp_path}/model")
        [was_there] = dl.train(lambda gang: model.exists(), workers=1, name="model").values
        model.touch()
        print("saved", was_there, flush=True)
        time.sleep(600 * ("HOLD" in os.environ))
    """
    cluster = make_cluster(nodes=2, slots=1, backup=tmp_path / "backup")
    submit = "submit", "--key=night", cluster.write(program)
    cluster.start_cli(*submit, "--env=HOLD=1").wait_for_output("saved False")
    retry = rebuilt(make_cluster, cluster, tmp_path / "backup").cli(*submit, check=False)
    if retry.returncode and "Its cluster was lost" not in retry.output:
        pytest.fail(retry.output)
    assert retry.stdout.endswith("saved False\n")


def test_a_run_keeps_the_time_of_its_end(make_cluster, tmp_path):
    night(cluster := make_cluster(nodes=2, slots=1, backup=tmp_path / "backup"), 0)
    ended_at = cluster.status()["gangs"][0]["ended_at"]
    assert rebuilt(make_cluster, cluster, tmp_path / "backup").status()["gangs"][0]["ended_at"] == ended_at

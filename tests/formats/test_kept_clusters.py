"""Disks that an earlier build wrote still open, and their run resumes."""

import json

import pytest

from tests.formats.kept import CONTROLLERS, PROGRAM, put_back, up_with_kept_token
from tests.training.restarting import answer_of


def kept_cluster(make_cluster, store, release):
    cluster = up_with_kept_token(make_cluster(up=False), controllers=CONTROLLERS[store])
    put_back(store, release, cluster)
    if release != "0.1.0":  # From 0.3.0 on, a lone controller knows a copy of its files.
        cluster.cli("confirm-records")
    [listed] = cluster.json("checkpoints", "list")
    assert (listed["name"], listed["saved_step"]) == ("kept", 20)
    return cluster


@pytest.mark.parametrize(("store", "release"), [("sqlite", "0.1.0"), ("etcd", "0.1.0"), ("sqlite", "0.3.0")])
def test_an_earlier_run_loads_whole_and_is_not_resumed(make_cluster, store, release):
    cluster = kept_cluster(make_cluster, store, release)
    assert "init_from='r1'" in cluster.run(PROGRAM, "resume", check=False).stderr
    load = "import drumline as dl; state = dl.load_checkpoint('r1').state; "
    load += "print(len(state['table']), len(state['seen']['ids']))"
    assert cluster.run(load).stdout.split() == [str(2**17), "195"]


def test_a_run_of_the_last_release_resumes_with_the_bits_of_a_straight_run(make_cluster):
    cluster = kept_cluster(make_cluster, "sqlite", "0.7.0")
    resumed, straight = (json.loads(cluster.run(PROGRAM, mode).stdout) for mode in ("resume", "straight"))
    assert [rank[0] for rank in resumed] == [20, 20]
    assert [rank[1:] for rank in resumed] == [rank[1:] for rank in straight]


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0", "0.6.0"])
def test_a_half_finished_job_goes_on_with_its_runs_and_records(make_cluster, release):
    put_back("job", release, cluster := up_with_kept_token(make_cluster(up=False)))
    cluster.cli("confirm-records")
    done = cluster.cli("logs", "--follow", "j1")
    assert "resumes from step 20" in done.output
    began_at = 0 if release == "0.6.0" else 20  # From that release on, set-up's first values are saved.
    assert json.loads(done.stdout.splitlines()[-1]) == [began_at, 3 * sum(range(250)) * 3 * 2, "r1", "r2"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that release noted no writes")
def test_a_job_of_0_2_0_passes_over_its_finished_write(cluster):
    program = """answer_refusals()
if not again:  # As 0.2.0 did, it leaves the files and nothing else.
    pl.DataFrame({"id": [0]}).write_parquet(top / "out/part-00000.parquet", mkdir=True)
lose_machine()
dl.range(1).write_parquet(top / "out"), answer("it went on")
"""
    assert answer_of(cluster, program) == ["it went on"]

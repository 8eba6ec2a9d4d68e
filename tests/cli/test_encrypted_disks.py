"""What a job prints, raises, spills or trains does not lie plain on the cluster's disks."""

import shutil

import numpy as np


def test_the_controllers_disk_does_not_show_what_a_job_printed(make_cluster):
    cluster = make_cluster(nodes=1)
    cluster.cli("submit", cluster.write("print(said := 'made-up secret'.upper()); int(said)"), check=False)
    cluster.kill("n0"), cluster.wait_for_node("n0", "dead")
    assert "MADE-UP SECRET" in cluster.cli("logs", "j1", check=False).output  # So the controller has it.
    cluster.down()
    assert not files_with(b"MADE-UP SECRET", cluster)


def files_with(data, cluster):
    return [path for path in cluster.dir.rglob("*") if path.is_file() and data in path.read_bytes()]


TRAIN = """
import numpy as np, drumline as dl
def fit(gang):
    gang.track(weights=(weights := np.zeros(64, np.uint8)), large=np.full(2**20, 77, np.uint8))
    for _ in gang.epochs(1):
        weights += 77
dl.train(fit, workers=1, name="model")
"""
LOAD = "import drumline as dl; print(dl.load_checkpoint('model').state['large'].sum())"


def test_a_nodes_disk_does_not_show_tracked_state_which_outlasts_a_change_of_token(make_cluster):
    (cluster := make_cluster(nodes=2)).run(TRAIN)
    assert "First stop it" in cluster.cli("token", "--new", check=False).stderr
    cluster.down()
    assert not files_with(bytes([77]) * 64, cluster)

    first = cluster.token
    assert cluster.cli("token", "--new").stdout.strip() == cluster.token != first
    kept = (cluster.dir / "old-tokens").rename(cluster.work / "kept")
    salvage = "checkpoints", "salvage", cluster.disk("n0"), "--run=r1", "--to", cluster.work / "model.npz"
    for command in ["up"], salvage:
        assert "sealed under another token" in cluster.cli(*command, check=False).stderr
    kept.rename(cluster.dir / "old-tokens")
    cluster.cli(*salvage)
    with np.load(cluster.work / "model.npz") as model:
        assert model["weights"].tolist() == [77] * 64
    assert cluster.up().run(LOAD).stdout == f"{77 * 2**20}\n"


SPILL = """
import pathlib, sys, drumline as dl
refs = [dl.put(bytes([77 + at]) * 2**23) for at in range(12)]
files = [path.read_bytes() for path in pathlib.Path(sys.argv[1]).glob("spill/*")]
assert sum(map(len, files)) > 2**25
assert not any(data.count(data[5000:5001]) > len(data) // 100 for data in files)
assert [set(dl.get(ref)[::999]) for ref in refs] == [{77 + at} for at in range(12)]
"""


def test_spill_files_do_not_show_their_objects(make_cluster):
    (cluster := make_cluster(nodes=1, memory="32MB")).run(SPILL, cluster.disk("n0") / "store")


def test_salvage_with_a_lost_token_gives_what_that_did_not_seal(make_cluster):
    (cluster := make_cluster(nodes=1)).run(TRAIN)
    cluster.down(), cluster.cli("token", "--new")
    cluster.up().run(TRAIN)
    cluster.down()
    host = cluster.work / "host"  # As `drumline node` lays its folder out.
    shutil.copytree(cluster.disk("n0") / "vault", host / "node" / "vault")
    (host / "token").write_text(cluster.token)

    def salvage(*words):
        return cluster.cli("checkpoints", "salvage", host / "node", f"--dir={host}/none", *words, check=False)

    listed = salvage()
    assert listed.returncode and "r2" in listed.stdout and "another token" in listed.stderr
    assert "another token" in salvage("--run=r1", "--to", cluster.work / "first.npz").stderr
    assert "Wrote step" in salvage("--run=r2", "--to", cluster.work / "second.npz").stdout


def test_a_new_token_keeps_the_one_in_the_environment(make_cluster):
    (cluster := make_cluster(up=False)).cli(
        "token", "--new", env={"DRUMLINE_TOKEN": "made-up-token-of-a-host"}
    )
    assert (cluster.dir / "old-tokens").read_text() == "made-up-token-of-a-host\n"

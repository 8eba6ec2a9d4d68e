import pickle

import numpy as np
import pytest

from tests.support.waiting import wait_for

TRAINS = """
    import sys
    import numpy as np
    import drumline as dl

    def fit(gang):
        weights, notes = np.zeros(3), {"steps": 0, "seen": None if "odd" in sys.argv else [1, 2]}
        gang.track(weights=weights, notes=notes)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                weights += gang.all_reduce(np.array([len(batch["id"]), 1.0, 0.0]))
                notes["steps"] += 1

    dl.train(fit, dl.range(100), workers=2, name=sys.argv[1])
"""


def test_a_checkpoint_outlasts_down_and_can_be_exported_and_deleted(cluster):
    cluster.run(TRAINS, "night")
    steps = cluster.status()["gangs"][0]["step"]
    cluster.down()
    (listed,) = cluster.up().json("checkpoints", "list")
    assert (listed["name"], listed["saved_step"]) == ("night", steps) and len(listed["saved_on"]) >= 2

    cluster.cli("checkpoints", "export", "night", "model.npz")
    with np.load(cluster.work / "model.npz") as saved:
        assert {name: saved[name].tolist() for name in saved} == {
            "weights": [100, 2 * steps, 0],
            "notes/steps": steps,
            "notes/seen": [1, 2],
        }
    assert "--overwrite" in cluster.cli("checkpoints", "export", "night", "model.npz", check=False).stderr

    cluster.cli("checkpoints", "delete", "night")
    assert cluster.json("checkpoints", "list") == []
    assert "no saved checkpoint" in cluster.cli("checkpoints", "export", "night", "x.pkl", check=False).stderr
    wait_for(
        lambda: not [path for path in cluster.dir.glob("nodes/*/vault/**/*") if path.is_file()],
        "the files to go",
    )


def test_state_that_is_not_arrays_needs_a_pickle_and_leaves_no_partial_file(shared_cluster):
    c = shared_cluster
    c.run(TRAINS, "odd")
    assert "'notes/seen' does not fit" in c.cli("checkpoints", "export", "odd", "odd.npz", check=False).stderr
    assert not [path for path in c.work.iterdir() if "odd.npz" in path.name]
    c.cli("checkpoints", "export", "odd", "odd.pkl")
    assert pickle.loads((c.work / "odd.pkl").read_bytes())["notes"]["seen"] is None


def test_export_for_pytorch(shared_cluster):
    torch = pytest.importorskip("torch")
    shared_cluster.run("""
        import torch
        import drumline as dl

        def fit(gang):
            model = torch.nn.Linear(2, 1)
            gang.track(model=model)
            for epoch in gang.epochs(1):
                for batch in epoch.batches(10):
                    torch.nn.init.constant_(model.weight, 3)

        dl.train(fit, dl.range(10), workers=1, name="linear")
    """)
    shared_cluster.cli("checkpoints", "export", "linear", "linear.pt")
    assert torch.load(shared_cluster.work / "linear.pt")["model"]["weight"].tolist() == [[3, 3]]


def test_a_name_that_two_runs_share_deletes_neither(shared_cluster):
    for _ in range(2):
        shared_cluster.run(TRAINS, "twin")
    assert "give one of these ids" in shared_cluster.cli("checkpoints", "delete", "twin", check=False).stderr
    assert [run["name"] for run in shared_cluster.json("checkpoints", "list")].count("twin") == 2


def test_delete_counts_a_run_that_saved_nothing_and_takes_its_id(make_cluster):
    program = """
        import drumline as dl

        dl.train(lambda gang: None, workers=1, name="model")
        dl.train(lambda gang: 1 / 0, workers=1, name="model")
    """
    (cluster := make_cluster(nodes=2)).run(program, check=False)
    assert "any of the runs r1, r2" in cluster.cli("checkpoints", "delete", "model", check=False).stderr
    cluster.cli("checkpoints", "delete", "r2")
    assert [run["run"] for run in cluster.json("checkpoints", "list")] == ["r1"]

"""A run that takes the place of one whose checkpoint has gone does not start from that one's files."""

import itertools

import pytest

NIGHT = """
    import sys
    from pathlib import Path
    import numpy as np
    import drumline as dl

    path, name, saver = Path(sys.argv[1]), sys.argv[2] or None, sys.argv[3]

    def fit(gang):
        gang.track(w=(w := np.array([float(path.read_text())])))
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                w += 1
        if saver != "program":
            path.write_text(str(w[0]))
        return w[0]

    days = [1, 2] if saver == "run" else [1]
    for day in days:
        result = dl.train(fit, dl.range(100), workers=1, name=name)
    if saver == "program":
        path.write_text(str(result.values[0]))
    sys.exit(3)
"""


@pytest.mark.parametrize(
    ("loss", "saver"),
    [*itertools.product(["deleted", "unnamed"], ["run", "program"]), ("unnamed", "unknown round")],
)
def test_a_retry_does_not_train_on_the_result_of_a_run_that_has_gone(make_cluster, tmp_path, loss, saver):
    cluster = make_cluster(nodes=1, backup=tmp_path / "backup")
    (model := tmp_path / "model.txt").write_text("100.0")
    loop = "for day in [object()]:" if saver == "unknown round" else "for day in days:"
    night = cluster.write(NIGHT.replace("for day in days:", loop))
    words = "submit", "--key=night", night, "--", model, "m" * (loss == "deleted"), saver
    first = cluster.cli(*words, check=False)
    assert first.returncode == 3, first.output
    trained = model.read_text()
    if loss == "deleted":
        cluster.cli("checkpoints", "delete", *(run["run"] for run in cluster.status()["gangs"]))
    else:
        cluster.down()
        cluster = make_cluster(up=False).with_token_of(cluster)
        cluster.up(nodes=1, slots=2, backup=tmp_path / "backup")
    retry = cluster.cli(*words, check=False)
    assert model.read_text() == trained
    if saver == "run":
        assert retry.returncode == 3, retry.output
    else:
        assert (
            "may hold that run's result" if saver == "program" else "may follow it or replace"
        ) in retry.output

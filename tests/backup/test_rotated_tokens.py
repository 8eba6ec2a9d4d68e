"""A half-finished night outlasts a change of token and the loss of its cluster, and never lies plain."""

import re

import pytest

MARK = b"MADE-UP SECRET"
NIGHT = """
import pathlib, sys, time
import numpy as np, polars as pl, drumline as dl

work, mark = pathlib.Path(sys.argv[1]), "made-up secret".upper()

def fit(gang, text):
    gang.track(total=(total := np.zeros(1)), state=np.frombuffer(text.encode(), np.uint8).copy())
    for epoch in gang.epochs(2):
        for batch in epoch.batches(5):
            total[:] = total / 2 + gang.all_reduce(np.array([float(batch["id"].sum())]))
            (gang.folder / "notes").write_text(text)
            if gang.step == 19 and (work / "broken").exists():
                raise ValueError(text)
    return float(total[0]), text

@dl.step
def first():
    with open(work / "firsts", "a") as file:
        file.write("x")
    print(mark)
    return mark

@dl.step(repeatable=True)
def train(first):
    rows = dl.range(100).with_columns(note=pl.lit(first))
    return dl.later(dl.train, lambda it: fit(it, first), rows, workers=2, name="model", checkpoint_every=4)

@dl.step
def last(train):
    print("result", *train.values[0])
"""


@pytest.mark.parametrize("controllers", [1, 3])
def test_a_night_goes_on_after_a_new_token_and_then_from_the_recovery_key(
    make_cluster, tmp_path, controllers
):
    def submit(cluster, day):
        words = "--series=days", f"--key={day}", tmp_path / "night.py", "--", tmp_path
        return cluster.cli("submit", *words, check=False)

    (tmp_path / "night.py").write_text(NIGHT)
    (broken := tmp_path / "broken").mkdir()
    old = make_cluster(nodes=2, slots=2, controllers=controllers, backup=(backup := tmp_path / "backup"))
    assert "ValueError: MADE-UP SECRET" in submit(old, "monday").output
    old.down(), old.cli("token", "--new"), old.begin_backup(backup, "upgrade"), old.up()
    retry = submit(old, "monday")
    assert "resumes from step" in retry.output and "ValueError: MADE-UP SECRET" in retry.output
    old.down()

    broken.rmdir()
    new = make_cluster(nodes=2, slots=2, backup=backup)
    held = submit(new, "tuesday")
    assert held.returncode and "monday" in held.output
    resumed = submit(new, "monday")
    assert "which is from the backup" in resumed.output and (tmp_path / "firsts").read_text() == "x"
    (clean,) = re.findall(r"result .* MADE-UP SECRET", submit(new, "tuesday").output)
    assert clean in resumed.output
    new.down()
    files = [path for top in (backup, old.dir, new.dir) for path in top.rglob("*") if path.is_file()]
    assert not [path for path in files if MARK in path.read_bytes()]

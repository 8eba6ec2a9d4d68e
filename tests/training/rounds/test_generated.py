"""A program of several rounds that starts again is right or refused, and never wrong."""

import json

import pytest

from tests.training.rounds.generated import CLEAR, SHAPES, write_job


@pytest.mark.parametrize(
    ("seeds", "train_share", "stops"),
    [(range(0, len(SHAPES), 5), 0, (2, 3)), ((len(CLEAR),), 1, (2,))],
    ids=["writes", "runs"],
)
def test_generated_programs_are_never_wrong(cluster, tmp_path, seeds, train_share, stops):
    cluster.cli("submit", write_job(tmp_path / "job", seeds, train_share, stops), "--", cluster.work)
    verdicts = json.loads((cluster.work / "verdicts.json").read_text())
    assert len(verdicts) >= len(seeds)
    faults = [
        (name, shape, verdict)
        for name, shape, call, verdict in verdicts
        if verdict != "right" and not (verdict == "refused" and call == "write" and shape not in CLEAR)
    ]
    assert faults == []

"""A program of several rounds that starts again is right or refused, and never wrong."""

import json

import pytest

from tests.training.rounds.generated import CALLS, SHAPES, write_job


@pytest.mark.parametrize("kind", CALLS)
def test_generated_programs_are_never_wrong(cluster, tmp_path, kind):
    first = list(CALLS).index(kind) * len(SHAPES)
    seeds = [first + 3] if "train" in kind else range(first + 2, first + len(SHAPES), 3)
    cluster.cli("submit", write_job(tmp_path / "job", seeds, stops=(1, 2, 3)), "--", cluster.work)
    verdicts = json.loads((cluster.work / "verdicts.json").read_text())
    assert len(verdicts) >= len(seeds)
    faults = [
        (name, shape, verdict)
        for name, shape, call, verdict in verdicts
        if verdict != "right" and not (verdict == "refused" and call == "in place")
    ]
    assert faults == []

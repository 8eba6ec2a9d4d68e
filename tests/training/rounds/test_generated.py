"""A program of several rounds that starts again is right or refused, and never wrong."""

import json

import pytest

from tests.training.rounds.generated import CALLS, SHAPES, write_job

NAMED_ROUNDS = "pending", "every round"


def may_be_refused(call, shape):
    """A staged write replaces rows whose file has changed, which only a known other round may do."""
    return call == "in place" or (call == "staged write" and shape not in NAMED_ROUNDS)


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
        if verdict != "right" and not (verdict == "refused" and may_be_refused(call, shape))
    ]
    assert faults == []

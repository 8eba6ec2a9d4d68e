"""`python -m tests.training.loops FIRST COUNT` tries that many seeds on a cluster of its own."""

import contextlib
import os
import sys
import tempfile
from collections import Counter
from pathlib import Path

import drumline as dl
from tests.support.cluster import Cluster
from tests.training.loops.generated import HAS_TORCH
from tests.training.loops.trial import trial

if HAS_TORCH:
    import torch  # noqa: F401  Members then start with it imported.

first, count = map(int, sys.argv[1:])
outcomes = Counter()
with tempfile.TemporaryDirectory() as folder, contextlib.closing(Cluster(Path(folder))) as cluster:
    cluster.up(nodes=2, slots=2, memory="128MB")
    os.environ["DRUMLINE_DIR"] = str(cluster.dir)
    with dl.connect():
        for seed in range(first, first + count):
            try:
                kind, began_at = trial(seed)
                outcome = f"same: killed {kind}, {'from a checkpoint' if began_at else 'from step 0'}"
            except (AssertionError, dl.Error) as error:
                outcome = f"FAILED: {type(error).__name__}"
                print(error)
            outcomes[outcome] += 1
            print(f"seed {seed} {outcome}", flush=True)
print(dict(outcomes))
sys.exit(any("FAILED" in outcome for outcome in outcomes))

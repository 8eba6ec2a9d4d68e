"""Tries generated programs on a cluster of its own, and prints a line of JSON for each."""

import argparse
import contextlib
import json
import os
import sys
import tempfile
from collections import Counter
from pathlib import Path

import drumline as dl
from tests.support.cluster import Cluster
from tests.training.loops.generated import HAS_TORCH
from tests.training.loops.trial import Trial

if HAS_TORCH:
    import torch  # noqa: F401  Members then start with it imported.

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("first", type=int, help="the first seed")
parser.add_argument("count", type=int)
parser.add_argument("--stride", type=int, default=1, help="between seeds, to share them among processes")
parser.add_argument("--alone", action="store_true", help="one habit in each program, to find a cause")
args = parser.parse_args()
verdicts = Counter()
with tempfile.TemporaryDirectory() as folder, contextlib.closing(Cluster(Path(folder))) as cluster:
    cluster.up(nodes=2, slots=2, memory="128MB")
    os.environ["DRUMLINE_DIR"] = str(cluster.dir)
    with dl.connect():
        for seed in range(args.first, args.first + args.count, args.stride):
            outcome = Trial(seed, args.alone).run()
            verdicts[outcome["verdict"]] += 1
            print(json.dumps(outcome), flush=True)
print(dict(verdicts), file=sys.stderr)
sys.exit(not verdicts.keys() <= {"same", "not continued"})

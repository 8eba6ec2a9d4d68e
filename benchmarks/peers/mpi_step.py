"""The nightly model's step with no rows, on MPI: mpiexec -n 256 python mpi_step.py [STEPS]."""

import json
import os
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "examples" / "nightly"))
os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np
from model import Model
from mpi4py import MPI

STEP_ROWS = 524_288

world, model, ends = MPI.COMM_WORLD, Model(), []
steps = int(sys.argv[1]) if len(sys.argv) > 1 else 400
x = np.random.default_rng(0).normal(size=(STEP_ROWS // world.size, 16)).astype(np.float32)
y, total = x[:, 0] * x[:, 1], np.empty_like(model.sums)
for _ in range(steps):
    world.Allreduce(model.backward(x, y), total)
    model.update(total)
    ends.append(time.time())
assert total[-1] == len(y) * world.size
if world.rank == 0:
    took = np.diff(ends[steps // 7 :]) * 1e3
    figures = {"mean": took.mean(), "median": np.median(took), "p99": np.percentile(took, 99)}
    print(json.dumps({"design": "MPI"} | {name: round(ms, 2) for name, ms in figures.items()}))

"""What the peers share: settings, arguments, the step loop and the check. Import this first."""

import argparse
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path

HERE = Path(__file__).resolve().parent
NIGHTLY = HERE.parents[1] / "examples" / "nightly"
sys.path.append(str(NIGHTLY))
os.environ.setdefault("POLARS_MAX_THREADS", "1")
os.environ.update(
    PYTHONPATH=f"{HERE}{os.pathsep}{NIGHTLY}",
    PYTHONDONTWRITEBYTECODE="1",
    OMP_NUM_THREADS="1",
    OPENBLAS_NUM_THREADS="1",
    # Keep gloo and MPICH's network layer on loopback, unless ray_node.py's host names an interface.
    GLOO_SOCKET_IFNAME=os.environ.get("GLOO_SOCKET_IFNAME", "lo"),
    MPIR_CVAR_CH4_NETMOD="ofi",
    FI_PROVIDER="tcp",
    FI_TCP_IFACE="lo",
    # Send no DNS queries: torch's TCPStore looks up the name of each address that connects.
    RES_OPTIONS="attempts:0",
)

import numpy as np
from model import Model
from reference import fingerprint

MPIEXEC = [str(Path(sys.executable).with_name("mpiexec.hydra")), "-launcher", "fork", "-iface", "lo"]
Chunk = tuple[np.ndarray, np.ndarray, np.ndarray]  # Row ids, x and y.


def parser(description: str) -> argparse.ArgumentParser:
    p = argparse.ArgumentParser(description=description)
    p.add_argument("data", type=lambda path: Path(path).resolve())
    p.add_argument("--workers", type=int, default=16)
    p.add_argument("--epochs", type=int, default=20)
    p.add_argument("--batch", type=int, default=512)
    p.add_argument("--expect", type=int, nargs=2, metavar=("ROWS", "FINGERPRINT"),
                   help="the right answer; by default reference.py computes it after the run")  # fmt: skip
    return p


def train_epoch(
    model: Model,
    chunks: Iterable[Chunk],
    batch: int,
    rng: np.random.Generator,
    allreduce: Callable[[np.ndarray], object],
) -> dict:
    """Permute each chunk and step through it, until no worker of the gang has rows left."""
    out = dict(rows=0, fingerprint=0, steps=0, loss=0.0, input_s=0.0, compute_s=0.0, allreduce_s=0.0)

    def batches():
        for ids, x, y in chunks:
            order = rng.permutation(len(ids))
            out["fingerprint"] += fingerprint(ids)
            for at in range(0, len(order), batch):
                pick = order[at : at + batch]
                out["rows"] += len(pick)
                yield x.take(pick, axis=0), y.take(pick)
        while True:
            yield np.empty((0, 16), np.float32), np.empty(0, np.float32)

    t0 = time.perf_counter()
    for x, y in batches():
        t1 = time.perf_counter()
        sums = model.backward(x, y)
        t2 = time.perf_counter()
        allreduce(sums)
        t3 = time.perf_counter()
        if sums[-1] == 0:
            break
        out["loss"] += model.update(sums)
        out["steps"] += 1
        t4 = time.perf_counter()
        out["input_s"] += t1 - t0
        out["compute_s"] += t2 - t1 + t4 - t3
        out["allreduce_s"] += t3 - t2
        t0 = t4
    return out


def merge(parts: list[dict]) -> dict:
    """Combine the workers' results of one epoch. Times are means over the workers."""
    return {
        "rows": sum(p["rows"] for p in parts),
        "fingerprint": sum(p["fingerprint"] for p in parts) % 2**64,
        "steps": parts[0]["steps"],
        "loss": parts[0]["loss"] / parts[0]["steps"],
        **{k: sum(p[k] for p in parts) / len(parts) for k in parts[0] if k.endswith("_s")},
    }


def save(model: Model, path: Path) -> None:
    with open(path, "wb") as file:
        np.savez(file, weights=model.weights, velocity=model.velocity)


def report(args: argparse.Namespace, start: float, prepared: float, end: float, epochs: list[dict], **more):
    """Compare each epoch with the right answer and print the result line."""
    if args.expect:
        rows, mark = args.expect
    else:
        env = {k: v for k, v in os.environ.items() if k != "POLARS_MAX_THREADS"}
        command = [sys.executable, NIGHTLY / "reference.py", args.data]
        answer = json.loads(subprocess.check_output(command, env=env))
        rows, mark = answer["rows"], answer["fingerprint"]
    result = {
        "total_s": end - start,
        "prep_s": prepared - start,
        "train_s": end - prepared,
        "steps": sum(e["steps"] for e in epochs),
        "loss": epochs[-1]["loss"],
        # Net counts per epoch. A loss hidden by as many repeats shows in wrong_epochs.
        "rows_lost": sum(max(0, rows - e["rows"]) for e in epochs),
        "rows_repeated": sum(max(0, e["rows"] - rows) for e in epochs),
        "wrong_epochs": sum((e["rows"], e["fingerprint"]) != (rows, mark) for e in epochs),
        **{k: sum(e[k] for e in epochs) for k in epochs[0] if k.endswith("_s")},
        **more,
    }
    rounded = {
        k: round(v, 2 if k.endswith("_s") else 5) if isinstance(v, float) else v for k, v in result.items()
    }
    print(json.dumps(rounded), flush=True)

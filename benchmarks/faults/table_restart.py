"""What checkpoints and a lost machine cost `examples/eta`. DATA is from examples/nightly/generate.py."""

import argparse
import contextlib
import sys
import time
from datetime import timedelta
from functools import partial
from pathlib import Path

import numpy as np
import psutil

import drumline as dl
from benchmarks.harness import ROOT, print_figures, scratch_folder
from tests.support.cluster import Cluster

sys.path.append(str(ROOT / "examples" / "eta"))
from eta_numpy import Network, take_step
from eta_rows import ROWS, WIDTH, eta_rows


def own_mb() -> float:
    return ((memory := psutil.Process().memory_info()).rss - memory.shared) / 1e6


def fit(gang: dl.Gang, steps: int) -> None:
    """Rank 0 prints the time of each step, since a restart would take back a list of them."""
    print("before", own_mb())
    table = gang.table("eta", ROWS, WIDTH, ids="ids", optimiser=dl.RowAdagrad(0.02, epsilon=0.01))
    network = Network()
    for epoch in gang.epochs(10**6, max_steps=steps):
        for batch in epoch.batches(2048):
            take_step(gang, network, table, batch)
            if gang.step == 100:
                print("after", own_mb())
            if not gang.rank:
                print("step", time.time(), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("--nodes", type=int, default=8, help="with two members each; one more is spare")
    parser.add_argument("--seconds", type=float, default=35, help="before the loss")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.inside:
        rows, every = eta_rows(str(args.data)), timedelta(seconds=15)
        dl.train(partial(fit, steps=10**9), rows, workers=2 * args.nodes, checkpoint_every=every)
    with scratch_folder() as folder, contextlib.closing(Cluster(folder)) as cluster:
        cluster.env["PYTHONPATH"] = f"{ROOT}:{ROOT / 'src'}"
        cluster.up(nodes=args.nodes + 1, slots=2, memory="512MB")
        program = cluster.start(Path(__file__), args.data.absolute(), f"--nodes={args.nodes}", "--inside")
        program.wait_for_output("] step")
        time.sleep(args.seconds)

        def printed(word: str) -> np.ndarray:
            lines = program.stdout.split("\n")[:-1]
            return np.array([float(line.split()[-1]) for line in lines if f"] {word} " in line])

        calm, members_mb = np.diff(printed("step"))[50:], printed("after").sum() - printed("before").sum()
        victim, lost_at = cluster.status()["gangs"][0]["members"][-1]["node"], time.time()
        cluster.wipe(victim)
        time.sleep(20)
        later = (times := printed("step"))[times.searchsorted(lost_at) - 1 :]
        print_figures(
            {"step_ms": np.median(calm) * 1e3, "longest_step_ms": calm.max() * 1e3, "members_mb": members_mb}
            | {"restart_s": later[np.diff(later).argmax() + 1] - lost_at}
            | {"later_step_ms": np.median(np.diff(later)) * 1e3}
        )


if __name__ == "__main__":
    main()

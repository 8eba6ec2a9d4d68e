"""What checkpoints at the default interval cost: training time with them and without, in alternate runs.

`over_none` is the ratio of the medians. Drift between runs can exceed the cost, so two more figures estimate
the same ratio. `projected` takes the cost of one checkpoint from runs that save many, where it stands out.
`within_run` compares all steps with those in the second half of an interval, when saving is over.
"""

import argparse
import json
import subprocess
import sys

import numpy as np

from benchmarks.harness import PROGRAMS, local_cluster, print_figures

JOB = PROGRAMS / "gang_job.py"
NEVER_S = 10**6


def run_job(*arguments: str) -> dict:
    run = json.loads(subprocess.check_output([sys.executable, JOB, *arguments]).splitlines()[-1])
    ends, snapshots = np.array(run["ends"]), np.array(run["snapshots"])
    steps = np.diff(ends)
    figures = {
        "training_s": ends[-1] - ends[0],
        "first_step_s": ends[0] - run["began"],
        "ending_s": run["ended"] - ends[-1],
        "median_step_ms": np.median(steps) * 1e3,
        "p99_step_ms": np.percentile(steps, 99) * 1e3,
        "checkpoints": len(snapshots),
        "weights": run["weights"],
    }
    if len(snapshots) > 1:
        # By when a step ends: a snapshot is taken just after the end of the step before.
        phase = np.interp(ends[1:], snapshots, np.arange(len(snapshots)), left=np.nan, right=np.nan) % 1
        figures["within_run"] = steps[phase >= 0].mean() / steps[phase >= 0.5].mean()
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to gang_job.py.")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--memory", default="2GB")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--often", default="0.04", help="seconds between checkpoints in the runs with many")
    args, job = parser.parse_known_args()
    options = {"default": [], "none": [f"--every={NEVER_S}"], "often": [f"--every={args.often}"]}
    runs = {interval: [] for interval in options}
    with local_cluster(args.nodes, args.slots, args.memory):
        for repeat in range(args.repeats):
            for interval in reversed(options) if repeat % 2 else options:
                runs[interval].append(run_job(*job, *options[interval]))
                print_figures({"interval": interval} | runs[interval][-1])
    if len({run["weights"] for each in runs.values() for run in each}) > 1:
        sys.exit("the runs ended with different weights")

    def median(interval: str, key: str) -> float:
        return float(np.median([run.get(key, np.nan) for run in runs[interval]]))

    none_s = median("none", "training_s")
    each_s = (median("often", "training_s") - none_s) / median("often", "checkpoints")
    figures = {
        "over_none": median("default", "training_s") / none_s,
        "projected": 1 + each_s * median("default", "checkpoints") / none_s,
        "within_run": median("default", "within_run"),
    }
    print_figures(figures | {"each_checkpoint_ms": each_s * 1e3})


if __name__ == "__main__":
    main()

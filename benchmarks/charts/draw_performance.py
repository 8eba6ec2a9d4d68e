"""Draw docs/performance.png from the runs beside the peers: a bar for each median, and a dot for each run."""

import json
from statistics import median

import matplotlib.pyplot as plt

from benchmarks.harness import ROOT

# Each bar is a case, a version and a fault.
BARS = {
    "MPI script, no fault tolerance": ("mpi", None, None),
    "Drumline 0.8.0": ("host", "0.8.0", None),
    "Drumline 0.8.0, a machine killed": ("host", "0.8.0", "kill"),
    "Drumline 0.7.0": ("host", "0.7.0", None),
    "Spark, tuned": ("spark", None, None),
    "Ray, tuned": ("ray", None, None),
}

lines = (ROOT / "benchmarks/results/one-host-0.8.0.jsonl").read_text().splitlines()
runs = [run for run in map(json.loads, lines) if run["series"] == 1]  # Each series had its own machine.
figure, axes = plt.subplots(figsize=(8, 3.8), layout="constrained")
for label, wanted in BARS.items():
    chosen = [run for run in runs if (run["case"], run.get("version"), run.get("fault")) == wanted]
    seconds = [run["total_s"] for run in chosen]
    axes.barh(label, median(seconds), color="tab:blue" if wanted[1] == "0.8.0" else "silver")
    axes.plot(seconds, [label] * len(seconds), "k.")
    axes.text(max(seconds) + 3, label, f"{median(seconds):.0f} s", va="center")
axes.set_title("The nightly job on 32 cores: 8 GB of logs, 20 epochs")
axes.set_xlabel("Seconds. Each dot is a run")
axes.margins(x=0.1)
axes.invert_yaxis()
axes.spines[["top", "right"]].set_visible(False)
figure.savefig(ROOT / "docs" / "performance.png", dpi=100)

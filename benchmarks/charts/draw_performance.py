"""Draw docs/performance.png from results/one-host.jsonl: a bar for each median, and a dot for each run."""

import json
from statistics import median

import matplotlib.pyplot as plt

from benchmarks.harness import ROOT

# Each bar is a case, a version and a fault.
PANELS = {
    "The nightly job on 32 cores: 8 GB of logs, 20 epochs": {
        "MPI script, no fault tolerance": ("mpi", None, None),
        "Drumline 0.2.0": ("host", "0.2.0", None),
        "Drumline": ("host", "0.3.0", None),
        "Drumline, a machine killed": ("host", "0.3.0", "kill"),
        "Drumline, a machine slowed": ("slow", "0.3.0", None),
    },
    "The same, 6 epochs": {
        "Drumline": ("host_6", "0.3.0", None),
        "Spark, tuned": ("spark_6", None, None),
    },
}

runs = [json.loads(line) for line in (ROOT / "benchmarks/results/one-host.jsonl").read_text().splitlines()]
heights = [len(bars) for bars in PANELS.values()]
figure, panels = plt.subplots(2, figsize=(8, 4.4), layout="constrained", sharex=True, height_ratios=heights)
for panel, (title, bars) in zip(panels, PANELS.items(), strict=True):
    for label, wanted in bars.items():
        chosen = [run for run in runs if (run["case"], run.get("version"), run.get("fault")) == wanted]
        seconds = [run["total_s"] for run in chosen]
        panel.barh(label, median(seconds), color="tab:blue" if wanted[1] == "0.3.0" else "silver")
        panel.plot(seconds, [label] * len(seconds), "k.")
        panel.text(max(seconds) + 1, label, f"{median(seconds):.0f} s", va="center")
    panel.set_title(title)
    panel.margins(x=0.1)
    panel.invert_yaxis()
    panel.spines[["top", "right"]].set_visible(False)
panels[-1].set_xlabel("Seconds. Each dot is a run")
figure.savefig(ROOT / "docs" / "performance.png", dpi=100)

"""Draw docs/performance.png from the runs of `compare.py`: a bar for each median, and a dot for each run."""

import json
from statistics import median

import matplotlib.pyplot as plt

from benchmarks.harness import ROOT

BARS = {
    "MPI script, no fault tolerance": ("mpi", None),
    "Drumline": ("host", None),
    "Drumline, a machine killed": ("host", "kill"),
    "Spark, tuned": ("spark", None),
    "Ray, tuned": ("ray", None),
}

runs = [json.loads(line) for line in (ROOT / "benchmarks/results/one-host.jsonl").read_text().splitlines()]
figure, panel = plt.subplots(figsize=(8, 2.8), layout="constrained")
for label, wanted in BARS.items():
    seconds = [run["total_s"] for run in runs if (run["case"], run.get("fault")) == wanted]
    panel.barh(label, median(seconds), color="tab:blue" if wanted[0] == "host" else "silver")
    panel.plot(seconds, [label] * len(seconds), "k.")
    panel.text(max(seconds) + 3, label, f"{median(seconds):.0f} s", va="center")
panel.set(title="The nightly job: 8 GB of logs, 20 epochs, 32 cores", xlabel="Seconds. Each dot is a run")
panel.margins(x=0.1)
panel.invert_yaxis()
panel.spines[["top", "right"]].set_visible(False)
figure.savefig(ROOT / "docs" / "performance.png", dpi=100)

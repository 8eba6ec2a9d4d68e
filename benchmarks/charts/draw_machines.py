"""Draw docs/machines.png from the times in docs/machines.json."""

import json
import statistics

import matplotlib.pyplot as plt

from benchmarks.harness import ROOT

DOCS = ROOT / "docs"

measured = json.loads((DOCS / "machines.json").read_text())
figure, (scaling, job) = plt.subplots(1, 2, figsize=(10, 3), layout="constrained")

sizes = [case["machines"] for case in measured["preprocessing"]]
rates = [sorted(case["gb"] / seconds for seconds in case["seconds"]) for case in measured["preprocessing"]]
medians = list(map(statistics.median, rates))
scaling.plot(sizes, [medians[0] * size / sizes[0] for size in sizes], "--", color="gray", label="linear")
scaling.plot(sizes, medians, marker="o", label="median and range")
scaling.vlines(sizes, [each[0] for each in rates], [each[-1] for each in rates])
scaling.set(title="Preprocessing, GB of logs a second", xlabel="Machines", xticks=sizes, ylim=(0, None))
scaling.legend(frameon=False)

job.bar_label(job.barh(list(measured["job_s"]), list(measured["job_s"].values())), padding=3)
job.set(title="The whole job on 32 machines", xlabel="Seconds")
job.invert_yaxis()
for panel in scaling, job:
    panel.spines[["top", "right"]].set_visible(False)
figure.savefig(DOCS / "machines.png", dpi=100)

"""Draw docs/machines.png from the runs in docs/machines.json."""

import json
import statistics

import matplotlib.pyplot as plt

from benchmarks.harness import ROOT

DOCS = ROOT / "docs"

measured = json.loads((DOCS / "machines.json").read_text())
figure, panels = plt.subplots(1, 2, figsize=(10, 2.4), layout="constrained", sharey=True)
for panel, (title, runs) in zip(panels, measured.items(), strict=True):
    panel.barh(list(runs), list(map(statistics.median, runs.values())))
    for case, values in runs.items():
        panel.plot(values, [case] * len(values), "k.")
    panel.set_title(title)
    panel.spines[["top", "right"]].set_visible(False)
panels[0].invert_yaxis()
figure.savefig(DOCS / "machines.png", dpi=100)

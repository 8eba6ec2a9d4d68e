"""Draw docs/scaling.png from docs/scaling.jsonl, which has what `many_nodes.py` printed at each size."""

import json

import matplotlib.pyplot as plt

from benchmarks.harness import ROOT

DOCS = ROOT / "docs"
PANELS = {
    "Seconds": {
        "up_s": "drumline up",
        "first_step_s": "job's first step",
        "worst_status_s": "drumline status",
    },
    "Idle cores": {"idle_all_nodes_cores": "all nodes", "idle_controller_cores": "controller"},
    "Idle memory, MB": {"node_resident_mb": "one node", "controller_mb": "controller"},
}

lines = [json.loads(line) for line in (DOCS / "scaling.jsonl").read_text().splitlines()]
sizes = sorted({line["nodes"] for line in lines})
figure, panels = plt.subplots(1, len(PANELS), figsize=(10, 3), layout="constrained")
for panel, (title, curves) in zip(panels, PANELS.items(), strict=True):
    for key, label in curves.items():
        points = sorted((line["nodes"], line[key]) for line in lines if key in line)
        panel.plot(*zip(*points, strict=True), marker="o", label=label)
    panel.set(title=title, xlabel="Nodes", xscale="log", ylim=(0, 1.1 * panel.get_ylim()[1]))
    panel.set_xticks(sizes, [f"{size:,}" for size in sizes])
    panel.spines[["top", "right"]].set_visible(False)
    panel.legend(frameon=False)
figure.savefig(DOCS / "scaling.png", dpi=100)

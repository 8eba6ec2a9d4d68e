"""How long a gang stands still when it loses a machine with a member and rows that are slow to make again.

Three stages sleep for 2 s in each task. The rows are read once, so they get no second copies as a whole.
"""

import argparse
import time
from itertools import pairwise

from benchmarks.breakable import breakable_cluster
from benchmarks.harness import print_figures
from benchmarks.marks import marks_in
from tests.support.cluster import Cluster
from tests.support.machines import EACH_NODE_A_MACHINE

PROGRAM = """
import math, sys, time
import numpy as np, polars as pl
import drumline as dl
from drumline.data.scheduler import next_rows

if sys.argv[1] == "off":
    next_rows.SLOW_REPAIR_S = math.inf

def slowly(frame):
    time.sleep(2)
    return frame

def fit(gang):
    gang.track(total=(total := np.zeros(1, np.int64)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(100):
            time.sleep(0.05)
            total += gang.all_reduce(np.array([batch["id"].sum()]))
            if gang.rank == 0:
                print("mark", gang.generation, gang.step, time.time(), flush=True)
    return int(total[0])

rows = dl.range(96_000, 48).map_batches(slowly)
for column in "ab":
    rows = rows.with_columns(pl.col("id").hash(ord(column)).alias(column)).repartition(48, by=column)
    rows = rows.map_batches(slowly)
result = dl.train(fit, rows, workers=2, shuffle="blocks", checkpoint_every=10)
assert result.values == [sum(range(96_000))] * 2
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--next-rows", choices=["on", "off"], default="on", help="whether those are copied")
    args = parser.parse_args()
    with breakable_cluster(Cluster) as cluster:
        cluster.env["PYTHONPATH"] = str(cluster.write(EACH_NODE_A_MACHINE, "hook/sitecustomize.py").parent)
        job = cluster.up(nodes=6, slots=4).start(PROGRAM, args.next_rows)
        job.wait_for_output("mark 0 150 ")
        cluster.kill(cluster.status()["gangs"][0]["members"][-1]["node"])
        while job.returncode is None:
            time.sleep(0.1)
        gaps = [later.at - earlier.at for earlier, later in pairwise(marks_in(job.wait(check=True).stdout))]
    print_figures({"stood_s": sum(gap for gap in gaps if gap > 0.3)})


if __name__ == "__main__":
    main()

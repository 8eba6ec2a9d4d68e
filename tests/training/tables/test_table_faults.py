"""Tables when machines are drained, lost or doubled, and the example."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.support.waiting import wait_for

EXAMPLES = Path(__file__).parents[3] / "examples"
COUNTS = """
import os, sys, time
import numpy as np
import drumline as dl

def fit(gang):
    table = gang.table("seen", 50_000, 4, ids="id", optimiser=dl.RowSGD(1), init=0)
    for epoch in gang.epochs(2):
        for batch in epoch.batches(20):
            assert (table.lookup(batch) == epoch.index).all()
            table.update(np.full((len(batch["id"]), 4), -1))
            time.sleep(0 if os.path.exists(GO) else 0.2)

GO = os.path.abspath(".go")
result = dl.train(fit, dl.range(50_000), name="counts", **eval(sys.argv[1]))
assert (dl.load_checkpoint("counts").tables["seen"].to_numpy() == 2).all()
print("generations", result.generations)
"""


def running_gang(cluster, generation):
    def find(status):
        gangs = [each for each in status["gangs"] if each["generation"] >= generation and each["saved_step"]]
        return gangs and all(each["pid"] for each in gangs[0]["members"]) and gangs[0]["members"]

    return cluster.wait_for_status(find)


def test_every_row_is_updated_once_through_a_drain_and_a_lost_machine_on_shared_slots(make_cluster):
    cluster = make_cluster(nodes=4, slots=1)
    program = cluster.start(COUNTS, "dict(workers=4, min_workers=2)")
    cluster.cli("drain", drained := running_gang(cluster, 0)[0]["node"])
    program.wait_for_output("on 3 of their 4 slots")
    cluster.wipe(next(each["node"] for each in running_gang(cluster, 1) if each["node"] != drained))
    program.wait_for_output("on 2 of their 4 slots")
    (cluster.work / ".go").touch()
    assert int(program.wait().stdout.split()[-1]) >= 3


def test_a_run_with_tables_says_why_it_has_no_replicas(make_cluster):
    cluster = make_cluster(nodes=4, slots=1)
    program = cluster.start(COUNTS, "dict(workers=2, replicas=2)")
    wait_for(lambda: "gang.table" in program.stderr, "the reason")
    (cluster.work / ".go").touch()
    assert "generations 1" in program.wait().stdout


LARGE = """
import os, sys
import numpy as np
import drumline as dl

def fit(gang):
    table = gang.table("large", 2_200_000, 8, ids="id", optimiser=dl.RowSGD(1), init=first)
    for epoch in gang.epochs(int(sys.argv[1])):
        for batch in epoch.batches(100):
            table.update(np.full_like(table.lookup(batch), -1))
            if (gang.generation, gang.step, gang.rank) == (0, 4, 0):
                os._exit(1)

def first(ids):
    return ids[:, None] + np.arange(8)

dl.train(fit, dl.range(1000), workers=2, name="large", checkpoint_every=2, resume="resume" in sys.argv)
(expected := first(np.arange(2_200_000)))[:1000] += int(sys.argv[1])
assert (dl.load_checkpoint("large").tables["large"].to_numpy() == expected).all()
"""


def test_a_large_table_is_spread_over_the_nodes_and_comes_back_from_the_backup(make_cluster, tmp_path):
    cluster, backup = make_cluster(up=False), tmp_path / "backup"
    cluster.up(nodes=4, slots=1, memory="32MB", backup=backup)
    assert "restarts from step" in cluster.run(LARGE, 1).stderr
    folders = [cluster.disk(f"n{at}") for at in range(4)]
    assert all(any(folder.glob("vault/*.part")) for folder in folders)
    cluster.down()
    cluster.cli("checkpoints", "salvage", *folders, "--run=r1", "--to", tmp_path / "salvaged.npz")
    with np.load(tmp_path / "salvaged.npz") as file:
        assert file["tables/large"][[999, 1000, -1], 0].tolist() == [1000, 1000, 2_199_999]
    assert "from the backup" in make_cluster(nodes=2, slots=1, backup=backup).run(LARGE, 2, "resume").stderr


@pytest.mark.parametrize("library", ["numpy", "torch"])
def test_the_example_goes_from_raw_logs_to_scores(shared_cluster, library):
    pytest.importorskip(library)
    if not (data := shared_cluster.work / "data").exists():
        subprocess.run([sys.executable, EXAMPLES / "nightly/generate.py", data, "--gb", "0.1"], check=True)
    finished = shared_cluster.run(
        EXAMPLES / f"eta/eta_{library}.py", data, "--workers=2", "--table-rows=500000"
    )
    assert float(finished.stdout.split()[-1]) < 0.05

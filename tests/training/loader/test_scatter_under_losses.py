"""Scattered rows come once in each epoch and in the same order, whatever is lost while they are in use."""

import json

import pytest

from tests.support.waiting import wait_for
from tests.training.restarting import PRELUDE

PROGRAM = """
ROWS = 600_000  # Of 80 bytes, so the small stores spill.

def hold(point):
    while (top / f"shut {point}").exists():
        (top / f"at {point}").touch()
        time.sleep(0.02)

def widen(frame):
    if frame["id"][0] == ROWS // 2:
        hold("scatter")
    return frame.with_columns(x=pl.concat_arr([c("id") * 7919 ** (k % 3) for k in range(9)]))

def fit(gang):
    gang.track(seen=(seen := np.zeros((2, ROWS), np.uint8)), order=(order := np.zeros(1, np.uint64)))
    for epoch in gang.epochs(2):
        for batch in epoch.batches(5000):
            if gang.step in (25, 85):
                hold(f"step {gang.step}")
            assert (batch["x"][:, 1] == batch["id"] * 7919).all()
            np.add.at(seen[epoch.index], batch["id"], 1)
            order[:] = order * 31 + int(batch["id"] @ np.arange(len(batch["id"])))
            gang.barrier()
    return seen, order.item()

@step
def trained():
    rows = dl.range(ROWS, blocks=2 if sys.argv[2] == "two passes" else 12).map_batches(widen)
    return dl.later(dl.train, fit, rows, workers=2, checkpoint_every=10, unchecked=[top])

@step
def check(trained):
    seen, orders = zip(*trained.values)
    assert (sum(seen) == 1).all()
    answer(*orders)
"""
# The program's own process plans nothing, so each of the job's processes gets this.
ONE_BUCKET = """
import pathlib, sys
if "drumline.start" in sys.orig_argv and "two passes" in sys.orig_argv:
    from drumline.data.planner import sizes
    sizes.bucket_count = lambda *_: pathlib.Path(sys.orig_argv[-2], "one bucket").touch() or 1
"""
POINTS = "scatter", "step 25", "step 85"


def submit(cluster, folder, passes, shut=()):
    folder.mkdir()
    for point in shut:
        (folder / f"shut {point}").touch()
    hook = f"--env=PYTHONPATH={cluster.write(ONE_BUCKET, 'hook/sitecustomize.py').parent}"
    return cluster.start_cli("submit", hook, cluster.write(PRELUDE + PROGRAM), "--", folder, passes)


@pytest.mark.parametrize(
    ("passes", "loses"), [("one pass", "the program's machine"), ("two passes", "the fullest machine")]
)
def test_a_loss_in_the_scatter_and_in_each_epoch_changes_no_bit(make_cluster, tmp_path, passes, loses):
    calm = make_cluster(nodes=1, slots=2, memory="256MB")
    submit(calm, tmp_path / "calm", passes).wait()
    calm.down()

    cluster, top = make_cluster(nodes=4, slots=1, memory="16MB"), tmp_path / "struck"
    job = submit(cluster, top, passes, POINTS)
    for point in POINTS:
        wait_for((top / f"at {point}").exists, point, 240)
        status = cluster.status()
        fullest = max(status["nodes"], key=lambda node: node["store_bytes"])["id"]
        cluster.wipe(fullest if loses == "the fullest machine" else status["jobs"][-1]["node"])
        cluster.up()
        (top / f"shut {point}").unlink()
    job.wait(300)
    assert (top / "one bucket").exists() == (passes == "two passes")
    assert json.loads((top / "answer").read_text()) == json.loads((tmp_path / "calm/answer").read_text())

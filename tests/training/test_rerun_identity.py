"""Blocks, calls and seeds belong to one query, one process and one job."""

import json
import os

import pytest

from tests.support.waiting import wait_for
from tests.training.restarting import PRELUDE, answer_of


@pytest.mark.parametrize("is_compressed_first", [True, False])
def test_a_block_that_an_attempt_left_in_another_form_is_not_read(make_cluster, is_compressed_first):
    program = f"""
from drumline.data.block_stream import BlockStream
BlockStream._raw_bytes = lambda _: 0 if again != {is_compressed_first} else 2**40  # As the live nodes decide.
program = os.getpid()

def wide(ids):
    return ((ids[:, None] * 62 + np.arange(62)) ** 2 * 0x1E3779B97F4A7C15 >> 40 & 0xFFFFFF).astype(np.int32)

def features(block):
    for number, frame in enumerate(block.iter_slices(30_000)):
        if number == 2 and not (top / "lost").exists():  # The task has stored a block, and has no receipt.
            (top / "lost").touch(), os.kill(int((top / "pid").read_text()), signal.SIGKILL), time.sleep(600)
        yield frame.with_columns(x=wide(frame["id"].to_numpy()))

def fit(gang):
    right = np.zeros(1)
    gang.track(right=right)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(4096):
            right += (batch["x"] == wide(batch["id"])).all(axis=1).sum()
    return right.item()

(top / "pid").write_text(str(program))
answer(dl.train(fit, dl.range(90_000, blocks=1).map_batches(features), workers=1, shuffle=False).values[0])
"""
    assert answer_of(make_cluster(nodes=1), program) == [90_000]


@pytest.mark.parametrize(
    "scored",
    [
        "map_batches(lambda frame: frame.select(id=weight()))",
        "select(c('id').map_batches(lambda ids: ids * 0 + weight(), pl.Int64, is_elementwise=True))",
    ],
    ids=["function", "expression"],
)
def test_a_round_does_not_adopt_the_blocks_of_one_that_was_skipped(cluster, scored):
    program = f"""
def weight():
    return int((top / "model").read_text())

(top / "model").write_text("2" if again else "1")
rows = dl.range(100, blocks=10).{scored}.materialize()
lose_machine()
answer(*rows.collect()["id"].unique())
"""
    assert answer_of(cluster, program) == [2]


def test_blocks_that_cannot_be_adopted_are_deleted(cluster):
    program = """
if not again:
    rows = dl.range(2_000_000, blocks=6).map_batches(lambda frame: frame.select(c("id").hash())).materialize()
lose_machine()
dl.range(1).count(), (top / "again").touch(), time.sleep(600)
"""
    cluster.start_cli("submit", cluster.write(PRELUDE + program), "--", cluster.work)
    wait_for((cluster.work / "again").exists)
    cluster.wait_for_status(lambda status: sum(node["store_bytes"] for node in status["nodes"]) < 1_000_000)


def test_a_retry_adopts_nothing_from_a_node_that_missed_the_end(make_cluster):
    program = """
(top / "begun").write_text(os.environ["DRUMLINE_NODE"])
while again and len(dl.connect().nodes) < 3:
    time.sleep(0.02)
rows = dl.range(60, blocks=30).map_batches(lambda f: (time.sleep(0.1), f * 0 + int(os.environ["RATE"]))[1])
rows = rows.materialize()
(top / "made").touch(), time.sleep(0 if again else 600)
answer(*rows.collect()["id"].unique().sort())
"""
    cluster = make_cluster()
    submit = "submit", "--key=night", cluster.write(PRELUDE + program)
    first = cluster.start_cli(*submit, "--env=RATE=1", "--", cluster.work)
    wait_for((cluster.work / "made").exists)
    others = [
        node for node in cluster.status()["nodes"] if node["id"] != (cluster.work / "begun").read_text()
    ]
    holder = max(others, key=lambda node: node["store_bytes"])["id"]
    cluster.pause(holder), cluster.wait_for_node(holder, "dead")
    cluster.cli("cancel", "j1"), first.wait(check=False), (cluster.work / "begun").unlink()
    retry = cluster.start_cli(*submit, "--env=RATE=2", "--", cluster.work)
    wait_for((cluster.work / "begun").exists), cluster.resume(holder), retry.wait()
    assert json.loads((cluster.work / "answer").read_text()) == [2]


@pytest.mark.parametrize("start", ["spawn", "fork"])
def test_the_calls_of_a_child_process_are_its_own(cluster, start):
    program = f"""
import multiprocessing

def trial(factor):
    dl.once("of the child", lambda: 0)
    return dl.train(lambda gang: factor, workers=1, name=f"rate {{factor}}").values[0]

if __name__ == "__main__":
    pid = dl.once("pid", os.getpid)
    with multiprocessing.get_context({start!r}).Pool(1, maxtasksperchild=1) as pool:
        results = pool.map(trial, [1, 2], chunksize=1)
    lose_machine(), answer(*results, pid != os.getpid())
"""
    cluster.cli("submit", cluster.write(PRELUDE + program), "--", cluster.work)
    assert json.loads((cluster.work / "answer").read_text()) == [1, 2, True]


def test_a_jobs_seed_comes_from_its_record_and_not_from_the_token(make_cluster):
    program = "import random, sys; print('drew', random.random()); sys.exit(1)"

    def drawn(cluster):
        output = cluster.cli("submit", "--key=night", cluster.write(program, "night.py"), check=False).output
        return [line for line in output.splitlines() if line.startswith("drew")][-1]

    first = drawn(cluster := make_cluster(nodes=1))
    cluster.down(), (cluster.dir / "token").write_text(os.urandom(32).hex()), cluster.up()
    assert drawn(cluster) == first != drawn(make_cluster(nodes=1))


def test_a_new_token_changes_no_variable_of_a_job(make_cluster):
    program = """import os, drumline as dl
dl.train(lambda gang: gang.track(rate=[os.environ["RATE"]]), workers=1, name="night"), exit(1)"""
    script = (cluster := make_cluster(nodes=1)).write(program, "night.py")
    cluster.cli("submit", "--key=night", "--env=RATE=1", script, check=False)
    cluster.down(), (cluster.dir / "token").write_text(os.urandom(32).hex()), cluster.up()
    cluster.cli("submit", "--key=night", "--env=RATE=1", script, check=False)
    assert [run["state"] for run in cluster.json("runs")] == ["finished"]

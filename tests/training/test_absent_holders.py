"""A run waits for the machines that hold its checkpoint, or are to hold it."""

import pytest

UNREACHABLE = """
    import sys
    import numpy as np
    import drumline as dl
    from drumline.protocol.node_messages import ReadPart
    from drumline.rpc.frames import ConnectionLostError
    from drumline.rpc.pool import ConnectionPool
    from drumline.training.checkpoints import reader

    def fit(gang):
        gang.track(weights=np.arange(3.0))

    dl.train(fit, workers=1, name="run")
    failures, ask = [int(sys.argv[1])], ConnectionPool.ask

    async def ask_over_failed_links(pool, address, request, timeout_s):
        if isinstance(request, ReadPart) and failures[0]:
            failures[0] -= 1
            raise ConnectionLostError(f"{address} did not answer")
        return await ask(pool, address, request, timeout_s)

    ConnectionPool.ask, reader.READ_TIMEOUT_S = ask_over_failed_links, 0
    if failures[0] < 0:
        reader.NODE_RETURN_S = 1
    print(dl.load_checkpoint("run").state["weights"].sum())
"""
# The first node on which a member reads a checkpoint never reaches its holders.
ONE_NODE_CUT_OFF = """
import pathlib
from drumline.runtime import context
from drumline.storage import artifact_client

def read_unless_cut_off(*arguments, read=artifact_client.read_part_blocking):
    node, noted = context._current.lease.node, pathlib.Path(__file__).with_name("cut off")
    if not noted.exists():
        noted.write_text(node)
    if noted.read_text() == node:
        raise artifact_client.OutOfReachError("connection refused")
    return read(*arguments)

artifact_client.read_part_blocking = read_unless_cut_off
"""
ALL_CUT_OFF = ONE_NODE_CUT_OFF.replace("noted.read_text() == node", "True")
RESUMED = """
    import numpy as np
    import drumline as dl

    def fit(gang, epochs):
        gang.track(weights=(weights := np.arange(300_000.0)))
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(5):
                weights += 1
        return weights[0]

    for epochs in 1, 2:
        options = dict(workers=1, name="run", resume=epochs > 1, max_restarts=4)
        print(dl.train(lambda gang: fit(gang, epochs), dl.range(10), **options).values[0])
"""
FINAL = """
    import os, sys, time
    import drumline as dl
    from drumline.training.checkpoints import saver

    def fit(gang):
        print("holding", flush=True)
        while not os.path.exists(sys.argv[1]):
            time.sleep(0.02)
        return "saved"

    def in_haste(timeout_s, *rest, attempts=saver.attempts_async):
        print("patience", timeout_s, flush=True)
        return attempts(timeout_s / int(sys.argv[2]), *rest)

    saver.attempts_async = in_haste
    print(dl.train(fit, workers=1, name="run").values[0])
"""


def test_live_holders_that_the_program_cannot_reach_are_waited_for(cluster):
    assert cluster.run(UNREACHABLE, "30").stdout.split() == ["3.0"]


def test_the_wait_for_holders_out_of_reach_ends(cluster):
    program = cluster.run(UNREACHABLE, "-1", check=False)
    assert "DataLostError: no copy of the newest saved" in program.stderr and "not answer" in program.stderr


@pytest.mark.parametrize("returns", [True, False])
def test_the_final_checkpoint_waits_five_minutes_for_a_second_machine(make_cluster, returns):
    cluster = make_cluster(nodes=2, slots=2)
    program = cluster.start(FINAL, gate := cluster.work / "go", "1" if returns else "300")
    program.wait_for_output("holding")
    [other] = {"n0", "n1"} - {cluster.status()["gangs"][0]["members"][0]["node"]}
    cluster.kill(other)
    gate.touch()
    if returns:
        cluster.wait_for_status(lambda status: "final checkpoint" in (status["jobs"][0]["waiting_for"] or ""))
        cluster.up()
        assert program.wait().stdout.split()[-3:] == ["patience", "300.0", "saved"]
    else:
        assert program.wait(check=False).returncode != 0
        assert "the final checkpoint could not be saved" in program.stderr


@pytest.mark.parametrize("links", [ONE_NODE_CUT_OFF, ALL_CUT_OFF], ids=["one", "all"])
def test_a_gang_outlasts_failed_links_from_its_nodes_to_the_holders(make_cluster, tmp_path, links):
    (tmp_path / "sitecustomize.py").write_text(links)
    cluster = make_cluster(up=False)
    cluster.env["PYTHONPATH"] = str(tmp_path)
    cluster.up(nodes=4, slots=2, memory="64MB")
    program = cluster.run(RESUMED)
    assert program.stdout.split() == ["2.0", "4.0"] and "restarts from" not in program.stderr
    assert (tmp_path / "cut off").exists()

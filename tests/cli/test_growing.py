"""Work waits for nodes that have yet to join, and the status says what an autoscaler should do."""

import json
import os
import signal

from drumline.launch import ports
from tests.support.waiting import wait_for

PROGRAM = """
    import polars as pl
    import drumline as dl

    def fit(gang):
        return sum(len(batch["x"]) for epoch in gang.epochs(1) for batch in epoch.batches(10))

    try:
        dl.reserve(3, timeout=0.1)
    except dl.GangRefusedError as error:
        print(error)
    rows = dl.from_polars(pl.DataFrame({"x": range(120)}))
    print(sum(dl.train(fit, rows, workers=3, queue_timeout=600).values))
"""


def test_a_cluster_grows_from_no_node_to_meet_a_job(make_cluster):
    c = make_cluster(up=False)
    (address,) = ports.choose_addresses(1)
    c.env |= {"DRUMLINE_TOKEN": "made up for a test", "DRUMLINE_ADDRESS": address}

    def add_node(id):
        c.start_cli("node", f"--dir={id}", f"--id={id}", "--slots=2", "--memory=64MB")

    with ports.claim([address]):
        c.start_cli("controller", "--dir=c", f"--address={address}")
        wait_for(lambda: json.loads(c.cli("status", "--json", check=False).stdout)["controllers"])
    program = c.write(PROGRAM)
    late = c.cli("submit", "--timeout=0.2", program, check=False)
    assert late.returncode == 124 and "no node is alive" in late.stderr
    stopped = c.start_cli("submit", program).wait_for_output("waiting for nodes")
    os.kill(stopped.pid, signal.SIGTERM)
    assert stopped.wait(check=False).returncode == 143 and not c.status()["jobs"]

    job = c.start_cli("submit", program).wait_for_output("waiting for nodes")
    c.wait_for_status(lambda status: status["slots_wanted"] == 1)
    add_node("a")
    c.wait_for_status(
        lambda s: s["slots_wanted"] == 3 and "more nodes" in (s["jobs"][0]["waiting_for"] or "")
    )
    job.wait_for_output("queue_timeout passed after 0.1 s")
    add_node("b")
    assert job.wait().stdout.endswith("120\n")
    assert "0 slots wanted" in c.cli("status").stdout

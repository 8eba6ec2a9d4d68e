"""What an eavesdropper on the switch sees of a job, on a cluster in network namespaces."""

import contextlib
import random
import re

import pytest

from drumline.rpc.handshake import UNENCRYPTED_PREFIX
from tests.faults.hosts import Hosts
from tests.support.network import namespaces_work
from tests.support.waiting import wait_for

pytestmark = pytest.mark.skipif(not namespaces_work(), reason="needs the right to make network namespaces")

KINDS = ("S3 secret", "task result", "shuffled row", "training row", "gradient", "checkpoint", "record")
# Each mark is made where it is first used, so that only its own path can carry it.
PROGRAM = """
import os
import random
import sys
import time
from pathlib import Path

import numpy as np
import polars as pl

import drumline as dl


def mark(kind):
    return random.Random(kind).randbytes(8)


def number(kind):
    return int.from_bytes(mark(kind), "little", signed=True)


def add(kind):
    return lambda frame: frame.with_columns(pl.lit(number(kind), pl.Int64).alias(kind))


def on_two_nodes(frame, folder=Path(sys.argv[1])):
    # A node has one slot. If one node did all the work, no shuffled row would cross the network.
    (folder / str(os.stat("/proc/self/ns/net").st_ino)).touch()
    while frame.height and len(list(folder.iterdir())) < 2:
        time.sleep(0.01)
    return frame


def fit(gang):
    weights = np.zeros(5000, np.int64)
    gang.track(weights=weights)
    for batch in (batch for epoch in gang.epochs(1) for batch in epoch.batches(1000)):
        assert (batch["training row"] == number("training row")).all()
        gradient = np.full(5000, number("gradient") * (gang.rank == 0))
        assert (gang.all_reduce(gradient) == number("gradient")).all()
        weights[:] = number("checkpoint")


options = {"aws_secret_access_key": mark("S3 secret").hex()}
assert dl.get(dl.remote(lambda options: mark("task result")).remote(options)) == mark("task result")
rows = dl.range(20_000, blocks=8)
shuffled = rows.map_batches(on_two_nodes).map_batches(add("shuffled row")).repartition(4, by="id")
assert shuffled.map_batches(lambda frame: frame.select(pl.col("shuffled row") > 0)).count() == 20_000
run_name = mark("record").hex()  # The controllers keep it in etcd.
dl.train(fit, rows.map_batches(add("training row")), workers=2, checkpoint_every=2, name=run_name)
"""


@pytest.mark.parametrize("opts_out", [False, True], ids=["by default", "opted out"])
def test_secrets_rows_and_gradients_cross_the_network_in_the_clear_only_on_request(tmp_path, opts_out):
    (met := tmp_path / "met").mkdir()
    with contextlib.closing(Hosts(tmp_path, nodes=3, slots=1, memory="64MB", controllers=3)) as cluster:
        token = cluster.env["DRUMLINE_TOKEN"] = UNENCRYPTED_PREFIX * opts_out + cluster.env["DRUMLINE_TOKEN"]
        with cluster._network.capture(tmp_path / "seen"):
            cluster.up().run(PROGRAM, str(met))
    seen = (tmp_path / "seen").read_bytes()
    marks = {kind: random.Random(kind).randbytes(8) for kind in KINDS}
    found = [kind for kind, mark in marks.items() if mark in seen or mark.hex().encode() in seen]
    assert found == list(KINDS) * opts_out
    assert (b"DRUMLN" in seen) == opts_out and token.encode() not in seen


def test_a_dashboard_beyond_loopback_speaks_https(tmp_path):
    with contextlib.closing(Hosts(tmp_path, nodes=1, slots=1, memory="32MB")) as cluster:
        home = {"DRUMLINE_DIR": tmp_path / "viewer"}
        server = cluster.up().start_cli("dashboard", "--host=0.0.0.0", env=home)
        query = wait_for(lambda: re.search(r"https://0.0.0.0:8642/(\S+)\n", server.stdout), "the link")[1]
        scrape = f"""
            import http.client, ssl
            context = ssl.create_default_context(cafile="{tmp_path}/viewer/dashboard/authority.pem")
            connection = http.client.HTTPSConnection("{cluster._ip("client")}", 8642, context=context)
            connection.request("GET", "/metrics{query}")
            print(connection.getresponse().read().decode())
        """
        assert "drumline_" in cluster.run(scrape).stdout

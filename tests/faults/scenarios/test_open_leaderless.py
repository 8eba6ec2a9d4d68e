"""Open bugs: without a leader, nobody can tell a lost machine from one that still works."""

from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from tests.faults.checkers import PARTIAL_HOLD_S
from tests.faults.hosts import CLIENT
from tests.runtime.test_variables import open_bug
from tests.support.machines import EACH_NODE_A_MACHINE
from tests.support.waiting import PATIENCE_S, wait_for


@pytest.fixture
def own_machines(make_hosts):
    hosts = make_hosts(nodes=4, slots=1, up=False)
    hosts.env |= {"PYTHONPATH": str(hosts.write(EACH_NODE_A_MACHINE, "hook/sitecustomize.py").parent)}
    return hosts.up()


@open_bug("it looks as if the leader's side had no power")
def test_members_on_the_larger_side_of_a_split_end_in_time(own_machines):
    source = """
        import time, drumline as dl

        def fit(gang):
            gang.barrier()
            print("trains", flush=True)
            time.sleep(600)

        dl.train(fit, workers=4)
    """
    (hosts := own_machines).start(source).wait_for_output("trains")

    def pid_on_n0(status):
        return next(
            (m["pid"] for gang in status["gangs"] for m in gang["members"] if m["node"] == "n0"), None
        )

    member = psutil.Process(hosts.wait_for_status(pid_on_n0))
    larger, smaller = ["n0", "n1", "n2"], ["c0", "n3", CLIENT]
    # All at once, or a node would learn from a peer that there is a leader.
    with ThreadPoolExecutor() as pool:
        list(
            pool.map(
                lambda id: hosts.namespace(id).drop("input", list(map(hosts._ip, smaller)), "all"), larger
            )
        )
    assert psutil.wait_procs([member], PARTIAL_HOLD_S)[0]


UNVOUCHED = open_bug("only a leader knows that the first attempt is over")


@pytest.mark.parametrize("deed", ["pass", pytest.param("print(1)", marks=UNVOUCHED)])
def test_a_query_that_loses_a_node_ends_while_no_controller_leads(make_cluster, deed):
    source = f"""
        import os, sys, time, polars as pl, drumline as dl

        def slow(frame, go=sys.argv[1]):
            {deed}
            while not os.path.exists(go):
                time.sleep(0.05)
            return frame

        rows = dl.range(8, 2).map_batches(slow, schema=dict(id=pl.Int64)).collect()
        print("rows:", len(rows), flush=True)
    """
    cluster = make_cluster(nodes=2, slots=1)
    program = cluster.start(source, cluster.work / "go")
    cluster.wait_for_status(lambda now: any(e["running"] == 2 for job in now["jobs"] for e in job["stages"]))
    cluster.kill("c0")
    cluster.kill("n0")
    (cluster.work / "go").touch()
    wait_for(lambda: "rows: 8" in program.stdout, "the query's end")


@open_bug("its node cannot tell that from being cut off itself")
def test_an_actor_outlives_the_loss_of_the_leader_with_most_machines(own_machines):
    source = """
        import os, time, drumline as dl
        from drumline.runtime.context import current_worker

        @dl.remote
        class Resident:
            def place(self):
                return current_worker().node.id, os.getpid()

        print(*dl.get((resident := Resident.remote()).place.remote()), "lives", flush=True)
        time.sleep(600)
    """
    node, pid, _ = own_machines.start(source).wait_for_output("lives").stdout.split()
    actor = psutil.Process(int(pid))
    for other in set(own_machines.machines) - {node}:
        own_machines.cut_off(other)
    assert not psutil.wait_procs([actor], PATIENCE_S)[0]

"""Two nightly jobs share tight stores, while connections of every kind are reset from start to end."""

import random
import time

import pytest

from tests.faults.hosts import CLIENT
from tests.faults.injector import RESET_SHARES, RESETS_PER_S
from tests.faults.schedule import TIGHT
from tests.faults.trial import Trial
from tests.support.waiting import wait_for

MOST_RESETS = 150  # On a loaded host, the jobs then finish in peace.


def test_two_gangs_keep_their_rows_and_bits_and_leave_the_stores_empty(make_hosts, short_job):
    hosts, rng = make_hosts(memory=TIGHT, slots=3), random.Random(0)
    with (
        Trial(hosts, short_job, every=40) as main,
        Trial(hosts, short_job, name="second", submitted=True, every=40) as second,
    ):
        trials = [each.start() for each in (main, second)]
        for _ in range(MOST_RESETS):
            if all(each.program.returncode is not None for each in trials):
                break
            namespace = hosts.namespace(rng.choice([*hosts.machines, CLIENT]))
            share = rng.choice(RESET_SHARES)
            namespace.reset([each for each in namespace.connections() if rng.random() < share])
            time.sleep(rng.expovariate(RESETS_PER_S))
        for each in trials:
            each.finish().check()
    hosts.wait_for_status(lambda now: not any(n["store_bytes"] or n["spilled_bytes"] for n in now["nodes"]))


@pytest.mark.parametrize(("limit", "crashes"), [(None, 10), (4, 0)], ids=["by default", "given a limit"])
def test_resets_of_whole_hosts_spend_only_a_given_limit_and_a_nodes_death_spends_any(
    make_hosts, limit, crashes
):
    source = f"""
        import os, signal, time, drumline as dl

        def fit(gang):
            gang.barrier()
            if gang.generation < {crashes}:  # Crashes spend all the restarts that the default allows.
                gang.rank == gang.generation % 3 and os.kill(os.getpid(), signal.SIGKILL)
            print(f"generation {{gang.generation - {crashes}}} trains", flush=True)
            while True:
                gang.barrier()
                time.sleep(0.05)

        dl.train(fit, workers=3, max_restarts={limit})
    """
    program = (hosts := make_hosts(nodes=3, slots=1)).start(source)
    for generation, machine in enumerate(["n0", CLIENT, "n1", "n2"]):
        program.wait_for_output(f"generation {generation} trains")
        hosts.namespace(machine).reset(hosts.namespace(machine).connections())
    program.wait_for_output("generation 4 trains")
    hosts.kill("n1")
    wait_for(lambda: "used up its restarts" in program.stderr, "the run to fail")

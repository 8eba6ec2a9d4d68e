"""Two nightly jobs share tight stores, while connections of every kind are reset from start to end."""

import random
import time

from tests.faults.hosts import CLIENT
from tests.faults.injector import RESET_SHARES, RESETS_PER_S
from tests.faults.schedule import TIGHT
from tests.faults.trial import Trial

MOST_RESETS = 150  # On a loaded host, the jobs then finish in peace.


def test_two_gangs_keep_their_rows_and_bits_and_leave_the_stores_empty(make_hosts, short_job):
    hosts, rng = make_hosts(memory=TIGHT, slots=3), random.Random(0)
    with (
        Trial(hosts, short_job, every=40) as main,
        Trial(hosts, short_job, name="second", submitted=True, every=40) as second,
    ):
        # A reset can restart a gang, and the promises hold only within `max_restarts`.
        trials = [each.start(f"--max-restarts={MOST_RESETS}") for each in (main, second)]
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

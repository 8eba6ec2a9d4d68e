"""State that no checkpoint sees, and a drain. The README lists it as a known issue."""

import pytest

PROGRAM = """
import os, sys, time
import drumline as dl

def fit(gang, released):
    for epoch in gang.epochs(10**6):
        for _ in epoch.batches(1):
            sys.hidden = getattr(sys, "hidden", 0) + 1
            if gang.broadcast(os.path.exists(released)):
                return sys.hidden == gang.step + 1
            time.sleep(0.01)

released = sys.argv[1]
print(all(dl.train(lambda gang: fit(gang, released), dl.range(2000), workers=2).values))
"""


class LostStateError(Exception):
    pass


@pytest.mark.xfail(
    strict=True, raises=LostStateError, reason="it changes none of the steps that are compared"
)
def test_hidden_state_that_matters_only_after_a_drain_is_kept(make_cluster):
    cluster = make_cluster(nodes=3, slots=1)
    job = cluster.start(cluster.write(PROGRAM), released := cluster.work / "released")
    [gang] = cluster.wait_for_status(lambda status: [each for each in status["gangs"] if each["saved_step"]])
    cluster.cli("drain", gang["members"][1]["node"])
    released.touch()
    if job.wait().stdout.split()[-1] != "True":
        raise LostStateError

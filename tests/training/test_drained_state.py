"""State in a library's globals outlasts a drain if it is tracked."""

PROGRAM = """
import os, sys, time
import drumline as dl

class Hidden:
    def state_dict(self):
        return {"count": getattr(sys, "hidden", 0)}

    def load_state_dict(self, state):
        sys.hidden = state["count"]

def fit(gang, released):
    gang.track(hidden=Hidden())
    for epoch in gang.epochs(10**6):
        for _ in epoch.batches(1):
            sys.hidden = getattr(sys, "hidden", 0) + 1
            if gang.broadcast(os.path.exists(released)):
                return sys.hidden == gang.step + 1
            time.sleep(0.01)

released = sys.argv[1]
print(all(dl.train(lambda gang: fit(gang, released), dl.range(2000), workers=2).values))
"""


def test_hidden_state_that_matters_only_after_a_drain_is_kept(make_cluster):
    cluster = make_cluster(nodes=3, slots=1)
    job = cluster.start(cluster.write(PROGRAM), released := cluster.work / "released")
    [gang] = cluster.wait_for_status(lambda status: [each for each in status["gangs"] if each["saved_step"]])
    cluster.cli("drain", gang["members"][1]["node"])
    released.touch()
    assert job.wait().stdout.split()[-1] == "True"

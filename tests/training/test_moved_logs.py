"""A log in `gang.folder` goes with its rank when the machine is drained."""

PROGRAM = """
import os, sys, time
import drumline as dl

def fit(gang, released):
    with open(path := gang.folder / "log", "a") as log:
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                print(gang.step, file=log)
                if gang.broadcast(os.path.exists(released)):
                    break
                time.sleep(0.01)
    with open(path) as log:
        return [*map(int, log)] == [*range(gang.step + 1)]

released = sys.argv[1]
print("whole:", dl.train(lambda gang: fit(gang, released), dl.range(100_000), workers=2).values)
"""


def test_a_log_that_is_read_back_after_a_drain_has_all_its_lines(make_cluster):
    cluster = make_cluster(nodes=3, slots=1)
    job = cluster.start(cluster.write(PROGRAM), released := cluster.work / "released")
    [gang] = cluster.wait_for_status(lambda status: [each for each in status["gangs"] if each["saved_step"]])
    cluster.cli("drain", gang["members"][1]["node"])
    released.touch()
    assert "whole: [True, True]" in job.wait().stdout

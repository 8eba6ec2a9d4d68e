"""A log lies on its rank's machine, which may be drained."""

PROGRAM = """
import os, sys, tempfile, time
import drumline as dl

def fit(gang, released):
    os.chdir(tempfile.mkdtemp(dir=os.path.dirname(released)))
    with open(path := "/proc/self/cwd/log", "a") as log:  # One path and another file, as on another machine.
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

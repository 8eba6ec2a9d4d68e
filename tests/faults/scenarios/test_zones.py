"""Many machines are lost at once, with their disks."""

from tests.support.waiting import wait_for

TRAINS = """
    import os, time
    import numpy as np
    import drumline as dl

    def fit(gang):
        total = np.zeros(1)
        gang.track(total=total)
        for epoch in gang.epochs(4):
            for batch in epoch.batches(50):
                total += gang.all_reduce(np.array([float(batch["id"].sum())]))
                while gang.step == 25 and gang.generation == 0:
                    time.sleep(0.05)
        return int(total[0])

    @dl.step(repeatable=True)
    def train():
        return dl.later(dl.train, fit, dl.range(1000), workers=2, checkpoint_every=5)

    @dl.step(repeatable=True)
    def report(train):
        print("total", train.values[0])
"""


def test_a_job_outlasts_the_zone_of_its_program(make_cluster):
    cluster = make_cluster(nodes=6, slots=1, zones=2)
    submit = cluster.start_cli("submit", cluster.write(TRAINS))
    cluster.wait_for_status(lambda status: any((gang["saved_step"] or 0) >= 10 for gang in status["gangs"]))
    status = cluster.status()
    zones = {node["id"]: node["zone"] for node in status["nodes"]}
    assert {zones[id] for id in status["gangs"][0]["saved_on"]} == {"z0", "z1"}
    cluster.kill(*(id for id in zones if zones[id] == zones[status["jobs"][0]["node"]]))
    assert f"total {4 * sum(range(1000))}" in submit.wait().stdout


def test_submit_stores_its_program_again_when_every_copy_is_lost(make_cluster):
    cluster = make_cluster(nodes=2, slots=1)
    source = """
        import pathlib, time
        import drumline as dl

        @dl.step(repeatable=True)
        def wait():
            if not pathlib.Path("started").exists():
                pathlib.Path("started").touch()
                time.sleep(600)
            print("it ran again")
    """
    submit = cluster.start_cli("submit", cluster.write(source))
    wait_for((cluster.work / "started").exists)
    cluster.kill("n0", "n1")
    cluster.wipe("n0", "n1")
    cluster.up()
    assert "it ran again" in submit.wait().stdout

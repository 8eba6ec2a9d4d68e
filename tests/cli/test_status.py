import json

import pytest

FIELDS = {
    "controllers": {"pid", "dir", "leader"},
    "nodes": {
        "id",
        "state",
        "pid",
        "dir",
        "slots",
        "slots_used",
        "store_capacity",
        "store_bytes",
        "spilled_bytes",
    },
    "jobs": {"id", "state", "node"},
    "gangs": {
        "job",
        "name",
        "state",
        "generation",
        "step",
        "saved_step",
        "saved_on",
        "slots_held",
        "members",
    },
}
TRAINS_FOR_EVER = """
    import sys, time
    import numpy as np
    import drumline as dl

    def fit(gang):
        weights = np.zeros(2)
        gang.track(weights=weights)
        for epoch in gang.epochs(10**6):
            for batch in epoch.batches(10):
                weights += gang.all_reduce(np.ones(2))
                time.sleep(0.01)

    dl.train(fit, dl.range(1000), workers=4, name=sys.argv[1])
"""


def test_status_shows_ranks_and_what_a_job_waits_for_with_names_as_text(cluster):
    name = "[bold]x[/oops]\x1b[2J"
    cluster.start(TRAINS_FOR_EVER, name)
    cluster.wait_for_status(lambda status: status["gangs"] and status["gangs"][0]["saved_step"])
    cluster.start(TRAINS_FOR_EVER, "second")
    cluster.wait_for_status(
        lambda status: [gang["state"] for gang in status["gangs"]] == ["running", "queued"]
    )

    status = cluster.status()
    for kind, fields in FIELDS.items():
        assert all(fields <= entry.keys() for entry in status[kind])
    assert status["gangs"][0]["name"] == name
    text = cluster.cli("status").stdout
    assert r"Ranks of [bold]x[/oops]\x1b[2J" in text and "exchange" in text
    assert status["jobs"][1]["waiting_for"] in text
    assert "\x1b" not in text + cluster.cli("events").stdout + cluster.cli("checkpoints", "list").stdout


def test_with_no_controller_status_fails_and_says_what_still_runs(cluster):
    cluster.kill("c0", "n1")
    run = cluster.cli("status", "--json", check=False)
    seen = json.loads(run.stdout)
    assert run.returncode == 1 and "drumline up" in run.stderr and "is down" in seen["error"]
    assert {node["id"]: node["state"] for node in seen["nodes"]} == {
        "n0": "alive",
        "n1": "dead",
        "n2": "alive",
    }


@pytest.mark.parametrize("position", range(3))
def test_dir_may_stand_anywhere(shared_cluster, position):
    words = ["checkpoints", "list"]
    words.insert(position, f"--dir={shared_cluster.dir}")
    assert "No checkpoint" in shared_cluster.cli(*words, env={"DRUMLINE_DIR": "elsewhere"}).stdout


def test_an_address_and_token_do_as_well_and_a_wrong_token_is_named(shared_cluster):
    env = {
        "DRUMLINE_DIR": "",
        "DRUMLINE_ADDRESS": shared_cluster.address,
        "DRUMLINE_TOKEN": shared_cluster.token,
    }
    assert "3 of 3 nodes alive" in shared_cluster.cli("status", env=env).stdout
    run = shared_cluster.cli("status", env=env | {"DRUMLINE_TOKEN": "wrong"}, check=False)
    assert run.returncode == 1 and "refused the token" in run.stderr


def test_a_dead_node_shows_in_the_events_and_can_be_removed(cluster):
    cluster.kill("n1")
    cluster.wait_for_node("n1", "dead")
    assert ("node died", "n1") in [(event["kind"], event["subject"]) for event in cluster.json("events")]
    assert "there is no node" in cluster.cli("remove-node", "n9", check=False).stderr
    cluster.cli("remove-node", "n1")
    assert [node["id"] for node in cluster.status()["nodes"]] == ["n0", "n2"]


def test_the_command_line_loads_no_heavy_library(shared_cluster):
    shared_cluster.run("""
        import sys, drumline.cli
        assert not {"numpy", "polars", "pyarrow", "requests", "cryptography"} & sys.modules.keys()
    """)

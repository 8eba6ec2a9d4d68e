"""A slow or hung job is understood from the page and the command line alone."""

import re
import time
from xml.etree import ElementTree

import psutil
import pytest
from playwright.sync_api import expect

from tests.support.waiting import wait_for

STUCK = """
    import os, time
    import drumline as dl

    def ask_the_geocoder():
        print("<b>asking</b> the geocoder")
        while not os.path.exists(ANSWER):
            time.sleep(0.05)

    def locate(frame):
        if 0 in frame["id"]:
            ask_the_geocoder()
        return frame

    ANSWER = os.path.abspath("answer")
    print("the night begins", flush=True)
    rows = dl.range(1000, 4)
    rows.map_batches(locate, schema=rows.schema).collect()
"""
TRAINS = """
    import time
    import drumline as dl

    def ponder():
        time.sleep(3600)

    def fit(gang):
        ponder() if gang.rank == 1 else time.sleep(3600)

    dl.train(fit, workers=2, name="slow", step_timeout=3600)
"""


def link_of(cluster):
    server = cluster.start_cli("dashboard", "--port", "0")
    return wait_for(lambda: re.search(r"http://\S+token=\w+(?=\n)", server.stdout), "the link")[0]


def stuck_stage(status):
    for stage in status["jobs"][-1]["stages"]:
        if any(task["output"] and task["age_s"] > 1 for task in stage["oldest"][:1]):
            return stage
    return None


@pytest.fixture(scope="module")
def stage(shared_cluster):
    shared_cluster.cli("submit", "--detach", shared_cluster.write(TRAINS))
    shared_cluster.wait_for_status(
        lambda status: sum(bool(each["pid"]) for gang in status["gangs"] for each in gang["members"]) == 2
    )
    shared_cluster.cli("submit", "--detach", shared_cluster.write(STUCK))
    return shared_cluster.wait_for_status(stuck_stage)


def test_a_stuck_task_is_shown_with_its_node_age_and_output(shared_cluster, stage, page):
    task = stage["oldest"][0]
    assert stage["seconds"] >= task["age_s"]
    assert re.search(rf"{task['node']} +{task['pid']} .*asking", shared_cluster.cli("status").stdout)
    page.goto(f"{link_of(shared_cluster)}#job=j2")
    row = page.locator("#tasks tr", has_text=f"{task['node']}{task['pid']}")
    expect(row).to_contain_text("<b>asking</b> the geocoder")
    expect(page.locator("#stages td[data-heading=Time]").first).not_to_have_text("0 s")


def test_the_fullest_of_300_nodes_comes_first(shared_cluster, stage, page):
    def measured(status):
        nodes = {node["id"]: node for node in status["nodes"]}
        return (
            nodes[stage["oldest"][0]["node"]]["worker_memory_bytes"]
            and nodes["n0"]["free_disk_bytes"]
            and status
        )

    status = shared_cluster.wait_for_status(measured)
    usual = {
        "store_bytes": 1,
        "free_disk_bytes": 2**40,
        "worker_memory_bytes": 1,
        "spare_memory_bytes": 2**30,
    }
    nodes = [status["nodes"][0] | usual | {"id": f"n{i}"} for i in range(300)]
    nodes[217]["store_bytes"], nodes[99]["free_disk_bytes"] = 3 * 2**20, 5 * 2**20
    nodes[280]["worker_memory_bytes"], nodes[150]["spare_memory_bytes"] = 7 * 2**30, 9 * 2**10
    page.route("**/api/status", lambda route: route.fulfill(json=status | {"nodes": nodes}))
    page.goto(link_of(shared_cluster))
    firsts = {"store": "n217.*3 MB", "disk": "n99.*5 MB", "workers": "n280.*7 GB", "memory": "n150.*9 KB"}
    for order, first in firsts.items():
        page.select_option("#node-order", order)
        expect(page.locator("#nodes tbody tr").first).to_contain_text(re.compile(first))


def test_an_executor_a_rank_and_a_program_give_their_stacks(shared_cluster, stage):
    task = stage["oldest"][0]
    assert "ask_the_geocoder" in shared_cluster.cli("profile", task["node"], f"--pid={task['pid']}").stdout
    wait_for(lambda: "ponder" in shared_cluster.cli("profile", "slow", "--rank=1").stdout, "rank 1")
    assert "ponder" not in shared_cluster.cli("profile", "r1").stdout
    assert "collect" in shared_cluster.cli("profile", "j2").stdout


def test_a_flame_graph_is_drawn_and_the_task_goes_on(shared_cluster, stage, tmp_path):
    task, graph = stage["oldest"][0], tmp_path / "flame.svg"
    shared_cluster.cli("profile", task["node"], f"--pid={task['pid']}", f"--flame={graph}", "--seconds=1")
    assert "ask_the_geocoder" in "".join(ElementTree.parse(graph).getroot().itertext())
    assert psutil.Process(task["pid"]).status() in ("running", "sleeping", "disk-sleep")


@pytest.mark.parametrize(
    ("words", "message"),
    [
        ("absent", "no run or job 'absent'"),
        ("slow --rank=2", "no rank 2"),
        ("j2 --rank=0", "--rank needs a run"),
        ("n0", "with --pid"),
        ("n0 --pid=4194305", "no worker with the pid"),
        ("n9 --pid=4194305", "no live node 'n9'"),
        ("slow --seconds=1", "needs --flame"),
        ("slow --flame=absent/flame.svg", "no folder absent"),
    ],
)
def test_a_wrong_target_is_named(shared_cluster, stage, words, message):
    refused = shared_cluster.cli("profile", *words.split(), check=False)
    assert refused.returncode == 1 and message in refused.stderr


def test_processes_have_names(shared_cluster, stage):
    daemons = [psutil.Process(shared_cluster.pid(id)) for id in ("c0", "n0", "n1", "n2")]
    assert [each.name() for each in daemons] == ["dl-controller", *["dl-node"] * 3]
    assert psutil.Process(stage["oldest"][0]["pid"]).name() == "dl-executor"
    members = shared_cluster.status()["gangs"][0]["members"]
    assert [psutil.Process(each["pid"]).name() for each in members] == ["dl-rank-0", "dl-rank-1"]


def test_the_morning_after_a_timeout(make_cluster, page):
    cluster = make_cluster(nodes=2, slots=1)
    submit = "submit", "--key=night", cluster.write(STUCK)
    cluster.cli(*submit, "--detach")
    cluster.wait_for_status(stuck_stage)
    timed_out = cluster.cli(*submit, "--timeout=12s", check=False)
    assert timed_out.returncode == 124
    assert re.search(r"Node n\d had been running task 0 .*\n<b>asking", timed_out.stderr)
    [before] = cluster.json("jobs")

    cluster.wipe("n0", "n1")
    cluster.wait_for_node(before["attempt_nodes"][0], "dead")
    assert "the night begins" in cluster.cli("logs", "j1").stdout
    cluster.down()
    cluster.up()
    page.goto(f"{link_of(cluster)}#job=j1")
    expect(page.locator("#failure h2")).to_have_text("Where j1 stood at its timeout")
    expect(page.locator("#traceback")).to_contain_text(re.compile("of the program.*ask_the_geocoder", re.S))
    expect(page.locator("#log")).to_contain_text("the night begins")
    expect(page.locator("#tasks")).to_contain_text("<b>asking</b> the geocoder")

    (cluster.work / "answer").touch()
    cluster.cli(*submit, "--redo=program")
    [job] = cluster.json("jobs")
    assert before["started_at"] == job["started_at"] < before["ended_at"] < job["retried_at"]
    expect(page.locator("#jobs")).to_contain_text(re.compile("finished.*last try"))
    expect(page.locator("#tasks")).to_be_empty()


def test_an_outage_is_not_drawn_as_running_time(make_cluster, page):
    cluster = make_cluster(nodes=2, slots=1)
    cluster.cli("submit", "--detach", cluster.write(TRAINS))
    cluster.wait_for_status(lambda status: any(gang["state"] == "running" for gang in status["gangs"]))
    cluster.kill("c0", "n0", "n1")
    killed_at = time.time()
    cluster.up()
    elected = [event for event in cluster.json("events") if event["kind"] == "leader elected"]
    assert elected[0]["silent_since"] is None
    assert elected[0]["time"] < elected[1]["silent_since"] < killed_at < elected[1]["time"]
    page.goto(f"{link_of(cluster)}#run=r1")
    expect(page.locator("#timeline .outage")).to_have_count(1)


def test_an_extra_attempt_is_explained(make_cluster, page):
    cluster = make_cluster(nodes=2, slots=1)
    cluster.cli("submit", "--detach", cluster.write(STUCK))
    page.goto(link_of(cluster))
    expect(page.locator("#tasks tbody tr").nth(1)).to_contain_text("an extra attempt")
    expect(page.locator("#tasks tbody tr").first).not_to_contain_text("extra")
    assert "again as it is slow" in cluster.cli("status").stdout

"""`drumline report` and its timeline on the page, for a usual night and one with five planted causes."""

import os
import re
import signal
import time

import pytest
from playwright.sync_api import expect

from tests.support.waiting import wait_for

PLANTED_S = 4
NIGHT = f"""
    import sys, time
    import numpy as np
    import drumline as dl

    slow = sys.argv[1] == "slow"

    def parse(frame):
        time.sleep({PLANTED_S} * slow)
        return frame

    def fit(gang):
        seen = np.zeros(1)
        gang.track(seen=seen)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(1):
                time.sleep(0.1 if slow and gang.rank else 0.002)
                seen += gang.all_reduce(np.ones(1))

    dl.range(300).map_batches(lambda frame: frame).collect()  # Queue
    time.sleep({PLANTED_S} * slow)  # Code
    dl.range(300).map_batches(parse).collect()  # Query
    dl.train(fit, dl.range(300), workers=2, slots_per_worker=2, checkpoint_every=1000)  # Run
"""
HOLDER = """
    import time
    import drumline as dl

    with dl.reserve(6):
        print("holding", flush=True)
        time.sleep(600)
"""
STEPS = """
    import time
    import drumline as dl

    @dl.step
    def download():
        time.sleep(2)

    def slowly(frame):
        time.sleep(2)
        return frame

    @dl.step
    def features():
        return dl.later(dl.range(10).map_batches(slowly).materialize)

    @dl.step(repeatable=True)
    def check(features):
        rows = features.filter(id=3)
        assert "last query" not in rows.explain()
        rows.collect()
        print(rows.explain(), flush=True)
        time.sleep(600)
"""


def line_of(comment, moved=0):
    lines = NIGHT.split("\n")
    return f"night.py:{moved + next(at for at, text in enumerate(lines, 1) if text.endswith(comment))}"


def job_of(cluster, key):
    return next((job for job in cluster.status()["jobs"] if job["key"] == key), {})


@pytest.fixture(scope="module")
def nights(shared_cluster):
    cluster = shared_cluster
    cluster.cli("submit", "--key=usual", cluster.write(NIGHT, "night.py"), "--", "usual")
    holder = cluster.start(HOLDER)
    wait_for(lambda: "holding" in holder.stdout, "the slots to be held")
    edited = cluster.write(
        f"# An edit that moves every line.\n{cluster.work.joinpath('night.py').read_text()}", "night.py"
    )
    night = cluster.start_cli("submit", "--key=slow", edited, "--", "slow")
    wait_for(lambda: job_of(cluster, "slow").get("stages"), "its first query")
    time.sleep(PLANTED_S)
    cluster.cli("cancel", "j2")
    gang = cluster.wait_for_status(lambda s: [g for g in s["gangs"] if g["job"] == "j3" and g["step"] > 40])[
        0
    ]
    os.kill(gang["members"][0]["pid"], signal.SIGKILL)
    night.wait(180)
    return cluster, gang["members"][1]["node"]


def test_it_finds_five_planted_causes_and_accounts_for_the_night(nights):
    cluster, _ = nights
    report = cluster.json("report", "slow", "--against=usual")
    job = job_of(cluster, "slow")
    wall_s = job["ended_at"] - job["started_at"]
    assert 0.95 * wall_s < sum(row["seconds"] for row in report["rows"]) < 1.01 * wall_s
    changes = [row["seconds"] - row["against_s"] for row in report["rows"]]
    assert changes == sorted(changes, key=abs, reverse=True)
    slower = {
        (r["kind"], r["where"]): r for r in report["rows"] if r["seconds"] > r["against_s"] + PLANTED_S / 2
    }

    def cause(kind, comment):
        return slower[kind, line_of(comment, moved=1)]

    assert cause("queue", "Queue")["parts"][0]["name"] == "slots for its tasks"
    assert cause("code", "Code")["what"] == ""
    assert cause("query", "Query")["what"] == "collect"
    assert "parse" in cause("query", "Query")["parts"][0]["name"]
    assert cause("steps", "Run")["against_s"] > 0  # It is the same line, though it has moved.
    waits = [part for part in cause("steps", "Run")["parts"] if part["name"].startswith("waiting for node")]
    assert sum(part["seconds"] for part in waits) > PLANTED_S / 2
    assert "rank 0" in cause("fault", "Run")["what"]
    assert "steps done again" in [part["name"] for part in cause("fault", "Run")["parts"]]


def test_the_command_prints_it(nights):
    cluster, _ = nights
    text = cluster.cli("report", "j3").stdout
    assert re.search(rf"query +{line_of('Query', moved=1)} +collect .*parse", text)
    assert "against j1" in cluster.cli("report", "j3", "--against", "j1").stdout
    assert "no job with the id or key 'j9'" in cluster.cli("report", "j9", check=False).stderr


def test_the_page_draws_it_and_compares(nights, page):
    server, errors = nights[0].start_cli("dashboard", "--port", "0"), []
    page.on("pageerror", lambda error: errors.append(error))
    page.goto(wait_for(lambda: re.search(r"(http://\S+)\n", server.stdout), "the link")[1] + "#job=j3")
    expect(page.locator("#report-title")).to_contain_text("of j3 went")
    bars = [
        page.locator("#report-rows tr", has_text=line_of(comment, moved=1)).locator(f"rect.{colour}").first
        for comment, colour in (("Queue", "amber"), ("Code", "run5"), ("Query", "run4"), ("Run", "red"))
    ]
    lefts = [bar.bounding_box()["x"] for bar in bars]
    assert lefts == sorted(set(lefts))
    page.select_option("#against", "j1")
    expect(page.locator("#report-title")).to_contain_text("against j1")
    expect(page.locator("#report-rows tbody tr").first).to_contain_text("+")
    page.reload()
    expect(page.locator("#against")).to_have_value("j1")
    assert not errors


def test_it_names_steps_and_outlasts_the_program_and_the_leader(make_cluster, page):
    cluster = make_cluster(nodes=3, slots=1)
    submit = cluster.start_cli("submit", cluster.write(STEPS, "steps.py"))
    wait_for(lambda: "last query" in submit.stdout, "the last step")
    assert re.search(r"collect: 1 rows, (\d+) of \1 tasks, \d+\.\d\d s", submit.stdout)

    def rows():
        return {(row["kind"], row["where"]): row["seconds"] for row in cluster.json("report", "j1")["rows"]}

    server = cluster.start_cli("dashboard", "--port", "0")
    page.goto(wait_for(lambda: re.search(r"(http://\S+)\n", server.stdout), "the link")[1])
    expect(page.locator("#report-rows")).to_contain_text("step download")
    cluster.kill("c0")
    time.sleep(PLANTED_S)
    cluster.up()
    wait_for(lambda: rows().get(("code", "steps.py:23"), 0) > PLANTED_S, "the time with no leader")
    cluster.kill(cluster.status()["jobs"][0]["node"])
    wait_for(lambda: submit.stdout.count("last query") == 2, "the step to run again")
    cluster.cli("cancel", "j1")
    expect(page.locator("#report-kinds")).to_contain_text("fault")
    report, found = cluster.json("report", "j1"), rows()
    assert found["code", "step download"] > 2 and found["query", "step features"] > 1.5
    assert found["code", "steps.py:23"] > PLANTED_S
    assert any("died" in row["what"] for row in report["rows"] if row["kind"] == "fault")
    assert {"leader elected", "node died"} <= {event["kind"] for event in report["events"]}
    assert report["accounted_s"] == pytest.approx(report["seconds"], rel=0.05)

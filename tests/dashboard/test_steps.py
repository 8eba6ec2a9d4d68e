"""Why a real gang's steps are slow, on the dashboard and in `status`."""

import re

from playwright.sync_api import expect

from tests.support.waiting import wait_for

SLOW_RANK = """
    import os, sys, time
    import drumline as dl

    folder = os.getcwd()

    def fit(gang):
        for epoch in gang.epochs(10**6):
            for batch in epoch.batches(10):
                time.sleep(0.3 if os.path.exists(f"{folder}/slow{gang.rank}") else 0.01)
                gang.all_reduce(batch["id"])
                gang.report(first=1, second=2, third=3, loss=4)

    dl.train(fit, dl.range(30_000), workers=3, name="night")
"""
LATE_ROWS = """
    import os, time
    import drumline as dl

    gate = os.path.abspath("gate")

    def late(rows):
        while rows["id"].max() >= 35_000 and not os.path.exists(gate):
            time.sleep(0.05)
        return rows

    def fit(gang):
        for epoch in gang.epochs(10**6):
            for batch in epoch.batches(100):
                time.sleep(0.01)

    dl.train(fit, dl.range(40_000, blocks=40).map_batches(late), workers=2, shuffle=False)
"""


def open_dashboard(cluster, page):
    server = cluster.start_cli("dashboard", "--port", "0")
    page.goto(wait_for(lambda: re.search(r"http\S+(?=\n)", server.stdout), "the link")[0])


def test_the_slowest_rank_is_named_as_it_changes_and_the_times_outlast_the_cluster(cluster, page):
    (cluster.work / "slow0").touch()
    program = cluster.start(SLOW_RANK)
    open_dashboard(cluster, page)
    expect(page.locator("#steps-title")).to_contain_text("slowest now: rank 0")
    expect(page.locator("#gangs")).to_contain_text(re.compile(r"third\s3, loss\s4"))
    (cluster.work / "slow0").rename(cluster.work / "slow2")
    expect(page.locator("#steps-title")).to_contain_text(re.compile(r"rank 2 on n\d, with 3\d\d\.\d\d ms"))
    [gang] = cluster.status()["gangs"]
    node = gang["members"][2]["node"]
    expect(page.locator("#step-times [data-key=recent] tr").nth(2)).to_contain_text(f"on {node}")
    expect(page.locator("#step-plots .plot")).to_have_count(2)
    text = cluster.cli("status").stdout
    assert f"The others wait for rank 2 on {node}." in text
    for span in ("now", "over the run"):
        rows, work, exchange, step = map(float, re.search(rf"\n{span}  (.*)", text)[1].split())
        assert work >= 100 and exchange >= 100 and abs(rows + work + exchange - step) < 0.02

    program.interrupt()
    program.wait(180, False)
    [before] = cluster.status()["gangs"]
    cluster.down()
    cluster.up()
    [after] = cluster.status()["gangs"]
    assert all(after[name] == before[name] and after[name] for name in ("overall", "nodes", "members"))
    open_dashboard(cluster, page)
    expect(page.locator("#steps-title")).to_contain_text("slowest at the end: rank 2")
    expect(page.locator("#step-plots .plot")).to_have_count(2)


def test_a_gang_that_waits_for_rows_shows_no_rate_and_then_counts_the_wait(cluster, page):
    cluster.start(LATE_ROWS)
    open_dashboard(cluster, page)
    expect(page.locator("#run-trouble")).to_contain_text("Its job waits for rows that are not made yet")
    expect(page.locator("#gangs .state")).to_have_text("waiting")
    expect(page.locator("#gangs [data-heading='Rows/s']")).to_have_text("0")
    expect(page.locator("#gangs [data-heading=Left]")).to_be_empty()
    assert "has ended no step for" in cluster.cli("status").stdout
    (cluster.work / "gate").touch()
    expect(page.locator("#gangs [data-heading=Left]")).not_to_be_empty()
    expect(page.locator("#run-trouble")).to_be_empty()
    cluster.wait_for_status(lambda s: (gang := s["gangs"][0])["overall"]["rows_s"] * gang["step"] > 1)

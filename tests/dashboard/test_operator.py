"""What the page shows of jobs that run, pause or die, in a browser, on real clusters."""

import os
import re
import signal
import time

from playwright.sync_api import expect

from tests.support.waiting import wait_for

SLOW_TASK = """
    import os, sys, time
    import drumline as dl

    @dl.remote
    def geocode(answer):
        while not os.path.exists(answer):
            print("\\r 10%|#   |\\r 40%|####|", end="", file=sys.stderr, flush=True)
            time.sleep(0.1)

    print("0%\\rthe night begins", flush=True)
    dl.get(geocode.remote(os.path.abspath("answer")))
    print("the night ends")
"""
# As beyond loopback.
ENCRYPTED_DASHBOARD = """
    import sys
    from drumline import cli

    cli.dashboard.encrypts = lambda *_: True
    sys.argv[1:] = "dashboard", "--port", "0"
    cli.main()
"""
TRAINS = """
    import drumline as dl

    def fit(gang):
        for epoch in gang.epochs(10**9):
            for batch in epoch.batches(1):
                gang.report(loss=gang.step)

    dl.train(fit, dl.range(1000), workers=1)
"""


def link_of(server):
    return wait_for(lambda: re.search(r"(https?://\S+)\n", server.stdout), "the link")[1]


def test_a_log_a_slow_task_and_the_report_over_https_and_through_a_change_of_leader(make_cluster, page):
    cluster = make_cluster(nodes=2, slots=1, controllers=3)
    cluster.cli("submit", "--detach", "--due=1s", cluster.write(SLOW_TASK))
    page, errors = page.context.browser.new_page(ignore_https_errors=True), []
    page.on("pageerror", errors.append)
    page.goto(link_of(cluster.start(ENCRYPTED_DASHBOARD)))
    assert page.url.startswith("https://127.0.0.1") and page.context.cookies()[0]["secure"]
    expect(page.locator("#log")).to_have_text(re.compile("^the night begins"))
    expect(page.locator("#tasks")).to_contain_text("geocode.remote")
    expect(page.locator("#tasks .output")).to_have_text("40%|####|")

    cluster.kill(leader := cluster.leader())
    expect(page.locator("#summary")).to_contain_text(re.compile(rf"(?!{leader})c\dleading"))
    expect(page.locator("#tasks .output")).to_have_text("40%|####|")
    (cluster.work / "answer").touch()
    expect(page.locator("#jobs")).to_contain_text(re.compile("finished.*Late"))
    expect(page.locator("#log")).to_contain_text("the night ends")
    expect(page.locator("#report-rows")).to_contain_text("get")
    expect(page.locator("#tasks")).to_be_empty()
    expect(page.locator("#problem")).to_be_hidden()
    assert not errors


def test_a_paused_program_is_silent_and_a_killed_one_ends_when_it_was_killed(make_cluster, page):
    cluster = make_cluster(nodes=1, slots=1)
    program = cluster.start("\n    import os; print(os.getpid(), flush=True)" + SLOW_TASK)
    page.goto(link_of(cluster.start_cli("dashboard", "--port", "0")))
    expect(page.locator("#tasks")).to_contain_text("geocode")
    os.kill(pid := int(program.stdout.split()[0]), signal.SIGSTOP)
    expect(page.locator("#jobs .state")).to_have_text("silent")
    expect(page.locator("#tasks-title")).to_contain_text("when its program last reported")
    os.kill(pid, signal.SIGKILL)
    killed_at = time.time()
    expect(page.locator("#jobs .state")).to_have_text("failed")
    [job] = cluster.json("jobs")
    assert job["ended_at"] - killed_at < cluster.json("events")[-1]["time"] - killed_at - 9


def test_a_cancelled_run_has_one_last_step_and_loss(make_cluster, page):
    cluster = make_cluster(nodes=2, slots=1)
    cluster.cli("submit", "--detach", cluster.write(TRAINS))
    cluster.wait_for_status(lambda status: any(gang["metrics"] for gang in status["gangs"]))
    cluster.cli("cancel", "j1")
    last = cluster.json("metrics", "r1")[-1]
    page.goto(link_of(cluster.start_cli("dashboard", "--port", "0")))
    expect(page.locator("#gangs [data-heading=Step]")).to_have_text(f"{last['step']:,}")
    expect(page.locator("#gangs")).to_contain_text(f"loss {last['loss']:,.0f}")
    expect(page.locator("#plots h3")).to_contain_text(f"loss: {last['loss']:,.0f}")

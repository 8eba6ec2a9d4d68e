"""The dashboard of a real cluster, over HTTP and in headless Chromium."""

import re
import shutil
import subprocess
import time
import urllib.error
import urllib.request

import msgspec
import pytest
from playwright.sync_api import expect
from prometheus_client.parser import text_string_to_metric_families

from tests.support.waiting import wait_for

NAME = '<img src=x onerror="document.title=1">'
PROGRAM = f"""
    import time
    import numpy as np
    import drumline as dl

    def fit(gang):
        seen = np.zeros(1)
        gang.track(seen=seen)
        for epoch in gang.epochs(10**6):
            for batch in epoch.batches(10):
                seen += len(batch["id"])
                gang.report(**{{"<b>loss</b>": 1 / (1 + gang.step), "broken": float("nan")}})
                time.sleep(0.01)

    dl.train(fit, dl.range(1000), workers=2, name={NAME!r})
"""
FAILING = """
    import drumline as dl

    def fit(gang):
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                gang.report(**{"<b>loss</b>": float("nan") if gang.step == 5 else 2})
                if gang.step == 5:
                    raise ValueError("<img src=x>")

    print("<img src=y>")
    dl.train(fit, dl.range(100), workers=1, name="failing")
"""
HANDLES_ONE_ERROR = """
    import drumline as dl

    def fit(gang):
        raise ValueError("handled\\nin two lines")

    try:
        dl.train(fit, workers=1)
    except dl.TaskError:
        print(*(f"line {number}" for number in range(200)), sep="\\n")
    raise RuntimeError("refused")
"""


@pytest.fixture(scope="module")
def link(shared_cluster):
    shared_cluster.start(PROGRAM)
    shared_cluster.wait_for_status(lambda status: any(gang["saved_step"] for gang in status["gangs"]))
    shared_cluster.wait_for_status(
        lambda status: all(each["recent"] for each in status["gangs"][0]["members"])
    )
    server = shared_cluster.start_cli("dashboard", "--port", "0")
    return wait_for(lambda: re.search(r"(http://\S+?)/\?token=(\w+)\n", server.stdout), "the link")


def get(url, token=None):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"} if token else {})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return response.read().decode()


@pytest.mark.parametrize("path", ["/", "/api/status", "/metrics", "/static/page.js", "/?token=%C3%A9"])
def test_nothing_is_served_without_the_token(link, path):
    for token in (None, "0" * 64):
        with pytest.raises(urllib.error.HTTPError, match="401"):
            get(link[1] + path, token)


def test_the_link_does_not_give_away_the_cluster(link, shared_cluster):
    env = {"DRUMLINE_ADDRESS": shared_cluster.address, "DRUMLINE_TOKEN": link[2]}
    assert "refused the token" in shared_cluster.cli("status", env=env, check=False).stderr


def test_prometheus_can_parse_the_metrics(link, shared_cluster):
    families = text_string_to_metric_families(get(link[1] + "/metrics", shared_cluster.token))
    samples = {family.name: family.samples for family in families}
    assert {sample.labels["state"]: sample.value for sample in samples["drumline_nodes"]} == {
        "alive": 3,
        "dead": 0,
    }
    assert [sample.value for sample in samples["drumline_node_draining"]] == [0, 0, 0]
    [saved] = samples["drumline_gang_saved_step"]
    assert saved.labels["name"] == NAME and saved.value > 0
    assert len(samples["drumline_rank_step_seconds"]) == 6
    step = {sample.labels["phase"]: sample.value for sample in samples["drumline_gang_step_seconds"]}
    assert step.keys() == {"rows", "work", "exchange"} and step["work"] >= 0.01


def test_the_page_shows_the_run_as_text_and_loads_nothing_from_elsewhere(link, page):
    requested, errors = [], []
    page.on("request", lambda request: requested.append(request.url))
    page.on("pageerror", lambda error: errors.append(error))
    page.goto(link[0].strip())
    expect(page.locator("#gangs a")).to_have_text(f"r1 {NAME}")
    expect(page.locator("#plots")).to_contain_text(re.compile(r"<b>loss</b>: ≈?0\."))
    expect(page.locator("#plots")).to_contain_text("broken: NaN")
    expect(page.locator("#gangs tbody")).to_contain_text(re.compile(r"\d{4}-\d\d-\d\d .* of 1,000,000.*\d h"))
    expect(page.locator("#timeline circle").first).to_be_attached()
    expect(page.locator("#timeline rect")).to_have_count(1)
    expect(page.locator("#nodes tr")).to_have_count(4)
    expect(page.locator("#problem")).to_be_hidden()
    assert (page.locator("img").count(), page.title(), errors) == (0, "Drumline", [])
    assert "token" not in page.url and all(url.startswith(link[1]) for url in requested)


def test_a_queued_gang_says_why_and_can_be_chosen(link, page, shared_cluster):
    program = shared_cluster.start("import drumline as dl; dl.train(print, workers=6, name='wide')")
    page.goto(link[0].strip())
    expect(page.locator("#jobs")).to_contain_text("waits for 6 slots for a gang; 4 are available")
    expect(page.locator("#stages")).to_contain_text("range(1000)")
    page.get_by_role("link", name="wide").click()
    expect(page.locator("#run-title")).to_contain_text("Run wide")
    expect(page.locator("#stages")).to_contain_text("No dataset")
    program.kill()


def test_a_thousand_nodes_stay_readable(link, page):
    status = msgspec.json.decode(get(link[1] + "/api/status", link[2]))
    nodes = [
        status["nodes"][0] | {"id": f"n{i}", "state": "dead" if i == 700 else "alive"} for i in range(1000)
    ]
    page.route("**/api/status", lambda route: route.fulfill(json=status | {"nodes": nodes}))
    page.goto(link[0].strip())
    expect(page.locator("#node-map rect")).to_have_count(1000)
    expect(page.locator("#nodes tr").nth(1)).to_contain_text("n700dead")
    assert page.locator("#nodes tr").count() <= 51
    page.fill("#node-filter", "n999")
    expect(page.locator("#nodes tr")).to_have_count(2)


def test_a_draining_node_is_shown_first(link, page):
    status = msgspec.json.decode(get(link[1] + "/api/status", link[2]))
    [node] = (each for each in status["nodes"] if each["id"] == "n2")
    node |= {"id": "<b>n2</b>", "draining": True}
    page.route("**/api/status", lambda route: route.fulfill(json=status))
    page.goto(link[0].strip())
    expect(page.locator("#nodes tr").nth(1)).to_contain_text("<b>n2</b>draining")
    expect(page.locator("#nodes tr").nth(2)).to_contain_text("n0alive")
    expect(page.locator("#node-map rect.purple")).to_have_count(1)


def test_one_slow_rank_of_a_thousand_has_a_column(link, page):
    status = msgspec.json.decode(get(link[1] + "/api/status", link[2]))
    times = [{"rows_s": 0, "work_s": 0.009 if i == 613 else 0.002, "exchange_s": 0} for i in range(1000)]
    status["gangs"][0]["members"] = [{"rank": i, "node": "n0", "recent": t} for i, t in enumerate(times)]
    page.route("**/api/status", lambda route: route.fulfill(json=status))
    page.goto(f"{link[0].strip()}#run=r1")
    plot = page.locator("#step-plots .plot", has_text="The slowest of every 8 ranks")
    expect(plot).to_contain_text("rank 613 on n0: rows 0.00 ms, own work 9.00 ms")
    expect(plot.locator("rect.blue")).to_have_count(125)


def test_promtool_finds_no_fault(link):
    if not shutil.which("promtool"):
        pytest.skip("needs promtool")
    text = get(link[1] + "/metrics", link[2])
    checked = subprocess.run(["promtool", "check", "metrics"], input=text, capture_output=True, text=True)
    assert (checked.returncode, checked.stdout + checked.stderr) == (0, "")


def test_a_failed_job_shows_its_traceback_and_log_and_its_run_can_be_compared(link, page, shared_cluster):
    shared_cluster.cli("submit", shared_cluster.write(FAILING), check=False)
    run = shared_cluster.json("runs")[-1]
    page.goto(f"{link[0].strip()}#run={run['run']}")
    expect(page.locator("#traceback")).to_contain_text('raise ValueError("<img src=x>")')
    expect(page.locator("#log")).to_contain_text("<img src=y>")
    expect(page.locator("#plots")).to_contain_text("<b>loss</b>: NaN")
    expect(page.locator("#plots .not-finite")).to_have_count(1)
    page.locator("[data-compare=r1]").click()
    expect(page.locator("#plots")).to_contain_text(re.compile(r"<b>loss</b>: NaN ≈?0\."))
    page.reload()
    expect(page.locator("#compared")).to_contain_text(f"failing ■ r1 {NAME}")
    assert page.locator("img").count() == 0


def test_a_job_shows_the_error_that_ended_it_and_its_log_opens_at_the_end(link, page, shared_cluster):
    shared_cluster.cli("submit", shared_cluster.write(HANDLES_ONE_ERROR), check=False)
    page.goto(f"{link[0].strip()}#job={shared_cluster.json('runs')[-1]['job']}")
    expect(page.locator("#run-trouble")).to_have_text(re.compile("failed: ValueError: handled$"))
    expect(page.locator("#log")).to_contain_text("line 199")
    expect(page.locator("#failure")).to_contain_text("RuntimeError: refused")
    expect(page.locator("#failure")).not_to_contain_text(re.compile("handled|Loading"))
    above, below = page.locator("#log").evaluate(
        "log => [log.scrollTop, log.scrollHeight - log.clientHeight - log.scrollTop]"
    )
    assert above > 1000 and below < 2


def test_a_move_is_marked_and_ends_no_generation(link, page):
    now = time.time()
    happened = [
        (-1000, "generation started"),
        (-900, "trial started"),
        (-800, "gang moved"),
        (-500, "generation aborted"),
        (-400, "generation started"),
        (-300, "gang stays"),
    ]
    events = [
        {"serial": serial, "time": now + after_s, "kind": kind, "subject": "r1", "text": ""}
        for serial, (after_s, kind) in enumerate(happened)
    ]
    page.route("**/api/events", lambda route: route.fulfill(json=events))
    page.goto(f"{link[0].strip()}#run=r1")
    expect(page.locator("#timeline .move")).to_have_count(3)
    first, second = page.locator("#timeline .bar").evaluate_all(
        "all => all.map((bar) => bar.getBBox().width)"
    )
    assert 0.79 < second / first < 1.2


def test_every_job_and_event_can_be_reached_and_a_refresh_keeps_focus_and_selection(link, page):
    status = msgspec.json.decode(get(link[1] + "/api/status", link[2]))
    jobs = [status["jobs"][0] | {"id": f"j{i}", "state": "finished"} for i in range(70)]
    events = [{"serial": i, "time": 1, "kind": "k", "subject": "s", "text": f"event {i}."} for i in range(70)]
    page.route("**/api/status", lambda route: route.fulfill(json=status | {"jobs": jobs}))
    page.route("**/api/events", lambda route: route.fulfill(json=events))
    page.goto(link[0].strip())
    for table, oldest in (("jobs", "j0 "), ("events", "event 0.")):
        page.locator(f"#{table}-pages").get_by_text("Next").click()
        expect(page.locator(f"#{table} tr").last).to_contain_text(oldest)
    page.locator("#jobs a").last.focus()
    page.get_by_text("event 0.").evaluate("node => getSelection().selectAllChildren(node)")
    jobs.append(jobs[0] | {"id": "j70"})
    events.append(events[0] | {"serial": 70, "text": "new"})
    expect(page.locator("#events tbody tr")).to_have_count(21)
    assert page.evaluate("[document.activeElement.hash, String(getSelection())]") == ["#job=j0", "event 0."]


@pytest.mark.parametrize("scheme", ["light", "dark"])
def test_a_stall_and_its_reason_are_readable_on_a_phone(link, page, scheme):
    status = msgspec.json.decode(get(link[1] + "/api/status", link[2]))
    status["gangs"][0]["stall"] = status["jobs"][0]["waiting_for"] = "rank 1 on node n1 at fit.py:9, " * 4
    for state in ("finished", "failed", "cancelled"):
        status["jobs"].append(status["jobs"][0] | {"id": state, "state": state})
    page.route("**/api/status", lambda route: route.fulfill(json=status))
    page.set_viewport_size({"width": 390, "height": 800})
    page.emulate_media(color_scheme=scheme)
    page.goto(link[0].strip())
    expect(page.locator("#gangs .state").first).to_have_text("stalled")
    too_wide = "all => all.filter((each) => each.scrollWidth > each.clientWidth).map((each) => each.id)"
    assert page.locator("html, .scroll, #plots, #step-times").evaluate_all(too_wide) == []
    card = luminance(page.locator("section").first.evaluate("each => getComputedStyle(each).backgroundColor"))
    for colour in page.locator(".state, a").evaluate_all(
        "all => all.map((each) => getComputedStyle(each).color)"
    ):
        darker, lighter = sorted([card, luminance(colour)])
        assert (lighter + 0.05) / (darker + 0.05) >= 4.5


def luminance(colour):
    """As WCAG 2 defines it."""
    shares = [int(part) / 255 for part in re.findall(r"\d+", colour)]
    red, green, blue = (s / 12.92 if s <= 0.04045 else ((s + 0.055) / 1.055) ** 2.4 for s in shares)
    return 0.2126 * red + 0.7152 * green + 0.0722 * blue


def test_the_page_says_when_it_is_out_of_date(link, page):
    page.goto(link[0].strip())
    expect(page.locator("#nodes tr")).to_have_count(4)
    page.route("**/api/status", lambda route: None)  # No answer ever comes.
    expect(page.locator("#problem")).to_contain_text("the controller does not answer")

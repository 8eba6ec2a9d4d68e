"""What the page shows is current, and is what was asked for. The server's answers are made up."""

import copy
import re

import pytest
from playwright.sync_api import expect

from tests.support.waiting import wait_for

FAILS = "import drumline as dl\ndl.train(lambda gang: gang.report(loss=1), workers=1)\nraise ValueError"


@pytest.fixture(scope="module")
def served(shared_cluster):
    shared_cluster.cli("submit", shared_cluster.write(FAILS), check=False)
    server = shared_cluster.start_cli("dashboard", "--port", "0")
    link = wait_for(lambda: re.search(r"http://\S+token=\w+(?=\n)", server.stdout), "the link")[0]
    return link, shared_cluster.status()


@pytest.fixture
def answers(served, page):
    """By path. A test may change them while the page is open."""
    answers = {"status": copy.deepcopy(served[1]), "tracebacks/j1": "first"}
    answers["runs/r1/metrics"] = {"reported": [], "spans": []}
    for path in answers:
        page.route(f"**/api/{path}", lambda route, _, path=path: route.fulfill(json=answers[path]))
    return answers


def test_a_retry_that_fails_shows_its_own_traceback(served, page, answers):
    page.goto(f"{served[0]}#job=j1")
    expect(page.locator("#traceback")).to_have_text("first")
    answers["tracebacks/j1"] = "second"
    answers["status"]["jobs"][0]["attempt"] += 1
    expect(page.locator("#traceback")).to_have_text("second")


def test_a_compared_run_does_not_stand_in_for_a_missing_one(served, page, answers):
    page.goto(f"{served[0]}#run=r99&compare=r1")
    expect(page.locator("#problem")).to_contain_text("r99")
    expect(page.locator("#run")).to_be_hidden()


def test_a_stage_that_was_not_needed_to_its_end_says_so(served, page, answers):
    stage = {
        "name": "head",
        "tasks": 200,
        "done": 1,
        "rows": 3,
        "redone_tasks": 0,
        "seconds": 1,
        "ended": True,
        "oldest": [],
    }
    answers["status"]["jobs"][0]["stages"] = [stage]
    page.goto(f"{served[0]}#job=j1")
    expect(page.locator("#stages")).to_contain_text("ended after 1 of 200")


@pytest.mark.parametrize(("low", "high"), [(1000.0, 1000.1), (-1.7e308, 1.7e308), (1e200, 1e300)])
def test_a_plot_has_a_curve_and_grid_lines_that_differ(served, page, answers, low, high):
    answers["runs/r1/metrics"]["reported"] = [["loss", [[0, low], [1, high]]]]
    page.goto(f"{served[0]}#run=r1")
    expect(page.locator("#plots .curve")).to_have_attribute("d", re.compile(r"^M60,138h0L[\d.]+,14h0$"))
    labels = page.locator("#plots text").all_text_contents()[:3]
    assert len(set(labels)) == 3 and "Infinity" not in labels


def test_times_go_by_the_servers_clock(served, page):
    status = copy.deepcopy(served[1])
    status["jobs"][0] |= {"state": "running", "started_at": 0.5, "ended_at": None}
    headers = {"Date": "Thu, 01 Jan 1970 00:00:11 GMT"}
    page.route("**/api/status", lambda route: route.fulfill(json=status, headers=headers))
    page.goto(served[0])
    expect(page.locator("#jobs [data-heading=Took]")).to_have_text("11 s")


def test_a_traceback_that_could_not_be_read_is_asked_for_again(served, page, answers):
    page.route("**/api/tracebacks/j1", lambda route: route.fulfill(status=503), times=1)
    page.goto(f"{served[0]}#job=j1")
    expect(page.locator("#traceback")).to_have_text("first")


def test_an_older_runs_error_does_not_stand_above_a_newer_jobs(served, page, answers):
    [job], [gang] = answers["status"]["jobs"], answers["status"]["gangs"]
    gang |= {"state": "failed", "error": "the older error"}
    answers["status"]["jobs"].append(job | {"id": "j2"})
    page.goto(served[0])
    expect(page.locator("#failure")).to_contain_text("Why j2 failed")
    assert page.locator("#run").is_hidden()


def test_rounded_figures_and_deleted_checkpoints_say_so(served, page, answers):
    metrics = {"rows": 123_655, "score": 0.99996, "rate": 0.25}
    answers["status"]["gangs"][0] |= {"metrics": metrics, "is_deleted": True, "saved_step": None}
    page.goto(f"{served[0]}#run=r1")
    expect(page.locator("#gangs")).to_contain_text("rows 123,655, score ≈1, rate 0.25")
    expect(page.locator("#run-title")).to_contain_text("checkpoint deleted")


def test_a_run_whose_program_is_silent_is_marked(served, page, answers):
    answers["status"]["gangs"][0] |= {"state": "running", "silent_s": 58}
    page.goto(served[0])
    expect(page.locator("#gangs .state")).to_have_text("silent")


def test_a_running_runs_timeline_goes_by_the_servers_clock(served, page):
    status = copy.deepcopy(served[1])
    status["gangs"][0] |= {"state": "running", "ended_at": None}
    headers = {"Date": "Sat, 15 Jun 2080 12:00:00 GMT"}
    page.route("**/api/status", lambda route: route.fulfill(json=status, headers=headers))
    page.add_init_script("Date.now = () => Date.UTC(2100, 5, 15)")
    page.goto(f"{served[0]}#run=r1")
    page.locator("#timeline svg").first.wait_for()
    assert "2100-06" not in page.locator("#timeline").inner_text()
    expect(page.locator("#timeline")).to_contain_text("2080-06")
    page.route("**/api/status", lambda route: route.fulfill(status=503))
    expect(page.locator("#problem")).to_contain_text("out of date since 2080-06")


def test_a_plots_heading_marks_a_rounded_figure(served, page, answers):
    answers["runs/r1/metrics"]["reported"] = [["score", [[0, 0.5], [1, 0.99996]]]]
    page.goto(f"{served[0]}#run=r1")
    expect(page.locator("#plots h3")).to_have_text("score: ≈1")


def test_a_node_that_is_passed_over_comes_first_and_a_filter_starts_at_the_first_page(served, page, answers):
    nodes = answers["status"]["nodes"] = [answers["status"]["nodes"][0] | {"id": f"n{i}"} for i in range(300)]
    nodes[299]["trouble"] = "two members died"
    page.goto(served[0])
    expect(page.locator("#nodes tbody tr").first).to_contain_text("n299passed overtwo members died")
    expect(page.locator("#node-map rect.amber")).to_have_count(1)
    page.locator("#nodes-pages button", has_text="Next").click()
    expect(page.locator("#nodes-pages")).to_contain_text("100 of 300")
    page.fill("#node-filter", "n1")
    expect(page.locator("#nodes-pages")).to_contain_text("50 of 111")


@pytest.mark.parametrize(
    ("fields", "state", "why"),
    [
        ({"state": "finished", "exit_code": 3, "error": None}, "stopped", "exit code 3"),
        ({"state": "running", "node": None, "waiting_for": "job j0"}, "waiting", "waits for job j0"),
    ],
)
def test_a_job_that_was_stopped_or_waits_its_turn_says_so(served, page, answers, fields, state, why):
    answers["status"]["jobs"][0] |= fields
    page.goto(served[0])
    expect(page.locator("#jobs .state")).to_have_text(state)
    expect(page.locator("#jobs")).to_contain_text(why)


def test_a_job_is_found_by_its_key(served, page, answers):
    answers["status"]["jobs"][0]["key"] = "monday"
    page.goto(f"{served[0]}#job=monday")
    expect(page.locator("#jobs [aria-current=true]")).to_contain_text("monday")
    expect(page.locator("#traceback")).to_have_text("first")


def test_coloured_output_is_shown_plain(served, page, answers):
    answers["tracebacks/j1"] = "\x1b[1;31mred\x1b[0m [1;31m"
    page.goto(f"{served[0]}#job=j1")
    expect(page.locator("#traceback")).to_have_text("red [1;31m")

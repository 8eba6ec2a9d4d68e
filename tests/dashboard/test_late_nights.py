"""`submit --due` and `--notify` on real clusters, with receivers on loopback, and the alert rules."""

import json
import re
import shutil
import subprocess
import threading
import time
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
import typer
from msgspec.structs import replace
from playwright.sync_api import expect

from drumline.cli.watching import due_time
from drumline.dashboard import metrics
from drumline.protocol.status_messages import GangStatus, JobStatus, Status
from tests.support.waiting import wait_for

RULES = Path(__file__).parents[2] / "deploy/prometheus/alerts.yml"
SECRET = "hunter2hunter2"
SLOW_RUN = """
    import time
    import drumline as dl

    def fit(gang):
        for epoch in gang.epochs(10_000):
            for batch in epoch.batches(10):
                time.sleep(0.1)

    dl.train(fit, dl.range(100), workers=1)
"""


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        self.server.notices.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.server.answers.wait()
        self.send_response(200 if self.path == f"/{SECRET}" else 404)
        self.end_headers()

    def log_message(self, *_):
        pass


@pytest.fixture
def receiver(monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with ThreadingHTTPServer(("127.0.0.1", 0), Receiver) as server:
        server.notices, server.answers = [], threading.Event()
        server.url = f"http://127.0.0.1:{server.server_port}/{SECRET}"
        server.answers.set()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.answers.set()
        server.shutdown()


def test_a_run_that_will_be_late_is_told_an_hour_before_it_is_due(receiver, cluster, page):
    cluster.cli(
        "submit", "--detach", "--due=1h", cluster.write(SLOW_RUN), env={"DRUMLINE_NOTIFY": receiver.url}
    )
    server = cluster.start_cli("dashboard", "--port", "0")
    page.goto(link := wait_for(lambda: re.search(r"(http://\S+)\n", server.stdout), "the link")[1])
    expect(page.locator("#jobs .red")).to_have_text(re.compile("Late: .*should end at"))
    assert "Job j1 is LATE" in cluster.cli("status").stdout
    scraped = page.request.get(link.replace("/?", "/metrics?")).text()
    assert re.search(r'drumline_job_late{job_id="j1".*} 1', scraped)
    [notice] = wait_for(lambda: receiver.notices, "the notice", 120)
    assert notice["event"] == "late" and notice["projected_at"] - notice["time"] > 9000
    assert notice["due_at"] - notice["time"] > 3000


def test_a_receiver_that_hangs_harms_nothing_and_a_lost_leader_loses_no_notice(receiver, cluster):
    receiver.answers.clear()
    failed = cluster.cli(
        "submit", f"--notify={receiver.url}", cluster.write("raise SystemExit(3)"), check=False
    )
    wait_for(lambda: receiver.notices, "the first post")
    cluster.cli("submit", cluster.write("pass"))
    cluster.kill("c0")
    del receiver.notices[1:]
    receiver.answers.set()
    cluster.up()
    cluster.wait_for_status(lambda status: not status["jobs"][0]["unsent_notices"])
    first, again = receiver.notices
    assert first == again and (first["event"], first["exit_code"]) == ("failed", 3)

    cluster.cli("submit", f"--notify={receiver.url}x", cluster.write("pass"))
    wait_for(lambda: "the answer was 404" in cluster.cli("events").stdout, "the failed post's event")
    shown = [failed.stdout, failed.stderr, *(str(cluster.json(each)) for each in ("status", "events"))]
    assert SECRET not in "".join(shown)
    files = [path for path in cluster.dir.rglob("*") if path.is_file()]
    assert files and not [path for path in files if SECRET.encode() in path.read_bytes()]


def test_submit_itself_tells_of_a_cluster_that_is_down(receiver, make_cluster):
    cluster = make_cluster(up=False)
    program = cluster.write("pass")
    assert cluster.cli("submit", "--key=k", f"--notify={receiver.url}", program, check=False).returncode == 69
    assert [(notice["event"], notice["key"]) for notice in receiver.notices] == [("unreachable", "k")]
    cluster.cli("submit", f"--notify={receiver.url}", "absent.py", check=False)
    assert receiver.notices[1]["event"] == "refused" and "absent.py" in receiver.notices[1]["text"]
    refused = cluster.cli("submit", f"--notify=ftp://127.0.0.1/{SECRET}", program, check=False).stderr
    assert "takes a URL" in refused and SECRET not in refused


@pytest.fixture
def in_berlin(monkeypatch):
    """At 22:00 on the evening before its clocks go forward."""
    with monkeypatch.context() as patched:
        patched.setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3")
        time.tzset()
        now = datetime(2027, 3, 27, 22).timestamp()
        patched.setattr(time, "time", lambda: now)
        yield now
    time.tzset()


def test_due_times(in_berlin):
    hours = {"06:00": 7, "6:00": 7, "23:30": 1.5, "22:00": 23, "90m": 1.5, "2027-03-27T20:00Z": -1}
    assert {text: (due_time(text) - in_berlin) / 3600 for text in hours} == hours
    for text in ("6", "0600", "24:00", "6am", "2027-03-28", "9999-01-01T00:00", "9" * 30 + "d", ""):
        with pytest.raises(typer.BadParameter):
            due_time(text)


def job(id, state, **fields):
    return JobStatus(id, "night.py", state, None, 0, [], None, None, [], key=id, **fields)


def test_each_alert_fires_on_the_served_metrics_and_none_on_a_healthy_cluster(tmp_path):
    if not shutil.which("promtool"):
        pytest.skip("needs promtool")
    gang = ("r1", "j1", "eta", "running", 0, 0, 0, None, [], 1, 1, [], {})
    hour, days_ago = 3600, -2 * 86400
    healthy = Status(
        [],
        [],
        [
            job("j1", "failed", ended_at=days_ago),
            job("j2", "finished", series="s", ended_at=days_ago),
            job("j3", "finished", series="s", ended_at=1),
            job("j4", "cancelled", ended_at=1),
            job("j5", "running", due_at=hour, projected_at=1),
        ],
        [GangStatus(*gang), GangStatus("r0", *gang[1:3], "finished", *gang[4:], ended_at=7)],
    )
    jobs = [job("j1", "cancelled", timed_out=True, ended_at=1), healthy.jobs[1]]
    jobs.append(replace(healthy.jobs[2], exit_code=3))  # A step has stopped it, which is no success.
    sick = Status(
        [], [], [*jobs, job("j5", "running", due_at=1, is_late=True)], [GangStatus(*gang, stall="x")]
    )
    assert b'drumline_run_last_success_timestamp_seconds{name="eta"} 7' in metrics.render(healthy)

    def case(status, up, firing):
        lines = [line for line in metrics.render(status).decode().splitlines() if line[0] != "#"]
        samples = (line.rsplit(" ", 1) for line in [*lines, f'up{{job="drumline"}} {up}'])
        expected = [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in firing]
        query = 'count by (alertname) (ALERTS{alertstate="firing"})'
        return {
            "interval": "1m",
            "input_series": [{"series": name, "values": f"{value}+0x20"} for name, value in samples],
            "promql_expr_test": [{"expr": query, "eval_time": "15m", "exp_samples": expected}],
        }

    names = re.findall(r"alert: (\w+)", RULES.read_text())
    cases = {"rule_files": [str(RULES)], "tests": [case(healthy, 1, []), case(sick, 0, names)]}
    (path := tmp_path / "cases.yml").write_text(json.dumps(cases))
    for command in (["check", "rules", RULES], ["test", "rules", path]):
        checked = subprocess.run(["promtool", *command], capture_output=True, text=True)
        assert checked.returncode == 0, checked.stdout + checked.stderr

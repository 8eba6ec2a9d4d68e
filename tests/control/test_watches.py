"""Due times, forecasts and notices, on the controller's state machine."""

import pytest

from drumline.control.jobs import watches
from drumline.control.jobs.forecast import left_of_job, left_of_work
from drumline.control.machine.effects import Posted
from drumline.protocol import control_messages as messages
from drumline.protocol.call_messages import SeriesStuckError
from drumline.protocol.status_messages import GangProgress, GetEvents, Progress, ReportProgress, StageProgress
from drumline.protocol.timeline import Activity, SessionTimeline, Timeline
from tests.control.harness import Bench

URL = "https://receiver.invalid/secret"


def night(**seconds):
    timeline = Timeline()
    for name, each in seconds.items():
        kind = name if name in ("queue", "fault") else "code"
        timeline.add(Activity(kind, name, "", "", {"": each}, [(timeline.seconds, timeline.seconds + each)]))
        timeline.seconds += each
    return timeline


@pytest.fixture
def bench():
    bench = Bench()
    bench.wait(1)
    return bench


def deliver(bench, problem=None):
    events = []
    while bench.posts:
        events.append((post := bench.posts.pop(0)).notice.event)
        bench.feed(Posted(post.job, problem))
    return events


def end(bench, program, code):
    bench.send(messages.DriverEnded(program.caller, code), bench.nodes["n0"].peer)


@pytest.mark.parametrize(
    ("so_far", "work_s", "left_s"),
    [
        (night(queue=900), None, 600),
        (night(read=40), None, 560),
        (night(read=500), None, 500),
        (night(read=40), 1000, 1500),
        (night(read=10, train=50), None, 450),  # What a quick line has saved is not still to come.
        (night(read=10, train=50, fault=99), 700, 900),
    ],
)
def test_the_rest_takes_as_long_as_it_did_last_night(so_far, work_s, left_s):
    usual = night(queue=70, read=100, fault=80, train=300, score=200)
    assert left_of_job(so_far, usual, work_s) == left_s


def test_a_first_night_goes_by_the_work_under_way():
    stages = [StageProgress("scan", 100, 20, seconds=10, running=2), StageProgress("head", 100, 1, seconds=9)]
    assert left_of_job(night(read=10), None, left_of_work(stages, [])) == 40
    assert left_of_work(stages, [GangProgress("r1", left_s=7)]) == 7
    assert left_of_work(stages, [GangProgress("r1")]) is None


def test_it_is_late_as_soon_as_the_forecast_is_and_says_so_once(bench):
    first = bench.submitted(key="one", series="s")
    bench.wait(30)
    measured = SessionTimeline("a", night(read=10, train=20))
    first.call(ReportProgress(first.caller, Progress(measured=measured)))
    end(bench, first, 0)
    second = bench.submitted(key="two", series="s", due_at=31 + 40, notify=URL)
    for seconds in range(1, 46):
        bench.wait(1)
        measured = SessionTimeline("b", night(read=seconds))
        second.call(ReportProgress(second.caller, Progress(measured=measured)))
        job = bench.status().jobs[1]
        assert job.is_late == ((job.projected_at or 0) > job.due_at)
        if seconds in (15, 25, 45):
            assert (job.is_late, deliver(bench)) == {15: (0, []), 25: (1, ["late"]), 45: (1, ["overdue"])}[
                seconds
            ]
        if seconds == 30:
            bench.restart_controller()
            second.reconnect()
    end(bench, second, 0)
    assert deliver(bench) == ["finished"] and bench.status().jobs[1].is_late
    assert not any(URL.encode() in value for value in bench.records.values())


def test_a_new_leader_posts_what_the_last_one_may_not_have(bench):
    end(bench, bench.submitted(notify=URL), 3)
    lost = bench.posts.pop()
    bench.restart_controller()
    bench.wait(2)
    assert bench.posts == [lost] and (lost.url, lost.notice.exit_code) == (URL, 3)
    assert deliver(bench) == ["failed"]
    bench.restart_controller()
    bench.wait(2)
    assert not bench.posts


def test_nothing_is_posted_before_it_is_durable(bench):
    program = bench.submitted(notify=URL)
    bench.disk_is_stuck = True
    end(bench, program, 0)
    bench.wait(2)
    assert not bench.posts
    bench.unstick_disk()
    assert deliver(bench) == ["finished"]


def test_a_retry_keeps_its_due_time_and_a_stuck_series_is_told(bench):
    end(bench, bench.submitted(key="one", series="s", due_at=500, notify=URL), 1)
    with pytest.raises(SeriesStuckError):
        bench.submit(key="two", series="s", notify=URL).result()
    assert [(post.notice.key, post.notice.exit_code) for post in bench.posts] == [("one", 1), ("two", 75)]
    assert deliver(bench) == ["failed", "failed"]
    bench.submit(key="one", series="s", due_at=90_000, notify=URL, timeout_s=3).result()
    bench.wait(5)
    assert [(post.notice.event, post.notice.due_at) for post in bench.posts] == [("failed", 500)]


def test_a_receiver_that_fails_is_tried_ever_less_and_then_left(bench, monkeypatch):
    monkeypatch.setattr(watches, "GIVE_UP_S", 60)
    end(bench, bench.submitted(notify=URL), 0)
    tries = 0
    for _ in range(150):
        tries += len(deliver(bench, "the answer was 500"))
        bench.wait(1)
    kinds = [event.kind for event in bench.send(GetEvents()).result() if event.kind.startswith("notice")]
    assert 4 < tries < 10 and kinds == ["notice failed", "notice dropped"]
    assert not bench.status().jobs[0].unsent_notices


def test_receivers_that_hang_take_only_so_many_processes(bench):
    for _ in range(20):
        end(bench, bench.submitted(notify=URL), 0)
    bench.wait(3)
    assert len(bench.posts) == watches.POSTS_AT_ONCE


def test_a_retry_behind_a_stuck_key_is_told_and_a_new_url_gets_what_is_unsent(bench):
    end(bench, bench.submitted(key="one", series="s"), 1)
    for url in URL + "typo", URL:
        with pytest.raises(SeriesStuckError):
            bench.submit(key="two", series="s", notify=url).result()
        bench.wait(2)
        assert [post.url for post in bench.posts] == [url]
        events = deliver(bench, None if url == URL else "the answer was 404")
    assert events == ["failed", "failed"]


def test_each_job_of_a_backfill_is_forecast_once(bench, monkeypatch):
    calls = []
    monkeypatch.setattr(watches.forecast, "left_of_job", lambda *given: calls.append(given) or 100)
    for day in range(30):
        bench.submit(key=f"day {day}", series="s", due_at=2500).result()
    bench.submit(key="alone", due_at=2500).result()
    bench.wait(2)
    assert len(calls) <= 3 * 31
    assert [job.is_late for job in bench.status().jobs] == [False] * 24 + [True] * 6 + [False]

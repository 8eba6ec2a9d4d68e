"""The jobs of a series run one at a time, and never past an unfinished one."""

import pytest

from drumline.control.jobs import jobs
from drumline.control.machine.effects import ClockSet
from drumline.errors import Error
from drumline.protocol.call_messages import SeriesStuckError
from drumline.protocol.control_messages import CancelJob, DriverEnded, EarlierKeyWaitsError, KeepPlace, Submit
from drumline.protocol.types import Artifact, Caller, Program
from tests.control.harness import Bench


def night(bench, key, series="nights", **options):
    return bench.submit(key=key, series=series, **options).result()


def job(bench, id):
    return next(each for each in bench.status().jobs if each.id == id)


def end(bench, id, code):
    ran = job(bench, id)
    bench.send(DriverEnded(Caller(id, ran.attempt), code), bench.nodes[ran.node].peer)
    bench.wait(0.2)


def placed(bench):
    return [each.key for each in bench.status().jobs if each.state == "running" and each.node]


def test_nights_take_turns_in_the_order_in_which_they_came():
    bench = Bench()
    first, second, third = (night(bench, key) for key in "123")
    night(bench, "other", series="others")
    bench.restart_controller()
    bench.wait(400)
    assert placed(bench) == ["1", "other"]
    assert job(bench, third).waiting_for == f"job {second}, which comes before it in the series nights"
    end(bench, first, 0)
    assert placed(bench) == ["2", "other"]


def test_no_night_goes_past_an_unfinished_one_until_that_has_finished():
    bench = Bench()
    first, second = night(bench, "1"), night(bench, "2")
    end(bench, first, 1)
    assert (job(bench, second).exit_code, job(bench, second).attempt_nodes) == (75, [])
    with pytest.raises(SeriesStuckError, match=r"--abandon 1$"):
        night(bench, "2")
    with pytest.raises(SeriesStuckError, match=r"--abandon 1 --abandon 2$"):
        night(bench, "3")
    assert [night(bench, key) for key in "12"] == [first, second]
    night(bench, "3")
    end(bench, first, 0)
    assert placed(bench) == ["2"]


def test_a_night_that_was_turned_away_is_not_overtaken():
    bench = Bench()
    end(bench, night(bench, "1"), 1)
    with pytest.raises(SeriesStuckError):
        night(bench, "2")
    bench.restart_controller()
    end(bench, night(bench, "1"), 0)
    with pytest.raises(SeriesStuckError, match=r"adding --abandon 2$"):
        night(bench, "3")
    night(bench, "2"), night(bench, "3")
    assert placed(bench) == ["2"]


def test_a_finished_key_cannot_abandon_a_running_one():
    bench = Bench()
    end(bench, night(bench, "1"), 0)
    night(bench, "2")
    with pytest.raises(Error, match="drumline cancel j2"):
        night(bench, "1", abandon=["2"])
    assert placed(bench) == ["2"]


def test_an_abandoned_night_never_goes_on():
    bench = Bench()
    bench.send(CancelJob(night(bench, "1"))).result()
    with pytest.raises(SeriesStuckError):
        night(bench, "2", abandon=["one"])
    assert night(bench, "2", abandon=["1"]) == night(bench, "2", abandon=["1"])
    bench.restart_controller()
    assert placed(bench) == ["2"]
    with pytest.raises(Error, match="was abandoned"):
        night(bench, "1")


def test_only_an_ended_key_of_the_same_series_is_abandoned():
    bench = Bench()
    night(bench, "1")
    with pytest.raises(Error, match="drumline cancel j1"):
        night(bench, "2", abandon=["1"])
    bench.send(CancelJob(other := night(bench, "other", series="others"))).result()
    night(bench, "2", abandon=["other"])
    assert night(bench, "other", series="others") == other


def test_a_retry_cannot_leave_its_series():
    bench = Bench()
    bench.send(CancelJob(night(bench, "1"))).result()
    with pytest.raises(Error, match="another program, series"):
        night(bench, "1", series="")


def test_an_unfinished_night_is_not_forgotten(monkeypatch):
    monkeypatch.setattr(jobs, "ENDED_JOBS_KEPT", 1)
    bench = Bench()
    end(bench, night(bench, "1"), 1)
    for key in "abc":
        end(bench, night(bench, key, series=""), 0)
    with pytest.raises(SeriesStuckError):
        night(bench, "2")


def test_a_refused_submit_abandons_nothing():
    bench = Bench()
    end(bench, night(bench, "1"), 1)
    with pytest.raises(SeriesStuckError):
        night(bench, "2")
    with pytest.raises(Error, match="another program"):
        night(bench, "2", arguments=["mistyped"], abandon=["1"])
    with pytest.raises(SeriesStuckError):
        night(bench, "3", abandon=["1"])
    night(bench, "1")
    assert placed(bench) == ["1"]


def test_a_retry_that_is_turned_away_posts_its_own_outcome():
    bench = Bench()
    for id in reversed([night(bench, "1"), night(bench, "2")]):
        bench.send(CancelJob(id))
    with pytest.raises(SeriesStuckError):
        night(bench, "2", notify="http://127.0.0.1/")
    bench.wait(2)
    assert [(post.notice.event, post.notice.exit_code) for post in bench.posts] == [("failed", 75)]


def wait_for_nodes(bench, key):
    program = Program(Artifact(f"unstored {key}", 0, 0, True, "zip"), "night.py", [], "", series="nights")
    return bench.send(KeepPlace(Submit(program, [], key)))


def test_nights_that_wait_for_nodes_keep_their_order():
    bench = Bench()
    wait_for_nodes(bench, "1").result(), wait_for_nodes(bench, "2").result()
    with pytest.raises(EarlierKeyWaitsError):
        night(bench, "2")
    night(bench, "1"), night(bench, "2")
    assert placed(bench) == ["1"]


def test_a_night_that_gave_up_waiting_for_nodes_is_not_overtaken():
    wait_for_nodes(bench := Bench(), "1").result()
    bench.restart_controller()
    with pytest.raises(EarlierKeyWaitsError):
        night(bench, "2")
    bench.wait(11)
    with pytest.raises(SeriesStuckError, match="--abandon 1"):
        night(bench, "2")
    end(bench, night(bench, "1"), 0), night(bench, "2")
    assert placed(bench) == ["2"]


def test_a_clock_that_is_fast_when_a_leader_begins_cancels_no_night():
    bench = Bench()
    id = night(bench, "1", timeout_s=3600)
    bench.ticks += 10**6
    bench.restart_controller(), bench.wait(30)
    bench.ticks -= 10**6
    bench.feed(ClockSet(-(10**5))), bench.wait(700)
    assert job(bench, id).state == "running"

"""A job's timeline, on the controller's state machine."""

import random

import msgspec
import pytest

from drumline.control.jobs.jobs import ENDED_JOBS_KEPT
from drumline.protocol import control_messages as messages
from drumline.protocol.call_messages import NoteCall
from drumline.protocol.status_messages import GetTimeline, Progress, ReportProgress
from drumline.protocol.timeline import Activity, SessionTimeline, Timeline
from drumline.protocol.types import Caller
from tests.control.harness import Bench


def activities(bench, job):
    timeline = bench.send(GetTimeline(job)).result().timeline
    assert sum(each.seconds for each in timeline.activities) == pytest.approx(timeline.seconds)
    return [(each.kind, each.where or each.what, round(each.seconds)) for each in timeline.activities]


def work(bench, program, seconds):
    for second in range(1, seconds + 1):
        bench.wait(1)
        line = Activity("query", "night.py:3", "count", "", {"scan": second}, [(0, second)])
        measured = SessionTimeline("one", Timeline(second, [line]))
        program.call(ReportProgress(program.caller, Progress(measured=measured)))


def test_it_stays_small_and_loses_no_time_and_no_large_cause():
    draw, timeline = random.Random(0), Timeline()
    for second in range(20_000):
        where = "busy" if second % 10 == 0 else f"{draw.random()}" * 50
        kind, part = "code" if second % 2 else "query", f"{draw.random()}" * 50
        timeline.add(Activity(kind, where, "x" * 500, where, {part: 1}, [(second, second + 1)]))
    assert sum(each.seconds for each in timeline.activities) == 20_000
    assert [each.seconds for each in timeline.activities if each.where == "busy"] == [2000]
    assert len(msgspec.msgpack.encode(timeline)) < 64_000


def test_its_turn_a_lost_program_and_a_retry_are_all_named():
    bench = Bench()
    bench.wait(1)
    first = bench.submitted(key="one", series="s")
    second = bench.submit(key="two", series="s").result()
    bench.wait(2)
    work(bench, first, 15)
    bench.restart_controller()
    bench.kill(bench.status().jobs[0].node)
    bench.wait(3)
    assert activities(bench, second) == [("queue", "", 20)]
    bench.send(messages.CancelJob("j1")).result()
    bench.wait(5)
    bench.register("n0")
    bench.submit(key="one", series="s").result()
    start, query, lost, ended = activities(bench, "one")
    assert query[:2] == ("query", "night.py:3") and query[2] + lost[2] == 15 and lost[2] <= 10
    assert lost[:2] == ("fault", "its node n0 died")
    assert (start[::2], ended) == (("set-up", 5), ("fault", "it had failed or was cancelled", 5))


def test_a_new_leader_has_all_that_the_program_measured_meanwhile():
    bench = Bench()
    bench.wait(1)
    program = bench.submitted()
    work(bench, program, 3)
    bench.restart_controller()
    program.reconnect()
    bench.wait(4)
    line = Activity("query", "night.py:3", "count", "", {"scan": 7}, [(0, 7)])
    program.call(
        ReportProgress(Caller("j1", 0), Progress(measured=SessionTimeline("one", Timeline(7, [line]))))
    )
    assert activities(bench, "j1") == [("query", "night.py:3", 7)]


def test_a_long_step_that_was_lost_with_its_program_counts_toward_that_fault():
    bench = Bench()
    bench.wait(1)
    program = bench.submitted()
    bench.wait(9)
    line = Activity("steps", "night.py:3", "train", "", {"own work": 2}, [(0, 2)])
    program.call(ReportProgress(program.caller, Progress(measured=SessionTimeline("a", Timeline(9, [line])))))
    bench.kill(bench.status().jobs[0].node)
    assert activities(bench, "j1") == [("steps", "night.py:3", 2), ("fault", "its node n0 died", 7)]


def test_it_goes_with_its_job():
    bench = Bench()
    for _ in range(ENDED_JOBS_KEPT + 5):
        program = bench.program()
        program.call(messages.CloseJob(program.caller, "finished"))
    assert sum(key.startswith("timeline/") for key in bench.records) == ENDED_JOBS_KEPT


def test_a_steps_code_is_told_from_the_start_and_end_of_its_process():
    bench = Bench()
    bench.wait(1)
    program = bench.submitted()
    for index, seconds in enumerate((2, 7)):
        bench.wait(seconds)
        program.call(NoteCall(program.caller, index, b"note", step="fetch", runs_code=not index))
    bench.wait(1)
    assert activities(bench, "j1") == [("set-up", "the program's processes", 3), ("code", "step fetch", 7)]

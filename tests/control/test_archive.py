"""What the controller keeps of runs, and the history that it keeps it in."""

import itertools
import random

import pytest

from drumline.control.jobs.jobs import ENDED_JOBS_KEPT
from drumline.control.machine.status import slowest_rank
from drumline.control.records.interface import check_size
from drumline.control.runs import archive
from drumline.protocol import control_messages as messages
from drumline.protocol.metric_history import MAX_NAME_LENGTH, NAMES_KEPT, POINTS_KEPT, MetricHistory, Series
from drumline.protocol.status_messages import (
    GangProgress,
    GetMetrics,
    MemberStatus,
    NodeTimes,
    Progress,
    RecordMetrics,
    ReportProgress,
    StageProgress,
    StepTimes,
)
from tests.control.harness import Bench


def history_of(steps, names=("loss",)):
    history = MetricHistory(steps[0], {name: Series() for name in names})
    for series in history.series.values():
        series.extend((step, step / 2) for step in steps)
    return history


def training(bench):
    program = bench.program()
    run = program.open_run(2, "nightly")
    program.admit(run).result()
    return program, run


def steps_of(bench, run):
    return bench.send(GetMetrics(run.id)).result().columns()["step"]


def test_a_series_spans_the_run_in_bounded_room():
    steps = history_of(range(19_500)).series["loss"].steps
    assert steps == sorted(set(steps))
    assert (steps[0], steps[-1]) == (0, 19_499)
    assert POINTS_KEPT / 2 <= len(steps) <= POINTS_KEPT
    assert max(b - a for a, b in itertools.pairwise(steps)) == 32


@pytest.mark.parametrize("seed", range(10))
def test_restarts_and_the_size_of_messages_change_no_point(seed):
    draw, step = random.Random(seed), 0
    source, copy = MetricHistory(0, {"loss": Series()}), MetricHistory()
    while step < 9000:
        if draw.random() < 0.2 and step > 500:
            step -= draw.randrange(500)
            source.apply(MetricHistory(step))
        stop = min(step + draw.randrange(1, 400), 9000)
        source.series["loss"].extend((each, each / 2) for each in range(step, stop))
        copy.apply(source.since(step))
        step = stop
    assert source == copy == history_of(range(9000))


def test_a_number_named_step_gets_a_column_of_its_own():
    assert history_of([2], ["step"]).columns() == {"step": [2], "step_": [1.0]}


def test_every_checkpoint_makes_its_steps_durable_in_a_bounded_log():
    bench = Bench()
    program, run = training(bench)
    for step in range(1, 150):
        program.call(RecordMetrics(program.caller, run.id, history_of([step])))
        program.commit(run, step).result()
    assert sum(key.startswith("metrics/") for key in bench.records) <= archive.CHANGES_PER_LOG
    bench.restart_controller()
    assert steps_of(bench, run) == list(range(1, 150))


def test_summaries_last_as_long_as_their_checkpoint():
    bench = Bench()
    program, run = training(bench)
    artifacts = []
    for step in (1, 2):
        program.commit(run, step).result()
        assert bench.send(messages.GetSummaries(run.id)).result() == b""
        artifacts.append(bench.send(messages.GetRun(run.id)).result().saved.artifact)
        for each in reversed(artifacts):  # Those of the earlier checkpoint come too late.
            program.call(messages.StoreSummaries(program.caller, run.id, each, b"%d" % each.step))
    program.call(messages.CloseJob(program.caller, "failed"))
    bench.restart_controller()
    assert bench.send(messages.GetSummaries(run.id)).result() == b"2"
    bench.send(messages.DeleteCheckpoint(run.id)).result()
    assert not [key for key in bench.records if key.startswith("summaries/")]


def test_the_largest_history_fits_into_one_write():
    bench = Bench()
    program, run = training(bench)
    names = [chr(0x1F600 + i) * MAX_NAME_LENGTH for i in range(NAMES_KEPT + 5)]
    program.call(RecordMetrics(program.caller, run.id, history_of(range(2**40, 2**40 + POINTS_KEPT), names)))
    program.commit(run, 1).result()
    check_size({"metrics/r1.0": bench.records["metrics/r1.0"]})
    assert len(bench.send(GetMetrics(run.id)).result().series) == NAMES_KEPT


def test_the_times_of_the_largest_gang_fit_into_one_write():
    bench = Bench()
    program, run = training(bench)
    times, nodes = StepTimes(0.1, 0.2, 0.3), [f"{index:064}" for index in range(10_000)]
    members = [MemberStatus(rank, node, 2**22, times) for rank, node in enumerate(nodes)]
    progress = GangProgress(run.id, members=members, nodes=[NodeTimes(node, times, times) for node in nodes])
    program.call(ReportProgress(program.caller, Progress(gangs=[progress])))
    bench.send(messages.CancelJob(program.caller.job)).result()
    check_size({"progress/r1": bench.records["progress/r1"]})
    bench.restart_controller()
    assert bench.status().gangs[0].nodes == progress.nodes[: archive.NODES_KEPT]


def test_a_cancelled_run_keeps_its_outcome_epoch_and_stages():
    bench = Bench()
    program, run = training(bench)
    progress = Progress(
        None, [StageProgress("scan", 4, 3)], [GangProgress(run.id, epoch=2, epochs=5, step=9)]
    )
    program.call(ReportProgress(program.caller, progress))
    bench.send(messages.CancelJob(program.caller.job)).result()
    bench.restart_controller()
    [job], [gang] = bench.status().jobs, bench.status().gangs
    assert (gang.state, gang.epoch, gang.epochs, gang.step) == ("cancelled", 2, 5, 9)
    assert job.stages == progress.stages


def test_a_stalled_gang_has_no_rate_time_left_or_slowest_rank():
    bench = Bench()
    program, run = training(bench)
    members = [MemberStatus(0, "n0", 1, StepTimes(0, 0, 9)), MemberStatus(1, "n0", 2, StepTimes(0, 9, 0))]
    for stall, expected in ((None, (5, 60, 1)), ("rank 0", (None, None, None))):
        progress = GangProgress(run.id, members=members, stall=stall, rows_per_s=5, left_s=60)
        program.call(ReportProgress(program.caller, Progress(gangs=[progress])))
        [gang] = bench.status().gangs
        assert (gang.stall, gang.rows_per_s, gang.left_s, gang.slowest_rank) == (stall, *expected)


def test_old_runs_lose_their_metrics_and_forgotten_ones_leave_no_record(monkeypatch):
    monkeypatch.setattr(archive, "POINTS_OF_ENDED_RUNS", 25)
    bench, runs = Bench(), []
    for _ in range(3):
        program, run = training(bench)
        program.call(RecordMetrics(program.caller, run.id, history_of(range(10))))
        program.call(ReportProgress(program.caller, Progress(stages=[StageProgress("scan", 1)])))
        program.call(messages.CloseJob(program.caller, "failed"))
        runs.append(run)
    assert [len(steps_of(bench, run)) for run in runs] == [0, 10, 10]
    for _ in range(ENDED_JOBS_KEPT):
        program = bench.program()
        program.call(messages.CloseJob(program.caller, "finished"))
    assert not [key for key in bench.records if key.startswith(("metrics/", "progress/", "stages/"))]


@pytest.mark.parametrize(("compute_s", "slowest"), [([9, 9.2, 9.1], None), ([5, 5, 9], 2), ([0, 0], None)])
def test_only_a_clearly_slower_rank_is_named(compute_s, slowest):
    members = [MemberStatus(rank, "n0", None, StepTimes(0, s, 10 - s)) for rank, s in enumerate(compute_s)]
    assert slowest_rank(members) == slowest


def test_the_pace_of_a_program_that_has_stopped_reporting_is_not_shown():
    bench = Bench()
    program, run = training(bench)
    report = ReportProgress(program.caller, Progress(gangs=[GangProgress(run.id, rows_per_s=5, left_s=9)]))
    for wait_s, pace in (1, (5, 9)), (8, (None, None)), (0, (5, 9)):
        bench.send(report)
        bench.wait(wait_s)
        status = bench.status()
        assert (status.gangs[0].rows_per_s, status.gangs[0].left_s) == pace
        assert ("has not reported for" in (status.jobs[0].waiting_for or "")) == (wait_s == 8)


def test_a_run_that_has_lost_its_history_keeps_its_last_values(monkeypatch):
    monkeypatch.setattr(archive, "POINTS_OF_ENDED_RUNS", 5)
    program, run = training(bench := Bench())
    program.call(RecordMetrics(program.caller, run.id, history_of(range(10))))
    program.call(
        ReportProgress(
            program.caller, Progress(gangs=[GangProgress(run.id, members=[MemberStatus(0, "n0")])])
        )
    )
    program.commit(run, 9, final=True).result()
    for _ in range(ENDED_JOBS_KEPT + 1):
        program.call(messages.CloseJob(program.caller, "finished"))
        program = bench.program()
    bench.restart_controller()
    assert not steps_of(bench, run) and bench.status().gangs[0].metrics == {"loss": 4.5}

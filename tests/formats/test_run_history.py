"""The records of a run's history, before and after it had step times. Never write the files again."""

from pathlib import Path

import msgspec

from drumline.protocol.status_messages import GetMetrics, NodeTimes, StepTimes
from tests.control.harness import Bench


def opened(name):
    bench = Bench(nodes=0)
    bench.restart_controller(msgspec.msgpack.decode(Path(__file__).with_name(name).read_bytes()))
    bench.wait(30)
    return bench


def test_stored_step_times_open_whole():
    bench = opened("run-history-2.bin")
    [gang], recent, overall = bench.status().gangs, StepTimes(0.5, 2, 0.25), StepTimes(0.5, 1.5, 0.75)
    assert (gang.members[0].recent, gang.overall) == (recent, overall)
    assert gang.nodes == [NodeTimes("n0", recent, overall), NodeTimes("n1", None, overall)]
    assert bench.send(GetMetrics(gang.run)).result().mean_steps() == [
        {"step": 3, "rows_s": 0.5, "work_s": 1, "exchange_s": 1.5, "slowest_s": 2},
        {"step": 7, "rows_s": 0.5, "work_s": 2, "exchange_s": 0.25, "slowest_s": 3},
    ]


def test_a_history_with_totals_for_each_rank_opens_whole():
    bench = opened("run-history-1.bin")
    [job], [gang] = bench.status().jobs, bench.status().gangs
    assert [(stage.name, stage.done, stage.tasks, stage.rows) for stage in job.stages] == [("scan", 3, 4, 70)]
    assert (gang.state, gang.epoch, gang.epochs, gang.step) == ("cancelled", 2, 5, 4)
    assert (gang.started_at, gang.ended_at) == (100, 160)
    assert gang.members[0].recent == gang.overall == StepTimes(1 / 4, 2 / 4, 3 / 4)
    history = bench.send(GetMetrics(gang.run)).result()
    assert history.columns() == {"step": [1, 2, 3, 4], "loss": [0.5, 0.25, 0.125, float("inf")]}

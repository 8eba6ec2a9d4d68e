"""The records of a run's history, as format 1 wrote them. Never write the file again."""

from pathlib import Path

import msgspec

from drumline.protocol.status_messages import GetMetrics, StepTimes
from tests.control.harness import Bench


def test_a_stored_history_opens_whole():
    bench = Bench(nodes=0)
    bench.restart_controller(
        msgspec.msgpack.decode(Path(__file__).with_name("run-history-1.bin").read_bytes())
    )
    bench.wait(30)
    [job], [gang] = bench.status().jobs, bench.status().gangs
    assert [(stage.name, stage.done, stage.tasks, stage.rows) for stage in job.stages] == [("scan", 3, 4, 70)]
    assert (gang.state, gang.epoch, gang.epochs, gang.step) == ("cancelled", 2, 5, 4)
    assert (gang.started_at, gang.ended_at) == (100, 160)
    assert gang.members[0].recent == gang.overall == StepTimes(1 / 4, 2 / 4, 3 / 4)  # It stored totals.
    history = bench.send(GetMetrics(gang.run)).result()
    assert history.columns() == {"step": [1, 2, 3, 4], "loss": [0.5, 0.25, 0.125, float("inf")]}

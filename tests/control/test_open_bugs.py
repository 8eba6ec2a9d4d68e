"""Known bugs of the control plane."""

import pytest

from drumline.protocol.status_messages import Progress, ReportProgress, StageProgress
from tests.control.harness import Bench


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing compares progress with losses")
def test_a_job_that_fast_churn_has_stopped_says_so():
    bench = Bench()
    program, stages = bench.program(), [StageProgress("map", 4, running=1)]
    for second in range(600):
        if second % 5 == 0:
            bench.kill(id := f"n{second % 4}"), bench.register(id)
        program.call(ReportProgress(program.caller, Progress(stages=stages, gangs=[], waiting_for=None)))
        bench.wait(1)
    [job] = bench.status().jobs
    assert job.waiting_for or job.error

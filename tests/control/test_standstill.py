"""`status` names churn only while it keeps a job from getting further."""

import pytest

from drumline.protocol.status_messages import Progress, ReportProgress, StageProgress
from tests.control.harness import Bench


@pytest.mark.parametrize("is_stopped", [True, False])
def test_a_job_that_fast_churn_has_stopped_says_so(is_stopped):
    program = (bench := Bench()).program()
    for second in range(600):
        if second % 5 == 0:
            bench.kill(id := f"n{second % 4}"), bench.register(id)
        stages = [StageProgress("map", 1000, done=0 if is_stopped else second // 8, running=1)]
        program.call(ReportProgress(program.caller, Progress(stages=stages)))
        bench.wait(1)
    assert ("lost 119 times" in (bench.status().jobs[0].waiting_for or "")) == is_stopped
    bench.wait(60)
    program.call(ReportProgress(program.caller, Progress(stages=stages)))
    assert bench.status().jobs[0].waiting_for is None

"""Open bugs in where a run goes on, and in how long its model is kept."""

from drumline.control.jobs import ENDED_JOBS_KEPT
from drumline.protocol.control_messages import CloseJob
from tests.control.harness import Bench
from tests.training.test_rerun_gaps import open_bug


@open_bug("it goes with the record of its job")
def test_an_unnamed_runs_checkpoint_outlasts_later_jobs():
    program = (bench := Bench()).program()
    program.admit(run := program.open_run(2))
    program.commit(run, 1, final=True).result()
    for _ in range(ENDED_JOBS_KEPT + 1):
        program.call(CloseJob(program.caller, "finished"))
        program = bench.program()
        assert any(node.copies for node in bench.nodes.values()), f"gone before {program.caller}"

"""Open bugs in where a run goes on, and in how long its model is kept."""

from drumline.control.jobs import ENDED_JOBS_KEPT
from drumline.protocol.control_messages import CloseJob, Processor
from tests.control.harness import Bench
from tests.control.test_placement import nodes_of
from tests.training.test_rerun_gaps import open_bug


@open_bug("it takes another kind so as to start now")
def test_a_resumed_run_waits_for_its_kind_of_processor():
    bench = Bench(nodes=4, slots=2, hosts=4)
    for id in "n0", "n1":
        bench.kill(id)
        bench.nodes[id].processor = Processor("newer")
    program = bench.program()
    program.admit(run := program.open_run(4, name="model"))
    program.commit(run, 1, final=True).result()
    bench.restart_controller()
    program.reconnect()
    bench.kill("n3")
    answer = program.admit(program.open_run(4, name="model", resume=True))
    assert not answer.done or nodes_of(answer) <= {"n2", "n3"}


@open_bug("it goes with the record of its job")
def test_an_unnamed_runs_checkpoint_outlasts_later_jobs():
    program = (bench := Bench()).program()
    program.admit(run := program.open_run(2))
    program.commit(run, 1, final=True).result()
    for _ in range(ENDED_JOBS_KEPT + 1):
        program.call(CloseJob(program.caller, "finished"))
        program = bench.program()
        assert any(node.copies for node in bench.nodes.values()), f"gone before {program.caller}"

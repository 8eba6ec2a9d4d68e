"""What an attempt's exit code means once it has said that a step follows, or that it stops its job."""

import pytest

from drumline.control.jobs.jobs import MAX_FRUITLESS_ATTEMPTS
from drumline.protocol.call_messages import GetCleanEnds, NoteCall
from drumline.protocol.control_messages import DriverEnded
from drumline.protocol.types import Caller
from tests.control.harness import Bench


def end_attempt(bench, code, exit_means=None, has_new_leader=False):
    job = bench.status().jobs[0]
    caller = Caller(job.id, job.attempt)
    bench.send(NoteCall(caller, job.attempt, b"entry", exit_means=exit_means)).result()
    if has_new_leader:
        bench.restart_controller()
    bench.send(DriverEnded(caller, code), bench.nodes[job.node].peer).result()
    bench.wait(0.2)
    return bench.status().jobs[0]


def test_steps_use_up_no_attempts_and_are_no_restarts():
    (bench := Bench()).submit(key="night").result()
    for _ in range(steps := 2 * MAX_FRUITLESS_ATTEMPTS):
        end_attempt(bench, None, "sequel")
        job = end_attempt(bench, 0, "sequel", has_new_leader=True)
    assert (job.state, job.attempt, job.restarts) == ("running", 2 * steps, steps)
    assert end_attempt(bench, 1, "sequel").state == "failed"
    bench.submit(key="night").result()
    assert bench.send(GetCleanEnds(Caller(job.id, job.attempt + 1))).result() == list(range(1, 2 * steps, 2))


@pytest.mark.parametrize(
    ("code", "exit_means", "state"),
    [(0, "stop", "finished"), (213, None, "failed"), (213, "sequel", "failed"), (3, "stop", "finished")],
)
def test_any_other_end_is_the_jobs(code, exit_means, state):
    (bench := Bench()).submit().result()
    end_attempt(bench, 0, "sequel")
    job = end_attempt(bench, code, exit_means)
    assert (job.state, job.exit_code) == (state, code)


def test_a_job_with_steps_finishes_only_when_a_process_says_so():
    (bench := Bench()).submit().result()
    end_attempt(bench, 0, "sequel")
    job = end_attempt(bench, 0)
    assert (job.state, job.exit_code) == ("failed", 1)

"""`submit --key` and `--timeout`, in the controller."""

import pytest

from drumline.control.jobs.jobs import ENDED_JOBS_KEPT
from drumline.control.machine.schema import KeyRecord
from drumline.errors import Error
from drumline.protocol import control_messages as messages
from drumline.protocol.call_messages import KeyFinishedError, ListCalls, NoteCall
from drumline.rpc.frames import FencedError
from tests.control.harness import Bench


def saved_and_cancelled(bench):
    program = bench.submitted(key="night")
    program.call(NoteCall(program.caller, 0, b"note"))
    run = program.open_run(2, name="model")
    program.admit(run).result()
    program.commit(run, 7).result()
    program.call(messages.CancelJob(program.caller.job))
    return program, run


def test_a_retry_is_the_next_attempt_and_finds_its_run_under_a_new_leader():
    first, run = saved_and_cancelled(bench := Bench())
    bench.restart_controller()
    second = bench.submitted(key="night")
    assert (second.caller.job, second.caller.attempt) == (first.caller.job, 1)
    assert [(call.note, call.state) for call in second.call(ListCalls(second.caller))] == [(b"note", "open")]
    assert second.open_run(2, name="model").id == run.id
    placement = second.admit(run, after=0).result()
    assert (placement.generation, placement.saved.artifact.step) == (1, 7)
    with pytest.raises(FencedError):
        first.commit(run, 8).result()


def test_a_running_or_finished_job_is_not_started_again():
    bench = Bench()
    program = bench.submitted(key="night")
    assert bench.submit(key="night").result() == program.caller.job
    [job] = bench.status().jobs
    bench.send(messages.DriverEnded(program.caller, 0), bench.nodes[job.node].peer)
    for _ in range(ENDED_JOBS_KEPT + 1):
        other = bench.program()
        other.call(messages.CloseJob(other.caller, "finished"))
    assert bench.submit(key="night").result() == job.id
    assert [(each.state, each.attempt) for each in bench.status().jobs if each.key] == [("finished", 0)]
    with pytest.raises(Error, match="series or arguments"):
        bench.submit(key="night", arguments=["tuesday"]).result()


def test_a_retry_does_not_prune_a_checkpoint_from_under_another_run():
    saved_and_cancelled(bench := Bench())
    other = bench.program()
    resumed = other.open_run(2, name="model", resume=True)
    with pytest.raises(Error, match=f"run {resumed.id} is going on from its checkpoint"):
        bench.submit(key="night").result()
    other.call(messages.CloseJob(other.caller, "failed"))
    bench.submitted(key="night").open_run(2, name="model")
    assert [(gang.state, gang.saved_step) for gang in bench.status().gangs] == [
        ("queued", 7),
        ("failed", None),
    ]


def test_a_run_whose_checkpoint_was_deleted_is_begun_anew():
    first, run = saved_and_cancelled(bench := Bench())
    first.call(messages.DeleteCheckpoint(run.id))
    second = bench.submitted(key="night")
    assert [call.run for call in second.call(ListCalls(second.caller))] == [None]


def test_a_timeout_outlasts_the_leader_and_a_retry_has_its_own():
    bench = Bench()
    bench.submitted(key="night", timeout_s=5)
    bench.wait(3)
    bench.restart_controller()
    bench.wait(1.5)
    assert bench.status().jobs[0].state == "running"
    bench.wait(1)
    assert [(job.state, job.timed_out) for job in bench.status().jobs] == [("cancelled", True)]
    bench.submitted(key="night")
    bench.wait(10)
    assert [(job.state, job.timed_out) for job in bench.status().jobs] == [("running", False)]


def test_the_key_that_ended_last_is_kept_longest_after_a_restart():
    bench = Bench()

    def end(key):
        bench.wait(0.1)
        bench.send(messages.CancelJob(bench.submit(key=key).result()))

    for key in ["first", *map(str, range(ENDED_JOBS_KEPT - 1)), "first"]:
        end(key)
    bench.restart_controller()
    end("last")
    assert "first" in [job.key for job in bench.status().jobs]


def test_a_call_never_gets_the_run_of_another_name():
    program = Bench().submitted()
    program.open_run(1, name="first")
    with pytest.raises(Error, match="which has another name"):
        program.call(messages.OpenRun(program.caller, 0, "second", 1, 1, {}, False))


def test_a_long_log_is_listed_in_pages():
    program = Bench().submitted()
    for index in range(30):
        program.call(NoteCall(program.caller, index, bytes(768 << 10)))
    first = program.call(ListCalls(program.caller))
    rest = program.call(ListCalls(program.caller, len(first)))
    assert rest and [call.index for call in first + rest] == list(range(30))


def test_a_finished_run_whose_checkpoint_was_deleted_is_begun_anew():
    program = (bench := Bench()).submitted(key="night")
    program.admit(run := program.open_run(2, name="model")).result()
    program.commit(run, 7, final=True).result()
    program.call(messages.CancelJob(program.caller.job))
    bench.send(messages.DeleteCheckpoint(run.id)).result()
    assert bench.submitted(key="night").open_run(2, name="model").state == "open"


def test_a_name_means_the_run_that_was_saved_last_whatever_its_id():
    _, first = saved_and_cancelled(bench := Bench())
    other = bench.program()
    other.admit(later := other.open_run(2, name="model")).result()
    other.commit(later, 9, final=True).result()
    retry = bench.submitted(key="night")
    retry.admit(retry.open_run(2, name="model"), after=0).result()
    retry.commit(first, 8, generation=1, final=True).result()
    bench.restart_controller()
    assert bench.send(messages.FindCheckpoint("model")).result().artifact.owner == first.id


def test_an_id_that_an_earlier_release_took_for_a_name_is_not_mixed_up():
    program = (bench := Bench()).program()
    for name in "r0", "r1":
        program.admit(run := program.open_run(2, name=name)).result()
        program.commit(run, 1, final=True).result()
    assert bench.send(messages.FindCheckpoint("r1", is_id=True)).result().artifact.owner == "r1"
    with pytest.raises(Error, match="is the id of one run"):
        bench.send(messages.FindCheckpoint("r1")).result()


def test_a_key_outlasts_the_record_of_its_job():
    bench = Bench()
    saved_and_cancelled(bench)
    done = bench.submitted(key="done")
    bench.send(messages.DriverEnded(done.caller, 0), bench.nodes[bench.status().jobs[-1].node].peer)
    for key in range(ENDED_JOBS_KEPT + 1):
        bench.send(messages.CancelJob(bench.submit(key=str(key)).result()))
    bench.restart_controller()
    with pytest.raises(KeyFinishedError):
        bench.submit(key="done").result()
    with pytest.raises(Error, match="series or arguments"):
        bench.submit(key="done", arguments=["tuesday"]).result()
    with pytest.raises(Error, match="did a part of its work"):
        bench.submit(key="night").result()
    assert bench.submit(key="0").result()  # It had done nothing.


def test_a_failed_run_stays_failed_until_the_retry_comes_back_to_it():
    other = (bench := Bench()).program()
    other.admit(good := other.open_run(2, name="model")).result()
    other.commit(good, 9, final=True).result()
    saved_and_cancelled(bench)
    retry = bench.submitted(key="night")
    assert bench.send(messages.FindCheckpoint("model")).result().artifact.owner == good.id
    assert retry.open_run(2, name="model").state == "open"


def test_a_key_that_finished_under_an_earlier_release_is_kept_too():
    done = (bench := Bench()).submitted(key="done")
    bench.send(messages.DriverEnded(done.caller, 0), bench.nodes[bench.status().jobs[-1].node].peer)
    [stored] = (key for key in bench.records if key.startswith(f"{KeyRecord.folder}/"))
    del bench.records[stored]
    bench.restart_controller()
    assert stored in bench.records

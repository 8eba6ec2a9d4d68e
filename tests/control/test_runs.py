"""Commits, generations, copies and resuming."""

import msgspec
import pytest

from drumline.control.jobs.jobs import ENDED_JOBS_KEPT
from drumline.errors import ClusterUnavailableError, Error, GangRefusedError, ResumeError
from drumline.protocol import control_messages as messages
from drumline.protocol.status_messages import (
    GangProgress,
    GetEvents,
    GetStatus,
    MemberStatus,
    Progress,
    ReportProgress,
)
from drumline.rpc.frames import FencedError
from tests.control.harness import Bench


def start(bench, name="nightly", workers=2, **options):
    program = bench.program()
    run = program.open_run(workers, name, **options)
    program.admit(run).result()
    return program, run


def steps_on_disk(bench):
    return sorted(artifact.step for node in bench.nodes.values() if node.peer for artifact in node.copies)


def test_nothing_is_acknowledged_or_noted_before_the_write():
    bench = Bench()
    program, run = start(bench)
    bench.disk_is_stuck = True
    answer = program.commit(run, 5)
    bench.wait(1)
    assert not answer.done
    assert [revision for node in bench.nodes.values() for revision in node.copies.values()] == [None, None]
    bench.unstick_disk()
    answer.result()


def test_a_generation_is_not_sent_to_nodes_before_the_write():
    bench = Bench()
    program = bench.program()
    run = program.open_run(4)
    bench.disk_is_stuck = True
    answer = program.admit(run)
    program.want(4)
    assert {lease.kind for node in bench.nodes.values() for lease in node.leases} == {"batch"}
    bench.unstick_disk()
    assert [lease in bench.nodes[lease.node].leases for lease in answer.result().leases] == [True] * 4


def test_copies_are_brought_to_three_and_older_ones_pruned():
    bench = Bench(nodes=5)
    program, run = start(bench)
    for step in 1, 2, 3:
        program.commit(run, step).result()
        bench.wait(0.3)
        assert steps_on_disk(bench) == [step] * 3
    bench.kill(bench.status().gangs[0].saved_on[0])
    bench.wait(0.3)
    assert steps_on_disk(bench) == [3] * 3


def test_copies_must_be_on_two_hosts_where_there_are_two():
    program, run = start(Bench(nodes=4, hosts=2))
    program.commit(run, 1, holders=["n0", "n1"]).result()
    with pytest.raises(ClusterUnavailableError, match="too few live machines"):
        program.commit(run, 2, holders=["n0", "n2"]).result()


def test_a_zombies_commit_is_refused():
    bench = Bench()
    program, run = start(bench)
    program.commit(run, 5).result()
    assert program.admit(run, after=0).result().saved.artifact.step == 5
    with pytest.raises(FencedError, match="generation 0"):
        program.commit(run, 9).result()
    with pytest.raises(Error, match="step 5 is saved"):
        program.commit(run, 4, generation=1).result()


def test_a_cluster_of_one_node_saves_one_copy():
    bench = Bench(nodes=1)
    program, run = start(bench)
    program.commit(run, 1).result()
    assert bench.status().gangs[0].saved_on == ["n0"]


def test_the_survivor_of_two_nodes_does_not_pass_one_copy_off_as_saved():
    bench = Bench(nodes=2)
    program, run = start(bench, workers=1)
    program.commit(run, 1).result()
    bench.kill("n1")
    with pytest.raises(ClusterUnavailableError, match="too few live machines"):
        program.commit(run, 2).result()
    waiting = program.admit(run, after=0)
    bench.wait(301)
    with pytest.raises(GangRefusedError, match="a checkpoint needs two machines"):
        waiting.result()
    saved = bench.send(messages.FindCheckpoint("nightly")).result()
    assert (saved.artifact.step, saved.artifact in bench.nodes["n0"].copies) == (1, True)


def test_resuming():
    bench = Bench()
    with pytest.raises(ResumeError, match="no saved checkpoint"):
        start(bench, resume=True)
    program, run = start(bench, terms={"seed": "0"})
    program.commit(run, 7).result()
    with pytest.raises(ResumeError, match="still running"):
        start(bench, resume=True, terms={"seed": "0"})
    program.call(messages.CloseJob(program.caller, "failed"))
    with pytest.raises(ResumeError, match="seed was 0 and is now 1"):
        start(bench, resume=True, terms={"seed": "1"})
    _, resumed = start(bench, resume=True, terms={"seed": "0"})
    assert resumed.saved.artifact.step == 7
    with pytest.raises(Error, match="still going"):
        bench.send(messages.DeleteCheckpoint(run.id)).result()


def test_a_resumed_run_shows_its_saved_step_while_its_first_commit_is_written():
    bench = Bench()
    program, run = start(bench)
    program.commit(run, 7, final=True).result()
    program, run = start(bench, resume=True)
    bench.disk_is_stuck = True
    program.commit(run, 9)
    asking = bench.send(GetStatus())
    bench.unstick_disk()
    assert asking.result().gangs[-1].saved_step == 7
    assert bench.status().gangs[-1].saved_step == 9


def test_resume_does_not_reach_back_past_the_newest_run():
    bench = Bench()
    program, run = start(bench)
    program.commit(run, 7, final=True).result()
    program, run = start(bench)
    program.call(messages.FailRun(program.caller, run.id, "a bug"))
    with pytest.raises(ResumeError, match="before it saved"):
        start(bench, resume=True)


def test_records_stay_bounded_and_a_last_checkpoint_stays_until_deleted():
    bench = Bench()
    program, run = start(bench)
    program.commit(run, 7, final=True).result()
    program.call(messages.CloseJob(program.caller, "finished"))
    sizes = []
    for _ in range(2):
        for _ in range(2 * ENDED_JOBS_KEPT):
            program, _ = start(bench, "other")
            program.call(messages.CloseJob(program.caller, "failed"))
        sizes.append(len(bench.records))
    assert sizes[0] == sizes[1]
    bench.kill("n0")
    bench.restart_controller(reporting=["n1", "n2", "n3"])
    assert "checkpoint saved" in {event.kind for event in bench.send(GetEvents()).result()}
    assert bench.send(messages.FindCheckpoint("nightly")).result().artifact.step == 7
    bench.send(messages.DeleteCheckpoint(run.id)).result()
    bench.register("n0")
    assert bench.send(messages.FindCheckpoint("nightly")).result() is None
    assert steps_on_disk(bench) == []


@pytest.mark.parametrize("ending", ["failed", "cancelled", None])
@pytest.mark.parametrize("has_finished_one", [False, True])
def test_a_name_passes_over_half_trained_runs_only_for_a_finished_one(ending, has_finished_one):
    bench = Bench()
    if has_finished_one:
        program, run = start(bench)
        program.commit(run, 100, final=True).result()
    program, run = start(bench)
    program.commit(run, 7).result()
    if ending:
        program.call(messages.CloseJob(program.caller, ending))

    def step(name, **options):
        return bench.send(messages.FindCheckpoint(name, **options)).result().artifact.step

    assert step("nightly") == (100 if has_finished_one and ending else 7)
    assert step("nightly", prefers_finished=True) == (100 if has_finished_one else 7)
    assert step(run.id, prefers_finished=True) == 7


def test_a_newest_run_that_saved_nothing_outlasts_its_job_until_it_is_deleted():
    bench = Bench()
    program, run = start(bench)
    program.commit(run, 7, final=True).result()
    program, empty = start(bench)
    program.call(messages.CloseJob(program.caller, "failed"))
    for _ in range(ENDED_JOBS_KEPT + 1):
        program = bench.program()
        program.call(messages.CloseJob(program.caller, "finished"))
    with pytest.raises(ResumeError, match="before it saved"):
        start(bench, resume=True)
    bench.send(messages.DeleteCheckpoint(empty.id)).result()
    assert start(bench, resume=True)[1].saved.artifact.step == 7


@pytest.mark.parametrize("is_marked_by_0_6", [False, True])
def test_an_unnamed_runs_checkpoint_outlasts_the_record_of_its_job(monkeypatch, is_marked_by_0_6):
    monkeypatch.setattr("drumline.control.jobs.jobs.ENDED_JOBS_KEPT", 2)
    program, run = start(bench := Bench(), None)
    program.commit(run, 1, final=True).result()
    program.call(messages.CloseJob(program.caller, "finished"))
    if is_marked_by_0_6:
        version, fields = msgspec.msgpack.decode(bench.records["run/r1"])
        fields["goes_with_job"] = True
        bench.restart_controller(bench.records | {"run/r1": msgspec.msgpack.encode((version, fields))})
    for _ in range(3):
        later = bench.program()
        later.call(messages.CloseJob(later.caller, "finished"))
    assert any(node.copies for node in bench.nodes.values())
    assert bench.program().call(messages.FindCheckpoint(run.id, is_id=True)).artifact.step == 1


def test_a_run_whose_end_is_unconfirmed_lists_no_members():
    bench = Bench()
    program, run = start(bench)
    members = [MemberStatus(0, "n0"), MemberStatus(1, "n1")]
    program.call(ReportProgress(program.caller, Progress(gangs=[GangProgress(run.id, members=members)])))
    for node in bench.nodes.values():
        node.is_slow = True
    program.commit(run, 5, final=True)
    [gang] = bench.status().gangs
    assert (gang.state, gang.members) == ("running", [])

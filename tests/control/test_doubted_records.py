"""Only a commit that the records lack condemns them. Other signs of a lost history wait for an operator."""

import msgspec
import pytest

from drumline.control.machine import schema
from drumline.control.machine.controller import NEWCOMERS_WAIT_S
from drumline.control.records.interface import RESTORED_KEY
from drumline.errors import ClusterUnavailableError, Error
from drumline.protocol import control_messages as messages
from drumline.protocol.call_messages import NoteCall
from drumline.protocol.control_messages import Witness
from tests.control.harness import Bench
from tests.control.test_runs import start


def train(bench, step):
    program, run = start(bench)
    program.commit(run, step, final=True).result()
    program.call(messages.CloseJob(program.caller, "finished"))
    bench.wait(0.2)
    listen(bench)


def listen(bench):
    for id, node in bench.nodes.items():
        if node.peer:
            heard = bench.send(messages.Heartbeat(0, 0), node.peer).result()
            before = node.witness.revision if node.witness else 0
            node.witness = Witness(id, max(before, heard.saved_revision), heard.epoch, heard.deeds)


def snapshot(bench):
    return dict(bench.records), bench.term, bench.revision


def roll_back(bench, disk, reporting, **more):
    records, bench.term, bench.revision = disk
    bench.restart_controller(records | more, reporting=[])
    for id in reporting:
        join(bench, id)
    bench.wait(4)


def join(bench, id):
    """A node that has seen a higher term is turned away once."""
    answer = bench.register(id)
    return answer if bench.nodes[id].peer else bench.register(id)


def step(bench):
    return bench.send(messages.FindCheckpoint("nightly")).result().artifact.step


def restart_a_node(bench):
    bench.kill("n1")
    bench.register("n1")


def restart_the_controller(bench):
    bench.restart_controller()


def restart_the_controller_twice(bench):
    bench.restart_controller()
    bench.restart_controller()


def begin_a_run(bench):
    start(bench, "other")


@pytest.mark.parametrize(
    "lost", [restart_a_node, restart_the_controller, restart_the_controller_twice, begin_a_run]
)
def test_records_that_know_every_checkpoint_serve_once_they_are_confirmed(lost):
    train(bench := Bench(), 1)
    disk = snapshot(bench)
    lost(bench)
    roll_back(bench, disk, bench.nodes)
    with pytest.raises(ClusterUnavailableError, match="confirm-records"):
        step(bench)
    assert bench.send(messages.ConfirmRecords()).result()
    assert step(bench) == 1
    train(bench, 2)
    assert bench.status().gangs[-1].run == ("r3" if lost is begin_a_run else "r2")
    bench.restart_controller()
    assert step(bench) == 2


def test_old_records_that_were_tried_leave_the_newest_usable():
    train(bench := Bench(), 1)
    old = snapshot(bench)
    train(bench, 2)
    newest = snapshot(bench)
    roll_back(bench, old, bench.nodes)
    for _ in range(3):
        bench.restart_controller()
    assert bench.machine.stale
    roll_back(bench, newest, bench.nodes)
    assert step(bench) == 2


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_a_node_that_only_joined_after_the_copy_joins_again(is_confirmed):
    train(bench := Bench(nodes=3), 1)
    disk = snapshot(bench)
    del disk[0]["node/n2"]
    roll_back(bench, disk, ["n0", "n1"], **{RESTORED_KEY: b""})
    if is_confirmed:
        bench.send(messages.ConfirmRecords())
    join(bench, "n2").result()
    assert bench.send(messages.ConfirmRecords()).result() != is_confirmed
    assert step(bench) == 1


def test_a_node_whose_checkpoint_was_given_up_is_kept_out_with_its_copy():
    train(bench := Bench(nodes=4), 1)
    bench.kill("n2"), bench.kill("n3")
    disk = snapshot(bench)
    bench.kill("n0"), bench.kill("n1")
    bench.register("n2"), bench.register("n3")
    train(bench, 2)
    roll_back(bench, disk, ["n0", "n1"], **{RESTORED_KEY: b""})
    bench.send(messages.ConfirmRecords())
    train(bench, 3)
    with pytest.raises(ClusterUnavailableError, match=r"n2 is kept out.*step 2 of r2"):
        join(bench, "n2").result()
    assert step(bench) == 3 and 2 in [artifact.step for artifact in bench.nodes["n2"].copies]


def test_a_disk_that_was_rolled_back_is_noticed_while_every_witness_is_away():
    bench = Bench(nodes=4)
    bench.kill("n2"), bench.kill("n3")
    train(bench, 1)
    disk = snapshot(bench)
    bench.kill("n0"), bench.kill("n1")
    bench.register("n2"), bench.register("n3")
    train(bench, 2)
    roll_back(bench, disk, ["n0", "n1"])
    bench.wait(NEWCOMERS_WAIT_S)
    with pytest.raises(ClusterUnavailableError, match="n2, n3 to return"):
        step(bench)
    program = bench.program()
    assert not program.send(messages.OpenRun(program.caller, 0, "nightly", 2, 1, {}, True)).done


@pytest.mark.parametrize("is_copy", [False, True])
def test_a_run_that_is_going_saves_restarts_and_finishes_while_two_nodes_are_awaited(is_copy):
    bench = Bench(nodes=6, slots=1)
    program, run = start(bench)
    program.commit(run, 1).result()
    away = [id for id, node in bench.nodes.items() if not node.leases and id not in ("n0", "n1")][-2:]
    present = [id for id in bench.nodes if id not in away]
    bench.restart_controller(bench.records | ({RESTORED_KEY: b""} if is_copy else {}), reporting=present)
    program.reconnect()
    bench.wait(4)
    for number in 2, 3:
        program.commit(run, number).result()
        bench.wait(1)
    held = [artifact.step for id in present for artifact in bench.nodes[id].copies]
    assert held == [3, 3, 3] and bench.status().jobs[0].waiting_for is None
    assert program.admit(run, after=0).result().saved.artifact.step == 3
    program.commit(run, 4, generation=1, final=True).result()
    assert step(bench) == 4


@pytest.mark.parametrize("seen", [1, 2])
def test_a_gang_restarts_on_doubted_records_only_from_the_step_that_its_driver_knows(seen):
    program, run = start(bench := Bench(nodes=4))
    program.commit(run, 1).result()
    bench.restart_controller(reporting=["n0", "n1"])
    program.reconnect()
    bench.wait(4)
    admitted = program.send(messages.AdmitGang(program.caller, run.id, 0, None, saved_step=seen))
    bench.wait(10)
    assert admitted.done == (seen == 1)
    assert not bench.send(messages.FindCheckpoint("nightly")).done


def test_new_work_begins_while_two_nodes_are_awaited_but_a_job_that_lost_its_program_waits():
    bench = Bench(nodes=5)
    bench.submitted()
    away = [bench.status().jobs[0].node, "n4"]
    bench.restart_controller(reporting=[id for id in bench.nodes if id not in away])
    bench.wait(15)
    train(bench, 1)
    [job, _] = bench.status().jobs
    assert job.node is None and "n4 to return" in job.waiting_for
    bench.send(messages.RemoveNode("n4")).result()
    bench.wait(1)
    assert bench.status().jobs[0].node


@pytest.mark.parametrize("proof", ["it has seen term 9", "it holds the saved step 2 of r1"])
def test_a_verdict_of_an_earlier_release_that_rests_on_no_commit_is_only_a_doubt(proof):
    train(bench := Bench(), 1)
    [record] = schema.load(bench.records, schema.ClusterRecord)
    record.stale = (
        f"the controller's disk is old or was emptied: node n0 knows more, as {proof}. It serves nothing"
    )
    bench.restart_controller(bench.records | {f"cluster/{record.id}": msgspec.msgpack.encode((1, record))})
    bench.wait(1)
    with pytest.raises(
        ClusterUnavailableError, match="confirm-records" if "term" in proof else "serves nothing"
    ):
        step(bench)
    if "term" in proof:
        bench.send(messages.ConfirmRecords()).result()
        assert step(bench) == 1


def confirm(bench):
    answer = bench.send(messages.ConfirmRecords())
    bench.wait(10)
    return answer.result()


def test_an_operator_lifts_a_verdict_that_rests_on_one_witness():
    bench = Bench()
    train(bench, 10)
    bench.kill("n3")
    bench.nodes["n3"].witness = Witness("n3", 92_000)
    bench.register("n3")
    bench.restart_controller()
    assert "confirm-records" in bench.machine.stale
    assert confirm(bench) and bench.machine.is_spent
    bench.restart_controller()
    assert step(bench) == 10 and all(node.peer for node in bench.nodes.values())
    train(bench, 20)
    bench.restart_controller()
    assert step(bench) == 20


@pytest.mark.parametrize("second", ["holder", "witness"])
def test_no_operator_lifts_a_verdict_that_a_second_node_bears_out(second):
    bench = Bench(nodes=5)
    disk = snapshot(bench)
    train(bench, 10)
    witnesses = [id for id, node in bench.nodes.items() if not node.copies]
    roll_back(bench, disk, witnesses[:1])
    bench.restart_controller(reporting=[])
    early = bench.send(messages.ConfirmRecords())
    bench.register("n0" if second == "holder" else witnesses[1])
    bench.wait(10)
    bench.restart_controller(reporting=[])
    for ask in early.result, lambda: confirm(bench):
        with pytest.raises(ClusterUnavailableError, match="disk is old"):
            ask()


def test_records_that_lack_a_finished_key_do_not_run_it_again():
    disk = snapshot(bench := Bench())
    program = bench.submitted(key="night")
    bench.send(messages.DriverEnded(program.caller, 0), bench.nodes["n0"].peer).result()
    bench.wait(1), listen(bench)
    roll_back(bench, disk, bench.nodes)
    with pytest.raises(ClusterUnavailableError, match="confirm-records"):
        bench.submit(key="night").result()
    assert confirm(bench)
    listen(bench), bench.restart_controller()
    bench.submit(key="night").result()


@pytest.mark.parametrize("trains_since", [False, True])
def test_a_program_does_not_start_again_on_records_that_lack_one_of_its_calls(trains_since):
    program = (bench := Bench()).submitted()
    disk = snapshot(bench)
    program.call(NoteCall(program.caller, 7, b"a value"))
    listen(bench)
    roll_back(bench, disk, bench.nodes)
    program.reconnect().result()
    if trains_since:
        program.open_run(1)
    bench.send(messages.DriverEnded(program.caller, None), bench.nodes["n0"].peer).result()
    bench.wait(5)
    [job] = bench.status().jobs
    assert job.node is None and "confirm-records" in job.waiting_for


def test_a_confirmation_starts_no_job_whose_calls_may_be_missing():
    program = (bench := Bench()).submitted(key="night")
    disk = snapshot(bench)
    program.call(NoteCall(program.caller, 7, b"an append"))
    listen(bench)
    roll_back(bench, disk, bench.nodes)
    bench.send(messages.DriverEnded(program.caller, None), bench.nodes["n0"].peer).result()
    assert confirm(bench)
    bench.wait(5)
    [job] = bench.status().jobs
    assert job.state == "failed" and "lack some of its calls" in job.error
    with pytest.raises(Error, match="another key"):
        bench.submit(key="night").result()
    bench.submit(key="another").result()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nodes count calls, and know no keys")
def test_a_key_that_the_old_records_never_had_does_not_begin_again():
    disk = snapshot(bench := Bench())
    program = bench.submitted(key="night")
    program.call(NoteCall(program.caller, 0, b"an append"))
    listen(bench)
    roll_back(bench, disk, bench.nodes)
    assert confirm(bench)
    with pytest.raises(Error):
        bench.submit(key="night").result()

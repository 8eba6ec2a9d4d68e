"""What counts as a saved checkpoint, and on what evidence a copy is deleted."""

import contextlib

import msgspec
import pytest
from msgspec.structs import replace

from drumline.control.machine import schema
from drumline.errors import Error
from drumline.protocol import control_messages as messages
from drumline.protocol.control_messages import NotRecordedError
from drumline.protocol.drain_messages import Drain
from drumline.protocol.node_messages import DropCopies, UnnotedCopies
from drumline.protocol.status_messages import GetEvents
from drumline.protocol.types import Artifact, Caller, NodeInfo
from drumline.rpc.frames import FencedError
from tests.control.harness import Bench
from tests.control.test_runs import start


def steps_on(bench, id):
    return sorted(artifact.step for artifact in bench.nodes[id].copies)


def saved_step(bench):
    return bench.send(messages.FindCheckpoint("nightly")).result().artifact.step


def test_a_host_that_is_away_still_counts_until_its_nodes_are_removed():
    bench = Bench(nodes=4, hosts=2)
    bench.kill("n1"), bench.kill("n3")
    program = bench.program()
    waiting = program.admit(run := program.open_run(1, "nightly"))
    bench.wait(1)
    assert not waiting.done and "(n1, n3)" in bench.status().jobs[0].waiting_for
    for id in "n1", "n3":
        bench.send(messages.RemoveNode(id)).result()
    bench.wait(0.2)
    waiting.result()
    program.commit(run, 1).result()


def test_a_running_gang_saves_nothing_on_one_host_of_two():
    bench = Bench(nodes=4, hosts=2)
    program, run = start(bench, workers=1)
    near = bench.nodes[bench.status().gangs[0].members[0].node].info.host
    for id in [id for id, node in bench.nodes.items() if node.info.host != near]:
        bench.kill(id)
    with pytest.raises(NotRecordedError, match="all live nodes are on one host"):
        program.commit(run, 1).result()


def test_a_single_host_that_has_booted_again_is_still_one_host():
    bench = Bench(nodes=3)
    for id, node in bench.nodes.items():
        bench.kill(id)
        node.info = replace(node.info, host="after the boot")
    bench.register("n0")
    bench.restart_controller(reporting=["n0", "n1"])
    bench.wait(4)
    program, run = start(bench)
    program.commit(run, 1).result()


def test_a_holder_that_has_died_since_its_note_does_not_count():
    bench = Bench(nodes=2)
    program, run = start(bench, workers=1)
    bench.nodes["n1"].is_slow = True
    answer = program.commit(run, 1, final=True)
    bench.kill("n0")
    bench.catch_up("n1")
    bench.wait(1)
    assert not answer.done
    bench.nodes["n0"].copies.clear()
    bench.register("n0")
    bench.wait(0.2)
    answer.result()
    assert steps_on(bench, "n0") == [1]


def test_a_commit_whose_holders_have_rejoined_leaves_the_saved_checkpoint():
    bench = Bench(nodes=4)
    program, run = start(bench, workers=1)
    program.commit(run, 10).result()
    holders = [id for id, node in bench.nodes.items() if not node.leases][:2]
    incarnations = {id: bench.nodes[id].info.incarnation for id in holders}
    for id in holders:
        bench.kill(id)
        bench.register(id)
    with pytest.raises(NotRecordedError):
        program.call(
            messages.Commit(program.caller, Artifact(run.id, 0, 15, True, ""), holders, b"", incarnations)
        )
    assert saved_step(bench) == 10


def test_a_third_holder_that_never_catches_up_keeps_only_its_newest():
    bench = Bench(nodes=3)
    program, run = start(bench)
    program.commit(run, 1).result()
    bench.wait(0.2)
    bench.nodes["n2"].is_slow = True
    for step in range(2, 20):
        program.commit(run, step).result()
        bench.catch_up("n2")
        bench.wait(0.1)
    assert steps_on(bench, "n2") == [18]


def test_a_repair_passes_over_an_idle_node_that_is_full():
    bench = Bench(nodes=3, slots=1)
    program, run = start(bench, workers=1)
    program.commit(run, 1, final=True).result()
    bench.kill("n1")
    start(bench, "other", workers=1)
    bench.nodes["n3"] = type(bench.nodes["n0"])(replace(bench.nodes["n1"].info, id="n3"))
    bench.nodes["n3"].is_full = True
    bench.register("n3")
    start(bench, "another", workers=1)
    assert bench.nodes["n2"].leases and not bench.nodes["n3"].leases
    bench.wait(3)
    assert steps_on(bench, "n2") == [1]


def test_what_an_ended_generation_never_committed_is_dropped():
    bench = Bench(nodes=2)
    program, run = start(bench)
    program.commit(run, 1).result()
    program.admit(run, after=0).result()
    node, left = bench.nodes["n0"], [Artifact(run.id, 0, 2, False, ""), Artifact(run.id, 1, 3, False, "")]
    node.copies |= dict.fromkeys(left)
    bench.send(UnnotedCopies(left), node.peer).result()
    assert steps_on(bench, "n0") == [1, 3]


@pytest.mark.parametrize("nodes", [2, 3])
def test_a_doubted_copy_goes_only_once_two_sound_ones_exist(nodes):
    bench = Bench(nodes=nodes)
    program, run = start(bench)
    program.commit(run, 1, final=True).result()
    bench.wait(0.2)
    node = bench.nodes["n0"]
    bench.send(UnnotedCopies([], list(node.copies)), node.peer).result()
    assert any(isinstance(each, DropCopies) for each in bench.notices[node.peer]) == (nodes == 3)


def test_nothing_is_deleted_on_the_strength_of_copies_that_nobody_has_read():
    bench = Bench(nodes=3)
    program, run = start(bench)
    program.commit(run, 1).result()
    bench.wait(0.2)
    older = dict((third := bench.nodes["n2"]).copies)
    program.commit(run, 2, final=True).result()
    bench.wait(0.2)
    newest, third.copies, third.is_slow = dict(bench.nodes["n0"].copies), older, True
    for id in "n0", "n1":
        bench.nodes[id].has_checked, bench.nodes[id].is_slow = False, True
    bench.restart_controller()
    bench.wait(4)
    bench.send(UnnotedCopies([], list(newest)), third.peer).result()
    assert steps_on(bench, "n2") == [1]
    assert not any(isinstance(each, DropCopies) for each in bench.notices[third.peer])
    bench.catch_up("n0"), bench.catch_up("n1")
    bench.wait(0.2)
    assert 1 not in steps_on(bench, "n2") and bench.nodes["n0"].copies == newest


def test_copies_of_a_run_that_the_records_merely_lack_are_kept():
    bench = Bench()
    program, run = start(bench)
    program.commit(run, 1, final=True).result()
    del bench.records[f"run/{run.id}"]
    bench.restart_controller()
    bench.wait(1)
    assert steps_on(bench, "n0") == [1]


def test_a_checkpoint_is_not_deleted_under_a_run_that_resumed_it():
    bench = Bench()
    program, first = start(bench)
    program.commit(first, 7, final=True).result()
    second = program.open_run(2, "nightly", resume=True)
    program.call(messages.FinishUnchanged(program.caller, second.id))
    with pytest.raises(Error, match="checkpoints delete r1 r2"):
        bench.send(messages.DeleteCheckpoint(first.id)).result()
    assert saved_step(bench) == 7
    for run in second, first:
        bench.send(messages.DeleteCheckpoint(run.id)).result()
    assert steps_on(bench, "n0") == []


@pytest.mark.parametrize("nodes", [3, 4])
def test_a_drained_node_counts_for_a_commit_only_if_the_others_are_too_few(nodes):
    bench = Bench(nodes=nodes)
    program, run = start(bench, workers=1)
    drained = [id for id, node in bench.nodes.items() if not node.leases][:2]
    for id in drained:
        bench.send(Drain(id, "asked")).result()
    with pytest.raises(NotRecordedError) if nodes == 4 else contextlib.nullcontext():
        program.commit(run, 1, final=True, holders=drained).result()


def test_a_program_is_accepted_while_one_host_of_two_is_away():
    bench = Bench(nodes=4, hosts=2)
    bench.kill("n1"), bench.kill("n3")
    bench.nodes = {id: bench.nodes[id] for id in ("n0", "n2")}
    bench.submit().result()
    bench.wait(0.2)
    assert any(node.drivers for node in bench.nodes.values())


@pytest.mark.parametrize("address", ["", "another:1"])
def test_a_node_that_an_earlier_release_last_saw_before_a_reboot_is_no_second_host(address):
    bench = Bench(nodes=3)
    bench.kill("n2")
    [dead] = [node for node in schema.load(bench.records, schema.NodeRecord) if node.id == "n2"]
    dead.info, dead.follows_reboots = replace(dead.info, host="before the boot", address=address), False
    bench.restart_controller(bench.records | {"node/n2": msgspec.msgpack.encode((1, dead))}, ["n0", "n1"])
    bench.wait(4)
    program = bench.program()
    assert program.admit(program.open_run(1)).done == (not address)


def test_a_node_that_takes_its_address_to_the_other_host_does_not_make_the_two_one():
    bench = Bench(nodes=4, hosts=2)
    for id, node in bench.nodes.items():
        bench.kill(id)
        node.info = replace(node.info, address=f"{id}.service:1")
        bench.register(id)
    bench.kill("n1"), bench.kill("n3")
    bench.nodes["n1"].info = replace(bench.nodes["n1"].info, host="h0")
    bench.register("n1")
    program = bench.program()
    assert not program.admit(program.open_run(1)).done


def test_the_last_saved_checkpoint_counts_if_both_holders_of_an_unconfirmed_one_are_lost():
    bench = with_an_unconfirmed_commit()
    bench.kill("n0"), bench.kill("n1")
    bench.wait(130)
    assert saved_step(bench) == 1


def test_a_single_host_that_boots_again_with_only_new_nodes_is_still_one_host():
    bench = Bench(nodes=2)
    for id, node in list(bench.nodes.items()):
        bench.kill(id)
        bench.nodes[f"new-{id}"] = type(node)(replace(node.info, id=f"new-{id}", host="after the boot"))
    bench.register("new-n0"), bench.register("new-n1")
    program = bench.program()
    assert program.admit(program.open_run(1)).done


def move_to_new_node(bench, id, host):
    bench.kill(id)
    node = bench.nodes.pop(id)
    bench.nodes[f"new-{id}"] = type(node)(replace(node.info, id=f"new-{id}", host=host, address=f"{host}:1"))


def admits_a_gang(bench):
    program = bench.program()
    is_admitted = program.admit(run := program.open_run(1)).done
    program.call(messages.FailRun(program.caller, run.id, "it was only a try"))
    return is_admitted


def test_a_single_host_stays_one_over_several_boots_that_also_stop_its_controller():
    bench = Bench(nodes=2)
    for boot in "second", "third":
        records, old = dict(bench.records), list(bench.nodes)
        for id in old:
            move_to_new_node(bench, id, boot)
        bench.restart_controller(records)
        bench.wait(4)
        for id in {"n0", *old} - {"n1"}:  # A lone controller waits for all but one.
            bench.send(messages.RemoveNode(id)).result()
        assert admits_a_gang(bench)


def test_a_host_that_joins_before_the_first_has_reported_is_a_second_one():
    bench = Bench(nodes=2)
    bench.restart_controller(reporting=[])
    for id in "m0", "m1":
        bench.nodes[id] = type(bench.nodes["n0"])(NodeInfo(id, 0, "", "", "second", 2, 0))
        bench.register(id)
    bench.register("n0"), bench.register("n1")
    bench.kill("n0"), bench.kill("n1")
    assert not admits_a_gang(bench)


def test_two_hosts_stay_two_if_one_returns_with_new_nodes():
    bench = Bench(nodes=4, hosts=2)
    bench.kill("n1"), bench.kill("n3")
    for id in "n0", "n2":
        move_to_new_node(bench, id, "after the boot")
    bench.register("new-n0"), bench.register("new-n2")
    assert not admits_a_gang(bench)


def with_an_unconfirmed_commit():
    bench = Bench()
    program, run = start(bench)
    program.commit(run, 1, holders=["n2", "n3"]).result()
    bench.wait(0.2)
    bench.nodes["n0"].is_slow = bench.nodes["n1"].is_slow = True
    assert not program.commit(run, 2, holders=["n0", "n1"]).done
    return bench


def test_a_step_that_a_reader_was_given_before_its_confirmation_is_not_gone_back_on():
    bench = with_an_unconfirmed_commit()
    asked = bench.send(messages.FindCheckpoint("nightly"))
    bench.wait(11)
    given = asked.result().artifact.step
    assert given == 2
    bench.kill("n0"), bench.kill("n1")
    bench.wait(130)
    assert saved_step(bench) >= given


def test_a_holder_whose_answer_was_lost_brings_the_commit_back_and_condemns_nothing():
    bench = with_an_unconfirmed_commit()
    node = bench.nodes["n0"]
    node.copies |= {order.artifact: order.revision for order in node.orders}
    bench.kill("n0"), bench.kill("n1")
    bench.wait(130)
    bench.register("n0").result()
    assert saved_step(bench) == 2


@pytest.mark.parametrize("has_folders", [True, False])
def test_a_host_that_returned_under_new_ids_is_one_host_once_the_other_is_removed(has_folders):
    """With a new name, new addresses and empty folders, nothing tells it from a third host."""
    bench = Bench(nodes=4, hosts=2)
    for id in "n0", "n2":
        move_to_new_node(bench, id, "after the boot")
        bench.nodes[f"new-{id}"].witness = messages.Witness(id, 0) if has_folders else None
    bench.register("new-n0"), bench.register("new-n2")
    for id in "n1", "n3":
        bench.kill(id), bench.send(messages.RemoveNode(id)).result()
    assert admits_a_gang(bench) == has_folders


@pytest.mark.parametrize("is_clone", [False, True])
def test_a_folder_that_returns_under_a_new_id_retires_the_old_one_unless_that_is_alive(is_clone):
    bench = Bench(nodes=4, hosts=2)
    bench.restart_controller(reporting=["n1", "n3", *(["n0", "n2"] if is_clone else [])])
    for id in "n0", "n2":
        node = bench.nodes[f"new-{id}"] = type(bench.nodes[id])(NodeInfo(f"new-{id}", 0, "", "", "new", 2, 0))
        node.witness = messages.Witness(id, 0)
        bench.register(node.info.id)
    assert bench.send(messages.FindCheckpoint("nightly")).result() is None
    assert ("n0" in [node.id for node in bench.status().nodes]) == is_clone


@pytest.mark.parametrize("final", [False, True])
@pytest.mark.parametrize("has_new_leader", [False, True])
@pytest.mark.parametrize("before", [None, 1])
def test_a_run_goes_on_from_before_a_commit_that_was_lost_unconfirmed(before, has_new_leader, final):
    bench = Bench()
    program, run = start(bench)
    if before:
        program.commit(run, before, holders=["n2", "n3"]).result()
    bench.wait(0.2)
    bench.nodes["n0"].is_slow = bench.nodes["n1"].is_slow = True
    commit = program.commit(run, 5, final=final, holders=["n0", "n1"])
    shown = bench.status().gangs[0]
    assert (shown.state, shown.saved_step, shown.saving_step) == ("running", before, 5)
    node = bench.nodes["n0"]
    node.copies |= {order.artifact: order.revision for order in node.orders}
    bench.kill("n0")
    admitted = program.admit(run, after=0) if not has_new_leader else None
    bench.kill("n1")
    if has_new_leader:
        bench.restart_controller(reporting=["n2", "n3"])
        program.reconnect()
        admitted = program.admit(run, after=0)
        bench.wait(4)
        assert not admitted.done  # These records may be old ones, which lack the confirmation.
        bench.send(messages.RemoveNode("n1")).result()
    bench.wait(1)
    saved = admitted.result().saved
    assert (saved and saved.artifact.step) == before and (not saved or saved.holders)
    if not has_new_leader:
        with pytest.raises(FencedError):
            commit.result()
    program.commit(run, 3, generation=1, holders=["n2", "n3"]).result()
    node.is_slow = False
    bench.register("n0").result()
    bench.wait(1)
    assert saved_step(bench) == 3 and steps_on(bench, "n0") == [3]


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_a_confirmed_commit_stands_though_its_holders_are_lost(has_new_leader):
    bench = with_an_unconfirmed_commit()
    bench.catch_up("n0"), bench.catch_up("n1")
    bench.kill("n0"), bench.kill("n1")
    if has_new_leader:
        bench.restart_controller(reporting=["n2", "n3"])
        bench.wait(4)
        bench.send(messages.RemoveNode("n1")).result()
    assert saved_step(bench) == 2


def test_old_records_that_lack_only_the_confirmation_do_not_go_back():
    bench = with_an_unconfirmed_commit()
    old = dict(bench.records)
    bench.catch_up("n0"), bench.catch_up("n1")
    bench.restart_controller(old, reporting=["n0", "n2", "n3"])
    bench.kill("n0")
    bench.nodes["n2"].copies.clear(), bench.nodes["n3"].copies.clear()
    bench.register("n2"), bench.register("n3")
    bench.wait(4)
    assert saved_step(bench) == 2


def saves(bench):
    return [event.text for event in bench.send(GetEvents()).result() if event.kind == "checkpoint saved"]


@pytest.mark.parametrize("is_asked_for", [False, True])
def test_a_new_leader_calls_a_commit_saved_only_once_it_knows_two_holders(is_asked_for):
    bench = with_an_unconfirmed_commit()
    bench.catch_up("n0")
    bench.nodes["n2"].is_slow = bench.nodes["n3"].is_slow = True
    bench.restart_controller(reporting=["n0", "n2", "n3"])
    bench.send(messages.Attach(Caller("j1", 0), True), next(bench.numbers))
    bench.wait(11)
    asked = bench.send(messages.FindCheckpoint("nightly")) if is_asked_for else None
    assert not (asked and asked.done)
    shown = bench.status().gangs[0]
    assert (saves(bench), shown.saved_step, shown.saving_step) == (["step 1, on n2, n3"], 1, 2)
    bench.nodes["n1"].is_slow = False
    bench.register("n1")
    assert (saves(bench)[1:], bench.status().gangs[0].saved_step) == (["step 2, on n0, n1"], 2)
    bench.wait(1)
    assert not asked or asked.result().artifact.step == 2, "an earlier leader may have confirmed it"


def test_a_commit_that_is_given_out_with_one_holder_is_called_saved_once_it_has_two():
    bench = Bench(nodes=2)
    program, run = start(bench, workers=1)
    bench.nodes["n1"].is_slow = True
    program.commit(run, 1, final=True)
    bench.kill("n1")
    assert saved_step(bench) == 1 and not saves(bench)
    bench.nodes["n1"].is_slow = False
    bench.register("n1")
    assert saves(bench) == ["step 1, on n0, n1"]


def test_a_commit_is_not_given_out_while_its_second_copy_is_on_its_way():
    bench = with_an_unconfirmed_commit()
    bench.catch_up("n0")
    bench.nodes["n2"].is_slow = bench.nodes["n3"].is_slow = True
    bench.kill("n1")
    bench.wait(11)
    asked = bench.send(messages.FindCheckpoint("r1"))
    assert not asked.done and bench.status().gangs[0].saved_step == 1
    bench.catch_up("n2"), bench.catch_up("n3")
    bench.wait(1)
    assert asked.done and bench.status().gangs[0].saved_step == saved_step(bench) == 2


def test_a_copy_is_told_at_once_that_a_source_has_died_unless_that_is_its_last():
    bench = Bench(nodes=3)
    bench.nodes["n2"].is_slow = True
    program, run = start(bench, workers=1)
    program.commit(run, 1, final=True).result()
    bench.wait(0.5)
    for holder in "n0", "n1":
        bench.kill(holder)
        bench.wait(5)
    assert [[each.id for each in order.holders] for order in bench.nodes["n2"].orders] == [
        ["n0", "n1"],
        ["n1"],
    ]

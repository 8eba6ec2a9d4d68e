"""The names and versions of kept rows, through races, losses and new leaders."""

import pytest

from drumline.control.machine.effects import ClockSet
from drumline.control.runs.copies import MAX_REPAIRS_AT_ONCE
from drumline.errors import ClusterUnavailableError, DataLostError, Error, InputError
from drumline.protocol import control_messages as messages
from drumline.protocol import kept_messages as kept
from drumline.protocol.drain_messages import Drain
from drumline.protocol.node_messages import CopyArtifact, UnnotedCopies
from drumline.protocol.types import Artifact
from tests.control.harness import Bench

SECOND = 1 / 86_400


def stored(program, exists="error", replaces="", days=1.0, holders=("n0", "n1"), volumes=1):
    """The request of a writer whose volumes are on these nodes."""
    artifact = Artifact(kept.new_owner(program.caller), 0, 0, True, "root", volumes)
    for id in holders:
        program.bench.nodes[id].copies |= dict.fromkeys(artifact.with_volumes())
    order = kept.KeepOrder("rows", days, exists, artifact.owner, replaces)
    rows = kept.StoredRows(artifact, 10, 99, [list(holders)] * (volumes + 1), {})
    return kept.KeepRows(program.caller, order, rows)


def keep(program, **options):
    return program.call(stored(program, **options))


def keep_and_end(bench, **options):
    artifact = keep(program := bench.program(), **options)
    end(program)
    return artifact


def end(program):
    program.call(messages.CloseJob(program.caller, "finished"))


def opened(program):
    return program.call(kept.OpenKept(program.caller, "rows"))


def holders(bench, artifact):
    bench.wait(1.5)
    return [id for id, node in bench.nodes.items() if node.peer and artifact.volume(0) in node.copies]


def test_rows_are_confirmed_only_once_two_machines_have_noted_them():
    program = (bench := Bench(hosts=2)).program()
    for nodes in ["n0"], ["n0", "n2"]:
        with pytest.raises(messages.TooFewHoldersError):
            keep(program, holders=nodes)
    for id in "n1", "n3":
        bench.nodes[id].is_slow = True
    answer = program.send(request := stored(program))
    bench.wait(1)
    assert not answer.done
    bench.catch_up("n1")
    assert answer.result() == request.stored.artifact


@pytest.mark.parametrize("exists", ["error", "reuse", "replace"])
def test_the_loser_of_a_race_changes_nothing_and_its_copies_go(exists):
    first, second = (bench := Bench()).program(), bench.program()
    winner, late = keep(first, exists=exists), stored(second, exists)
    if exists == "reuse":
        assert second.call(late) == winner
    else:
        with pytest.raises(InputError, match=f"job {first.caller.job} has"):
            second.call(late)
    for artifact in winner, late.stored.artifact:
        bench.send(kept.AbandonKept(artifact))
    assert opened(second) == winner and len(holders(bench, winner)) == 3
    assert not holders(bench, late.stored.artifact)


def test_a_call_that_comes_again_to_a_new_leader_undoes_no_later_one():
    program = (bench := Bench()).program()
    first = program.call(request := stored(program, "replace"))
    later = keep_and_end(bench, exists="replace", replaces=first.owner)
    bench.restart_controller()
    program.reconnect()
    assert program.call(request) == program.call(kept.KeepRows(program.caller, request.order)) == first
    assert opened(program) == later


def test_a_replace_of_which_one_write_was_kept_is_finished():
    first = keep_and_end(bench := Bench())
    before, program = bench.records[f"kept/{first.owner}"], bench.program()
    later = keep(program, exists="replace", replaces=first.owner)
    bench.restart_controller(bench.records | {f"kept/{first.owner}": before})
    assert opened(bench.program()) == later and not holders(bench, first)


@pytest.mark.parametrize("how", ["replaced", "expired"])
def test_a_job_that_can_be_retried_keeps_its_version_until_an_operator_deletes_it(how):
    first = keep_and_end(bench := Bench(), days=5 * SECOND if how == "expired" else 1)
    reader = bench.submitted(key="night")
    assert opened(reader) == first
    bench.send(messages.CancelJob(reader.caller.job))
    if how == "replaced":
        keep_and_end(bench, exists="replace", replaces=first.owner)
    bench.wait(6)
    bench.restart_controller()
    assert len(holders(bench, first)) == 3
    assert bench.send(kept.ListKept()).result()[0].expires_at is None
    bench.send(kept.DeleteKept([first.owner]))
    assert not holders(bench, first)
    retry = bench.submitted(key="night")
    with pytest.raises(DataLostError):
        retry.call(kept.LocateKept(retry.caller, first))


def test_deleted_rows_stay_for_a_running_reader_and_then_go_from_a_node_that_was_away():
    artifact = keep_and_end(bench := Bench())
    opened(reader := bench.program())
    bench.kill("n0")
    bench.send(kept.DeleteKept([artifact.owner]))
    assert len(holders(bench, artifact)) == 3
    end(reader)
    assert not holders(bench, artifact)
    bench.register("n0")
    assert not bench.nodes["n0"].copies


def test_copies_are_replaced_after_a_loss_and_a_drain_with_no_job():
    artifact = keep_and_end(bench := Bench(nodes=6))
    bench.kill("n0")
    bench.send(Drain("n1", "asked"))
    assert len(set(holders(bench, artifact)) - {"n1"}) == 3


def test_a_lost_volume_is_awaited_while_a_node_may_return_and_is_then_an_error():
    artifact = keep_and_end(bench := Bench(nodes=2))
    locate = kept.LocateKept((reader := bench.program()).caller, artifact)
    for id, node in bench.nodes.items():
        bench.kill(id)
        del node.copies[artifact.volume(0)]
    bench.register("n0")
    assert reader.call(locate).holders == []
    bench.register("n1")
    with pytest.raises(DataLostError):
        reader.call(locate)


def test_old_records_give_no_old_version_and_delete_no_new_one():
    first = keep(program := (bench := Bench()).program())
    old = dict(bench.records), bench.revision
    later = keep(program, exists="replace", replaces=first.owner)
    end(program)
    bench.revision = old[1]
    for id, node in bench.nodes.items():
        node.witness = messages.Witness(id, 0)
    bench.restart_controller(old[0])
    for request in kept.OpenKept(program.caller, "rows"), messages.ConfirmRecords():
        with pytest.raises(Error, match="holds the kept rows"):
            bench.send(request).result()
    bench.wait(30)
    assert sum(later in node.copies for node in bench.nodes.values()) >= 2


def test_a_node_that_was_away_when_old_records_were_confirmed_keeps_its_rows():
    program = (bench := Bench(nodes=6)).program()
    old = dict(bench.records), bench.revision
    artifact = keep(program)
    bench.wait(2)
    for id in (away := [id for id, node in bench.nodes.items() if node.copies]):
        bench.kill(id)
    bench.revision = old[1]
    for id, node in bench.nodes.items():
        node.witness = messages.Witness(id, 0, deeds=99)
    bench.restart_controller(old[0], [id for id in bench.nodes if id not in away])
    bench.wait(30)
    assert bench.send(messages.ConfirmRecords()).result()
    with pytest.raises(ClusterUnavailableError, match="kept out, as it holds the kept rows"):
        bench.register("n0").result()
    bench.wait(2)
    assert artifact in bench.nodes["n0"].copies


def test_a_clock_that_is_set_forward_ends_no_days():
    artifact = keep_and_end(bench := Bench())
    bench.ticks += 10**7
    bench.feed(ClockSet(10**6))
    assert len(holders(bench, artifact)) == 3


def test_repairs_of_kept_rows_leave_turns_for_checkpoints():
    bench = Bench(nodes=3)
    bench.nodes["n2"].is_slow = True
    keep_and_end(bench, volumes=100)
    bench.wait(1)
    assert 0 < sum(isinstance(each, CopyArtifact) for each in bench.nodes["n2"].orders) < MAX_REPAIRS_AT_ONCE


def test_unrecorded_copies_stay_while_their_writer_runs():
    artifact = stored(program := (bench := Bench()).program()).stored.artifact
    report = UnnotedCopies(artifact.with_volumes()), bench.nodes["n0"].peer
    bench.send(*report)
    assert "n0" in holders(bench, artifact)
    end(program)
    bench.send(*report)
    assert "n0" not in holders(bench, artifact)


def test_nor_does_one_that_is_fast_when_a_leader_begins():
    artifact = keep_and_end(bench := Bench())
    bench.ticks += 10**7
    bench.restart_controller(), bench.wait(30)
    bench.ticks -= 10**7
    bench.feed(ClockSet(-(10**6))), bench.wait(700)
    assert len(holders(bench, artifact)) == 3
    bench.ticks += 10**7
    bench.restart_controller(), bench.wait(700)
    assert not holders(bench, artifact)

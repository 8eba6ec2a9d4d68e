"""Spare copies of a gang's ranks: what they hold, how they end, and how they stand in for members."""

import pytest
from msgspec.structs import replace

from drumline.control.runs.moves import GIVE_BACK_S
from drumline.protocol import control_messages as messages
from drumline.protocol.move_messages import EndReplica, FitsWithout, IdleSlots, LeaseReplica, MoveRefusedError
from drumline.rpc.frames import FencedError
from tests.control.harness import Bench


class Copied:
    """Four members on five nodes of two slots."""

    def __init__(self, nodes=5):
        self.bench = Bench(nodes=nodes, slots=2)
        self.program = self.bench.program()
        self.run = self.program.open_run(4, "nightly")
        self.first = self.program.admit(self.run).result().leases
        self.slow = self.first[0].node
        self.ranks = tuple(lease.rank for lease in self.first if lease.node == self.slow)
        self.program.commit(self.run, 5).result()

    def add(self, copy=7, shunned=(), in_place_of=None):
        admission = messages.AdmitGang(self.program.caller, self.run.id, 0, None)
        return self.program.call(LeaseReplica(admission, copy, self.ranks, list(shunned), in_place_of))

    def end(self, copy=None, leases=()):
        ids = [lease.id for lease in leases]
        self.program.call(EndReplica(self.program.caller, self.run.id, 0, copy, ids, "it is slow"))

    def fits_without(self, count):
        admission = messages.AdmitGang(self.program.caller, self.run.id, 0, None)
        return self.program.call(FitsWithout(admission, sorted(self.bench.nodes)[:count]))

    def held(self):
        leases = [lease for node in self.bench.nodes.values() for lease in node.leases]
        return {lease for lease in leases if lease.pool == self.run.id}

    def status(self):
        return self.bench.status().gangs[0]


def test_a_gang_counts_on_its_own_slots_and_the_free_ones():
    gang = Copied()
    admission = messages.AdmitGang(gang.program.caller, gang.run.id, 0, None)
    own = IdleSlots(gang.program.caller, gang.run.id, [lease.node for lease in gang.first])
    assert [gang.fits_without(count) for count in (3, 4)] == [True, False]
    assert sum(gang.program.call(own).values()) == 2 * len(set(own.nodes)) - 4
    (other := gang.bench.program()).admit(other.open_run(6, "other")).result()
    assert gang.fits_without(0) and not gang.program.call(FitsWithout(admission, own.nodes[:1]))
    assert not any(gang.program.call(own).values())


def test_a_new_leader_answers_a_gang_whose_nodes_took_its_slots_back_meanwhile():
    gang = Copied()
    for node in gang.bench.nodes.values():
        node.leases = [replace(lease, slots=0) for lease in node.leases]
    gang.bench.restart_controller()
    gang.program.reconnect()
    assert [gang.fits_without(count) for count in (3, 4)] == [True, False]
    assert tuple(lease.rank for lease in gang.add()) == gang.ranks
    gang.program.commit(gang.run, 9, final=True).result()


def test_a_copy_gets_one_other_node_and_takes_the_place_of_its_twin():
    gang = Copied()
    spare = gang.add()
    assert gang.add() == spare and tuple(lease.rank for lease in spare) == gang.ranks
    assert {lease.node for lease in spare}.isdisjoint(lease.node for lease in gang.first)
    assert gang.status().slots_held == 4 + len(spare)
    gang.end(leases=[gang.first[rank] for rank in gang.ranks])
    assert gang.held() == {*spare, *(lease for lease in gang.first if lease.node != gang.slow)}
    assert (gang.status().generation, gang.status().members[0].node) == (0, spare[0].node)
    gang.program.commit(gang.run, 9, final=True).result()
    assert not gang.held()


@pytest.mark.parametrize("end", ["driver", "member", "node", "another gang"])
def test_the_generation_outlives_a_spare(end):
    gang = Copied()
    bench, spare = gang.bench, gang.add()
    if end == "driver":
        gang.end(copy=7)
    elif end == "member":
        list(map(bench.end_lease, spare))
    elif end == "node":
        bench.kill(spare[0].node)
    else:
        other = bench.program()
        admitted = other.admit(other.open_run(6))
        bench.wait(GIVE_BACK_S / 2)
        assert not admitted.done
        with pytest.raises(MoveRefusedError):
            gang.add(copy=8, shunned=bench.nodes)
        bench.wait(GIVE_BACK_S)
        assert admitted.done
    assert gang.held() == set(gang.first)
    gang.program.commit(gang.run, 6).result()


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_only_the_loss_of_a_ranks_last_copy_ends_the_generation(has_new_leader):
    gang = Copied()
    spare = gang.add()
    if has_new_leader:
        gang.bench.restart_controller()
        gang.program.reconnect()
        assert gang.add() == spare
    gang.bench.kill(gang.slow)
    gang.program.commit(gang.run, 6).result()
    gang.bench.kill(spare[0].node)
    assert not gang.held()
    with pytest.raises(FencedError):
        gang.program.commit(gang.run, 7).result()


def test_a_second_try_gets_the_node_of_the_first():
    gang = Copied()
    first = gang.add()
    second = gang.add(copy=8, in_place_of=7)
    assert second[0].node == first[0].node and gang.held() == {*gang.first, *second}


def test_a_node_that_once_could_not_reach_itself_gets_copies_after_the_repair():
    gang = Copied()
    idle = min(set(gang.bench.nodes) - {lease.node for lease in gang.first})
    others = sorted(set(gang.bench.nodes) - {idle})

    def add(**links):
        admission = messages.AdmitGang(gang.program.caller, gang.run.id, 0, None, [(idle, idle)], **links)
        return gang.program.call(LeaseReplica(admission, 7, gang.ranks, others, None))

    with pytest.raises(MoveRefusedError):
        add(links_down=[(idle, idle)])
    assert {lease.node for lease in add()} == {idle}


def test_a_gang_with_nowhere_to_go_holds_nothing_more():
    gang = Copied(nodes=2)
    with pytest.raises(MoveRefusedError, match="too few free slots"):
        gang.add()
    assert gang.held() == set(gang.first)

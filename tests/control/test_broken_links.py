"""A gang treats a link that is down as it does a dead node: it goes elsewhere, shrinks or waits."""

import pytest

from drumline.errors import GangRefusedError
from drumline.protocol.control_messages import NODE_RETURN_S, AdmitGang
from tests.control.harness import Bench

TROUBLES = {
    "n0 cannot talk to n1": {"links_down": [("n0", "n1")]},
    "the program cannot talk to n0": {"unreachable": ["n0"]},
}


def admit(program, run, **options):
    return program.send(AdmitGang(program.caller, run.id, -1, None, **options))


def nodes_of(answer):
    return sorted(lease.node for lease in answer.result().leases)


@pytest.mark.parametrize("trouble", TROUBLES.values(), ids=TROUBLES)
def test_a_gang_shares_the_slots_that_it_can_reach(trouble):
    program = Bench(nodes=3).program()
    assert nodes_of(admit(program, program.open_run(6), sizes=(2, 6), **trouble)) == ["n1"] * 3 + ["n2"] * 3


@pytest.mark.parametrize("named", TROUBLES)
def test_a_gang_waits_with_no_slots_until_its_driver_tells_of_the_repair(named):
    program = (bench := Bench(nodes=3)).program()
    first = admit(program, run := program.open_run(6), **TROUBLES[named])
    bench.wait(60)
    status = bench.status()
    assert (status.jobs[0].waiting_for, status.gangs[0].slots_held) == (f"links to be repaired: {named}", 0)
    assert nodes_of(admit(program, run)) == nodes_of(first) == ["n0", "n0", "n1", "n1", "n2", "n2"]


@pytest.mark.parametrize("named", TROUBLES)
def test_a_gang_gives_up_on_a_link_that_is_never_repaired(named):
    program = (bench := Bench(nodes=3)).program()
    answer = admit(program, program.open_run(6), **TROUBLES[named])
    bench.wait(NODE_RETURN_S + 1)
    with pytest.raises(GangRefusedError, match=f"gave up after 300 s.*{named}"):
        answer.result()


def test_a_node_with_many_broken_links_is_the_one_left_out():
    program = Bench(nodes=4, slots=1).program()
    links = [("n0", "n2"), ("n1", "n2"), ("n2", "n3")]
    assert nodes_of(admit(program, program.open_run(3), links_down=links)) == ["n0", "n1", "n3"]


def test_a_node_that_cannot_talk_to_itself_is_left_out():
    program = Bench(nodes=3, slots=1).program()
    assert nodes_of(admit(program, program.open_run(2), links_down=[("n0", "n0")])) == ["n1", "n2"]

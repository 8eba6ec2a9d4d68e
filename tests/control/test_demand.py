"""The slots that are wanted, and the nodes that could leave."""

import pytest

from drumline.control.scheduling.demand import WISH_KEPT_S
from drumline.errors import GangRefusedError
from drumline.protocol.control_messages import NODE_RETURN_S, CloseJob, RemoveNode
from drumline.protocol.status_messages import WantSlots
from tests.control.harness import Bench


def spare(bench):
    return {node.id for node in bench.status().nodes if node.spare}


def test_what_is_held_and_what_waits_are_both_wanted():
    bench = Bench(nodes=4, slots=2)
    assert (bench.status().slots_wanted, len(spare(bench))) == (0, 4)
    program = bench.program()
    assert (bench.status().slots_wanted, len(spare(bench))) == (1, 2)
    used = {lease.node for lease in program.admit(program.open_run(4)).result().leases}
    assert bench.status().slots_wanted == 4 and len(spare(bench)) == 4 - len(used)
    assert not spare(bench) & used
    program.admit(program.open_run(6))
    assert (bench.status().slots_wanted, spare(bench)) == (10, set())
    program.want(3)
    program.call(WantSlots("larger gang", program.caller.job, 20))
    assert bench.status().slots_wanted == 33
    bench.wait(WISH_KEPT_S + 1)
    assert bench.status().slots_wanted == 13


def test_two_copies_of_a_checkpoint_stay_if_all_spare_nodes_leave():
    bench = Bench(nodes=6, slots=2)
    program = bench.program()
    program.admit(run := program.open_run(2, name="model")).result()
    program.commit(run, 5, final=True, holders=["n4", "n5"]).result()
    program.call(CloseJob(program.caller, "finished"))
    bench.wait(5)
    holders = set(bench.status().gangs[0].saved_on)
    assert len(holders) == 3 and len(spare(bench)) == 4 and len(holders - spare(bench)) == 2


@pytest.mark.parametrize("grows", [True, False])
def test_a_gang_waits_its_whole_timeout_for_nodes_to_replace_removed_ones(grows):
    bench = Bench(nodes=3, slots=2)
    program = bench.program()
    run = program.open_run(6)
    bench.kill("n2")
    bench.send(RemoveNode("n2")).result()
    waiting = program.admit(run, timeout_s=NODE_RETURN_S + 20)
    bench.wait(NODE_RETURN_S + 10)
    assert not waiting.done
    if grows:
        bench.register("n2")
    bench.wait(11)
    if grows:
        assert len(waiting.result().leases) == 6
    else:
        with pytest.raises(GangRefusedError, match="queue_timeout"):
            waiting.result()

"""What a queued gang says that it waits for."""

from drumline.protocol import control_messages as messages
from tests.control.harness import Bench


def reason(bench):
    return bench.status().jobs[-1].waiting_for


def test_a_gang_that_would_fit_names_the_one_ahead():
    bench = Bench(nodes=2, slots=2)
    first, late = bench.program(), bench.program()
    running, large = (first.open_run(size, terms={"seed": "0"}) for size in (2, 4))
    first.admit(running).result()
    first.admit(large)
    bench.wait(16)
    late.admit(late.open_run(2))
    assert reason(bench) == f"its turn for 2 slots for a gang, behind run {large.id}, which waits for 4 slots"


def test_a_gang_says_when_no_node_has_room_for_one_worker():
    bench = Bench(nodes=2, slots=2)
    actors, program = bench.program(), bench.program()
    actors.want(2, "actors", "actor")
    program.admit(program.call(messages.OpenRun(program.caller, 0, None, 1, 2, {}, False)))
    assert reason(bench) == (
        "2 slots for a gang, 2 on one node for each worker; "
        "the 2 available are so spread over nodes that 0 of its workers fit"
    )

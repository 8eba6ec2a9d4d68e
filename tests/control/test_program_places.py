"""Where a submitted program runs, and when a drain may move it."""

from msgspec.structs import replace

from drumline.control.nodes.draining import STOPPING_PATIENCE_S
from drumline.protocol.call_messages import NoteCall
from drumline.protocol.drain_messages import Drain
from tests.control.harness import Bench


def test_programs_prefer_stable_nodes_and_do_without_them():
    bench = Bench(nodes=5)
    for id in "n3", "n4":
        bench.kill(id)
        bench.nodes[id].info = replace(bench.nodes[id].info, is_stable=True)
        bench.register(id)
    for _ in range(3):
        bench.submit().result()
    assert {job.node for job in bench.status().jobs} == {"n3", "n4"}
    bench.kill("n3"), bench.kill("n4"), bench.wait(30)
    assert {job.node for job in bench.status().jobs} == {"n0", "n1", "n2"}


def drained_while_pinned(mode):
    bench = Bench()
    program = bench.submitted()
    program.call(NoteCall(program.caller, 0, b"begun", pins=True))
    bench.restart_controller()
    program.reconnect()
    bench.send(drain := Drain(bench.status().jobs[0].node, mode)).result()
    return bench, program, drain


def test_a_drain_waits_for_work_that_cannot_run_again():
    bench, _, drain = drained_while_pinned("asked")
    bench.wait(3 * STOPPING_PATIENCE_S)
    assert bench.status().jobs[0].attempt == 0
    assert any("cannot run again" in each.text for each in bench.send(drain).result())


def test_a_node_that_is_stopping_waits_for_such_work_only_so_long():
    bench, _, _ = drained_while_pinned("stopping")
    bench.wait(STOPPING_PATIENCE_S - 1)
    assert bench.status().jobs[0].attempt == 0
    bench.wait(3)
    assert bench.status().jobs[0].attempt == 1

"""Which nodes a gang gets, and what the controller asks of nodes to know that."""

import itertools
from collections import Counter
from dataclasses import replace

import pytest

from drumline.control.scheduling.measurements import LANDMARKS, REPORT_HALF_LIFE_S, Measurements
from drumline.control.scheduling.placement import GangNeeds, place
from drumline.control.scheduling.step_model import Candidate, StepLoad, step_around_s
from drumline.protocol.control_messages import NODE_RETURN_S, Heartbeat, Processor, SpeedSample
from drumline.protocol.drain_messages import Drain
from drumline.protocol.sum_tree import ranks_in, sum_tree
from drumline.protocol.types import NodeInfo
from tests.control import test_draining as draining
from tests.control.harness import Bench

LIGHT, HEAVY = StepLoad(0.0005, 42_000, 40_000), StepLoad(0.010, 42_000, 600_000)


def machines(count, cores=4, **traits):
    traits = {"round_trips": {"here": 0.001}} | traits
    return [Candidate(f"n{i:02}", f"h{i:02}", cores, 1, cores, **traits) for i in range(count)]


def members(ranks):
    return Counter(node.id for node in ranks)


def test_light_steps_pack_and_heavy_ones_keep_off_sibling_hyperthreads():
    nodes = machines(48, cores=8, has_hyperthreads=True)
    assert max(members(place(GangNeeds(64, StepLoad(0.00005, 42_000, 1000)), nodes)).values()) == 8
    assert max(members(place(GangNeeds(64, HEAVY), nodes)).values()) <= 4


def test_members_do_not_crowd_a_cache_while_like_machines_are_free():
    assert set(members(place(GangNeeds(64), machines(48, cores=8))).values()) == {4}
    assert set(members(place(GangNeeds(256), machines(48, cores=8))).values()) == {8}


@pytest.mark.parametrize(("count", "each"), [(300, 4), (47, 4), (20, 4), (8, 8)])
def test_a_range_of_slots_starts_as_wide_as_16_machines_hold(count, each):
    assert set(members(place(GangNeeds(64, most_slots=8), machines(count, cores=8))).values()) == {each}


def test_a_gang_with_replicas_leaves_room_for_each_twin():
    assert set(members(place(GangNeeds(40), machines(11, cores=8))).values()) == {4}
    assert set(members(place(GangNeeds(40, replicas=2), machines(11, cores=8))).values()) == {8}


def test_a_gang_spreads_when_its_rows_would_fill_a_link():
    hungry = StepLoad(0.001, 42_000, 4_000_000)
    assert set(members(place(GangNeeds(16, hungry), machines(16))).values()) == {1}


def test_a_node_keeps_cores_spare_for_heavy_rows():
    assert max(members(place(GangNeeds(256, HEAVY), machines(48, 8))).values()) == 6


def test_a_large_gang_takes_few_large_machines_before_many_small_ones():
    large = [replace(node, slowness=1.4) for node in machines(32, cores=8)]
    assert len(members(place(GangNeeds(256), large + machines(299, cores=2)[32:]))) == 32


def test_a_gang_that_fits_on_one_machine_needs_no_network():
    assert len(members(place(GangNeeds(4, LIGHT), machines(8)))) == 1


def test_distance_counts_for_light_steps_and_speed_for_heavy_ones():
    near_and_slow = machines(8, slowness=1.5)
    far_and_fast = machines(16, round_trips={"here": 0.002})[8:]
    nodes = near_and_slow + far_and_fast
    assert set(place(GangNeeds(16, LIGHT), nodes)) <= set(near_and_slow)
    assert set(place(GangNeeds(16, HEAVY), nodes)) <= set(far_and_fast)


def test_the_most_central_nodes_get_the_first_ranks():
    nodes = [replace(node, round_trips={"here": (9 - i) / 1000}) for i, node in enumerate(machines(4))]
    assert list(dict.fromkeys(place(GangNeeds(16), nodes))) == nodes[::-1]


@pytest.mark.parametrize(("workers", "cores"), [(64, 4), (64, 8), (48, 4), (20, 4), (24, 8), (16, 2)])
def test_each_node_gets_one_whole_branch_of_the_sums(workers, cores):
    def branches(tree):
        return [ranks_in(tree)] + ([] if isinstance(tree, int) else branches(tree[0]) + branches(tree[1]))

    ranks = place(GangNeeds(workers, LIGHT), machines(workers // cores, cores))
    for node in set(ranks):
        assert [rank for rank in range(workers) if ranks[rank] is node] in branches(sum_tree(workers))


def test_logical_nodes_of_one_host_are_dealt_evenly():
    nodes = [replace(node, host="one", round_trips={}) for node in machines(8)]
    assert sorted(members(place(GangNeeds(20), nodes)).values()) == [2] * 4 + [3] * 4


def test_a_second_gang_takes_the_nodes_that_the_first_left_idle():
    program = Bench(nodes=4, slots=4).program()
    first, second = (nodes_of(program.admit(program.open_run(2))) for _ in range(2))
    assert len(first | second) == 4


def test_a_gang_keeps_its_nodes_unless_others_are_clearly_better():
    def stays(slowness):
        nodes = machines(4) + machines(8, slowness=slowness)[4:]
        previous = {node.id for node in nodes[4:]}
        return members(place(GangNeeds(4, HEAVY, previous=previous), nodes)).keys() <= previous

    assert stays(1.03)
    assert not stays(1.5)


def test_a_kind_of_processor_with_a_node_to_spare_is_preferred_and_kinds_mix_only_if_they_must():
    nodes = machines(2, processor="fast", slowness=0.5) + machines(5, processor="plenty")[2:]
    kinds = [{node.processor for node in place(GangNeeds(workers), nodes)} for workers in (4, 8, 16)]
    assert kinds == [{"fast"}, {"plenty"}, {"fast", "plenty"}]


def test_the_prediction_follows_the_worst_node():
    good, other = machines(2)
    [(hub, round_trip_s)] = other.round_trips.items()
    steps_s = [
        step_around_s(HEAVY, {good: 1, each: 1}, hub)
        for each in (
            other,
            replace(other, round_trips={hub: round_trip_s + 0.005}),
            replace(other, slowness=3),
        )
    ]
    assert steps_s == pytest.approx([0.0115, 0.017, 0.032], rel=0.05)


def measured(count, hosts):
    measurements = Measurements()
    nodes = [NodeInfo(f"n{i}", 0, f"h{i % hosts}:{i}", "", f"h{i % hosts}", 4, 0, 4) for i in range(count)]
    for node in nodes:
        measurements.add(node, Processor())
    return measurements, nodes


@pytest.mark.parametrize(("hosts", "pairs"), [(1, 0), (5, 5 * 4), (1000, 999 * LANDMARKS)])
def test_a_host_is_measured_once_and_only_against_the_landmarks(hosts, pairs):
    measurements, nodes = measured(1000, hosts)
    asked = Counter()
    for beat, node in itertools.product(range(20), nodes):
        if order := measurements.next_sample(node, now=beat / 2):
            asked.update((node.host, address.partition(":")[0]) for address in order.landmarks)
            measurements.note_sample(node, SpeedSample(1, dict.fromkeys(order.landmarks, 0.001)))
    assert len(asked) == pairs
    assert asked.total() <= 2 * pairs + 5 * hosts


def test_one_odd_sample_changes_nothing_and_what_members_saw_fades():
    def slowness(now):
        return measurements.candidates([(nodes[0], 4)], 1, now)[0].slowness

    measurements, nodes = measured(3, hosts=3)
    for node, work_s in [*itertools.product(nodes, (1, 1)), (nodes[0], 50)]:
        measurements.note_sample(node, SpeedSample(work_s, {}))
    assert slowness(0) == 1
    measurements.note_members({"n0": 3}, now=0)
    assert [slowness(0), slowness(REPORT_HALF_LIFE_S)] == [3, 2]


def nodes_of(answer):
    return {lease.node for lease in answer.result().leases}


def test_a_slow_machine_is_left_out_and_status_shows_why():
    bench = Bench(nodes=3, slots=2, hosts=3)
    for id, node in bench.nodes.items():
        bench.send(Heartbeat(0, 0, sample=SpeedSample(3 if id == "n0" else 1, {})), node.peer)
    program = bench.program()
    assert nodes_of(program.admit(program.open_run(4))) == {"n1", "n2"}
    assert [node.slowness for node in bench.status().nodes] == [3, 1, 1]


def test_a_run_resumes_on_its_kind_of_processor_under_another_leader():
    bench = Bench(nodes=4, slots=2, hosts=4)
    for id in "n0", "n1":
        bench.kill(id)
        bench.nodes[id].processor = Processor("newer")
    program = bench.program()
    run = program.open_run(4, name="model")
    assert nodes_of(program.admit(run)) == {"n2", "n3"}
    program.commit(run, 1, final=True).result()
    bench.restart_controller()
    program.reconnect()
    assert nodes_of(program.admit(program.open_run(4, name="model", resume=True))) == {"n2", "n3"}


def test_the_third_copy_goes_to_a_node_without_members():
    bench = Bench(nodes=6, slots=1)
    program = bench.program()
    run = program.open_run(3)
    idle = sorted(bench.nodes.keys() - nodes_of(program.admit(run)))
    program.commit(run, 1, holders=idle[:2]).result()
    bench.wait(0.2)
    assert sorted(bench.status().gangs[0].saved_on) == idle


@pytest.mark.parametrize("fate", ["busy", "returns", "gone"])
def test_a_resumed_run_waits_for_its_kind_of_processor(fate):
    bench = Bench(nodes=4, slots=2, hosts=4)
    for id in "n0", "n1":
        bench.kill(id)
        bench.nodes[id].processor = Processor("newer")
    program = bench.program()
    program.admit(run := program.open_run(4, name="model"))
    program.commit(run, 1, final=True).result()
    if fate == "busy":
        program.admit(other := program.open_run(4, terms={"seed": "0"})).result()
    bench.register("n0"), bench.register("n1")
    if fate != "busy":
        bench.kill("n3")
    answer = program.admit(program.open_run(4, name="model", resume=True))
    bench.wait(10)
    assert not answer.done
    if fate == "busy":
        program.commit(other, 1, final=True).result()
    elif fate == "returns":
        bench.register("n3")
    bench.wait(NODE_RETURN_S if fate == "gone" else 5)
    assert nodes_of(answer) == ({"n0", "n1"} if fate == "gone" else {"n2", "n3"})


@pytest.mark.parametrize("is_own", [True, False])
def test_it_does_not_wait_for_its_own_actor_nor_for_ever_for_anothers(is_own):
    bench = Bench(nodes=4, slots=2, hosts=4)
    for id in "n0", "n1":
        bench.kill(id)
        bench.nodes[id].processor = Processor("newer")
    program = bench.program()
    program.admit(run := program.open_run(4, name="model"))
    program.commit(run, 1, final=True).result()
    (program if is_own else bench.program()).want(1, kind="actor")
    bench.register("n0"), bench.register("n1")
    answer = program.admit(program.open_run(4, name="model", resume=True))
    bench.wait(1 if is_own else NODE_RETURN_S + 1)
    assert answer.done and nodes_of(answer) == {"n0", "n1"}


def placed_on_another_kind():
    """A run has saved on n0 and n1, and has had to start again on another kind."""
    bench = Bench(nodes=4, slots=2, hosts=4)
    for id in "n2", "n3":
        bench.kill(id)
        bench.nodes[id].processor = Processor("newer")
    program = bench.program()
    program.admit(run := program.open_run(2, name="model", terms={"seed": "0"})).result()
    bench.register("n2"), bench.register("n3")
    program.commit(run, 1, holders=["n2", "n3"]).result()
    bench.kill("n0"), bench.kill("n1")
    answer = program.admit(run, after=0)
    bench.wait(NODE_RETURN_S + 5)
    assert nodes_of(answer) <= {"n2", "n3"}
    return bench, program, run, nodes_of(answer)


@pytest.mark.parametrize("has_saved", [False, True])
def test_a_runs_kind_of_processor_is_that_of_its_checkpoint(has_saved):
    bench, program, run, _ = placed_on_another_kind()
    if has_saved:
        program.commit(run, 2, generation=1).result()
    bench.register("n0"), bench.register("n1")
    answer = program.admit(run, after=1)
    bench.wait(5)
    assert nodes_of(answer) <= ({"n2", "n3"} if has_saved else {"n0", "n1"})


def test_a_drain_looks_for_room_on_the_kind_that_a_gang_is_on():
    bench, program, run, nodes = placed_on_another_kind()
    bench.send(Drain(min(nodes), "asked"))
    draining.answer(bench, program, staying={run.id: "no replica"})
    assert draining.was_asked_to_yield(bench, program)

"""A quick share of the seeds, and proof that each checker can fail."""

import pytest

from drumline.control.jobs.jobs import Jobs
from drumline.control.machine import controller
from drumline.control.machine.outbox import Outbox
from drumline.control.nodes import membership
from drumline.control.nodes.node_service import NodeService
from drumline.control.runs.copies import Copies
from drumline.control.runs.generations import Generations
from drumline.control.runs.moves import Moves
from drumline.control.runs.runs import Runs
from drumline.control.scheduling import gang_queue, measurements, placement
from drumline.control.scheduling.pools import Pools
from drumline.data.scheduler import scheduler
from drumline.data.scheduler.scheduler import Scheduler
from drumline.node.membership import Joins
from drumline.node.store import budget
from drumline.node.store.free_space import FreeSpace
from drumline.training.driver import generation_state
from drumline.training.driver.generation_state import GenerationState, Phase
from drumline.training.driver.replicas import timing
from drumline.training.driver.replicas.slow_teams import SlowTeams
from drumline.training.driver.replicas.snapshots import RankSnapshots
from drumline.training.driver.replicas.state import ReplicasState
from drumline.training.driver.replicas.teams import Replica
from drumline.training.repeats import Judge
from tests.simulation.seeds import failure_of, simulate

SHARES, SEEDS_PER_SHARE = 4, 250
SEEDS_TO_CATCH = 2000


@pytest.mark.parametrize("share", range(SHARES))
def test_seeds_pass(share):
    seeds = range(share * SEEDS_PER_SHARE, (share + 1) * SEEDS_PER_SHARE)
    assert list(filter(None, map(failure_of, seeds))) == []


@pytest.mark.parametrize("seed", [12182, 18382, 18699, 28385, 49319, 55042, 66415, 99822])
def test_seeds_that_once_failed(seed):
    simulate(seed)


def test_a_seed_replays_exactly(capsys):
    traces = []
    for _ in range(2):
        simulate(7, trace=True)
        traces.append(capsys.readouterr().out)
    assert "FAULT" in traces[0]
    assert traces[0] == traces[1]


def wrapped(owner, name, wrapper):
    original = getattr(owner, name)
    return owner, name, lambda *args, **options: wrapper(original, *args, **options)


def without_record(outbox_store, outbox, key, value):
    if not key.startswith("run/"):
        outbox_store(outbox, key, value)


def forget_generations(start, generations, gang, *arguments):
    gang.record.generations = 0
    start(generations, gang, *arguments)


def accept_any_generation(commit, runs, call, request):
    gang = runs.get(request.artifact.owner)
    if gang.record.state == "open" and gang.record.saved != request.artifact:
        runs._record_commit(gang, request)
    commit(runs, call, request)


def prune_before_acknowledging(keep, copies, artifact, *holders):
    keep(copies, artifact, *holders)
    for member in copies._membership.live.values() if artifact.step > 1 else ():
        copies.drop_on(member, artifact.owner)


def without_restarts(begin, *arguments):
    begin(*arguments[:-1])


def reuse_attempt(start_again, jobs, job, reason):
    job.record.attempt -= 1
    start_again(jobs, job, reason)


def forget_spill_file(spill_ended, store, extent, written):
    effects = spill_ended(store, extent, written)
    extent.on_disk = False
    return effects


def keep_one_member(end, generations, gang):
    gang.members.pop(0, None)
    end(generations, gang)


def launch_without_one(on_started, generation, rank, peer):
    generation._peers.setdefault(0, peer)
    return on_started(generation, rank, peer)


def lose_while_finishing(lose, generation, *cause):
    generation.phase = Phase.RUNNING
    return lose(generation, *cause)


def keep_running(end, generation, outcome):
    instructions = end(generation, outcome)
    generation.phase = Phase.RUNNING
    return instructions


def excuse_every_difference(compare, judge, first, repeat, earlier):
    return compare(judge, first, repeat, earlier and first)


def never_shrink(add, queue, ticket):
    ticket.workers = ticket.ranks
    add(queue, ticket)


def shrink_to_one(add, queue, ticket):
    ticket.workers = 1
    add(queue, ticket)


DEFECTS = {
    "a gang waits instead of shrinking": ("progress", wrapped(gang_queue.GangQueue, "add", never_shrink)),
    "broken links are used": ("recovery", (gang_queue.Ticket, "in_reach", lambda _, room: room)),
    "a repair goes unheard": ("recovery", (gang_queue.GangQueue, "update", lambda *_: None)),
    "a flapping node gets work": ("recovery", (Joins, "probation_s", lambda *_: 0)),
    "a start has no deadline": ("generation progress", (GenerationState, "_on_start_tick", lambda _: [])),
    "a gang shrinks too far": ("gang size", wrapped(gang_queue.GangQueue, "add", shrink_to_one)),
    "lost state passes for a clock": ("same result", wrapped(Judge, "compare", excuse_every_difference)),
    "any copy may take over": ("same result", (Replica, "is_trusted", property(lambda copy: copy.stage > 3))),
    "no copy may take over": (
        "needless restart",
        (Replica, "is_trusted", property(lambda copy: copy.id < 2)),
    ),
    "a difference only drops a replica": (
        "difference",
        (
            ReplicasState,
            "_on_difference",
            lambda state, team, copy, *_: state._drop(team, copy, "it differs"),
        ),
    ),
    "a checkpoint waits for no replica": (
        "compared first",
        wrapped(RankSnapshots, "take", lambda take, snapshots, leader, _: take(snapshots, leader, [])),
    ),
    "moves never back off": ("flapping", (timing.Backoff, "begin", lambda *_: None)),
    "a race is always won": ("needless move", (timing, "race", lambda *_: (True, 1, 1))),
    "slow nodes are not found": ("move progress", (SlowTeams, "due", lambda *_: {})),
    "the gang waits for good": ("copy pause", (ReplicasState, "_take_over", lambda *_: None)),
    "a last copy's loss is passed over": (
        "copy pause",
        wrapped(ReplicasState, "_drop", lambda drop, *given, **options: drop(*given, **options) or True),
    ),
    "spares keep their slots": ("spare slots", (Moves, "give_way", lambda _: None)),
    "launches too early": ("exact members", wrapped(GenerationState, "_on_started", launch_without_one)),
    "a saved end is lost": ("saved end", wrapped(GenerationState, "_lose", lose_while_finishing)),
    "a generation ends twice": ("one end", wrapped(GenerationState, "_end", keep_running)),
    "the first sign is blamed": ("first cause", (generation_state, "CAUSE_WAIT_S", 0)),
    "a library's error is believed": ("restart", (generation_state, "ROLL_CALL_S", 0)),
    "a hang is never noticed": ("generation progress", (GenerationState, "_on_tick", lambda _: [])),
    "lost outputs stay listed": ("inputs", (Scheduler, "outputs_lost", lambda *_: None)),
    "demands are ignored": ("engine progress", (Scheduler, "executors_wanted", 0)),
    "executors never leave": ("idle executors", (scheduler, "IDLE_S", 1000)),
    "one note is enough": ("two copies", (Copies, "_are_apart", lambda _, nodes: bool(nodes))),
    "runs are not written": ("durability", wrapped(Outbox, "store", without_record)),
    "aborted generations commit": ("fencing", wrapped(Runs, "commit", accept_any_generation)),
    "generations start again": ("one generation", wrapped(Generations, "_start", forget_generations)),
    "an old disk is trusted": ("resume", (NodeService, "_check_records", lambda *_: None)),
    "nodes are not waited for": ("resume", (membership.Membership, "complete", True)),
    "a new quorum is trusted": ("resume", wrapped(controller.Controller, "__init__", without_restarts)),
    "prunes too early": ("pruning", wrapped(Copies, "keep", prune_before_acknowledging)),
    "gangs do not wait for room": ("slots", (Pools, "is_clear", lambda *_: True)),
    "an aborted gang keeps its slots": ("partial hold", wrapped(Generations, "end", keep_one_member)),
    "suspects too soon": ("false death", (membership, "REPORT_WAIT_S", 0.1)),
    "attempts are not counted": ("one driver", wrapped(Jobs, "start_again", reuse_attempt)),
    "lost copies stay lost": ("progress", (Copies, "_target", lambda *_: None)),
    "the queue is never examined": ("progress", (gang_queue.GangQueue, "_choose", lambda _: None)),
    "samples are ignored": ("fast machines", (measurements.Measurements, "note_sample", lambda *_: None)),
    "distances are ignored": ("near machines", (placement.Candidate, "round_trip_s", lambda *_: 0)),
    "processors are mixed": ("one processor", (placement, "_alike", lambda _, nodes: [nodes])),
    "all are asked at once": ("few samples", (measurements, "LANDMARKS_AT_ONCE", 1000)),
    "room is given twice": ("store overlap", (FreeSpace, "take", lambda *_, from_top: 0)),
    "room is never given back": ("store leak", (FreeSpace, "give", lambda *_: None)),
    "a spill forgets its file": ("store loss", wrapped(budget.Budget, "spill_ended", forget_spill_file)),
    "waiters are not woken": ("store progress", (budget.Budget, "spill_ended", lambda *_: [])),
}


@pytest.mark.parametrize("defect", DEFECTS)
def test_a_checker_catches_a_planted_defect(defect, monkeypatch):
    checker, patch = DEFECTS[defect]
    monkeypatch.setattr(*patch)
    failures = filter(None, map(failure_of, range(SEEDS_TO_CATCH)))
    assert any(f"Violation: {checker}:" in failure for failure in failures)
